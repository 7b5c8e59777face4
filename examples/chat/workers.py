"""The model on the workers of one session, and the three streams that run its steps.

- Decoding, short prompts and long prompts each have a stream, so none of them waits behind another.
- A prefill stream has `depth=1`. Its other steps wait in the controller, where they can still be withdrawn.
- A prompt shares the last of those if it fits, since much of a step's cost does not depend on its length.
- Saves and restores have a fourth stream. They handle only copies of pages: steps alone touch the cache.
- However `prefill` ends, even by cancellation, no worker will touch its pages again.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

import torch.distributed as dist

import oarlock

from .checkpoint import Checkpoint
from .model import Outcome, Row, Sampling, Shard
from .step import Step

LOAD_TIMEOUT_S = 600
PREFILL_TOKENS = 256
"""In one step. A longer prompt takes turns with the other long ones."""


class Result(NamedTuple):
    """One row's part of a step."""

    token: int
    outcome: oarlock.Ref
    row: int


class Workers:
    """Has no model until `swap`."""

    def __init__(self, session: oarlock.Session, backend: str, pages: int) -> None:
        self.session, self.pages = session, pages
        self.short_prompts, self.long_prompts = session.stream(depth=1), session.stream(depth=1)
        self._copies = session.stream()
        # Weak, since a finished step would keep its copies of pages, and old weights, alive on the workers.
        self._last_steps = WeakValueDictionary[oarlock.Stream, Step]()
        self.checkpoint: Checkpoint | None = None
        with session.busy(LOAD_TIMEOUT_S):
            session.send(dist.init_process_group, backend)
            # Oarlock could serve all streams with one group. Gloo would mix up their collectives.
            streams = session, self.short_prompts, self.long_prompts
            self._groups = {stream: session.call(dist.new_group) for stream in streams}
        session.sync()

    def push(self, checkpoint: Checkpoint) -> oarlock.Ref:
        """Blocks until every worker has these weights. Steps go on meanwhile, with the old ones."""
        return self.session.load_checkpoint(checkpoint.folder, checkpoint.rule, dtype="float32", keep=True)

    def swap(self, checkpoint: Checkpoint, weights: oarlock.Ref) -> None:
        """Blocks until every worker uses these weights, and has an empty cache."""
        session = self.session
        with session.busy(LOAD_TIMEOUT_S):
            self._shard = session.call(Shard, checkpoint.shape, weights, self.pages)
            # A stream's first step is slow. It should not be a user's, least of all on a standby.
            for stream, group in self._groups.items():
                stream.send(Shard.prefill, self._shard, [Row([0, 0], 0, [0], Sampling())], group)
        session.sync()
        self.checkpoint = checkpoint

    async def prefill(self, stream: oarlock.Stream, row: Row, start_by: float) -> Result:
        """Raises `oarlock.Expired` if its step has not begun in time for some row."""
        step = self._last_steps.get(stream)
        fits = step and sum(len(each.tokens) for each in (*step.rows, row)) <= PREFILL_TOKENS
        if not (fits and step.join(row, start_by)):
            step = self._last_steps[stream] = self._step(stream, Shard.prefill, [row], start_by)
        index = len(step.rows) - 1
        try:
            return Result((await asyncio.shield(step.tokens))[index], step.outcome, index)
        except asyncio.CancelledError:
            await step.leave()
            raise

    async def decode(self, rows: list[Row]) -> list[Result]:
        step = self._step(self.session, Shard.decode, rows, math.inf)
        return [Result(token, step.outcome, index) for index, token in enumerate(await step.tokens)]

    async def save(self, result: Result, ttl_s: float) -> oarlock.Saved:
        """Saves the pages that its row asked to copy."""
        async with self._copies.step():  # So that an error costs only this save.
            copy = await self._copies.aio.call(Outcome.get_copy, result.outcome, result.row)
        confirmed = await self._copies.aio.save(copy, ttl_s=ttl_s, durable=False)
        return await confirmed

    async def restore(self, saved: oarlock.Saved) -> oarlock.Ref | None:
        try:
            return await self._copies.aio.restore(saved)
        except oarlock.OarlockError:  # If the session has ended, the text's next step says so.
            return None

    def _step(
        self, stream: oarlock.Stream, method: Callable[..., object], rows: list[Row], start_by: float
    ) -> Step:
        issue = partial(stream.aio.call, method, self._shard, group=self._groups[stream])
        return Step(stream, issue, rows, start_by)
