"""Owns a supervisor's record. Its one rule: *a program serves what the record says.*

A change is written after it has succeeded on one session, and before any request sees it. Whatever is in the
record and not in the sessions is then brought to them, whether this program has just started, another made
the change, or a write that seemed to fail did not.

All calls of `update` and `replace` go through its thread, which takes the record's turn, and then asks the
scheduler as a program with no record would. The scheduler does no I/O for it.
"""

from __future__ import annotations

import contextlib
import logging
import os
import pickle
import queue
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from msgspec.structs import replace

from oarlock._controller.placement.reservation import ask_all
from oarlock._controller.record.book import Book, dropping, open_store, without_turn
from oarlock._controller.record.calls import entry_of, saves_of, update_of
from oarlock._controller.record.claims import RecordsClaim, release
from oarlock._controller.record.format import Entry, Program, Record, Turn
from oarlock._controller.record.notes import Notes
from oarlock._controller.record.presence import Presence
from oarlock._controller.record.programs import Programs
from oarlock._controller.record.repair import Repair
from oarlock._controller.record.serving import Serving
from oarlock._controller.session import Session
from oarlock._controller.supervision.builder import Builder
from oarlock._controller.supervision.kept_updates import Update, kept_before
from oarlock._controller.supervision.replica import Replica
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.scheduler import Scheduler
from oarlock._controller.supervision.waiter import Waiter
from oarlock._os.threads import start_thread
from oarlock._protocol.agent import Outlast
from oarlock._protocol.records import claim_of
from oarlock._protocol.spec import Node
from oarlock.errors import OarlockError, Overdue, Refused, SessionEnded, Unavailable, clip

_POLL_S, _LOOK_S, _SURVEY_S = 0.2, 0.02, 0.5
_UNHEARD_S = 30.0
"""For a program to show that it has seen a change. By then the hosts of a silent one have ended it."""
_STARTING_S = 10.0
"""A program keeps its turn for this long even if it seems gone, since it may be between sessions."""
_FIRST_RETRY_S, _LAST_RETRY_S = 5.0, 300.0
_NOTES_S, _MOST_HOSTS = 0.25, 1024
_RECORDED = "The change is in the record, so every session that starts from now on gets it."
_log = logging.getLogger("oarlock")


def _may_be_gone(holder: str, is_new: bool, name: str, _: Program) -> bool:
    return name == holder and not is_new


def _is_behind(serial: int, _: str, program: Program) -> bool:
    return program.serial < serial


