"""The model on the workers of one session, and the three streams that run its steps.

- Decoding, short prompts and long prompts each have a stream, so none of them waits behind another.
- A prefill stream has `depth=1`. Its other steps wait in the controller, where they can still be withdrawn.
- However a step's call ends, even by cancellation, no worker will touch its pages again.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence

import torch.distributed as dist

import oarlock

from .checkpoint import Checkpoint
from .model import Row, Sampling, Shard

LOAD_TIMEOUT_S = 600


class Workers:
    """Has no model until `load`."""

    def __init__(self, session: oarlock.Session, backend: str, pages: int) -> None:
        self.session, self.pages = session, pages
        self.short_prompts, self.long_prompts = session.stream(depth=1), session.stream(depth=1)
        self.checkpoint: Checkpoint | None = None
        with session.busy(LOAD_TIMEOUT_S):
            session.send(dist.init_process_group, backend)
            # Oarlock could serve all streams with one group. Gloo would mix up their collectives.
            streams = session, self.short_prompts, self.long_prompts
            self._groups = {stream: session.call(dist.new_group) for stream in streams}
        session.sync()

    def load(self, checkpoint: Checkpoint) -> None:
        """Blocks until every worker has these weights, and an empty cache."""
        session = self.session
        with session.busy(LOAD_TIMEOUT_S):
            weights = session.load_checkpoint(checkpoint.folder, checkpoint.rule, dtype="float32", keep=True)
            checkpoint.check_unchanged()
            self._shard = session.call(Shard, checkpoint.shape, weights, self.pages)
            # A stream's first step is slow. It should not be a user's, least of all on a standby.
            for stream, group in self._groups.items():
                stream.send(Shard.prefill, self._shard, [Row([0, 0], 0, [0], Sampling())], group)
        session.sync()
        self.checkpoint = checkpoint

    async def prefill(self, stream: oarlock.Stream, row: Row, timeout_s: float) -> int:
        """The token after `row`. Raises `oarlock.Expired` if the step has not begun within `timeout_s`."""
        [token] = await self._run(stream, Shard.prefill, [row], timeout_s)
        return token

    async def decode(self, rows: Sequence[Row]) -> list[int]:
        return await self._run(self.session, Shard.decode, rows, math.inf)

    async def _run(
        self, stream: oarlock.Stream, method: Callable[..., object], rows: Sequence[Row], timeout_s: float
    ) -> list[int]:
        async with stream.step():
            with stream.deadline(timeout_s):
                ref = await stream.aio.call(method, self._shard, rows, self._groups[stream])
        fetch = ref.fetch(0)
        tokens = asyncio.wrap_future(fetch)
        try:
            return await asyncio.shield(tokens)
        except asyncio.CancelledError:
            if not fetch.cancel():  # The workers have it already.
                with contextlib.suppress(oarlock.OarlockError):
                    await tokens
            raise
        except oarlock.CommandError:
            with contextlib.suppress(oarlock.OarlockError):
                await stream.aio.sync()  # Rank 0 has left the step, but the others may not have.
            raise
