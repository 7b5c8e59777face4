"""Continuous batching on one replica: texts join and leave the batch between steps.

- A text gets all the cache pages that it may come to need, or is refused. It never waits for another's.
- Each text's task restores its saved pages, and prefills the rest of its prompt, a piece at a time.
  One more task decodes all the texts together. Each page is saved once it is full.
- Pages are freed only when no step that has them can still run. So no step writes to another text's page.
"""

import asyncio
import math
import time
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from itertools import groupby

import oarlock

from .model import PAGE_TOKENS, Row, Sampling, pages_for
from .saved_pages import SavedPages
from .step import Step
from .workers import PREFILL_TOKENS, Result, Workers

BACKLOG_SHARE = 0.2
"""A stream is overloaded once it is behind by this much of the time that a text may wait, and until it has
refused none for as long. So a burst gets all of that time, while under lasting overload waits stay short."""
OVERLOADED_STEPS = 2
"""How many may then wait: a full one, so that the workers never idle, and the start of the next."""


class Unavailable(Exception):
    """A text could not be finished. Another try may succeed."""


class Full(Unavailable):
    """There is no room for a text now."""


@dataclass(eq=False)
class Text:
    """What outlives a replica. Its list of tokens is the truth, and the workers' cache is only a copy."""

    tokens: list[int]
    """The prompt, and what has been generated."""
    max_length: int
    sampling: Sampling
    end_tokens: frozenset[int]
    start_by: float
    """On the monotonic clock. Infinite once the workers have begun on it, or it has lost them."""
    output: asyncio.Queue[int | None] = field(default_factory=asyncio.Queue)
    is_complete: bool = False
    failed_steps: int = 0
    has_begun: bool = False
    """Whether any of its steps has succeeded."""

    @property
    def is_new(self) -> bool:
        return self.start_by < math.inf

    @property
    def patience_s(self) -> float:
        return max(self.start_by - time.monotonic(), 0)

    def add(self, token: int) -> None:
        self.tokens.append(token)
        self.output.put_nowait(token)
        self.failed_steps = 0
        self.is_complete = token in self.end_tokens or len(self.tokens) == self.max_length


