"""Decides from workers' reports whether waiting has gone wrong, and whose fault that is. No I/O.

Hosts report at different moments, so a verdict rests either on facts that stay true (counts only grow)
or on a whole stall timeout without change.
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from oarlock.errors import Cause, CollectiveMismatch, LinkFailed, SessionEnded, WorkerStuck
from oarlock.membership.messages import Excuse, Failure, MemberStatus, Spec, Wait, WorkerReport, spans
from oarlock.membership.timing import FORECAST_AFTER_S, LINK_DOUBT_S, MISSED_S, STORE_SILENCE_S
from oarlock.membership.track import Track

_KEPT_FAILURES = 64
_MISMATCH_WAIT_S = 0.5
"""How long a mismatch waits for the remaining members, so that its error can show them too."""


class Finding(NamedTuple):
    """A verdict, and when it is due if nothing changes."""

    due: float
    cause: Cause
    unless: Excuse = "moves"


def _named(ranks: list[int]) -> str:
    return f"{'ranks' if len(ranks) > 1 else 'rank'} {spans(ranks, ', ')}"


def _spread(hopes: list[float], edges: list[tuple[int, int]]) -> list[float]:
    """Gives each waiter the latest hope among all that it waits for, directly or not."""
    while behind := [(waiter, peer) for waiter, peer in edges if hopes[peer] > hopes[waiter]]:
        for waiter, peer in behind:
            hopes[waiter] = max(hopes[waiter], hopes[peer])
    return hopes


class Blame:
    def __init__(self, spec: Spec, now: float) -> None:
        self._spec, self._limit = spec, f"stall_timeout_s={spec.stall_timeout_s:g}"
        self._workers = [Track(rank, now) for rank in range(spec.size)]
        self._mismatch_since: float | None = None
        self.blocking: list[int] = []
        self._blocked_since = math.inf
        self.stirred: set[int] = set()
        """Those whose last report is known to be out of date."""

    @property
    def stalled_ranks(self) -> frozenset[int]:
        return frozenset(worker.report.rank for worker in self._workers if worker.holds_gil)

    def observe(self, report: WorkerReport, sent_s: float, now: float) -> None:
        self.stirred.discard(report.rank)
        self._workers[report.rank].observe(report, sent_s, now)

    def block(self, ranks: list[int], since: float) -> None:
        self.blocking, self._blocked_since = ranks, since

    def note(self, failure: Failure) -> None:
        failures = self._workers[failure.rank].failures
        if len(failures) >= _KEPT_FAILURES:
            # A skip shows at the oldest command that somebody has not finished, so the oldest matter most.
            finished = min(worker.report.done for worker in self._workers)
            for command in [command for command in failures if command <= finished]:
                del failures[command]
        if len(failures) < _KEPT_FAILURES:
            failures[failure.command] = failure

    def status(self, now: float) -> list[MemberStatus]:
        return [self._status(worker, now) for worker in self._workers]

    def _status(self, worker: Track, now: float) -> MemberStatus:
        report, wait = worker.report, worker.report.wait
        return MemberStatus(
            report.rank,
            self._spec.part_of(report.rank).host,
            "waiting" if wait else "idle" if report.idle else "busy" if report.busy else "running",
            report.command,
            round(now - worker.moved_at, 2),
            wait.what if wait else "",
            wait.peers if wait else [],
        )

    def findings(self, now: float) -> list[Finding]:
        """The verdicts that are due or near, those that explain most first."""
        if cause := self._disagreement(now):
            return [Finding(now, cause)]
        horizon = now + min(max(self._spec.stall_timeout_s - FORECAST_AFTER_S, 0), STORE_SILENCE_S)
        found = [*self._stragglers(now, horizon), *self._dead_end(now, horizon), *self._lost_bytes(horizon)]
        excused = {rank for rank in self.stirred if now - self._workers[rank].heard_at >= MISSED_S}
        return [each for each in (*found, *self._slow_dials(now)) if each.cause.rank not in excused]

    def _cause(self, kind: type[SessionEnded], rank: int, command: int, text: str) -> Cause:
        host = self._spec.part_of(rank).host
        return Cause.of(kind, f"{self._spec.name(rank)} {text}", rank=rank, host=host, command=command)

    def _edges(self) -> Iterator[tuple[int, Wait, Track]]:
        for rank, worker in enumerate(self._workers):
            if wait := worker.report.wait:
                for peer in wait.peers:
                    yield rank, wait, self._workers[peer]

    def _disagreement(self, now: float) -> Cause | None:
        for rank, wait, peer in self._edges():
            if not wait.entered:
                continue
            other, theirs = peer.report, peer.report.wait
            due = wait.entered.total(other.rank)
            if other.done >= wait.command and other.entered.total(rank) < due:
                return self._skipped(peer, wait)
            # Equal counts in a collective that includes `rank` mean that the two should be in the same one.
            if (
                theirs
                and theirs.entered
                and theirs.entered.total(rank) == due
                and rank in (theirs.group or [rank])
            ):
                if theirs.command > wait.command:
                    return self._skipped(peer, wait)
                if theirs.command == wait.command and (theirs.what, theirs.group) != (wait.what, wait.group):
                    return self._mismatch(wait, now)
        return None

    def _skipped(self, worker: Track, wait: Wait) -> Cause:
        text = f"left command {wait.command} without entering its {wait.what}"
        if failure := worker.failures.get(wait.command):
            text += f", because it raised:\n{failure.traceback}"
        return self._cause(CollectiveMismatch, worker.report.rank, wait.command, text)

    def _mismatch(self, wait: Wait, now: float) -> Cause | None:
        members = wait.group or range(self._spec.size)
        passed = defaultdict(list)
        for rank in members:
            theirs = self._workers[rank].report.wait
            if theirs and theirs.command == wait.command:
                passed[theirs.what + (f" among {_named(theirs.group)}" if theirs.group else "")].append(rank)
        if self._mismatch_since is None:
            self._mismatch_since = now
        if sum(map(len, passed.values())) < len(members) and now - self._mismatch_since < _MISMATCH_WAIT_S:
            return None
        lines = "".join(f"\n  {_named(ranks)}: {what}" for what, ranks in passed.items())
        odd_one = min(reversed(passed.values()), key=len)[0]
        text = f"differs from the others in a collective of command {wait.command}:{lines}"
        return self._cause(CollectiveMismatch, odd_one, wait.command, text)

    @staticmethod
    def _has_passed(worker: Track, rank: int, wait: Wait) -> bool:
        """Whether `worker` has sent all that `rank` needs, so that only the link between them is left."""
        peer = worker.report
        if not wait.entered:
            # A message counts from when it was begun, and the rest of it needs the GIL.
            return bool(peer.sent) and not worker.holds_gil and 0 < wait.message <= peer.sent[rank]
        return peer.done >= wait.command or peer.entered.total(rank) > wait.entered.total(peer.rank)

    def _awaited(self, now: float) -> dict[int, tuple[float, str]]:
        """Who holds others up, since when at the latest, and how."""
        awaited: dict[int, tuple[float, str]] = {}
        for rank, wait, peer in self._edges():
            # An idle member of a collective only lacks its command, but nothing need ever come for a
            # receive from an idle worker.
            at_fault = peer.running or (not wait.entered and not peer.report.wait)
            if at_fault and not self._has_passed(peer, rank, wait):
                since, known = self._workers[rank].waiting_since, awaited.get(peer.report.rank)
                how = known[1] if known else f"rank {rank} waited for it in {wait.what}"
                awaited[peer.report.rank] = min(since, known[0] if known else now), how
        for worker in self._workers:
            rank, command = worker.report.rank, worker.report.done + 1
            if not worker.running or rank in awaited:
                continue
            ahead = [other for other in self._workers if other.report.done >= command]
            latest = worker.report.entered_in.latest
            if left_at := [other.moved_at for other in ahead if latest(other.report.rank) == command]:
                awaited[rank] = min(left_at), "the others had finished that command, which held a collective"
            elif rank in self.blocking and (idle_at := [each.moved_at for each in ahead if each.report.idle]):
                since = min(max(self._blocked_since, min(idle_at)), now)
                awaited[rank] = since, "its full queue blocked the controller"
        return awaited

    def _stragglers(self, now: float, horizon: float) -> Iterator[Finding]:
        awaited, spec = self._awaited(now), self._spec
        for rank, worker in enumerate(self._workers):
            since, how = awaited.get(rank, (math.inf, ""))
            worker.awaited_since = since = min(since, worker.awaited_since) if how else math.inf
            if worker.report.busy:
                continue
            if (due := max(since, worker.moved_at, worker.released_at) + spec.stall_timeout_s) <= horizon:
                yield Finding(due, self._stuck(worker.report, f"{self._limit}, while {how}"))
            if (due := worker.moved_at + spec.command_timeout_s) <= horizon and self._works_alone(worker):
                yield Finding(
                    due, self._stuck(worker.report, f"command_timeout_s={spec.command_timeout_s:g}")
                )

    def _stuck(self, report: WorkerReport, limit: str) -> Cause:
        text = (
            f"made no progress in command {report.done + 1} for {limit}. If the work is meant to be that "
            "long, put it inside `with oarlock.busy(timeout_s):` or raise the setting"
        )
        return self._cause(WorkerStuck, report.rank, report.done + 1, text)

    @staticmethod
    def _works_alone(worker: Track) -> bool:
        wait = worker.report.wait
        return not wait.peers if wait else not worker.report.idle

    def _dead_end(self, now: float, horizon: float) -> Iterator[Finding]:
        """Finds waits that lead to no one who could end them: a cycle, or a link that has gone silent."""
        edges = [
            (rank, peer.report.rank)
            for rank, wait, peer in self._edges()
            if not self._has_passed(peer, rank, wait)
        ]
        hopes = _spread([worker.hope() for worker in self._workers], edges)
        for worker, hope in zip(self._workers, hopes, strict=True):
            worker.hopeful_at = hope
        if min(hopes) + self._spec.stall_timeout_s > horizon:
            return
        # Whoever was free at its last report may still be. That is no hope to keep: its next report tells.
        hopes = _spread([each.hopeful_at if each.waits_for_peers else now for each in self._workers], edges)
        dues = [hope + self._spec.stall_timeout_s for hope in hopes]
        rank = min(range(len(dues)), key=lambda rank: max(dues[rank], now))
        if dues[rank] <= horizon:
            yield Finding(dues[rank], self._trace(rank))

    def _lost_bytes(self, horizon: float) -> Iterator[Finding]:
        """Finds links that hold bytes back, whatever else their ends wait for or still get."""
        for rank, wait, peer in self._edges():
            if (due := self._workers[rank].owed_since(peer) + self._spec.stall_timeout_s) <= horizon:
                yield Finding(due, self._silent_link(rank, replace(wait, peers=[peer.report.rank])))

    def _slow_dials(self, now: float) -> Iterator[Finding]:
        """The dialler will say so itself, a little sooner, if it can."""
        for rank, worker in enumerate(self._workers):
            wait = worker.report.wait
            if wait and wait.limit_s and now - worker.waiting_since >= FORECAST_AFTER_S:
                cause = self._cause(
                    LinkFailed, rank, wait.command, f"waited {wait.limit_s:g} s for {wait.what}"
                )
                yield Finding(worker.waiting_since + wait.limit_s + LINK_DOUBT_S, cause)

    def _trace(self, rank: int) -> Cause:
        """Follows hopeless waits from `rank` to the link or the cycle at their root."""
        path: list[tuple[int, Wait]] = []
        while rank not in (seen := [step for step, _ in path]):
            wait = self._workers[rank].report.wait
            assert wait
            path.append((rank, wait))
            if self._has_passed(self._workers[wait.peers[0]], rank, wait):
                return self._silent_link(rank, wait)
            rank = wait.peers[0]
        cycle = path[seen.index(rank) :]
        wait = cycle[0][1]
        if wait.entered and all((w.what, w.group) == (wait.what, wait.group) for _, w in cycle):
            # One collective cannot deadlock with itself, so bytes between these members are not arriving.
            remote = (step for step in cycle if step[1].peers[0] not in self._spec.part_of(step[0]).ranks)
            return self._silent_link(*next(remote, cycle[0]))
        steps = "".join(f"\n  rank {step} waits for rank {w.peers[0]} in {w.what}" for step, w in cycle)
        return self._cause(
            WorkerStuck, rank, wait.command, f"was in a cycle of waits for {self._limit}:{steps}"
        )

    def _silent_link(self, rank: int, wait: Wait) -> Cause:
        peer = self._spec.name(wait.peers[0])
        text = f"moved no bytes on its link with {peer} for {self._limit}, in {wait.what}"
        return self._cause(LinkFailed, rank, wait.command, text)
