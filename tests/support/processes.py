"""Finds and signals the processes that a test started. A handle never outlives its process's identity."""

import contextlib
import ctypes
import os
import select
import signal
import time
from collections import defaultdict
from pathlib import Path

_PR_SET_CHILD_SUBREAPER = 36


def until(condition, timeout_s=60, what="the condition"):
    """Polls until `condition` gives something true, and returns that."""
    overdue = time.monotonic() + timeout_s
    while not (found := condition()):
        assert time.monotonic() < overdue, f"waited {timeout_s} s for {what}"
        time.sleep(0.01)
    return found


def adopt_orphans():
    """Keeps everything that a test starts among this process's descendants, even if its parent dies."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)


def _stat(pid):
    head, _, tail = Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")
    return head.partition("(")[2], tail.split()


class Process:
    def __init__(self, pid):
        self.pid = pid
        self.name, fields = _stat(pid)
        self._born = fields[19]

    def __repr__(self):
        return f"<{self.name} {self.pid}>"

    def _fields(self):
        with contextlib.suppress(OSError):
            if (fields := _stat(self.pid)[1])[19] == self._born:
                return fields
        return None

    @property
    def alive(self):
        fields = self._fields()
        return bool(fields) and fields[0] not in "ZX"

    @property
    def parent_pid(self):
        return int(fields[1]) if (fields := self._fields()) else None

    @property
    def parent(self):
        return Process(self.parent_pid)

    @property
    def cpu_s(self):
        return sum(map(int, self._fields()[11:13])) / os.sysconf("SC_CLK_TCK")

    def memory_bytes(self, field="VmRSS"):
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) << 10 for line in lines if line.startswith(field + ":"))

    def descriptors(self):
        targets = []
        for link in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                targets.append(os.readlink(link))
        return targets

    def named_memory(self):
        """Its shared mappings that have a name, and so would outlive it."""
        rows = [line.split() for line in Path(f"/proc/{self.pid}/maps").read_text().splitlines()]
        shared = [row[5:] for row in rows if row[1] == "rw-s" and row[5:]]
        return [name for name in shared if name[-1] != "(deleted)" or name[0].startswith("/SYSV")]

    def _tcp_sockets(self):
        """The local address, local port, remote port and state of each."""
        ours = set(self.descriptors())
        for table in Path(f"/proc/{self.pid}/net").glob("tcp*"):
            for row in map(str.split, table.read_text().splitlines()[1:]):
                if f"socket:[{row[9]}]" in ours:
                    address, port = row[1].split(":")
                    yield address, int(port, 16), int(row[2].split(":")[1], 16), row[3]

    def listeners(self):
        """The TCP addresses on which it listens, as the kernel writes them: hex address and port number."""
        return [(address, port) for address, port, _, state in self._tcp_sockets() if state == "0A"]

    def ports_connected_to(self, remote_port):
        return [port for _, port, remote, _ in self._tcp_sockets() if remote == remote_port]

    def signal(self, number):
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)


def descendants(root=None):
    children = defaultdict(list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            children[int(_stat(pid)[1][1])].append(int(pid))
    found, queue = [], list(children[root or os.getpid()])
    for pid in queue:
        queue += children[pid]
        with contextlib.suppress(OSError):
            found.append(Process(pid))
    return found


def survivors(find, timeout_s):
    """Those of `find()` that are still alive after up to `timeout_s`."""
    overdue = time.monotonic() + timeout_s
    while (alive := [each for each in find() if each.alive]) and time.monotonic() < overdue:
        select.select([], [], [], 0.05)
    return alive


def reap(processes):
    for process in processes:
        with contextlib.suppress(ChildProcessError):
            os.waitpid(process.pid, os.WNOHANG)


def part_of(session, kind, rank=0):
    """The worker, relay or agent that serves `rank`, or the store."""
    worker = Process(session.members[0 if kind == "store" else rank].pid)
    if kind == "store":
        return next(each for each in descendants(worker.parent.pid) if each.name == "oarlock-store")
    return {"worker": worker, "relay": worker.parent, "agent": worker.parent.parent}[kind]
