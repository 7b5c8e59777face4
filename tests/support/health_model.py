"""A whole generation on a simulated clock: the real monitor and lease holders, and a model of the rest.

A command gives each rank a list of steps. Every machine's clock has its own offset, everybody ticks at their
own moments, and links keep order but add delay. So the monitor never sees one consistent picture.

`World.halted` holds whatever is paused or cut just now. A link that is cut keeps its bytes, as TCP does.

    "store", "controller", ("relay", host), ("worker", rank)      processes
    "gil"                                                          the controller can run no Python
    ("up", x), ("down", x)      to and from the store, where x is a host, "controller" or "heartbeat"
    ("verdict", host), ("commands", host), ("wire", sender, receiver)
    ("requests", client)        between the store and a worker or the controller that is in `World.ask`
    ("thread", client)          that client's waiting thread is held, although its process runs

`World.kill` halts the controller or a relay for good, or ends ("agent", host), and others see that at once.
"""

import math
from collections import deque
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from oarlock._health import causes
from oarlock._health.lease import LeaseHolder, fence_at
from oarlock._health.monitor import Monitor
from oarlock._protocol.health import (
    CollectiveCounts,
    ControllerReport,
    Ended,
    Failure,
    Fault,
    FullQueue,
    HostReport,
    Lease,
    Stack,
    StreamReport,
    Wait,
    WorkerReport,
)
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import DEAD_RELAY_S, ORPHAN_S
from oarlock._store.unanswered import Unanswered
from oarlock.errors import Cause, HostLost, LinkFailed

TICK_S = 0.0625
PING_TICKS = 4


@dataclass
class Work:
    seconds: float
    busy: bool = False
    raises: bool = False
    for_keys: bool = False
    """The time is spent waiting for keys in the store."""


@dataclass
class Meet:
    """Everyone sends to everyone or, in a star, to the first member, which then answers them all."""

    members: tuple
    star: bool = False
    what: str = "allreduce"
    hangs: bool = False
    """The thread stops for good once it has shown a wait, as on a bad page, and leaves that wait shown."""


@dataclass
class Behind:
    """Waits until another stream of the same worker has finished a command."""

    stream: int
    command: int


@dataclass
class Command:
    steps: list
    after_sync_s: float | None = None
    """If set, it is issued this long after its stream's earlier commands finish, and otherwise at once."""
    issued_at: float = math.inf


class Link:
    def __init__(self, world, name, delay_s):
        self.world, self.name, self.delay_s, self.queue = world, name, delay_s, deque()

    def send(self, message):
        self.queue.append((self.world.now + self.world.chance.uniform(0, self.delay_s), message))

    def receive(self):
        while self.queue and self.name not in self.world.halted and self.queue[0][0] <= self.world.now:
            yield self.queue.popleft()[1]


class Process:
    """Something with a clock and a lease."""

    def __init__(self, world, name, offset_s, **options):
        self.world, self.name, self.offset_s = world, name, offset_s
        self.phase = world.chance.randrange(PING_TICKS)
        self.holder = LeaseHolder(world.spec, self.now, **options)
        self.cause, self.ended_at = None, math.inf
        self.beats, self.asks_from, self.ran_at_tick, self.shown = 0, math.inf, 0, None
        self.requests = Unanswered(lambda: (self.now, self.beats), partial(setattr, self, "shown"))

    def poll_store(self):
        """One request after another. After a pause, this thread is the last of its process to wake."""
        world, has_woken = self.world, self.ran_at_tick < self.world.ticks - 1
        self.ran_at_tick = world.ticks
        if world.now < self.asks_from or has_woken or ("thread", self.name) in world.halted:
            return
        if self.shown and {"store", ("requests", self.name)} & world.halted:
            self.requests.look(self, after_poll=True)
        else:
            self.requests.begin(self, 0)

    def unanswered(self):
        since = self.shown.owed_since(self.now, self.beats) if self.shown else self.now
        return causes.unanswered(self.world.spec, str(self.name)), int(since * 1e9)

    @property
    def now(self):
        return self.world.now + self.offset_s

    @property
    def now_ns(self):
        return int(self.now * 1e9)

    @property
    def is_due(self):
        return self.world.ticks % PING_TICKS == self.phase

    def end(self, cause):
        """Returns whether this is news."""
        if cause and not self.cause:
            self.cause, self.ended_at = cause, self.world.now
            return True
        return False