@dataclass(eq=False)
class Entry:
    """A text in one replica's cache."""

    text: Text
    pages: list[int]
    workers: Workers
    saved: SavedPages

    def row(self, start: int, end: int) -> Row:
        filled = self.pages[start // PAGE_TOKENS : end // PAGE_TOKENS]
        to_copy = filled if self.saved.has_room(len(filled)) else ()
        tokens, pages = self.text.tokens[start:end], self.pages[: pages_for(end)]
        return Row(tokens, start, pages, self.text.sampling, to_copy=to_copy)

    def last_row(self) -> Row:
        return self.row(len(self.text.tokens) - 1, len(self.text.tokens))

    def advance(self, row: Row, result: Result) -> None:
        if row.to_copy:
            self.saved.save(self.workers, self.text.tokens[: row.end], len(row.to_copy), result)
        if row.end == len(self.text.tokens):
            self.text.add(result.token)


def missing_pieces(length: int, restored: Container[int]) -> Iterator[tuple[int, int]]:
    """The start and end of each prefill step, for a text that has the pages with these numbers."""
    pages = range(0, length, PAGE_TOKENS)
    for is_restored, starts in groupby(pages, lambda start: start // PAGE_TOKENS in restored):
        if not is_restored:
            gap = list(starts)
            end = min(gap[-1] + PAGE_TOKENS, length)
            for start in range(gap[0], end, PREFILL_TOKENS):
                yield start, min(start + PREFILL_TOKENS, end)


class Batch:
    """All its methods run on the event loop, and none blocks it."""

    def __init__(self, workers: Workers, max_texts: int) -> None:
        self._workers, self._max_texts = workers, max_texts
        self._free_pages = list(reversed(range(workers.pages)))
        self._holders: set[asyncio.Task[None]] = set()
        """The tasks of the texts that have pages."""
        self._overloaded_until: dict[oarlock.Stream, float] = {}
        self._decoding: dict[Entry, asyncio.Future[None]] = {}
        self._decoder: asyncio.Task[None] | None = None
        self._step: asyncio.Task[list[Result]] | None = None

    async def run(self, text: Text, saved: SavedPages) -> None:
        """Adds tokens until `text` is complete, and none once cancelled. Raises `Full` or `OarlockError`."""
        # Texts from a lost replica come all at once, and must not hold up this one's short prompts.
        is_short = (
            text.is_new and len(text.tokens) - saved.count(self._workers, text.tokens[:-1]) <= PREFILL_TOKENS
        )
        stream = self._workers.short_prompts if is_short else self._workers.long_prompts
        if text.is_new:
            self._refuse_if_behind(stream, BACKLOG_SHARE * text.patience_s)
        entry = Entry(text, await self._take_pages(pages_for(text.max_length)), self._workers, saved)
        self._holders.add(task := asyncio.current_task())
        try:
            await self._prefill(stream, entry)
            if not text.is_complete:
                await self._decode(entry)
        finally:
            self._free_pages += reversed(entry.pages)
            self._holders.remove(task)

    def _refuse_if_behind(self, stream: oarlock.Stream, limit_s: float) -> None:
        backlog, now = stream.backlog(), time.monotonic()
        is_overloaded = backlog.oldest_s > limit_s or now < self._overloaded_until.get(stream, 0)
        if is_overloaded and backlog.waiting >= OVERLOADED_STEPS * Step.COMMANDS:
            self._overloaded_until[stream] = now + limit_s
            raise Full("prompts are coming faster than the workers can read them")

    async def _take_pages(self, count: int) -> list[int]:
        while count > len(self._free_pages) or len(self._holders) >= self._max_texts:
            leaving = [task for task in self._holders if task.cancelling()]
            if not leaving:
                raise Full(
                    f"{len(self._holders)} of at most {self._max_texts} texts are running, "
                    f"and this one needs {count} of the {len(self._free_pages)} free cache pages"
                )
            await asyncio.wait(leaving, return_when=asyncio.FIRST_COMPLETED)
        return [self._free_pages.pop() for _ in range(count)]

    async def _prefill(self, stream: oarlock.Stream, entry: Entry) -> None:
        text = entry.text
        # The last token is always computed, since that gives the next.
        found = await entry.saved.restore(self._workers, text.tokens[:-1])
        restored = [(entry.pages[number], *source) for number, source in found.items()]
        for start, end in missing_pieces(len(text.tokens), found):
            row = entry.row(start, end)._replace(restored=restored)
            entry.advance(row, await self._prefill_in_time(stream, row, text))
            text.has_begun = True
            text.start_by, restored, stream = math.inf, [], self._workers.long_prompts

    async def _prefill_in_time(self, stream: oarlock.Stream, row: Row, text: Text) -> Result:
        while True:
            try:
                return await self._workers.prefill(stream, row, text.start_by)
            except oarlock.Expired as error:
                if not text.patience_s:  # Or else it shared the step with one that had less.
                    raise Full("the prompts ahead of this one took too long") from error

    async def _decode(self, entry: Entry) -> None:
        self._decoding[entry] = ended = asyncio.get_running_loop().create_future()
        if not self._decoder or self._decoder.done():
            self._decoder = asyncio.create_task(self._decode_all())
        try:
            await ended
        except asyncio.CancelledError:
            if self._step and not self._step.done():
                await asyncio.wait([self._step])
            raise
        finally:
            del self._decoding[entry]

    async def _decode_all(self) -> None:
        while batch := [(e, e.last_row(), ended) for e, ended in self._decoding.items() if not ended.done()]:
            self._step = step = asyncio.create_task(self._workers.decode([row for _, row, _ in batch]))
            await asyncio.wait([step])
            error = step.exception()
            for index, (entry, row, ended) in enumerate(batch):
                if ended.done():
                    continue
                if error:
                    ended.set_exception(error)
                    continue
                entry.advance(row, step.result()[index])
                if entry.text.is_complete:
                    ended.set_result(None)
