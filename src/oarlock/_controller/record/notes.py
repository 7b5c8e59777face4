"""Tells the agents that have a service's weights what its record pins, so that those outlast the program."""

from __future__ import annotations

from collections.abc import Iterable
from functools import partial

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

_REDIAL_S, _MOST_DIALS = 1.0, 8
"""The pause doubles. A host that is given up hears of the next change."""


class Notes:
    """Any thread may call it. The work is done on the holds client's thread."""

    def __init__(self) -> None:
        self._note, self._hosts = Note(""), set[str]()
        self.unanswered: set[object] = set()
        """Stands for first tries that are under way."""

    def tell(self, record: Record, hosts: Iterable[str] = ()) -> None:
        """`hosts` hear of it even if they have before, since they may have restarted."""
        if not (named := {*hosts}) and record.serial <= self._note.serial:
            return
        pins, secret = record.all_pins, load_secret()
        shards = sorted({name for pin in pins for name in pin.shards})

        def tell() -> None:
            self._hosts.update(named, *(pin.hosts for pin in pins))
            if is_new := record.serial > self._note.serial:
                self._note = Note(record.name, record.id, record.serial, record.version, shards)
            for host in self._hosts if is_new else named if self._note.record else ():
                self._dial(host, secret, self._note)
            self.unanswered.discard(tell)

        self.unanswered.add(tell)
        holds_client().soon(tell)

    def _dial(self, host: str, secret: bytes, note: Note, failures: int = 0) -> None:
        def hear(outcome: tuple[ByteStream, Answer] | OarlockError) -> None:
            if isinstance(outcome, OarlockError):
                return dial_later(outcome)
            line = Connection(loop, Channel(close_in_children(outcome[0])), lambda _: end(line), dial_later)
            line.post(pack(note))
            loop.after(LAPSE_S, partial(end, line))

        def end(line: Connection) -> None:
            self.unanswered.discard(hear)
            line.close()

        def dial_later(_: OarlockError) -> None:
            self.unanswered.discard(hear)
            if failures < _MOST_DIALS:
                loop.after(_REDIAL_S * 2**failures, partial(self._dial, host, secret, note, failures + 1))

        if note is self._note:
            loop = holds_client().loop
            self.unanswered |= set() if failures else {hear}
            dial_from(loop, host, secret, Hello(ROUTE), hear)