class Stream:
    def __init__(self, worker, index):
        self.worker, self.world, self.rank, self.index = worker, worker.world, worker.rank, index
        self.done, self.idle, self.wait = 0, True, None
        self.entered = self.entered_in = CollectiveCounts(0, [0] * self.world.size)
        self.read, self.written = [0] * self.world.size, [0] * self.world.size
        self.busy_from_ns, self.has_left = None, True
        self._move()
        self.life = self._live()

    def _move(self):
        self.moved_ns, self.looked_ns, self.excused_ns = self.worker.now_ns, self.worker.now_ns, 0

    def _check(self):
        self.looked_ns = self.worker.now_ns
        while not self.worker.is_leased():
            yield

    def _live(self):
        while True:
            while self.worker.host.received[self.index] <= self.done:
                self.idle = True
                yield from self._check()
                yield
            self.idle, number = False, self.done + 1
            self._move()
            yield from self._check()
            self.world.last_start_at = self.world.now
            for step in self.world.streams[self.index][self.done].steps[self.rank]:
                yield from {Meet: self._meet, Work: self._work, Behind: self._behind}[type(step)](
                    step, number
                )
            yield from self._check()
            self.done = number
            self._move()

    def _work(self, work, number):
        self.busy_from_ns = self.worker.now_ns if work.busy else None
        self.wait = work.for_keys and Wait(number, "the store", for_keys=True, since_ns=self.worker.now_ns)
        until = self.world.now + work.seconds
        while self.world.now < until:
            yield from self._check() if work.for_keys else ()
            yield
        self.excused_ns, self.busy_from_ns, self.wait = self._excused_ns(), None, None
        if work.raises:
            self.worker.host.failures.append(Failure(self.rank, number, "the traceback", self.index))

    def _excused_ns(self):
        return self.excused_ns + (self.worker.now_ns - self.busy_from_ns if self.busy_from_ns else 0)

    def _behind(self, step, number):
        self.wait = Wait(number, "another stream", streams=[step.stream], since_ns=self.worker.now_ns)
        while self.worker.streams[step.stream].done < step.command:
            yield from self._check()
            yield
        self.wait = None
        self._move()

    def _meet(self, meet, number):
        world, entered_ns, counts, latest = self.world, self.worker.now_ns, self.entered, self.entered_in
        self.has_left = False
        if whole := len(meet.members) == world.size:
            self.entered = CollectiveCounts(counts.world + 1, counts.pairs)
            self.entered_in = CollectiveCounts(number, latest.pairs)
        else:
            inside = [rank in meet.members for rank in range(world.size)]
            pairs = [n + member for n, member in zip(counts.pairs, inside, strict=True)]
            self.entered = CollectiveCounts(counts.world, pairs)
            pairs = [number if member else n for n, member in zip(latest.pairs, inside, strict=True)]
            self.entered_in = CollectiveCounts(latest.world, pairs)
        root, others = meet.members[0], [rank for rank in meet.members if rank != self.rank]
        if not meet.star:
            rounds = [(others, others)]
        else:
            rounds = [([], others), (others, [])] if self.rank == root else [([root], [root])]
        for targets, missing in rounds:
            if meet.hangs:
                named = world.chance.sample(others, world.chance.randint(1, len(others)))
                read_ns = dict.fromkeys(named, entered_ns) if world.chance.random() < 0.5 else {}
                self.wait = Wait(number, meet.what, named, self.entered, read_ns=read_ns, since_ns=entered_ns)
                self.looked_ns = entered_ns
                while True:
                    yield
            for peer in targets:
                world.send(self.rank, peer, self._tag(meet, number, peer))
                self.written[peer] += 1
                self._move()
            began_ns, group = self.worker.now_ns, [] if whole else [*meet.members]
            while missing:
                late = [p for p in missing if not world.has(p, self.rank, self._tag(meet, number, p))]
                for peer in set(missing) - set(late):
                    self.read[peer] += 1
                    self._move()
                if missing := late:
                    read_ns = dict.fromkeys(late, began_ns)
                    self.wait = Wait(
                        number, meet.what, late, self.entered, group, 0, read_ns, since_ns=entered_ns
                    )
                    yield from self._check()
                    yield
            self.wait = None
        self.has_left = True
        self._move()
        yield from self._check()

    def _tag(self, meet, number, peer):
        return self.index, number, self.entered.total(peer), meet.members, meet.what

    def report(self):
        progress = (
            self.index,
            self.done,
            self.idle,
            self.moved_ns,
            self._excused_ns(),
            bool(self.busy_from_ns),
        )
        counts, waits = (
            (self.entered, self.entered_in),
            [replace(self.wait, looked_ns=self.looked_ns)] if self.wait else [],
        )
        return StreamReport(
            *progress, *counts, waits, [], [*self.read], [*self.written], has_left=self.has_left
        )


