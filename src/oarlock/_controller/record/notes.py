"""Tells the agents that have a service's weights what its record pins, so that those outlast the program."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from oarlock._controller.forks import close_in_children
from oarlock._controller.record.format import Record
from oarlock._controller.saved.client import holds_client
from oarlock._io.byte_stream import ByteStream
from oarlock._io.callers import dial_from
from oarlock._io.channel import Channel
from oarlock._io.frames import pack
from oarlock._io.handshake import Answer, Hello
from oarlock._io.loop import Connection
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import LAPSE_S
from oarlock._protocol.records import ROUTE, Note
from oarlock.errors import OarlockError

_LOOK_S, _REDIAL_S, _MOST_DIALS = 0.002, 1.0, 8
"""The pause doubles. A host that is given up hears of the next change."""


class Notes:
    """Any thread may call it. The work is done on the holds client's thread."""

    def __init__(self, sender: str, is_fresh: Callable[[int], bool]) -> None:
        self._note, self._sender, self._is_fresh = Note(""), sender, is_fresh
        self.hosts: dict[str, None] = {}
        """Those that this program has used."""
        self._unanswered: set[object] = set()
        """Stands for first tries that are under way."""

    def tell(self, record: Record, hosts: Iterable[str] = ()) -> None:
        """`hosts` hear of it even if they have before, since they may have restarted."""
        if not (named := dict.fromkeys(hosts)) and record.serial <= self._note.serial:
            return
        self.hosts |= named
        secret, shards = load_secret(), sorted({name for pin in record.all_pins for name in pin.shards})

        def tell() -> None:
            if is_new := record.serial > self._note.serial:
                self._note = Note(record.name, self._sender, record.serial, record.version, shards)
            for host in {*self.hosts, *record.hosts} if is_new else named if self._note.sender else ():
                self._dial(host, secret, self._note)
            self._unanswered.discard(tell)

        self._unanswered.add(tell)
        holds_client().soon(tell)

    def repeat(self, record: Record) -> None:
        """Shows its hosts that this program lives. A host that misses that is not dialled again."""
        if record.serial > self._note.serial:
            self.tell(record)
        elif self._note.sender:
            for host in {*self.hosts, *record.hosts}:
                holds_client().soon(partial(self._dial, host, load_secret(), self._note, _MOST_DIALS))

    def wait(self, timeout_s: float) -> None:
        """Until each host has answered, or failed once."""
        overdue = time.monotonic() + timeout_s
        while self._unanswered and time.monotonic() < overdue:
            time.sleep(_LOOK_S)

    def _dial(self, host: str, secret: bytes, note: Note, failures: int = 0) -> None:
        def hear(outcome: tuple[ByteStream, Answer] | OarlockError) -> None:
            if isinstance(outcome, OarlockError):
                return dial_later(outcome)
            line = Connection(loop, Channel(close_in_children(outcome[0])), lambda _: end(line), dial_later)
            line.post(pack(replace(note, is_fresh=self._is_fresh(note.serial))))
            loop.after(LAPSE_S, partial(end, line))

        def end(line: Connection) -> None:
            self._unanswered.discard(hear)
            line.close()

        def dial_later(_: OarlockError) -> None:
            self._unanswered.discard(hear)
            if failures < _MOST_DIALS:
                loop.after(_REDIAL_S * 2**failures, partial(self._dial, host, secret, note, failures + 1))

        if note is self._note:
            loop = holds_client().loop
            self._unanswered |= set() if failures else {hear}
            dial_from(loop, host, secret, Hello(ROUTE), hear)
