"""What is measured, and the target for each figure. A case is one program run; a line is one figure."""

from dataclasses import asdict, dataclass, field, replace

from rack import Rack

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
MPI = ("intel", "openmpi")
ALL = (*MPI, "gloo")
_RATES = ("/s", "GB/s")
STEP_PERIOD_MS = 40
_P99_S = 30
"""750 steps, so that seven are slower than the p99."""


@dataclass(frozen=True)
class Line:
    work: str
    metric: str
    unit: str
    times: float | None = None
    """The target, as how many times better than the best peer."""
    limit: float | None = None
    """The target as a figure of its own."""
    detail: bool = False
    """It adds to the case's first line, so it shows the peer that was best there."""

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
    streams: int = 1
    rewrite: bool = False
    timeout_s: float = 30
    rack: Rack | None = None
    """Without one, the hosts share loopback and every core."""

    def spec(self):
        return {name: value for name, value in asdict(self).items() if name not in ("lines", "peers")}

    def lasting(self, duration_s):
        timeout_s = self.timeout_s * max(duration_s / self.duration_s, 1)
        return replace(self, duration_s=duration_s, timeout_s=timeout_s)

    def shrunk(self):
        """Enough to show that it runs. Its figures mean nothing."""
        sizes = {name: min(size_bytes, 4 * MIB) for name, size_bytes in self.sizes.items()}
        return replace(self, duration_s=self.duration_s / 10, sizes=sizes)


def _serve(where, workers, times=None, limit=None, steps_times=None, **options):
    lines = [
        Line(f"`serve` p99, {where}", "p99_ms", "ms", times, limit),
        Line("… p50", "p50_ms", "ms", detail=True),
        Line("… steps back to back", "steps_per_s", "/s", steps_times, detail=True),
        Line("… CPU", "cpu_cores", "cores", detail=True),
    ]
    return Case("serve", workers, lines, MPI, duration_s=_P99_S, timeout_s=2 * _P99_S, **options)


