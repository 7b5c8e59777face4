"""Slows down, or cuts off, a host that is simulated on this machine with cores and a network of its own.

It refuses any other host, since a benchmark that was killed would leave a real link as it had made it.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

import oarlock

from .meters import process_space

_SPIN = "import os, sys\nwhile os.getppid() == int(sys.argv[1]): sum(range(10**6))"
_TABLE = "inet oarlock_bench"


class Victim:
    """The host of a session's last rank. Each method checks what it needs, and returns the fault to call."""

    def __init__(self, session: oarlock.Session, undo: ExitStack) -> None:
        first, last = session.members[0], session.members[-1]
        if session.on(last.rank).call(process_space).get() != process_space():
            raise ValueError(f"{last.host} is not simulated here: use --fault none, and impair it yourself")
        self._host, self._pid, self._undo = last.host, last.pid, undo
        self._other_pid = os.getpid() if first.host == last.host else first.pid

    def starve(self) -> Callable[[], object]:
        """Two busy loops on each of its cores leave it a third of them."""
        cores = os.sched_getaffinity(self._pid)
        if cores & os.sched_getaffinity(self._other_pid):
            raise ValueError(f"{self._host} has no cores of its own: start each agent under taskset")

        def start() -> None:
            for core in [*cores] * 2:
                rival = subprocess.Popen([sys.executable, "-Sc", _SPIN, str(os.getpid())])
                self._undo.enter_context(rival)
                self._undo.callback(rival.kill)
                os.sched_setaffinity(rival.pid, [core])

        return start

    def throttle(self) -> Callable[[], object]:
        """To a tenth of what it may send now."""
        run = self._enter_network()
        limit = next((each for each in json.loads(run("tc -json qdisc")) if each["kind"] == "tbf"), None)
        if not limit:
            raise ValueError(f"the link of {self._host} has no rate to take a tenth of: set one with tc-tbf")
        bits_per_s, burst = 8 * limit["options"]["rate"], limit["options"]["burst"]
        change = (
            f"tc qdisc change dev {limit['dev']} root tbf burst {burst} latency {limit['options']['lat']}"
        )
        self._undo.callback(run, f"{change} rate {bits_per_s}")
        return partial(run, f"{change} rate {bits_per_s // 10}")

    def drop(self, percent: int) -> Callable[[], object]:
        """Of the packets that come to it. With all of them, it sends none either."""
        run = self._enter_network()
        run(f"nft add table {_TABLE}")
        self._undo.callback(run, f"nft delete table {_TABLE}")
        ways = [("input", "iif"), ("output", "oif")][: 1 + (percent == 100)]
        rules = (
            f"add chain {_TABLE} {hook} {{ type filter hook {hook} priority 0; }}; "
            f"add rule {_TABLE} {hook} {interface} != lo numgen random mod 100 <= {percent - 1} drop"
            for hook, interface in ways
        )
        return partial(run, f"nft {'; '.join(rules)}")

    def _enter_network(self) -> Callable[[str], str]:
        """Through a descriptor, since the worker will be gone when the fault is undone."""
        fd = os.open(f"/proc/{self._pid}/ns/net", os.O_RDONLY)
        self._undo.callback(os.close, fd)
        if os.path.samestat(os.fstat(fd), os.stat("/proc/self/ns/net")):
            raise ValueError(f"{self._host} has no link of its own: give each agent a network namespace")

        def run(command: str) -> str:
            arguments = ["nsenter", f"--net=/proc/self/fd/{fd}", *command.split()]
            done = subprocess.run(arguments, pass_fds=[fd], capture_output=True, text=True)
            if done.returncode:
                raise OSError(f"`{command}` failed for {self._host}: {done.stderr.strip()}")
            return done.stdout

        return run
