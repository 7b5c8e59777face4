"""Keeps the state folder in step with the durable holds, and says when one is safe there.

Values are served from memory, so the disk is only written. A record names only files that are on disk, and
one commit at a time carries all the records that have changed.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import time
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from oarlock._host.holds import Hold, Holds
from oarlock._host.shard_server import Entry
from oarlock._host.state.folder import Folder
from oarlock._host.state.keeper import HOLDS, PART_FILE, Commit, Reply
from oarlock._host.state.log import DELETED
from oarlock._host.state.part_store import File, PartStore
from oarlock._host.state.records import CLOCK, RECORD, Kept, Record, kept_of
from oarlock._io.loop import Loop
from oarlock._protocol.shard_cache import chunk_count
from oarlock._protocol.timing import PING_S

_MOST_RECORDS = 1000
"""In one commit."""
_CLOCK_S, _RETRY_S = 5.0, 1.0


class _Waiter:
    def __init__(self, on_done: Callable[[str], object]) -> None:
        self._on_done: Callable[[str], object] | None = on_done

    def end(self, problem: str) -> None:
        on_done, self._on_done = self._on_done, None
        if on_done:
            on_done(problem)


_Waiters = dict[str, list[_Waiter]]


class Shelf:
    def __init__(self, loop: Loop, folder: Folder, holds: Holds) -> None:
        self._loop, self.folder, self._holds = loop, folder, holds
        self.parts = PartStore(folder, self._hear_of_file)
        self.on_return: Callable[[dict[str, Kept], float], object] = lambda *_: None
        """Gets what an earlier agent kept, and the folder's clock. It is called once."""
        self.returning: set[str] = set()
        """Their records and files are left alone."""
        self.is_read = not folder.path or folder.is_temporary
        self._recorded: dict[str, tuple[str, ...] | None] = {}
        """The names of the parts in each record of the log. None if that is in doubt."""
        self._for_parts, self._for_log = _Waiters(), _Waiters()
        self._in_commit: _Waiters | None = None
        self._clock_offset_s, self._committed_s, self._has_failed = -time.monotonic(), time.monotonic(), False
        folder.on_list = self._compare
        loop.every(PING_S, self._tick)

    def _compare(self, reply: Reply) -> None:
        """With what a new keeper has found. From its second time, memory has the truth."""
        holds, clock = self._holds, reply.table.pop(CLOCK, b"0")
        self._recorded = dict.fromkeys(reply.table)
        holds.unwritten |= dict.fromkeys([*self.parts.by_save, *holds.lasting_releases])
        if self.is_read:
            holds.unwritten |= dict.fromkeys(reply.table)
        else:
            self.is_read, self._clock_offset_s = True, float(clock) - time.monotonic()
            self.on_return(self._read(reply), float(clock))
        for file in self.parts.compare(reply.files):
            if file.saves.isdisjoint(self.returning):
                file.begin_anew()
        for save in self.parts.by_save.keys() & holds.by_id.keys():
            self.write_parts(holds.by_id[save])
        self._commit()

    def _read(self, reply: Reply) -> dict[str, Kept]:
        found, files, damaged = dict[str, Kept](), dict[str, File](), reply.damaged_lines
        for save, text in reply.table.items():
            record = Record()
            with contextlib.suppress(msgspec.DecodeError):
                record = RECORD.decode(text)
            self._holds.keep_releases(save, record.released, is_new=False)
            if (
                (kept := record.kept)
                and save not in self._holds.by_id
                and all(map(PART_FILE.fullmatch, kept.files))
            ):
                found[save] = kept
                for path, size_bytes in kept.files.items():
                    self.parts.add(save, files.setdefault(path, File(path, size_bytes)))
        self.returning.update(found)
        if damaged:
            self.folder.log(
                f"{damaged} lines of {self.folder.path}/{HOLDS} are torn or damaged, and are left out"
            )
        return found

    def write_parts(self, hold: Hold) -> None:
        """Begins to write all that is in memory."""
        for name, stored in hold.parts.items():
            if stored.entry:
                self.write_chunks(hold, name, stored.entry, range(chunk_count(stored.part.size_bytes)))

    def write_chunks(self, hold: Hold, name: str, entry: Entry, chunks: Iterable[int]) -> None:
        if hold.is_durable and name in hold.parts:
            if hold.claims and name not in self.parts.by_save.get(hold.terms.id, ()):
                self._holds.unwritten[hold.terms.id] = None  # Another save may have written the file.
            self.parts.fill(self.parts.file(hold.terms.id, name, entry.size_bytes), entry, chunks)

    @property
    def doubt(self) -> str:
        """Why it cannot say what the folder has, if that may have anything."""
        return "" if self.is_read or self.folder.is_empty else self.folder.problem

    def recorded(self, save: str) -> tuple[str, ...]:
        return self._recorded.get(save) or ()

    def when_safe(self, save: str, on_done: Callable[[str], object], within_s: float = math.inf) -> None:
        """Once all that memory has of that save is on disk, or with the reason why not. Perhaps at once."""
        hold = self._holds.by_id.get(save)
        if not (
            (hold and hold.is_durable) or save in self._holds.unwritten or save in (self._in_commit or ())
        ):
            on_done("")
        elif problem := self.folder.problem:
            on_done(problem)
        else:
            self.folder.want()
            self._for_parts.setdefault(save, []).append(waiter := _Waiter(on_done))
            if hold:
                self.write_parts(hold)
            self._check_parts(save)
            if within_s < math.inf:
                is_behind = self._in_commit is not None and time.monotonic() > self._committed_s + within_s
                self._loop.after(0 if is_behind else within_s, partial(waiter.end, "its disk is slow"))

    def _hear_of_file(self, file: File) -> None:
        for save in [*file.saves]:
            if (hold := self._holds.by_id.get(save)) and hold.claims:
                self._holds.unwritten[save] = None
            self._check_parts(save)

    def _check_parts(self, save: str) -> None:
        parts = hold.parts if (hold := self._holds.by_id.get(save)) else {}
        files = self.parts.by_save.get(save, {}).items()
        unwritten = [file for name, file in files if file.missing and name in parts and parts[name].entry]
        problem = next((file.problem for file in unwritten if file.problem), "")
        if save not in self._for_parts or (unwritten and not problem):
            return
        waiters = self._for_parts.pop(save)
        if not problem and save in self._holds.unwritten:
            self._for_log.setdefault(save, []).extend(waiters)
            self._loop.after(0, self._commit)
        elif not problem and self._in_commit and save in self._in_commit:
            self._in_commit[save] += waiters
        else:
            _end([waiters], problem)

    def _record(self, save: str) -> Record:
        hold = self._holds.by_id.get(save) or self._holds.left_on_disk.get(save)
        if not (hold and hold.claims and save in self._holds.left_on_disk):
            self.parts.keep_only(save, hold.parts if hold else ())
        kept = kept_of(hold, self.parts.by_save.get(save, {}), self._clock_offset_s) if hold else None
        return Record(kept, self._holds.lasting_releases.get(save, ()))

    def _commit(self) -> None:
        unwritten = self._holds.unwritten
        if self._in_commit is not None or not self.folder.is_listed:
            return
        saves = [
            *itertools.islice(
                dict.fromkeys([*self._for_log, *itertools.islice(unwritten, _MOST_RECORDS)]), _MOST_RECORDS
            )
        ]
        waiters, records = {save: self._for_log.pop(save, []) for save in saves}, dict[str, Record]()
        for save in saves:
            unwritten.pop(save, None)
            if save not in self.returning and (
                (record := self._record(save)) != Record() or save in self._recorded
            ):
                records[save] = record
        if records or (self.parts.by_save and time.monotonic() > self._committed_s + _CLOCK_S):
            self._in_commit, self._committed_s = waiters, time.monotonic()
            changes = {
                save: msgspec.json.encode(each) if each != Record() else DELETED
                for save, each in records.items()
            }
            changes[CLOCK] = b"%.3f" % (time.monotonic() + self._clock_offset_s)
            self.folder.ask(Commit(HOLDS, changes), partial(self._committed, records))
        else:
            _end(waiters.values(), "")
        for save in saves:  # A part that it waited for may have gone.
            self._check_parts(save)

    def _committed(self, records: dict[str, Record], reply: Reply) -> None:
        waiters, self._in_commit, self._has_failed = self._in_commit or {}, None, bool(reply.problem)
        for save, record in records.items():
            if reply.problem:
                self._holds.unwritten[save] = None
                self._recorded.setdefault(save)
            elif record == Record():
                self._recorded.pop(save, None)
            else:
                self._recorded[save] = (
                    tuple(path.partition(".")[0] for path in record.kept.files) if record.kept else ()
                )
        _end(waiters.values(), reply.problem and self.folder.explain(reply.problem))
        if self._for_log or (len(self._holds.unwritten) >= _MOST_RECORDS and not reply.problem):
            self._commit()

    @property
    def is_settled(self) -> bool:
        """Whether it has nothing left to write that it can."""
        self._commit()
        is_behind = self._holds.unwritten and self.folder.is_listed
        return (
            self.folder.is_temporary or bool(self.folder.problem) or (self.folder.is_idle and not is_behind)
        )

    def _tick(self) -> None:
        if problem := self.folder.problem:
            for waiters in (self._for_parts, self._for_log, self._in_commit or {}):
                _end([waiters.pop(save) for save in [*waiters]], problem)
            needed = self._holds.by_id.keys() | self._holds.left_on_disk.keys() | self.returning
            for save in self.parts.by_save.keys() - needed:
                self.parts.keep_only(save, ())  # Its chunks that wait to be written hold their memory.
            if not self.folder.is_listed:
                self._holds.unwritten.clear()  # The next keeper gets everything.
        if not self._has_failed or time.monotonic() > self._committed_s + _RETRY_S:
            self._commit()


def _end(lists: Iterable[list[_Waiter]], problem: str) -> None:
    for waiter in [*itertools.chain(*lists)]:
        waiter.end(problem)
