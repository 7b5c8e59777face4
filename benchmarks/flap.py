"""What an outage of the network costs: how many sessions it ends, and how long the others stand still.

    python -m benchmarks.flap --seconds 2 4.5 --faults loss no-route --old-kernel

Sessions run on three hosts with TLS, in a rack of their own. A step has a sum and a request to the store, and
is checked. A third run steps throughout, a third begin in the outage, so that they must dial, and a third are
idle until it is over. Needs `ip` and `nft`.
"""

import argparse
import contextlib
import ctypes
import itertools
import json
import os
import platform
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import oarlock
from benchmarks.rack import CONTROLLER, Rack

MACHINES = CONTROLLER, "host0", "host1", "host2"
FAULTS = "loss", "one-way", "no-route", "one-route"
PAIRS = [f"{a}-{b}" for a, b in itertools.combinations(MACHINES, 2)]


def act_as_an_old_kernel() -> None:
    """Has `setsockopt` refuse `TCP_RTO_MAX_MS`, as before Linux 6.15, from here on and in children."""
    load, skip_unless, answer = 0x20, 0x15, 0x06
    setsockopt = {"x86_64": 54, "aarch64": 208}[platform.machine()]
    steps = []
    for offset, value, to_the_end in (0, setsockopt, 5), (24, socket.IPPROTO_TCP, 3), (32, 44, 1):
        steps += [(load, 0, 0, offset), (skip_unless, 0, to_the_end, value)]
    steps += [(answer, 0, 0, 0x50000 | 92), (answer, 0, 0, 0x7FFF0000)]  # ENOPROTOOPT, or let it through.
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl, no_new_privileges, seccomp = ctypes.CDLL(None).prctl, 38, 22
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    if prctl(no_new_privileges, 1, 0, 0, 0) or prctl(seccomp, 2, program):
        sys.exit("this kernel has no seccomp filters")


def _lose_packets(ways: list[tuple[str, str]], seconds: float, on_cut: Callable[[], None]) -> None:
    """In the switch, so that no sender is told. The kernel ends it, so no load can make it longer."""
    elements = ", ".join(
        f"{socket.gethostbyname(a)} . {socket.gethostbyname(b)} timeout {seconds * 1000:.0f}ms"
        for a, b in ways
    )
    drop = "priority 0; ip saddr . ip daddr @ways drop;"
    rules = f"""flush ruleset
    table bridge cut {{
        set ways {{ type ipv4_addr . ipv4_addr; flags timeout; elements = {{ {elements} }}; }}
        chain from_hosts {{ type filter hook prerouting {drop} }}
        chain from_controller {{ type filter hook output {drop} }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    on_cut()
    time.sleep(seconds)


def _remove_routes(ways: list[tuple[str, str]], seconds: float, on_cut: Callable[[], None]) -> None:
    with contextlib.ExitStack() as stack:
        shells = {}
        for here, there in ways:
            command = [*os.environ[f"BENCH_ENTER_{here}"].split(), "ip", "-batch", "-"]
            shells[there] = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))

        def change(verb: str) -> None:
            for there, shell in shells.items():
                shell.stdin.write(f"route {verb} unreachable {socket.gethostbyname(there)}\n".encode())

        time.sleep(0.5)  # For them to start.
        change("add")
        on_cut()
        time.sleep(seconds)
        change("delete")


def _step(x: int) -> float:
    oarlock.store().set(f"rank {oarlock.rank()}", b"%d" % x)
    return float(oarlock.allreduce(np.full(20_000, x + oarlock.rank(), "float64"))[-1])


def _serve(session: oarlock.Session, begins: threading.Event, is_over: threading.Event) -> float | None:
    """Returns its longest wait for an answer, or None if the session ended."""
    begins.wait()
    longest_s = 0.0
    try:
        for x in itertools.count():
            is_last, began = is_over.wait(0.02), time.monotonic()
            if (answers := session.call(_step, x).gather()) != [3 * x + 3] * 3:
                raise AssertionError(f"step {x} gave {answers}")
            longest_s = max(longest_s, time.monotonic() - began)
            if is_last:
                break
    except oarlock.SessionEnded as error:
        print(repr(error), file=sys.stderr)
        return None
    return longest_s


def _trial(sessions: list[oarlock.Session], fault: str, pair: str, seconds: float) -> dict[str, object]:
    ways = list(itertools.permutations(pair.split("-")))
    before, during, after = begins = [threading.Event() for _ in range(3)]
    with ThreadPoolExecutor(len(sessions)) as pool:
        serving = [pool.submit(_serve, *each, after) for each in zip(sessions, itertools.cycle(begins))]
        try:
            before.set()
            time.sleep(random.uniform(1, 1.25))
            cut = _remove_routes if "route" in fault else _lose_packets
            cut([random.choice(ways)] if "one" in fault else ways, seconds, during.set)
            time.sleep(1)
        finally:
            during.set()
            after.set()
    waits_s = [each.result() for each in serving]
    longest_s = round(max(filter(None, waits_s), default=0), 2)
    return {
        "fault": fault,
        "pair": pair,
        "seconds": seconds,
        "ended": waits_s.count(None),
        "wait_s": longest_s,
    }


def _trials(options: argparse.Namespace) -> Iterator[dict[str, object]]:
    sessions: list[oarlock.Session] = []
    with tempfile.NamedTemporaryFile("w") as hosts, contextlib.ExitStack() as stack:
        stack.callback(lambda: [each.close() for each in sessions])
        print(
            *(f"{each} slots=1" for each in os.environ["OARLOCK_HOSTS"].split(",")),
            sep="\n",
            file=hosts,
            flush=True,
        )
        for seconds, fault, pair in itertools.product(options.seconds, options.faults, options.pairs):
            sessions = [each.restart() if each.ending else each for each in sessions]
            while len(sessions) < options.sessions:
                sessions.append(oarlock.Session(3, hosts=hosts.name))
            sessions[1::3] = [each.restart() for each in sessions[1::3]]
            yield _trial(sessions, fault, pair, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=float, nargs="+", default=[4.5])
    parser.add_argument("--faults", choices=FAULTS, nargs="+", default=FAULTS)
    parser.add_argument("--pairs", choices=PAIRS, nargs="+", default=PAIRS)
    parser.add_argument("--sessions", type=int, default=6)
    parser.add_argument("--old-kernel", action="store_true", help="Do without what Linux 6.5 and 6.15 added.")
    options = parser.parse_args()
    if "BENCH_ROOT_PID" not in os.environ:
        if options.old_kernel:
            act_as_an_old_kernel()
        prefix = Rack(hosts=3, cores=0, slots=options.sessions, agents="tls").prefix()
        os.execvp(prefix[0], [*prefix, sys.executable, "-m", "benchmarks.flap", *sys.argv[1:]])
    for here in MACHINES if options.old_kernel else ():
        setting = "echo 0 > /proc/sys/net/ipv4/tcp_syn_linear_timeouts || true"
        subprocess.run([*os.environ[f"BENCH_ENTER_{here}"].split(), "sh", "-c", setting], check=True)
    for row in _trials(options):
        print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