def _on_rack(case, hosts, cores):
    # A system that falls behind needs the time to work its backlog off.
    rack = Rack(hosts, cores, slots=case.workers // hosts)
    return replace(case, hosts=hosts, rack=rack, peers=("intel",), timeout_s=10 * _P99_S)


def _serve_on_rack(workers, hosts, cores, **targets):
    where = f"{workers} workers on {hosts} hosts of {cores} cores, TLS"
    return _on_rack(_serve(where, workers, rewrite=True, **targets), hosts, cores)


def _bulk_on_rack():
    lines = [
        Line("Sum of 512 MiB, 16 workers on 2 hosts of 8 cores, TLS", "sum_s", "s"),
        Line("… push 2 GiB to one worker", "push_one_s", "s"),
        Line("… push 128 MiB to each", "push_each_s", "s"),
    ]
    sizes = {"sum": 512 * MIB, "one": 2 * GIB, "each": 128 * MIB}
    return _on_rack(Case("bulk", 16, lines, duration_s=5, sizes=sizes), hosts=2, cores=8)


def _beside_on_rack():
    lines = [
        Line("`serve` p99 with no bulk traffic, 16 workers on 2 hosts of 8 cores, TLS", "quiet_p99_ms", "ms")
    ]
    for name in "fetch", "gather", "push", "scatter", "argument":
        lines += [
            Line(f"… beside a 384 MiB {name}", f"{name}_p99_ms", "ms"),
            Line(f"… the {name}'s rate", f"{name}_gb_per_s", "GB/s"),
        ]
    case = Case("beside", 16, lines, duration_s=_P99_S, sizes={"transfer": 384 * MIB})
    return replace(_on_rack(case, hosts=2, cores=8), peers=(), timeout_s=15 * _P99_S)


def _sums(workers, sizes, times=None, **options):
    where = f"{workers} workers" + ", input rewritten" * options.get("rewrite", False)
    lines = [Line(f"Sum of {name}, {where}", name, "µs", times) for name in sizes]
    sizes = {name: int(name.split()[0]) * {"KiB": KIB, "MiB": MIB}[name.split()[1]] for name in sizes}
    return Case("allreduce", workers, lines, MPI, sizes=sizes, **options)


def _commands(workers):
    lines = [
        Line(f"Pipelined commands, {workers} workers", "sends_per_s", "/s"),
        Line(f"Command round trip, {workers} workers", "round_trip_us", "µs"),
    ]
    return Case("commands", workers, lines, MPI, duration_s=0.5, timeout_s=20)


def _collectives():
    sizes = {"16 KiB": 16 * KIB, "64 MiB": 64 * MIB}
    lines = [Line("`barrier`, 8 workers", "barrier", "µs")]
    for name in ["broadcast", "scatter", "gather", "allgather", "alltoall", "reduce_scatter", "ping_pong"]:
        work = "`send` and `recv`, there and back," if name == "ping_pong" else f"`{name}`"
        lines += [Line(f"{work} of {size}", f"{name} {size}", "µs") for size in sizes]
    return Case("collectives", 8, lines, MPI, duration_s=0.15, sizes=sizes, timeout_s=60)


def _push(transport):
    where = ", TCP only" * (transport == "tcp")
    lines = [
        Line(f"Push 2 GiB to one worker{where}", "one", "GB/s"),
        Line(f"Push 512 MiB each to 8 workers{where}", "each", "GB/s"),
    ]
    sizes = {"one": 2 * GIB, "each": 512 * MIB}
    return Case("push", 8, lines, MPI, transport=transport, sizes=sizes, timeout_s=60)


_STEP_SIZES, _LARGE_SIZES = ["8 KiB", "32 KiB", "128 KiB", "512 KiB"], ["16 KiB", "16 MiB", "512 MiB"]

CASES = {
    "rack": _serve_on_rack(16, hosts=2, cores=8, times=1, steps_times=1.25),
    "rack-small": _serve_on_rack(16, hosts=2, cores=2, limit=50, steps_times=2),
    "rack-64": _serve_on_rack(64, hosts=8, cores=4, limit=100, steps_times=2),
    "rack-bulk": _bulk_on_rack(),
    "rack-beside": _beside_on_rack(),
    "serve": _serve("16 workers on 2 simulated hosts", 16, times=2, hosts=2),
    "serve-rewritten": _serve("the same, input rewritten", 16, hosts=2, rewrite=True),
    "serve-streams": _serve("the same, on 4 streams", 16, hosts=2, streams=4),
    # Holding the load means that a step is done before the next is due.
    "serve-tcp": _serve("16 on 2 hosts, TCP only", 16, 1, STEP_PERIOD_MS, hosts=2, transport="tcp"),
    "serve-64": _serve("64 workers on 8 simulated hosts", 64, 1, STEP_PERIOD_MS, hosts=8),
    "serve-local": _serve("8 workers on one host", 8),
    "sums-8": _sums(8, _STEP_SIZES, 1.25, rewrite=True),
    "sums-16": _sums(16, _STEP_SIZES, 1.25, rewrite=True),
    "sums-in-place": _sums(8, _LARGE_SIZES),
    "collectives": _collectives(),
    "commands-8": _commands(8),
    "commands-64": _commands(64),
    "push": _push("auto"),
    "push-tcp": _push("tcp"),
    "start": Case("first_answer", 64, [Line("Start 64 workers", "from_nothing_s", "s")], ALL),
    "start-on-agents": Case(
        "from_agents", 64, [Line("Start 64 workers on running agents", "from_agents_s", "s")]
    ),
    "store": Case(
        "store",
        64,
        [Line("Store gets, 64 clients", "gets_per_s", "/s"), Line("Store adds", "adds_per_s", "/s")],
        ("gloo",),
        duration_s=0.7,
    ),
    "idle": Case(
        "idle",
        8,
        [Line("Idle worker, CPU", "cpu_percent", "%"), Line("Idle worker, memory", "resident_mib", "MiB")],
        duration_s=1.5,
    ),
    "memory": Case(
        "memory",
        8,
        [
            Line("Extra memory, 512 MiB sum in place", "allreduce_mib", "MiB"),
            Line("Extra memory, 2 GiB push", "push_mib", "MiB"),
        ],
        sizes={"allreduce": 512 * MIB, "push": 2 * GIB},
    ),
    "faults": Case(
        "faults",
        8,
        [
            Line("Error at every survivor, after a kill", "kill_ms", "ms"),
            Line("Error at every survivor, after a freeze", "pause_s", "s", limit=10),
        ],
        timeout_s=40,
    ),
    "recover": Case(
        "recovery",
        8,
        [
            Line("From a kill to a step, 512 MiB shards kept", "kept_recover_s", "s"),
            Line("… shards pushed again", "plain_recover_s", "s"),
        ],
        sizes={"shard": 512 * MIB},
        timeout_s=120,
    ),
}
