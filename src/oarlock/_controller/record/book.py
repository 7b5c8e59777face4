"""Reads and changes the record in its store. Any of the supervisor's threads may, and no program's thread."""

from __future__ import annotations

import math
import os
import secrets
import threading
import time
from collections.abc import Callable

from msgspec.structs import replace

from oarlock._controller.record.etcd import SCHEME, EtcdStore
from oarlock._controller.record.folder import FolderStore
from oarlock._controller.record.format import Entry, Record, decode, encode
from oarlock._controller.record.store import RECORD, Store
from oarlock.errors import Refused, Unavailable

_FRESH_S = 0.5
_ELECTION_S, _RETRY_S = 8.0, 0.1
"""For how long a shared store may be out of reach before a change fails."""


def open_store(where: object, name: str) -> Store:
    if not isinstance(where, str | os.PathLike) or not isinstance(path := os.fspath(where), str):
        raise TypeError(f"record must be a folder or an etcd:// address, not {where!r}")
    if path.startswith(SCHEME):
        return EtcdStore(path, name)
    if not path or "://" in path or path.startswith("etcd:"):  # A `Path` has lost a slash.
        raise ValueError("record must be a folder, or a str of the form etcd://host:port,host:port")
    return FolderStore(path, name)


def without_turn(record: Record) -> Record:
    """The change that was under way has not been made."""
    return dropping(replace(record, turn=None), *([record.turn.entry] if record.turn else []))


def dropping(record: Record, *entries: Entry) -> Record:
    dropped = (Entry(each.id, saves=each.saves) for each in entries if each.saves)
    return replace(record, dropped=(*record.dropped, *dropped))


class Book:
    def __init__(self, store: Store, name: str) -> None:
        self.store, self.lock = store, threading.RLock()
        """Whoever calls the store holds the lock."""
        self.latest, self._revision = Record(name, secrets.token_hex(8)), 0
        self._read_at = -math.inf
        self.is_closed = False

    def read(self) -> Record:
        """As it is now. A record that has gone, or gone back, is not to be believed or written over."""
        with self.lock:
            if self.is_closed:
                raise RuntimeError("the supervisor is closed")
            began, known, where = time.monotonic(), self.latest, self.store.where(RECORD)
            if self.store.revisions().get(RECORD, 0) == self._revision:
                self._read_at = began
                return known
            data, revision = self.store.read(RECORD)
            record = decode(data, Record, where) if revision else None
            if record and record.name != known.name:
                raise Refused(f"{where} is the record of {record.name!r}, and not of {known.name!r}")
            if not record or (self._revision and (record.id != known.id or record.serial < known.serial)):
                raise Refused(
                    f"{where} has been deleted, or replaced by an older record, while this program ran: put "
                    "it back, or restart the program to serve what is there now"
                )
            self.latest, self._revision, self._read_at = record, revision, began
            return record

    def is_fresh(self, serial: int) -> bool:
        """Whether the record had it a moment ago. Never blocks."""
        is_recent = time.monotonic() < self._read_at + _FRESH_S or not self.store.is_shared
        return is_recent and serial == self.latest.serial

    def change(self, edit: Callable[[Record], Record]) -> Record:
        """`edit` may run again on its own result, if a write seemed to fail."""
        overdue = time.monotonic() + _ELECTION_S * self.store.is_shared
        with self.lock:
            while True:
                try:
                    if (record := edit(self.read())) is self.latest:
                        return record
                    if revision := self.store.write(RECORD, encode(record), self._revision):
                        self.latest, self._revision = record, revision
                        return record
                except Unavailable:
                    if time.monotonic() >= overdue:
                        raise
                    time.sleep(_RETRY_S)

    def close(self) -> None:
        with self.lock:
            self.is_closed = True
            self.store.close()
