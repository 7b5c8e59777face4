"""A generation's store process: the key-value store and the monitor, on one loop and one port."""

from __future__ import annotations

import socket
from collections.abc import Callable

from oarlock.errors import CorruptFrame
from oarlock.membership.messages import (
    TO_MONITOR,
    Blocked,
    Doubts,
    Ended,
    Fault,
    Knock,
    Part,
    Spec,
    Stirred,
    Tick,
)
from oarlock.membership.monitor import Monitor
from oarlock.membership.timing import KILL_AFTER_S, PING_S, now_s
from oarlock.store.server import StoreServer
from oarlock.wire.channel import Channel
from oarlock.wire.frames import Frame, pack, unpack
from oarlock.wire.handshake import Admission, Answer, Hello
from oarlock.wire.loop import Connection, Loop
from oarlock.wire.streams import Stream

_JUDGE_S = 0.05
_MAX_UNSENT_BYTES = 1 << 16


class Service:
    def __init__(self, spec: Spec, listener: socket.socket, secret: bytes) -> None:
        self._spec, self._loop = spec, Loop()
        self._monitor = Monitor(spec, now_s())
        self._seats: set[tuple[str, int]] = set()
        self._audience: list[Connection] = []
        self._announced = False
        guests = dict.fromkeys(("relay", "notice", "controller", "heartbeat"), self._admit_member)
        self._store = StoreServer(
            self._loop, listener, secret, spec.generation, {**guests, "status": self._admit_onlooker}
        )

    def run(self) -> None:
        self._loop.every(_JUDGE_S, self._judge)
        self._loop.run()

    def _admit_onlooker(self, hello: Hello) -> Admission:
        def tell(stream: Stream) -> None:
            connection = Connection(self._loop, Channel(stream), lambda frames: None, lambda error: None)
            connection.post(pack(self._monitor.blame.status(now_s())))

        return Answer(self._spec.generation), tell

    def _admit_member(self, hello: Hello) -> Admission:
        part = next((part for part in self._spec.parts if part.first == hello.rank), None)
        seat = hello.route, hello.rank
        if not hello.generation or seat in self._seats or (hello.route in ("relay", "notice")) != bool(part):
            return Answer(refusal=f"this generation has no free place for a {hello.route}"), None
        self._seats.add(seat)
        if hello.route == "notice":
            return Answer(self._spec.generation), self._promise_notice
        return Answer(self._spec.generation), lambda stream: self._attend(stream, hello.route, part)

    def _promise_notice(self, stream: Stream) -> None:
        """Carries only the verdict. It is told before the controller, which may then kill this process."""
        self._audience.insert(0, Connection(self._loop, Channel(stream), lambda _: None, lambda _: None))

    def _attend(self, stream: Stream, route: str, part: Part | None) -> None:
        def hear(frames: list[Frame]) -> None:
            if route == "heartbeat":
                self._monitor.hear_controller(now_s())
            else:
                for frame in frames:
                    self._hear(frame[3], part, connection.post)

        def lose(error: Exception) -> None:
            how = "sent damaged data" if isinstance(error, CorruptFrame) else "has died or been disconnected"
            if part:
                self._monitor.lose_host(part, how, now_s())
            elif route == "controller":
                self._monitor.lose_controller(how, now_s())
            self._announce()

        def tick() -> None:
            if len(connection.channel.unsent) < _MAX_UNSENT_BYTES:
                connection.post(
                    pack(Tick(self._monitor.blame.stalled_ranks, self._monitor.forecasts(now_s())))
                )

        connection = Connection(self._loop, Channel(stream), hear, lose)
        if route != "heartbeat":
            self._audience.append(connection)
        if route == "controller":
            self._loop.every(PING_S, tick)

    def _hear(self, payload: bytes, part: Part | None, reply: Callable[[bytes], None]) -> None:
        message = unpack(payload, TO_MONITOR)
        if isinstance(message, Fault):
            self._monitor.fault(message.cause, now_s())
        elif isinstance(message, Blocked):
            self._monitor.blame.block(message.ranks, now_s() - message.for_s)
        elif isinstance(message, Doubts):
            self._monitor.hear_doubts(message.forecasts, now_s())
        elif isinstance(message, Stirred):
            self._monitor.blame.stirred |= set(message.ranks) & set(range(self._spec.size))
        elif isinstance(message, Knock):
            self._monitor.hear_knock(message.rank, now_s())
        elif not part or not message.fits(part, self._spec.size):
            raise CorruptFrame("a report names ranks that are not the host's")
        elif pong := self._monitor.hear_host(part, message, now_s()):
            reply(pack(pong))
        self._announce()

    def _judge(self) -> None:
        self._monitor.judge(now_s())
        self._announce()

    def _announce(self) -> None:
        if (cause := self._monitor.cause) and not self._announced:
            self._announced = True
            for connection in self._audience:
                connection.post(pack(Ended(cause)))
            self._store.end(cause)
            self._loop.after(KILL_AFTER_S, self._loop.stop)
