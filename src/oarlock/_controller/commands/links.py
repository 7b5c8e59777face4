"""How commands reach a generation's hosts and replies come back: one link to each relay.

All streams share the links. A batch is one stream's commands, behind a header that says whose they are.

Commands that nobody waits for are held back, since each batch wakes every relay and worker. A flush is one
native step, so Ctrl-C cannot cut it short.
"""

from __future__ import annotations

import contextlib
import operator
import os
import threading
from collections.abc import Callable
from functools import partial
from time import monotonic
from typing import Protocol

from oarlock._compat.threads import holding
from oarlock._controller.commands import parcels
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.results import Results
from oarlock._controller.exhaustion import ending_for
from oarlock._controller.health import ControllerHealth
from oarlock._io.byte_stream import ByteStream, Inbound, Watch, broken, read_frame
from oarlock._io.channel import Channel
from oarlock._io.frames import MAX_PAYLOAD_BYTES, MESSAGE, Frame, encode, hangup, unpack
from oarlock._io.handshake import PeerExhausted
from oarlock._io.loop import Loop
from oarlock._native import BatchWriter, LinkReader, Tls, open_timer, set_timer
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock._protocol.commands import (
    ACK,
    FREE,
    FROM_RELAY,
    IS_CROWDED,
    IS_RECEIVING,
    RECEIPT,
    SEND,
    TURN_BYTES,
)
from oarlock._protocol.health import Ended
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import LINK_SILENCE_S, PING_S, SUSPECT_S, RunningClock, now_s
from oarlock.errors import (
    Cause,
    ChannelError,
    LinkFailed,
    Refused,
    ResourceExhausted,
    SessionEnded,
    StoreLost,
)

_BATCH_NS, _CROWDED_BATCH_NS = 1_000_000, 5_000_000
"""How long a command that nobody waits for may be held back to share a packet with later ones."""
_BEHIND_A_FETCH_S = 0.025
"""The same for plain sends that could not start anyway, since a result from all workers is due before them.
A batch would only wake each relay, which takes a core from the workers in the middle of a step."""
_kind_of, _PLAIN_KINDS = operator.itemgetter(slice(3, 4)), {bytes([SEND]), bytes([FREE])}
_FOLLOWED_WITHIN_S = 0.0003
"""A lone command leaves at once, unless the last was followed so soon by a flush of more, as by a fetch."""
_WRITES_ALONE, _MOST_WRITERS = 4, 8
"""After so many large batches, threads start that write each to several hosts at once."""
_LONE_RECEIPT_BYTES = 16 << 20
"""A session's only stream waits for no receipt, so one just lets the relay forget what it has sent."""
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


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def lost_link(node: Node, problem: str) -> Cause:
    text = f"the controller lost its link with {node.host}: {problem}"
    return Cause.of(LinkFailed, text, rank=node.first, host=node.host)


