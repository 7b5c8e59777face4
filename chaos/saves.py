"""Plans and conducts the `save` runs, whose program is `save_client.py`.

A run has a few rounds. In each, a fault strikes at one stage of a save or a restore, and perhaps a second one
while agents copy parts after that. Agents that are killed, stopped or drained come back empty. A round ends
once no agent reports a missing copy, so values from earlier rounds survive only if they have been repaired.
Any 66 seeds in a row plan every fault at each of the 11 stages, and half use TLS. The program has the planted
bugs, and wraps two private methods to see the stages.

Each copy is followed by reading the agents' memory. A confirmed part may be lost only if as many of its
holders as it has copies were killed, each within 10 s of the last. It must be restored byte for byte, unless
each holder is dead or has been out of reach for 4 s. Nothing may outlast its release or time to live.
"""

import asyncio
import json
import random
import signal
import time
from types import SimpleNamespace

from chaos import census
from chaos import plan as plans
from chaos.checks.saves import verdict
from chaos.conductor import START_S, Conductor, main, until
from chaos.proxy import Link, Tripwire

FIRST_SEED = 2_000_000
"""The seeds from this one on are `save` runs."""
STAGES = [
    "offer", "keep", "spread", "copy", "confirm", "half-confirmed", "confirmed", "search", "read", "adopt",
    "release",
]  # fmt: skip
FAULTS = [
    ("kill", "worker"), ("freeze", "worker"), ("pause", "worker"),
    ("kill", "agent"), ("kill", "host"), ("freeze", "agent"), ("freeze", "host"), ("pause", "agent"),
    ("silence", "host-links"), ("silence", "peer-links"), ("silence", "command-links"),
    ("kill", "controller"), ("freeze", "controller"), ("pause", "controller"),
    ("silence", "controller-links"), ("stall", "host-links"), ("stop", "agent"), ("drain", "agent"),
]  # fmt: skip
SECOND_FAULTS = [("kill", "agent"), ("freeze", "agent"), ("silence", "host-links"), ("stop", "agent")]
ROUNDS, REPAIR_S = 3, 40
PAST_ITS_LIFE_S = 12
"""A message between agents may have been held up for as long as its connection lasts."""


def blank(seed=FIRST_SEED, hosts=2, slots=1, **settings):
    layout = dict(workers=slots * hosts, hosts=hosts, spare_hosts=hosts + 4)
    defaults = dict(scenario="save", copies=2, size_bytes=5 << 20, ttl_s=20, duration_s=60)
    return plans.blank(seed, streams=1, **layout, **defaults | settings)


def add_fault(plan, turn, kind, target, point, length_s, **details):
    """An agent that has exited comes back after `length_s`."""
    expect = "passes" if kind in ("pause", "stall") else "ends"
    return plans.add_fault(
        plan, kind, target, expect, point=point, round=turn, length_s=length_s, rank=0, **details
    )


def draw_fault(plan, rng, turn, point, kind, target):
    least_s, most_s = (6, 11) if kind in ("freeze", "silence") else (0.1, 8)
    most_s = plans.MAX_PAUSE_S if kind in ("pause", "stall") else most_s
    add_fault(plan, turn, kind, target, point, rng.uniform(least_s, most_s))


def draw(seed):
    """Any 66 seeds in a row have every fault at every stage."""
    rng, pairs = random.Random(seed), [(stage, *fault) for stage in STAGES for fault in FAULTS]
    random.Random(0).shuffle(pairs)
    settings = dict(copies=rng.choice([1, 2, 2, 2, 3]), size_bytes=rng.choice([1 << 14, 1 << 19, 5 << 20]))
    plan = blank(seed, rng.choice([1, 2]), rng.choice([1, 2]), tls=rng.random() < 0.5, **settings)
    for turn in range(ROUNDS):
        draw_fault(plan, rng, turn, *pairs[(seed * ROUNDS + turn) % len(pairs)])
        if plan["faults"][-1]["expect"] == "ends" and rng.random() < 0.4:
            draw_fault(plan, rng, turn, "repair", *rng.choice(SECOND_FAULTS))
    return plan