class Worker(Process):
    def __init__(self, host, rank):
        super().__init__(host.world, ("worker", rank), host.offset_s, hears_store=False)
        self.host, self.rank, self.beat_ns = host, rank, self.now_ns
        self.streams = [Stream(self, index) for index in range(len(self.world.streams))]

    def is_leased(self):
        host = self.host
        if not self.cause and not host.cause and not host.verdict and host.table.run_until_ns > self.now_ns:
            return True
        self.holder.renew(host.table, self.now)
        if not self.end(host.cause or host.verdict) and self.end(self.holder.tick(self.now)):
            host.notes.append(Fault(self.cause))
        return False

    def step(self):
        if self.is_due:
            self.beat_ns, self.beats = self.now_ns, self.beats + 1
        self.poll_store()
        if self.host.name in self.world.dead:
            self.end(self.host.cause or self.host.verdict or causes.relay_lost(self.host.node))
        for stream in self.streams:
            next(stream.life)


class Host(Process):
    def __init__(self, world, index, node, delay_s):
        super().__init__(world, ("relay", index), world.chance.uniform(1, 1e6))
        self.node, self.failures, self.notes, self.heard_of, self.beat_at = node, [], [], set(), 0
        self.up, self.down, self.verdicts, self.commands = (
            Link(world, (name, index), delay_s) for name in ("up", "down", "verdict", "commands")
        )
        self.received, self.acknowledged_at = [0] * len(world.streams), 0
        self.table, self.verdict = Lease(self.now_ns + 10**9, self.holder.lease.ends_at_ns), None
        self.workers = [Worker(self, rank) for rank in node.ranks]

    def step(self):
        for stream in self.commands.receive():
            self.received[stream] += 1
        if self.commands.name not in self.world.halted:
            self.acknowledged_at = self.world.now
        for message in self.down.receive():
            if isinstance(message, Ended):
                self.end(message.cause)
            elif isinstance(message, Stack):
                self.up.send(Stack(message.rank, message.stream, "the stack"))
            else:
                self.holder.renew(message, self.now)
                self.table = self.holder.lease
        for name in [name for name in self.world.dead if name not in self.heard_of]:
            if name == ("agent", self.name[1]):
                self._hear_death(name, causes.of_host(self.node, HostLost, "lost its agent"))
            elif name == "controller" and self.commands.name not in self.world.halted:
                self._hear_death(name, causes.controller_lost())
        while self.notes:
            self.up.send(self.notes.pop())
        if self.is_due and self.end(self.holder.tick(self.now)):
            self.up.send(Fault(self.cause))
        if self.is_due and not self.cause:
            reports = [
                WorkerReport(w.rank, w.beat_ns, w.beat_ns, [s.report() for s in w.streams])
                for w in self.workers
            ]
            link = min((w.unanswered() for w in self.workers), key=lambda link: link[1])
            renewed_ns = int(self.holder.renewed_at * 1e9)
            self.up.send(HostReport(self.now_ns, reports, self.failures, self.now_ns, renewed_ns, link))
            self.failures = []
            self.beat_at = self.world.now

    def _hear_death(self, name, cause):
        self.heard_of.add(name)
        self.notes.append(Fault(cause))
        self.holder.hear_death(cause, self.now)

    @property
    def killed_at(self):
        """When its agent or template will kill whatever is left here, as things stand."""
        dead = self.world.dead
        silent_since = min(self.beat_at, dead.get(("agent", self.name[1]), math.inf))
        return min(dead.get(self.name, math.inf) + DEAD_RELAY_S, silent_since + ORPHAN_S)


