"""Conducts one seeded run: `python -m chaos.trial FOLDER` reads plan.json there and writes verdict.json.

A lasting fault stays until every survivor has been told or has missed its bound, so that neither healing
nor a restart can do the product's work for it. Every wait here has a bound.
"""

import asyncio
import contextlib
import json
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from chaos import processes
from chaos.network import CONTROLLER, Link, Network, Tripwire
from chaos.plan import FROM_OUTSIDE, LINK_KINDS
from chaos.promises import verdict
from chaos.record import History, Recorder
from chaos.rig import Rig
from chaos.strikes import Strikes

PAST_THE_BOUND_S = 10.5
POINT_WAIT_S = 3
SAMPLE_MEMORY_S = 10


async def until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.02)
    return condition()


class Trial:
    def __init__(self, plan, folder):
        self.plan, self.faults = plan, plan["faults"]
        self.recorder = Recorder(folder, "conductor")
        self.recorder.write("run", one_clock=True)
        self.rig = Rig(plan, folder, self.recorder)
        self.network = Network(f"{self.rig.subnet}.200", plan["seed"], self.note_silence)
        self.strikes = Strikes(self.rig, self.network, self.recorder, self.strike_companions)
        on_links = any(f["kind"] in LINK_KINDS or f["point"].endswith("bytes") for f in self.faults)
        self.proxied = on_links or plan["tls"]
        self.lag_s = 0
        self.heard = Counter()
        self.workers = set()
        self.armed = set()
        self.began = None
        self.stop, self.go = asyncio.Event(), asyncio.Event()

    # What the run's processes say, each standing still until it is answered.

    async def answer(self, reader, writer):
        with contextlib.suppress(ConnectionError, asyncio.CancelledError), contextlib.closing(writer):
            if line := await reader.readline():
                message = json.loads(line)
                what = message.pop("what")
                self.heard[what] += 1
                writer.write(json.dumps(await getattr(self, f"on_{what}")(**message)).encode() + b"\n")
                await writer.drain()

    async def on_plan(self, pid):
        return {"plan": self.plan, "hosts": self.rig.hosts}

    async def on_connect(self, pid, address, name, thread, host):
        if name.startswith("oarlock-rank") and not self.strikes.members and not self.heard["over"]:
            self.enrol(pid)
        for fault in self.at("join"):
            if self.heard["connect"] > fault["count"] and not self.heard["started"]:
                self.strikes.strike(fault)
        # An address on no host is a relay making a socket pair for a worker.
        if not self.proxied or self.go.is_set() or address[0] not in self.rig.addresses:
            return address
        if "{}:{}".format(*address) in self.rig.hosts:
            kind = "command" if host == CONTROLLER else "peer"
        else:
            kind = "store-client" if thread.startswith("store_client") else "store"
        destination = self.rig.addresses.index(address[0])
        return await self.network.route(Link(kind, host, destination, pid), tuple(address))

    async def on_started(self, pid, pids, hosts):
        if self.rig.hosts:
            self.strikes.agents = [self.rig.hosts.index(host) for host in dict.fromkeys(hosts)]
        for worker in pids:
            self.enrol(worker)
        self.strikes.members, self.strikes.census = pids, self.rig.census()
        self.rig.note_shared_files([pid, *pids[:1], *pids[-1:]])

    async def on_running(self, pid):
        self.began = time.monotonic()
        for fault in self.at("random"):
            self.later(fault["after_s"], self.strikes.strike, fault)
        for fault in self.at("bytes"):
            self.later(fault["after_s"], self.arm, fault)
        if any(fault["kind"] == "restart" for fault in self.faults):
            await until(lambda: self.strikes.struck or self.stop.is_set(), 60)
            return "restart"
        await self.stop.wait()
        return "stop"

    async def on_push(self, pid):
        for fault in self.at("push", "push-bytes"):
            if self.began and time.monotonic() - self.began > fault["after_s"]:
                if fault["point"] == "push":
                    self.later(fault["fraction"] * 0.005, self.strikes.strike, fault)
                else:
                    self.arm(fault)

    async def on_point(self, pid, index, delay_s=0.0):
        return self.strikes.strike(self.faults[index], delay_s=delay_s)

    async def on_closing(self, pid):
        for fault in self.at("close"):
            if fault["fraction"] < 0.4:
                self.strikes.strike(fault)
            else:
                self.later((fault["fraction"] - 0.4) * 0.01, self.strikes.strike, fault)

    async def on_over(self, pid):
        self.strikes.closed = True
        await self.go.wait()

    async def on_recovered(self, pid):
        pass

    def at(self, *points):
        return [f for f in self.faults if f["point"] in points and f["index"] not in self.strikes.struck]

    def later(self, delay_s, call, fault):
        asyncio.get_running_loop().call_later(delay_s, call, fault)

    def arm(self, fault):
        if fault["index"] not in self.armed:
            self.armed.add(fault["index"])
            trip = lambda link: self.strikes.strike(fault, link)  # noqa: E731
            self.network.tripwires.append(Tripwire(fault["link"], fault["upstream"], fault["count"], trip))

    def note_silence(self, index, link, upstream):
        hosts = dict(enumerate(self.rig.hosts))  # The controller's is None.
        sender, to = hosts.get(link.sender(upstream)), hosts.get(link.sender(not upstream))
        self.recorder.write("silent", index=index, sender=sender, to=to)

    def enrol(self, pid):
        if pid not in self.workers:
            self.workers.add(pid)
            self.recorder.write("worker", pid=pid)
            self.rig.watch(pid)

    # The course of the run.

    def controller_out(self):
        pid = self.rig.controller.pid
        frozen = any(f["kind"] == "freeze" and pid in f["pids"] for f in self.strikes.unhealed.values())
        return bool(self.heard["over"]) or pid in self.rig.exited or frozen

    async def strike_all(self):
        """A fault whose point never comes strikes anyway, if it can, and is recorded as random."""
        await until(lambda: self.began or self.controller_out(), 40)
        if self.at("close"):
            return await asyncio.sleep(self.faults[0]["after_s"])
        prompt = [fault for fault in self.faults if fault["point"] != "late"]
        done = lambda: len(self.strikes.struck) >= len(prompt) or self.controller_out()  # noqa: E731
        if not await until(done, POINT_WAIT_S):
            for fault in prompt:
                if fault["kind"] in FROM_OUTSIDE:
                    self.strike_now({**fault, "point": "random"})
        for fault in self.at("late"):
            await until(lambda: self.strikes.closed or not self.at("late"), fault["after_s"] + POINT_WAIT_S)

    def strike_now(self, fault):
        link = next((link for link in self.network.links if link.kind == fault["link"]), None)
        self.strikes.strike(fault, link)

    def strike_companions(self):
        for fault in self.at("together"):
            self.strike_now(fault)
        for fault in self.at("late"):
            self.later(fault["after_s"], self.strike_now, fault)

    async def sample_memory(self):
        while True:
            await asyncio.sleep(min(SAMPLE_MEMORY_S, self.plan["duration_s"] / 10))
            sizes = Counter(controller=processes.memory_bytes(self.rig.controller.pid))
            for host in self.rig.census():
                for process in host:
                    role = process.name[8:].rstrip("0123456789") if process.of_a_generation else "agent"
                    sizes[role] += processes.memory_bytes(process.pid)
            self.recorder.write("memory", sizes=sizes)

    async def measure_lag(self):
        while True:
            due = time.monotonic() + 0.05
            await asyncio.sleep(0.05)
            self.lag_s = max(self.lag_s, time.monotonic() - due)

    async def first_generation(self):
        strikes = self.strikes
        await self.strike_all()
        passing = lambda: any(fault["length_s"] for fault in strikes.unhealed.values())  # noqa: E731
        if not self.at("close"):
            await until(lambda: not passing(), 15)
            fatal = any(fault["expect"] == "ends" for fault in strikes.struck.values())
            sampler = self.plan["duration_s"] > 1 and asyncio.create_task(self.sample_memory())
            await until(self.controller_out, PAST_THE_BOUND_S if fatal else self.plan["duration_s"])
            if sampler:
                sampler.cancel()
        self.stop.set()
        await until(self.controller_out, 2 * PAST_THE_BOUND_S)
        strikes.closed = True
        await until(lambda: not passing(), 15)
        if not self.plan["eager"]:
            last = max((fault["t"] for fault in strikes.struck.values()), default=time.monotonic())
            told = lambda: self.workers <= self.rig.exited | strikes.stopped()  # noqa: E731
            await until(told, last + PAST_THE_BOUND_S - time.monotonic())

    def replaced(self, fault):
        return self.plan["spare"] and fault["target"] == "host" and len(self.faults) == 1

    async def second_generation(self):
        """Frozen processes wake only once their successors are running, where that can be."""
        rig, strikes = self.rig, self.strikes
        for fault in list(strikes.unhealed.values()):
            if fault["target"] not in ("worker", "rank0", "relay", "store") and not self.replaced(fault):
                strikes.heal(fault)
        await until(self.controller_out, 2 * PAST_THE_BOUND_S)
        if not self.plan["spare"] or len(self.faults) > 1:
            await rig.start_agents()
        self.go.set()
        if any(f["kind"] == "kill" and f["target"] == "controller" for f in strikes.struck.values()):
            await rig.start_controller("second")
        await until(lambda: self.heard["recovered"] or not strikes.unhealed, 2)
        for fault in list(strikes.unhealed.values()):
            strikes.heal(fault)
        patience_s = (
            45 if self.heard["over"] or not strikes.struck or rig.controller.pid in rig.exited else 15
        )
        if not await until(lambda: rig.controller.pid in rig.exited, patience_s):
            self.recorder.write("hung")
            rig.signal([rig.controller.pid], signal.SIGABRT)  # Its stacks go to output.txt.
        elif status := await rig.controller.wait():
            self.recorder.write("crashed", status=status)

    async def run(self):
        server = await asyncio.start_unix_server(self.answer, "\0" + self.rig.line, backlog=4096)
        lag = asyncio.create_task(self.measure_lag())
        try:
            await self.rig.start_agents()
            hog = ("-S", "-c", "while True: pass")
            hogs = [await self.rig.spawn(CONTROLLER, *hog) for _ in range(self.plan["hogs"])]
            for fault in self.at("join-bytes"):
                self.arm(fault)
            await self.rig.start_controller("first")
            await self.first_generation()
            self.rig.signal([hog.pid for hog in hogs], signal.SIGKILL)
            await self.second_generation()
            await self.rig.audit()
        finally:
            lag.cancel()
            for kind in self.network.plain if self.plan["tls"] else ():
                self.recorder.write("plain", link=kind)
            self.recorder.write("finished", lag_s=self.lag_s)
            await self.rig.clear()
            server.close()


async def conduct(plan, folder):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    await Trial(plan, folder).run()


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    asyncio.run(conduct(json.loads((folder / "plan.json").read_text()), folder))
    (folder / "verdict.json").write_text(json.dumps(verdict(History(folder)), indent=1))
