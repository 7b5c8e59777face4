"""A proxy on every TCP connection of a run, which knows both ends and can damage what passes.

A silent link holds bytes and hang-ups, as TCP does, so old traffic arrives late when it heals.
"""

import asyncio
import contextlib
import random
import socket
from collections.abc import Callable
from dataclasses import dataclass, field

CONTROLLER = -1  # The controller's host.
SLOW_BYTES_PER_S = 1 << 20
SLOW_DELAY_S = 0.01
READABLE = b"OARLOCK\n", b"chaos/register"  # A greeting, and a key.


@dataclass(eq=False)
class Link:
    """`kind` is "command" or "push" (controller to agent), "peer" or "shard" (worker to agent), "store" or
    "store-client"."""

    kind: str
    source: int
    destination: int
    sockets: list = field(default_factory=list)
    flip: set = field(default_factory=set)

    def sender(self, upstream):
        return self.source if upstream else self.destination

    def crosses(self, host):
        return (self.source == host) != (self.destination == host)

    def cut(self):
        for end in self.sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@dataclass(eq=False)
class Tripwire:
    """Calls `trip(link)` when exactly `left` more bytes have passed on links for which `watches(link)`."""

    watches: Callable
    upstream: bool
    left: int
    trip: Callable


class Proxy:
    """`plain` gets the kinds of link that carried readable text. `on_held(index, link, upstream)` is called
    when a rule first holds something in one direction."""

    def __init__(self, address, seed, on_held):
        self.address, self._on_held = address, on_held
        self.plain = set()
        self._holding = set()
        self.links = []
        self.tripwires = []
        self._rules = {}
        self._changed = asyncio.Event()
        self._rng = random.Random(seed)
        self._tasks = set()

    def impose(self, index, effect, applies):
        """`effect` is "hold", "throttle" or "flaky", wherever `applies(link, upstream)`."""
        self._rules[index] = (effect, applies)

    def lift(self, index):
        self._rules.pop(index, None)
        self._changed.set()
        self._changed = asyncio.Event()

    async def route(self, link, address):
        """Where to connect instead. A refusal stays a refusal."""
        far = socket.socket()
        far.setblocking(False)
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        try:
            await asyncio.get_running_loop().sock_connect(far, address)
        except OSError:
            far.close()
            return address
        listener = socket.create_server((self.address, 0))
        listener.setblocking(False)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        self._tasks.add(asyncio.create_task(self._carry(link, listener, far)))
        return listener.getsockname()

    async def _carry(self, link, listener, far):
        with far, contextlib.suppress(TimeoutError):
            with listener:
                near, _ = await asyncio.wait_for(asyncio.get_running_loop().sock_accept(listener), 20)
            with near:
                link.sockets = [near, far]
                for end in link.sockets:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.links.append(link)
                await asyncio.gather(self._pump(link, near, far, True), self._pump(link, far, near, False))
                self.links.remove(link)

    def _under(self, effect, link, upstream):
        return any(e == effect and applies(link, upstream) for e, applies in self._rules.values())

    async def _pump(self, link, source, sink, upstream):
        loop = asyncio.get_running_loop()
        try:
            while data := await loop.sock_recv(source, 1 << 17):
                if any(text in data[:256] for text in READABLE):
                    self.plain.add(link.kind)
                for wire in [w for w in self.tripwires if w.upstream == upstream and w.watches(link)]:
                    if len(data) <= wire.left:
                        wire.left -= len(data)
                    elif wire in self.tripwires:
                        self.tripwires.remove(wire)
                        await self._forward(link, sink, upstream, data[: wire.left])
                        data = data[wire.left :]
                        wire.trip(link)
                await self._forward(link, sink, upstream, data)
                await asyncio.sleep(0)  # A busy link must not starve the others.
            await self._held(link, upstream)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            await self._held(link, upstream)
            link.cut()

    async def _held(self, link, upstream):
        for index, (effect, applies) in self._rules.items():
            if effect == "hold" and (index, upstream) not in self._holding and applies(link, upstream):
                self._holding.add((index, upstream))
                self._on_held(index, link, upstream)
        while self._under("hold", link, upstream):
            await self._changed.wait()

    async def _forward(self, link, sink, upstream, data):
        loop = asyncio.get_running_loop()
        await self._held(link, upstream)
        if data and upstream in link.flip:
            link.flip.remove(upstream)
            data = bytes([data[0] ^ 1 << self._rng.randrange(8)]) + data[1:]
        if self._under("flaky", link, upstream) and self._rng.random() < 0.1:
            await loop.sock_sendall(sink, data[: self._rng.randrange(len(data) + 1)])
            raise ConnectionResetError
        while data and self._under("throttle", link, upstream):
            count = min(self._rng.randint(1, 1 << 16), len(data))
            await asyncio.sleep(SLOW_DELAY_S + count / SLOW_BYTES_PER_S)
            await loop.sock_sendall(sink, data[:count])
            data = data[count:]
        await loop.sock_sendall(sink, data)
