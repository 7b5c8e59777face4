"""The controller's part in failure detection: its heartbeat, its lease, and what it is owed.

The controller times nothing but the store's silence. It reports what it waits for, and the monitor judges.
"""

from __future__ import annotations

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Self

from oarlock import _native
from oarlock._health.causes import unanswered
from oarlock._health.lease import LeaseHolder, fence_at
from oarlock._health.link_meter import LinkMeter
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.loop import Connection, Loop
from oarlock._os.silence import Clock, Silence, clock_of
from oarlock._os.threads import start_thread
from oarlock._protocol.health import FROM_MONITOR, ControllerReport, Ended, Fault, FullQueue, Lease, Push
from oarlock._protocol.pace import Pace
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import GRANT_S, PING_S, now_ns, now_s
from oarlock._store.unanswered import Unanswered
from oarlock.errors import Cause, ResourceExhausted

_REPORTS, _SENT_NS = range(2)
"""The words that the heartbeat's thread shares."""


class Expectation:
    """Bytes that a link owes. If it runs for `LINK_SILENCE_S` unrenewed, the generation ends with `cause`.

    Any thread may use it. As a context manager, it runs for the block.
    """

    __slots__ = (
        "_clock",
        "_known_since",
        "_polled_s",
        "_running",
        "_silence",
        "cause",
        "excused_ns",
        "is_dial",
        "is_polled",
        "is_streamed",
        "ranks",
        "since_ns",
    )

    def __init__(self, running: set[Expectation], clock: Clock, cause: Cause, ranks: Iterable[int]) -> None:
        self._running, self._clock, self.cause, self.ranks = running, clock, cause, ranks
        self.since_ns = self.excused_ns = 0
        self._silence = Silence(0, 0, 0)
        self._known_since: float | None = None
        self._polled_s = 0.0, 0.0
        """From its first look to its last but one."""
        self.is_dial = False
        """Whether it waits for the agent of `ranks` to admit a connection."""
        self.is_polled = False
        """Whether a thread waits on the link and calls `look`. Time in which that is held is excused."""
        self.is_streamed = False
        """Whether the far end needs nothing more to send to the loop. That polls between any two reports."""

    def start(self) -> None:
        """Does nothing if it is running already."""
        if self not in self._running:
            self.renew()
            self._running.add(self)

    def renew(self) -> None:
        if self.is_polled:
            now, beats = self._clock()
            self._silence, self._known_since = Silence(now, now, beats), None
        self.excused_ns, self.since_ns, self._polled_s = 0, now_ns(), (0.0, 0.0)

    def look(self) -> None:
        """After a poll that found nothing. So the link was silent in the holds between earlier looks too.

        A dial has steps that renew nothing, so there it proves nothing.
        """
        now, beats = self._clock()
        silence = self._silence if self.is_polled else Silence(self.since_ns / 1e9, now, beats)
        self._silence = silence._replace(since=self._known_since or silence.since).look(now, beats)
        self.is_polled = True
        if not self.is_dial:
            self._polled_s = (self._polled_s[0], silence.looked_at) if self._known_since else (now, now)
            self._known_since = self._known_since or self._silence.since

    def owed_since_ns(self, most_excused_s: float) -> int:
        now, beats = self._clock()
        owed_ns = self._silence.owed_since(now, beats) * 1e9 if self.is_polled else self.since_ns
        return int(min(owed_ns + self.excused_ns, self.since_ns + most_excused_s * 1e9, now * 1e9))

    def proven_ns(self, last_report_ns: int) -> tuple[int, int]:
        """From when until when polls have found the link silent, less what its worker is excused."""
        if self.is_streamed:
            return self.since_ns, last_report_ns
        start_s, end_s = self._polled_s
        return int(start_s * 1e9) + self.excused_ns, int(end_s * 1e9)

    def stop(self) -> None:
        self._running.discard(self)

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


