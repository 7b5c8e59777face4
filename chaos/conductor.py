"""Conducts one seeded run: `python -m chaos.conductor FOLDER` reads plan.json there and writes verdict.json.

A lasting fault stays until every survivor has been told or has missed its bound, so that neither healing
nor a restart can do the runtime's work for it. Every wait here has a bound.
"""

import asyncio
import contextlib
import json
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from chaos.checks import verdict
from chaos.cluster import Cluster
from chaos.faults import LINK_KINDS, Faults, Members
from chaos.proxy import CONTROLLER, Link, Proxy, Tripwire
from chaos.record import History, Recorder

PAST_THE_BOUND_S = 13
"""The bound, what one kind of hang is excused for, and the time for survivors to exit."""
START_S = 90
POINT_S = 5
"""How long a fault may wait for its point after it is due."""


async def until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.02)
    return condition()


class Conductor:
    def __init__(self, plan, folder):
        self.plan, self.recorder = plan, Recorder(folder, "conductor")
        self.recorder.write("plan", plan=plan)
        self.cluster = Cluster(plan, folder, self.recorder)
        self.proxy = Proxy(f"{self.cluster.subnet}.200", plan["seed"], self.note_held)
        self.faults = Faults(self.cluster, self.proxy, self.recorder, lambda: self.schedule("follow"))
        # The proxy is one Python thread, so it reads along for `secrecy` only where it can keep up.
        is_read = plan["tls"] and plan["workers"] <= 16
        self.is_proxied = is_read or any(f["kind"] in LINK_KINDS or f["link"] for f in plan["faults"])
        self.heard, self.ended, self.lag_s = Counter(), set(), 0
        self.stop, self.go = asyncio.Event(), asyncio.Event()

    # What the run's processes say. Each blocks until it is answered.

    async def answer(self, reader, writer):
        with contextlib.suppress(ConnectionError, asyncio.CancelledError), contextlib.closing(writer):
            if line := await reader.readline():
                message = json.loads(line)
                self.heard[what := message.pop("what")] += 1
                writer.write(json.dumps(await getattr(self, f"on_{what}")(**message)).encode() + b"\n")
                await writer.drain()

    async def on_plan(self, pid):
        return {"plan": self.plan, "hosts": self.cluster.hosts}

    async def on_connect(self, pid, address, thread, host, route):
        for fault in self.pending("start"):
            is_next_start = self.faults.struck if fault["index"] else not self.heard["started"]
            if is_next_start and self.heard["connect"] > fault["count"]:
                self.faults.strike(fault)
        if not self.is_proxied or address[0] not in self.cluster.addresses:
            return address
        if "{}:{}".format(*address) in self.cluster.hosts:
            if host == CONTROLLER:
                kind = "push" if route == "transfer" else "command"
            else:
                kind = "shard" if route == "shards" else "peer"
        else:
            kind = "store-client" if thread == "_store_client" else "store"
        return await self.proxy.route(
            Link(kind, host, self.cluster.addresses.index(address[0])), tuple(address)
        )

    async def on_started(self, pid, epoch, pids, hosts):
        self.faults.generations[epoch] = members = Members(pid, pids, hosts)
        self.faults.standby = members
        for worker in pids:
            self.cluster.watch(worker)
        self.recorder.write("generation", epoch=epoch, pids=list(members.pids))
        self.cluster.note_shared_files([pid, pids[0], pids[-1]])

    async def on_running(self, pid, epoch):
        self.faults.serving = self.faults.generations[epoch]
        if self.heard["running"] == 1:
            self.schedule("bytes", self.arm)
            self._timer = asyncio.create_task(self.schedule_once_ready())

    async def schedule_once_ready(self):
        await until(lambda: self.heard["started"] > self.plan["standby"], START_S)
        self.heard["ready"] += 1
        self.schedule("time")

    async def on_orders(self, pid):
        restarts = lambda: any(fault["kind"] == "restart" for fault in self.faults.struck.values())  # noqa: E731
        while not await until(lambda: self.stop.is_set() or restarts(), 60):
            pass
        return "restart" if restarts() else "stop"

    async def on_point(self, pid, index, delay_s):
        return self.faults.strike(self.plan["faults"][index], delay_s=delay_s)

    async def on_ended(self, pid, epoch):
        self.ended.add(epoch)

    async def on_closing(self, pid):
        for fault in self.pending("close"):
            asyncio.get_running_loop().call_later(0.02 * fault["fraction"] ** 2, self.faults.strike, fault)

    async def on_over(self, pid):
        await self.go.wait()

    async def on_recovered(self, pid):
        """What was frozen or cut off comes back while its successor runs."""
        self.heal(self.faults.unhealed.values())

    def note_held(self, index, link, upstream):
        self.recorder.write("held-bytes", index=index)

    def pending(self, *points):
        return [
            f for f in self.plan["faults"] if f["point"] in points and f["index"] not in self.faults.struck
        ]

    def schedule(self, point, action=None):
        for fault in self.pending(point):
            asyncio.get_running_loop().call_later(fault["after_s"], action or self.faults.strike, fault)

    def arm(self, fault):
        def watches(link):
            is_to_donor = link.destination == len(self.cluster.hosts) - 1
            return link.kind == fault["link"] and (fault["target"] != "donor" or is_to_donor)

        def trip(link):
            self.faults.strike(fault, link)

        self.proxy.tripwires.append(Tripwire(watches, fault["upstream"], fault["count"], trip))

    def heal(self, faults):
        for fault in list(faults):
            self.faults.heal(fault)

    # The course of the run.

    def is_controller_out(self):
        pid = self.cluster.controller.pid
        is_frozen = any(f["kind"] == "freeze" and pid in f["pids"] for f in self.faults.unhealed.values())
        return bool(self.heard["over"]) or pid in self.cluster.exited or is_frozen

    def fatal(self):
        return [fault for fault in self.faults.struck.values() if fault["expect"] == "ends"]

    def are_workers_gone(self):
        """Those of every generation that a fatal fault has hit. A frozen host's cannot go yet.

        A supervisor moves on before the verdict, so its controller must have had the ending as well.
        """
        hit = self.faults.generations
        if self.plan["recovery"] == "supervisor":
            hit = {epoch: m for epoch, m in hit.items() if any(self.hits(fault, m) for fault in self.fatal())}
            if not self.ended.issuperset(hit):
                return False
        gone = self.cluster.exited | {
            p for f in self.faults.unhealed.values() if f["kind"] == "freeze" for p in f["pids"]
        }
        return all(members.workers <= gone for members in hit.values())

    def hits(self, fault, members):
        is_first = members is self.faults.generations[0]
        if fault["pids"]:
            return not members.pids.isdisjoint(fault["pids"]) and (
                is_first or fault["target"] != "controller"
            )
        return fault["address"] in members.hosts if fault["address"] and self.plan["standby"] else is_first

    async def until_bound(self, condition):
        last = max((fault["t"] for fault in self.faults.struck.values()), default=time.monotonic())
        await until(condition, last + PAST_THE_BOUND_S - time.monotonic())

    async def meet_faults(self):
        faults, out = self.faults, self.is_controller_out
        await until(lambda: self.heard["ready"] or out(), START_S)
        for points in ("time", "command", "timer", "bad-page", "bytes"), ("follow", "start"):
            if due := [fault["after_s"] for fault in self.pending(*points)]:
                is_over = lambda p=points: not self.pending(*p) or (out() and self.are_workers_gone())  # noqa: E731
                await until(is_over, max(due) + POINT_S)
        is_passing = lambda: any(fault["length_s"] for fault in faults.unhealed.values())  # noqa: E731
        await until(lambda: not is_passing(), 15)
        if not self.fatal():
            await until(out, self.plan["duration_s"])
        elif self.plan["recovery"] == "supervisor":
            has_moved = lambda: not any(self.hits(fault, faults.serving) for fault in self.fatal())  # noqa: E731
            await self.until_bound(lambda: self.are_workers_gone() and (has_moved() or out()))
            faults.closed = True
            await self.restore()
            await asyncio.sleep(self.plan["duration_s"])
        else:
            await self.until_bound(out)
        faults.closed |= not self.pending("close")
        self.stop.set()
        await until(out, 2 * PAST_THE_BOUND_S)
        faults.closed = True
        if not self.plan["eager"] or not self.heard["over"]:
            await self.until_bound(self.are_workers_gone)

    async def restore(self):
        """Heals whatever the next generation cannot do without."""
        lasting = [fault for fault in self.faults.unhealed.values() if fault["kind"] != "restart"]
        has_spare = self.plan["spare_hosts"] and (len(lasting) == 1 or self.plan["standby"])
        if not has_spare:
            killed = {pid for fault in lasting if fault["kind"] == "kill" for pid in fault["pids"]}
            agents = killed.intersection(agent.pid for agent in self.cluster.agents)
            await until(lambda: agents <= self.cluster.exited, START_S)  # The error can come sooner.
            await self.cluster.start_agents()
        for fault in lasting:
            is_replaceable = fault["target"] in ("worker", "relay", "store", "donor") or (
                has_spare and (fault["address"] or fault["target"] == "agent")
            )
            if not is_replaceable:
                self.faults.heal(fault)

    async def recover(self):
        cluster = self.cluster
        await self.restore()
        await until(self.is_controller_out, 2 * PAST_THE_BOUND_S)
        self.go.set()
        if any(f["kind"] == "kill" and f["target"] == "controller" for f in self.faults.struck.values()):
            await cluster.start_controller("second")
        await self.await_exit()

    async def await_exit(self):
        cluster = self.cluster
        if not await until(lambda: cluster.controller.pid in cluster.exited, START_S):
            self.recorder.write("hung")
            cluster.signal([cluster.controller.pid], signal.SIGABRT)  # Its stacks go to output.txt.
        elif status := await cluster.controller.wait():
            self.recorder.write("crashed", status=status)
        self.heal(self.faults.unhealed.values())

    async def measure_lag(self):
        while True:
            due = time.monotonic() + 0.05
            await asyncio.sleep(0.05)
            self.lag_s = max(self.lag_s, time.monotonic() - due)

    async def start_controller(self):
        await self.cluster.start_controller("first")

    async def run(self):
        server = await asyncio.start_unix_server(self.answer, "\0" + self.cluster.control, backlog=4096)
        lag = asyncio.create_task(self.measure_lag())
        try:
            self.cluster.read_output(True)
            await self.cluster.start_agents()
            await self.start_controller()
            await self.meet_faults()
            await self.recover()
            await self.cluster.audit()
        finally:
            lag.cancel()
            for kind in self.proxy.plain if self.plan["tls"] else ():
                self.recorder.write("plain", link=kind)
            self.recorder.write("finished", lag_s=self.lag_s)
            await self.cluster.clear()
            server.close()


async def conduct(conductor, plan, folder):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    await conductor(plan, folder).run()


def main(conductor, judge):
    folder = Path(sys.argv[1])
    asyncio.run(conduct(conductor, json.loads((folder / "plan.json").read_text()), folder))
    (folder / "verdict.json").write_text(json.dumps(judge(History([folder])), indent=1))


if __name__ == "__main__":
    main(Conductor, verdict)
