"""Issues what a `step` block has held.

If nothing is in the way, one native call numbers it all. Otherwise its caller waits until that is so or,
where streams have lines, it joins its own as one unit. Either happens under `Exclusive.lock`.
"""

from __future__ import annotations

import contextvars
import marshal
import math
import time
from typing import Any

from oarlock._controller.commands.gate import Command, Gate
from oarlock._controller.commands.held import BROKEN_OFF, USE_AFTER, Call, Held, HeldFetch
from oarlock._controller.commands.lines import Entry, Running, Unit
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.refs import AliasedRef, HeldRef, Ref
from oarlock._controller.commands.sequencer import Frame, wrapped
from oarlock._controller.commands.tickets import MustJoinLine, WouldBlock, may_block
from oarlock._controller.exhaustion import ending_for
from oarlock._native import are_writes_left, post_all
from oarlock._protocol import commands
from oarlock._protocol.commands import CALL, DEFINE, SCATTER, is_programs_call
from oarlock.errors import Refused, SessionEnded

_SYNC: Frame = commands.SYNC, 0, b"", None


def _sync_for(ranks: Ranks) -> Frame:
    """Has them tell at once that a step has made room."""
    kind, whole = wrapped(commands.SYNC, b"", ranks)
    return kind, 0, whole, None


