"""The calls and fetches that a `step` block holds, until they are issued together or given up (batch.py)."""

from __future__ import annotations

import marshal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError
from threading import get_ident
from typing import Any

from oarlock._codec.marks import Brought
from oarlock._codec.values import Serialized
from oarlock._controller.commands.admission import expired
from oarlock._controller.commands.deadlines import deadlines
from oarlock._controller.commands.gate import Gate
from oarlock._controller.commands.issuer import Issuer, Prepared
from oarlock._controller.commands.lines import Reason, Unit
from oarlock._controller.commands.overtaken import captured_ns
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.refs import HeldRef, Ref
from oarlock._controller.commands.results import Delayed, Request
from oarlock._controller.commands.sequencer import Frame, wrapped
from oarlock._controller.commands.tickets import MustPush, ticket
from oarlock._controller.commands.waiting_fetches import CANCELLED, Fetching, Unasked
from oarlock._controller.commands.window import Look
from oarlock._protocol import commands
from oarlock._protocol.commands import CALL, FETCH, MIN_COST_BYTES, SEND
from oarlock.errors import Refused

BROKEN_OFF = Reason(CancelledError, "an exception ended its `step()` block, so a command ran on no worker")
WAIT_AFTER = "a step is issued as its block ends, so wait for results after the `step()` block"
MOST_BYTES = 14 << 20
"""All of a step must fit the window at once. Each command counts `MIN_COST_BYTES` beside its payload."""
HELD_BYTES, _ALWAYS_INLINE_BYTES = 6 << 20, 1024
"""Once a step has the first, it pushes all arguments beyond the second."""
USE_AFTER = "a step's results can be used only by that step's own calls, until it has been issued"
OUTLIVED = (
    "this thread or task has outlived the `step()` block that started it: wait for it inside that block, "
    "start it outside, or have it open its own"
)
_TOO_LARGE = (
    f"a step's commands may take at most {MOST_BYTES >> 20} MiB, not counting arguments that are pushed: "
    "divide it into several steps, or loop inside one command"
)


class Queue(Issuer):
    """A stream, as its steps see it."""

    gate: Gate | None
    issue_step: Callable[[Held, Frame | None], int]
    is_in: Callable[[Held], bool]
    """Whether the caller is in that one's block."""


class Call:
    """`source` may be only the kind, payload, ranks and arguments of one that skipped the encoder."""

    __slots__ = "brought", "busy_s", "frame", "ref", "remote", "source", "step"

    def __init__(self, source: Any, step: int, busy_s: float, ref: HeldRef | None, frame: Frame) -> None:
        self.source, self.step, self.busy_s, self.ref, self.frame = source, step, busy_s, ref, frame
        self.brought: tuple[Brought, int] | None = None
        self.remote: Sequence[Ref] = ()

    @property
    def prepared(self) -> Prepared:
        if type(source := self.source) is Prepared:
            return source
        kind, payload, ranks, args = source
        return Prepared(kind, 0, payload, ranks, [each for each in args if type(each) is Ref], None, None)