class Controller(Process):
    def __init__(self, world, delay_s):
        super().__init__(world, "controller", world.chance.uniform(1, 1e6))
        self.up, self.down, self.heartbeats, self.echoes = (
            Link(world, (way, name), delay_s)
            for name in ("controller", "heartbeat")
            for way in ("up", "down")
        )
        self.issued, self.synced_at = [0] * len(world.streams), [None] * len(world.streams)
        self.reports, self.beat_at, self.next_beat_at, self.reported_at = 0, 0, 0, self.now
        self.leases_end_at, self.full_queue, self.is_suspect = math.inf, None, False

    @property
    def fence_at(self):
        return min(fence_at(self.beat_at), self.leases_end_at)

    def step(self):
        world = self.world
        for _ in self.echoes.receive():
            self.next_beat_at = self.beat_at + PING_TICKS * TICK_S
        if world.now >= self.next_beat_at and not self.cause:
            self.heartbeats.send((self.now_ns, self.reports))
            self.beat_at, self.next_beat_at = world.now, math.inf
        if "gil" in world.halted:
            return
        self.poll_store()
        for message in self.down.receive():
            if isinstance(message, Ended):
                self.leases_end_at = world.now + message.running_s
                self.end(message.cause)
            else:
                self.holder.renew(message, self.now)
        if self.is_due and self.end(self.holder.tick(self.now)):
            self.up.send(Fault(self.cause))
        if not self.cause:
            for stream in range(len(world.streams)):
                self._issue(stream)
            if self.is_due:
                self._report()

    def _issue(self, stream):
        world = self.world
        for command in world.streams[stream][self.issued[stream] :]:
            if command.after_sync_s is not None:
                if any(worker.streams[stream].done < self.issued[stream] for worker in world.workers):
                    return
                self.synced_at[stream] = self.synced_at[stream] or world.now
                if world.now < self.synced_at[stream] + command.after_sync_s:
                    return
            command.issued_at, self.synced_at[stream] = world.now, None
            self.issued[stream] += 1
            for host in world.hosts:
                host.commands.send(stream)

    def _report(self):
        host = min(self.world.hosts, key=lambda host: host.acknowledged_at)
        cause = Cause.of(LinkFailed, "the command link is silent", rank=host.node.first, host=host.node.host)
        link, queues = (cause, int((host.acknowledged_at + self.offset_s) * 1e9)), []
        if self.holder.renewed_at * 1e9 < link[1]:
            link = self.world.spec.store_lost("is frozen or cut off"), int(self.holder.renewed_at * 1e9)
        link = min(link, self.unanswered(), key=lambda link: link[1])
        if self.full_queue:
            ranks, command = self.full_queue
            since = min(command.issued_at, self.world.now)
            queues = [FullQueue(0, ranks, int((since + self.offset_s) * 1e9))] * (since < self.world.now)
        proofs = [
            (cause, host.acknowledged_at + self.offset_s, self.reported_at),
            (self.world.spec.store_lost("is frozen or cut off"), self.holder.renewed_at, self.reported_at),
            (self.unanswered()[0], *self.requests.proven()),
        ]
        cause, start, end = max(proofs, key=lambda proof: proof[2] - proof[1])
        proven = cause, int(start * 1e9), int(end * 1e9)
        self.up.send(ControllerReport(self.now_ns, [*self.issued], queues, link, [], proven))
        self.reported_at = self.now
        self.reports = self.beats = self.reports + 1
        self.is_suspect = self.holder.is_suspect


