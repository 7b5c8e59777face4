"""What `oarlock bench fleet` notes of each session. Times that machines compare are Unix times."""

from __future__ import annotations

from msgspec import Struct, field


class Load(Struct, frozen=True):
    seed: int
    start_at: float
    duration_s: float
    rate: int
    step_ms: float
    step_bytes: int
    shard_bytes: int
    models: int = 4
    """Services take turns among this many sets of shards."""
    tls: bool = False
    save_bytes: int = 0
    """Of each worker's part of a saved value. With none, nothing is saved."""
    save_every_s: float = 10


class Generation(Struct):
    hosts: list[str]
    started_at: float
    first_answer_at: float | None = None
    last_answer_at: float | None = None
    commands: int = 0
    name: str = ""
    left_at: float | None = None
    """When the load moved to the next, although this one lived."""
    left_because: str = ""
    domains: int = 1
    pushed_at: float | None = None
    taken_at: float | None = None
    """When the load came to it. A replacement may be set up long before."""
    restored_at: float | None = None


class Failure(Struct):
    at: float
    kind: str
    cause: str
    host: str | None
    generation: int | None
    """An index into the session's generations, or None if the error stopped one from starting."""


class Note(Struct):
    at: float
    text: str


class SlowStep(Struct):
    due_at: float
    wait_s: float
    stage: str
    """The one in which most of that went."""
    detail: str = ""


class Usage(Struct):
    """Of a whole machine, whatever runs on it."""

    cpu_cores: float
    memory_mib: float
    stolen_cores: float = 0
    """What its hypervisor took besides."""


class Saves(Struct):
    confirmed_s: list[float] = field(default_factory=list)
    """How long each took."""
    restored_s: list[float] = field(default_factory=list)
    failed: list[Note] = field(default_factory=list)
    """Not those that ended with their generation."""
    lost: list[Note] = field(default_factory=list)
    """Confirmed values that came back wrong, or not at all."""


class Record(Struct):
    """Of one replica, and those that take its place."""

    index: int
    workers: int
    generations: list[Generation] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    steps: int = 0
    failed_steps: int = 0
    wrong_answers: int = 0
    commands_per_s: float = 0
    step_ms: dict[str, float] = field(default_factory=dict)
    """Percentiles of the waits of the steps that returned, from when each was due."""
    machines: dict[str, Usage] = field(default_factory=dict)
    controller_cores: float = 0
    slow_steps: list[SlowStep] = field(default_factory=list)
    saves: Saves = field(default_factory=Saves)
    warnings: list[Note] = field(default_factory=list)
    """What its controller logged. A service's first record has them all, and the next figure."""
    unused_set_ups: int = 0
