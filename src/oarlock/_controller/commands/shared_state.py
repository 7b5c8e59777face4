"""Lets what a worker's streams share change only between commands.

They share a script's classes, their methods' variables, the directory and the path. Whatever changes one of
those is issued as if inside `exclusive`. A command is compared with what the workers have, and numbered,
under one hold of `Exclusive.lock`. A mark is unknown from before a change is issued until after, so Ctrl-C
can only cause a barrier too many.
"""

from __future__ import annotations

import logging
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from oarlock._codec.definitions import Brought, Payload
from oarlock._codec.marks import UNKNOWN, Known
from oarlock._controller.commands.exclusive_and_busy import Block, Exclusive
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.sequencer import Sequencer
from oarlock._controller.generation import Generation
from oarlock._native import Numbering
from oarlock._protocol.commands import DEFINE
from oarlock._protocol.timing import PING_S
from oarlock.errors import Refused

_log = logging.getLogger("oarlock")
LASTING_S = 30.0
"""A command that has run for this long may be a loop, and a change behind it would stop every stream."""


class _IsChange(Exception):
    """The command has not been issued. The argument names what it changes."""


class SharedState:
    def __init__(self, generation: Generation, exclusive: Exclusive) -> None:
        self._done, self._exclusive = generation.results.done, exclusive
        self.known = Known()
        self._last_change: float = 0
        """While there is one stream, the latest command that was one."""
        self._running: dict[int, tuple[int, float]] = {}
        """By stream, its first unfinished command, and since when it has been."""
        self._has_said = 0
        generation.soon(lambda: generation.loop.every(PING_S, self._tick))

    def add_stream(self) -> None:
        """The first stream has set no barriers. Call it with the lock held."""
        self.known.has_streams = bool(numberings := self._exclusive.numberings)
        if len(numberings) == 1 and self._last_change:
            last = int(min(self._last_change, numberings[0].number))
            self._exclusive.barrier = {0: max(last, self._exclusive.barrier.get(0, 0))}

    def issue(
        self,
        sequencer: Sequencer,
        define: Callable[[Payload], object],
        brought: Brought,
        kind: int,
        detail: int,
        payload: bytes | list[Any],
        ranks: Ranks,
    ) -> int:
        """Like `Sequencer.issue`. `define` issues a definition on the same stream."""
        post, name = partial(self._post, sequencer.numbering, brought, kind), brought.mutable
        if not (brought.ahead and brought.mutable):
            if brought.ahead:
                define(brought.ahead)
            try:
                return sequencer.issue(kind, detail, payload, ranks, post=partial(post, False))
            except _IsChange as change:
                (name,) = change.args
        with self.alone(sequencer, repr(name), bool(brought.mutable)):
            if brought.ahead:
                define(brought.ahead)
            return sequencer.issue(kind, detail, payload, ranks, post=partial(post, True))

    def _post(
        self, numbering: Numbering, brought: Brought, kind: int, is_alone: bool, *arguments: Any
    ) -> int:
        with self._exclusive.lock:
            if (is_known := self.known.has(brought.marks)) and not brought.mutable:
                return numbering.post(*arguments)
            changes, before = [] if is_known else self.known.differences(brought.marks), self._last_change
            if is_change := bool(changes or brought.mutable):
                if not is_alone and (brought.ahead or self.known.has_streams):
                    raise _IsChange(brought.mutable or changes[0][1] or changes[0][0].existing().__qualname__)
                self._last_change = math.inf
            if not is_known:
                self.known.note_first_values(brought.marks)
            for holder, name in changes:
                self.known.set(holder, name, UNKNOWN)
            number = numbering.post(*arguments)
            self._last_change = number if is_change and number > 0 else before
            if kind == DEFINE and number > 0:  # A call stores nothing if one of its arguments fails.
                for holder, name in changes:
                    self.known.set(holder, name, brought.marks[holder][name])
            return number

    def alone(self, sequencer: Sequencer, what: str, is_mutable: bool = False) -> Block:
        """For a `with` statement that issues a change of `what`."""
        if self.known.has_streams and not self._exclusive.callers_block:
            others = [each for each in self._unfinished() if each[0] != sequencer.everyone.stream]
            self._refuse_behind_a_loop(others, what)
            if is_mutable:
                self._say(2, _MUTABLE, what)
            elif others:
                self._say(1, _CHANGED, what)
        return Block(sequencer.enter_exclusive)

    def _say(self, weight: int, text: str, what: str) -> None:
        """Once, but a passing change must not hide a reason that lasts."""
        with self._exclusive.lock:
            said, self._has_said = self._has_said, max(self._has_said, weight)
        if weight > said:
            _log.warning(text, what)

    def _refuse_behind_a_loop(self, others: list[tuple[int, int]], what: str) -> None:
        """Where a barrier waits for that command already, one more does no harm."""
        self._exclusive.keeps_caller_out()  # It sets the barrier of a block that has ended.
        for stream, command in others:
            seen, since = self._running.get(stream, (0, 0))
            if (
                seen == command > self._exclusive.barrier.get(stream, 0)
                and (age_s := time.monotonic() - since) > LASTING_S
            ):
                raise Refused(
                    f"this call changes {what}, which all streams share, so all would wait for command "
                    f"{command} of stream {stream}, which has been running for {age_s:.0f} s. End that "
                    "command first, or make this call inside session.exclusive() to wait for it"
                )

    def _unfinished(self) -> list[tuple[int, int]]:
        firsts = (
            (stream, each, min(self._done[stream]) + 1)
            for stream, each in enumerate(self._exclusive.numberings)
        )
        return [(stream, first) for stream, numbering, first in firsts if first <= numbering.number]

    def _tick(self) -> None:
        for stream, command in self._unfinished():
            if self._running.get(stream, (0, 0))[0] != command:
                self._running[stream] = command, time.monotonic()


_MUTABLE = (
    "Commands that name a script's class no longer overlap those of other streams: each brings a fresh copy "
    "of %s, which the class's methods share and which is mutable or assigned. Such a command must not wait "
    "for one on another stream. Move the class to a module, or make that variable a constant or an attribute."
)
_CHANGED = (
    "Commands do not overlap across a change of %s, which all streams share. Later commands wait until every "
    "stream has finished its earlier ones."
)