class SaveConductor(Conductor):
    def __init__(self, plan, folder):
        super().__init__(plan, folder)
        self.is_proxied, self.round, self.revivals = True, -1, []
        self.starting, self.repair_s = asyncio.Lock(), REPAIR_S

    async def on_connect(self, pid, address, thread, host, route):
        if route == "shards" and pid == self.cluster.agents[host].pid:
            return await self.proxy.route(
                Link("copy", host, self.cluster.addresses.index(address[0])), (*address,)
            )
        return await super().on_connect(pid, address, thread, host, route)

    async def on_stage(self, pid, stage, hosts, workers):
        """`hosts` are those that the stage concerns."""
        for fault in (each for each in self.pending(stage) if each["round"] == self.round):
            if stage in ("copy", "read", "repair"):
                self.strike_in_passing(fault, "shard" if stage == "read" else "copy", workers)
            else:
                self.strike(fault, hosts, workers)

    def strike_in_passing(self, fault, kind, workers):
        def trip(link):
            self.strike(fault, [self.cluster.hosts[end] for end in (link.destination, link.source)], workers)

        after_bytes = int(random.Random(fault["fraction"]).uniform(0.3, 1) * self.plan["size_bytes"])
        self.proxy.tripwires.append(Tripwire(lambda link: link.kind == kind, False, after_bytes, trip))

    def strike(self, fault, hosts, workers):
        cluster = self.cluster
        host, worker = (each[int(fault["fraction"] * len(each))] for each in (hosts, workers))
        agent = cluster.agents[cluster.hosts.index(host)]
        pids = dict(agent=agent.pid, worker=worker, controller=cluster.controller.pid)
        by_target = {target: [pid] for target, pid in pids.items()}
        self.faults.serving = SimpleNamespace(hosts=[host], by_target=by_target, pids=pids.values())
        if (
            fault["kind"] == "kill"
            and fault["target"] in ("agent", "host")
            and fault in self.pending(fault["point"])
        ):
            cluster.signal([agent.pid], signal.SIGSTOP)
            fault = fault | dict(parts=census.parts_of(agent.pid))
        if self.faults.strike(fault | dict(host=host)):
            self.revivals.append(asyncio.create_task(self.follow(fault, host, agent, workers)))

    async def follow(self, fault, host, agent, workers):
        await self.on_stage(0, "repair", [], workers)
        if fault["kind"] == "drain":
            await self.drain(fault, host)
            self.cluster.signal([agent.pid], signal.SIGKILL)
        if fault["kind"] in ("kill", "stop", "drain") and fault["target"] in ("agent", "host"):
            await agent.wait()
            await asyncio.sleep(fault["length_s"])
            async with self.starting:
                await self.cluster.start_agents()

    async def drain(self, fault, host, *options):
        status, _ = await self.operate("drain", host, "--wait", "--timeout", str(START_S), *options)
        self.recorder.write("drained", host=host, status=status, round=fault["round"])

    async def on_census(self, pid, event="census"):
        began_s, pids = time.monotonic(), (agent.pid for agent in self.cluster.agents)
        holders = census.holders(dict(zip(self.cluster.hosts, pids, strict=True)))
        self.recorder.write(event, begin=began_s, holders=holders)

    async def operate(self, *arguments):
        command = await self.cluster.spawn(len(self.cluster.hosts), "-m", "oarlock", *arguments, stdout=-1)
        output, _ = await command.communicate()
        return command.returncode, output

    async def unrest(self):
        if not all(task.done() for task in self.revivals) or self.faults.unhealed:
            return "a fault has not passed"
        rows = json.loads(
            (await self.operate("status", "--json", "--hosts", ",".join(self.cluster.hosts)))[1]
        )
        return [row for row in rows["hosts"] if row["state"] != "up" or row["saved"]["short_values"]]

    async def on_next_round(self, pid):
        """Returns whether there is one, once the fleet has been whole for two seconds."""
        began_s = calm_since_s = time.monotonic()
        while self.faults.struck and ((unrest := await self.unrest()) or time.monotonic() < calm_since_s + 2):
            calm_since_s = time.monotonic() if unrest else calm_since_s
            if calm_since_s > began_s + self.repair_s:
                self.recorder.write("unrepaired", what=str(unrest))
                break
            await asyncio.sleep(0.5)
        self.proxy.tripwires.clear()
        await self.on_census(pid, "whole")
        self.round += 1
        return self.round <= max((fault["round"] for fault in self.plan["faults"]), default=0)

    async def start_controller(self):
        self.heard["controllers"] += 1
        await self.cluster.start_controller(str(self.heard["controllers"]), "chaos.save_client")

    async def meet_faults(self):
        while await until(lambda: self.cluster.controller.pid in self.cluster.exited, ROUNDS * START_S):
            victims = (f["pids"] for f in self.faults.struck.values() if f["kind"] == "kill")
            if [self.cluster.controller.pid] not in victims:
                return
            await self.start_controller()

    async def recover(self):
        await self.await_exit()

        def left_bytes():
            return sum(census.stored_bytes(agent.pid) for agent in self.cluster.agents)

        if not await until(lambda: not left_bytes(), self.plan["ttl_s"] + PAST_ITS_LIFE_S):
            self.recorder.write("leaked", size_bytes=left_bytes())


if __name__ == "__main__":
    main(SaveConductor, verdict)
