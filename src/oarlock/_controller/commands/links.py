"""How commands reach a generation's hosts and replies come back: one link to each relay.

All streams share the links. A batch is one stream's commands, behind a header that says whose they are.

Ctrl-C may land in a flush: as a Python function starts, after a native call, or as a loop turns. So each step
that changes anything is a run of statements with none of those between, and the next flush goes on from it.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable
from typing import Protocol

from oarlock._codec.values import allocate
from oarlock._compat.threads import holding
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.results import Results
from oarlock._controller.exhaustion import ending_for
from oarlock._controller.health import ControllerHealth
from oarlock._io.byte_stream import ByteStream, Inbound, Watch, read_frame
from oarlock._io.channel import Channel
from oarlock._io.frames import HEADER_BYTES, MESSAGE, Frame, encode, unpack
from oarlock._io.handshake import PeerExhausted
from oarlock._io.loop import Loop
from oarlock._os.locks import interruptible
from oarlock._protocol.commands import BATCH, FROM_RELAY, RECEIPT, REPLY_CHUNK_BYTES, TURN_BYTES, Ack
from oarlock._protocol.health import Ended
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import LINK_SILENCE_S, PING_S, SUSPECT_S, RunningClock, now_s
from oarlock.errors import Cause, ChannelError, LinkFailed, Refused, SessionEnded, StoreLost

_BATCH_S, _CROWDED_BATCH_S = 0.001, 0.005
"""How long a command that nobody waits for may be held back to share a packet with later ones."""
_LONE_RECEIPT_BYTES = 16 << 20
"""A session's only stream waits for no receipt, so one just lets the relay forget what it has sent."""
_JOIN_BYTES, _JOIN_FRAMES = 1 << 15, 200
"""A batch of more bytes in fewer frames is written from them, since copying it would cost more."""
_JOINS_S = 3.0
"""A start that one host has failed waits so long to learn which others can reach the store."""
_SUSPECT_S = 2 * SUSPECT_S
"""Unlike a link to the store, one that carries values may be waiting to send a lost packet again."""


class Owner(Protocol):
    """The generation, as its links see it."""

    health: ControllerHealth
    loop: Loop
    results: Results
    spec: Spec

    def soon(self, action: Callable[[], object]) -> None: ...
    def fault(self, cause: Cause) -> None: ...
    def end(self, cause: Cause) -> None: ...
    def hear_ending(self, cause: Cause) -> None: ...


def store_port_in(launched: bytes | memoryview) -> int:
    if (message := unpack(launched, FROM_RELAY)).refusal:
        raise Refused(message.refusal)
    if message.exhausted:
        raise PeerExhausted(message.exhausted)
    return int(message.store_port)


def lost_link(node: Node, problem: str) -> Cause:
    text = f"the controller lost its link with {node.host}: {problem}"
    return Cause.of(LinkFailed, text, rank=node.first, host=node.host)


class _Host:
    def __init__(self, node: Node, channel: Channel, health: ControllerHealth) -> None:
        self.node, self.channel = node, channel
        self.open, self.is_crowded = True, False
        self.launched_at, self.has_joined = now_s(), False
        """A relay acknowledges nothing until it has reached the store."""
        self.missed_store: Cause | None = None
        self.posted_bytes = self.acknowledged_bytes = self.receipted_bytes = 0
        self.written_bytes: int | None = None
        """Of the batches in hand, between writing what fits and queueing the rest."""
        silent = lost_link(node, f"no bytes got through for {LINK_SILENCE_S:g} s")
        self.owes_bytes, self.owes_ack = health.expect(silent), health.expect(silent)
        """The first always runs, and the second while posted bytes are not acknowledged."""
        self.owes_ack_of_written = health.expect(silent)
        """Runs from a moment at which unacknowledged bytes had left this process, so no hold delays them."""
        self.owes_bytes.is_streamed = self.owes_ack_of_written.is_streamed = True


