"""Which programs serve a record, and which version each has.

A program lists a session in the store before that may serve. It is *gone* once, for each of those, a host has
said that it holds none of the program's slots. Silence proves nothing. So a session in the very slots of a
listed one needs no word with the store, and one in any others first finds out what it may have missed.
"""

from __future__ import annotations

import contextlib
import ipaddress
import os
import secrets
import socket
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.reservation import ANSWER_S, Reservation
from oarlock._controller.record.book import Book
from oarlock._controller.record.format import Program, Record, decode, encode
from oarlock._controller.record.store import PROGRAMS
from oarlock._io.handshake import Hello, split_address
from oarlock._io.secret import load_secret
from oarlock._os.process_stat import stat_of
from oarlock._os.thread_pool import Pool
from oarlock._protocol.agent import HOST_STATUS
from oarlock._protocol.spec import Node
from oarlock.errors import OarlockError, Refused, clip

Slots = frozenset[tuple[Reservation, int]]
"""Reservations, and how often each had been empty."""
_AT_ONCE = 64


def _machine() -> str:
    """The same for processes that see the same ids and the same loopback."""
    try:
        spaces = (os.readlink(f"/proc/self/ns/{kind}") for kind in ("pid", "net"))
        return " ".join([Path("/proc/sys/kernel/random/boot_id").read_text().strip(), *spaces])
    except OSError:
        return secrets.token_hex(8)


def _has_exited(pid: int, began: int) -> bool:
    try:
        os.kill(pid, 0)  # `/proc` may hide other users' processes.
        fields = stat_of(pid)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return fields[0] == b"Z" or int(fields[19]) != began


class Programs:
    def __init__(self, book: Book, is_local: bool) -> None:
        self._book, self.id, pid = book, secrets.token_hex(8), os.getpid()
        controller = clip(f"{socket.gethostname()}:{pid}")
        self._own = Program(controller, _machine(), (pid, int(stat_of(pid)[19])), is_local=is_local)
        self._sessions: dict[Slots, tuple[Node, ...]] = {}
        self._written: tuple[Program | None, int] = None, 0
        self._listed: frozenset[Slots] = frozenset()
        self.least: Record | None = None
        """No session may serve that is older than this, which it read after it was last found missing."""

    def list_session(self, reservations: list[Reservation], nodes: list[Node]) -> None:
        """Blocks until the session may serve, if it is no older than `least`."""
        if self.note_session(reservations, nodes) not in self._listed or not self.least:
            self.publish()

    def note_session(self, reservations: list[Reservation], nodes: list[Node]) -> Slots:
        """For the next `publish`."""
        self._sessions[slots := frozenset((each, each.times_emptied) for each in reservations)] = (*nodes,)
        return slots

    def publish(self, **changes: Any) -> None:
        with self._book.lock:
            for slots in [*self._sessions]:
                if not all(each.open and each.times_emptied == count for each, count in slots):
                    del self._sessions[slots]
            sessions = self._sessions.copy()
            own = self._own = replace(self._own, sessions=(*sessions.values(),), **changes)
            # It is written for a new session even if it reads the same, to stop a verdict on the old one.
            while own != self._written[0] or not self._listed.issuperset(sessions):
                if revision := self._book.store.write(PROGRAMS + self.id, encode(own), self._written[1]):
                    self._written, self._listed = (own, revision), frozenset(sessions)
                else:
                    self.least, self._listed = None, frozenset()
                    self._written = None, self._book.store.read(PROGRAMS + self.id)[1]
            self.least = self.least or self._book.read()

    def leave(self) -> None:
        with self._book.lock:
            if self._written[1]:
                self._book.store.write(PROGRAMS + self.id, None, self._written[1])

    def others(self) -> dict[str, tuple[Program, int]]:
        """By id, with their revisions."""
        found, store = dict[str, tuple[Program, int]](), self._book.store
        with self._book.lock:
            for key in store.revisions():
                if key.startswith(PROGRAMS) and key != PROGRAMS + self.id:
                    data, revision = store.read(key)
                    try:
                        program = decode(data, Program, store.where(key)) if revision else None
                    except Refused:
                        if store.is_shared:
                            raise
                        program = replace(self._own, sessions=())
                    found |= {key.removeprefix(PROGRAMS): (program, revision)} if program else {}
        return found

    def remove_gone(self, programs: Mapping[str, tuple[Program, int]]) -> dict[str, Program]:
        """Returns those of them that it has removed."""
        gone = {}
        for name, (program, revision) in programs.items():
            if self._is_gone(name, program):
                with self._book.lock:
                    if self._book.store.write(PROGRAMS + name, None, revision) is not None:
                        gone[name] = program
        return gone

    def _is_gone(self, name: str, program: Program) -> bool:
        def denies(address: str) -> bool:
            if is_near or not ipaddress.ip_address(split_address(address)[0]).is_loopback:
                with contextlib.suppress(OarlockError):
                    status = Connector(address, load_secret()).query(Hello("status"), HOST_STATUS, ANSWER_S)
                    return all(each.program != name for each in status.leases)
            return False

        is_near = program.machine == self._own.machine
        if not self._book.store.is_shared or (is_near and _has_exited(*program.process)):
            return True
        addresses = [*{node.address for nodes in program.sessions for node in nodes}]
        with Pool(_AT_ONCE, "oarlock-probe") as pool:
            denying = {
                each for each, does in zip(addresses, pool.map(denies, addresses), strict=True) if does
            }
        return all(any(node.address in denying for node in nodes) for nodes in program.sessions)

    def live(self, wanted: Callable[[str, Program], bool] = lambda *_: False) -> dict[str, Program]:
        """Of the others. Hosts are asked about those that are `wanted`."""
        others = self.others()
        gone = self.remove_gone({n: each for n, each in others.items() if wanted(n, each[0])})
        return {name: program for name, (program, _) in others.items() if name not in gone}

    def describe(self, name: str, program: Program) -> str:
        """One that holds a change up."""
        why = program.problem or (
            "it has not finished, and its hosts do not say that it has ended. If it and they have gone for "
            f"good, delete {self._book.store.where(PROGRAMS + name)}"
        )
        return f"\n  the program {program.controller}: {why}"
