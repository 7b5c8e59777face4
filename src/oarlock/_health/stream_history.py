"""What the monitor knows of one stream of one worker, and since when. No I/O.

Events are dated on the worker's own host, and not by when a report was read. So a pause of the relay, of its
link or of the monitor adds nothing to any deadline.
"""

from __future__ import annotations

import math
from typing import NamedTuple

from oarlock._health.obligations import PeerClock
from oarlock._os.clocks import Pauses
from oarlock._os.silence import HELD_BEATS
from oarlock._protocol.health import HELD_NS, Failure, StreamReport, Wait, WorkerReport
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import PING_S

UNUSED = StreamReport()


class DatedWait(NamedTuple):
    wait: Wait
    since: float


class OtherThreads:
    """Those of a stream whose command is waiting too. They have a hope of their own."""

    hopeful_at = -math.inf


class StreamHistory:
    def __init__(self, rank: int, stream: int, clock: PeerClock) -> None:
        self.rank, self.stream, self.clock = rank, stream, clock
        self.report = UNUSED
        self.waits: list[DatedWait] = []
        self.failures: dict[int, Failure] = {}
        self.heard_at = self.moved_at = self._own_moved_at = clock.heard_at
        """The last leaves out passing over commands that gave it nothing to do, such as other ranks'."""
        self._given = math.inf
        """The last command that did, as far as the controller has said."""
        self.aside_moved_at = self._aside_collective_at = -math.inf
        """When anything last moved that the running command does not wait for, and when a collective did."""
        self.pushed_at = -math.inf
        """When a coming command, or a value for it, last moved while it had none to run."""
        self.backlog_moved_at = -math.inf
        """When earlier commands last moved, of another member or another stream, while its own waited."""
        self.slowest_needed = rank
        """Of itself and the members that it waits for, directly or not, the one that is furthest behind."""
        self.holds_gil = self.starves_a_push = False
        self.lacked_gil_at = -math.inf
        """When either was last so, with an interpreter that may yet go on."""
        self.is_behind_busy = False
        """Whether it or a helper waits for the GIL, while another stream of its worker is in `busy`."""
        self.held_since = math.inf
        """Since when its waits have been unable to end: the GIL is taken, or a waiting thread is stuck."""
        self.seen_held_at = -math.inf
        """It could not use a link until then."""
        self.needed_since = math.inf
        """Since when it has been idle although it has a command to run."""
        self.left_behind = 0, math.inf
        """A command of its own that held a collective, and when another member finished it."""
        self.outrun = 0, math.inf
        """A command with a backlog behind it, and when another member was first idle or far ahead."""
        self.hopeful_at = clock.heard_at
        """When it, or somebody that it waits for, was last known to be able to move."""
        self.threads = OtherThreads()
        self._messages: dict[int, tuple[int, float, float]] = {}
        """By peer: the message that it waits for, when that was begun, and when bytes were on their way."""
        self._entered_before = UNUSED.entered
        """Its counts before they last changed, which tell who is in its latest collective."""
        self._wrote_after = -math.inf
        """Its latest write to a link came after this."""
        self._beat, self._woke_ns = (0, 0), -math.inf
        """Its worker's last heartbeat with their count, and the first heartbeat after its last pause."""
        self._excused = Pauses()
        self._unread: dict[int, tuple[int, float]] = {}
        """By peer: a count of bytes read, and when the peer had written more than that."""

    def observe(self, worker: WorkerReport, report: StreamReport, excused: bool) -> None:
        """`excused` says that none of the time since the last report counts against it."""
        old, before, clock = self.report, self.heard_at, self.clock
        self.report, self.heard_at, self.holds_gil = report, clock.heard_at, worker.holds_gil
        self.starves_a_push = worker.starves_a_push
        if (self.holds_gil or self.starves_a_push) and not report.script_has_ended:
            self.lacked_gil_at = self.heard_at
        self.waits = [DatedWait(wait, clock.to_monitor(wait.since_ns)) for wait in report.waits]
        looks_ns = (wait.looked_ns for wait in report.waits if wait.looked_ns and not wait.for_keys)
        ran_ns = min([worker.python_beat_ns, *looks_ns])
        # After a pause the heartbeat may wake first, so the other threads get their time from then.
        (beat_ns, beats), self._beat = self._beat, (worker.beat_ns, worker.beats)
        if beat_ns and worker.beat_ns - beat_ns > HELD_NS and worker.beats - beats < HELD_BEATS:
            self._woke_ns = worker.beat_ns
        is_waking, self.held_since = not self.is_held and worker.beat_ns - self._woke_ns <= HELD_NS, math.inf
        if worker.beat_ns - ran_ns > HELD_NS and not is_waking:
            self.held_since, self.seen_held_at = clock.to_monitor(ran_ns), self.heard_at
        if report.aside_collective_ns != old.aside_collective_ns:
            self._aside_collective_at = clock.to_monitor(report.aside_collective_ns)
            self.aside_moved_at = max(self.aside_moved_at, self._aside_collective_at)
        if report.entered != old.entered:
            self._entered_before = old.entered
        if report.served_ns != old.served_ns:
            self.aside_moved_at = max(self.aside_moved_at, clock.to_monitor(max(report.served_ns, default=0)))
        if report.written_bytes != old.written_bytes:
            self._wrote_after = before
        if report.arriving_ns > report.moved_ns and report.done < self._given:
            self.pushed_at = max(self.pushed_at, clock.to_monitor(report.arriving_ns))
        busy_ns = report.excused_ns
        if report.moved_ns == old.moved_ns:
            busy_ns -= old.excused_ns
        else:
            self.moved_at, self.needed_since = clock.to_monitor(report.moved_ns), math.inf
            if excused or not self._has_only_passed(old):
                self._own_moved_at = self.moved_at
                self._excused.forget_before(self.moved_at)
        start = max(before, self.moved_at)
        # A thread that has the GIL, or is blocked on anything else, does not keep waking to ask for it.
        if not (report.sleeps and old.sleeps):
            self.is_behind_busy = False
        elif report.sleeps > old.sleeps or self.heard_at - before > PING_S / 2:
            self.is_behind_busy = report.sleeps > old.sleeps and not report.busy
        if excused or self.is_behind_busy:
            self._excused.add(start, self.heard_at)
        elif busy_ns > 0:
            # Only the amount is known. It goes at the end of the interval if `busy` still lasts.
            start = self.heard_at - busy_ns / 1e9 if report.busy else start
            self._excused.add(start, start + busy_ns / 1e9)

    def _has_only_passed(self, old: StreamReport) -> bool:
        """Between commands, its threads' collectives and messages are progress too."""
        new = self.report
        is_still = (new.waiting_ns, new.entered, new.sent) == (old.waiting_ns, old.entered, old.sent)
        return self._given <= old.done < new.done and is_still

    def note_given(self, command: int) -> None:
        """Its host may have reported that command first."""
        if command != self._given:
            self._given, self._own_moved_at = command, self.moved_at

    def has_nothing_to_run(self, issued: int) -> bool:
        """An idle stream may instead have a command that it cannot start."""
        return self.report.idle and self.report.done >= min(self._given, issued)

    @property
    def is_held(self) -> bool:
        return self.held_since < math.inf

    @property
    def may_work_in_busy(self) -> bool:
        """Whether `busy` covers work that goes on during its waits: a native call, or its command's jobs."""
        if self.is_held:
            return self.report.busy or self.is_behind_busy
        return self.report.busy and any(wait.has_jobs for wait, _ in self.waits)

    def has_polled_since(self, moment: float) -> bool:
        """Whether it waits, and each of its waits has found nothing on its links after then."""
        return min((self.clock.to_monitor(w.polled_ns) for w, _ in self.waits), default=-math.inf) > moment

    @property
    def waits_for_others(self) -> bool:
        """Whether its command does."""
        return any((wait.peers or wait.streams) and not wait.aside for wait, _ in self.waits)

    @property
    def waits_aside(self) -> bool:
        return any(wait.aside for wait, _ in self.waits)

    @property
    def has_threads(self) -> bool:
        """Whether it has shown anything aside."""
        return self.aside_moved_at > -math.inf or self.waits_aside

    @property
    def worked_at(self) -> float:
        """When its command, or any thread's collective, last moved."""
        return max(self.moved_at, self._aside_collective_at)

    def served_at(self, rank: int, wait: Wait | None = None) -> float:
        """When one of its other threads last moved towards ending that wait of `rank`, or its command."""
        collectives, direction = self._serves_with_collectives(rank, wait), self._aside_direction(rank, wait)
        if wait and wait.aside and not wait.entered:
            return self.aside_moved_at
        return max(
            self._aside_collective_at if collectives else -math.inf,
            -math.inf if direction is None else self.clock.to_monitor(self.report.served_ns[direction]),
        )

    def waits_serving(self, rank: int, wait: Wait | None = None) -> list[Wait]:
        """The waits of those threads."""
        if not (aside := [own for own, _ in self.waits if own.aside]) or (
            wait and wait.aside and not wait.entered
        ):
            return aside
        collectives, direction = self._serves_with_collectives(rank, wait), self._aside_direction(rank, wait)
        return [own for own in aside if (collectives if own.entered else direction in own.serves)]

    def _serves_with_collectives(self, rank: int, wait: Wait | None) -> bool:
        """Any may be what another rank's thread waits for. A command waits only in those that it shares."""
        if wait and (wait.aside or not wait.entered):
            return wait.aside
        return self.report.entered.total(rank) > self._entered_before.total(rank)

    def _aside_direction(self, rank: int, wait: Wait | None) -> int | None:
        """The direction that the wait needs, if the last message in it was aside."""
        if not wait or wait.entered or not self.report.aside:
            return None
        direction = 2 * rank + (not wait.message and not wait.any_of)
        return direction if self.report.aside[direction] else None

    def stall_limit_s(self, spec: Spec) -> float:
        return max(spec.stall_timeout_s, self.report.stall_ns / 1e9)

    def owes_progress_since(self, needed_since: float = -math.inf) -> float:
        """The later of `needed_since` and its last progress, moved on by the time that was excused."""
        since = max(needed_since, self._own_moved_at, self.pushed_at)
        return since + self._excused.total_s(since)

    def has_passed(self, rank: int, wait: Wait) -> bool:
        """Whether it has sent all that `rank` needs, so that only the link between them is left."""
        report = self.report
        if not wait.entered:
            # A message counts from when it was begun, and any rest of it needs the GIL.
            is_held_up = self.is_held and (not report.unwritten_ns or report.unwritten_ns[rank])
            return bool(report.sent) and not is_held_up and 0 < wait.message <= report.sent[rank]
        left = report.entered.total(rank) - (not report.has_left)
        return report.done >= wait.command or left >= wait.entered.total(self.rank)

    def owed_message_since(self, peer: StreamHistory, wait: Wait, began: float) -> float:
        """Since when it has tried in vain to read a message that `peer` has begun, not before `began`."""
        moved_at, unwritten = self.clock.to_monitor(wait.moved_ns), peer.report.unwritten_ns
        message, first_began, on_its_way_at = self._messages.get(peer.rank, (0, 0, math.inf))
        if message != wait.message:
            first_began, on_its_way_at = began, math.inf
        # The writer needs its GIL, unless it has finished, or found the link full after the last bytes came.
        if not unwritten or not unwritten[self.rank]:
            on_its_way_at = min(on_its_way_at, peer.heard_at)
        elif on_its_way_at < moved_at + PING_S or on_its_way_at == math.inf:
            full_at = peer.clock.to_monitor(unwritten[self.rank])
            on_its_way_at = full_at if full_at >= moved_at + PING_S else math.inf
        self._messages[peer.rank] = wait.message, first_began, on_its_way_at
        return self._less_holds(max(first_began, moved_at, min(peer.seen_held_at, on_its_way_at)), wait)

    def owed_bytes_since(self, peer: StreamHistory, wait: Wait) -> float:
        """Since when it has tried in vain to read bytes that `peer` has written. Infinite if it has not."""
        read, written = self.report.read_bytes, peer.report.written_bytes
        if not read or not written or written[self.rank] <= read[peer.rank]:
            return math.inf
        # Writing is progress, but a report can fall between a write and the progress that follows it.
        latest_write = max(peer.worked_at, peer._wrote_after)
        count, written_at = self._unread.get(peer.rank, (-1, math.inf))
        written_at = min(latest_write, written_at if count == read[peer.rank] else math.inf)
        self._unread[peer.rank] = read[peer.rank], written_at
        return self._less_holds(max(written_at, self.clock.to_monitor(wait.read_ns[peer.rank])), wait)

    def _less_holds(self, silent_since: float, wait: Wait) -> float:
        """Bytes may lie unread while it is held. A poll that finds none speaks for the holds before it."""
        proven_s = max(self.clock.to_monitor(wait.polled_ns) - silent_since, 0)
        return max(silent_since, min(self.seen_held_at, self.heard_at - proven_s))
