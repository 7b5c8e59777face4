"""Continuous batching on one replica: texts join and leave the batch between steps.

- A text gets all the cache pages that it may come to need, or is refused. It never waits for another's.
- Each text's task prefills its prompt, a piece at a time. One more task decodes all the texts together.
- Pages are freed only when no step that has them can still run. So no step writes to another text's page.
"""

import asyncio
import math
import time
from dataclasses import dataclass, field

import oarlock

from .model import Row, Sampling, pages_for
from .workers import PREFILL_TOKENS, Workers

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
    """On the monotonic clock. Infinite once the workers have begun on it."""
    output: asyncio.Queue[int | None] = field(default_factory=asyncio.Queue)
    is_complete: bool = False
    failed_steps: int = 0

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
    cached: int = 0
    """How many of the tokens have their keys and values in the pages."""

    def next_row(self, most_tokens: int) -> Row:
        tokens = self.text.tokens[self.cached : self.cached + most_tokens]
        pages = self.pages[: pages_for(self.cached + len(tokens))]
        return Row(tokens, self.cached, pages, self.text.sampling)

    def advance(self, row: Row, token: int) -> bool:
        """Returns whether `token` was a new one."""
        self.cached = row.end
        if is_new := self.cached == len(self.text.tokens):
            self.text.add(token)
        return is_new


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
        self._step: asyncio.Task[list[int]] | None = None

    async def run(self, text: Text) -> None:
        """Adds tokens until `text` is complete, and none once cancelled. Raises `Full` or `OarlockError`."""
        # Texts from a lost replica come all at once, and must not hold up this one's short prompts.
        is_short = text.is_new and len(text.tokens) <= PREFILL_TOKENS
        stream = self._workers.short_prompts if is_short else self._workers.long_prompts
        if text.is_new:
            self._refuse_if_behind(stream, BACKLOG_SHARE * text.patience_s)
        entry = Entry(text, await self._take_pages(pages_for(text.max_length)))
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
        if is_overloaded and backlog.waiting >= OVERLOADED_STEPS:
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
        while True:
            row = entry.next_row(PREFILL_TOKENS)
            try:
                token = await self._workers.prefill(stream, row, entry.text.start_by)
            except oarlock.Expired as error:
                if entry.text.patience_s:  # It shared the step with one that had less.
                    continue
                raise Full("the prompts ahead of this one took too long") from error
            entry.text.start_by = math.inf
            if entry.advance(row, token):
                return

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
        while batch := [(e, e.next_row(1), ended) for e, ended in self._decoding.items() if not ended.done()]:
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
