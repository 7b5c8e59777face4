"""What the controller, the relays and the monitor tell each other about a generation."""

from __future__ import annotations

import itertools
from collections.abc import Iterable
from typing import Literal, TypeAlias

from msgspec import Struct

from oarlock.errors import Cause, StoreLost
from oarlock.wire.frames import decoder_for

Transport: TypeAlias = Literal["auto", "pipe", "tcp"]
Excuse: TypeAlias = Literal["", "moves", "beats", "arrives"]


def spans(ranks: Iterable[int], separator: str) -> str:
    """Ranks for people, such as "0-3,7"."""
    runs = itertools.groupby(enumerate(sorted(ranks)), lambda pair: pair[1] - pair[0])
    lists = ([rank for _, rank in run] for _, run in runs)
    return separator.join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in lists)


class Part(Struct, frozen=True):
    """A run of ranks under one relay. `host` is its name for people; peers dial `address`."""

    host: str
    address: str
    first: int
    count: int

    @property
    def ranks(self) -> range:
        return range(self.first, self.first + self.count)


class Spec(Struct):
    """All that is fixed for a generation. `store` is empty until the first part has started it."""

    generation: str
    parts: list[Part]
    transport: Transport
    stall_timeout_s: float
    command_timeout_s: float
    directory: str = ""
    path: list[str] = []
    store: str = ""
    direct: bool = False
    """The controller shares memory with the only part, and writes its command ring itself."""

    @property
    def size(self) -> int:
        return self.parts[-1].ranks.stop

    def part_of(self, rank: int) -> Part:
        return next(part for part in self.parts if rank in part.ranks)

    def name(self, rank: int) -> str:
        return f"rank {rank} on {self.part_of(rank).host}"

    def store_lost(self, how: str) -> Cause:
        host = self.parts[0].host
        return Cause.of(StoreLost, f"the store on {host} {how}", host=host)


class Member(Struct, frozen=True):
    rank: int
    host: str
    pid: int


class Tally(Struct, frozen=True, array_like=True):
    """A number for each peer: `world` from collectives of all workers, `pairs` from those of groups."""

    world: int = 0
    pairs: list[int] = []

    def total(self, peer: int) -> int:
        return self.world + (self.pairs[peer] if self.pairs else 0)

    def latest(self, peer: int) -> int:
        return max(self.world, self.pairs[peer] if self.pairs else 0)


class Wait(Struct, frozen=True, array_like=True):
    """A worker is blocked in the runtime: on `peers`, or with none, on the controller."""

    command: int
    what: str
    peers: list[int] = []
    entered: Tally | None = None
    """Collectives entered, this one included. None when the wait is not part of a collective."""
    group: list[int] = []
    """The collective's members, when they are not all workers."""
    message: int = 0
    """In a receive, which of the peer's messages is due, counted from 1."""
    read_ns: dict[int, int] = {}
    """In an exchange on streams, when bytes last came from those that it reads, on this worker's clock."""
    limit_s: float = 0
    """If it is not zero, the worker then gives up and blames its link."""


class WorkerReport(Struct, array_like=True):
    rank: int
    done: int = 0
    idle: bool = True
    progress: int = 0
    silent_s: float = 0
    python_stalled: bool = False
    busy: bool = False
    entered: Tally = Tally()
    entered_in: Tally = Tally()
    """The last command in which it entered a collective."""
    wait: Wait | None = None
    sent: list[int] = []
    """How many messages it has begun to send to each rank. Empty if none."""
    quiet_s: float = 0
    """It has made no progress for at least this long."""
    waited_s: float = 0
    read_bytes: list[int] = []
    """From each rank, in exchanges on streams. Empty, like `written_bytes`, if it has had none."""
    written_bytes: list[int] = []

    @property
    def command(self) -> int:
        """The command that it is in or, when idle, the last that it finished."""
        return self.done + (not self.idle)

    @property
    def still_s(self) -> float:
        return 0 if self.busy else min(self.quiet_s, self.waited_s) if self.wait else self.quiet_s


