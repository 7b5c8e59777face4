"""What the controller, the relays and the monitor tell each other about a generation.

Reports go up to the monitor and leases come down. A time whose name ends in `_ns` is on the clock of the
relay or controller that sends or receives it, so the machines' clocks need not agree.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from oarlock._io.frames import decoder_for
from oarlock._protocol.pace import Flow, HostPace, Pace
from oarlock._protocol.spec import Node
from oarlock._protocol.timing import SILENCE_S
from oarlock.errors import Cause

HEARTBEAT_ECHO = b"\0"
"""The monitor's answer to each of the controller's heartbeats. The next is sent only after it."""
ASK_FOR_GRANT = b"\1"
"""On the same link. The answer is an empty frame of that kind, whose detail counts the asks."""
HELD_NS = 1_000_000_000
"""A thread that is this far behind its worker's native heartbeat is being held up."""
LONG_BACKLOG = 16_384
"""A worker that is this many commands behind another is waited for, although the caller is not blocked."""


def spans(ranks: Iterable[int], separator: str) -> str:
    """Ranks for people, such as "0-3,7"."""
    runs = itertools.groupby(enumerate(sorted(ranks)), lambda pair: pair[1] - pair[0])
    lists = ([rank for _, rank in run] for _, run in runs)
    return separator.join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in lists)


class CollectiveCounts(Struct, frozen=True, array_like=True):
    """A number for each peer: `world` from collectives of all workers, `pairs` from those of groups."""

    world: int = 0
    pairs: list[int] = []

    def total(self, peer: int) -> int:
        return self.world + (self.pairs[peer] if self.pairs else 0)

    def latest(self, peer: int) -> int:
        return max(self.world, self.pairs[peer] if self.pairs else 0)


class Wait(Struct, frozen=True, array_like=True):
    """A thread is blocked in the runtime. With no `peers` or `streams`, it waits for no other worker."""

    command: int
    what: str
    peers: list[int] = []
    """The ranks that it needs, on the same stream."""
    entered: CollectiveCounts | None = None
    """Collectives entered, this one included. None when the wait is not part of a collective."""
    group: list[int] = []
    """The collective's members, when they are not all workers."""
    message: int = 0
    """In a receive, which of the peer's messages is due, counted from 1."""
    read_ns: dict[int, int] = {}
    """In an exchange over links, when bytes last came from each peer that it reads."""
    dialing: int | None = None
    """The rank that it is connecting to."""
    streams: list[int] = []
    """Other streams of the same worker that must get further first."""
    any_of: bool = False
    """Any one of `peers` can end the wait."""
    for_keys: bool = False
    """It waits for keys in the store."""
    since_ns: int = 0
    """When it began or, in a collective, when that was entered. `StreamHealth.stall` fills it in."""
    looked_ns: int = 0
    """When its thread last showed it. One that is really waiting does so after every time slice."""
    moved_ns: int = 0
    """In a send or a receive, when that direction last moved, on whichever thread."""
    polled_ns: int = 0
    """A poll of its links that began after this found nothing, whoever has held the GIL since."""
    aside: bool = False
    """Its thread is one that the running command does not wait for."""
    serves: list[int] = []
    """If so, in a send or a receive: the directions of that thread's round (_health/rounds.py)."""
    for_controller: bool = False
    """It waits for the controller to read its reply."""
    is_dispensable: bool = False
    """In a collective: only a script's daemon thread needs it, so the script may end without it."""
    is_admitted: bool = False
    """In a dial: the agent has answered, and the worker's own handshake is awaited, which needs its GIL."""
    needs_owner: bool = False
    """If so: it would have to wait for that worker even if the link were open."""
    has_jobs: bool = False
    """In a send or a receive inside `busy`: its command has threads or jobs that have not finished."""


