"""Plans and conducts the `maintenance` runs. They are `save` runs whose rounds have an operator's work.

Their sessions follow a hosts file, a supervisor keeps a value with a short life, parts may be large enough
for forked copiers, and hosts may be nearly full. The work is `drain --to` with an edit of the hosts file,
SIGTERM to each agent in turn or behind a one-way cut, and a long pause of the supervisor's program.
"""

import math
import random

from chaos import census, saves
from chaos.checks.saves import verdict
from chaos.conductor import main

FIRST_SEED = 3_000_000
WORKS = [
    "drain to a new host",
    "restart each agent",
    "stop behind a cut",
    "freeze the controller",
    "any fault",
]
MOST_VALUES = 2 * saves.ROUNDS + 2
RESTART_S = 8


def add_work(plan, rng, turn, work):
    point = rng.choice(["half-confirmed", "confirmed", "search"])
    if work == "drain to a new host":
        saves.add_fault(plan, turn, "drain", "agent", point, rng.uniform(0.1, 3), how="to")
    elif work == "restart each agent":
        for each in [point, *["roll"] * (plan["hosts"] + plan["spare_hosts"] - 1)]:
            saves.add_fault(plan, turn, "stop", "agent", each, 0.1)
    elif work == "stop behind a cut":
        kind, target = rng.choice([("one-way", "host-links"), ("silence", "inbound-links")])
        fraction = rng.random()  # It picks the host.
        saves.add_fault(plan, turn, kind, target, "confirmed", rng.uniform(12, 20), fraction=fraction)
        saves.add_fault(plan, turn, "stop", "agent", "confirmed", 0.1, fraction=fraction)
    elif work == "freeze the controller":
        saves.add_fault(plan, turn, "freeze", "controller", point, rng.uniform(8, 30))
    else:
        kind, target = rng.choice([each for each in saves.FAULTS if each[1] != "controller"])
        saves.draw_fault(plan, rng, turn, rng.choice(["copy", "read"]), kind, target)


def draw(seed):
    """Any two seeds in a row have every kind of work."""
    rng = random.Random(seed)
    size_bytes, copies = rng.choice([1 << 19, 5 << 20, 17 << 20, 33 << 20]), 1 + seed % 2
    settings = dict(scenario="maintenance", copies=copies, size_bytes=size_bytes, duration_s=120)
    plan = saves.blank(seed, rng.choice([1, 2]), tls=rng.random() < 0.5, **settings)
    plan["spare_hosts"] += 2  # The supervisor needs some, and one is not listed.
    if rng.random() < 0.5:
        parts = math.ceil(MOST_VALUES * plan["workers"] * copies / (plan["hosts"] + plan["spare_hosts"] - 2))
        plan["save_mib"] = math.ceil((max(parts, 3) + 0.5) * size_bytes / (1 << 20))
    for turn in range(saves.ROUNDS):
        add_work(plan, rng, turn, WORKS[(seed * saves.ROUNDS + turn) % len(WORKS)])
    return plan


class MaintenanceConductor(saves.SaveConductor):
    def __init__(self, plan, folder):
        super().__init__(plan, folder)
        self.repair_s += RESTART_S * len(self.cluster.hosts)
        self.hosts_file, self.unlisted = folder / "hosts.txt", None

    def list_all_but(self, unlisted):
        self.unlisted, draft = unlisted, self.hosts_file.with_suffix(".new")
        draft.write_text("\n".join(host for host in self.cluster.hosts if host != unlisted))
        draft.rename(self.hosts_file)

    async def on_plan(self, pid):
        self.list_all_but(self.cluster.hosts[-1])
        return await super().on_plan(pid) | dict(hosts_file=str(self.hosts_file))

    async def on_next_round(self, pid):
        """A save that was refused for room reached no stage, so its faults strike an older value's holder."""
        pairs = zip(self.cluster.hosts, self.cluster.agents, strict=True)
        holders = [host for host, agent in pairs if census.parts_of(agent.pid)]
        for fault in self.pending(*saves.STAGES):
            if holders and fault["round"] == self.round and fault["target"] != "worker":
                self.strike(fault, holders, [None])
        return await super().on_next_round(pid)

    async def drain(self, fault, host, *options):
        if fault["how"] == "to":
            options += "--to", self.unlisted
            self.list_all_but(host)
        await super().drain(fault, host, *options)

    async def follow(self, fault, host, agent, workers):
        await super().follow(fault, host, agent, workers)
        hosts = self.cluster.hosts
        if rest := [each for each in self.pending("roll") if each["round"] == fault["round"]]:
            self.strike(rest[0], [hosts[hosts.index(host) - 1]], workers)


if __name__ == "__main__":
    main(MaintenanceConductor, verdict)
