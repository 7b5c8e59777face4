"""The controller's life-support for one generation: starts it, watches it, and records its one ending.

A thread runs the loop that reads every link. It never runs user code, and never blocks.
"""

from __future__ import annotations

import contextlib
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any, NoReturn

import msgspec

from oarlock import _native
from oarlock.controller.direct import DirectPort
from oarlock.controller.doors import Door, MailDoor
from oarlock.controller.lease import Lease
from oarlock.controller.liaison import Liaison
from oarlock.controller.output import Output
from oarlock.controller.placement import Placement
from oarlock.controller.ports import Ports
from oarlock.controller.results import Results
from oarlock.errors import Cause, ChannelError, HostLost, Refused, SessionClosed, SessionEnded, StoreLost
from oarlock.membership.commands import Launch
from oarlock.membership.join import wait_for_members
from oarlock.membership.messages import (
    FROM_MONITOR,
    STATUS,
    Ended,
    Fault,
    Member,
    MemberStatus,
    Part,
    Signs,
    Spec,
)
from oarlock.membership.timing import (
    KILL_AFTER_S,
    LINK_DOUBT_S,
    LINK_SILENCE_S,
    PING_S,
    STORE_SILENCE_S,
    now_s,
)
from oarlock.store.client import Store
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, pack, unpack
from oarlock.wire.handshake import Hello, dial, join_address, split_address
from oarlock.wire.locks import holding, interruptible
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.streams import SLICE_S, Stream, Watch, deadline
from oarlock.wire.threads import Pool


class _SessionStore(Store):
    """May hear of the end before the generation does, and then tells it."""

    def __init__(self, owner: Generation, secret: bytes) -> None:
        super().__init__(owner.spec.store, generation=owner.spec.generation, secret=secret, watch=owner.check)
        self._owner = owner

    def _call(self, request: Any) -> Any:
        try:
            return super()._call(request)
        except SessionEnded as error:
            self._owner.fail(Cause.behind(error))


