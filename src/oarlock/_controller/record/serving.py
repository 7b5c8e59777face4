"""Relates a record to a supervisor's sessions: which version they have, and how they get the recorded one."""

from __future__ import annotations

import math
import threading
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._controller.record.calls import require_functions, saves_of, update_of
from oarlock._controller.record.format import FN, PREPARE, SET_UP, Entry, Record, StoredPin
from oarlock._controller.record.pin_data import pin_of, stored
from oarlock._controller.supervision.builder import Builder
from oarlock._controller.supervision.kept_updates import Update
from oarlock._controller.supervision.roster import Roster
from oarlock._controller.supervision.scheduler import POLL_S, Scheduler
from oarlock._controller.supervision.waiter import Waiter
from oarlock._io.secret import load_secret


class Serving:
    """The recorder's. It changes the roster only by messages to the scheduler."""

    def __init__(
        self, name: str, roster: Roster[Any], builder: Builder[Any], scheduler: Scheduler[Any]
    ) -> None:
        self._name, self._roster, self._builder, self._scheduler = name, roster, builder, scheduler
        self.files: dict[int, int] = {}
        """The record's `files` for each of the roster's versions that has been recorded."""
        self._started_from, self._has_served = 0, False

    def missing(self, record: Record) -> list[Entry]:
        own = {each.serial for each in self._roster.kept}
        return [each for each in record.updates if each.serial not in own]

    def has_files(self, record: Record) -> bool:
        return self.files.get(self._roster.adopted, 0) == record.files

    def has(self, record: Record) -> bool:
        """Whether new sessions get its version."""
        return self.has_files(record) and not self.missing(record)

    def is_older(self, least: Record | None, version: int, update: Update | None) -> bool:
        """Of a session with those. An update that has yet to be recorded is newer than any."""
        serial = (update.serial or math.inf) if update else 0
        has_updates = not (least and least.updates) or serial >= least.updates[-1].serial
        return not (least and has_updates and self.files.get(version, -1) >= least.files)

    def look(self) -> None:
        self._has_served |= bool(self._roster.open)

    def give_up_falling_back(self) -> None:
        """No session serves, and none can be set up with the version that it has."""
        self._has_served = False

    def must_start_anew(self, least: Record | None) -> bool:
        """Otherwise it has a version to fall back on, should it fail to take a later one."""
        roster = self._roster
        self.look()
        is_barred = bool(least) and self.is_older(least, roster.adopted, roster.latest)
        return not roster.serving and (is_barred or not self._has_served)

    def has_everywhere(self, record: Record) -> bool:
        roster = self._roster
        return self.has(record) and all(each.version == roster.adopted for each in roster.serving)

    def owners(self, update: Update | None) -> dict[str, object]:
        """What stands for each function in `Pins`. None is for `set_up`."""
        if not update:
            return {SET_UP: self._builder}
        return {FN: update, PREPARE: update.preparation} if update.preparation else {FN: update}

    def pins_of(self, version: int, update: Update | None) -> dict[str, StoredPin]:
        made = {role: self._builder._pins.made(version, owner) for role, owner in self.owners(update).items()}
        is_local = self._builder.is_local
        return {role: stored(each[0], () if is_local else each[1]) for role, each in made.items() if each}

    def _seeding(self, pins: dict[str, StoredPin], update: Update | None) -> Callable[[int], bool]:
        """Returns what gives a version these pins, and says whether its sessions have loaded no others."""
        owners = self.owners(update)
        seeds = [(owners[role], pin_of(each), each.hosts) for role, each in pins.items()]
        return lambda version: all([self._builder._pins.seed(version, *each) for each in seeds])

    def _update_for(self, entry: Entry) -> Update:
        update = update_of(entry, self._name)
        for saved in saves_of(entry):
            update.claim.add(saved, load_secret())
        return update

    def _updates_for(self, record: Record) -> Iterator[Update]:
        own = {each.serial: each for each in self._roster.kept}
        return (own.get(each.serial) or self._update_for(each) for each in record.updates)

    def _seeding_all(self, record: Record, updates: list[Update]) -> list[Callable[[int], bool]]:
        pairs = zip(record.updates, updates, strict=True)
        return [self._seeding(record.pins, None), *(self._seeding(a.pins, b) for a, b in pairs)]

    def _on_scheduler(self, action: Callable[[], object]) -> None:
        def run() -> None:
            try:
                action()
            finally:
                is_done.set()

        is_done = threading.Event()
        self._scheduler.start()
        self._scheduler.run_soon(run)
        while not is_done.wait(POLL_S):
            if self._scheduler.has_stopped:
                raise RuntimeError("the supervisor is closed")

    def start_from(self, record: Record) -> None:
        """Drops each session that lacks its version, so this is for when none serves, or none may."""

        def start() -> None:
            if record.serial < self._started_from:  # Another thread has brought a later one.
                return
            version, self._started_from = roster.adopted, record.serial
            if self.files.get(version, record.files) != record.files or not all([s(version) for s in seeds]):
                version = roster.adopted = next(self._scheduler.versions)
                for seed in seeds:
                    seed(version)
            self.files |= {version: record.files} if record.files else {}
            self._scheduler.updater.start_from((*updates,))

        roster, seeds = self._roster, self._seeding_all(record, updates := [*self._updates_for(record)])
        self._on_scheduler(start)

    def step_towards(self, record: Record, patience_s: float) -> Waiter[Any]:
        """Asks for the first update that it lacks, or else for the files, as the program's calls would."""
        if missing := self.missing(record):
            require_functions(missing[0])  # Finding that out on a session would cost it.
            waiter = Waiter[Any](patience_s, update=self._update_for(missing[0]))
            seeds, version = [self._seeding(missing[0].pins, waiter.update)], self._roster.adopted
        else:
            waiter = Waiter[Any](patience_s, replaces=True, version=next(self._scheduler.versions))
            seeds, version = self._seeding_all(record, [*self._updates_for(record)]), waiter.version

        def ask() -> None:
            self._scheduler.admit(waiter)
            self.files[version] = record.files
            for seed in seeds:
                seed(version)

        self._on_scheduler(ask)
        return waiter
