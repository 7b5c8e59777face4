"""Gives a dropped ref its place among the commands that wait in lines. Hold `Exclusive.lock`.

Entries hold a ref's *twin*, so the ref itself goes when the program drops it. Its result is freed once the
entries of that moment have gone. Until then, as soon as no entry uses it, workers may free it if it is plain
data (_worker/inert.py).

A key is freed when its token goes. So whatever Ctrl-C loses here is freed once, if out of turn.
"""

from __future__ import annotations

import contextlib
import heapq
import weakref
from collections import deque
from itertools import repeat, starmap
from typing import Any

from oarlock._controller.commands.lines import Lines
from oarlock._controller.commands.refs import Ref
from oarlock._controller.commands.sequencer import Sequencer
from oarlock._native import call_when_freed


class _Result:
    """Keeps one on the workers. Tokens hide it from the collector, so it must not lead to the session."""

    __slots__ = ("key", "streams", "tokens")

    def __init__(self, key: int, tokens: list[object]) -> None:
        self.key, self.tokens = key, tokens
        self.streams: set[int] = set()
        """Those whose entries have used it. Once it is dropped, those that it waits for."""


class Frees:
    """For the results of one stream."""

    def __init__(self, sequencer: Sequencer, lines: Lines) -> None:
        self._sequencer, self._lines = sequencer, lines
        self._dropped: deque[tuple[_Result, object]] = deque()
        """Those whose refs have gone, each with its twin's token."""
        self._unused: deque[_Result] = deque()
        """Those whose twins have gone too."""
        self._placed: set[int] = set()
        """The keys in `Sequencer.freed` that have had their wait."""

    def are_pending(self) -> bool:
        return bool(self._dropped or self._unused or self._placed or self._sequencer.due)

    def twin_of(self, ref: Ref, user: int | None) -> Ref:
        """For an entry of the stream `user`, or with None, for the one that makes the result."""
        twin: Ref | None = ref if hasattr(ref, "kept_by") else getattr(ref, "twin", None)
        if not twin:
            twin, result = ref.make_twin(), _Result(ref.key, [])
            twin.kept_by, twin._release = result, call_when_freed(self._unused.append, result)
            twin.original, tokens = weakref.ref(ref), self._tokens_of(ref)
            release = call_when_freed(self._dropped.append, (result, twin._release))
            # With no call among them, Ctrl-C cannot part these.
            result.tokens, ref.twin, ref._release = tokens, twin, release
        if user is not None:
            twin.is_unchecked_load |= ref.is_unchecked_load and not twin.kept_by.streams
            twin.kept_by.streams.add(user)
        return twin

    def adopt(self, twin: Ref, numbered: Ref) -> None:
        """The command of an alias has been numbered."""
        twin.kept_by.tokens += self._tokens_of(numbered)
        twin.kept_by.key = numbered.key

    def _tokens_of(self, ref: Ref) -> list[object]:
        return [ref._release, call_when_freed(self._placed.add, ref.key)]

    def settle(self) -> None:
        """Before an entry joins the line, and before a command is numbered. Fills `Sequencer.due`."""
        while self._dropped:
            self._place(self._dropped.popleft()[0])
        while self._unused:
            self._offer(self._unused.popleft())
        if (freed := self._sequencer.freed) or self._placed:
            placed, keys = self._placed.copy(), list[Any]()
            try:
                with contextlib.suppress(IndexError):  # A call that needs no line took the last.
                    keys += starmap(freed.popleft, repeat((), len(freed)))
            finally:
                tokens = [*map(call_when_freed, repeat(self._sequencer.due.append), keys)]
            self._placed -= placed
            for key, token in zip(keys, tokens, strict=True):
                if type(key) is int and key not in placed:
                    self._place(result := _Result(key, [token]))
                    self._offer(result)

    def _users_of(self, result: _Result) -> list[Sequencer]:
        return [self._sequencer, *self._sequencer.shared.get(result.key, ())]

    def _place(self, result: _Result) -> None:
        lines, users = self._lines.all, {each.everyone.stream for each in self._users_of(result)}
        result.streams = {each for each in result.streams | users if lines[each].entries}
        for each in result.streams:
            heapq.heappush(lines[each].kept, (self._lines.serial, id(result), result))

    def _offer(self, result: _Result) -> None:
        if result.tokens and any(self._lines.all[each].kept for each in result.streams):
            dues = [each.due for each in self._users_of(result)]
            _ = [*map(deque.append, dues, repeat([result.key, len(dues)]))]
