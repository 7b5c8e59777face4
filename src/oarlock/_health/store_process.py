"""A generation's store process: the key-value store and the monitor, on one loop and one port."""

from __future__ import annotations

import socket
from functools import partial

from oarlock._health import lasting_store
from oarlock._health.causes import controller_lost, of_host, relay_lost
from oarlock._health.member_status import StatusKeeper
from oarlock._health.monitor import Monitor
from oarlock._health.pace_history import PaceHistory
from oarlock._health.slow_hosts import Judge
from oarlock._health.store_lease import StoreLease
from oarlock._io import tls
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Admission, Answer, Hello
from oarlock._io.loop import Connection, Loop
from oarlock._io.outages import tend_links_on
from oarlock._os.reserves import run_through_shortages, spare_descriptors
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.health import (
    ASK_FOR_GRANT,
    FROM_CONTROLLER,
    FROM_HOST,
    HEARTBEAT_ECHO,
    Ended,
    Fault,
    Grant,
    Stack,
)
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import KILL_AFTER_S, PING_S, STORE_SILENCE_S, now_s
from oarlock._store.server import StoreServer
from oarlock.errors import Cause, CorruptFrame, OutOfResources, SessionClosed

_TICKS_A_RENEWAL = 2


class Service:
    def __init__(self, spec: Spec, listener: socket.socket, secret: bytes) -> None:
        with spare_descriptors():  # So that a store that starts at its limit can say so.
            self._spec, self._loop = spec, Loop()
        self._monitor = Monitor(spec, now_s())
        self._status = StatusKeeper(spec, self._monitor.graph)
        self._history, self._judge = PaceHistory(len(spec.nodes)), Judge(spec.nodes)
        self._admitted: set[tuple[str, int]] = set()
        self._holders: dict[Node | None, Connection] = {}
        """Those who get leases: each relay, and under None the controller."""
        self._ended: set[Node | None] = set()
        self._verdict_links: list[Connection] = []
        self._heartbeats: Connection | None = None
        self._ticks = 0
        self._announced = False
        self._lease = StoreLease(self._ask_for_grant)
        self._store = StoreServer(self._loop, spec.generation, covers=self._lease.covers)
        self._lasting, self._holds = StoreServer(self._loop, spec.generation), lasting_store.Holds(self._loop)
        routes = dict.fromkeys(("relay", "verdict", "controller", "heartbeat"), self._admit_member)
        routes["status"] = lambda hello: (Answer(spec.generation), self._tell_status)
        routes[lasting_store.ROUTE] = lambda hello: (Answer(spec.generation), self._holds.attach)
        with spare_descriptors():
            self._store.listen(listener, secret, routes, self._lasting)

    def run(self) -> None:
        self._loop.every(PING_S / _TICKS_A_RENEWAL, self._tick)
        tls.follow_on(self._loop)
        tend_links_on(self._loop, PING_S / 2)
        if not self._spec.direct:
            self._loop.every(1, self._judge_pace)
        run_through_shortages(self._loop.run, "its store", self._run_out)

    def _run_out(self, reason: str) -> None:
        """A request may have been applied in part, so the generation ends."""
        cause = of_host(self._spec.nodes[0], OutOfResources, f"could not go on: {reason}")
        self._monitor.fault(cause, now_s())
        self._announce()

    def _write_only(self, stream: ByteStream) -> Connection:
        return Connection(self._loop, Channel(stream), lambda _: None, lambda _: None)

    def _tell_status(self, stream: ByteStream) -> None:
        self._write_only(stream).post(pack(self._status.members(now_s())))

    def _admit_member(self, hello: Hello) -> Admission:
        node = next((node for node in self._spec.nodes if node.first == hello.rank), None)
        key, is_hosts = (hello.route, hello.rank), hello.route in ("relay", "verdict")
        if not hello.generation or key in self._admitted or is_hosts != bool(node):
            return Answer(refusal=f"this generation has no free place for a {hello.route}"), None
        self._admitted.add(key)
        return Answer(self._spec.generation), partial(self._attach, hello.route, node)

    def _attach(self, route: str, node: Node | None, stream: ByteStream) -> None:
        if route == "verdict":
            self._verdict_links.append(self._write_only(stream))
        elif route == "heartbeat":
            self._heartbeats = Connection(self._loop, Channel(stream), self._hear_heartbeat, lambda _: None)
            self._store.answer_held()  # The controller could not be asked until now.
        else:
            hear = partial(self._hear_host, node) if node else self._hear_controller
            self._holders[node] = Connection(self._loop, Channel(stream), hear, partial(self._lose, node))

    def _hear_heartbeat(self, frames: list[Frame]) -> None:
        for is_grant, count, sent_ns, _ in frames:
            if is_grant:
                for _ask in range(count):
                    self._hear_grant(None)
            else:
                self._monitor.hear_heartbeat(sent_ns, count, now_s())
        self._echo()

    def _ask_for_grant(self, grantor: Node | None) -> bool:
        if link := self._holders[grantor] if grantor else self._heartbeats:
            link.post(pack(Grant()) if grantor else ASK_FOR_GRANT)
        return bool(link)

    def _hear_grant(self, grantor: Node | None) -> None:
        self._lease.hear_grant(grantor)
        self._store.answer_held()

    def _echo(self) -> None:
        if self._heartbeats and self._monitor.take_echo():
            self._heartbeats.post(HEARTBEAT_ECHO)

    def _hear_controller(self, frames: list[Frame]) -> None:
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_CONTROLLER), Fault | Ended):
                self._hear_cause(None, message)
            else:
                self._monitor.hear_controller(message, now_s())
                self._history.controller = message
        self._echo()
        self._announce()

    def _hear_host(self, node: Node, frames: list[Frame]) -> None:
        monitor, had_lease = self._monitor, self._monitor.lease(node)
        for frame in frames:
            if isinstance(message := unpack(frame[3], FROM_HOST), Fault | Ended):
                self._hear_cause(node, message)
            elif isinstance(message, Stack):
                monitor.hear_stack(message)
            elif isinstance(message, Grant):
                self._hear_grant(node)
            elif message.fits(node, self._spec.size, MAX_STREAMS):
                monitor.hear_host(node, message, now_s())
                self._status.observe(message)
                self._history.reports[node.first] = message
            else:
                raise CorruptFrame("a report names ranks that are not the host's")
        if not had_lease and monitor.lease(node):
            self._renew(node)  # Its workers start when this comes.
            self._lease.add(node)
            self._store.answer_held()
        self._announce()

    def _hear_cause(self, holder: Node | None, message: Fault | Ended) -> None:
        self._monitor.fault(message.cause, now_s())
        if isinstance(message, Ended):
            self._ended.add(holder)

    def _lose(self, node: Node | None, error: Exception) -> None:
        if node in self._ended:
            return
        how = "sent damaged data" if isinstance(error, CorruptFrame) else "has died or been disconnected"
        self._monitor.fault(relay_lost(node, how) if node else controller_lost(how), now_s())
        self._announce()

    def _tick(self) -> None:
        monitor, was_silent, wanted = self._monitor, self._monitor.is_silent, self._monitor.stack_wanted
        monitor.tick(now_s())
        self._ticks += 1
        self._store.reassure_held()
        if self._ticks % _TICKS_A_RENEWAL == 0 or monitor.is_silent != was_silent:
            for holder in self._holders:
                self._renew(holder)
        stack = None if wanted else monitor.stack_wanted
        if stack and (relay := self._holders.get(self._spec.node_of(stack.rank))):
            relay.post(pack(stack))
        self._announce()

    def _judge_pace(self) -> None:
        second, controller = self._history.take_second(), self._holders.get(None)
        if second and controller and not self._announced:
            old, self._status.pace = self._status.pace, self._judge.judge(second)
            if self._status.pace != old:
                controller.post(pack(self._status.pace))

    def _renew(self, holder: Node | None) -> None:
        connection = self._holders[holder]
        if not connection.channel.unsent and (lease := self._monitor.lease(holder)):
            connection.post(pack(lease))

    def _announce(self) -> None:
        if (cause := self._monitor.cause) and not self._announced:
            self._announced = True
            self._store.end(cause)
            ended = pack(Ended(cause, self._monitor.running_s(now_s())))
            # The controller is told last, because it may then kill this process.
            holders = sorted(self._holders, key=lambda holder: holder is None)
            for connection in (*self._verdict_links, *map(self._holders.__getitem__, holders)):
                connection.post(ended)
            if cause.kind == SessionClosed.__name__:
                self._holds.after_release(partial(self._end_lasting, cause, now_s() + STORE_SILENCE_S))
            else:
                self._end_lasting(cause, 0)

    def _end_lasting(self, cause: Cause, overdue: float) -> None:
        self._lasting.end(cause)
        self._loop.after(KILL_AFTER_S, partial(self._stop_once_heard, overdue))

    def _stop_once_heard(self, overdue: float) -> None:
        """A relay that lost the store before it heard of a close would not know its workers' time to exit."""
        unaware = [node for node, link in self._holders.items() if link.open and node not in self._ended]
        if any(unaware) and now_s() < overdue:
            self._loop.after(PING_S, partial(self._stop_once_heard, overdue))
        else:
            self._loop.stop()
