"""What this host keeps for records: their pinned shards, and their versions for `oarlock status`."""

from __future__ import annotations

from oarlock._host.reservations import Reservations
from oarlock._host.shard_cache import ShardCache
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Admission, Answer, Hello
from oarlock._io.loop import Connection, Loop
from oarlock._protocol.agent import LAPSE_S, label_of
from oarlock._protocol.records import GONE_S, NOTE, Note, RecordStatus
from oarlock._protocol.timing import now_s

MAX_NOTES = 4096
"""Past this, the service that was heard from longest ago is forgotten."""


class RecordNotes:
    def __init__(self, loop: Loop, cache: ShardCache, reservations: Reservations) -> None:
        self._loop, self._cache, self._reservations = loop, cache, reservations
        self._by_name: dict[str, tuple[Note, float]] = {}
        """With when each came."""

    def admit(self, _: Hello) -> Admission:
        return Answer(), self._open

    def _open(self, stream: ByteStream) -> None:
        def hear(frames: list[Frame]) -> None:
            self._take(unpack(frames[0][3], NOTE))
            connection.post(pack(True))
            connection.close()

        connection = Connection(self._loop, Channel(stream), hear, lambda _: None)
        self._loop.after(LAPSE_S, connection.close)

    def _take(self, note: Note) -> None:
        last, _ = self._by_name.pop(note.name, (note, 0))
        if not note.sender:
            self._reservations.let_go_of_kept(label_of(note.name))
            self._reservations.programs_heard_s.pop(label_of(note.name), None)
            self._reservations.record_names.pop(label_of(note.name), None)
        else:
            is_late = last.serial > note.serial and (last.sender == note.sender or not note.is_fresh)
            note = last if is_late else note
            self._by_name[note.name] = note, now_s()
            self._reservations.programs_heard_s[label_of(note.name)] = now_s()
            self._reservations.record_names[label_of(note.name)] = note.name
        self._cache.change_pins(note.name, dict.fromkeys(note.shards, True))
        if len(self._by_name) > MAX_NOTES:
            self._take(Note(next(iter(self._by_name))))

    def status(self) -> list[RecordStatus]:
        slots, heard_s = self._reservations.kept, self._reservations.programs_heard_s
        return [
            RecordStatus(
                name,
                now_s() - at,
                note.version,
                self._cache.bytes_of(note.shards),
                slots[label_of(name)],
                now_s() - heard_s[label_of(name)] < GONE_S,
            )
            for name, (note, at) in self._by_name.items()
        ]