class HeldFetch(Delayed):
    """In place of a request's `Fetching`. It goes behind the calls of `holder`, or else with its ref's."""

    _has_left = _is_cancelled = False
    frame = None
    """It depends on a number."""

    def __init__(self, queue: Queue, ref: Ref, holder: Held | None) -> None:
        self._queue, self._holder = queue, holder
        self.ref: Any = ref
        self.entry: Fetching | None = None
        self.may_cancel = bool(queue.gate and queue.gate.line.depth and not ref.command)

    def ask(
        self,
        request: Request,
        rank: int | None,
        issue: Callable[[Ranks], int],
        ranks: Ranks,
        expiry_s: float,
        look: Look | None,
    ) -> int:
        queue, ref = self._queue, self.ref
        with queue.exclusive.lock:
            holder = self._holder if self._holder and self._holder.is_held else None
            self._holder = holder = holder or (holder_of(ref))
            if holder and holder.is_held:
                self.request, self.rank, self.issue = request, rank, issue
                holder.items += [self]
                holder.fetches += [self]
                return 0
        if holder:
            self.request = request
            self.fail(BROKEN_OFF.kind(BROKEN_OFF.text))
            return 0
        self._holder, request.in_line = None, None
        self._name_needs(request)
        if queue.gate:
            queue.gate.route(ref, request)
        if request.in_line:
            return request.in_line.ask(request, rank, issue, ref.involved, expiry_s, look)
        return issue(ref.involved)

    def _name_needs(self, request: Request) -> None:
        ref = self.ref
        request.needs, request.inputs = ((ref.command, ref.holders),), (ref.inputs,) if ref.inputs else ()

    def frame_for(self, command: int) -> Frame:
        payload = marshal.dumps((self.request.id, command, self.rank))
        kind, whole = wrapped(FETCH, payload, self.ref.involved)
        return kind, 0, whole, None

    def on_numbered(self, number: int) -> None:
        """Hold the results' lock."""
        if self.ref:
            self._name_needs(request := self.request)
            request.fetch = number
            for each in self.ref.holders.order if self.rank is None else (self.rank,):
                self._queue.sets.fetched[each] = number
            self._queue.generation.results.advance(request)
            self.forget()

    def entry_for(self, gate: Gate) -> Fetching:
        request, (twin,) = self.request, gate.make_twins([self.ref])
        if twin.command:
            self._name_needs(request)
        self.entry = Unasked(gate, twin).entry_for(request, self.issue, twin.involved)
        if self._has_left:
            self.entry.note_left()
        return self.entry

    def fail(self, error: BaseException) -> None:
        if self.ref:
            with (results := self._queue.generation.results).lock:
                results.settle(self.request, error)

    def forget(self) -> None:
        """Its future may keep it for long."""
        self.ref = self._holder = None
        self.request, self.issue = _NO_REQUEST, bool

    def refuse_to_wait(self) -> None:
        if (holder := self._holder) and holder.is_held and self._queue.is_in(holder):
            raise Refused(WAIT_AFTER)

    def cancel(self) -> bool:
        if not self.entry:
            with self._queue.exclusive.lock:
                self._has_left, gate, holder = True, self._queue.gate, self._holder
                if gate and holder and holder.is_open and holder is holder_of(self.ref):
                    is_wanted = any(each.ref is self.ref and not each._has_left for each in holder.fetches)
                    if not (is_wanted or gate.pushes.is_in_a_block()):
                        holder.unit = unit = holder.unit or Unit()
                        unit.reason = unit.reason or CANCELLED
                        for each in holder.fetches if unit.reason is CANCELLED else ():
                            if type(each.ref) is HeldRef:
                                each._is_cancelled = True
                                each.fail(CANCELLED.kind(CANCELLED.text))
        return bool(self.entry and self.entry.cancel()) or self._is_cancelled

    def is_cancelled(self) -> bool:
        return self._is_cancelled or bool(self.entry and self.entry.is_cancelled())


_NO_REQUEST = Request(())


def holder_of(ref: Ref) -> Held | None:
    return holder if isinstance(holder := getattr(ref, "held_in", None), Held) else None