class World:
    def __init__(self, chance, counts=None, streams=1, stall_timeout_s=7, command_timeout_s=600):
        """`counts` gives each host's number of workers. Without it, the layout and the delays are random."""
        self.chance, self.ticks, self.now = chance, 0, 0.0
        delays_s = [0] if counts else [0, 0, 0.05, 0.1]
        counts = list(counts or ())
        while sum(counts) < 3 or (len(delays_s) > 1 and len(counts) < 4 and chance.random() < 0.5):
            counts.append(chance.randint(1, 3))
        nodes = [Node(f"host{index}", "", sum(counts[:index]), count) for index, count in enumerate(counts)]
        self.spec, self.size = Spec("model", nodes, "tcp", stall_timeout_s, command_timeout_s), sum(counts)
        self.streams = [[] for _ in range(streams)]
        self.commands, self.everyone = self.streams[0], tuple(range(self.size))
        self.monitor, self.halted = Monitor(self.spec, 0), set()
        self.hosts = [Host(self, index, node, chance.choice(delays_s)) for index, node in enumerate(nodes)]
        self.workers = [worker for host in self.hosts for worker in host.workers]
        self.controller = Controller(self, chance.choice(delays_s))
        self.holders = [self.controller, *self.hosts, *self.workers]
        self.last_start_at, self.faults, self.verdict_at = 0, [], math.inf
        self._arrivals, self._kills, self.dead = {}, {}, {}

    def kill(self, what, at):
        self._kills[what] = min(at, self._kills.get(what, math.inf))
        self.halt(what, at)

    def ask(self, client, at):
        """From then on, that worker or the controller always has a request with the store."""
        next(each for each in self.holders if each.name == client).asks_from = at

    def halt(self, what, at, for_s=math.inf):
        self.faults.append((what, at, at + for_s))

    def send(self, sender, receiver, tag):
        self._arrivals[sender, receiver, tag] = self.now + self.chance.choice([0, 0, 0.05, 0.2])

    def has(self, sender, receiver, tag):
        is_cut = ("wire", sender, receiver) in self.halted
        return not is_cut and self._arrivals.get((sender, receiver, tag), math.inf) <= self.now

    @property
    def finished(self):
        return all(s.done == len(self.streams[s.index]) for worker in self.workers for s in worker.streams)

    @property
    def cause(self):
        """Any that anybody has."""
        return self.monitor.cause or next((each.cause for each in self.holders if each.cause), None)

    def run(self, until):
        while self.now < until:
            self.tick()

    def tick(self):
        self.ticks += 1
        self.now = now = self.ticks * TICK_S
        self.halted = {what for what, start, end in self.faults if start <= now < end}
        for what in self._kills:
            if self._kills[what] <= now and what not in self.dead:
                self._die(what)
        for process in self.chance.sample(self.holders, len(self.holders)):
            if process.name not in self.halted:
                process.step()
        for host in self.hosts:
            host.verdict = next(host.verdicts.receive(), host.verdict)
        if "store" not in self.halted and self.verdict_at == math.inf:
            self._serve()

    def _die(self, what):
        self.dead[what] = self.now
        if what == "controller":
            self.controller.up.send(Fault(causes.controller_lost()))
        elif what[0] == "relay":
            self.hosts[what[1]].up.send(Fault(causes.relay_lost(self.hosts[what[1]].node)))

    def _serve(self):
        monitor, controller, now = self.monitor, self.controller, self.now
        for sent_ns, reports in controller.heartbeats.receive():
            monitor.hear_heartbeat(sent_ns, reports, now)
        for sender in self.chance.sample([controller, *self.hosts], 1 + len(self.hosts)):
            for message in sender.up.receive():
                if isinstance(message, Fault):
                    monitor.fault(message.cause, now)
                elif isinstance(message, Stack):
                    monitor.hear_stack(message)
                elif sender is controller:
                    monitor.hear_controller(message, now)
                else:
                    monitor.hear_host(sender.node, message, now)
        if monitor.take_echo():
            controller.echoes.send(None)
        if self.ticks % 2 == 0:
            wanted = monitor.stack_wanted
            monitor.tick(now)
            if (stack := monitor.stack_wanted) and not wanted:
                self.workers[stack.rank].host.down.send(stack)
        for holder in (controller, *self.hosts):
            if monitor.cause:
                holder.down.send(Ended(monitor.cause, monitor.running_s(now)))
            elif self.ticks % PING_TICKS == 0 and (lease := monitor.lease(getattr(holder, "node", None))):
                holder.down.send(lease)
        if monitor.cause:
            self.verdict_at = now
            for host in self.hosts:
                host.verdicts.send(monitor.cause)
