"""Injects and heals faults, and records when. A fault's time is taken just before it strikes."""

import asyncio
import os
import signal
import time

from chaos import processes
from chaos.proxy import CONTROLLER

SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "pause": signal.SIGSTOP}
SIGNALS |= {"stop": signal.SIGTERM, "damage-cache": signal.SIGRTMAX}
STOPS = "freeze", "pause"
LINK_KINDS = "silence", "one-way", "stall", "throttle", "flaky", "cut", "flip"
LINK_GROUPS = {
    "host-links": lambda link, host: link.crosses(host),
    "command-links": lambda link, host: link.crosses(host) and link.kind in ("command", "push"),
    "peer-links": lambda link, host: link.crosses(host) and link.kind in ("peer", "shard"),
    "inbound-links": lambda link, host: link.destination == host and link.source not in (host, CONTROLLER),
    "controller-links": lambda link, host: link.source == CONTROLLER,
    "store-links": lambda link, host: link.kind == "store",
    "store-client-links": lambda link, host: link.kind == "store-client",
}


class Members:
    """The processes of a generation that has started. Lists are by rank."""

    def __init__(self, controller, workers, hosts):
        everyone = processes.alive()
        parents = {process.pid: process.parent for process in everyone}
        self.hosts, self.by_target = hosts, {"controller": [controller] * len(workers), "worker": workers}
        self.by_target["relay"] = relays = [parents.get(pid) for pid in workers]
        self.by_target["agent"] = [parents.get(pid) for pid in relays]
        stores = (p.pid for p in everyone if p.name == "oarlock-store" and p.parent in relays)
        self.by_target["store"] = [next(stores, None)] * len(workers)
        self.workers = set(workers)
        self.pids = {pid for pids in self.by_target.values() for pid in pids} - {None, os.getpid()}


class Faults:
    def __init__(self, cluster, proxy, recorder, after_first):
        self.cluster, self.proxy, self.recorder, self._after_first = cluster, proxy, recorder, after_first
        self.struck, self.unhealed, self.generations = {}, {}, {}
        self.serving = self.standby = None
        self.closed = False

    def _victims(self, fault, members):
        target = fault["target"]
        if target == "donor":
            return [self.cluster.agents[-1].pid]
        if not members:
            return self._starting(target, fault["rank"])
        pid = members.by_target["agent" if target == "host" else target][fault["rank"]]
        if pid not in members.pids:
            return []
        return [pid, *(process.pid for process in processes.descendants(pid) if target == "host")]

    def _starting(self, target, rank):
        """A process of a generation that has yet to report its members."""
        known = {pid for members in self.generations.values() for pid in members.pids}
        name = {"worker": "oarlock-rank", "agent": "oarlock-relay"}.get(target, f"oarlock-{target}")
        found = [
            p for p in processes.descendants(os.getpid()) if p.name.startswith(name) and p.pid not in known
        ]
        if not found:
            return []
        chosen = found[rank % len(found)]
        if target != "agent":
            return [chosen.pid]
        return (
            [chosen.parent]
            if not self.cluster.agents or chosen.parent in [a.pid for a in self.cluster.agents]
            else []
        )

    def _hosts_of(self, pids):
        parents = {process.pid: process.parent for process in processes.alive()} if pids else {}
        for pid in (lineage := pids[:1]):
            lineage += [parents[pid]] if pid in parents else []
        pairs = zip(self.cluster.hosts, self.cluster.agents, strict=True)
        return [host for host, agent in pairs if agent.pid in lineage]

    def strike(self, fault, link=None, delay_s=0.0):
        """False if it is too late, or if the target does not exist."""
        members = None if fault["point"] == "start" else getattr(self, fault["role"])
        if self.closed or fault["index"] in self.struck or (not members and fault["point"] != "start"):
            return False
        kind, target = fault["kind"], fault["target"]
        has_victims = kind not in (*LINK_KINDS, "restart")
        pids = self._victims(fault, members) if has_victims else []
        if has_victims and self.cluster.exited.issuperset(pids):
            return False
        is_on_host = target in ("host", "host-links", "command-links", "peer-links")
        address = members.hosts[fault["rank"]] if is_on_host else None
        fault = fault | dict(
            pids=pids, address=address, hosts=self._hosts_of(pids), t=time.monotonic() + delay_s
        )
        if kind in LINK_KINDS:
            self._damage(fault, link, self.cluster.hosts.index(members.hosts[fault["rank"]]))
        elif kind in SIGNALS and fault["point"] not in ("timer", "bad-page"):
            self.cluster.signal(pids, SIGNALS[kind])
        elif fault["how"] == "print-blocked":
            self.cluster.read_output(False)
        self.recorder.write("fault", **fault)
        self.struck[fault["index"]] = self.unhealed[fault["index"]] = fault
        if fault["length_s"]:
            asyncio.get_running_loop().call_later(fault["length_s"], self.heal, fault)
        if fault["index"] == 0:
            self._after_first()
        return True

    def _damage(self, fault, chosen, host):
        def applies(link, upstream):
            is_hit = link is chosen if chosen else LINK_GROUPS[fault["target"]](link, host)
            if fault["kind"] != "one-way":
                return is_hit
            is_by_host = fault["target"] in ("host-links", "peer-links")
            return is_hit and fault["upstream"] == (link.sender(upstream) == host if is_by_host else upstream)

        if fault["kind"] == "flip":
            chosen.flip.add(fault["upstream"])
        elif fault["kind"] == "cut":
            chosen.cut()
        else:
            effect = fault["kind"] if fault["kind"] in ("throttle", "flaky") else "hold"
            self.proxy.impose(fault["index"], effect, applies)

    def heal(self, fault):
        if self.unhealed.pop(fault["index"], None):
            self.proxy.lift(fault["index"])
            if fault["kind"] in STOPS:
                self.cluster.signal(set(fault["pids"]) - self.stopped(), signal.SIGCONT)
            elif fault["how"] == "print-blocked":
                self.cluster.read_output(True)
            self.recorder.write("healed", index=fault["index"])

    def stopped(self):
        return {pid for fault in self.unhealed.values() if fault["kind"] in STOPS for pid in fault["pids"]}
