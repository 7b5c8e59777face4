"""Where a stream's commands come from, and how its executor waits for them.

A reader that has just had commands *polls*: it sleeps for a set time and looks again, so that a writer need
not wake it for each. Its first polls may be so short that its core never idles deeply. If nothing has come
after a full one, it sleeps until it is woken. But between steps it *lingers*: it spins, as long as nobody
else wants its core.
"""

from __future__ import annotations

from functools import partial

from oarlock._health.status_table import ARRIVING_NS, CORES, FED_NS, STREAMS
from oarlock._health.stream_health import StreamHealth
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.ring import RingStream
from oarlock._native import SPIN_NS, Ring, may_linger, slice_ns
from oarlock._protocol.timing import PING_S
from oarlock._queues.memory import Load, QueueMemory

_SHORT_POLLS, _SHORT_POLL_NS = range(20), 80_000
"""They cost a tenth of a core, and are used only where cores are idle anyway."""
_POLL_NS, _CROWDED_POLL_NS = 1_000_000, 5_000_000
_RELAYED_POLL_NS = 10_000_000
"""A relay wakes its workers for every batch. A poll that ended before the next would waste a wake-up."""
_RELAYED_SPIN_NS = 2_000_000
"""Long enough for an answer to reach the controller, and for its next command to come back."""
_STOLEN_SPIN_NS = 50_000_000
"""Long enough to keep a core from one step of a model to the next."""
_CROWDED, _STOLEN = int(Load.CROWDED), int(Load.STOLEN)
_BATCH_BYTES = 4096
"""How much to take from a ring at a time, for whoever reads ahead."""


class ChannelSource:
    """Commands from a pipe or a socket."""

    ring: Ring | None = None
    """If they come in one, from which the executor takes them itself."""

    def __init__(self, health: StreamHealth, stream: ByteStream) -> None:
        self._health, self._stream = health, stream
        self.receive = Channel(stream).receive

    def wait(self, is_eager: bool) -> None:
        """Blocks until there may be commands. `is_eager` says that they are likely within microseconds.

        It looks around ever less often, since an idle worker has nobody to tell of an ending. It still sees
        one, and exits, well before it would be killed.
        """
        sleep_s = slice_ns() / 1e9
        while not self._stream.rest(sleep_s):
            self._look_around()
            sleep_s = min(2 * sleep_s, PING_S)

    def _look_around(self) -> None:
        self._health.check()


class RingSource(ChannelSource):
    def __init__(self, health: StreamHealth, memory: QueueMemory) -> None:
        stream: RingStream = memory.command_ring()
        super().__init__(health, stream)
        self.ring, self.receive = stream.ring, partial(stream.ring.frames, _BATCH_BYTES)
        self._wait, self._load, self._is_relayed = stream.ring.wait, memory.load, not health.spec.direct
        self._process_words = health.table.row(health.rank, 0).words
        self._head, self._workers = health.table.head, health.table.node.count
        self._has_peers = health.size > 1

    def wait(self, is_eager: bool) -> None:
        wait, is_crowded = self._wait, (load := self._load[0]) == _CROWDED
        while self._has_peers and may_linger(self._streams()):
            if wait(False, SPIN_NS, 0, 0):
                return
        spin_ns = SPIN_NS if is_eager else 0
        if is_eager and self._is_relayed:
            # The next command is far off. But with a core each, a host is crowded by its own collectives.
            has_own_core = self._streams() * self._workers <= self._head[CORES]
            spin_ns = _RELAYED_SPIN_NS if has_own_core else 0 if is_crowded else SPIN_NS
        # With no more than this in each worker, every stream has a core, and one is to spare.
        most_streams = (self._head[CORES] - 1) // self._workers
        if load == _STOLEN and self._streams() <= most_streams:
            spin_ns = _STOLEN_SPIN_NS
        for _ in _SHORT_POLLS if most_streams and not is_crowded else ():
            if wait(False, spin_ns, _SHORT_POLL_NS, 0):
                return
            spin_ns = 0
        poll_ns = _RELAYED_POLL_NS if self._is_relayed else _CROWDED_POLL_NS if is_crowded else _POLL_NS
        if not wait(False, spin_ns, poll_ns, 0):
            super().wait(False)

    def _look_around(self) -> None:
        """Unlike a pipe, a ring does not wake its reader for part of a command."""
        super()._look_around()
        self._health.words[ARRIVING_NS] = self._head[FED_NS + self._health.stream]

    def _streams(self) -> int:
        return (self._process_words[STREAMS] | 1).bit_count()
