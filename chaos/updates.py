"""Plans and conducts the `update` runs, whose program is `update_client.py`.

A supervisor keeps 1 to 3 replicas, and perhaps a standby or shadows, while updates follow each other. Up to
three faults strike while a session has half of an update, or soon after. They hit that session or another: a
process or host is killed, frozen or paused, its links go silent, or the update's command raises. What was
frozen or cut off comes back with the weights that it had. Last, every session is lost.

No request may see a mix of weights, old ones after an update has returned, or those of an update that has
raised. A call may fail only with a session that a fault has just struck. The planted bugs are in the program.
"""

import asyncio
import random

from chaos import plan as plans
from chaos.checks.updates import verdict
from chaos.conductor import START_S, Conductor, main, until

FIRST_SEED = 1_000_000
"""The seeds from this one on are `update` runs."""
FAULTS = [
    ("kill", "worker"), ("kill", "worker"), ("kill", "relay"), ("kill", "store"), ("kill", "host"),
    ("freeze", "worker"), ("freeze", "host"), ("silence", "host-links"), ("pause", "host"),
    ("pause", "controller"), ("stall", "host-links"), ("raise", "worker"), ("raise", "worker"),
]  # fmt: skip
LEAST_UPDATES = 6


def blank(seed=FIRST_SEED, replicas=2, standby=1, hosts=1, shadow=False, **settings):
    layout = dict(workers=2 * hosts, hosts=hosts, spare_hosts=hosts * (replicas + standby))
    return plans.blank(
        seed,
        scenario="update",
        recovery="supervisor",
        streams=1,
        replicas=replicas,
        standby=standby,
        shadow=shadow,
        **layout,
        **settings,
    )


def draw(seed):
    rng = random.Random(seed)
    plan = blank(
        seed, rng.choice([1, 2, 2, 3]), rng.choice([0, 1]), rng.choice([1, 1, 2]), tls=rng.random() < 0.5
    )
    count = 0
    for kind, target in rng.choices(FAULTS, k=rng.randint(1, 3)):
        is_passing, count = kind in ("pause", "stall"), count + rng.randint(0, 6)
        lasting_s = rng.uniform(6, 11) * (kind in ("freeze", "silence"))
        details = dict(
            point="update",
            count=count,
            role="serving" if kind == "raise" else rng.choice(["serving", "standby"]),
            after_s=0 if kind == "raise" else rng.choice([0, 0, rng.uniform(0, 0.1)]),
            length_s=rng.uniform(0.5, plans.MAX_PAUSE_S) if is_passing else lasting_s,
        )
        plans.add_fault(plan, kind, target, "passes" if is_passing else "ends", **details)
    return plan | dict(shadow=rng.random() < 0.4)


class UpdateConductor(Conductor):
    """To a fault, "serving" is the session that is half updated, and "standby" any other that lives."""

    async def on_half_updated(self, pid, epoch, awaited):
        """`awaited` is the update's version, or None if it is being run again, on a new session."""
        points = ("update", "awaited-update") if awaited else ("update",)
        due = [each for each in self.pending(*points) if each["count"] < self.heard["half_updated"]]
        half_way = dict(version=awaited, epoch=epoch)
        for fault in sorted(due, key=lambda each: each["kind"] != "raise"):  # A dead session runs no command.
            if fault["after_s"]:
                asyncio.get_running_loop().call_later(fault["after_s"], self.strike, fault, epoch)
            elif self.strike(fault | half_way, epoch) and fault["kind"] == "raise":
                return "raise"

    def strike(self, fault, epoch):
        faults, exited = self.faults, self.cluster.exited
        others = [m for e, m in faults.generations.items() if e != epoch and m.workers.isdisjoint(exited)]
        faults.serving = faults.generations[epoch]
        faults.standby = others[int(fault["fraction"] * len(others))] if others else faults.serving
        return faults.strike(fault)

    async def on_is_calm(self, pid):
        is_stormy = self.pending("update", "awaited-update") or any(
            each["length_s"] for each in self.faults.unhealed.values()
        )
        self.heard["calm"] += not is_stormy
        return self.heard["calm"] > LEAST_UPDATES

    async def start_controller(self):
        await self.cluster.start_controller("first", "chaos.update_client")

    async def meet_faults(self):
        for _ in range(START_S):
            if await until(self.is_controller_out, 1):
                return
            await self.cluster.start_agents()


if __name__ == "__main__":
    main(UpdateConductor, verdict)
