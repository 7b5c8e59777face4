"""What the monitor knows of one worker, and since when. No I/O.

Events are dated by ages on the worker's own host, and not by when a report was read. So a pause of the
relay, of its link or of the monitor adds nothing to any timeout. Each date errs late, never early, and is
worked out again from every report, because the first ones after a pause are old.
"""

from __future__ import annotations

import math

from msgspec.structs import replace

from oarlock.membership.messages import Failure, WorkerReport
from oarlock.membership.timing import PING_S


def _position(report: WorkerReport) -> object:
    # `idle` starts the clock of a command that follows a long idle spell.
    return report.done, report.progress, report.entered, report.idle


class Track:
    def __init__(self, rank: int, now: float) -> None:
        self.report = WorkerReport(rank)
        self.failures: dict[int, Failure] = {}
        self.moved_at = self.heard_at = now
        self.released_at = now
        """When a wait last ended with no progress, as one for store keys does when it times out."""
        self.hopeful_at = now
        """When it, or someone it waits for, last moved or had a good reason not to."""
        self.awaited_since = math.inf
        self.holds_gil = False
        """Whether Python stood still while its heartbeat went on. A pause leaves this as it was."""
        self._owed: dict[int, tuple[int, float]] = {}
        """By peer: a count of bytes read, and when the peer had written more than that."""
        self._sent_s = -math.inf
        self._entered_s = 0.0
        """When it entered its last collective, at the latest, on its host's clock."""
        self._moved_between = 0.0, 0.0
        """The reports before and after its last progress, on its host's clock."""

    def observe(self, report: WorkerReport, sent_s: float, now: float) -> None:
        if max(report.silent_s, self.report.silent_s) < 1.5 * PING_S:
            self.holds_gil = report.python_stalled
        if self.holds_gil and report.wait:
            report = replace(report, wait=None)  # It may be over, since only Python can take it down.
        old, self.report = self.report, report
        if self._sent_s < 0 or (report.idle and report.python_stalled > old.python_stalled):
            self._moved_between = sent_s, sent_s
        elif _position(report) != _position(old):
            self._moved_between = self._sent_s, sent_s
        elif old.wait and not report.wait:
            self.released_at = now
        earliest_s, latest_s = self._moved_between
        self.moved_at = now - min(max(report.quiet_s, sent_s - latest_s), sent_s - earliest_s)
        if report.entered != old.entered:
            self._entered_s = sent_s - (now - self.moved_at)
        self._sent_s, self.heard_at = sent_s, now

    @property
    def running(self) -> bool:
        # A held GIL keeps an idle worker from its next command.
        return not self.report.wait and (not self.report.idle or self.report.python_stalled)

    @property
    def waits_for_peers(self) -> bool:
        return bool(self.report.wait and self.report.wait.peers)

    @property
    def waiting_since(self) -> float:
        """A member has needed the others since it entered its collective, whatever it has moved since."""
        wait = self.report.wait
        # A report is read field by field, so its wait may be of a later collective than its count.
        entered_ago_s = self._sent_s - self._entered_s if wait and wait.entered == self.report.entered else 0
        return self.heard_at - (entered_ago_s if wait and wait.entered else self.report.waited_s)

    def owed_since(self, peer: Track) -> float:
        """Since when it has tried in vain to read bytes that `peer` has written. Infinite if it has not."""
        mine, theirs = self.report, peer.report
        if not (mine.wait and theirs.rank in mine.wait.read_ns and mine.read_bytes and theirs.written_bytes):
            return math.inf
        read_bytes = mine.read_bytes[theirs.rank]
        if theirs.written_bytes[mine.rank] <= read_bytes:
            return math.inf
        # Writing is progress, so the peer had written them by the time that it last moved.
        known_at, written_at = self._owed.get(theirs.rank, (-1, math.inf))
        written_at = min(peer.moved_at, written_at if known_at == read_bytes else math.inf)
        self._owed[theirs.rank] = read_bytes, written_at
        return max(written_at, self.heard_at - (self._sent_s - mine.wait.read_ns[theirs.rank] / 1e9))

    def hope(self) -> float:
        """`hopeful_at`, with what its own last report adds."""
        if not self.waits_for_peers:
            return self.heard_at
        return max(self.hopeful_at, self.moved_at, self.heard_at - self.report.waited_s)