class ControllerHealth:
    """`on_end` gets the verdict. Methods run on `loop` unless they say otherwise."""

    def __init__(self, loop: Loop, spec: Spec, on_end: Callable[[Cause], None]) -> None:
        self._loop, self._spec, self._on_end = loop, spec, on_end
        self._holder = LeaseHolder(spec, now_s())
        self._monitor: Connection | None = None
        self._heartbeat: tuple[socket.socket, threading.Thread] | None = None
        self._words = memoryview(bytearray(32)).cast("q")
        self._clock = clock_of(self._words, _REPORTS)
        """Reports stand for heartbeats here. The monitor itself excuses a GIL that holds those up."""
        self._expectations: set[Expectation] = set()
        self._blocked: dict[object, Callable[[], FullQueue]] = {}
        self._pushed_ns: dict[tuple[int, frozenset[int]], int] = {}
        self._renewal = self.expect(spec.store_lost("is frozen or cut off"))
        self._renewal.is_streamed = True
        self.unlaunched = {node.first for node in spec.nodes[1:]}
        """The first ranks of the hosts that owe no report yet. Any thread may remove one."""
        self._ticked_ns, self._leases_end_at = now_ns(), float("inf")
        self.issued: Callable[[], list[int]] = list
        """Gives the last command number of each stream."""
        self.given: Callable[[], list[list[int]]] = list
        self.store_requests = Unanswered(self._clock)
        """Those of `session.store`. Any thread may use it."""
        self.link_meter, self.pace = LinkMeter(now_s()), Pace()
        self.has_ended = False
        self.is_suspect = False
        """Whether the store, a host or a worker is silent, so that the generation may soon end."""

    @property
    def is_connected(self) -> bool:
        return self._monitor is not None

    @property
    def lease(self) -> Lease:
        return self._holder.lease

    @property
    def unjudged_s(self) -> float:
        """For how long a fault may have gone unseen by the monitor. Any pause lengthens it."""
        return 0 if self._holder.cause else (now_ns() - self.lease.judged_ns) / 1e9

    def expect(self, cause: Cause, ranks: Iterable[int] = ()) -> Expectation:
        """For any thread. Time in which any of `ranks` holds its GIL is excused, within limits."""
        return Expectation(self._expectations, self._clock, cause, ranks)

    @contextlib.contextmanager
    def blocked(
        self, stream: int, ranks: Callable[[], list[int]], is_blocking: bool = True
    ) -> Iterator[None]:
        """For any thread, while it waits for room in a window. `ranks` gives those with full queues.

        Without `is_blocking`, it says only that they have a backlog of their own.
        """
        since_ns = now_ns()
        self._blocked[key := object()] = lambda: FullQueue(stream, ranks(), since_ns, is_blocking)
        try:
            yield
        finally:
            del self._blocked[key]

    def note_push(self, stream: int, ranks: frozenset[int]) -> None:
        """For any thread, whenever a value moves that a coming command for `ranks` needs."""
        self._pushed_ns[stream, ranks] = now_ns()

    def start_heartbeat(self, stream: ByteStream) -> None:
        """For the thread that starts the generation."""
        sock = socket.socket(fileno=stream.read_fd)
        arguments = sock.fileno(), stream.tls, self._words, int(PING_S * 1000)
        try:
            self._heartbeat = sock, start_thread("oarlock-heartbeat", _native.ping, *arguments)
        except ResourceExhausted:
            sock.close()
            raise

    def connect(self, stream: ByteStream) -> None:
        self._holder = holder = LeaseHolder(self._spec, now_s())
        self._monitor = Connection(
            self._loop,
            Channel(stream),
            self._hear_monitor,
            lambda _: self._on_end(holder.lose_store(now_s())),
        )
        self._renewal.start()
        self._loop.every(PING_S, self._tick)
        # As often as the monitor, so that a silent store is suspected as soon as a silent host. The loop has
        # just read its input then. But the GIL may have been taken since, so it must do so again.
        self._loop.every(PING_S / 2, lambda: self._loop.after(0, partial(self._judge, now_s())))

    def fault(self, cause: Cause) -> None:
        """Offers the monitor a cause. Its verdict may be an earlier one."""
        if self._monitor:
            self._monitor.post(pack(Fault(cause)))

    def end(self, cause: Cause) -> None:
        """Tells the monitor. If that does not get through, the lack of heartbeats stops the workers."""
        if self._monitor and not self.has_ended:
            self._monitor.post(pack(Ended(cause)))
        self.has_ended = True
        self._holder.end(cause)
        self._stop_heartbeat()

    def fence_store(self) -> None:
        """For any thread. Returns once the store can answer no new request, which takes up to `GRANT_S`.

        Heartbeats go on until `end`. If that came late, the workers would otherwise take a close for a fault.
        """
        left_s = _native.stop_granting(self._words) / 1e9 + GRANT_S - now_s()
        if left_s > 0 and self._leases_end_at == float("inf"):  # Otherwise the store has given the verdict.
            time.sleep(left_s)

    def _stop_heartbeat(self) -> None:
        if heartbeat := self._heartbeat:
            with contextlib.suppress(OSError, ValueError, OverflowError):  # It may have just been closed.
                _native.shut_down(heartbeat[0].fileno())

    def _hear_monitor(self, frames: list[Frame]) -> None:
        leases = 0
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_MONITOR), Ended):
                self._leases_end_at = now_s() + message.running_s
                self._on_end(message.cause)
            elif isinstance(message, Pace):
                self.pace = message
            else:
                leases += 1
                self._holder.renew(message, now_s())
                self._renewal.renew()
        if not self._holder.lease.is_silent:
            self.is_suspect = False
        elif leases == 1:  # More are a backlog, from a time when this process could not read.
            self.is_suspect = True

    def _tick(self) -> None:
        assert self._monitor
        if self._holder.cause:
            return
        self.link_meter.sample(now_s())
        self._monitor.post(pack(self._report()))
        # Only now, or a thread that took the GIL here would keep heartbeats from counting.
        self._words[_REPORTS] += 1

    def _judge(self, now: float) -> None:
        if cause := self._holder.tick(now):
            self._on_end(cause)
        self.is_suspect = self._holder.is_suspect

    def _report(self) -> ControllerReport:
        now, running = now_ns(), list(self._expectations)
        last_ns, self._ticked_ns = self._ticked_ns, now
        if gil_holders := self._holder.lease.gil_holders:
            for each in running:
                if gil_holders.intersection(each.ranks):
                    each.excused_ns = min(each.excused_ns + now - last_ns, now - each.since_ns)
        links = [(each.cause, each.owed_since_ns(self._spec.command_timeout_s)) for each in running]
        proven = [(each.cause, *each.proven_ns(last_ns)) for each in running]
        if request := self.store_requests.longest():
            cause = unanswered(self._spec, "the controller")
            links.append((cause, int(request.owed_since(*self._clock()) * 1e9)))
            start, end = self.store_requests.proven()
            proven.append((cause, int(start * 1e9), int(end * 1e9)))
        queues = [describe() for describe in list(self._blocked.values())]
        dials = [(rank, each.since_ns) for each in running if each.is_dial for rank in each.ranks]
        oldest, longest = (
            min(links, key=lambda link: link[1]),
            max(proven, key=lambda link: link[2] - link[1]),
        )
        pushes = [Push(*key, self._pushed_ns.pop(key)) for key in self._pushed_ns.copy()]
        unlaunched, flows = list(self.unlaunched), self.link_meter.flows
        return ControllerReport(
            now, self.issued(), queues, oldest, dials, longest, unlaunched, pushes, self.given(), flows
        )

    def disconnect(self) -> None:
        if self._monitor:
            self._monitor.close()

    def close(self) -> None:
        """For any thread, once the loop has stopped."""
        self._stop_heartbeat()
        if heartbeat := self._heartbeat:
            self._heartbeat = None
            heartbeat[1].join()
            heartbeat[0].close()

    def await_fence(self) -> None:
        """After `close`, blocks until no worker can start a command, even on a host that nobody can reach."""
        time.sleep(max(min(fence_at(self._words[_SENT_NS] / 1e9), self._leases_end_at) - now_s(), 0))
