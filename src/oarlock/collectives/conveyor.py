"""Keeps several batches of a long crossing in flight, so that a link never drains between them.

Threads do the sending, which also gives the kernel's copies more cores. Every member starts and ends its
legs in the same order, and reads a leg before it waits for its own sends of it, so none can deadlock
however little the streams hold.
"""

from __future__ import annotations

import contextlib
import queue
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence

from oarlock._native import PATIENCE_NS, SENDERS, resume_swap, set_patience, slice_ns
from oarlock.collectives.crossing import Leg
from oarlock.collectives.links import is_far
from oarlock.collectives.meeting import Meeting, Outcome, Views
from oarlock.membership.board import PROGRESS, WAITING

LAG = 2
"""Batches that start between a leg's start and its end. A batch's memory is free `LAG + 1` batches later."""
_HOPS = 2

Batch = tuple[Sequence[Leg], Callable[[bool], object]]
"""Its legs, and what to call after them with whether an integer did not fit."""


class _Sender:
    """Does one leg's sends to `peers` after another's. It has stopped reading them once `close` returns."""

    def __init__(self, meeting: Meeting, number: int, peers: list[int]) -> None:
        self._meeting, self._number, self._peers, self._stopped = meeting, number, peers, False
        self._due: queue.SimpleQueue[tuple[Views, int] | None] = queue.SimpleQueue()
        self._done: queue.SimpleQueue[Outcome | BaseException] = queue.SimpleQueue()
        self._awaited: list[tuple[int, int]] = []
        self._thread = threading.Thread(target=self._run, name="oarlock-sender", daemon=True)
        self._thread.start()

    def start(self, sends: Views, flags: int) -> None:
        self._due.put(({peer: sends[peer] for peer in self._peers if peer in sends}, flags))

    def finish(self) -> None:
        """Waits for the oldest sends that have not been waited for."""
        self._meeting.see_through(self._look(), self._look)

    def close(self) -> None:
        self._stopped = True
        self._due.put(None)
        self._thread.join()

    def _look(self) -> Outcome:
        """Never an empty list, which would count as progress: the thread may hang, and counts its own."""
        standing = self._meeting.standing
        while True:
            try:
                outcome = self._done.get(timeout=slice_ns() / 1e9)
            except queue.Empty:
                if awaited := self._awaited:
                    return awaited
                standing.words[WAITING] = 0
                standing.check()
                continue
            if isinstance(outcome, BaseException):
                raise outcome
            return outcome

    def _show(self, outcome: Outcome) -> Outcome:
        """The monitor dates written bytes by progress, so writing counts even while the collective waits."""
        self._awaited = outcome if isinstance(outcome, list) else []
        if not self._awaited:
            self._meeting.standing.words[PROGRESS] += 1
        return outcome

    def _run(self) -> None:
        try:
            while (due := self._due.get()) and not self._stopped:
                outcome = self._show(self._meeting.send_aside(*due, self._number))
                while isinstance(outcome, list) and not self._stopped:
                    outcome = self._show(resume_swap(self._number))
                self._done.put(outcome)
        except BaseException as error:
            self._done.put(error)


def _travel(meeting: Meeting, senders: list[_Sender], batch: Batch) -> Iterator[bool]:
    """Yields at the end of each turn but its last."""
    (legs, arrive), flags = batch, 0
    # A batch of fewer legs takes as many turns, or lanes would reach their island's rounds out of order.
    for leg in (*legs, *[None] * (_HOPS - len(legs))):
        if leg:
            meeting.link({*leg.sends, *leg.receives})
            for sender in senders:
                sender.start(leg.sends, flags)
        yield from [True] * LAG
        if leg:
            flags = meeting.exchange({}, leg.receives, flags)
            for sender in senders:
                sender.finish()
            flags |= leg.fold()
    arrive(bool(flags))


def convey(meeting: Meeting, peers: list[int], batches: Iterable[Batch]) -> None:
    """Takes each batch only when it is about to be sent. `peers` are all that any leg may send to."""
    standing, waiting, flying = meeting.standing, iter(batches), deque[Iterator[bool]]()
    with contextlib.ExitStack() as stack:
        senders = [
            stack.enter_context(contextlib.closing(_Sender(meeting, 1 + index, peers[index::SENDERS])))
            for index in range(min(SENDERS, len(peers)))
        ]
        if is_far(standing.spec, meeting.ranks[0]):
            # Waits for a network are long, and yielding through them takes cores that its traffic needs.
            stack.callback(set_patience, PATIENCE_NS)
            set_patience(0)
        while (batch := next(waiting, None)) or flying:
            if batch:
                flying.appendleft(_travel(meeting, senders, batch))
            if not all([next(each, False) for each in flying]):
                flying.pop()
            standing.moved()
            standing.check()
