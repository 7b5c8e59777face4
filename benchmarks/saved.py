"""Times a value's way from one session to another, beside bare sockets, and many small saves and restores.

    python benchmarks/saved.py [--plain] [--gbit 10] [--workers 4] [--mib 384] [--pages 250] [--page-kib 180]

The two sessions run on the first two hosts of OARLOCK_HOSTS, or else on a rack, which `--plain` leaves
without TLS. Every round has new data, and is checked.
"""

import argparse
import asyncio
import os
import socket
import statistics
import subprocess
import sys
import time

import numpy as np
from rack import Rack
from xxhash import xxh3_64_intdigest

import oarlock

SETTLE_S = 1.2
"""Between rounds, so that none reuses the memory of the last."""


def make(seed, size_bytes):
    return np.random.default_rng([seed, oarlock.rank()]).integers(0, 1 << 62, size_bytes // 8)


def checksum(array):
    return xxh3_64_intdigest(array)


def listen(ip):
    return socket.create_server((ip, 0))


def receive(connection, size_bytes):
    array = np.empty(size_bytes // 8, np.int64)
    rest = memoryview(array).cast("B")
    while rest:
        rest = rest[connection.recv_into(rest, 0, socket.MSG_WAITALL) or len(rest) :]
    return array


def timed(action):
    began = time.perf_counter()
    result = action()
    return result, 1e3 * (time.perf_counter() - began)


def show(name, times_ms):
    print(f"{name:24} {statistics.median(times_ms):8.1f} ms ({min(times_ms):.1f} to {max(times_ms):.1f})")


def move(source, sink, size_bytes, rounds):
    """Bare sockets join each rank to its namesake. They are open already, and check and encrypt nothing."""
    listeners = sink.call(listen, sink.members[0].host.rpartition(":")[0])
    addresses = sink.call(lambda each: each.getsockname(), listeners).gather()
    outward = source.call(lambda: socket.create_connection(addresses[oarlock.rank()]))
    inward, times = sink.call(lambda each: each.accept()[0], listeners), {}

    def bare(value):
        source.send(lambda connection, array: connection.sendall(array), outward, value)
        return sink.call(receive, inward, size_bytes)

    def saving(value, copies):
        saved, save_ms = timed(lambda: source.save(value, copies).result())
        times.setdefault(f"  its save, copies={copies}", []).append(save_ms)
        unreleased.append(saved)
        return sink.restore(saved)

    ways = {
        "bare sockets": bare,
        "through the controller": lambda value: sink.scatter(value.gather()),
        "saved, copies=1": lambda value: saving(value, 1),
        "saved, copies=2": lambda value: saving(value, 2),
    }
    for seed, (name, way) in enumerate([*ways.items()] * (rounds + 1)):
        value, unreleased = source.call(make, seed, size_bytes), []
        expected = source.call(checksum, value).gather()
        time.sleep(SETTLE_S)
        (moved, _), took_ms = timed(lambda: (way(value), sink.sync()))  # noqa: B023
        assert sink.call(checksum, moved).gather() == expected
        times.setdefault(name, []).append(took_ms)
        del moved
        for saved in unreleased:
            saved.release().result()
    for name, each in times.items():
        show(name, each[1:])


async def pages(source, sink, count, size_bytes):
    values = [source.call(make, seed, size_bytes) for seed in range(count)]
    expected = source.call(lambda *each: list(map(checksum, each)), *values).gather()
    began = time.perf_counter()
    saves = await asyncio.gather(*[await source.aio.save(each, copies=1) for each in values])
    saved_at = time.perf_counter()
    refs = await asyncio.gather(*map(sink.aio.restore, saves))
    await sink.aio.sync()
    times_ms = 1e3 * (saved_at - began), 1e3 * (time.perf_counter() - saved_at)
    assert sink.call(lambda *each: list(map(checksum, each)), *refs).gather() == expected
    await asyncio.gather(*(each.release() for each in saves))
    print("{} pages: saved in {:.0f} ms, restored in {:.0f} ms".format(count, *times_ms))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"workers": 4, "mib": 384, "rounds": 3, "pages": 250, "page-kib": 180}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--plain", action="store_true")
    parser.add_argument("--gbit", type=float, default=0, help="Limits what each host sends.")
    options = parser.parse_args()
    if "OARLOCK_HOSTS" not in os.environ:
        rack = Rack(2, 8, options.workers, options.gbit, "plain" if options.plain else "tls")
        if not rack.fits():
            sys.exit("The rack needs 16 cores.")
        sys.exit(subprocess.call([*rack.prefix(), sys.executable, *sys.argv]))
    hosts = oarlock.hosts_from_env()[:2]
    with (
        oarlock.Session(options.workers, hosts=hosts[1:]) as sink,
        oarlock.Session(options.workers, hosts=hosts) as source,
    ):
        if {member.host for member in source.members} != {hosts[0]}:
            parser.error("give each agent exactly as many slots as --workers")
        if options.pages:
            asyncio.run(pages(source, sink, options.pages, options.page_kib << 10))
        if options.mib:
            move(source, sink, (options.mib << 20) // options.workers, options.rounds)


if __name__ == "__main__":
    main()
