"""The fetches of `get`s that timed out. It does no I/O, and callers hold the results' lock.

A fetch cannot be taken back, so the next `get` of that value waits for it, and adds none to the queue. It
takes that fetch's value too if it is only the next poll of one long wait, with no command in between.
A command of another stream may change the value too, so polls that those keep overtaking are refused.
So may a worker's thread, so a `get` that has time for a fetch of its own makes one.
A coroutine cannot say that it is polling, so it takes over only a fetch that is still under way.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from oarlock._controller.commands.futures import Fetch
from oarlock._controller.commands.results import Request, Results
from oarlock._controller.commands.sequencer import Sequencer

Value: TypeAlias = tuple[int, int | None]
"""A result's key, and a rank, or None for all."""
_NEXT_POLL_S = 5.0
"""After a longer gap, a thread on the worker may have changed the value, and the caller would expect that."""
_STARVED_S, _STARVED_FETCHES = 10.0, 4


class Poll:
    def __init__(self, request: Request, stream: int, done: list[list[int]], epoch: object) -> None:
        self.request, self.stream, self.done = request, stream, done
        """What had finished, by stream, before the fetch was issued."""
        self.epoch, self.number = epoch, 0
        """The fetch's own number, once it has been issued."""
        self.future: Fetch | None = None
        self.usable_until_s, self.began_s = 0.0, time.monotonic()
        """The second is when the fetch was issued, or when its command was last seen unfinished."""

    def could_be_repeated_by(self, expiry_s: float) -> bool:
        """With time to spare, once its value has arrived."""
        now_s = time.monotonic()
        return not self.request.error and expiry_s - now_s > 2 * (now_s - self.began_s)


@dataclass
class _Streak:
    """The fetches of one long wait whose values arrived, and were dropped for other streams' commands."""

    began_s: float
    polled_s: float
    count: int = 0


class Polls:
    def __init__(self, results: Results, sequencers: Callable[[], Sequence[Sequencer]]) -> None:
        self._results, self._sequencers = results, sequencers
        self.waiting: dict[Poll, Value] = {}
        self.overtaken: dict[Value, _Streak] = {}

    def begin(self, request: Request, stream: int) -> Poll:
        sequencers = self._sequencers()
        done = [each.copy() for each in self._results.done[: len(sequencers)]]
        return Poll(request, stream, done, sequencers[0].epoch)

    def keep(self, value: Value, poll: Poll, is_usable: bool) -> None:
        poll.usable_until_s = time.monotonic() + _NEXT_POLL_S if is_usable else 0
        self.waiting[poll] = value
        if streak := self.overtaken.get(value):
            streak.polled_s = time.monotonic()

    def take(self, value: Value, is_awaited: bool = False) -> Poll | None:
        matches = (poll for poll, each in self.waiting.items() if each == value)
        if poll := next((poll for poll in matches if bool(poll.future) == is_awaited), None):
            del self.waiting[poll]
        return poll

    def is_usable(self, poll: Poll, value: Value) -> bool:
        """Whether a new fetch would follow no command of the value's ranks that this one does not."""
        return self._is_next_poll(poll, value) and not self._is_overtaken(poll, value)

    def _is_next_poll(self, poll: Poll, value: Value) -> bool:
        sequencers = self._sequencers()
        if time.monotonic() > poll.usable_until_s or sequencers[0].epoch is not poll.epoch:
            return False
        latest = sequencers[poll.stream].sets.latest()
        return all(latest[rank] <= poll.number for rank in _ranks(poll, value))

    def _is_overtaken(self, poll: Poll, value: Value) -> bool:
        if len(sequencers := self._sequencers()) > len(poll.done):
            return True
        for stream, (sequencer, then) in enumerate(zip(sequencers, poll.done, strict=True)):
            if stream != poll.stream:
                latest, now = sequencer.sets.latest(), self._results.done[stream]
                if any(then[rank] < min(latest[rank], now[rank]) for rank in _ranks(poll, value)):
                    return True
        return False

    def count_dropped(self, poll: Poll, value: Value) -> None:
        """For a fetch that a poll cannot use."""
        if self._is_overtaken(poll, value):
            now_s = time.monotonic()
            self.overtaken.setdefault(value, _Streak(now_s, now_s)).count += 1

    def refuse_if_starved(self, poll: Poll, value: Value) -> None:
        """For a poll that has timed out."""
        streak = self.overtaken.get(value)
        if streak and streak.count >= _STARVED_FETCHES and time.monotonic() - streak.began_s > _STARVED_S:
            del self.overtaken[value]
            raise RuntimeError(
                f"polls for the result of command {poll.request.needs[0][0]} have got nowhere for "
                f"{_STARVED_S:g} s: each is shorter than the transfer, and must start again because another "
                "stream's commands may have changed the value. Call `fetch()` once and poll its future, "
                "or give a longer timeout_s"
            )

    def drop_old(self, now_s: float) -> None:
        for poll in list(self.waiting):
            if now_s > poll.usable_until_s and not poll.request.on_settled:
                del self.waiting[poll]
        for value, streak in list(self.overtaken.items()):
            if now_s > streak.polled_s + _NEXT_POLL_S:
                del self.overtaken[value]


def _ranks(poll: Poll, value: Value) -> Sequence[int]:
    return poll.request.needs[0][1].order if value[1] is None else [value[1]]
