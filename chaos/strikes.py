"""Strikes and heals faults, and records when. A fault's time is taken just before it strikes."""

import asyncio
import signal
import time

from chaos.network import CONTROLLER
from chaos.plan import LINK_KINDS, OWN_POINTS, STOPS

# Targets that are sets of connections, given the fault's host.
LINK_SETS = {
    "host-links": lambda link, host: link.crosses(host),
    "command-links": lambda link, host: link.crosses(host) and link.kind == "command",
    "report-links": lambda link, host: link.source == host and link.kind == "store",
    "peer-links": lambda link, host: link.crosses(host) and link.kind == "peer",
    "controller-links": lambda link, host: link.source == CONTROLLER,
    "store-links": lambda link, host: link.kind.startswith("store"),
}


class Strikes:
    def __init__(self, rig, network, recorder, after_each):
        self.rig, self.network, self.recorder = rig, network, recorder
        self.after_each = after_each
        self.struck = {}
        self.unhealed = {}
        self.closed = False
        self.census = None
        self.members = []
        self.agents = range(len(rig.agents) or 1)  # Which agent is each host, once placement has chosen.

    def _victims(self, fault):
        target = fault["target"]
        if target == "controller":
            return [self.rig.controller.pid]
        if target in ("worker", "rank0") and self.members:
            return [self.members[fault["rank"]]]
        census = self.census or self.rig.census()
        here = census[self.agents[fault["host"]]]
        if target in ("agent", "host"):
            return [process.pid for process in (here if target == "host" else here[:1])]
        name = f"oarlock-{target}" if target in ("relay", "store") else f"oarlock-rank{fault['rank']}"
        among = here if target == "relay" else [process for host in census for process in host]
        return [process.pid for process in among if process.name == name][:1]

    def strike(self, fault, link=None, delay_s=0.0):
        """False if it is too late, or if the target does not exist yet."""
        if self.closed or fault["index"] in self.struck:
            return False
        fault = dict(fault)
        kind = fault["kind"]
        if link and fault["target"] == "worker" and link.pid in self.members:
            fault["rank"] = self.members.index(link.pid)  # The sender or receiver of the broken frame.
        pids = [] if kind in LINK_KINDS else self._victims(fault)
        if fault["target"] == "link" and link is None:
            return False
        if kind not in LINK_KINDS and (not pids or self.rig.exited.issuperset(pids)):
            return False
        fault.update(pids=pids, t=time.monotonic() + delay_s)
        if fault["target"] == "link":
            hosts = dict(enumerate(self.rig.hosts))  # The controller's is None.
            fault.update(dialler=hosts.get(link.source), reader=hosts.get(link.sender(not fault["upstream"])))
        if kind in LINK_KINDS:
            self._damage(fault, link)
        elif fault["point"] not in OWN_POINTS and kind in ("kill", *STOPS):
            self.rig.signal(pids, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        self.recorder.write("fault", **fault)
        self.struck[fault["index"]] = fault
        if fault["length_s"] or kind in ("freeze", "blackhole", "oneway"):
            self.unhealed[fault["index"]] = fault
        if fault["length_s"]:
            asyncio.get_running_loop().call_later(fault["length_s"] + delay_s, self.heal, fault)
        self.after_each()
        return True

    def _damage(self, fault, chosen):
        host = self.agents[fault["host"]]

        def applies(link, upstream):
            if fault["target"] == "store-client":
                return link.kind == "store-client"
            one_way = fault["kind"] == "oneway"
            if fault["target"] == "link":
                return link is chosen and (not one_way or upstream == fault["upstream"])
            outward = link.sender(upstream) == host
            return LINK_SETS[fault["target"]](link, host) and (not one_way or outward == fault["upstream"])

        if fault["kind"] == "corrupt":
            chosen.flip.add(fault["upstream"])
        elif fault["kind"] == "cut":
            for link in self.network.links:
                if applies(link, True):
                    link.cut()
        else:
            effect = fault["kind"] if fault["kind"] in ("slow", "flaky") else "hold"
            self.network.impose(fault["index"], effect, applies)

    def heal(self, fault):
        if self.unhealed.pop(fault["index"], None):
            self.recorder.write("healed", index=fault["index"])
            self.network.lift(fault["index"])
            if fault["kind"] in STOPS:
                self.rig.signal(set(fault["pids"]) - self.stopped(), signal.SIGCONT)

    def stopped(self):
        return {pid for fault in self.unhealed.values() if fault["kind"] in STOPS for pid in fault["pids"]}
