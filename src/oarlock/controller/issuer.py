"""Gives each command its number and hands it to the ports, no faster than the slowest worker allows.

Commands cost their size, and a window bounds the cost of those not yet finished everywhere. That one rule
bounds every queue between here and the workers.

Numbering a command and writing it are one native step, which needs no lock while there is room. The lock is
for making room. Its holder stops everybody meanwhile, so that small commands cannot starve a large one.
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
from typing import Any

from oarlock._native import Numbering
from oarlock.controller.generation import Generation
from oarlock.controller.ranks import Ranks, RankSets
from oarlock.controller.results import Request
from oarlock.membership.commands import CALL, FREE, MIN_COST_BYTES, OFFER, SUBSET, SYNC, WINDOW_BYTES
from oarlock.membership.messages import Blocked
from oarlock.membership.timing import PING_S
from oarlock.wire.locks import interruptible

_MARK_BYTES = WINDOW_BYTES // 8
"""Cost between two marks. A mark repays the cost before it, once every worker has passed it."""
_RESERVE_BYTES = 16 * MIN_COST_BYTES
_GRACE_S = 0.05
_FREE_AT_ONCE = 10_000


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
        self.numbering = Numbering()
        """Its limit is how far commands may go before anything needs checking, and negative to stop them."""
        self.numbering.least_cost, self.numbering.barred = MIN_COST_BYTES, generation.loop_ident or 0
        self.freed: deque[int] = deque()
        """Results whose refs have gone. Appending takes no lock, so a finalizer may do it."""
        self.trifles: deque[int] = deque()
        """The same, of results that are known to be tiny, and so are freed many at a time."""
        self.next_call = 0
        """If the next CALL will probably be waited for, the kind to send it as, and at once."""
        self.offered = 0
        """The number of the last OFFER."""
        self._marked = self._repaid = 0
        self._marks: deque[tuple[int, int]] = deque()
        _issuers.add(self)
        generation.on_end.append(self.refuse)
        generation.soon(lambda: generation.loop.every(PING_S, self._free_when_idle))

    def disown(self) -> None:
        """In a forked child: commands are refused, and no lock stays held by a thread that has gone."""
        self._lock = interruptible(threading.RLock())
        self._generation.results.lock = interruptible(threading.RLock())
        self.refuse()

    def refuse(self) -> None:
        self.numbering.limit = -1

    @property
    def number(self) -> int:
        return self.numbering.number

    @number.setter
    def number(self, number: int) -> None:
        self.numbering.number = number

    def last_given(self) -> int:
        return max(self._sets.latest())

    def issue(self, kind: int, form: int, payload: bytes | list[Any], ranks: Ranks) -> int:
        """Returns the command's number. Blocks while the window is full, and raises `SessionEnded`."""
        if self.freed:
            self._free()
        if awaited := kind == CALL and self.next_call:  # Read once, as another thread may clear it.
            kind, self.next_call = CALL if ranks.mask else awaited, 0
        if ranks.mask:
            prefix = b"%b%c" % (ranks.mask, kind)
            kind, payload = SUBSET, [prefix, *payload] if isinstance(payload, list) else prefix + payload
        ports = self._ports
        if (number := self.numbering.post(ports.write, kind, form, payload, ranks, False)) < 0:
            number = self._post_with_room(kind, form, payload, ranks)
        if not ports.batching:
            ports.start_batching()
        elif awaited:
            ports.flush()
        if kind == OFFER:
            self.offered = number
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

    def _post_with_room(self, kind: int, form: int, payload: bytes | list[Any], ranks: Ranks | None) -> int:
        if threading.get_ident() == self.numbering.barred:
            # The collector ran a finalizer on the one thread that can reopen a full window.
            raise RuntimeError("a finalizer cannot issue commands: hand the call to a thread, or drop a Ref")
        with self._lock:
            while (number := self.numbering.post(self._ports.write, kind, form, payload, ranks, False)) < 0:
                self._make_room(-number)
        return number

    def _take_freed(self) -> list[int]:
        freed, commands = self.freed, []
        try:
            commands.append(freed.popleft())
            while freed and len(commands) < _FREE_AT_ONCE:
                commands.append(freed.popleft())
        except IndexError:  # Another thread took the last.
            pass
        return commands

    def _free(self, forced: bool = False) -> None:
        commands = self._take_freed()
        try:
            if (
                self.numbering.post(
                    self._ports.write, FREE, 0, payload := marshal.dumps(commands), None, forced
                )
                < 0
            ):
                self._post_with_room(FREE, 0, payload, None)
        except BaseException:
            self.freed += commands  # Freeing twice is harmless.
            raise

    def free_trifles(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self.freed.append(self.trifles.popleft())

    def _free_when_idle(self) -> None:
        self.free_trifles()
        if self.freed and not self._generation.cause and self._lock.acquire(False):
            try:
                self._repay()
                # So far inside the window that there is room, whatever other threads add meanwhile.
                if self.numbering.spent - self._repaid < WINDOW_BYTES // 2:
                    self._free(forced=True)
                    self._ports.flush()
            finally:
                self._lock.release()

    def _repay(self) -> None:
        reached = self._generation.results.finished_everywhere()
        while self._marks and self._marks[0][0] <= reached:
            self._repaid = self._marks.popleft()[1]

    def _make_room(self, cost: int) -> None:
        self._generation.refuse_if_forked()
        if self._generation.cause:
            self._generation.check()
        self.refuse()
        numbering = self.numbering
        self._repay()
        if (spent := numbering.spent) + cost > self._marked + _MARK_BYTES and spent > self._marked:
            # While the queue is short, the acknowledgements of fetches and ticks are enough.
            if spent - self._repaid > 2 * _MARK_BYTES:
                self.numbering.post(self._ports.write, SYNC, 0, b"", None, True)
                self._ports.flush()
            self._marked = numbering.spent
            self._marks.append((numbering.number, self._marked))
        while numbering.spent + cost + _RESERVE_BYTES > self._repaid + WINDOW_BYTES:
            self._await_mark(self._marks[0][0])
            self._repay()
        next_mark = max(self._marked + _MARK_BYTES, numbering.spent + cost)
        numbering.limit = min(next_mark, self._repaid + WINDOW_BYTES - _RESERVE_BYTES)
        if self._generation.cause:
            self.refuse()

    def _await_mark(self, number: int) -> None:
        generation, reached, since = self._generation, threading.Event(), time.monotonic()
        if generation.is_interrupted():
            raise RuntimeError("a signal handler or a finalizer cannot wait for a queue that it interrupted")
        with generation.results.lock:
            generation.results.add(Request([(number, self._sets.everyone)], 0, reached.set))
        try:
            while not reached.wait(PING_S / 4):
                if time.monotonic() > self._expiry:
                    raise TimeoutError
                generation.tell_monitor(Blocked(self._backed_up(number), time.monotonic() - since))
        finally:
            if time.monotonic() - since >= PING_S / 4:
                generation.tell_monitor(Blocked([]))
        generation.check()

    def _backed_up(self, mark: int) -> list[int]:
        """Ranks short of `mark` that have commands of their own queued, not merely other ranks'."""
        done, latest = self._generation.results.done, self._sets.latest()
        return [rank for rank, last in enumerate(latest) if done[rank] < mark and last > done[rank] + 1]
