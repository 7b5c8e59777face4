"""A relay's measure of its host: the links that leave it, and whether its workers get its cores."""

from __future__ import annotations

import contextlib
import os

from oarlock._health.link_meter import LinkMeter, by_peer
from oarlock._health.status_table import MOVED_NS, PID, STREAMS, THREAD, Row, StatusTable
from oarlock._host.containment import descendants
from oarlock._host.cpu_load import CpuLoad
from oarlock._host.processes import reaped_cpu_ns
from oarlock._os.marks import cpu_ns
from oarlock._os.thread_sleeps import core_times_s
from oarlock._protocol.pace import HostPace

_IN_DOUBT = 0.5
"""With less of the time that they wanted, the workers' own children are looked for, which is costly."""


class PaceMeter:
    def __init__(self, table: StatusTable, cpu: CpuLoad, now: float) -> None:
        self._table, self._cpu, self._sampled_at = table, cpu, now
        self.commands, self.pings = LinkMeter(now), LinkMeter(now)
        """For two of the relay's links to the controller."""
        self._threads: dict[int, tuple[float, float, float]] = {}
        """When each was last read, and its times then."""
        self._family: list[int] = []
        self._used_ns: dict[int, int] = {}

    def sample(self, now: float) -> HostPace:
        table, elapsed_s, self._sampled_at = self._table, now - self._sampled_at, now
        self.commands.sample(now)
        self.pings.sample(now)
        flows = by_peer([*table.flows(), *self.commands.flows, *self.pings.flows])
        ping_queue_s = next((each.queue_s for each in self.pings.flows if not each.is_local), None)
        shares = [self._thread_shares(row, now) for row in table.rows]
        used_cores = self._newly_used_s() / elapsed_s
        own = used_cores / table.node.cores
        wanted = max(map(sum, shares))
        # Workers that outnumber the cores wait for each other, which is no fault of the host's.
        needed = min(max(used_cores / self._given_cores(), *(ran for ran, _ in shares)), wanted)
        if needed < _IN_DOUBT * wanted and wanted - needed > 0.1:
            self._family = descendants(os.getpid())
        wanted /= 1 - self._cpu.stolen
        return HostPace(flows, ping_queue_s, wanted, needed, max(self._cpu.used - own, 0), self._cpu.stolen)

    def _given_cores(self) -> int:
        """An agent may hold each of its sessions to a share of the host."""
        cores = set[int]()
        for pid in {row.words[PID] for row in self._table.rows} - {0}:
            with contextlib.suppress(OSError):
                cores |= os.sched_getaffinity(pid)
        return min(len(cores), self._table.node.cores) or self._table.node.cores

    def _thread_shares(self, first: Row, now: float) -> tuple[float, float]:
        """How much a worker's latest stream has run, and has waited for a core."""
        used = first.words[STREAMS] | 1
        rows = (self._table.row(first.rank, each) for each in range(used.bit_length()) if used >> each & 1)
        thread = max(rows, key=lambda row: row.words[MOVED_NS]).words[THREAD]
        ran_s, queued_s = core_times_s(first.words[PID], thread)
        if not ran_s:
            return 0, 0
        old, self._threads[thread] = self._threads.get(thread), (now, ran_s, queued_s)
        return ((ran_s - old[1]) / (now - old[0]), (queued_s - old[2]) / (now - old[0])) if old else (0, 0)

    def _newly_used_s(self) -> float:
        before, self._used_ns = self._used_ns, {}
        for pid in {os.getpid(), *self._family, *(row.words[PID] for row in self._table.rows)} - {0}:
            with contextlib.suppress(OSError):
                self._used_ns[pid] = cpu_ns(pid) + reaped_cpu_ns(pid)
        return sum(max(used_ns - before.get(pid, used_ns), 0) for pid, used_ns in self._used_ns.items()) / 1e9