class StreamReport(Struct, array_like=True):
    """One stream of one worker."""

    stream: int = 0
    done: int = 0
    idle: bool = True
    moved_ns: int = 0
    """When it last made progress, or woke for a command."""
    excused_ns: int = 0
    """How much of the time since then it has spent in `busy`."""
    busy: bool = False
    entered: CollectiveCounts = CollectiveCounts()
    entered_in: CollectiveCounts = CollectiveCounts()
    """The last command in which it entered a collective. Zero if finished peers never wait for it."""
    waits: list[Wait] = []
    sent: list[int] = []
    """How many messages it has begun to send to each rank. Empty if none."""
    read_bytes: list[int] = []
    """From each rank, in exchanges over links. Empty, like `written_bytes`, if it has had none."""
    written_bytes: list[int] = []
    computing_ns: int = 0
    """In all: time in commands, less `waiting_ns`."""
    waiting_ns: int = 0
    """In all: time in collectives, sends and receives, and behind other streams."""
    stall_ns: int = 0
    """Its own stall limit, if that is longer than the session's."""
    core: tuple[int, int, int, int] = (0, 0, 0, 0)
    """Of `computing_ns`, how much it was queued for a core, and how much is too recent for that to be known.
    Then the number of probes of its core's speed, and the sum of those speeds."""
    runs_alone: bool = False
    """Its one command is a script of `oarlock run`. The next three are zero otherwise."""
    main_wait_ns: int = 0
    """The `since_ns` of the wait in which the script's main thread is, with no timeout."""
    blocked_ns: int = 0
    """Since when all the script's threads have waited, with no timeout, for other ranks or for each other."""
    script_has_ended: bool = False
    """Its command may last a while longer, for the sake of sends that nobody has received."""
    has_left: bool = False
    """Whether it has finished the last collective that it entered."""
    aside: bytes = b""
    """For each rank, whether the last send to it was aside, and the last receive. Empty if none was."""
    served_ns: list[int] = []
    """Likewise, when a message last moved on a thread with that direction in its round."""
    aside_collective_ns: int = 0
    """When a collective that was aside last moved."""
    unwritten_ns: list[int] = []
    """Like `sent`: zero if all of those have been written, and otherwise the writer's `polled_ns`, or one."""
    sleeps: int = 0
    """Of its thread and its helpers. Counted only while the GIL is held and some stream is in `busy`."""
    arriving_ns: int = 0
    """When bytes last came for it that made no whole command."""

    @property
    def command(self) -> int:
        """The command that it is in or, when idle, the last that it finished."""
        return self.done + (not self.idle)

    def fits(self, size: int, streams: int) -> bool:
        """Whether it speaks only of ranks and streams that exist."""
        counts = [self.entered, self.entered_in, *(wait.entered for wait in self.waits if wait.entered)]
        by_rank = [self.sent, self.unwritten_ns, self.read_bytes, self.written_bytes]
        by_rank += [each.pairs for each in counts]
        ranks = [rank for w in self.waits for rank in (*w.peers, *w.group, *w.read_ns, w.dialing or 0)]
        indices = [self.stream, *(index for wait in self.waits for index in wait.streams)]
        return (
            all(0 <= rank < size for rank in ranks)
            and all(0 <= index < streams for index in indices)
            and all(len(numbers) in (0, size) for numbers in by_rank)
            and len(self.aside) == len(self.served_ns) in (0, 2 * size)
        )


def total_times_s(streams: list[StreamReport]) -> tuple[float, float]:
    """Spent computing, and waiting."""
    return sum(s.computing_ns for s in streams) / 1e9, sum(s.waiting_ns for s in streams) / 1e9


class WorkerReport(Struct, array_like=True):
    rank: int
    beat_ns: int
    """Its last heartbeat, which needs no GIL."""
    python_beat_ns: int
    """When a thread that needs the GIL last ran."""
    streams: list[StreamReport]
    """Those that it has used."""
    starves_a_push: bool = False
    """A push waits for this worker, whose threads get the GIL only between calls that keep it."""
    beats: int = 0
    """How many heartbeats it has had. A pause stops the count."""

    @property
    def holds_gil(self) -> bool:
        return self.beat_ns - self.python_beat_ns > HELD_NS


class Failure(Struct, tag=True):
    """User code raised, in `command` or in an earlier one whose result it used."""

    rank: int
    command: int
    traceback: str
    stream: int = 0
    is_exhaustion: bool = False


class HostReport(Struct, tag=True):
    """From a relay, every `PING_S`. It is also the relay's heartbeat."""

    sent_ns: int
    workers: list[WorkerReport]
    failures: list[Failure] = []
    agent_beat_ns: int = 0
    renewed_ns: int = 0
    """When its lease was last renewed. The link from the monitor owes it the next."""
    silent_link: tuple[Cause, int] | None = None
    """As the controller's, for its workers' requests to the store and their replies to the relay."""
    fed_ns: list[int] = []
    """For each stream, when bytes of its commands last came. All streams share one link."""
    pace: HostPace = HostPace()

    def fits(self, node: Node, size: int, streams: int) -> bool:
        """Whether it speaks only for `node`, and only of ranks and streams that exist."""
        ranks = [worker.rank for worker in self.workers] + [failure.rank for failure in self.failures]
        return (
            all(rank in node.ranks for rank in ranks)
            and all(0 <= failure.stream < streams for failure in self.failures)
            and all(stream.fits(size, streams) for worker in self.workers for stream in worker.streams)
        )


