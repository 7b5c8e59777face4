"""The fetches of `get`s that timed out. It does no I/O, and callers hold the results' lock.

A fetch cannot be taken back, so the next `get` of that value waits for it, and adds none to the queue. It
takes that fetch's value too if it is only the next poll of one long wait, with no command in between.
A coroutine cannot say that it is polling, so it takes over only a fetch that is still under way.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Sequence
from typing import TypeAlias

from oarlock._controller.commands.futures import Fetch
from oarlock._controller.commands.results import Request, Results
from oarlock._controller.commands.sequencer import Sequencer

Value: TypeAlias = tuple[int, int | None]
"""A result's key, and a rank, or None for all."""
_NEXT_POLL_S = 5.0
"""After a longer gap, a thread on the worker may have changed the value, and the caller would expect that."""


class Poll:
    def __init__(self, request: Request, stream: int, done: list[list[int]], epoch: object) -> None:
        self.request, self.stream, self.done = request, stream, done
        """What had finished, by stream, before the fetch was issued."""
        self.epoch, self.number = epoch, 0
        """The fetch's own number, once it has been issued."""
        self.future: Fetch | None = None
        self.usable_until_s = 0.0


class Polls:
    def __init__(self, results: Results, sequencers: Callable[[], Sequence[Sequencer]]) -> None:
        self._results, self._sequencers = results, sequencers
        self.waiting: dict[Poll, Value] = {}

    def begin(self, request: Request, stream: int) -> Poll:
        sequencers = self._sequencers()
        done = [each.copy() for each in self._results.done[: len(sequencers)]]
        return Poll(request, stream, done, sequencers[0].epoch)

    def keep(self, value: Value, poll: Poll, is_usable: bool) -> None:
        poll.usable_until_s = time.monotonic() + _NEXT_POLL_S if is_usable else 0
        self.waiting[poll] = value

    def take(self, value: Value, is_awaited: bool = False) -> Poll | None:
        matches = (poll for poll, each in self.waiting.items() if each == value)
        if poll := next((poll for poll in matches if bool(poll.future) == is_awaited), None):
            del self.waiting[poll]
        return poll

    def is_usable(self, poll: Poll) -> bool:
        """Whether a new fetch would be ordered after no command that this one is not."""
        if time.monotonic() > poll.usable_until_s or len(sequencers := self._sequencers()) > len(poll.done):
            return False
        if sequencers[0].epoch is not poll.epoch:
            return False
        for stream, sequencer in enumerate(sequencers):
            latest, now = sequencer.sets.latest(), self._results.done[stream]
            if stream == poll.stream:
                if max(latest) > poll.number:
                    return False
            elif any(then < min(ends) for then, *ends in zip(poll.done[stream], latest, now, strict=True)):
                return False
        return True

    def drop_old(self, now_s: float) -> None:
        for poll in list(self.waiting):
            if now_s > poll.usable_until_s and not poll.request.on_settled:
                del self.waiting[poll]
