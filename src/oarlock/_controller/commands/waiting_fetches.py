"""A fetch's place in its stream's line."""

from __future__ import annotations

import time
from collections.abc import Callable
from concurrent.futures import CancelledError
from functools import partial
from typing import Protocol

from oarlock._controller.commands.admission import WAITS, Admission
from oarlock._controller.commands.lines import Entry, Line, Reason
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.refs import AliasedRef, Ref
from oarlock._controller.commands.results import Delayed, Request, Results
from oarlock._controller.commands.window import Look

CANCELLED = Reason(CancelledError, "a command was cancelled while it waited, so it ran on no worker")


class Gate(Protocol):
    """That of its stream, as a fetch sees it."""

    line: Line
    results: Results
    admission: Admission

    def cancel(self, entry: Entry) -> None: ...


class Fetching(Entry, Delayed):
    """A fetch, and the line as its request and its future see it."""

    def __init__(self, gate: Gate, ref: Ref, request: Request) -> None:
        super().__init__(gate.line, bool)
        self._gate, self._has_left = gate, False
        self._held: tuple[Ref, Request] | None = ref, request
        """The ref too, or the value could be freed ahead of this."""
        self._source = ref.entry if isinstance(ref, AliasedRef) else None
        if self._source and not request.needs:
            self.inputs = [self._source]
        self.may_cancel, self.called_s = bool(self.inputs and gate.line.depth), time.monotonic()

    def on_added(self) -> None:
        """Or its command has been numbered. From then on, that one's error is the request's."""
        if self._held and self._held[0].command and not self._held[1].needs:
            (ref, request), results = self._held, self._gate.results
            with results.lock:
                request.needs, request.inputs = (
                    ((ref.command, ref.holders),),
                    [ref.inputs] if ref.inputs else (),
                )
                results.advance(request)

    def on_input_withdrawn(self, reason: Reason) -> None:
        if self._held:
            with self._gate.results.lock:
                self._gate.results.settle(self._held[1], reason.kind(reason.text))
        self.issue = bool
        self.line.remove(self)

    def leave(self) -> None:
        self._gate.admission.leave(self)

    def cancel(self) -> bool:
        self._has_left = True
        if self._source:
            self._gate.cancel(self._source)
        return self.is_cancelled()

    def note_left(self) -> None:
        self._has_left = True

    def is_wanted(self) -> bool:
        return not self._has_left

    def is_cancelled(self) -> bool:
        unit = self._source.unit if self._source else None
        return bool(unit and unit.reason is CANCELLED and not unit.lost_input)

    def forget(self) -> None:
        super().forget()
        self._held = None


class Unasked(Delayed):
    """Becomes a `Fetching`, which refers back to its request. That cycle would keep an unused one's ref."""

    def __init__(self, gate: Gate, ref: Ref) -> None:
        self.gate, self.ref = gate, ref

    def ask(
        self,
        request: Request,
        rank: int | None,
        issue: Callable[[Ranks], int],
        ranks: Ranks,
        expiry_s: float,
        look: Look | None,
    ) -> int:
        entry = self.entry_for(request, issue, ranks)
        number = self.gate.admission.submit(entry, None, expiry_s, look, is_patient=False)
        return 0 if number is WAITS else int(number)

    def entry_for(self, request: Request, issue: Callable[[Ranks], int], ranks: Ranks) -> Fetching:
        request.in_line = entry = Fetching(self.gate, self.ref, request)
        entry.issue = partial(issue, ranks) if request.needs else lambda: issue(self.ref.involved)
        return entry