class FullQueue(Struct, array_like=True):
    """`ranks` have a long backlog on `stream`, or one that blocks the controller."""

    stream: int
    ranks: list[int]
    since_ns: int
    is_blocking: bool = False


class Push(Struct, array_like=True):
    """A value that `ranks` need for a coming command on `stream` is on its way."""

    stream: int
    ranks: frozenset[int]
    moved_ns: int


class ControllerReport(Struct, tag=True):
    """From the controller, every `PING_S` in which it can run Python."""

    sent_ns: int
    issued: list[int] = []
    """The last command number of each stream."""
    full_queues: list[FullQueue] = []
    silent_link: tuple[Cause, int] | None = None
    """Of the links that owe it bytes, the one that has done so for longest, and since when."""
    dials: list[tuple[int, int]] = []
    """The ranks that it is connecting to, and since when."""
    proven_silence: tuple[Cause, int, int] | None = None
    """The link that polls have found silent for longest, from when until when. No held GIL excuses that."""
    unlaunched: list[int] = []
    """The first ranks of the hosts that it has yet to launch. It times those launches itself."""
    pushes: list[Push] = []
    """Those that have moved since its last report."""
    given: list[list[int]] = []
    """By stream and rank, the last command that gave the rank something to run, or to send back."""
    flows: list[Flow] = []
    """Of its commands."""


class Fault(Struct, tag=True):
    """Asks the monitor to end the generation. The first cause to reach it wins."""

    cause: Cause


class Lease(Struct, tag=True, frozen=True):
    """Commands may start until `run_until_ns`. Without a renewal, the generation ends at `ends_at_ns`."""

    run_until_ns: int
    ends_at_ns: int
    suspect: Cause | None = None
    """The cause to raise then. None if all was well, so that only the store can have failed."""
    is_silent: bool = False
    """Whether some host or worker has been silent for `SUSPECT_S`."""
    gil_holders: frozenset[int] = frozenset()
    """The ranks that cannot run Python just now, or too seldom to answer a push."""
    judged_ns: int = 0
    """Every worker has run since then, and the monitor has seen what it showed, and found no fault."""

    @property
    def heard_at(self) -> float:
        """When the monitor had last heard from everybody. It stands still while the store does not run."""
        return self.run_until_ns / 1e9 - SILENCE_S


class Stack(Struct, tag=True):
    """The monitor sends it to a stuck worker's relay, which fills in `text` and sends it back."""

    rank: int
    stream: int
    text: str = ""


class Grant(Struct, tag=True):
    """The store asks a relay for its lease with this, and the relay grants it by sending it back."""


class Ended(Struct, tag=True):
    """The sender's last message, so that its hangup is not taken for a death."""

    cause: Cause
    running_s: float = 0
    """From the monitor: a worker that has not heard this may go on starting commands for so long."""


class MemberStatus(Struct, frozen=True):
    """What a worker was doing at its host's last report, on the stream that had been quiet for longest."""

    rank: int
    host: str
    state: Literal["idle", "running", "busy", "waiting"]
    command: int
    """The command that it is in or, when idle, the last that it finished."""
    quiet_s: float
    """Time since its last progress."""
    waiting_in: str = ""
    waiting_for: list[int] = []
    stream: int = 0
    computing_s: float = 0
    """Since the generation began, on all streams: time in commands, less `waiting_s`."""
    waiting_s: float = 0
    """Likewise: time in collectives, sends and receives, and behind other streams."""
    slowdown: float = 0
    """If it has lately computed for longer than the others, by how much: 0.2 is 20%. Otherwise zero."""
    slow_host: str = ""
    """If its host, or that host's link, is slowing the session down: a sentence that says how."""


FROM_HOST = decoder_for(HostReport | Fault | Ended | Stack | Grant)
FROM_CONTROLLER = decoder_for(ControllerReport | Fault | Ended)
FROM_MONITOR = decoder_for(Lease | Stack | Pace | Ended | Grant)
TO_RELAY = decoder_for(Failure | Fault)
STATUS = decoder_for(list[MemberStatus])
