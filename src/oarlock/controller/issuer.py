"""Gives each command its number and hands it to the ports, no faster than the slowest worker allows.

Commands cost their size, and a window bounds the cost of those not yet finished everywhere. That one rule
bounds every queue between here and the workers.
"""

from __future__ import annotations

import contextlib
import marshal
import math
import os
import threading
import time
import weakref
from collections import deque
from threading import get_ident

from oarlock.controller.generation import Generation
from oarlock.controller.ranks import Ranks, RankSets
from oarlock.controller.results import Request
from oarlock.errors import SessionEnded
from oarlock.membership.commands import FREE, MIN_COST_BYTES, SUBSET, SYNC, WINDOW_BYTES
from oarlock.membership.messages import Blocked
from oarlock.membership.timing import PING_S
from oarlock.wire.frames import HEADER_BYTES, encode
from oarlock.wire.locks import interruptible

_MARK_BYTES = WINDOW_BYTES // 8
"""Cost between two requests for an acknowledgement."""
_RESERVE_BYTES = 16 * MIN_COST_BYTES
_GRACE_S = 0.05
_FREE_AT_ONCE = 10_000
_SMALL_BYTES = MIN_COST_BYTES - HEADER_BYTES


_issuers: weakref.WeakSet[Issuer] = weakref.WeakSet()


def _disown_sessions() -> None:
    for issuer in _issuers:
        issuer.disown()


os.register_at_fork(after_in_child=_disown_sessions)


class Issuer:
    def __init__(self, generation: Generation, sets: RankSets) -> None:
        self._generation, self._sets, self._ports = generation, sets, generation.ports
        self._lock = interruptible(threading.RLock())
        self._expiry = math.inf
        self.number = 0
        self.freed: deque[int] = deque()
        """Results whose refs have gone. Appending takes no lock, so a finalizer may do it."""
        self._spent = self._marked = self._repaid = 0
        self._marks: deque[tuple[int, int]] = deque()
        self._limit = 0
        """How far `_spent` may go before anything needs checking."""
        _issuers.add(self)
        generation.on_end.append(self.refuse)
        generation.soon(lambda: generation.loop.every(PING_S, self._free_when_idle))

    def disown(self) -> None:
        """In a forked child: commands are refused, and no lock stays held by a thread that has gone."""
        self._lock = interruptible(threading.RLock())
        self._generation.results.lock = interruptible(threading.RLock())
        self.refuse()

    def refuse(self) -> None:
        self._limit = -1

    def last_given(self) -> int:
        return max(ranks.last for ranks in list(self._sets.known.values()))

    def issue(self, kind: int, form: int, payload: bytes, ranks: Ranks) -> int:
        """Returns the command's number. Blocks while the window is full, and raises `SessionEnded`."""
        if get_ident() == self._generation.loop_ident:
            # The collector ran a finalizer on the one thread that can reopen a full window.
            raise RuntimeError("a finalizer cannot issue commands: hand the call to a thread, or drop a Ref")
        if ranks.mask:
            kind, payload = SUBSET, b"%b%c%b" % (ranks.mask, kind, payload)
        cost = MIN_COST_BYTES if len(payload) < _SMALL_BYTES else len(payload) + HEADER_BYTES
        with self._lock:
            if self.freed:
                self._free()
            number = 0
            # Again if a command took the number: the runtime's, a finalizer's or a signal handler's.
            while number <= self.number:
                number = self.number + 1
                if self._spent + cost > self._limit:
                    self._make_room(cost)
                frame = encode(kind, form, number, payload)
            # No signal handler can run between these statements and the write, which is native.
            self._spent += cost
            self.number = ranks.last = number
            self._ports.write(frame)
        if not self._ports.batching:
            self._ports.start_batching()
        return number

    def ask(self, kind: int, payload: bytes, ranks: Ranks, timeout_s: float) -> int:
        """Like `issue`, but raises `TimeoutError` rather than wait for longer behind a full queue."""
        expiry = time.monotonic() + timeout_s
        # Ctrl-C can land just after a call, which would leave the lock held, but not just after unpacking.
        (taken,) = map(self._lock.acquire, [True], [timeout_s + _GRACE_S])
        if not taken:
            raise TimeoutError
        try:
            self._expiry = expiry
            return self.issue(kind, 0, payload, ranks)
        finally:
            self._expiry = math.inf
            self._lock.release()

    def _emit(self, kind: int, payload: bytes) -> None:
        """One of the runtime's own commands, for which there is room already."""
        number, cost = 0, max(MIN_COST_BYTES, HEADER_BYTES + len(payload))
        while number <= self.number:
            frame = encode(kind, 0, number := self.number + 1, payload)
        self._spent += cost
        self.number = number
        self._ports.write(frame)

    def _free(self) -> None:
        count = min(len(self.freed), _FREE_AT_ONCE)
        if self._spent + (cost := MIN_COST_BYTES + 16 * count) > self._limit:
            self._make_room(cost)
        self._emit(FREE, marshal.dumps([self.freed.popleft() for _ in range(count) if self.freed]))

    def _free_when_idle(self) -> None:
        if self.freed and not self._generation.cause and self._lock.acquire(False):
            try:
                self._repay()
                # Well inside the window, so that this cannot block the loop.
                if self._spent - self._repaid < WINDOW_BYTES // 2:
                    with contextlib.suppress(SessionEnded):
                        self._free()
                    self._ports.flush()
            finally:
                self._lock.release()

    def _repay(self) -> None:
        reached = min(self._generation.results.done)
        while self._marks and self._marks[0][0] <= reached:
            self._repaid = self._marks.popleft()[1]

    def _make_room(self, cost: int) -> None:
        self._generation.refuse_if_forked()
        if self._generation.cause:
            self._generation.check()
        if self._spent + cost > self._marked + _MARK_BYTES and self._spent > self._marked:
            self._emit(SYNC, b"")
            self._marked = self._spent
            self._marks.append((self.number, self._spent))
            self._ports.flush()
        self._repay()
        while self._spent + cost + _RESERVE_BYTES > self._repaid + WINDOW_BYTES:
            self._await_mark(self._marks[0][0])
            self._repay()
        self._limit = min(self._marked + _MARK_BYTES, self._repaid + WINDOW_BYTES - _RESERVE_BYTES)
        if self._generation.cause:
            self.refuse()

    def _await_mark(self, number: int) -> None:
        generation, reached, since = self._generation, threading.Event(), time.monotonic()
        with generation.results.lock:
            generation.results.add(Request([(number, self._sets.everyone)], 0, reached.set))
        try:
            while not reached.wait(PING_S / 4):
                if time.monotonic() > self._expiry:
                    raise TimeoutError
                generation.tell_monitor(Blocked(self._backed_up(number)))
        finally:
            if time.monotonic() - since >= PING_S / 4:
                generation.tell_monitor(Blocked([]))
        generation.check()

    def _backed_up(self, mark: int) -> list[int]:
        """Ranks short of `mark` that have commands of their own queued, not merely other ranks'."""
        done, sets = self._generation.results.done, list(self._sets.known.values())
        return sorted({r for each in sets for r in each.order if done[r] < mark and each.last > done[r] + 1})
