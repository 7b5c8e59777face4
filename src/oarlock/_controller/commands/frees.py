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
from itertools import count, repeat, starmap
from typing import Any

from oarlock._controller.commands.lines import Lines
from oarlock._controller.commands.refs import KeptResult, Ref
from oarlock._controller.commands.sequencer import Sequencer
from oarlock._native import call_when_freed

_drops = count()
"""One for all streams, since they share each line's heap."""


class Frees:
    """For the results of one stream."""

    def __init__(self, sequencer: Sequencer, lines: Lines) -> None:
        self._sequencer, self._lines = sequencer, lines
        self._taken: deque[Any] = deque()
        """From `Sequencer.freed`. A ref that had a twin has left its result there, with the twin's token."""
        self._unused: deque[weakref.ref[KeptResult]] = deque()
        """Those whose twins have gone too."""
        self._placed: set[int] = set()
        """The keys in `Sequencer.freed` that have had their wait."""

    def are_pending(self) -> bool:
        return bool(self._taken or self._unused or self._placed or self._sequencer.due)

    def twin_of(self, ref: Ref, user: int | None) -> Ref:
        """For an entry of the stream `user`, or with None, for the one that makes the result."""
        twin: Ref | None = ref if hasattr(ref, "kept_by") else getattr(ref, "twin", None)
        if not twin:
            twin, result = ref.make_twin(), KeptResult(ref.key, [])
            twin.kept_by, twin._release = result, call_when_freed(self._unused.append, weakref.ref(result))
            twin.original, tokens = weakref.ref(ref), self._tokens_of(ref)
            release = call_when_freed(self._sequencer.freed.append, (result, twin._release))
            # With no call among them, Ctrl-C cannot part these.
            result.tokens, ref.twin, ref._release = tokens, twin, release
        if user is not None:
            twin.is_unchecked_load |= ref.is_unchecked_load and not twin.kept_by.streams
            twin.kept_by.streams.add(user)
        return twin

    def adopt(self, twin: Ref, numbered: Ref) -> None:
        """The command of an alias has been numbered."""
        twin.kept_by.tokens += self._tokens_of(numbered)
        twin.kept_by.key, numbered._release = numbered.key, None

    def _tokens_of(self, ref: Ref) -> list[object]:
        return [ref._release, call_when_freed(self._placed.add, ref.key)]

    def settle(self) -> None:
        """Before an entry joins the line, and before a command is numbered. Fills `Sequencer.due`."""
        for _ in range(2):  # A key that need not wait is back at once.
            placed, freed, taken = self._placed.copy(), self._sequencer.freed, self._taken
            if not (freed or taken or placed):
                break
            with contextlib.suppress(IndexError):  # A call that needs no line took the last.
                taken += starmap(freed.popleft, repeat((), len(freed)))
            while taken:
                self._take_first()
            self._placed -= placed
        while self._unused:
            if result := self._unused.popleft()():
                self._offer(result)

    def _take_first(self) -> None:
        taken, sequencer = self._taken, self._sequencer
        if type(key := taken[0]) is tuple and type(key[0]) is KeptResult:
            self._place(taken.popleft()[0])
        elif type(key) is int and key not in self._placed:
            result = KeptResult(
                key, [*map(call_when_freed, [sequencer.freed.append], map(deque.popleft, [taken]))]
            )
            result.tokens.append(call_when_freed(self._placed.add, key))
            self._place(result)
            self._offer(result)
        else:
            # With no call between them, Ctrl-C cannot part these two.
            sequencer.due += [key]
            del taken[0]

    def _users_of(self, result: KeptResult) -> list[Sequencer]:
        return [self._sequencer, *self._sequencer.shared.get(result.key, ())]

    def _place(self, result: KeptResult) -> None:
        lines, users = self._lines.all, {each.everyone.stream for each in self._users_of(result)}
        result.streams = {each for each in result.streams | users if lines[each].entries}
        for each in result.streams:
            heapq.heappush(lines[each].kept, (self._lines.serial, next(_drops), result))

    def _offer(self, result: KeptResult) -> None:
        if result.tokens and any(self._lines.all[each].kept for each in result.streams):
            dues = [each.due for each in self._users_of(result)]
            _ = [*map(deque.append, dues, repeat([result.key, len(dues)]))]