class Batch(Held):
    __slots__ = ()

    def issue_at_once(self) -> bool:
        """For the commonest steps, if nothing is in their way. It never blocks. `issue` has the rules."""
        queue, sequencer = self.queue, self.queue.sequencer
        with queue.exclusive.lock:
            self.is_open, gate = False, queue.gate
            items: list[Any] = self.items
            unit, last_frame = self.unit, None
            if self.is_elaborate or self.fetches or not items or self.place is not queue.shared.place:
                return False
            if gate:
                if not gate.is_clear() or (unit and (unit.reason or unit.has_waited)):
                    return False
                if gate.line.depth:
                    ranks = items[0].frame[3] if len(items) == 1 else self._ranks()
                    last_frame = _sync_for(ranks) if ranks.mask else _SYNC
            if sequencer.prefetch and not last_frame:
                self._ask_for_prefetch()
            before = sequencer.numbering.number
            try:
                if not (last := queue.issue_step(self, last_frame)):
                    return False
            except MemoryError as error:
                self._end_if_partial(before, error)
                raise
            if items[-1].frame[1] & commands.PREFETCH:
                sequencer.prefetching = last
            if gate and last_frame:
                gate.line.running[last] = Running(last - 1, ranks)
            self.items = []
        if not (links := queue.generation.links).batching:
            links.flush() if are_writes_left() else links.start_batching()
        return True

    def _ask_for_prefetch(self) -> None:
        sequencer, call = self.queue.sequencer, self.items[-1]
        if isinstance(call, Call) and call.source[0] == CALL:
            outer, detail, whole, ranks = call.frame
            call.frame = outer, detail | sequencer.prefetch, whole, ranks
            sequencer.prefetch = 0

    def _end_if_partial(self, before: int, error: MemoryError) -> None:
        if self.queue.sequencer.number > before:
            what = "the controller could issue only part of a step"
            self.queue.generation.end(ending_for(error, what, SessionEnded))

    def issue(self) -> None:
        """Blocks and raises as a call would. After `WouldBlock` it may be called again."""
        queue = self.queue
        if queue.exclusive.postponed:
            queue.exclusive.issue_postponed(queue.index)
        while self.is_held:
            gate = queue.gate  # First, since a session is fixed before it has one.
            is_ready = not self.is_elaborate or self._check_inputs()
            try:
                if gate and not (is_ready and self._may_skip(gate)):
                    return self._join(gate)
                is_patient = not (gate and gate.line.depth)
                if self.is_elaborate:
                    contextvars.copy_context().run(self._admit_inputs, is_patient)
                queue.sequencer.issue_whole(self._post, math.inf if is_patient else 0)
            except MustJoinLine:
                if gate:
                    return self._join(gate)
            except WouldBlock:
                if not (gate and (gate.line.depth or not self._may_skip(gate))):
                    raise
                return self._join(gate)

    def try_to_issue(self) -> bool:
        """Never blocks."""
        token = may_block.set(False)
        try:
            self.issue()
        except WouldBlock:
            return False
        finally:
            may_block.reset(token)
        return True

    def _calls(self) -> list[Call]:
        return [each for each in self.items if isinstance(each, Call)]

    def _check_inputs(self) -> bool:
        """Returns whether all that come from outside the step have their numbers."""
        is_ready, shared = True, self.queue.shared
        for call in self._calls():
            if call.brought and shared.is_fixed:
                shared.admit(call.brought[0], self.queue.fetches.sequencers()[0])
                call.brought = None
            for ref in call.prepared.refs:
                if type(ref) is HeldRef and ref.held_in is not self:
                    raise Refused(f"{USE_AFTER}: end an inner `step()` block before the outer one")
                is_ready = is_ready and (type(ref) is HeldRef or bool(ref.command))
        return is_ready

    def _may_skip(self, gate: Gate) -> bool:
        """Whether it need not join its line."""
        if (unit := self.unit) and (unit.reason or (unit.has_waited and unit.expiry_s <= time.monotonic())):
            return False
        with self.queue.exclusive.lock:
            return gate.is_clear() and all(
                type(each.ref) is not AliasedRef or each.ref.command for each in self.fetches
            )

    def _admit_inputs(self, is_patient: bool) -> None:
        queue = self.queue
        if not is_patient:
            may_block.set(False)
        for call in self._calls():
            _, _, _, ranks, refs, admit, *_ = call.prepared
            for ref in refs if queue.gate else ():
                queue.gate.name_alias(ref)  # type: ignore[union-attr]
            remote = (admit() if admit else queue.admit(refs, ranks)) or ()
            call.remote = [*remote, *[each for each in refs if type(each) is HeldRef and each not in remote]]

    def _check(self) -> int:
        """Just before it gets its place. Hold `Exclusive.lock`. Returns its change's number, or 0."""
        queue, exclusive = self.queue, self.queue.exclusive
        if not self.is_held:  # Its coroutine was cancelled.
            raise WouldBlock
        if self.place is not queue.shared.place and self.place:
            raise Refused(
                "the workers' directory has changed since this step's first call, so none of it has run: "
                "change directories outside `step()`, or use absolute paths"
            )
        if self.is_elaborate and any(each.brought for each in self._calls()):
            queue.shared.check_step([each.brought for each in self._calls() if each.source[0] != DEFINE])
        if any(type(each.ref) is HeldRef and each.ref.held_in is not self for each in self.fetches):
            raise Refused(f"{USE_AFTER}: end an inner `step()` block before the outer one")
        exclusive.note_call()
        return exclusive.callers_change() if exclusive.changes else 0

    def _post(self, limit: int | None) -> int:
        queue, sequencer = self.queue, self.queue.sequencer
        with queue.exclusive.lock:
            if limit is None and sequencer.numbering.limit < 0:
                return -1
            if queue.gate and not queue.gate.is_clear():
                raise MustJoinLine
            change = self._check()
            with queue.generation.results.lock:  # Or a value could come before its request has its needs.
                receipt: list[int] = []
                numbers: list[int] = []
                last, before = 0, sequencer.number
                try:
                    while not last:  # Some commands need no lock.
                        numbers.clear()
                        frames = self._frames(first := sequencer.numbering.number + 1, change, numbers)
                        last = post_all(sequencer.numbering, sequencer.write, first, frames, limit, receipt)
                    if last > 0:
                        self._adopt(numbers, change, first, frames)
                except BaseException as error:
                    if receipt:
                        self._adopt(numbers, change, first, frames)
                    elif isinstance(error, MemoryError):
                        self._end_if_partial(before, error)
                    raise
        return last

    def _frames(self, first: int, change: int, numbers: list[int]) -> list[Frame]:
        """Adds to `numbers` the one that each item would get."""
        frames: list[Frame] = []
        queue, own = self.queue, dict[Ref, int]()
        for item in self.items:
            if isinstance(item, HeldFetch):
                numbers.append(first + len(frames))
                frames.append(item.frame_for(own.get(item.ref) or item.ref.command))
                continue
            kind, detail, payload, ranks, *_ = item.prepared
            if ref := item.ref:
                if ref.alias:
                    pair = marshal.dumps((ref.alias, ranks.first_key + first + len(frames) + 1))
                    frames.append((commands.CONFIGURE, commands.ALIAS, pair, None))
                own[ref] = first + len(frames)
                if kind == CALL and item is self.items[-1]:
                    detail |= queue.sequencer.prefetch
            numbers.append(first + len(frames))
            outer, _, whole, noted = item.frame
            if change and is_programs_call(kind, detail):
                outer, whole = wrapped(kind, [payload], ranks, item.busy_s, change, item.step)
            frames.append((outer, detail, whole, noted))
        if queue.gate and queue.gate.line.depth and self.has_calls:
            frames.append(_sync_for(self._ranks()))
        return frames

    def _ranks(self) -> Ranks:
        ranks = {each.frame[3] for each in self.items if each.frame and each.frame[3]}
        if len(ranks) == 1:
            return ranks.pop()
        return self.queue.sets.of(frozenset[int]().union(*[each.members for each in ranks]))

    def _adopt(self, numbers: list[int], change: int, first: int, frames: list[Frame]) -> None:
        """They have their numbers. After Ctrl-C it is called again."""
        queue, sequencer, last = self.queue, self.queue.sequencer, first + len(frames) - 1
        if not self.is_held:
            return
        if queue.gate and queue.gate.line.depth and self.has_calls:
            queue.gate.line.running[first] = Running(last - 1, self._ranks())
        for item, number in zip(self.items, numbers, strict=True):
            if isinstance(item, HeldFetch):
                item.on_numbered(number)
                continue
            kind, detail, _, ranks, *_ = item.prepared
            if self.is_elaborate:
                self._note_inputs(item, number)
            if change > queue.exclusive.first_call[0] and is_programs_call(kind, detail):
                queue.exclusive.first_call = change, ranks.first_key + number
            if type(ref := item.ref) is HeldRef:
                ref.take_number(number)
                if frames[number - first][1] & commands.PREFETCH:
                    sequencer.prefetch, sequencer.prefetching = 0, number
        sequencer.window.uncounted += [first + at for at, each in enumerate(frames) if not each[3]]
        self.items, self.fetches, self.is_held = [], [], False

    def _note_inputs(self, call: Call, number: int) -> None:
        queue, (kind, _, _, ranks, refs, _, _, staged, *_) = self.queue, call.prepared
        queue.note_uses(refs)
        if staged:
            queue.note_staged(number, staged.bytes_by_rank)
        if call.brought:
            queue.shared.note_brought(call.brought[0])
            queue.shared.note_numbered(number)
        remote = [
            each
            for each in call.remote
            if kind == SCATTER or each.inputs or each.holders.members > ranks.members
        ]
        for each in remote:
            if each.holders.members > ranks.members:
                queue.check_load(each)
        if type(ref := call.ref) is HeldRef:
            ref.inputs, ref.involved = queue.inputs_of(ranks, remote) if remote else (None, ranks)

    def _join(self, gate: Gate) -> None:
        self.unit = unit = self.unit or Unit()
        calls = self._calls()
        unit.has_result = any(each.ref for each in calls)
        unit.is_kept = gate.pushes.is_in_a_block()
        unit.ranks = self._ranks().members if calls else frozenset()
        gate.admission.submit_whole(gate.line, unit, lambda: self._add(gate, unit))

    def _add(self, gate: Gate, unit: Unit) -> None:
        entries: list[Entry] = []
        ranks = unit.ranks
        if change := 0 if unit.reason else self._check():
            unit = gate.unit_of(change)
            unit.is_kept, unit.ranks = True, unit.ranks | ranks
        try:
            for item in self.items:
                entries.append(
                    item.entry_for(gate) if isinstance(item, HeldFetch) else self._entry_for(gate, item, unit)
                )
            # Or its first stages could wait on the workers for a rest that is then withdrawn.
            entries[0].inputs = [*{each: None for one in entries for each in one.inputs if each.serial}]
            gate.admission.add_whole(entries)
            fetches, self.items, self.fetches, self.is_held = self.fetches, [], [], False
        except BaseException:  # Such as Ctrl-C. None has been numbered, since that takes the lock.
            (broken := Unit()).reason = BROKEN_OFF
            for entry in entries:
                gate.line.remove(entry)
            for call in self._calls():
                if isinstance(call.ref, AliasedRef):
                    call.ref.entry.unit = broken
            raise
        for each in fetches:
            each.forget()

    def _entry_for(self, gate: Gate, call: Call, unit: Unit) -> Entry:
        prepared = call.prepared
        if not prepared.admit:
            prepared = prepared._replace(refs=gate.make_twins(prepared.refs))
        entry = gate.entry_for(prepared, is_in_step=True)
        assert isinstance(entry, Command)
        entry.unit, entry.step, entry.busy_s = unit, call.step, call.busy_s
        if ref := call.ref:
            entry.ref = gate.frees.twin_of(ref.join_line(entry), None)
        return entry
