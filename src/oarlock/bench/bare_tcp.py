"""What the network itself carries, over plain TCP sockets with no framing and no checksum.

The receiving end listens on its agent's address, takes a fixed number of connections, and only counts
their bytes. Every wait has a bound.
"""

from __future__ import annotations

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import oarlock
from oarlock._io.addresses import listen

from .meters import rounds

STREAMS = 8
DURATION_S = 3.0
_WARM_UP_S = 1.0
_TIMEOUT_S = 10.0
_CHUNK_BYTES = 1 << 20


def _listen(host: str) -> socket.socket:
    listener = listen(host, 0)
    listener.settimeout(_TIMEOUT_S)
    return listener


def _port(listener: socket.socket) -> int:
    return int(listener.getsockname()[1])


def _drain(listener: socket.socket) -> float:
    """Gigabytes a second arriving on all streams, from the end of TCP's slow start until the senders stop."""
    with listener:
        connections = [listener.accept()[0] for _ in range(STREAMS)]
    start = time.perf_counter()

    def count(connection: socket.socket) -> int:
        buffer, total_bytes = bytearray(_CHUNK_BYTES), 0
        with connection:
            connection.settimeout(_TIMEOUT_S)
            while size_bytes := connection.recv_into(buffer):
                if (elapsed_s := time.perf_counter() - start) > DURATION_S + _TIMEOUT_S:
                    raise TimeoutError("the link was still busy long after the measurement")
                total_bytes += size_bytes * (_WARM_UP_S < elapsed_s <= DURATION_S)
        return total_bytes

    with ThreadPoolExecutor(STREAMS) as pool:
        return sum(pool.map(count, connections)) / 1e9 / (DURATION_S - _WARM_UP_S)


def _flood(host: str, port: int) -> None:
    def send(connection: socket.socket) -> None:
        chunk = b"\x5a" * _CHUNK_BYTES
        with connection:
            for _ in rounds(DURATION_S):
                connection.sendall(chunk)

    connections = [socket.create_connection((host, port), _TIMEOUT_S) for _ in range(STREAMS)]
    with ThreadPoolExecutor(STREAMS) as pool:
        list(pool.map(send, connections))


def _trade(listener: socket.socket, host: str, port: int) -> float:
    with ThreadPoolExecutor(1) as pool:
        flood = pool.submit(_flood, host, port)
        rate = _drain(listener)
        flood.result()
    return rate


class _Sink:
    """A listener on one worker."""

    def __init__(self, session: oarlock.Session, rank: int) -> None:
        host, self.worker = session.members[rank].host.rpartition(":")[0].strip("[]"), session.on(rank)
        self.listener = self.worker.call(_listen, host)
        self.address = host, self.worker.call(_port, self.listener).get()

    def drain(self) -> oarlock.Ref:
        return self.worker.call(_drain, self.listener)


def to_last_worker_gb_per_s(session: oarlock.Session) -> float:
    sink = _Sink(session, len(session.members) - 1)
    rate = sink.drain()
    _flood(*sink.address)
    return float(rate.get())


def between_hosts_gb_per_s(session: oarlock.Session) -> float:
    """One way, from the first worker's host to the last one's."""
    if session.members[0].host == session.members[-1].host:
        raise ValueError("measuring the link between hosts needs workers on two hosts or more")
    sink = _Sink(session, len(session.members) - 1)
    rate = sink.drain()
    session.on(0).call(_flood, *sink.address).get()
    return float(rate.get())


def both_ways_gb_per_s(session: oarlock.Session) -> float:
    """Between the same two hosts, with both sending at once as in an allreduce: the slower direction."""
    sinks = [_Sink(session, rank) for rank in (0, len(session.members) - 1)]
    pairs = zip(sinks, reversed(sinks), strict=True)
    rates = [sink.worker.call(_trade, sink.listener, *other.address) for sink, other in pairs]
    return min(float(rate.get()) for rate in rates)