class Held:
    """native/steps.c copies a blank, as of a `Call` and a `HeldRef`. So no new slot may be mutable."""

    __slots__ = (
        "fetches",
        "has_calls",
        "is_elaborate",
        "is_held",
        "is_open",
        "items",
        "number",
        "outer",
        "paused_s",
        "place",
        "queue",
        "quiet_ticks",
        "size_bytes",
        "thread",
        "unit",
    )

    def __init__(self, queue: Queue, number: int, outer: Held | None) -> None:
        self.queue, self.number, self.outer, self.thread = queue, number, outer, get_ident()
        self.is_held = self.is_open = True
        """The first lasts until it has been issued, given up, or handed to an outer block."""
        self.has_calls = self.is_elaborate = False
        """The second is set if any call has inputs, a push or variables."""
        self.unit: Unit | None = None
        """Has its deadline, if there is one."""
        self.paused_s = 0.0
        """What it has spent of its deadline before it began."""
        self.place: object = None
        self.items: list[Call | HeldFetch] = []
        self.fetches: list[HeldFetch] = []
        self.size_bytes = self.quiet_ticks = 0

    def follows_calls(self) -> bool:
        """Whether it, or one that it is inside, holds any."""
        return self.is_held and (self.has_calls or bool(self.outer and self.outer.follows_calls()))

    def check_use(self, user: object) -> None:
        """Before one of its results goes in a command of that stream."""
        if not self.is_held:
            raise Refused(f"this call needs a result that does not exist: {BROKEN_OFF.text}")
        if user is not self.queue or not self.queue.is_in(self):
            raise Refused(f"{USE_AFTER}: make this call after that `step()` block")

    def room_bytes(self) -> int:
        """The most that may travel in its next command."""
        left_bytes = (self.outer.room_bytes() if self.outer else HELD_BYTES) - self.size_bytes
        return max(left_bytes, _ALWAYS_INLINE_BYTES)

    def hold_plain(self, kind: int, payload: list[Any], ranks: Ranks, args: tuple[Any, ...]) -> Any:
        """For what `marshal_positional` gave. Raises `MustPush` if there is no room for it."""
        if len(whole := b"".join(payload)) > self.room_bytes():
            raise MustPush
        return self.hold(Prepared(kind, 0, whole, ranks, (), None, args), source=(kind, whole, ranks, args))

    def submit(
        self, prepared: Prepared, room_bytes: int, brought: Brought | None, ahead: Prepared | None = None
    ) -> Any:
        """Copies or pushes its payload. Returns the ref, if it has a result."""
        payload, queue = prepared.payload, self.queue
        if isinstance(payload, list):
            prepared = prepared._replace(payload=b"".join(payload))
        elif isinstance(payload, Serialized):
            if payload.size_bytes <= (min(room_bytes, commands.INLINE_BYTES) if queue.gate else room_bytes):
                prepared = prepared._replace(payload=payload.whole())
            elif queue.gate and self._is_withdrawn(queue.gate, prepared.kind):
                prepared = prepared._replace(payload=b"")
            elif queue.gate:
                return queue.gate.push(prepared, lambda pushed: self.hold(pushed, brought, ahead))
            else:
                with queue.transfer() as transfer:
                    return self.hold(prepared.pushed(queue, transfer), brought, ahead)
        return self.hold(prepared, brought, ahead)

    def _is_withdrawn(self, gate: Gate, kind: int) -> bool:
        """Before a push, which would make the calls behind it late too."""
        if not (unit := self.unit):
            return False
        is_late = unit.has_waited and unit.expiry_s <= time.monotonic()
        if is_late and kind == CALL and not gate.pushes.is_in_a_block():
            unit.reason = unit.reason or expired(unit)
        return bool(unit.reason)

    def hold(
        self,
        prepared: Prepared,
        brought: Brought | None = None,
        ahead: Prepared | None = None,
        source: object = None,
    ) -> Any:
        """Its payload is bytes, and empty if its push was too late. `ahead` is a definition that it needs."""
        queue, own, (kind, detail, payload, ranks, refs, _, _, staged, *_) = (
            self.queue,
            ticket.get(),
            prepared,
        )
        assert type(payload) is bytes
        ref = None if kind == SEND else HeldRef(queue, ranks, self)
        busy_s = queue.busy.timeout_s() if queue.busy.open_blocks else 0
        step = self.number if kind <= CALL else 0
        outer, whole = wrapped(kind, [payload], ranks, busy_s, 0, step)
        call = Call(source or prepared, step, busy_s, ref, (outer, detail, whole, ranks))
        calls, size_bytes = [call], len(payload) + MIN_COST_BYTES
        if ahead:
            assert type(ahead.payload) is bytes
            outer, whole = wrapped(ahead.kind, [ahead.payload], ahead.ranks, busy_s)
            calls.insert(0, Call(ahead, 0, busy_s, None, (outer, ahead.detail, whole, None)))
            size_bytes += len(ahead.payload) + MIN_COST_BYTES
        for each in refs:
            if ref and each.involved is not ref.involved:
                ref.involved = queue.sets.of(ref.involved.members | each.involved.members)
        with queue.exclusive.lock:
            if queue.generation.cause:
                queue.generation.check()
            if own:
                own.check()
            if not self.is_open:
                raise Refused(OUTLIVED)
            if (size_bytes := self.size_bytes + size_bytes) > MOST_BYTES:
                raise Refused(_TOO_LARGE)
            if brought:
                call.brought = brought, captured_ns.get()
                if self.follows_calls():
                    queue.shared.check_later_call(brought)
            if deadlines.get() or not payload:
                self._note_deadline(prepared.waiting_since_s, not payload)
            self.place = self.place or queue.shared.place
            self.is_elaborate |= bool(refs or staged or brought)
            # With no call among them, Ctrl-C cannot part these.
            self.has_calls, self.size_bytes, self.quiet_ticks = True, size_bytes, 0
            self.items += calls
        return ref

    def note_deadline(self) -> None:
        """For a plain call that native code is about to hold."""
        with self.queue.exclusive.lock:
            if self.is_open:
                self._note_deadline(0, False)

    def _note_deadline(self, waiting_since_s: float, is_empty: bool) -> None:
        self.unit = unit = self.unit or Unit()
        gate, own, timeout_s = self.queue.gate, ticket.get(), self.queue.timeout_s()
        waited_s = gate.waited_s(waiting_since_s) if gate and (own or waiting_since_s) else 0
        expiry_s = (own.called_s if own else waiting_since_s or time.monotonic()) + timeout_s
        expiry_s -= self.paused_s
        unit.has_waited |= waited_s > 0
        if expiry_s < unit.expiry_s:
            unit.expiry_s, unit.timeout_s = expiry_s, timeout_s
        if is_empty and not unit.reason:
            if not gate or waited_s <= timeout_s or gate.pushes.is_in_a_block():
                raise MustPush
            unit.reason = expired(unit)

    def hand_over(self) -> bool:
        """To the block that it is inside, if that is still open. Hold `Exclusive.lock`."""
        outer = self.outer
        while outer and not outer.is_open:
            outer = outer.outer
        if not outer:
            return False
        if outer.size_bytes + self.size_bytes > MOST_BYTES:
            raise Refused(_TOO_LARGE)
        if own := self.unit:
            outer.unit = unit = outer.unit or own
            unit.expiry_s, unit.timeout_s = min(
                (unit.expiry_s, unit.timeout_s), (own.expiry_s, own.timeout_s)
            )
            unit.has_waited, unit.reason = unit.has_waited or own.has_waited, unit.reason or own.reason
        outer.place, outer.has_calls = outer.place or self.place, outer.has_calls or self.has_calls
        outer.is_elaborate |= self.is_elaborate
        for item in self.items:
            if isinstance(item, HeldFetch):
                item._holder = outer
            elif item.ref:
                item.ref.held_in = outer
        # With no call among them, Ctrl-C cannot part these.
        outer.items += self.items
        outer.fetches += self.fetches
        outer.size_bytes += self.size_bytes
        self.items, self.fetches, self.is_held = [], [], False
        return True

    def give_up(self) -> None:
        """Unless it has been issued. It never waits, and may be called again."""
        queue = self.queue
        with queue.exclusive.lock:
            self.is_open = self.is_held = False
            for item in self.items:
                if isinstance(item, HeldFetch):
                    item.fail(BROKEN_OFF.kind(BROKEN_OFF.text))
                    item.forget()
                    continue
                if type(item.ref) is HeldRef:
                    item.ref.held_in = self
                if staged := item.prepared.staged:
                    queue.sequencer.discard(staged.transfer)
            self.items, self.fetches = [], []
