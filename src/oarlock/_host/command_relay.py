"""The relay's part in the command path: fans commands out to a host's workers, and merges their replies.

It never blocks: the controller's window leaves room for all that a stream sends, so a full stream holds up no
other. It decodes neither commands nor the replies in rings, so each end checks the other's own checksums.
In a session on the controller's machine it only opens streams.

Replies share one link. So while several streams are at work, each may have only a little there unread.
"""

from __future__ import annotations

import contextlib
import os
import socket
import sys
from array import array
from collections.abc import Callable, Mapping
from typing import Any

from oarlock._health.status_table import CORES, FED_NS, IS_STOLEN, REPLIES_OWED_NS, SPIN_PRICE, StatusTable
from oarlock._host import cpu_load
from oarlock._host.processes import Forwarder
from oarlock._host.reply_window import ReplyWindow
from oarlock._io.byte_stream import ByteStream, broken, pipe_pair, tcp_pair
from oarlock._io.channel import Channel
from oarlock._io.chunks import narrow
from oarlock._io.frames import encode, pack
from oarlock._io.handshake import Hello
from oarlock._io.loop import Connection, Loop
from oarlock._native import BatchReader, Counters, Ring, answer, ask_for_short_turns
from oarlock._os.limits import exhaustion
from oarlock._os.reserves import has_address_space
from oarlock._os.tcp_info import tcp_info
from oarlock._protocol.commands import (
    ACK,
    BATCH,
    IS_CROWDED,
    IS_RECEIVING,
    MAX_STREAMS,
    RECEIPT,
    RECENT_S,
    Launched,
)
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import now_ns, now_s
from oarlock._queues.memory import Load, QueueMemory, create_queue_file
from oarlock._queues.replies import ChannelReplies, RingReplies
from oarlock.errors import ChannelError, CorruptFrame

_READ_BYTES = 1 << 20
_MAX_UNSENT_BYTES = 4 << 20
"""Past this, replies wait on the workers until the controller has read more."""


def _one_way_tcp_pair() -> tuple[ByteStream, ByteStream]:
    """Replies have their own connection, so that neither pacing nor a buffer of unread commands, which drops
    acknowledgements, holds them back."""
    (near_in, far_out), (near_out, far_in) = tcp_pair(), tcp_pair()
    for sender in (far_out, near_out):
        narrow(sender, buffers=False)
    near = ByteStream([near_in.fds.pop(), near_out.fds.pop()])
    return near, ByteStream([far_in.fds.pop(), far_out.fds.pop()])


class _NotOpened(Exception):
    """Keeps a failure to open a stream apart from one of the link."""

    def __init__(self, error: OSError) -> None:
        self.error = error


class _Stream:
    """One stream's queues to this host's workers: shared rings, or a pipe or socket for each."""

    def __init__(self, loop: Loop, spec: Spec, table: StatusTable, queue_file: int, index: int) -> None:
        self._loop, self._transport = loop, spec.transport
        memory, self.done = QueueMemory(queue_file, table.node.count, index), table.done(0, index)
        self.ring, self.load = memory.command_ring().ring, memory.load
        self._channels: list[Channel] = []
        self._workers: list[Connection] = []
        self.acknowledged = array("q", [index] + [0] * table.node.count)
        """Its latest words in an ACK."""
        self.moved_ns = 0
        self.replies: RingReplies | ChannelReplies
        if spec.transport != "auto":
            self.replies = ChannelReplies(memory, self._channels)
            return
        self.replies = RingReplies(memory)
        if not spec.direct:
            memory.warm_command_ring()

    def connect_worker(self) -> ByteStream:
        """The next worker's end, which has no descriptors if it uses the rings."""
        if self._transport == "auto":
            return ByteStream([])
        ours, theirs = (_one_way_tcp_pair if self._transport == "tcp" else pipe_pair)()
        self._channels.append(channel := Channel(ours))
        self._workers.append(worker := Connection(self._loop, channel, lambda _: None, lambda _: None))
        worker.set_reading(False)
        return theirs

    def write_to_channels(self, data: bytes) -> None:
        for worker in self._workers:
            worker.post(data)


