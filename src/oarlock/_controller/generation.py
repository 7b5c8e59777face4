"""The controller's side of one generation: starts it, watches it, and records its one ending.

Its loop reads every link, on a thread that all generations share (io_thread.py). That never
runs user code.
"""

from __future__ import annotations

import contextlib
import os
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any, NoReturn

import msgspec

from oarlock._compat.threads import holding
from oarlock._controller.commands.links import CommandLinks, lost_link
from oarlock._controller.commands.local_link import LocalLink
from oarlock._controller.commands.results import Results
from oarlock._controller.exhaustion import ending_for, naming_limits
from oarlock._controller.forks import close_in_children
from oarlock._controller.health import ControllerHealth
from oarlock._controller.io_thread import Tenant
from oarlock._controller.meters import PEAKS_S, Meter, showing
from oarlock._controller.output import Output
from oarlock._controller.placement.connectors import Connector, LocalConnector
from oarlock._controller.placement.placement import Placement
from oarlock._controller.placement.reservation import Reservation
from oarlock._controller.saved import known_hosts
from oarlock._health.rendezvous import wait_for_members
from oarlock._io import tls
from oarlock._io.byte_stream import SLICE_S, ByteStream, Watch, deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import unpack
from oarlock._io.handshake import Hello, PeerExhausted, dial, join_address, split_address
from oarlock._io.loop import Loop
from oarlock._native import Numbering, clear_event, set_event
from oarlock._os.latch import Latch
from oarlock._os.locks import interruptible
from oarlock._os.thread_pool import Pool
from oarlock._protocol.commands import Launch
from oarlock._protocol.health import STATUS, MemberStatus
from oarlock._protocol.spec import Member, Node, Spec
from oarlock._protocol.timing import (
    END_S,
    GRANT_S,
    KILL_AFTER_S,
    LINK_DOUBT_S,
    LINK_SILENCE_S,
    PING_S,
)
from oarlock._store.client import Store
from oarlock.errors import Cause, ChannelError, HostLost, OutOfResources, Refused, SessionClosed, SessionEnded

AIO_THREAD, PUSH_THREAD = _HANDING_ON = "oarlock-aio", "oarlock-push"
"""They hand their errors to a caller, who may have stopped waiting."""
_LAUNCHES = 8
"""Hosts that start at a time. More would only queue at the store, where each has but seconds to get in."""
_suppressing: ContextVar[bool] = ContextVar("oarlock_suppressing", default=False)


def ignoring_the_end(function: Callable[..., object], *arguments: object) -> None:
    """Suppresses `SessionEnded`, which the program has then yet to be told of."""
    token = _suppressing.set(True)
    try:
        function(*arguments)
    except SessionEnded:
        return
    finally:
        _suppressing.reset(token)


class _SessionStore(Store):
    """May hear of the end before the generation does, and then tells it."""

    def __init__(self, owner: Generation, secret: bytes) -> None:
        super().__init__(owner.spec.store, generation=owner.spec.generation, secret=secret, watch=owner.check)
        self._owner, self._timeout_s = owner, LINK_SILENCE_S
        self._store_ran_at = lambda: owner.health.lease.heard_at
        self._unanswered = owner.health.store_requests

    def _call(self, request: Any) -> Any:
        try:
            return super()._call(request)
        except SessionEnded as error:
            if os.getpid() != self._owner.pid:
                raise
            self._owner.fail(Cause.behind(error))


