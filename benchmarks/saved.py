"""Times a value's way from one session to another, beside bare sockets, and many small saves and restores.

    python benchmarks/saved.py [--plain] [--gbit 10] [--workers 4] [--mib 384] [--pages 250] [--page-kib 180]

The two sessions run on the first two hosts of OARLOCK_HOSTS, or else on a rack, which `--plain` leaves
without TLS. Every round has new data, and is checked.
"""

import argparse
import asyncio
import itertools
import os
import socket
import statistics
import subprocess
import sys
import tempfile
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
        saved, save_ms = timed(lambda: source.save(value, copies, durable=False).result())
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


def write(folder, array):
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began, rest = time.perf_counter(), memoryview(array).cast("B")
        while rest:
            rest = rest[file.write(rest) :]
        os.fsync(file.fileno())
        return 1e3 * (time.perf_counter() - began)


def to_disk(source, sink, size_bytes, rounds, folder):
    """The hosts share this machine's disk, so two copies are compared with both of them writing at once."""
    times = {}
    for seed, (copies, is_bare) in enumerate([*itertools.product((1, 2), (True, False))] * (rounds + 1)):
        sessions = [source, sink][: copies if is_bare else 1]
        values = [each.call(make, seed, size_bytes) for each in sessions]
        expected = [each.call(checksum, value).gather() for each, value in zip(sessions, values, strict=True)]
        time.sleep(SETTLE_S)
        if is_bare:
            writes = [each.call(write, folder, value) for each, value in zip(sessions, values, strict=True)]
            took_ms = max(max(each.gather()) for each in writes)
        else:
            saved, took_ms = timed(lambda: source.save(values[0], copies).result())  # noqa: B023
            assert [sink.call(checksum, sink.restore(saved)).gather()] == expected
            saved.release().result()
        times.setdefault(f"{'bare fsync' if is_bare else 'durable save'}, copies={copies}", []).append(
            took_ms
        )
    for name, each in times.items():
        show(name, each[1:])


async def pages(source, sink, count, size_bytes, durable):
    values = [source.call(make, seed, size_bytes) for seed in range(count)]
    expected = source.call(lambda *each: list(map(checksum, each)), *values).gather()
    began = time.perf_counter()
    saves = await asyncio.gather(*[await source.aio.save(each, copies=1, durable=durable) for each in values])
    saved_at = time.perf_counter()
    refs = await asyncio.gather(*map(sink.aio.restore, saves))
    await sink.aio.sync()
    times_ms = 1e3 * (saved_at - began), 1e3 * (time.perf_counter() - saved_at)
    assert sink.call(lambda *each: list(map(checksum, each)), *refs).gather() == expected
    await asyncio.gather(*(each.release() for each in saves))
    print("{} pages, durable={}: saved in {:.0f} ms, restored in {:.0f} ms".format(count, durable, *times_ms))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"workers": 4, "mib": 384, "rounds": 3, "pages": 250, "page-kib": 180}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--disk", default="/var/tmp", help="A folder on the disk of the agents' state.")
    parser.add_argument("--plain", action="store_true")
    parser.add_argument("--gbit", type=float, default=0, help="Limits what each host sends.")
    options = parser.parse_args()
    if "OARLOCK_HOSTS" not in os.environ:
        rack = Rack(2, 8, options.workers, options.gbit, "plain" if options.plain else "tls")
        if not rack.fits():
            sys.exit("The rack needs 16 cores.")
        with tempfile.TemporaryDirectory(dir=options.disk) as states:
            environment = os.environ | {"XDG_STATE_HOME": states}
            sys.exit(subprocess.call([*rack.prefix(), sys.executable, *sys.argv], env=environment))
    hosts = oarlock.hosts_from_env()[:2]
    with (
        oarlock.Session(options.workers, hosts=hosts[1:]) as sink,
        oarlock.Session(options.workers, hosts=hosts) as source,
    ):
        if {member.host for member in source.members} != {hosts[0]}:
            parser.error("give each agent exactly as many slots as --workers")
        for durable in (False, True) if options.pages else ():
            asyncio.run(pages(source, sink, options.pages, options.page_kib << 10, durable))
        if options.mib:
            move(source, sink, (options.mib << 20) // options.workers, options.rounds)
            to_disk(source, sink, (options.mib << 20) // options.workers, options.rounds, options.disk)


if __name__ == "__main__":
    main()
