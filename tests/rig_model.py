"""A model of workers, hosts and links that drives the real monitor on a simulated clock.

A command gives each rank a list of steps: `Work` or `Meet`. Hosts report at their own moments, over links
that keep order but add delay, so the monitor never sees one consistent picture.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from oarlock.membership.messages import Failure, Part, Report, Spec, Tally, Wait, WorkerReport
from oarlock.membership.monitor import Monitor

TICK_S = 0.05
PING_TICKS = 5


@dataclass
class Work:
    seconds: float
    busy: bool = False
    raises: bool = False


@dataclass
class Meet:
    """Everyone sends to everyone or, in a star, to the first member, which then answers them all."""

    members: tuple
    star: bool = False
    what: str = "allreduce"


@dataclass
class Command:
    steps: list
    after_sync_s: float | None = None
    """If set, it is issued this long after all earlier commands finish, and otherwise with the last one."""
    issued_at: float = math.inf


@dataclass
class Host:
    part: Part
    phase: int
    delay_s: float
    in_flight: deque = field(default_factory=deque)
    failures: list = field(default_factory=list)


class Worker:
    def __init__(self, world, rank, host):
        self.world, self.rank, self.host = world, rank, host
        self.done = self.progress = 0
        self.idle, self.busy, self.wait, self.beat_at = True, False, None, 0
        self.entered, self.entered_in = Tally(0, [0] * world.size), Tally(0, [0] * world.size)
        self.moved_at = self.waiting_since = 0
        self.read, self.written = [0] * world.size, [0] * world.size
        self.life = self._live()

    def step(self):
        def position():
            return self.done, self.progress, self.entered, self.idle

        before, was_waiting = position(), self.wait
        self.beat_at = self.world.now
        next(self.life, None)
        if position() != before:
            self.moved_at = self.waiting_since = self.world.now
        elif not was_waiting:
            self.waiting_since = self.world.now

    def _live(self):
        for number, command in enumerate(self.world.commands, 1):
            while self.world.now < command.issued_at + self.host.delay_s:
                self.idle = True
                yield
            self.idle = False
            for step in command.steps[self.rank]:
                yield from self._meet(step, number) if isinstance(step, Meet) else self._work(step, number)
            self.done = number
        self.idle = True

    def _work(self, work, number):
        self.busy, until = work.busy, self.world.now + work.seconds
        while self.world.now < until:
            yield
        self.busy, self.progress = False, self.progress + work.busy
        if work.raises:
            self.host.failures.append(Failure(self.rank, number, number, "the model's traceback"))

    def _meet(self, meet, number):
        pairs = self.entered.pairs, self.entered_in.pairs
        if whole := len(meet.members) == self.world.size:
            self.entered, self.entered_in = Tally(self.entered.world + 1, pairs[0]), Tally(number, pairs[1])
        else:
            self.entered = Tally(
                self.entered.world, [n + (r in meet.members) for r, n in enumerate(pairs[0])]
            )
            latest = [number if r in meet.members else n for r, n in enumerate(pairs[1])]
            self.entered_in = Tally(self.entered_in.world, latest)
        root, others = meet.members[0], [rank for rank in meet.members if rank != self.rank]
        if not meet.star:
            rounds = [(others, others)]
        else:
            rounds = [([], others), (others, [])] if self.rank == root else [([root], [root])]
        for targets, missing in rounds:
            for peer in targets:
                self.world.send(self.rank, peer, self._tag(meet, number, peer))
                self.written[peer] += 1
            began_ns, group = int(self.world.now * 1e9), [] if whole else [*meet.members]
            while missing:
                late = [p for p in missing if not self.world.has(p, self.rank, self._tag(meet, number, p))]
                for peer in set(missing) - set(late):
                    self.progress += 1
                    self.read[peer] += 1
                if missing := late:
                    self.wait = Wait(
                        number, meet.what, late, self.entered, group, 0, dict.fromkeys(late, began_ns)
                    )
                    yield
            self.wait = None

    def _tag(self, meet, number, peer):
        return number, self.entered.total(peer), meet.members, meet.what

    def report(self):
        silent_s = self.world.now - self.beat_at
        tallies = self.entered, self.entered_in
        state = self.done, self.idle, self.progress, silent_s, False, self.busy, *tallies, self.wait
        ages_s = self.world.now - self.moved_at, self.world.now - self.waiting_since
        return WorkerReport(self.rank, *state, [], *ages_s, [*self.read], [*self.written])


class World:
    """`halted` holds what is paused or cut off: ("worker", rank), ("host", index), ("relay", index),
    ("link", index), ("wire", sender, receiver), "controller" or "monitor"."""

    def __init__(self, chance):
        self.chance, self.ticks, self.now = chance, 0, 0.0
        self.hosts, self.size = [], 0
        while self.size < 3 or (len(self.hosts) < 4 and chance.random() < 0.5):
            part = Part(f"host{len(self.hosts)}", "", self.size, chance.randint(1, 4))
            self.hosts.append(Host(part, chance.randrange(PING_TICKS), chance.choice([0, 0, 0.05, 0.15])))
            self.size += part.count
        self.monitor = Monitor(Spec("model", [host.part for host in self.hosts], "tcp", 7, 600), 0)
        self.workers = [Worker(self, rank, host) for host in self.hosts for rank in host.part.ranks]
        self.commands, self.halted, self.pongs = [], set(), []
        self._issued, self._synced_at, self._arrivals = 0, None, {}

    def send(self, sender, receiver, tag):
        if ("wire", sender, receiver) not in self.halted:
            self._arrivals[sender, receiver, tag] = self.now + self.chance.choice([0, 0, 0.05, 0.2])

    def has(self, sender, receiver, tag):
        return self._arrivals.get((sender, receiver, tag), math.inf) <= self.now

    @property
    def finished(self):
        return all(worker.done == len(self.commands) for worker in self.workers)

    def _issue(self):
        for command in self.commands[self._issued :]:
            if command.after_sync_s is not None:
                if any(worker.done < self._issued for worker in self.workers):
                    return
                self._synced_at = self._synced_at or self.now
                if self.now < self._synced_at + command.after_sync_s:
                    return
            command.issued_at, self._issued, self._synced_at = self.now, self._issued + 1, None

    def tick(self):
        """Advances the clock, and returns the monitor's verdict if it has one."""
        self.ticks += 1
        self.now = now = self.ticks * TICK_S
        listening = "monitor" not in self.halted
        if "controller" not in self.halted:
            self._issue()
            if listening and (self.ticks % PING_TICKS == 0):
                self.monitor.hear_controller(now)
        for index, host in self.chance.sample(list(enumerate(self.hosts)), len(self.hosts)):
            if ("host", index) not in self.halted:
                self._run(host)
            while (
                listening
                and ("link", index) not in self.halted
                and host.in_flight
                and host.in_flight[0][0] <= now
            ):
                self.pongs.append(self.monitor.hear_host(host.part, host.in_flight.popleft()[1], now))
        return self.monitor.judge(now) if listening else None

    def _run(self, host):
        workers = [self.workers[rank] for rank in host.part.ranks]
        if self.ticks % PING_TICKS == host.phase and ("relay", self.hosts.index(host)) not in self.halted:
            report = Report(int(self.now * 1e9), [worker.report() for worker in workers], host.failures)
            host.in_flight.append((self.now + self.chance.uniform(0, host.delay_s), report))
            host.failures = []
        for worker in workers:
            if ("worker", worker.rank) not in self.halted:
                worker.step()
