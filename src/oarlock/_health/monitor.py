"""The one judge of a generation. It does no I/O and takes the time as an argument.

- A silence is timed on its observer's running time: a worker's on its relay's, a relay's or the controller's
  on the monitor's. Everything else is timed only while all of them run and are heard.
- No lease outlasts the earliest deadline. Whatever the monitor has yet to learn began after somebody's last
  heartbeat, which has a deadline of its own. So a lease never has to be taken back.
- The verdict never changes.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from oarlock._health.causes import blame, controller_lost, relay_lost
from oarlock._health.lease import fence_at
from oarlock._health.obligations import Obligation, PeerClock
from oarlock._health.wait_graph import WaitGraph
from oarlock._os.clocks import PAUSE_S, Pauses
from oarlock._protocol.health import ControllerReport, HostReport, Lease, Stack, WorkerReport
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import (
    END_S,
    LINK_DOUBT_S,
    LINK_SILENCE_S,
    PING_S,
    SILENCE_S,
    SUSPECT_S,
    UNHEARD_S,
    RunningClock,
)
from oarlock.errors import Cause, HostLost, LinkFailed, StoreLost, WorkerFrozen, WorkerStuck, clip

_DIAL_S = 1.0
"""The least that a dial is given, however long its agent has been frozen."""
_STACK_WAIT_S = 1.5
_LATE_BEAT_S = 1.2 * PING_S
_SILENT = f"is frozen or cut off: no heartbeat for {SILENCE_S:g} s"


class _Host:
    def __init__(self, now: float) -> None:
        self.clock, self.running = PeerClock(now), RunningClock(now)
        self.quietest: WorkerReport | None = None
        self.all_ran_at, self.had_paused = now, False
        """A worker that wakes from a pause takes a moment to show its wait, so it gets a report more."""
        self.agent_silent_s, self.renewed_at = 0.0, now
        self.silent_link: tuple[Cause, float] | None = None


class Monitor:
    def __init__(self, spec: Spec, now: float) -> None:
        self._spec = spec
        self._hosts = {node: _Host(now) for node in spec.nodes}
        self.graph = WaitGraph(spec, {node: host.clock for node, host in self._hosts.items()})
        self._unlaunched = spec.nodes[1:]
        self._controller, self._reported_at = PeerClock(now), now
        self._beat_at = now
        """Of the controller. Its reports do not count: it works out when leases end from its heartbeats."""
        self._echoed_at = self._beat_sent_after = now
        """Dates err late by a link's delay, but no heartbeat is sent before the last one's echo."""
        self._controller_stalls, self._controller_is_stalled = Pauses(), False
        self._stall_seen_at = -math.inf
        self._heartbeat: tuple[int, int] | None = None
        self._reports, self._owes_echo = 0, False
        self._silent_link: tuple[Cause, float] | None = None
        self._proven_silence: tuple[Cause, float, float] | None = None
        self._dials: list[tuple[int, float]] = []
        self._running, self._all_running = RunningClock(now), RunningClock(now)
        self._run_until, self._ends_at = now + SILENCE_S, now + END_S
        self._judged_at = now
        self._suspect: Cause | None = None
        self._gil_holders = frozenset[int]()
        self._pending: tuple[Cause, float] | None = None
        """A verdict, and until when it waits for a better one or a stack. No lease grows meanwhile."""
        self.is_silent = False
        self.stack_wanted: Stack | None = None
        self.cause: Cause | None = None

    def hear_heartbeat(self, sent_ns: int, reports: int, now: float) -> None:
        """From the controller, which had sent so many `reports` by then."""
        self._heartbeat = sent_ns, reports
        self._count_heartbeat(now)

    def _count_heartbeat(self, now: float) -> None:
        """Only once those reports have come, or their loss would look like a held GIL."""
        if not self._heartbeat or self._heartbeat[1] > self._reports:
            return
        before = self._beat_at
        self._controller.hear(self._heartbeat[0], now)
        self._beat_at = max(before, self._controller.to_monitor(self._heartbeat[0]))
        self._excuse_unlaunched(self._beat_at)
        self._heartbeat, self._owes_echo = None, True
        self._beat_sent_after, self._echoed_at = self._echoed_at, now
        was_stalled = self._controller_is_stalled
        self._controller_is_stalled = self._beat_at - self._reported_at > PAUSE_S
        # Until a heartbeat has come on time with no report, the gaps are only pauses.
        is_seen = self._stall_seen_at > self._reported_at or self._beat_at - before <= PAUSE_S
        if self._controller_is_stalled and is_seen:
            start = before if was_stalled else self._beat_at - 2 * PING_S
            self._controller_stalls.add(start, self._beat_at)
            self._stall_seen_at = self._beat_at

    def hear_controller(self, report: ControllerReport, now: float) -> None:
        clock, link = self._controller, report.silent_link
        clock.hear(report.sent_ns, now)
        self._reported_at, self._controller_is_stalled = clock.to_monitor(report.sent_ns), False
        self._silent_link = link and (link[0], clock.to_monitor(link[1]))
        proven = report.proven_silence
        self._proven_silence = proven and (
            proven[0],
            clock.to_monitor(proven[1]),
            clock.to_monitor(proven[2]),
        )
        self._excuse_unlaunched(self._reported_at)
        self._unlaunched = [node for node in self._unlaunched if node.first in report.unlaunched]
        ranks = range(self._spec.size)
        self._dials = [(rank, clock.to_monitor(since_ns)) for rank, since_ns in report.dials if rank in ranks]
        self.graph.issued = report.issued
        self.graph.observe_given(report.given)
        self.graph.full_queues = [(queue, clock.to_monitor(queue.since_ns)) for queue in report.full_queues]
        for push in report.pushes:
            self.graph.observe_push(push.stream, push.ranks, clock.to_monitor(push.moved_ns))
        self._reports += 1
        self._count_heartbeat(now)

    def _excuse_unlaunched(self, until: float) -> None:
        for host in map(self._hosts.__getitem__, self._unlaunched):
            if not host.clock.is_known:
                host.clock.heard_at = host.renewed_at = max(host.clock.heard_at, until)

    def take_echo(self) -> bool:
        """Whether to answer the controller's heartbeat now. It sends no other until then."""
        owed, self._owes_echo = self._owes_echo, False
        return owed

    def hear_host(self, node: Node, report: HostReport, now: float) -> None:
        host = self._hosts[node]
        host.clock.hear(report.sent_ns, now)
        host.running.tick(host.clock.heard_at)
        host.quietest = min(report.workers, key=lambda worker: worker.beat_ns, default=None)
        if host.quietest:
            beat_at = host.clock.to_monitor(host.quietest.beat_ns)
            host.all_ran_at = host.all_ran_at if host.had_paused else beat_at
            host.had_paused = host.clock.heard_at - beat_at > _LATE_BEAT_S
        # The agent dates its own heartbeats, so a relay's pause neither adds to its silence nor hides it.
        host.agent_silent_s = (report.sent_ns - report.agent_beat_ns) / 1e9
        host.renewed_at = host.clock.to_monitor(report.renewed_ns)
        host.silent_link = (link := report.silent_link) and (link[0], host.clock.to_monitor(link[1]))
        self.graph.observe(report, self._controller_is_stalled)

    def hear_stack(self, stack: Stack) -> None:
        if self._pending and self.stack_wanted and stack.rank == self.stack_wanted.rank and not self.cause:
            cause = self._pending[0]
            self.cause = replace(cause, text=clip(f"{cause.text}.\n{stack.text}")) if stack.text else cause

    def fault(self, cause: Cause, now: float) -> None:
        if self.stack_wanted:
            return
        # Whoever has lost a link, or this store, may only have been the first to notice a death.
        if cause.kind in (LinkFailed.__name__, StoreLost.__name__):
            self._pending = self._pending or (cause, now + LINK_DOUBT_S)
            self._suspect = self._suspect or cause
        else:
            self.cause = self.cause or cause

    def tick(self, now: float) -> Cause | None:
        """Call it at least every `PING_S`, after passing on whatever has arrived. Returns the verdict."""
        if self._pending and now >= self._pending[1] and not self._may_be_a_death(*self._pending, now):
            self.cause = self.cause or self._pending[0]
        if not self.cause and not self.stack_wanted:
            self.cause = self.graph.mismatch(now)
            if not self.cause:
                self._judge(now)
        return self.cause

    def _may_be_a_death(self, cause: Cause, due: float, now: float) -> bool:
        """A slow relay reports a death late, so a link is blamed only once every worker has outlived it."""
        outlived = sum(each.since >= due - LINK_DOUBT_S for each, _ in self._worker_heartbeats())
        return cause.kind == LinkFailed.__name__ and outlived < len(self._hosts) and now < self._ends_at

    def _judge(self, now: float) -> None:
        self._running.tick(now)
        controller = Obligation(self._beat_at, UNHEARD_S, partial(controller_lost, _SILENT))
        relays = [
            (Obligation(host.clock.heard_at, UNHEARD_S, partial(relay_lost, node, _SILENT)), self._running)
            for node, host in self._hosts.items()
        ]
        workers = list(self._worker_heartbeats())
        self.is_silent = any(clock.elapsed_s(each.since) >= SUSPECT_S for each, clock in relays + workers)
        heard_at = min(controller.since, *(each.since for each, _ in relays))
        known_until = min([heard_at, *(each.since + PING_S for each, _ in workers)])
        self._all_running.tick(known_until)
        others = [*self._links(), *self.graph.obligations(known_until, now)]
        owed = [
            (controller, self._running),
            *relays,
            *workers,
            *((each, self._running) for each in self._needed_agents()),
            *((each, self._all_running) for each in others),
        ]
        if broken := [each for each, clock in owed if each.is_broken(clock, now)]:
            return self._convict(_most_telling(broken), now)
        if not self._pending:
            first = _most_telling([each for each, _ in owed])
            self._ends_at = max(self._ends_at, min(each.deadline for each, _ in owed))
            self._run_until = min(heard_at + SILENCE_S, fence_at(self._beat_sent_after), self._ends_at)
            self._judged_at = min(host.all_ran_at for host in self._hosts.values())
            self._suspect = self._explain(first) if first.deadline < now + END_S - SUSPECT_S else None
            self._gil_holders = frozenset(
                v.rank for v in self.graph.streams[0] if v.holds_gil or v.starves_a_push
            )

    def _worker_heartbeats(self) -> Iterator[tuple[Obligation, RunningClock]]:
        for host in self._hosts.values():
            if worker := host.quietest:
                since = host.clock.to_monitor(worker.beat_ns)
                yield Obligation(since, SILENCE_S, partial(self._frozen, worker.rank)), host.running

    def _frozen(self, rank: int) -> Cause:
        text = f"is frozen: no heartbeat for {SILENCE_S:g} s"
        return blame(self._spec, WorkerFrozen, rank, self.graph.streams[0][rank].report.command, text)

    def _links(self) -> Iterator[Obligation]:
        store_lost = partial(self._spec.store_lost, "is frozen or cut off")
        yield Obligation(min(host.renewed_at for host in self._hosts.values()), LINK_SILENCE_S, store_lost)
        for cause, since in filter(None, (host.silent_link for host in self._hosts.values())):
            yield Obligation(since, LINK_SILENCE_S, partial(replace, cause))
        # A controller that is holding its GIL reads no link, and so is owed nothing for that time.
        if self._silent_link:
            cause, since = self._silent_link
            yield Obligation(
                since + self._controller_stalls.total_s(since), LINK_SILENCE_S, partial(replace, cause)
            )
        # Unless it has polled the link since, and found nothing.
        if self._proven_silence:
            (cause, start, end), running = self._proven_silence, self._all_running
            silent_s = running.elapsed_s(start) - max(running.elapsed_s(end), 0)
            yield Obligation(running.ticked_at - max(silent_s, 0), LINK_SILENCE_S, partial(replace, cause))

    def _needed_agents(self) -> Iterator[Obligation]:
        """A frozen agent has owed an answer since it froze. Whoever comes to need it waits only a moment."""
        frozen = {node: host for node, host in self._hosts.items() if host.agent_silent_s >= SILENCE_S}
        if not frozen:
            return
        dials = self.graph.dials + ([] if self._controller_is_stalled else self._dials)
        for rank, since in dials:
            if host := frozen.get(node := self._spec.node_of(rank)):
                frozen_at = host.clock.heard_at - host.agent_silent_s
                since = min(since, max(frozen_at, since + _DIAL_S - LINK_SILENCE_S))
                text = f"the agent on {node.host} is frozen, and a connection to rank {rank} needs it"
                explain = partial(Cause.of, HostLost, text, rank=node.first, host=node.host)
                yield Obligation(since, LINK_SILENCE_S, explain)

    def _explain(self, obligation: Obligation) -> Cause:
        """A frozen agent harms nobody until a new connection needs it, and then looks like a silent link."""
        cause = obligation.explain()
        for node, host in self._hosts.items():
            is_frozen = host.agent_silent_s >= SILENCE_S
            if is_frozen and cause.kind == LinkFailed.__name__ and cause.rank in node.ranks:
                text = f"the agent on {node.host} is frozen, and {cause.text}"
                return Cause.of(HostLost, text, rank=node.first, host=node.host)
        return cause

    def _convict(self, obligation: Obligation, now: float) -> None:
        cause = self._explain(obligation)
        if cause.kind != WorkerStuck.__name__ or self._pending or now >= self._ends_at:
            self.cause = self._pending[0] if self._pending and cause.kind == WorkerStuck.__name__ else cause
        else:
            self._pending = cause, min(now + _STACK_WAIT_S, self._ends_at)
            self.stack_wanted = Stack(cause.rank or 0, obligation.stream)

    def lease(self, holder: Node | None) -> Lease | None:
        """For a relay or, with None, the controller. None until it has been heard, and after the end."""
        clock = self._hosts[holder].clock if holder else self._controller
        if self.cause or not clock.is_known:
            return None
        times = clock.to_peer_ns(self._run_until), clock.to_peer_ns(self._ends_at)
        gil_holders = frozenset() if holder else self._gil_holders
        return Lease(*times, self._suspect, self.is_silent, gil_holders, clock.to_peer_ns(self._judged_at))

    def running_s(self, now: float) -> float:
        """For how much longer the leases that were granted let workers start commands."""
        return max(self._run_until - now, 0)


def _most_telling(obligations: list[Obligation]) -> Obligation:
    """The first of those with about the earliest deadline. They are listed with root causes first."""
    earliest = min(each.deadline for each in obligations)
    return next(each for each in obligations if each.deadline <= earliest + 2 * PING_S)