class Failure(Struct, tag=True):
    """User code raised, in `root` or in a later `command` that used its result."""

    rank: int
    command: int
    root: int
    traceback: str


class Report(Struct, tag=True):
    """A relay's ping."""

    sent_ns: int
    workers: list[WorkerReport]
    failures: list[Failure] = []
    agent_silent_s: float = 0

    def fits(self, part: Part, size: int) -> bool:
        """Whether it speaks only for `part`, and only of ranks that exist."""
        waits = [worker.wait for worker in self.workers if worker.wait]
        tallies = [wait.entered for wait in waits if wait.entered]
        tallies += [tally for worker in self.workers for tally in (worker.entered, worker.entered_in)]
        by_rank = [tally.pairs for tally in tallies]
        by_rank += [each for w in self.workers for each in (w.sent, w.read_bytes, w.written_bytes)]
        return (
            all(
                rank in part.ranks
                for rank in [w.rank for w in self.workers] + [f.rank for f in self.failures]
            )
            and all(0 <= rank < size for wait in waits for rank in (*wait.peers, *wait.group, *wait.read_ns))
            and all(len(numbers) in (0, size) for numbers in by_rank)
        )


class Blocked(Struct, tag=True):
    """The ranks whose full queues hold the controller up. Empty when it is free again."""

    ranks: list[int]
    for_s: float = 0


class Knock(Struct, tag=True):
    """Somebody is still waiting for an agent to let a new connection through to `rank`."""

    rank: int


class Fault(Struct, tag=True):
    """Asks the monitor to end the generation. The first cause to reach it wins."""

    cause: Cause


class Forecast(Struct, frozen=True):
    """A verdict that will be due `in_s` from now, unless its rank moves or beats, or a byte arrives."""

    cause: Cause
    in_s: float = 0
    unless: Excuse = ""


class Doubts(Struct, tag=True):
    """The controller's forecasts about its own links. They replace the last."""

    forecasts: list[Forecast]


class Stirred(Struct, tag=True):
    """The controller has later news of these suspects than their hosts' last reports."""

    ranks: list[int]


class Signs(Struct, tag=True):
    """What a relay tells the controller of its workers, by rank, so that a forecast can be withdrawn."""

    silent_s: dict[int, float]
    still_s: dict[int, float]
    """Since it last made progress, began a wait or was `busy`."""

    @classmethod
    def of(cls, workers: list[WorkerReport]) -> Signs:
        return cls(
            {each.rank: each.silent_s for each in workers}, {each.rank: each.still_s for each in workers}
        )

    def clear(self, forecast: Forecast, recent_s: float) -> int | None:
        """The forecast's rank, if that has lately done what excuses it."""
        ages_s = {"moves": self.still_s, "beats": self.silent_s}.get(forecast.unless, {})
        rank = forecast.cause.rank
        return rank if rank in ages_s and ages_s[rank] < recent_s else None


class Pong(Struct, tag=True):
    """Renews a lease from `sent_ns`, less the time since the controller was last heard."""

    sent_ns: int
    controller_silent_s: float
    forecasts: list[Forecast]


class Tick(Struct, tag=True):
    """Tells the controller that the store lives, and which workers cannot run Python just now."""

    stalled_ranks: frozenset[int]
    forecasts: list[Forecast]


class Ended(Struct, tag=True):
    cause: Cause


class MemberStatus(Struct, frozen=True):
    """What a worker was doing at its host's last report."""

    rank: int
    host: str
    state: Literal["idle", "running", "busy", "waiting"]
    command: int
    """The command that it is in or, when idle, the last that it finished."""
    quiet_s: float
    """Time since its last progress."""
    waiting_in: str = ""
    waiting_for: list[int] = []


TO_MONITOR = decoder_for(Report | Blocked | Doubts | Stirred | Knock | Fault)
FROM_MONITOR = decoder_for(Pong | Tick | Ended)
TO_RELAY = decoder_for(Failure | Knock | Fault)
FORECASTS = decoder_for(list[Forecast])
STATUS = decoder_for(list[MemberStatus])
