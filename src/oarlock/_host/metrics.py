"""An agent's HTTP port: Prometheus metrics and health checks, served from the agent's own loop.

So an answer proves that the loop runs. It uses no thread, because the agent forks. Clients are bounded
in number, bytes and time, and nothing here waits for one.
"""

from __future__ import annotations

import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http import HTTPStatus

from prometheus_client import ProcessCollector
from prometheus_client.core import Metric

from oarlock._io.byte_stream import ByteStream
from oarlock._io.loop import Loop
from oarlock._metrics.families import family, serving_families, text_of
from oarlock._metrics.totals import Totals
from oarlock._protocol.agent import HostStatus, LinkStatus, ReservationStatus
from oarlock._protocol.timing import now_s
from oarlock.errors import ChannelError

MAX_CLIENTS, MAX_REQUEST_BYTES, CLIENT_TIMEOUT_S = 32, 8192, 5
_TEXT = "text/plain; version=0.0.4; charset=utf-8"
_COUNTERS = {
    "launches": "Times that workers of a generation were started here.",
    "launch_failures": "Times that they could not be.",
    "lapsed_leases": "Reservations that ended because their controller went silent.",
    "dropped_connections": "Connections that were refused or did not authenticate.",
}
_OF_LINKS: list[tuple[str, str, Callable[[list[float]], float], str]] = [
    ("sent_bytes_per_second", "bytes_per_s", sum, "What a session sends from this host to another."),
    ("delivery_bytes_per_second", "delivery_bytes_per_s", min, "A connection's rate while it has data."),
    ("round_trip_seconds", "round_trip_s", max, "A link's round trip, as TCP measures it."),
    ("loss_ratio", "loss", max, "The share of a link's packets that were sent again."),
]


def _link_families(leases: list[ReservationStatus]) -> Iterator[Metric]:
    """Sessions of one name share a series, so that a restart makes no new one."""
    links: dict[tuple[str, str], list[LinkStatus]] = {}
    for each in leases:
        for link in each.links:
            links.setdefault((each.name, link.peer), []).append(link)
    for name, field, combine, meaning in _OF_LINKS:
        rows = ((*key, combine([getattr(link, field) for link in same])) for key, same in links.items())
        yield family(f"link_{name}", meaning, "session peer", rows)


@dataclass
class _Client:
    since: float
    request: bytes = b""
    unsent: bytes = b""