class CommandRelay:
    """Owns the link to the controller. `on_fault` gets the rest of a sentence about this host."""

    def __init__(
        self, loop: Loop, spec: Spec, table: StatusTable, link: ByteStream, on_fault: Callable[[str], None]
    ) -> None:
        self._loop, self._spec, self._table, self._on_fault = loop, spec, table, on_fault
        self._file, self._doorbell = create_queue_file(table.node.count), os.eventfd(0, os.EFD_NONBLOCK)
        self._streams: dict[int, _Stream] = {}
        self._sinks: list[Ring | Callable[[bytes], object] | None] = [None] * MAX_STREAMS
        self._rings: list[tuple[Counters, tuple[Ring, ...], array[int]]] = []
        self._room_bytes: int | None = None
        """What `answer` may send. None while it takes `gather` to choose."""
        self._open(0)
        self._controller = Connection(loop, Channel(link), lambda _: None, self._lose_controller)
        self._controller.on_drained = self.gather
        self._controller.set_reading(False)
        self._inboxes: Mapping[int, Forwarder] = {}
        self._link, self._batches = link, BatchReader(table.head[FED_NS:])
        self._outlet = link.write_fd, link.tls, self._controller.channel.unsent
        info = tcp_info(link.read_fd)
        self._window = ReplyWindow(info.least_round_trip_us if info else 0)
        self._flags = 0
        self._peak_bytes = 2 * (_MAX_UNSENT_BYTES + table.node.count * _READ_BYTES)
        """What queueing one more round of replies may take, as the buffer moves."""
        self._stopped = False
        self.cpu = cpu_load.CpuLoad(len(spec.sharing_cores(table.node)))
        self._show_load()

    def _open(self, index: int) -> _Stream:
        stream = self._streams[index] = _Stream(self._loop, self._spec, self._table, self._file, index)
        self._sinks[index], self._room_bytes = stream.write_to_channels, None
        if isinstance(stream.replies, RingReplies):
            self._sinks[index] = stream.ring
            self._rings.append((stream.done, stream.replies.rings, stream.acknowledged))
        return stream

    def greet(self, store_port: int, status_table_fd: int) -> None:
        """Sends the controller the first message, with the shared memory if it can use that."""
        launched, link = pack(Launched(store_port)), self._link
        if self._spec.direct:
            with socket.socket(fileno=os.dup(link.write_fd)) as sock:
                socket.send_fds(sock, [launched], [status_table_fd, self._file, self._doorbell])
        else:
            link.write([launched])

    def connect_worker(self) -> list[int]:
        """Descriptors for the next worker's `Streams`. The caller passes them on and closes them."""
        return [os.dup(self._file), os.dup(self._doorbell), *self._streams[0].connect_worker().fds]

    def start(self, inboxes: Mapping[int, Forwarder]) -> None:
        """Once every worker is connected. `inboxes` reach the workers, by rank."""
        self._inboxes = inboxes
        ask_for_short_turns()  # It often needs the core of a worker that spins.
        self._loop.on_readable(self._link.read_fd, self._read_commands)
        if not self._spec.direct:
            self._loop.on_readable(self._doorbell, self._answer_doorbell)
        self._loop.every(cpu_load.PERIOD_S, self._show_load)

    def _show_load(self) -> None:
        self.cpu.update()
        self._flags = self._flags & ~IS_CROWDED | IS_CROWDED * (self.cpu.load is Load.CROWDED)
        head = self._table.head
        head[CORES], head[SPIN_PRICE], head[IS_STOLEN] = self.cpu.allowance()
        for stream in self._streams.values():
            stream.load[0] = self.cpu.load

    def stop(self) -> None:
        """No more commands are passed on, and no more replies."""
        self._stopped, self._room_bytes = True, None

    @property
    def is_backed_up(self) -> bool:
        """Short of memory, replies wait on the workers as soon as the link is full."""
        unsent_bytes = len(self._controller.channel.unsent)
        return unsent_bytes > _MAX_UNSENT_BYTES or (
            unsent_bytes > 0 and not has_address_space(self._peak_bytes)
        )

    def tell_controller(self, message: object) -> None:
        self._window.note_message(len(frame := pack(message)))
        self._controller.post(frame)

    def _read_commands(self) -> None:
        link = self._link
        try:
            try:
                if self._stopped:
                    count = len(data) if (data := link.read()) is not None else None
                else:
                    count = self._batches.pass_batches_on(
                        link.read_fd, link.tls, self._sinks, self._take_header
                    )
            except OSError as error:
                raise broken(error) from None
            if count == 0:
                raise ChannelError("the controller closed it")
            self._flags = self._flags & ~IS_RECEIVING if count else self._flags | IS_RECEIVING
        except ChannelError as error:
            self._controller.close()
            self._lose_controller(error)
        except _NotOpened as failure:
            self.stop()
            if exhaustion(failure.error):
                raise failure.error from None
            self._on_fault(f"could not open a stream: {failure.error}")

    def _take_header(self, kind: int, index: int, size_bytes: int) -> None:
        if kind == RECEIPT:
            return self._take_receipt(size_bytes)
        if kind != BATCH or index >= MAX_STREAMS:
            raise CorruptFrame("a batch of commands has a bad header")
        try:
            stream = self._open(index)
            for rank in self._table.node.ranks:
                self._inboxes[rank].forward(Hello("stream", body=bytes([index])), stream.connect_worker())
        except OSError as error:
            raise _NotOpened(error) from None

    def _take_receipt(self, read_bytes: int) -> None:
        self._window.take_receipt(read_bytes, now_s())
        if any(stream.replies.is_cut for stream in self._streams.values()):
            self.gather()

    def _room_for(self, index: int) -> int:
        since_ns = now_ns() - RECENT_S * 1e9
        for other in self._streams.values():
            if other.moved_ns > since_ns and other is not self._streams[index]:
                return self._window.room_for(index, now_s())
        return sys.maxsize

    def _lose_controller(self, error: ChannelError) -> None:
        self._room_bytes = None
        self._on_fault(f"lost its link with the controller: {error}")

    def _answer_doorbell(self) -> None:
        """Usually all replies can go at once, which is one native call."""
        if self._room_bytes is None:
            with contextlib.suppress(BlockingIOError):
                os.eventfd_read(self._doorbell)
        elif sent := answer(
            self._doorbell,
            self._outlet,
            self._rings,
            self._room_bytes,
            self._flags,
            self._batches.received_bytes,
        ):
            if self._outlet[2]:
                self._controller.post([])  # Has the loop write the rest.
            return self._note_sent(*sent)
        self.gather()

    def _note_sent(self, streams: list[tuple[int, int, int]], ack_bytes: int) -> None:
        self._flags &= ~IS_RECEIVING
        for index, size_bytes, has_moved in streams:
            self._window.note_replies(index, size_bytes, now_s())
            if has_moved:
                self._streams[index].moved_ns = now_ns()
        self._window.note_message(ack_bytes)
        self._room_bytes = None
        if (
            self._rings
            and self._controller.open
            and not any(each.replies.is_cut for each in self._streams.values())
        ):
            self._room_bytes = min(map(self._room_for, self._streams))

    def gather(self) -> None:
        """Sends new replies and an acknowledgement. Due at every ping, so that the link is never silent."""
        self._table.head[REPLIES_OWED_NS] = 0
        if self._stopped or self._spec.direct or self.is_backed_up:
            return
        parts: list[Any] = []
        done = {index: stream.done.values() for index, stream in self._streams.items()}
        sizes_bytes = {}
        try:
            for index, stream in self._streams.items():
                was_cut = stream.replies.is_cut
                replies, done[index] = stream.replies.peek(done[index], self._room_for(index))
                parts += replies
                sizes_bytes[index] = sum(map(len, replies))
                if was_cut and not stream.replies.is_cut:
                    os.eventfd_write(self._doorbell, 1)  # For the replies that have come meanwhile.
                for channel, since_ns in stream.replies.late.items():
                    self._await_reply(channel.stream.read_fd, since_ns)
        except ChannelError as error:
            self.stop()
            return self._on_fault(f"could not read a worker's reply: {error}")
        moved = self._take_moved(done)
        ack = encode(ACK, self._flags, self._batches.received_bytes, b"".join(moved.values()))
        self._controller.post([*parts, ack])
        for stream in self._streams.values() if parts else ():
            stream.replies.release()
        self._note_sent([(index, size, index in moved) for index, size in sizes_bytes.items()], len(ack))

    def _take_moved(self, done: dict[int, list[int]]) -> dict[int, array[int]]:
        """`answer` may have acknowledged more than a queue knows of."""
        moved, owing = (
            {},
            {worker for stream in self._streams.values() for worker in stream.replies.owes_news},
        )
        for index, stream in self._streams.items():
            for worker, last in enumerate(done[index]):
                if last > stream.acknowledged[1 + worker] and worker not in owing:
                    stream.acknowledged[1 + worker], moved[index] = last, stream.acknowledged
        return moved

    def _await_reply(self, fd: int, since_ns: int) -> None:
        def gather_once() -> None:
            self._loop.on_readable(fd, None)
            self.gather()

        self._loop.on_readable(fd, gather_once)
        head = self._table.head
        head[REPLIES_OWED_NS] = min(head[REPLIES_OWED_NS] or since_ns, since_ns)