class CommandLinks:
    """Any thread may write and flush. The generation's loop does the rest."""

    def __init__(self, owner: Owner) -> None:
        self._owner = owner
        self._hosts: list[_Host] = []
        self._scratch = allocate(REPLY_CHUNK_BYTES)
        self._pending: dict[int, list[bytes]] = {}
        """By stream. Replaced, and never changed."""
        self._in_hand: list[bytes] = []
        """Batches that have been taken, and that some host may not have been posted yet."""
        self._taken_bytes = 0
        self._receipt_bytes = _LONE_RECEIPT_BYTES
        self._lock = interruptible(threading.RLock())
        self.is_writing = holding(self._lock)
        self._batch_s = _BATCH_S
        self._clock = RunningClock(now_s())
        self.is_any_silent = False
        self.batching = False
        """While true, the loop flushes on a timer, and writers need not."""

    def greet(self, stream: ByteStream, watch: Watch) -> int:
        """Reads a new relay's first message, and returns the store's port."""
        return store_port_in(read_frame(Inbound(stream, limit_bytes=1 << 16), watch))

    def open_stream(self, index: int) -> Callable[[bytes], object]:
        """Returns the native function that takes the stream's frames."""
        self._pending = {**self._pending, index: []}
        if index:
            self._receipt_bytes = TURN_BYTES
        self._announce(index)
        return self._pending[index].append

    def _announce(self, stream: int) -> None:
        with self._lock:
            self._post_batches()
            self._in_hand, self._taken_bytes = (
                [encode(BATCH, stream, 0, b"")],
                self._taken_bytes + HEADER_BYTES,
            )
            self._post_batches()

    def hurry(self, command: int, ranks: Ranks) -> None:
        """Sends what is held back, for a caller who is about to wait for `command` on `ranks`."""
        self.flush()

    def attach(self, node: Node, channel: Channel) -> None:
        host = _Host(node, channel, self._owner.health)
        self._hosts.append(host)
        self._owner.soon(lambda: self._owner.health.link_meter.add(node.first, channel.stream))
        self._listen(channel.stream.read_fd, lambda: self._read(host))

    def _listen(self, fd: int, reader: Callable[[], object]) -> None:
        self._owner.soon(lambda: self._owner.loop.on_readable(fd, reader))

    def start_batching(self) -> None:
        try:
            self.batching = True
            self.flush()
            self._owner.soon(lambda: self._owner.loop.after(self._batch_s, self._flush_batch))
        except BaseException:  # Such as Ctrl-C, after which there may be no timer.
            self.batching = False
            raise

    def _flush_batch(self) -> None:
        # Cleared first: a writer then either sees it clear and flushes, or has its frame seen here.
        self.batching = False
        if any(self._pending.values()):
            self.batching = True
            self.flush()
            self._owner.loop.after(self._batch_s, self._flush_batch)

    def flush(self) -> None:
        if (
            self.is_writing()
        ):  # A finalizer or a signal handler, whose frames must not overtake those in hand.
            return self._owner.soon(self.flush)
        with self._lock:
            try:
                if self._in_hand:
                    self._post_batches()
                self._take_batches()
                self._post_batches()
            except MemoryError as error:
                for host in self._hosts:
                    host.open = False
                self._owner.fault(ending_for(error, "the controller could not send commands", LinkFailed))
            except BaseException:
                self._owner.soon(self._go_on)
                raise

    def _go_on(self) -> None:
        """Does whatever a writer that was interrupted has left undone."""
        self.flush()
        for host in self._hosts:
            if host.open and host.channel.unsent:
                self._drain_when_writable(host)

    def _take_batches(self) -> None:
        for stream, pending in self._pending.items():
            if count := len(frames := pending[:]):
                if count > _JOIN_FRAMES:
                    frames = [b"".join(frames)]
                size_bytes = sum(map(len, frames))
                self._in_hand += encode(BATCH, stream, size_bytes, b""), *frames
                self._taken_bytes += HEADER_BYTES + size_bytes
                del pending[:count]

    def _post_batches(self) -> None:
        if parts := self._in_hand:
            if (size_bytes := sum(map(len, parts))) <= _JOIN_BYTES or len(parts) > _JOIN_FRAMES:
                parts = [b"".join(parts)]
            for host in self._hosts:
                if host.open and host.posted_bytes < self._taken_bytes:
                    self._post(host, parts, size_bytes)
            self._in_hand = []

    def _post(self, host: _Host, parts: list[bytes], size_bytes: int) -> None:
        channel, was_clear = host.channel, not host.channel.unsent
        try:
            if host.written_bytes is None:
                host.written_bytes = channel.stream.write(parts) if channel.flush() else 0
            if host.written_bytes < size_bytes:
                channel.unsent += memoryview(b"".join(parts))[host.written_bytes :]
            host.posted_bytes, host.written_bytes = self._taken_bytes, None
        except ChannelError as error:
            host.posted_bytes = self._taken_bytes
            return self._blame(host, str(error))
        if channel.unsent and was_clear:
            self._owner.soon(lambda: self._drain_when_writable(host))

    def _drain_when_writable(self, host: _Host) -> None:
        self._owner.loop.on_writable(host.channel.stream.write_fd, lambda: self._drain(host))

    def _drain(self, host: _Host) -> None:
        with self._lock:
            try:
                finished = not host.open or host.channel.flush()
            except ChannelError as error:
                self._blame(host, str(error))
                finished = True
            if finished:
                self._owner.loop.on_writable(host.channel.stream.write_fd, None)

    def _read(self, host: _Host) -> None:
        try:
            # Outside the lock, or callers would hardly ever get it while a large value is arriving.
            before, frames = host.channel.received_bytes, host.channel.receive(self._scratch)
            if host.channel.received_bytes >= host.receipted_bytes + self._receipt_bytes:
                self._send_receipt(host)
            with self._owner.results.lock:
                self._take_in(host, frames, host.channel.received_bytes - before)
        except ChannelError as error:
            self._stop_reading(host)
            self._blame(host, str(error))
        except BaseException as error:
            # At once, so that no acknowledgement is read after an error that was dropped here.
            self._owner.end(ending_for(error, "the controller could not read replies", SessionEnded))
            if not isinstance(error, MemoryError):
                raise
            self._stop_reading(host)

    def _stop_reading(self, host: _Host) -> None:
        host.open = False
        self._owner.loop.on_readable(host.channel.stream.read_fd, None)

    def _take_in(self, host: _Host, frames: list[Frame], count: int) -> None:
        """`count` bytes have come, and completed `frames`."""
        results = self._owner.results
        for frame in frames:
            if frame[0] != MESSAGE:
                results.hear(frame)
            elif isinstance(message := unpack(frame[3], FROM_RELAY), Ack):
                host.has_joined, host.is_crowded = True, message.is_crowded
                for stream, done in message.done.items():
                    results.acknowledge(stream, host.node.first, done)
                if message.received_bytes > host.acknowledged_bytes or message.is_receiving:
                    host.acknowledged_bytes = message.received_bytes
                    host.owes_ack.renew()
                    host.owes_ack_of_written.stop()
            elif isinstance(message, Ended):
                self._hear_ending(host, message.cause)
        if count or host.channel.stream.tls:  # Part of a TLS record counts as no bytes.
            host.owes_bytes.renew()
            # Acknowledgements that queue behind replies are old, and say nothing of the way down.
            if not frames or any(frame[0] != MESSAGE for frame in frames):
                host.owes_ack.renew()
                host.owes_ack_of_written.stop()
            elif count > sum(HEADER_BYTES + len(frame[3]) for frame in frames):
                host.owes_ack_of_written.stop()  # A reply may have begun.

    def _hear_ending(self, host: _Host, cause: Cause) -> None:
        if host.has_joined or not host.node.first or cause.kind != StoreLost.__name__:
            return self._owner.hear_ending(cause)
        host.missed_store = cause
        self._stop_reading(host)
        self._end_once_all_have_tried(cause, now_s() + _JOINS_S)

    def _end_once_all_have_tried(self, cause: Cause, overdue: float) -> None:
        tried = sum(bool(each.has_joined or each.missed_store) for each in self._hosts)
        if tried == len(self._owner.spec.nodes) or now_s() >= overdue:
            return self._owner.hear_ending(cause)
        self._owner.loop.after(PING_S / 2, lambda: self._end_once_all_have_tried(cause, overdue))

    def _send_receipt(self, host: _Host) -> None:
        """It is not acknowledged. If it cannot be written, reading on shows why."""
        host.receipted_bytes = host.channel.received_bytes
        with self._lock, contextlib.suppress(ChannelError):
            self._post_batches()
            if host.open and not host.channel.post(encode(RECEIPT, 0, host.receipted_bytes, b"")):
                self._drain_when_writable(host)

    def tick(self) -> None:
        """Due at every ping, once all hosts have started. Lets the monitor notice a silent link."""
        self._go_on()
        self._batch_s = _CROWDED_BATCH_S if any(host.is_crowded for host in self._hosts) else _BATCH_S
        for host in self._hosts:
            host.owes_bytes.start()
            if host.acknowledged_bytes < host.posted_bytes:
                host.owes_ack.start()
            else:
                host.owes_ack.stop()
            if host.acknowledged_bytes < host.posted_bytes - len(host.channel.unsent):
                host.owes_ack_of_written.start()
        self._clock.tick(now_s())
        self._owner.loop.after(0, self._look_for_silence)  # Once whatever had come by then has been read.

    def _look_for_silence(self) -> None:
        heard_at = min((host.owes_bytes.since_ns / 1e9 for host in self._hosts), default=now_s())
        self.is_any_silent = self._clock.elapsed_s(heard_at) >= _SUSPECT_S

    def joins(self) -> dict[str, bool]:
        """For each host that has had time to say, whether it has reached the store."""
        due = now_s() - 1.5 * PING_S
        return {
            each.node.host: each.has_joined
            for each in self._hosts
            if each.has_joined or each.missed_store or each.launched_at < due
        }

    def _blame(self, host: _Host, problem: str) -> None:
        self._owner.fault(lost_link(host.node, problem))

    def close(self) -> None:
        self._scratch = memoryview(b"")
        with self._lock:
            for host in self._hosts:
                host.open = False
                host.channel.close()