class MetricsServer:
    def __init__(
        self,
        loop: Loop,
        listener: socket.socket,
        status: Callable[[], HostStatus],
        counts: Callable[[], Counter[str]],
        serving: Callable[[], dict[str, Totals]],
    ) -> None:
        self._loop, self._listener, self._status, self._counts = loop, listener, status, counts
        self._clients: dict[ByteStream, _Client] = {}
        self._serving, self._process = serving, ProcessCollector(registry=None)
        listener.setblocking(False)
        self._tick()
        loop.every(1, self._tick)

    def _collect(self) -> Iterator[Metric]:
        status, counts = self._status(), self._counts()
        saved = status.saved
        for name, meaning, value in (
            ("slots", "Workers that this host allows.", status.slots),
            ("slots_leased", "Slots that controllers hold.", status.leased),
            ("slots_free", "Slots that a new session could get.", status.free),
            ("leases", "Reservations that hold slots.", len(status.leases)),
            (
                "workers",
                "Workers of running generations.",
                sum(len(each.ranks) for each in status.leases),
            ),
            ("kept_bytes", "Size of the kept shards.", status.kept_bytes),
            ("saved_bytes", "Memory that saved values take.", saved.size_bytes),
            ("saved_capacity_bytes", "The quota for saved values.", saved.capacity_bytes),
            ("saved_values", "Saved values with a part here.", saved.values),
            (
                "saved_values_short",
                "Those of them that lack a copy.",
                saved.short_values + saved.broken_values,
            ),
            ("draining", "1 if the host has been drained.", status.draining),
            ("healthy", "1 if the agent can start workers.", not status.problem),
        ):
            yield family(name, meaning, "", [(value,)])
        yield family(
            "saved_owner_bytes", "Size of an owner's saved parts.", "owner", saved.owners_bytes.items()
        )
        for name, meaning in _COUNTERS.items():
            yield family(f"{name}_total", meaning, "", [(counts[name],)])
        for what in ("computing", "waiting"):
            rows = (
                (each.name, each.generation, times.rank, getattr(times, f"{what}_s"))
                for each in status.leases
                for times in each.times
            )
            meaning = f"A worker's time spent {what}."
            yield family(f"rank_{what}_seconds_total", meaning, "session generation rank", rows)
        yield from _link_families(status.leases)
        yield from serving_families(self._serving(), now_s())
        yield from self._process.collect()

    def _tick(self) -> None:
        self._loop.on_readable(self._listener.fileno(), self._accept)
        oldest_allowed = time.monotonic() - CLIENT_TIMEOUT_S
        for stream in [stream for stream, client in self._clients.items() if client.since < oldest_allowed]:
            self._drop(stream)

    def _accept(self) -> None:
        try:
            stream = ByteStream.of(self._listener.accept()[0])
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # Out of descriptors. The next tick listens again.
            return self._loop.on_readable(self._listener.fileno(), None)
        if len(self._clients) >= MAX_CLIENTS:
            self._drop(next(iter(self._clients)))
        self._clients[stream] = _Client(time.monotonic())
        self._loop.on_readable(stream.read_fd, lambda: self._read(stream))

    def _read(self, stream: ByteStream) -> None:
        client = self._clients[stream]
        try:
            data = stream.read()
        except ChannelError:
            data = b""
        client.request += data or b""
        if data == b"" or len(client.request) > MAX_REQUEST_BYTES:
            self._drop(stream)
        elif b"\n\n" in client.request.replace(b"\r", b""):
            client.unsent = self._respond(client.request)
            self._loop.on_readable(stream.read_fd, None)
            self._loop.on_writable(stream.write_fd, lambda: self._write(stream))

    def _write(self, stream: ByteStream) -> None:
        client = self._clients[stream]
        try:
            client.unsent = client.unsent[stream.write((client.unsent,)) :]
        except ChannelError:
            client.unsent = b""
        if not client.unsent:
            self._drop(stream)

    def _drop(self, stream: ByteStream) -> None:
        del self._clients[stream]
        self._loop.on_readable(stream.read_fd, None)
        self._loop.on_writable(stream.write_fd, None)
        stream.close()

    def _respond(self, request: bytes) -> bytes:
        method, target, *_ = *request.split(maxsplit=2), b"", b""
        code, body = self._page(method, target.partition(b"?")[0])
        head = (
            f"HTTP/1.1 {code.value} {code.phrase}\r\nContent-Type: {_TEXT}\r\nAllow: GET, HEAD\r\n"
            f"Content-Length: {len(body)}\r\nConnection: close\r\n\r\n"
        )
        return head.encode() + (b"" if method == b"HEAD" else body)

    def _page(self, method: bytes, path: bytes) -> tuple[HTTPStatus, bytes]:
        if method not in (b"GET", b"HEAD"):
            return HTTPStatus.METHOD_NOT_ALLOWED, b"use GET\n"
        if path == b"/metrics":
            return HTTPStatus.OK, text_of(self._collect())
        if path not in (b"/healthz", b"/readyz"):
            return HTTPStatus.NOT_FOUND, b"try /metrics, /healthz or /readyz\n"
        status = self._status()
        if problem := status.problem or ("draining" if status.draining and path == b"/readyz" else ""):
            return HTTPStatus.SERVICE_UNAVAILABLE, f"{problem}\n".encode()
        return HTTPStatus.OK, b"ok\n"
