"""How commands reach a generation's hosts and replies come back: one stream to each relay."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Callable
from typing import Protocol

from oarlock.controller.ear import Ear
from oarlock.controller.liaison import SILENT, Liaison, lost_link
from oarlock.controller.ranks import Ranks
from oarlock.controller.results import Results
from oarlock.errors import Cause, ChannelError, LinkFailed, Refused, SessionEnded
from oarlock.membership.commands import FROM_RELAY, REPLY_CHUNK_BYTES, Ack
from oarlock.membership.messages import Ended, Part, Signs, Spec
from oarlock.membership.timing import LINK_SILENCE_S
from oarlock.wire.channel import Channel
from oarlock.wire.frames import MESSAGE, Frame, unpack
from oarlock.wire.locks import holding, interruptible
from oarlock.wire.loop import Loop
from oarlock.wire.streams import Inbound, Stream, Watch, read_frame
from oarlock.wire.values import allocate

_BATCH_S = 0.001
"""How long a command that nobody waits for may be held back to share a packet with later ones."""


class Owner(Protocol):
    """The generation, as its ports see it."""

    liaison: Liaison
    loop: Loop
    results: Results
    spec: Spec

    def soon(self, action: Callable[[], object]) -> None: ...
    def fault(self, cause: Cause) -> None: ...
    def end(self, cause: Cause) -> None: ...
    def hear_signs(self, signs: Signs) -> None: ...
    def hear_ending(self, cause: Cause) -> None: ...


def store_port_in(launched: bytes | memoryview) -> int:
    if (message := unpack(launched, FROM_RELAY)).refusal:
        raise Refused(message.refusal)
    return int(message.store_port)


class _Host:
    def __init__(self, part: Part, channel: Channel) -> None:
        self.part, self.channel = part, channel
        self.open = True
        self.posted_bytes = self.acknowledged_bytes = 0
        self.replied = False
        self.deaf_s = self.unheard_s = 0.0


class Ports:
    """Any thread may write and flush. Reading is left to `ear`, and the rest to the generation's loop."""

    def __init__(self, owner: Owner) -> None:
        self._owner = owner
        self.ear = Ear(owner.loop)
        self._hosts: list[_Host] = []
        self._scratch = allocate(REPLY_CHUNK_BYTES)
        self._pending: deque[bytes] = deque()
        self._lock = interruptible(threading.RLock())
        self.is_writing = holding(self._lock)
        self.write: Callable[[bytes], object] = self._pending.append
        self.expect: Callable[[int], object] = bool
        """Says that a command that is waited for will be written within so many nanoseconds."""
        self.batching = False
        """While true, the loop flushes on a timer, and writers need not."""

    @property
    def open(self) -> bool:
        return any(host.open for host in self._hosts)

    def greet(self, stream: Stream, watch: Watch) -> int:
        """Reads a new relay's first message, and returns the store's port."""
        return store_port_in(read_frame(Inbound(stream, limit_bytes=1 << 16), watch))

    def hurry(self, command: int, ranks: Ranks) -> bool:
        """Sends what is held back, for a caller who is about to wait for `command` on `ranks`.

        Returns whether it also watched for that, for a moment, and then read the replies.
        """
        self.flush()
        return False

    def watch(self, command: int) -> Frame | None:
        """Rank 0's offer, unmarshalled, if all finish `command` in a moment. Failures are heard first."""
        return None

    def attach(self, part: Part, channel: Channel) -> None:
        host = _Host(part, channel)
        self._hosts.append(host)
        self.ear.add(channel.stream.read_fd, lambda: self._read(host))

    def start_batching(self) -> None:
        self.batching = True
        self.flush()
        self._owner.soon(lambda: self._owner.loop.after(_BATCH_S, self._flush_batch))

    def _flush_batch(self) -> None:
        # Cleared first: a writer then either sees it clear and flushes, or has its frame seen here.
        self.batching = False
        if self._pending:
            self.batching = True
            self.flush()
            self._owner.loop.after(_BATCH_S, self._flush_batch)

    def flush(self) -> None:
        if (
            self.is_writing()
        ):  # A finalizer or a signal handler, whose frames must not overtake those in hand.
            return self._owner.soon(self.flush)
        with self._lock:
            try:
                take = self._pending.popleft
                if data := b"".join([take() for _ in range(len(self._pending))]):
                    for host in self._hosts:
                        self._post(host, data)
            except BaseException as error:
                # Such as Ctrl-C. Nobody knows how much was written, so nothing more may follow it.
                for host in self._hosts:
                    host.open = False
                self._owner.fault(Cause.of(LinkFailed, f"sending commands was interrupted by {error!r}"))
                raise

    def _post(self, host: _Host, data: bytes) -> None:
        try:
            was_clear = not host.channel.unsent
            host.posted_bytes += len(data)
            if host.open and not host.channel.post(data) and was_clear:
                loop, fd = self._owner.loop, host.channel.stream.write_fd
                self._owner.soon(lambda: loop.on_writable(fd, lambda: self._drain(host)))
        except ChannelError as error:
            self._blame(host, str(error))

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
        with self._owner.results.lock:
            try:
                self._take_in(host)
            except ChannelError as error:
                host.open = False
                self.ear.remove(host.channel.stream.read_fd)
                self._blame(host, str(error))
            except BaseException as error:
                # Under the lock, so that no acknowledgement is read after an error that was dropped here.
                self._owner.end(Cause.of(SessionEnded, f"the controller could not read replies: {error!r}"))
                raise

    def _take_in(self, host: _Host) -> None:
        results, before = self._owner.results, host.channel.received_bytes
        frames = host.channel.receive(self._scratch)
        for frame in frames:
            if frame[0] != MESSAGE:
                results.hear(frame)
            elif isinstance(message := unpack(frame[3], FROM_RELAY), Ack):
                results.acknowledge(host.part.first, message.done)
                if message.received_bytes > host.acknowledged_bytes:
                    host.acknowledged_bytes, host.deaf_s = message.received_bytes, 0
            elif isinstance(message, Signs):
                self._owner.hear_signs(message)
            elif isinstance(message, Ended):
                self._owner.hear_ending(message.cause)
        if host.channel.received_bytes > before:
            host.unheard_s = 0
            # Acknowledgements that queue behind replies are old, and say nothing of the way down.
            host.replied |= not frames or any(frame[0] != MESSAGE for frame in frames)

    def tick(self, elapsed_s: float) -> None:
        """Notices a link that has gone silent in either direction."""
        self.ear.catch_up()
        for host in self._hosts:
            host.unheard_s += elapsed_s
            if host.acknowledged_bytes < host.posted_bytes and not host.replied:
                host.deaf_s += elapsed_s
            host.replied = False
            silent_s = max(host.unheard_s, host.deaf_s)
            self._owner.liaison.doubt(lost_link(host.part, SILENT), silent_s)
            if silent_s >= LINK_SILENCE_S:
                self._blame(host, SILENT)

    def _blame(self, host: _Host, problem: str) -> None:
        self._owner.fault(lost_link(host.part, problem))

    def close(self) -> None:
        self.ear.close()
        self._scratch = memoryview(b"")
        with self._lock:
            for host in self._hosts:
                host.open = False
                host.channel.close()