class Generation:
    def __init__(self, spec: Spec, placement: Placement) -> None:
        spec.direct = spec.transport == "auto" and isinstance(
            placement.reservations[0].connector, LocalConnector
        )
        spec.family = placement.family
        self.spec, self.secret, self._reservations = spec, placement.secret, list(placement.reservations)
        self.hosts = list(map(str, placement.hosts))
        """Every address that the session was given, used or not. Empty for a local session."""
        self.host_list = placement.host_list
        if self.host_list:
            known_hosts.add(self.host_list)
        self.results = Results(spec)
        self.meter = Meter(spec, self.results.failures.counts)
        for index, reservation in enumerate(self._reservations if self.hosts else ()):
            reservation.reading = partial(self.meter.frame, with_counts=not index)
        self.links = (LocalLink if spec.direct else CommandLinks)(self)
        self.cause: Cause | None = None
        """Written once. `Numbering.post` reads it natively, so it must stay a plain attribute."""
        self.end_seen, self.ended_at, self.pid = False, 0.0, os.getpid()
        self._callbacks: deque[Callable[[], object]] = deque()
        self._wake_lock = interruptible(threading.RLock())
        self._is_reading, self._is_waking = holding(self.results.lock), holding(self._wake_lock)
        self._outputs: dict[int, ByteStream] = {}
        self._cleanup = contextlib.ExitStack()
        self._causes: list[Cause] = []
        """The first is to be `cause`, once the store has been fenced."""
        self.loop_ident: int | None = None
        self.numberings: list[Numbering] = []
        self._metered = contextlib.ExitStack()
        self.loop: Loop = (tenant := Tenant(self._note_thread, self._end_loop))
        self._tenant, self._wake_fd = tenant, -1
        try:
            self.health: ControllerHealth = ControllerHealth(self.loop, spec, self._hear_verdict)
            self._wake_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
            self.soon(self._begin_loop)
            tenant.start(self._wake_fd, self._run_callbacks, partial(self.soon, bool))
        except Exception:  # After Ctrl-C the thread may be using them.
            self._close_loop()
            raise

    def start(self) -> tuple[Store, list[Member]]:
        """Launches every node, and blocks until all workers have joined."""
        spec = self.spec
        store_port = self._launch(spec.nodes[0], self._reservations[0])
        spec.store = join_address(split_address(spec.nodes[0].address)[0], store_port)
        self._connect_to_monitor()  # Before anything else, since the store has begun to wait for a heartbeat.
        with Pool(_LAUNCHES, "oarlock-launch") as pool:
            try:
                others = pool.map(self._start_node, spec.nodes[1:], self._reservations[1:])
                self._start_node(spec.nodes[0], self._reservations[0])
                list(others)
            except BaseException as error:
                self.leave(f"the controller gave up starting the session: {error!r}")
                raise
        self.output, self._outputs = Output(self._outputs, self._lose_output, self._printed), {}
        self._cleanup.callback(self.output.close, PING_S)
        self.soon(lambda: self.loop.every(PING_S, self.links.tick))
        tls.follow()
        store = _SessionStore(self, self.secret)
        self._cleanup.callback(store.close)
        self.members = wait_for_members(store)
        self.output.is_timed = True
        return store, self.members

    def _lose_output(self, rank: int, problem: str) -> None:
        self.fault(lost_link(self.spec.node_of(rank), problem))

    def _printed(self, rank: int) -> tuple[int, bool]:
        held, name = self._reservation_of(rank), self.spec.generation
        return held.printed_bytes.get(name, 0), name in held.printed_bytes and held.is_count_final

    def _bounded(self, what: str) -> Watch:
        return deadline(LINK_SILENCE_S, what, self.check)

    @property
    def slots(self) -> dict[Node, Reservation]:
        return dict(zip(self.spec.nodes, self._reservations, strict=False))

    def connector_of(self, rank: int) -> Connector:
        return self._reservation_of(rank).connector

    def _reservation_of(self, rank: int) -> Reservation:
        return self._reservations[self.spec.nodes.index(self.spec.node_of(rank))]

    def _start_node(self, node: Node, reservation: Reservation) -> None:
        if node.first:
            self._launch(node, reservation)
        with self._blaming(node):
            hello = Hello("output", self.spec.generation, node.first)
            # Under TLS this waits for the relay, and so for both of that one's dials to the store.
            watch = deadline(END_S, "starting", self.check)
            self._outputs[node.first] = reservation.connector.open(hello, watch)

    def _launch(self, node: Node, reservation: Reservation) -> int:
        watch, generation = self._bounded("starting"), self.spec.generation
        body = msgspec.msgpack.encode(Launch(reservation.name, self.spec))
        with self._blaming(node):
            stream = reservation.connector.open(Hello("launch", generation, node.first, body), watch)
            try:
                store_port = self.links.greet(stream, watch)
            except BaseException:
                stream.close()
                raise
            self.links.attach(node, Channel(stream))
        self.health.unlaunched.discard(node.first)
        return store_port

    @contextlib.contextmanager
    def _blaming(self, node: Node) -> Iterator[None]:
        try:
            yield
        except (ChannelError, Refused, PeerExhausted) as error:
            text = f"{node.host} could not start its workers: {error}"
            kind = OutOfResources if isinstance(error, PeerExhausted) else HostLost
            self.fail(Cause.of(kind, text, rank=node.first, host=node.host))

    def _dial_store(self, route: str) -> ByteStream:
        hello = Hello(route, self.spec.generation)
        try:
            return dial(self.spec.store, self.secret, hello, self._bounded("connecting"))[0]
        except (ChannelError, Refused) as error:
            self.fail(self.spec.store_lost(f"cannot be reached: {error}"))

    def _connect_to_monitor(self) -> None:
        self.health.start_heartbeat(self._dial_store("heartbeat"))
        stream, connected = close_in_children(self._dial_store("controller")), Latch()
        self.soon(lambda: self.health.connect(stream))
        self.soon(connected.set)
        connected.wait(LINK_SILENCE_S)

    def _begin_loop(self) -> None:
        self._metered.enter_context(showing(self.meter, lambda: (self.cause, self.ended_at)))
        self.loop.every(PEAKS_S, self.meter.tick)
        self.loop.every(PING_S, self._run_missed_callbacks)

    def _note_thread(self, ident: int | None) -> None:
        self.loop_ident = ident
        for numbering in self.numberings:
            numbering.barred = ident or 0

    def _end_loop(self, error: BaseException | None) -> None:
        if error:
            self.end(ending_for(error, "the controller could not go on", SessionEnded))
        self.health.disconnect()
        self._metered.close()

    def soon(self, action: Callable[[], object]) -> None:
        """Runs `action` on the loop's thread, unless the generation has been shut down."""
        with self._wake_lock:
            if self._wake_fd >= 0:
                self._callbacks.append(action)
                set_event(self._wake_fd)

    def _run_callbacks(self) -> None:
        clear_event(self._wake_fd)
        while self._callbacks:
            self._callbacks.popleft()()

    def _run_missed_callbacks(self) -> None:
        """`soon` may be interrupted before it wakes the loop, and `end` after it has fenced the store."""
        if self._callbacks:
            self._run_callbacks()
        if self._causes and not self.health.has_ended:
            self.loop.after(GRANT_S, self._finish_ending)

    def _finish_ending(self) -> None:
        self.end(self._causes[0])
        self.health.end(self._causes[0])

    def _hear_verdict(self, cause: Cause) -> None:
        if self._causes:  # Another thread waits for the fence, unless Ctrl-C has stopped it.
            return self.loop.after(GRANT_S, partial(self.end, cause))
        self.end(cause)

    def hear_ending(self, cause: Cause) -> None:
        """From a relay, which may only have lost the store. The monitor has precedence, if it answers."""
        if not self.health.is_connected:
            return self.end(cause)
        self.fault(cause)
        self.soon(lambda: self.loop.after(LINK_DOUBT_S + PING_S, lambda: self.end(cause)))

    def fault(self, cause: Cause) -> None:
        """Offers a cause to the monitor, whose verdict may be an earlier one."""
        if self.cause:
            return
        if self.health.is_connected:
            self.soon(lambda: self.health.fault(cause))
        else:  # A relay that could not start may be about to say why.
            self.soon(lambda: self.loop.after(PING_S, lambda: self.end(cause)))

    def fail(self, cause: Cause) -> NoReturn:
        """Ends the generation and raises the verdict, or what the lease gives if the store is lost."""
        self.check()
        self.fault(cause)
        # Neither can come while the caller is holding the loop up.
        overdue = time.monotonic() + (KILL_AFTER_S if self.is_interrupted() else END_S)
        while time.monotonic() < overdue:
            self.check()
            time.sleep(SLICE_S / 4)
        self.end(cause)
        self._raise()

    def leave(self, text: str, exit_grace_s: float = 0, exit_work_s: float = 0) -> None:
        cause = Cause.of(SessionClosed, text, exit_grace_s=exit_grace_s, exit_work_s=exit_work_s)
        self.end(cause)

    def end(self, cause: Cause) -> None:
        if self.cause:
            return
        self._causes.append(cause)
        self.health.fence_store()  # Not under the lock, for which other generations' replies would wait.
        with self.results.lock:
            if self.cause:
                return
            self.ended_at, self.cause = time.monotonic(), (cause := self._causes[0])
            self.results.end(cause)
        self.soon(lambda: self.health.end(cause))

    def check(self) -> None:
        if self.cause:
            self._raise()

    def is_interrupted(self) -> bool:
        """Whether the caller, a signal handler or a finalizer, has stopped work that any wait depends on."""
        return (
            self._is_reading()
            or self.links.is_writing()
            or self._is_waking()
            or threading.get_ident() == self.loop_ident
        )

    def refuse_if_forked(self) -> None:
        """A child shares its parent's links and counters, so whatever it sent would corrupt them."""
        if os.getpid() != self.pid:
            raise RuntimeError("a session cannot be used in a process forked from its controller")

    def _raise(self) -> NoReturn:
        assert self.cause
        self.note_raised()
        raise self.cause.error(self.spec.generation) from None

    def note_raised(self) -> None:
        """Before `SessionEnded` is raised. If the program will get it, `close` need not raise it again."""
        if self.cause and not _suppressing.get() and threading.current_thread().name not in _HANDING_ON:
            self.end_seen = True

    def status(self) -> list[MemberStatus]:
        """Only looks, so a connection that fails ends nothing. The lease judges the store."""
        watch = deadline(END_S + 2 * PING_S, "asking the store for a status", self.check)
        self.check()
        while True:
            try:
                with naming_limits():
                    return self._ask_status(watch)
            except (ChannelError, Refused) as error:
                time.sleep(SLICE_S)
                try:
                    watch()
                except ChannelError:
                    raise ChannelError(f"the store gave no status, though it lives: {error}") from None

    def _ask_status(self, watch: Watch) -> list[MemberStatus]:
        stream = dial(self.spec.store, self.secret, Hello("status", self.spec.generation), watch)[0]
        with contextlib.closing(Channel(stream)) as channel:
            status: list[MemberStatus] = unpack(channel.next(watch)[3], STATUS)
            # A reset leaves no port in TIME_WAIT, so a tight loop cannot use them all up.
            with socket.socket(fileno=os.dup(stream.read_fd)) as sock:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return status

    def disconnect(self) -> None:
        """Stops the loop, once it has passed the ending on, and closes the links that it read."""
        self.soon(self.loop.stop)
        self._tenant.join()
        self._close_loop()
        self.links.close()

    def _close_loop(self) -> None:
        with self._wake_lock:
            if self._wake_fd >= 0:
                os.close(self._wake_fd)
            self._wake_fd = -1
        self.loop.close()

    def clean_up(self) -> None:
        self.health.close()
        for stream in self._outputs.values():
            stream.close()
        self._cleanup.close()
