"""One step for some texts' rows. While it can still be withdrawn, more rows may join it."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future

import oarlock

from .model import Outcome, Row


class Step:
    """`tokens` gives the token after each row. Once it is done, no worker will touch the rows' pages.

    It raises `oarlock.Expired` if the workers do not have the step at the monotonic time `start_by`.
    """

    COMMANDS = 2
    """The second picks out the tokens, so that the rest of the `outcome` stays on the workers."""
    outcome: oarlock.Ref

    def __init__(
        self,
        stream: oarlock.Stream,
        issue: Callable[[list[Row]], Awaitable[oarlock.Ref]],
        rows: list[Row],
        start_by: float,
    ) -> None:
        self._stream, self._issue, self.rows, self._start_by = stream, issue, rows, start_by
        self._is_issued, self._unwanted = False, 0
        self._fetch: Future[list[int]] | None = None
        self.tokens = asyncio.create_task(self._run())

    def join(self, row: Row, start_by: float) -> bool:
        """Returns whether `row` is now the last. The step goes to the back of its stream."""
        if has_joined := self._withdraw():
            self.rows.append(row)
            self._start_by = min(self._start_by, start_by)
        return has_joined

    async def leave(self) -> None:
        """One row's token is no longer wanted. Returns when its pages are free."""
        self._unwanted += 1
        if self._unwanted == len(self.rows):
            self._withdraw()
        with contextlib.suppress(oarlock.OarlockError):
            await asyncio.shield(self.tokens)

    def _withdraw(self) -> bool:
        if self._fetch and self._fetch.cancel():
            self._is_issued, self._fetch = False, None
        return not (self._is_issued or self.tokens.done())

    async def _run(self) -> list[int]:
        stream = self._stream
        while self._unwanted < len(self.rows):
            self._is_issued = True
            async with stream.step(), stream.deadline(max(self._start_by - time.monotonic(), 0)):
                self.outcome = await self._issue(self.rows)
                ref = await stream.aio.call(Outcome.get_tokens, self.outcome)
            self._fetch = ref.fetch(0)
            await asyncio.wait([tokens := asyncio.wrap_future(self._fetch)])
            if tokens.cancelled():
                continue
            if isinstance(tokens.exception(), oarlock.CommandError):
                with contextlib.suppress(oarlock.OarlockError):
                    await stream.aio.sync()  # Rank 0 has left the step, but the others may not have.
            return tokens.result()
        return []