class Recorder:
    def __init__(
        self,
        where: object,
        name: str,
        roster: Roster[Any],
        builder: Builder[Any],
        scheduler: Scheduler[Any],
        longest_wait_s: float,
    ) -> None:
        """A folder is locked and read at once. A server is asked in the background."""
        self._name, self._roster, self._builder, self._scheduler = name, roster, builder, scheduler
        self._longest_wait_s, self._book = longest_wait_s, Book(open_store(where, name), name)
        with contextlib.ExitStack() as undo:
            undo.callback(self._book.close)
            if not self._book.store.is_shared:
                self._book.read()
            undo.pop_all()
        self._programs = Programs(self._book, builder.is_local)
        self._notes = Notes(self._programs.id, self._book.is_fresh)
        self._serving = Serving(name, roster, builder, scheduler)
        self._repair = Repair(roster, self._serving)
        self._calls: deque[tuple[Waiter[Any], Entry]] = deque()
        self._news: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._owning, self._opening = threading.Lock(), threading.Lock()
        self.thread: threading.Thread | None = None
        self._is_open = self.has_stopped = False
        self._layouts: list[tuple[Node, ...]] = []
        self._replacing: tuple[int, Entry, Waiter[Any]] | None = None
        self.left_out: dict[Update, str] = {}
        """As in `Repair`, for the call that is under way."""
        self._recorded_hosts: set[str] = set()
        self._releases: dict[str, list[Future[bool]]] = {}
        self._retry: tuple[int, float, float] = 0, 0, 0
        """A serial that could not be served, when to try it again, and the last pause."""
        self._problem, self._pid = "", os.getpid()
        self._presence = Presence(self._book, self._notes, self._serving, roster, builder)
        if self._book.store.is_shared:
            self._start()

    # For the program's threads.

    def call_for(self, waiter: Waiter[Any]) -> Callable[[Waiter[Any]], None]:
        """Returns what hands the call over. Raises `Refused` if it cannot be recorded."""
        entry = entry_of(waiter.update) if waiter.update else Entry(secrets.token_hex(8))
        waiter.update = waiter.update and update_of(entry, self._name)

        def ask(waiter: Waiter[Any]) -> None:
            self._calls.append((waiter, entry))
            self.wake()
            self._start()

        return ask

    def wake(self) -> None:
        self._news.put(None)

    def note_failure(self) -> None:
        """Never blocks. An error is ending the program, which will most likely be started again."""
        for replica in (*self._roster.standbys, *self._roster.serving):
            for each in [*replica.session._placement.reservations]:
                each.ask(Outlast(self._programs.id, has_failed=True))

    def close(self) -> None:
        """Never blocks. Call it once no session is handed out."""
        self.wake()
        if self._owning.acquire(blocking=False):
            self._book.store.close()
            self.has_stopped = True

    def _start(self) -> None:
        if os.getpid() != self._pid:
            raise RuntimeError("a supervisor with a record cannot be used in a fork: create it there")
        if not self.thread:
            start_thread("oarlock-record", self._run)

    # For the threads that set sessions up.

    def former_layout(self) -> tuple[Node, ...]:
        """Where a lost program had a session. Each is given once."""
        with contextlib.suppress(IndexError):
            return self._layouts.pop()
        return ()

    def open(self) -> None:
        """Blocks until new sessions get the recorded version."""
        self._start()
        with self._opening:
            if not self._is_open:
                record, others = self._book.read(), self._programs.others()
                with contextlib.suppress(Unavailable):
                    gone = self._programs.remove_gone(others).values()
                    self._layouts = [nodes for each in gone if not each.is_local for nodes in each.sessions]
                self._serving.start_from(record)
                self._is_open = True

    def note_start(self, session: Session) -> None:
        placement = session._placement
        ask_all((each, Outlast(self._programs.id)) for each in placement.reservations)
        if not self._builder.is_local:
            self._notes.tell(self._book.latest, [node.address for node in placement.nodes])
        if self._book.store.is_shared:
            self._programs.list_session(placement.reservations, placement.nodes)
        else:  # That only tells the next program where to look, so no disk may hold the session up.
            self._programs.note_session(placement.reservations, placement.nodes)

    def approve(self, replica: Replica[Any]) -> None:
        """Raises unless it may serve. The first with new files records them."""
        version, files = replica.version, self._serving.files
        if version not in files:
            with self._book.lock:
                if version not in files:
                    self._record_files(version)
        if (turn := self._replacing) and turn[0] == version:
            for why in self.left_out.values():
                raise Refused(why)
        least = self._programs.least if self._book.store.is_shared else Record("", "")
        if self._serving.is_older(least, version, replica.update or replica.awaits):
            raise Unavailable("the record changed while this session was being set up, so it is dropped")

    def _record_files(self, version: int) -> None:
        def edit(record: Record) -> Record:
            if [record.files, record.pins] == attempted:
                return record
            if not (self._has_turn(record, turn[1]) and turn[2].is_waiting if turn else not record.files):
                return record
            updates = tuple(replace(each, pins=pins[each.serial] or each.pins) for each in record.updates)
            attempted[:] = (serial := record.serial + 1), pins[0]
            own_turn = None if turn else record.turn
            return replace(record, serial=serial, files=serial, pins=pins[0], updates=updates, turn=own_turn)

        turn = self._replacing if self._replacing and self._replacing[0] == version else None
        if not turn and version != self._roster.adopted:
            return
        attempted: list[Any] = []
        pins = {each.serial if each else 0: self._serving.pins_of(version, each) for each in self._functions}
        record = self._book.change(edit)
        if [record.files, record.pins] == attempted:
            self._serving.files[version] = record.files
            self._tell_hosts(record)
        elif not turn and not self._roster.serving:  # Another program was first, most likely with the same.
            self._serving.start_from(record)

    @property
    def _functions(self) -> list[Update | None]:
        return [None, *self._roster.kept]

    # For the thread that first runs an update.

    def _record_update(self, update: Update, entry: Entry, left_out: list[str]) -> None:
        def edit(record: Record) -> Record:
            if any(each.id == entry.id for each in record.updates):
                return record
            if not (self._has_turn(record, entry) and self._serving.has(record) and update.is_awaited):
                raise Refused(
                    "another program has taken the record's turn, so the update is undone: try again"
                )
            serial, kept = record.serial + 1, {each.serial for each in kept_before(self._roster.kept, update)}
            updates = (
                *(each for each in record.updates if each.serial in kept),
                replace(whole, serial=serial),
            )
            replaced = (each for each in record.updates if each.serial not in kept)
            return dropping(replace(record, serial=serial, updates=updates, turn=None), *replaced)

        claim = RecordsClaim.of(update)
        claim.secure(further := [each for each in claim.saves if each not in saves_of(entry)])
        saves, pins = (
            (*entry.saves, *map(pickle.dumps, further)),
            self._serving.pins_of(self._roster.adopted, update),
        )
        whole = replace(entry, saves=saves, version=update.version, pins=pins)
        with self._book.lock:
            record = self._book.change(edit)
            update.serial = next(each.serial for each in record.updates if each.id == entry.id)
        self._tell_hosts(record)
        if left_out:
            raise Refused(left_out[0])

    def _has_turn(self, record: Record, entry: Entry) -> bool:
        return bool(record.turn and record.turn.entry.id == entry.id)

    def _tell_hosts(self, record: Record) -> None:
        if not self._builder.is_local:
            self._notes.tell(record)

    # For its own thread.

    def _run(self) -> None:
        if not self._owning.acquire(blocking=False):
            return
        self.thread = threading.current_thread()
        try:
            while not self._builder.is_closed:
                if self._calls:
                    self._answer(*self._calls[0])
                    self._calls.popleft()
                if self._is_open:
                    self._look()
                else:
                    self._presence.glance()
                with contextlib.suppress(queue.Empty):
                    self._news.get(timeout=0 if self._calls else _POLL_S)
            self._leave()
        finally:
            self._book.close()
            self.has_stopped = True
            for waiter, _ in self._calls.copy():
                waiter.wake()

    def _leave(self) -> None:
        with contextlib.suppress(OarlockError):
            if self._is_open:
                self._notes.wait(_NOTES_S)
                self._programs.leave()
                self._tidy(self._book.read())

    def _pause(self, seconds: float) -> None:
        """It shows those who wait that this thread is not stuck. Each of its stages has a limit."""
        for waiter, _ in self._calls.copy():
            waiter.since = time.monotonic()
        with contextlib.suppress(queue.Empty):
            self._news.get(timeout=seconds)
        if self._builder.is_closed:
            raise RuntimeError("the supervisor is closed")

    def _look(self) -> None:
        try:
            self._tidy(self._keep_up())
            problem = ""
        except Exception as error:
            problem = "" if self._builder.is_closed else str(error)
        if problem and not self._problem:
            _log.warning("the service goes on, but cannot follow its record: %s", problem)
        self._problem = problem

    def _keep_up(self, is_asked: bool = False) -> Record:
        """Returns the record, once new sessions get its version. Raises if they cannot."""
        serving, programs = self._serving, self._programs
        serving.look()
        self._repair.look()
        while not serving.has(record := self._book.read()):
            serial, due, pause_s = self._retry if self._retry[0] == record.serial else (record.serial, 0, 0)
            is_anew = serving.must_start_anew(programs.least)
            if time.monotonic() < due and not (is_asked or is_anew):
                raise Unavailable(self._problem)
            programs.publish(taking=serial, problem="")
            try:
                # Taking new files and updates in turn would serve a mixture that nobody has asked for.
                if is_anew or (serving.missing(record) and not serving.has_files(record)):
                    serving.start_from(record)
                else:
                    step = serving.step_towards(record, self._longest_wait_s)
                    self._await(step, lambda: not serving.must_start_anew(programs.least))
            except Exception as error:
                if self._builder.is_closed:  # That is no failure to take it.
                    raise
                if not is_anew and serving.must_start_anew(programs.least):
                    continue
                if isinstance(error, SessionEnded) and not pause_s:  # Most likely a fault, and not its own.
                    self._retry = serial, 0, _FIRST_RETRY_S / 2
                    continue
                pause_s = min(2 * pause_s or _FIRST_RETRY_S, _LAST_RETRY_S)
                self._retry = serial, time.monotonic() + pause_s, pause_s
                programs.publish(problem=clip(f"{type(error).__name__}: {error}"))
                raise
        self._tell_hosts(record)
        programs.publish(**{"serial": record.serial, "problem": ""} if serving.has_everywhere(record) else {})
        return record

    def _await(self, waiter: Waiter[Any], is_wanted: Callable[[], bool]) -> Replica[Any] | None:
        """Gives None if the call is withdrawn."""
        waiter.wake = self.wake
        try:
            while not waiter.is_final:
                if time.monotonic() > waiter.since + self._longest_wait_s:
                    raise waiter.error or Overdue(f"no session was set up within {self._longest_wait_s:g} s")
                if not is_wanted():
                    return None
                self._pause(_LOOK_S)
            if not waiter.replica and waiter.error:
                raise waiter.error
        except BaseException:
            self._repair.learn_from(waiter, self.left_out)
            raise
        finally:
            waiter.has_left = True
        return waiter.replica

    def _tidy(self, record: Record) -> None:
        """Ends a turn that this program has left, and frees what no program needs. It has no call running."""
        if record.turn and (record.turn.program == self._programs.id or not self._book.store.is_shared):
            record = self._book.change(partial(self._end_turn, record.turn.entry))
        if new := [*self._notes.hosts.keys() - self._recorded_hosts]:
            self._book.change(lambda r: replace(r, hosts=(*dict.fromkeys([*r.hosts, *new]),)[-_MOST_HOSTS:]))
            self._recorded_hosts.update(new)
        if record.dropped and all(each.serial >= record.serial for each in self._programs.live().values()):
            for each in record.dropped:
                if each.id not in self._releases:
                    self._releases[each.id] = release(claim_of(self._name, each.id), saves_of(each))
        if done := {name for name, futures in self._releases.items() if all(each.done() for each in futures)}:
            self._book.change(lambda r: replace(r, dropped=tuple(e for e in r.dropped if e.id not in done)))
            self._releases = {name: each for name, each in self._releases.items() if name not in done}

    def _end_turn(self, entry: Entry, record: Record) -> Record:
        return without_turn(record) if self._has_turn(record, entry) else record

    def _answer(self, call: Waiter[Any], entry: Entry) -> None:
        self._repair.begin_call()
        while call.is_waiting:
            self._repair.is_worth_retrying = False
            try:
                call.settle(self._carry_out(call, entry))
            except BaseException as error:
                if not self._repair.is_worth_retrying or _RECORDED in getattr(error, "__notes__", ()):
                    call.error = error
                    return call.settle()
                entry = replace(
                    entry, id=secrets.token_hex(8)
                )  # Hosts may have released the last one's claim.
                call.update = call.update and update_of(entry, self._name)

    def _carry_out(self, call: Waiter[Any], entry: Entry) -> Replica[Any] | None:
        if not (base := self._take_turn(call, entry)):
            return None
        update, own = call.update, Waiter[Any](call.patience_s, update=call.update, replaces=call.replaces)

        def serial() -> int:
            with self._book.lock:  # A write may be under way.
                return update.serial if update else self._serving.files.get(own.version, 0)

        def is_wanted() -> bool:
            least = self._programs.least  # If that is later, no session that the call could get may serve.
            is_overtaken = least and least.serial > base.serial and not self._roster.serving
            return (call.is_waiting and not is_overtaken) or bool(serial())

        try:
            if not self._roster.serving and (update or not self._programs.live()):
                self.left_out = self._repair.left_out(base, update)
            if update:
                RecordsClaim.of(update).secure(saves_of(entry))
                update.record = partial(self._record_update, update, entry, [*self.left_out.values()])
            else:
                own.version = next(self._scheduler.versions)
                self._replacing = own.version, entry, call
            self._scheduler.ask(own)
            replica = self._await(own, is_wanted)
            if not replica and call.is_waiting:
                raise Refused("another program changed the record first, so nothing was done: try again")
        except BaseException as error:
            if serial():
                error.add_note(_RECORDED)
            raise
        finally:
            self._replacing, self.left_out = None, {}
            if update and not serial():
                self._undo(update, entry)
        if replica:
            self._notes.wait(_NOTES_S)
            self._await_others(call, serial())
        return replica

    def _undo(self, update: Update, entry: Entry) -> None:
        """Values that it restored without naming them are known only here."""
        claim, update.is_awaited = RecordsClaim.of(update), False
        claim.close()
        if claim.saves and not self._builder.is_closed:
            with contextlib.suppress(OarlockError):
                record = self._book.change(partial(self._end_turn, entry))
                if all(each.id != entry.id for each in record.updates):
                    release(claim.id, claim.saves)

    def _take_turn(self, call: Waiter[Any], entry: Entry) -> Record | None:
        """It writes before any session is touched, so a store that cannot be written costs none."""

        def take(record: Record) -> Record:
            if record.turn != left or not self._serving.has(record):
                return record
            return replace(without_turn(record), turn=Turn(self._programs.id, entry))

        began, is_shared = time.monotonic(), self._book.store.is_shared
        self._book.change(lambda record: record)  # This waits through an election.
        self.open()
        seen, seen_at = None, began
        while call.is_waiting:
            left, waited_s = self._keep_up(is_asked=True).turn, time.monotonic() - began
            seen, seen_at = left, seen_at if left == seen else time.monotonic()
            holder = left.program if left and is_shared and left.program != self._programs.id else ""
            is_new = time.monotonic() < seen_at + _STARTING_S
            live = self._programs.live(partial(_may_be_gone, holder, is_new)).get(holder) if holder else None
            if live or (holder and is_new):
                if waited_s > self._longest_wait_s:
                    who = self._programs.describe(holder, live) if live else " try again"
                    raise Overdue(f"nothing was changed, since another change took {waited_s:.0f} s:{who}")
                self._pause(_POLL_S)
            elif self._has_turn(record := self._book.change(take), entry):
                return record
        return None

    def _await_others(self, call: Waiter[Any], serial: int) -> None:
        """Until every live program has the change. Raises, and names those that do not."""
        began = surveyed = heard = time.monotonic()
        behind: dict[str, Program] = {}
        while self._book.store.is_shared and call.is_waiting:
            self._look()  # Another program may be waiting for this one in turn.
            now, trouble = time.monotonic(), ""
            try:
                is_due = now > surveyed + _SURVEY_S
                live = self._programs.live(partial(_is_behind, serial if is_due else 0))
                heard, surveyed = now, time.monotonic() if is_due else surveyed
                if not (behind := {name: each for name, each in live.items() if each.serial < serial}):
                    return
                is_late = now - began > max(self._wait_for_s(each, serial) for each in behind.values())
            except OarlockError as error:
                trouble, is_late = f"\n  {error}", now - heard > min(_UNHEARD_S, self._longest_wait_s)
            if is_late:
                names = "".join(self._programs.describe(*each) for each in behind.items()) + trouble
                raise Overdue(f"this program has the change, but others may not yet:{names}\n{_RECORDED}")
            self._pause(_LOOK_S)

    def _wait_for_s(self, program: Program, serial: int) -> float:
        if program.problem and program.taking >= serial:
            return 0
        is_busy = program.taking > program.serial
        return self._longest_wait_s if is_busy else min(_UNHEARD_S, self._longest_wait_s)
