"""What is measured, and the target for each figure. A case is one program run; a line is one figure."""

from dataclasses import dataclass, field, replace

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
MPI = ("openmpi", "mpich")
ALL = (*MPI, "gloo")
_RATES = ("/s", "GB/s", "of the link")


@dataclass(frozen=True)
class Line:
    row: int
    work: str
    metric: str
    unit: str
    times: float | None = None
    """The target, as how many times better than the best peer."""
    limit: float | None = None
    """Or the target as a figure of its own."""
    against: tuple[str, str] | None = None
    """The case and metric that hold the peers' figures, where those are not this line's own."""

    @property
    def has_target(self):
        return bool(self.times or self.limit)

    @property
    def more_is_better(self):
        return self.unit in _RATES


@dataclass(frozen=True)
class Case:
    trial: str
    workers: int
    lines: list[Line]
    peers: tuple[str, ...] = ()
    hosts: int = 1
    transport: str = "auto"
    duration_s: float = 0.3
    sizes: dict[str, int] = field(default_factory=dict)
    timeout_s: float = 30

    def spec(self):
        return {
            name: getattr(self, name)
            for name in ["trial", "workers", "hosts", "transport", "duration_s", "sizes"]
        }

    def shrunk(self):
        """Enough to show that it runs. Its figures mean nothing."""
        sizes = {name: min(size_bytes, 4 * MIB) for name, size_bytes in self.sizes.items()}
        return replace(self, duration_s=self.duration_s / 10, sizes=sizes)


def _serve(row, where, workers, peers, hosts=1, p99=None, steps=2):
    lines = [
        Line(row, f"`serve` p99, {where}", "p99_ms", "ms", **(p99 or {"times": 2.5})),
        Line(row, f"`serve` p50, {where}", "p50_ms", "ms"),
        Line(row, f"`serve` steps back to back, {where}", "steps_per_s", "/s", steps),
        Line(row, f"`serve` CPU, {where}", "cpu_cores", "cores"),
    ]
    return Case("serve", workers, lines, peers, hosts, duration_s=4, timeout_s=20)


def _commands(workers, peers):
    lines = [
        Line(4, f"Pipelined commands, {workers} workers", "sends_per_s", "/s", 2),
        Line(5, f"Command round trip, {workers} workers", "round_trip_us", "µs", 1),
    ]
    return Case("commands", workers, lines, peers, duration_s=0.5, timeout_s=12)


def _allreduce(workers, peers, transport, targets):
    where = f"{workers} workers" + ", TCP only" * (transport == "tcp")
    sizes = {name: _SIZES[name] for _, name, _ in targets}
    lines = [Line(row, f"Allreduce of {name}, {where}", name, "ms", times) for row, name, times in targets]
    return Case("allreduce", workers, lines, peers, transport=transport, sizes=sizes)


def _collectives():
    sizes = {"16 KiB": 16 * KIB, "64 MiB": 64 * MIB}
    lines = [Line(19, "`barrier`, 8 workers", "barrier", "µs", 1)]
    for name in ["broadcast", "scatter", "gather", "allgather", "alltoall", "reduce_scatter", "ping_pong"]:
        work = "`send` and `recv`, there and back," if name == "ping_pong" else f"`{name}`"
        lines += [Line(19, f"{work} of {size}, 8 workers", f"{name} {size}", "µs", 1) for size in sizes]
    return Case("collectives", 8, lines, MPI, duration_s=0.15, sizes=sizes, timeout_s=60)


def _push(row, peers, transport, one, each):
    where = ", TCP only" * (transport == "tcp")
    lines = [
        Line(row, f"Push 2 GiB to one worker{where}", "one", "GB/s", one),
        Line(row, f"Push 512 MiB each to 8 workers{where}", "each", "GB/s", each),
    ]
    sizes = {"one": 2 * GIB, "each": 512 * MIB}
    return Case("push", 8, lines, peers, transport=transport, sizes=sizes, timeout_s=60)


_SIZES = {"16 KiB": 16 * KIB, "1 MiB": MIB, "16 MiB": 16 * MIB, "512 MiB": 512 * MIB}
_STEP_PERIOD_MS = 40
_FROM_NOTHING = ("start", "from_nothing_s")

