"""The two `with` blocks that change how commands are issued: `exclusive` and `busy`.

Each applies to the thread that opened it, or in asyncio to the task, and to all of a session's streams.
"""

from __future__ import annotations

import contextlib
import math
import numbers
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from oarlock._compat import holding
from oarlock._native import Numbering
from oarlock._os.latch import Latch
from oarlock._os.locks import interruptible

_LOOK_S = 0.01
_inside: ContextVar[tuple[Block, ...]] = ContextVar("oarlock_exclusive", default=())
_busy_s: ContextVar[dict[object, float]] = ContextVar("oarlock_busy")


class Block:
    def __init__(self, thread: threading.Thread | None) -> None:
        self.thread, self.ended = thread, Latch()


class Exclusive:
    """Orders the commands of one block after all earlier ones, and before all later ones.

    While a block is open, other callers wait to issue. At each end of it, a *barrier* notes every stream's
    last command, and each stream's next command waits on the workers for those. Since a command only ever
    waits for commands that were issued before it, there is no deadlock.

    A caller inside a block may open another. That is a block like any: it keeps the outer one's other tasks
    out, and lasts until its own end, even if the outer one ends first.
    """

    def __init__(self, while_waiting: Callable[[], None]) -> None:
        self._while_waiting = while_waiting
        self.lock = interruptible(threading.RLock())
        """Held to change `blocks` or `barrier`, or to raise a stream's limit. Its holder never waits."""
        self.is_held = holding(self.lock)
        self.numberings: list[Numbering] = []
        self.blocks: tuple[Block, ...] = ()
        """Those that are open. Only callers inside the last may issue."""
        self.barrier: dict[int, int] = {}
        """Replaced, and never changed."""
        self._held_back: set[object] = set()

    @property
    def callers_block(self) -> Block | None:
        """The innermost open block that the caller is in."""
        return next((block for block in reversed(self.blocks) if block in _inside.get()), None)

    @property
    def in_the_way(self) -> Block | None:
        """The block that keeps the caller out, if any."""
        return blocks[-1] if (blocks := self.blocks) and blocks[-1] not in _inside.get() else None

    def wait(self, expiry_s: float, check: Callable[[], None]) -> bool:
        """Waits until the caller may issue, and returns True, or until `expiry_s`. `check` may raise."""
        caller = object()
        try:
            while block := self.in_the_way:
                if (left_s := expiry_s - time.monotonic()) <= 0:
                    return False
                check()
                own = _inside.get()
                if any(each.thread is threading.current_thread() and each not in own for each in self.blocks):
                    raise RuntimeError(
                        "another task on this thread is inside exclusive: use session.aio here"
                    )
                self._held_back.add(caller)
                self._while_waiting()
                block.ended.wait(min(left_s, _LOOK_S))
        finally:
            self._held_back.discard(caller)
        return True

    def _set_blocks(self, blocks: tuple[Block, ...]) -> None:
        for numbering in self.numberings:
            numbering.limit = -1  # First, so that no command slips in behind the barrier.
        self.barrier = {stream: numbering.number for stream, numbering in enumerate(self.numberings)}
        self.blocks = blocks

    def shut(self) -> None:
        """Opens a block that nobody is inside, and that lasts until the generation ends."""
        with self.lock:
            self._set_blocks((*self.blocks, Block(None)))

    @contextlib.contextmanager
    def attempt(self) -> Iterator[bool]:
        """Opens a block, unless it is another's turn, and gives whether it did."""
        block, outer = Block(threading.current_thread()), _inside.get()
        try:
            with self.lock:
                # Those whom the last block held back go first, so that blocks cannot starve them.
                if not (self.in_the_way if self.blocks else self._held_back):
                    self._set_blocks((*self.blocks, block))
            _inside.set((*(each for each in outer if not each.ended.is_set), block))
            yield block in self.blocks
        finally:
            with self.lock:
                if block in self.blocks:
                    self._set_blocks(tuple(each for each in self.blocks if each is not block))
            block.ended.set()
            _inside.set(outer)


class Busy:
    def __init__(self) -> None:
        self.open_blocks: set[object] = set()
        """In any thread. While there are none, commands need not look."""

    def timeout_s(self) -> float:
        """What the caller's innermost block allows, or 0."""
        blocks = _busy_s.get({})
        return next((blocks[each] for each in reversed(blocks) if each in self.open_blocks), 0)

    @contextlib.contextmanager
    def block(self, timeout_s: float) -> Iterator[None]:
        if not isinstance(timeout_s, numbers.Real) or not 0 < float(timeout_s) < math.inf:
            raise ValueError(f"busy needs a positive, finite number of seconds, not {timeout_s!r}")
        block, outer = object(), _busy_s.get({})
        try:
            _busy_s.set({**outer, block: float(timeout_s)})
            self.open_blocks.add(block)
            yield
        finally:
            self.open_blocks.discard(block)
            _busy_s.set(outer)
