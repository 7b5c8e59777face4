"""Gives each text a replica, and another if it loses that one.

- A text runs inside one `use` block. So the supervisor spreads the texts, and changes no weights under one.
- On its next replica a text goes on from its own tokens and its saved pages, so none is repeated or dropped.
- A text that has begun leaves live workers only for others that have the same weights.
- Only a new text is refused for lack of room. One that has begun goes before those.
- Everything here runs on the event loop, and nothing blocks it.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Collection, Sequence

import oarlock

from .batch import Full, Text, Unavailable
from .model import Sampling
from .replica import PATIENCE_S, Replica, log
from .saved_pages import SavedPages

MAX_FAILED_STEPS = 4
"""In a row. A text that itself kills workers, as by exhausting their memory, must not do so for ever."""
POLL_S = 0.1
SET_UP_ERRORS = oarlock.OarlockError, OSError, ValueError


class Engine:
    def __init__(
        self,
        supervisor: oarlock.Supervisor[Replica],
        max_wait_s: float,
        end_tokens: Collection[int],
        saved_tokens: int = 0,
    ) -> None:
        self._supervisor, self._max_wait_s, self._end_tokens = supervisor, max_wait_s, frozenset(end_tokens)
        self.saved = SavedPages(saved_tokens)
        self._displaced: set[Text] = set()
        """They have lost their replica, and found no room on another."""

    async def generate(self, prompt: Sequence[int], count: int, sampling: Sampling) -> AsyncGenerator[int]:
        """Yields `count` tokens, or fewer if the last is an end token. Closing it stops the text.

        The prompt and `count` must fit the cache. Raises `Unavailable`.
        """
        start_by = time.monotonic() + self._max_wait_s
        text = Text(list(prompt), len(prompt) + count, sampling, self._end_tokens, start_by)
        # A task of its own, so that a client that reads slowly holds no replica.
        writing = asyncio.create_task(self._write(text))
        writing.add_done_callback(lambda _: text.output.put_nowait(None))
        try:
            while (token := await text.output.get()) is not None:
                yield token
            await writing
        finally:
            _abandon(writing)

    async def _write(self, text: Text) -> None:
        prompt_length, checkpoint, start_by = len(text.tokens), None, text.start_by
        while not text.is_complete:
            patience_s = math.inf if text.has_begun else max(start_by - time.monotonic(), 0)
            try:
                async with contextlib.AsyncExitStack() as block:
                    use = self._supervisor.use(timeout_s=min(patience_s, PATIENCE_S))
                    replica = await block.enter_async_context(use)
                    if len(text.tokens) > prompt_length and replica.workers.checkpoint is not checkpoint:
                        raise Unavailable("its workers were lost, and the others have different weights")
                    checkpoint = replica.workers.checkpoint
                    while replica and not text.is_complete:
                        replica = await self._try_on(replica, block, text, prompt_length)
            except SET_UP_ERRORS as error:
                refusal = Full if not text.has_begun and isinstance(error, TimeoutError) else Unavailable
                raise refusal(f"no workers are ready: {error}") from error
            await self._wait_if_displaced(text)

    async def _try_on(
        self, replica: Replica, block: contextlib.AsyncExitStack, text: Text, prompt_length: int
    ) -> Replica | None:
        """Returns the replica that `block` has moved to. Otherwise the text is complete, or asks again."""
        if text.is_new and self._displaced:
            raise Full("texts that have lost their workers are waiting for room")
        running = asyncio.create_task(replica.batch.run(text, self.saved))
        try:
            while not (await asyncio.wait([running], timeout=POLL_S))[0]:
                # The supervisor leaves a silent, slow or draining host before any step fails.
                if not self._supervisor.is_serving(replica):
                    text.start_by = math.inf
                    if len(text.tokens) == prompt_length:
                        return None
                    if successor := await self._move(block, replica):
                        return successor
            running.result()
        except Full:
            if text.is_new:
                raise
            self._displaced.add(text)
        except oarlock.OarlockError as error:
            if not replica.workers.session.ending:
                log.error("A step failed: %s", error)
            text.start_by = math.inf
            text.failed_steps += 1
            if text.failed_steps == MAX_FAILED_STEPS:
                raise Unavailable(f"the workers failed {MAX_FAILED_STEPS} times in a row: {error}") from error
        finally:
            _abandon(running)
        return None

    async def _move(self, block: contextlib.AsyncExitStack, replica: Replica) -> Replica | None:
        """Moves `block` to another replica with the same weights, if one serves now."""
        with contextlib.suppress(*SET_UP_ERRORS):
            async with contextlib.AsyncExitStack() as new_block:
                other = await new_block.enter_async_context(self._supervisor.use(timeout_s=0))
                if other is not replica and other.workers.checkpoint is replica.workers.checkpoint:
                    await block.aclose()
                    block.push_async_exit(new_block.pop_all())
                    return other
        return None

    async def _wait_if_displaced(self, text: Text) -> None:
        if text in self._displaced:
            try:
                await asyncio.sleep(POLL_S)
            finally:
                self._displaced.remove(text)


def _abandon(task: asyncio.Task[None]) -> None:
    """Stops `task` without waiting for it. Nobody needs its error any more."""
    task.cancel()
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