CASES = {
    "serve-16-on-2": _serve(1, "16 workers on 2 simulated hosts", 16, ALL, hosts=2),
    "serve-8": _serve(2, "8 workers", 8, MPI),
    "serve-16": _serve(2, "16 workers", 16, MPI),
    # Holding the load means that a step is done before the next is due.
    "serve-64": _serve(3, "64 workers", 64, MPI, p99={"limit": _STEP_PERIOD_MS}, steps=3),
    "commands-8": _commands(8, ALL),
    "commands-64": _commands(64, MPI),
    "allreduce-8": _allreduce(
        8, ALL, "auto", [(6, "16 KiB", 2), (7, "1 MiB", 2), (7, "16 MiB", 2), (7, "512 MiB", 2)]
    ),
    "allreduce-64": _allreduce(64, MPI, "auto", [(6, "16 KiB", 2)]),
    "allreduce-tcp": _allreduce(8, ALL, "tcp", [(8, "16 KiB", 1), (8, "512 MiB", 1.5)]),
    "push": _push(9, MPI, "auto", 2, 1),
    "push-tcp": _push(10, ALL, "tcp", 2, 4),
    "real-hosts": Case(
        "real_hosts",
        8,
        [
            Line(11, "Push 512 MiB, real hosts", "one_of_link", "of the link", limit=0.9),
            Line(11, "Allreduce of 512 MiB, real hosts", "allreduce_of_link", "of the link", limit=0.9),
            Line(
                11, "The same, against plain TCP both ways at once", "allreduce_of_both_ways", "of the link"
            ),
        ],
        sizes={"array": 512 * MIB},
        timeout_s=120,
    ),
    "start": Case(
        "first_answer", 64, [Line(12, "Start 64 workers, from nothing", "from_nothing_s", "s", 1)], ALL
    ),
    "start-on-agents": Case(
        "from_agents",
        64,
        [Line(12, "Start 64 workers, from running agents", "from_agents_s", "s", 4, against=_FROM_NOTHING)],
    ),
    "store": Case(
        "store",
        64,
        [
            Line(13, "Store gets, 64 clients", "gets_per_s", "/s", 2),
            Line(13, "Store adds, 64 clients", "adds_per_s", "/s", 1),
        ],
        ("gloo",),
        duration_s=0.7,
    ),
    "idle": Case(
        "idle",
        8,
        [
            Line(14, "Idle worker, CPU", "cpu_percent", "%", limit=1),
            Line(14, "Idle worker, memory", "resident_mib", "MiB", limit=50),
        ],
        ("openmpi",),
        duration_s=1.5,
    ),
    "memory": Case(
        "memory",
        8,
        [
            Line(15, "Extra memory, 512 MiB allreduce in place", "allreduce_mib", "MiB", limit=64),
            Line(15, "Extra memory, 2 GiB push", "push_mib", "MiB", limit=64),
        ],
        sizes={"allreduce": 512 * MIB, "push": 2 * GIB},
    ),
    "faults": Case(
        "faults",
        8,
        [
            Line(16, "Error at every survivor, after a kill", "kill_ms", "ms", limit=100),
            Line(16, "Error at every survivor, after a pause", "pause_s", "s", limit=8),
        ],
        timeout_s=40,
    ),
    "recover": Case(
        "recovery",
        8,
        [
            Line(17, "From a kill to a step, 512 MiB shards kept", "kept_recover_s", "s", limit=1),
            Line(17, "From a kill to a step, 512 MiB shards pushed again", "plain_recover_s", "s"),
        ],
        sizes={"shard": 512 * MIB},
        timeout_s=120,
    ),
    "serve-pushing": Case(
        "serve_pushing",
        16,
        [
            Line(
                18,
                "`serve` p99 on 2 simulated hosts, pushing 2 GiB shards",
                "slowdown",
                "times quiet",
                limit=2,
            )
        ],
        hosts=2,
        duration_s=4,
        sizes={"shard": 2 * GIB},
        timeout_s=40,
    ),
    "collectives": _collectives(),
}