class Generation:
    def __init__(self, spec: Spec, placement: Placement) -> None:
        spec.direct = spec.transport == "auto" and isinstance(placement.leases[0].door, MailDoor)
        self.spec, self._secret, self._leases = spec, placement.secret, list(placement.leases)
        self.loop, self.results = Loop(), Results(spec)
        self.ports = (DirectPort if spec.direct else Ports)(self)
        self.cause: Cause | None = None
        self.end_seen, self.pid = False, os.getpid()
        self.stalled_ranks = frozenset[int]()
        """Workers whose GIL is held."""
        self.on_end: list[Callable[[], object]] = []
        self._chores: deque[Callable[[], object]] = deque()
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._bell_lock = interruptible(threading.RLock())
        self._is_reading, self._is_ringing = holding(self.results.lock), holding(self._bell_lock)
        self._monitor: Connection | None = None
        self.liaison = Liaison(self.tell_monitor)
        self._ticked_at = now_s()
        self._outputs: list[Stream] = []
        self._cleanup = contextlib.ExitStack()
        self.loop.on_readable(self._bell, self._do_chores)
        self._thread = threading.Thread(target=self._run, name="oarlock-io", daemon=True)
        self._thread.start()
        self.loop_ident = self._thread.ident

    def start(self) -> tuple[Store, list[Member]]:
        """Launches every part, and blocks until all workers have joined."""
        spec = self.spec
        store_port = self._launch(spec.parts[0], self._leases[0])
        spec.store = join_address(split_address(spec.parts[0].address)[0], store_port)
        self._attend_monitor()
        for lease in self._leases:
            lease.door.on_knock = self.tell_monitor
        with Pool(32, "oarlock-launch") as pool:
            try:
                list(pool.map(self._launch, spec.parts[1:], self._leases[1:]))
            except BaseException as error:
                self.leave(f"the controller gave up starting the session: {error!r}")
                raise
        self.liaison.attach(self._outputs)
        self._output, self._outputs = Output(self._outputs), []
        self._cleanup.callback(self._output.close, PING_S)
        self.soon(lambda: self.loop.every(PING_S, self._tick_ports))
        store = _SessionStore(self, self._secret)
        self._cleanup.callback(store.close)
        return store, wait_for_members(store)

    def _bounded(self, what: str) -> Watch:
        return deadline(LINK_SILENCE_S, what, self.check)

    def door_of(self, rank: int) -> Door:
        return self._leases[self.spec.parts.index(self.spec.part_of(rank))].door

    def _launch(self, part: Part, lease: Lease) -> int:
        watch, generation = self._bounded("starting"), self.spec.generation
        body = msgspec.msgpack.encode(Launch(lease.name, self.spec))
        try:
            stream = lease.door.open(Hello("launch", generation, part.first, body), watch)
            try:
                store_port = self.ports.greet(stream, watch)
                self._outputs.append(lease.door.open(Hello("output", generation, part.first), watch))
            except BaseException:
                stream.close()
                raise
        except (ChannelError, Refused) as error:
            text = f"{part.host} could not start its workers: {error}"
            self.fail(Cause.of(HostLost, text, rank=part.first, host=part.host))
        self.ports.attach(part, Channel(stream))
        return store_port

    def _dial_store(self, route: str) -> Stream:
        hello = Hello(route, self.spec.generation)
        try:
            return dial(self.spec.store, self._secret, hello, self._bounded("connecting"))[0]
        except (ChannelError, Refused) as error:
            self.fail(self.spec.store_lost(f"cannot be reached: {error}"))

    def _attend_monitor(self) -> None:
        heartbeat = socket.socket(fileno=self._dial_store("heartbeat").read_fd)
        arguments = heartbeat.fileno(), pack(None), int(PING_S * 1000)
        thread = threading.Thread(target=_native.ping, args=arguments, name="oarlock-heartbeat", daemon=True)
        thread.start()

        def stop_heartbeat() -> None:
            with heartbeat:
                with contextlib.suppress(OSError):
                    heartbeat.shutdown(socket.SHUT_RDWR)
                thread.join()

        self._cleanup.callback(stop_heartbeat)
        channel, attached = Channel(self._dial_store("controller")), threading.Event()

        def attach() -> None:
            lost = self.spec.store_lost("has died or been disconnected")
            self._monitor = Connection(self.loop, channel, self._hear_monitor, lambda _: self.end(lost))
            self.liaison.deputy.serve(self.loop, self.end)
            self.loop.every(PING_S, self._tick_store)
            attached.set()

        self.soon(attach)
        attached.wait(LINK_SILENCE_S)

    def _run(self) -> None:
        try:
            self.loop.run()
        except BaseException as error:
            self.end(Cause.of(SessionEnded, f"the controller could not go on: {error!r}"))
            raise
        finally:
            if self._monitor:
                self._monitor.close()

    def soon(self, action: Callable[[], object]) -> None:
        """Runs `action` on the loop's thread, unless the generation has been shut down."""
        with self._bell_lock:
            if self._bell >= 0:
                self._chores.append(action)
                os.eventfd_write(self._bell, 1)

    def _do_chores(self) -> None:
        os.eventfd_read(self._bell)
        while self._chores:
            self._chores.popleft()()

    def _hear_monitor(self, frames: list[Frame]) -> None:
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_MONITOR), Ended):
                self.liaison.close()
                self.end(message.cause)
            else:
                self.stalled_ranks = message.stalled_ranks
                self.liaison.hear_monitor(message.forecasts)

    def hear_signs(self, signs: Signs) -> None:
        if self.liaison.deputy.forecasts:
            self.soon(lambda: self.liaison.hear_signs(signs))

    def hear_ending(self, cause: Cause) -> None:
        """From a relay, which may only have lost the store or kept a forecast. The monitor has precedence."""
        deputy, is_cut_off = self.liaison.deputy, cause.kind == StoreLost.__name__
        if deputy.is_alone or not (is_cut_off or deputy.forecasts):
            self.end(cause)
            return
        if not is_cut_off:
            self.fault(cause)
        self.soon(lambda: self.loop.after(LINK_DOUBT_S + PING_S, lambda: self.end(cause)))

    def _tick_store(self) -> None:
        if self.liaison.deputy.silent_s >= STORE_SILENCE_S:
            self.end(self.spec.store_lost("is frozen or cut off"))

    def _tick_ports(self) -> None:
        # Time in which this thread could not run, as when the GIL is held, counts against nobody.
        last_s, self._ticked_at = self._ticked_at, now_s()
        self.ports.tick(min(self._ticked_at - last_s, 2 * PING_S))
        self.liaison.tick()

    def tell_monitor(self, message: object) -> None:
        self.soon(lambda: self._monitor.post(pack(message)) if self._monitor else None)

    def fault(self, cause: Cause) -> None:
        """Offers a cause to the monitor, whose verdict may be an earlier one."""
        if not self._monitor:
            self.end(cause)
        elif not self.cause:
            self.tell_monitor(Fault(cause))

    def fail(self, cause: Cause, patience_s: float = KILL_AFTER_S) -> NoReturn:
        """Ends the generation and raises the verdict, which comes in time even if the store is lost."""
        self.check()
        self.fault(cause)
        overdue = time.monotonic() + patience_s
        while time.monotonic() < overdue:
            self.check()
            time.sleep(SLICE_S / 4)
        self.end(cause)
        self._raise()

    def leave(self, text: str) -> None:
        cause = Cause.of(SessionClosed, text)
        self.fault(cause)
        self.end(cause)

    def end(self, cause: Cause) -> None:
        with self.results.lock:
            if self.cause:
                return
            self.cause = cause
            for action in self.on_end:
                action()
            self.results.end(cause)
        self.tell_monitor(Fault(cause))
        self.soon(lambda: self.liaison.announce(cause))

    def check(self) -> None:
        if self.cause:
            self._raise()

    def is_interrupted(self) -> bool:
        """Whether the caller, a signal handler or a finalizer, has stopped work that any wait depends on."""
        return (
            self._is_reading()
            or self.ports.is_writing()
            or self._is_ringing()
            or threading.get_ident() == self.loop_ident
        )

    def refuse_if_forked(self) -> None:
        """A child shares its parent's links and counters, so whatever it sent would corrupt them."""
        if os.getpid() != self.pid:
            raise RuntimeError("a session cannot be used in a process forked from its controller")

    def _raise(self) -> NoReturn:
        assert self.cause
        self.end_seen = True
        raise self.cause.error(self.spec.generation) from None

    def status(self) -> list[MemberStatus]:
        self.check()
        with contextlib.closing(Channel(self._dial_store("status"))) as channel:
            try:
                status: list[MemberStatus] = unpack(channel.next(self._bounded("a status"))[3], STATUS)
            except ChannelError as error:
                self.fail(self.spec.store_lost(f"gave no status: {error}"))
        return status

    def await_output(self) -> None:
        """Lets a slow terminal take what workers have printed, unless the generation ends first."""
        while self._output.is_behind and not self.cause:
            time.sleep(SLICE_S / 4)

    def await_exit(self) -> None:
        """Gives the workers of an ended generation a moment to exit by themselves."""
        overdue = time.monotonic() + KILL_AFTER_S + PING_S
        while self.ports.open and time.monotonic() < overdue:
            time.sleep(0.001)

    def disconnect(self) -> None:
        """Stops the loop, once it has passed the ending on, and closes the links that it read."""
        self.soon(self.loop.stop)
        self._thread.join()
        self.loop_ident = None  # Another thread may get it.
        with self._bell_lock:
            os.close(self._bell)
            self._bell = -1
        self.ports.close()
        self.loop.close()

    def clean_up(self) -> None:
        for lease in self._leases:
            lease.door.on_knock = None
        self.liaison.close()
        for stream in self._outputs:
            stream.close()
        self._cleanup.close()