class _Host:
    def __init__(self, node: Node, channel: Channel, health: ControllerHealth) -> None:
        self.node, self.channel, self.open = node, channel, True
        self.reader, self.is_crowded = LinkReader(MAX_PAYLOAD_BYTES), False
        self.is_draining = False
        """Whether the loop writes its unsent bytes as the link takes them."""
        self.launched_at, self.has_joined = now_s(), False
        """A relay acknowledges nothing until it has reached the store."""
        self.missed_store: Cause | None = None
        self.acknowledged_bytes = self.receipted_bytes = 0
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
        self._outlets: tuple[tuple[int, Tls | None, bytearray], ...] = ()
        """Of the open hosts, for the writer."""
        self._pending: dict[int, list[bytes]] = {}
        """By stream. Replaced, and never changed."""
        self._writer = BatchWriter()
        self._helpers: list[threading.Thread] = []
        self._receipt_bytes = _LONE_RECEIPT_BYTES
        self._lock = interruptible(threading.RLock())
        self.is_writing = holding(self._lock)
        self._timer_fd, self._batch_ns = -1, _BATCH_NS
        self._written_at_s = self._follow_by_s = 0.0
        """The second is zero unless no flush has come since the last lone command."""
        self._was_followed, self._lone_frames = False, 0
        self._clock = RunningClock(now_s())
        self.is_any_silent = False
        self.batching = False
        """While true, the loop flushes on a timer, and writers need not."""

    def greet(self, stream: ByteStream, watch: Watch) -> int:
        """Reads a new relay's first message, and returns the store's port."""
        if self._timer_fd < 0:
            self._timer_fd = self._writer.timer = open_timer()
            self._listen(self._timer_fd, self._end_batch)
        return store_port_in(read_frame(Inbound(stream, limit_bytes=1 << 16), watch))

    def open_stream(self, index: int) -> Callable[[bytes], object]:
        """Returns the native function that takes the stream's frames."""
        if index:
            self._receipt_bytes = TURN_BYTES
        self._announce(index)
        return self._pending[index].append

    def _announce(self, stream: int) -> None:
        """By an empty batch."""
        self._pending = {**self._pending, stream: [b""]}
        self._write()

    def hurry(self, command: int, ranks: Ranks) -> None:
        """Sends what is held back, for a caller who is about to wait for `command` on `ranks`."""
        self.flush()

    def attach(self, node: Node, channel: Channel) -> None:
        host = _Host(node, channel, self._owner.health)
        with self._lock:
            self._hosts.append(host)
            self._list_outlets()
        self._owner.soon(lambda: self._owner.health.link_meter.add(node.first, channel.stream))
        self._listen(channel.stream.read_fd, partial(self._read, host))

    def _list_outlets(self) -> None:
        channels = [host.channel for host in self._hosts if host.open]
        self._outlets = tuple((each.stream.write_fd, each.stream.tls, each.unsent) for each in channels)

    def _listen(self, fd: int, reader: Callable[[], object]) -> None:
        self._owner.soon(lambda: self._owner.loop.on_readable(fd, reader))

    def start_batching(self) -> None:
        """After a lone command."""
        try:
            self.batching = True
            set_timer(self._timer_fd, self._batch_ns)
        except BaseException:  # Such as Ctrl-C, after which there may be no timer.
            self.batching = False
            raise
        if self._follow_by_s or not self._was_followed:
            self._was_followed = False
            self._write()
        self._lone_frames, self._follow_by_s = self._count_pending(), monotonic() + _FOLLOWED_WITHIN_S

    def _count_pending(self) -> int:
        return sum(map(len, self._pending.values()))

    def _stop_batching(self) -> None:
        """Look at what is pending afterwards. A writer then either starts again, or has its frame seen."""
        try:
            set_timer(self._timer_fd, 0)
        finally:
            self.batching = False

    def _end_batch(self) -> None:
        if not any(self._pending.values()):
            self._stop_batching()
            if not (any(self._pending.values()) or self._writer.is_stuck):
                return
        self.batching = True
        set_timer(self._timer_fd, self._batch_ns)
        if monotonic() > self._written_at_s + _BEHIND_A_FETCH_S or not self._is_all_behind_fetches():
            self._write()

    def _is_all_behind_fetches(self) -> bool:
        with (results := self._owner.results).lock:
            for stream, frames in self._pending.items():
                if frames and not (
                    results.is_fetching_from_all(stream) and _PLAIN_KINDS.issuperset(map(_kind_of, frames))
                ):
                    return False
        return True

    def flush(self) -> None:
        if follow_by_s := self._follow_by_s:
            self._follow_by_s = 0.0
            if monotonic() > follow_by_s:
                self._was_followed = False
            else:
                self._was_followed = self._was_followed or self._count_pending() > self._lone_frames
                self._stop_batching()
        self._write()

    def _write(self) -> None:
        if self.is_writing():  # A finalizer or a signal handler.
            return self._owner.soon(self._write)
        with self._lock:
            try:
                if self._writer.write(self._pending, self._outlets):
                    self._write_unsent()
                self._written_at_s = monotonic()
            except MemoryError as error:
                self._outlets = ()
                for host in self._hosts:
                    host.open = False
                self._owner.fault(ending_for(error, "the controller could not send commands", LinkFailed))
            except BaseException:
                self._owner.soon(self._go_on)
                raise

    def _write_unsent(self) -> None:
        for host in self._hosts:
            if not self._flush_host(host) and not host.is_draining:
                self._owner.soon(self._go_on)

    def _flush_host(self, host: _Host) -> bool:
        """Returns whether there is nothing more to write."""
        try:
            return not host.open or host.channel.flush()
        except ChannelError as error:
            self._blame(host, str(error))
            host.channel.unsent.clear()
            return True

    def _go_on(self) -> None:
        """Does whatever a writer has left undone."""
        self._write()
        for host in self._hosts:
            if host.open and host.channel.unsent:
                self._drain_when_writable(host)

    def _drain_when_writable(self, host: _Host) -> None:
        host.is_draining = True
        self._owner.loop.on_writable(host.channel.stream.write_fd, lambda: self._drain(host))

    def _drain(self, host: _Host) -> None:
        with self._lock:
            if self._flush_host(host):
                host.is_draining = False
                self._owner.loop.on_writable(host.channel.stream.write_fd, None)

    def _read(self, host: _Host) -> None:
        reader, stream = host.reader, host.channel.stream
        before = reader.received_bytes
        try:
            try:  # Outside the lock, or callers would hardly ever get it while a large value is arriving.
                frames = reader.receive(stream.read_fd, stream.tls)
            except OSError as error:
                raise broken(error) from None
            if frames is None:
                raise hangup(reader.partial_bytes)
            if reader.received_bytes >= host.receipted_bytes + self._receipt_bytes:
                self._send_receipt(host)
            with self._owner.results.lock:
                self._take_in(host, frames, reader.received_bytes > before)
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
        with self._lock:
            host.open = False
            self._list_outlets()
        self._owner.loop.on_readable(host.channel.stream.read_fd, None)

    def _take_in(self, host: _Host, frames: list[Frame], has_bytes: bool) -> None:
        # Acknowledgements that queue behind replies are old, and say nothing of the way down.
        results, is_heard = self._owner.results, not frames
        for frame in frames:
            if (kind := frame[0]) == ACK:
                _, flags, received_bytes, payload = frame
                results.hear_ack(payload, host.node.first, host.node.count)
                host.has_joined, host.is_crowded = True, flags & IS_CROWDED != 0
                if received_bytes > host.acknowledged_bytes or flags & IS_RECEIVING:
                    host.acknowledged_bytes, is_heard = received_bytes, True
            elif kind != MESSAGE:
                results.hear(frame)
                is_heard = True
            elif isinstance(message := unpack(frame[3], FROM_RELAY), Ended):
                self._hear_ending(host, message.cause)
        if has_bytes or host.channel.stream.tls:  # Part of a TLS record counts as no bytes.
            host.owes_bytes.renew()
            if is_heard:
                host.owes_ack.renew()
            if is_heard or host.reader.partial_bytes:  # A reply may have begun.
                host.owes_ack_of_written.stop()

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
        host.receipted_bytes = host.reader.received_bytes
        with self._lock, contextlib.suppress(ChannelError):
            if self._writer.take_back():
                self._write_unsent()
            if host.open and not host.channel.post(encode(RECEIPT, 0, host.receipted_bytes, b"")):
                self._drain_when_writable(host)

    def tick(self) -> None:
        """Due at every ping, once all hosts have started. Lets the monitor notice a silent link."""
        self._go_on()
        parcels.start_if_wanted()
        self._batch_ns = _CROWDED_BATCH_NS if any(host.is_crowded for host in self._hosts) else _BATCH_NS
        if self._writer.shared_writes > _WRITES_ALONE:
            self._add_helper()
        posted_bytes = self._writer.posted_bytes
        for host in self._hosts:
            host.owes_bytes.start()
            if host.acknowledged_bytes < posted_bytes:
                host.owes_ack.start()
            else:
                host.owes_ack.stop()
            if host.acknowledged_bytes < posted_bytes - len(host.channel.unsent):
                host.owes_ack_of_written.start()
        self._clock.tick(now_s())
        self._owner.loop.after(0, self._look_for_silence)  # Once whatever had come by then has been read.

    def _add_helper(self) -> None:
        """Each link has its own key, so a large batch costs as much again for each host."""
        if len(self._helpers) + 1 < min(len(self._outlets), _MOST_WRITERS, _cores()):
            with contextlib.suppress(ResourceExhausted):
                self._helpers.append(start_thread("oarlock-write", self._writer.help))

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
        self._writer.dismiss()
        for helper in self._helpers:
            helper.join()
        parcels.stop()
        with self._lock:
            with contextlib.suppress(MemoryError):
                self._writer.take_back()
            self._outlets, timer_fd, self._timer_fd = (), self._timer_fd, -1
            self._writer.timer = -1
            if timer_fd >= 0:
                os.close(timer_fd)
            for host in self._hosts:
                host.open, host.reader = False, LinkReader(0)
                host.channel.close()
