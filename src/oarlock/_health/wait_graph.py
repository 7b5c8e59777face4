"""Turns workers' reports into obligations, by following waits to their roots. No I/O.

A vertex is one stream of one worker. A vertex that is waited for, and does not itself wait for another, owes
progress. Waits that lead to no such vertex are a dead end: a cycle, or a link that has gone silent. Hosts
report at different moments, so no conclusion is drawn from less than a whole limit without change.

Threads that a vertex's command does not wait for are *aside*. Their progress and their waits answer only for
what may be up to those threads, and never for what its command owes.
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import TypeAlias

from msgspec.structs import replace

from oarlock._health import causes
from oarlock._health.causes import Step
from oarlock._health.mismatch import MismatchFinder, note_failure
from oarlock._health.obligations import Obligation, PeerClock, deadline
from oarlock._health.script_hangs import script_hangs
from oarlock._health.stream_history import UNUSED, OtherThreads, StreamHistory
from oarlock._protocol.health import LONG_BACKLOG, FullQueue, HostReport, StreamReport, Wait
from oarlock._protocol.spec import Node, Spec
from oarlock._protocol.timing import DEFAULT_STALL_S, END_S, LINK_SILENCE_S, PING_S
from oarlock.errors import Cause

_WAITERS_ALLOWANCE_S = 1.0
"""A waiter gets this much over the command timeout, so that the one that it waits for is named first."""
_Why: TypeAlias = str | tuple[int, Wait]
_Waiter: TypeAlias = StreamHistory | OtherThreads
_Awaited: TypeAlias = dict[StreamHistory, tuple[float, _Why]]
"""The vertices that hold others up: since when, and how."""


def _await(awaited: _Awaited, vertex: StreamHistory, since: float, why: _Why) -> bool:
    """Keeps the earliest, and returns whether this is it."""
    if is_earliest := vertex not in awaited or since < awaited[vertex][0]:
        awaited[vertex] = since, why
    return is_earliest


def _may_need_controller(report: StreamReport) -> bool:
    """One that cannot run reads no reply, and may have sent a command to some hosts only."""
    return report.idle or any(
        wait.for_controller or wait.peers or wait.streams for wait in report.waits if not wait.aside
    )


def _steps_to_follow(
    vertices: list[StreamHistory], steps: list[Step]
) -> tuple[list[Step], dict[StreamHistory, float]]:
    """Threads that are aside matter only as far as they serve a waiter. Also gives when they last did."""
    served_at, serving = defaultdict[StreamHistory, float](lambda: -math.inf), set[int]()
    if not (with_threads := {each for each in vertices if each.has_threads}):
        return steps, served_at
    for vertex, wait, peer in steps:
        if wait.aside and not wait.entered and vertex.waits_for_others:
            continue
        if wait.aside and wait.entered and not vertex.waits_for_others:
            serving.add(id(wait))
            served_at[vertex] = max(served_at[vertex], vertex.worked_at)
        if peer in with_threads:
            served_at[peer] = max(served_at[peer], peer.served_at(vertex.rank, wait))
            serving.update(map(id, peer.waits_serving(vertex.rank, wait)))
    return [step for step in steps if not step[1].aside or id(step[1]) in serving], served_at


class WaitGraph:
    def __init__(self, spec: Spec, clocks: dict[Node, PeerClock]) -> None:
        self._spec, self._clocks = spec, clocks
        self.streams: dict[int, list[StreamHistory]] = {}
        """By stream and rank."""
        self.issued: list[int] = []
        """The controller's last command number on each stream."""
        self.full_queues: list[tuple[FullQueue, float]] = []
        """Each with the time when it began."""
        self.dials: list[tuple[int, float]] = []
        """The ranks that workers are connecting to, and since when."""
        self._link_limit_s = min(spec.stall_timeout_s, DEFAULT_STALL_S)
        self._mismatches = MismatchFinder(spec)
        self._busy_streams: set[int] = set()
        self._known_until = -math.inf
        self._members(0)

    def _members(self, stream: int) -> list[StreamHistory]:
        if stream not in self.streams:
            clocks = self._clocks.items()
            self.streams[stream] = [StreamHistory(r, stream, c) for node, c in clocks for r in node.ranks]
        return self.streams[stream]

    def observe(self, report: HostReport, controller_is_stalled: bool) -> None:
        for failure in report.failures:
            note_failure(self._members(failure.stream), failure)
        for worker in report.workers:
            used = {each.stream: self._with_held_owners(each) for each in worker.streams}
            for stream in [*used, *(s for each in worker.streams for w in each.waits for s in w.streams)]:
                self._members(stream)
            # An idle stream needs the GIL for certain, even one that has no thread yet to ask for it.
            is_held_in_busy = worker.holds_gil and any(each.busy for each in worker.streams)
            for stream, members in self.streams.items():
                each = self._behind_link(used.get(stream, UNUSED), members[worker.rank], report.fed_ns)
                excused = controller_is_stalled and not worker.holds_gil and _may_need_controller(each)
                excused = excused or (
                    self._is_queue_behind_busy(members[worker.rank]) if each.idle else self._shares_busy(each)
                )
                members[worker.rank].observe(worker, each, excused or (each.idle and is_held_in_busy))

    def observe_given(self, given: list[list[int]]) -> None:
        for stream, commands in enumerate(given):
            for vertex, command in zip(self.streams.get(stream, ()), commands, strict=False):
                vertex.note_given(command)

    def observe_push(self, stream: int, ranks: frozenset[int], moved_at: float) -> None:
        """Its command comes only when all of `ranks` have the value, so it is the progress of each."""
        for vertex in self.streams.get(stream, ()):
            if vertex.rank in ranks and vertex.has_nothing_to_run(self._issued(stream)):
                vertex.pushed_at = moved_at

    def _issued(self, stream: int) -> int:
        return self.issued[stream] if stream < len(self.issued) else 0

    def _is_queue_behind_busy(self, vertex: StreamHistory) -> bool:
        """Whether its next command cannot be issued, because a member in `busy` has no room for more."""
        members = self.streams[vertex.stream]
        full = (
            each.ranks for each, _ in self.full_queues if each.is_blocking and each.stream == vertex.stream
        )
        return (
            vertex.stream in self._busy_streams
            and vertex.has_nothing_to_run(self._issued(vertex.stream))
            and any(members[rank].report.busy for ranks in full for rank in ranks)
        )

    def _with_held_owners(self, report: StreamReport) -> StreamReport:
        """While a worker's GIL keeps it from shaking hands, a dial that needs it is a wait for it."""
        if not any(wait.needs_owner for wait in report.waits):
            return report
        held = {each.rank: [each.rank] for each in self.streams[0] if each.holds_gil}
        waits = [replace(w, peers=held.get(w.dialing or 0, [])) if w.needs_owner else w for w in report.waits]
        return replace(report, waits=waits)

    def _behind_link(self, report: StreamReport, vertex: StreamHistory, fed_ns: list[int]) -> StreamReport:
        """While its next command is queued behind other streams', their bytes are its progress."""
        if not report.idle or (stream := vertex.stream) >= min(len(fed_ns), len(self.issued)):
            return report
        is_queued = report.done < self.issued[stream] and fed_ns[stream] <= report.moved_ns
        moved_ns = max(vertex.report.moved_ns, max(fed_ns) * is_queued)
        return replace(report, moved_ns=moved_ns) if moved_ns > report.moved_ns else report

    def _shares_busy(self, report: StreamReport) -> bool:
        """Whether it waits for something that a member in `busy` may be working on."""
        return any(
            report.stream in self._busy_streams if wait.for_keys else bool(self._busy_streams)
            for wait in report.waits
            if (wait.for_keys or wait.peers or wait.streams) and (wait.entered or not wait.aside)
        )

    def mismatch(self, now: float) -> Cause | None:
        return next(filter(None, (self._mismatches.find(each, now) for each in self.streams.values())), None)

    def obligations(self, known_until: float, now: float) -> list[Obligation]:
        """Those that could end a lease granted now. Every host has reported at or after `known_until`."""
        vertices = [vertex for members in self.streams.values() for vertex in members]
        self._busy_streams = {vertex.stream for vertex in vertices if vertex.report.busy}
        steps = [step for vertex in vertices if vertex.waits for step in self._steps(vertex)]
        awaited = self._awaited(vertices)
        self._known_until = known_until
        found = [*self._links(vertices), *self._stalls(awaited), *self._dead_ends(vertices, steps)]
        return [*found, *script_hangs(self._spec, self.streams), *self._timeouts(now)]

    def _steps(self, vertex: StreamHistory) -> Iterator[Step]:
        members = self.streams[vertex.stream]
        for wait, _ in vertex.waits:
            yield from ((vertex, wait, members[peer]) for peer in wait.peers)
            yield from ((vertex, wait, self.streams[stream][vertex.rank]) for stream in wait.streams)

    def _awaited(self, vertices: list[StreamHistory]) -> _Awaited:
        awaited: _Awaited = {}
        collectives: set[object] = set()
        waits = [
            (since, vertex, wait) for vertex in vertices for wait, since in vertex.waits if not wait.any_of
        ]
        for since, vertex, wait in sorted(waits, key=lambda each: each[0]):
            members, peers = self.streams[vertex.stream], wait.peers
            # A collective needs every member that has not entered it, whichever of them the wait names.
            key = vertex.stream, wait.command, wait.aside, *wait.group
            if wait.entered and key not in collectives:
                collectives.add(key)
                ranks, counts = wait.group or range(len(members)), wait.entered
                absent = (r for r in ranks if members[r].report.entered.total(vertex.rank) < counts.total(r))
                peers = [*peers, *absent]
            for peer in map(members.__getitem__, peers):
                if peer in awaited and awaited[peer][0] <= since:
                    continue
                if not peer.has_passed(vertex.rank, wait) and not peer.waits_serving(vertex.rank, wait):
                    _await(awaited, peer, max(since, peer.served_at(vertex.rank, wait)), (vertex.rank, wait))
        for members in self.streams.values():
            self._await_laggards(members, awaited)
        for queue, since in self.full_queues:
            self._await_full_queues(self.streams.get(queue.stream, []), queue, since, awaited)
        self._pass_to_streams_ahead(awaited)
        return awaited

    def _pass_to_streams_ahead(self, awaited: _Awaited) -> None:
        """A stream that is behind another passes on the waits for itself, and starts none."""
        behind = [vertex for vertex in awaited if vertex.waits]
        while behind:
            vertex = behind.pop()
            since, why = awaited[vertex]
            for wait, wait_since in vertex.waits:
                for ahead in (self.streams[stream][vertex.rank] for stream in wait.streams):
                    if _await(awaited, ahead, max(since, wait_since), why):
                        behind.append(ahead)

    def _await_laggards(self, members: list[StreamHistory], awaited: _Awaited) -> None:
        """Members that are still in a command after others, who shared a collective in it, have finished."""
        furthest = max(member.report.done for member in members)
        for vertex in members:
            command, entered_in = vertex.report.done + 1, vertex.report.entered_in
            if command > furthest or (entered_in.world != command and command not in entered_in.pairs):
                continue
            if vertex.left_behind[0] != command:
                ahead = (m for m in members if m.report.done >= command)
                moved = [m.moved_at for m in ahead if entered_in.latest(m.rank) == command]
                if not moved:
                    continue
                # They may have moved again since they finished, which was not before the last look.
                vertex.left_behind = command, min(*moved, self._known_until + 2 * PING_S)
            why = "the others had finished that command, which held a collective"
            ranks = [m.rank for m in members if m.report.done >= command] if vertex.has_threads else []
            if not any(map(vertex.waits_serving, ranks)):
                _await(awaited, vertex, max([vertex.left_behind[1], *map(vertex.served_at, ranks)]), why)

    def _await_full_queues(
        self, members: list[StreamHistory], queue: FullQueue, since: float, awaited: _Awaited
    ) -> None:
        """Members with a backlog, from when others first ran out of work or got far ahead."""
        for vertex in (member for member in members if member.rank in queue.ranks):
            if queue.is_blocking and vertex.report.idle:  # Its commands may still be in the controller.
                continue
            command = vertex.report.done + 1
            if vertex.outrun[0] != command:
                ahead = (m for m in members if m.report.done >= command + LONG_BACKLOG * (not m.report.idle))
                if not (moved := [m.moved_at for m in ahead]):
                    continue
                vertex.outrun = command, min(moved)
            _await(awaited, vertex, max(since, vertex.outrun[1]), "commands queued up behind it")

    def _stalls(self, awaited: _Awaited) -> Iterator[Obligation]:
        spec = self._spec
        for vertex, (since, why) in awaited.items():
            if vertex.waits_for_others:
                continue
            if any(not wait.for_keys and not wait.aside for wait, _ in vertex.waits):
                # It waits for a link, which has its own obligation, unless it is held up itself.
                since = max(since, vertex.held_since)
            limit_s = vertex.stall_limit_s(spec)
            if vertex.needed_since < math.inf and not vertex.holds_gil:
                limit_s = max(limit_s, DEFAULT_STALL_S)  # Its command may be held up on a link.
            if since < math.inf:
                explain = partial(causes.stalled, spec, vertex, why)
                yield Obligation(vertex.owes_progress_since(since), limit_s, explain, vertex.stream)

    def _timeouts(self, now: float) -> Iterator[Obligation]:
        """Every command owes progress within the command timeout, from when it could have started."""
        spec = self._spec
        for stream, members in self.streams.items():
            issued = max(self._issued(stream), *(member.report.done for member in members))
            done = [member.report.done for member in members]
            for vertex in members:
                vertex.slowest_needed = vertex.rank
                for wait, _ in vertex.waits:
                    if not wait.aside:
                        self._follow_backlogs(vertex, wait, done)
                needed_since, limit_s = max(vertex.worked_at, vertex.backlog_moved_at), spec.command_timeout_s
                if vertex.report.idle:
                    if vertex.report.done >= issued:
                        continue
                    needed_since = vertex.needed_since = min(vertex.needed_since, now)
                if deadline(vertex.worked_at, limit_s) < now + END_S:
                    limit_s += _WAITERS_ALLOWANCE_S * (vertex.waits_for_others or vertex.waits_aside)
                    explain = partial(causes.timed_out, spec, vertex)
                    yield Obligation(vertex.owes_progress_since(needed_since), limit_s, explain, stream)

    def _follow_backlogs(self, vertex: StreamHistory, wait: Wait, done: list[int]) -> None:
        """Only earlier commands count, of those that it needs. Others could put its timeout off for ever."""
        members, own = self.streams[vertex.stream], done[vertex.rank]
        ahead = [self.streams[stream][vertex.rank] for stream in wait.streams]
        needed = (wait.group or range(len(members))) if wait.entered else wait.peers
        through_peers = (members[rank].slowest_needed for rank in wait.peers)
        vertex.slowest_needed = min([vertex.slowest_needed, *needed, *through_peers], key=done.__getitem__)
        if done[vertex.slowest_needed] < own:
            ahead.append(members[vertex.slowest_needed])
        beside = [members[rank] for rank in wait.peers if done[rank] <= own]
        moved = [each.worked_at for each in ahead] + [each.backlog_moved_at for each in ahead + beside]
        vertex.backlog_moved_at = max([vertex.backlog_moved_at, *moved])

    def _links(self, vertices: list[StreamHistory]) -> Iterator[Obligation]:
        """Dials, and bytes that were written but not read, whatever else their ends wait for or still get."""
        spec, self.dials = self._spec, []
        for vertex in vertices:
            for wait, since in vertex.waits:
                if wait.dialing is not None and not vertex.is_held:
                    since = max(since, vertex.seen_held_at)
                    if wait.is_admitted:
                        since = max(since, self.streams[0][wait.dialing].lacked_gil_at)
                    else:
                        self.dials.append((wait.dialing, since))
                    explain = partial(causes.unanswered_dial, spec, vertex, wait, LINK_SILENCE_S)
                    yield Obligation(since, LINK_SILENCE_S, explain)
                for rank in wait.read_ns:
                    peer = self.streams[vertex.stream][rank]
                    if (owed_since := vertex.owed_bytes_since(peer, wait)) < math.inf:
                        yield self._silent_link((vertex, wait, peer), owed_since)

    def _silent_link(self, step: Step, since: float) -> Obligation:
        explain = partial(causes.silent_link, self._spec, *step, self._link_limit_s)
        return Obligation(since, self._link_limit_s, explain)

    def _dead_ends(self, vertices: list[StreamHistory], all_steps: list[Step]) -> Iterator[Obligation]:
        """A waiter has hope while anybody that it waits for, directly or not, is free to move.

        A waiting command has none from its stream's other threads. Theirs goes only to those that they serve.
        """
        steps, served_at = _steps_to_follow(vertices, all_steps)
        commands = {vertex for vertex, wait, _ in steps if not wait.aside}
        waiting: dict[_Waiter, int] = {}
        for vertex, wait, _ in steps:
            waiter = vertex.threads if wait.aside and vertex in commands else vertex
            waiting[waiter] = min(wait.since_ns, waiting.get(waiter, wait.since_ns))
        for vertex in vertices:
            for waiter in (vertex, vertex.threads) if vertex.threads in waiting else (vertex,):
                if waiter not in waiting or vertex.may_work_in_busy:
                    waiter.hopeful_at = vertex.heard_at
                else:
                    began = vertex.clock.to_monitor(waiting[waiter])
                    aside_at = -math.inf if waiter in commands else served_at[vertex]
                    waiter.hopeful_at = max(waiter.hopeful_at, vertex.moved_at, aside_at, began)
        waiters = defaultdict[_Waiter, list[_Waiter]](list)
        with_threads = {vertex for vertex in commands if vertex.has_threads}
        for vertex, wait, peer in steps:
            waiter = vertex.threads if wait.aside and vertex in commands else vertex
            if wait.any_of and peer not in waiting:
                # No one of them is waited for, so it is their progress that gives hope.
                aside_at = peer.served_at(vertex.rank, wait)
                waiter.hopeful_at = max(waiter.hopeful_at, peer.owes_progress_since(), aside_at)
            elif not (wait.peers and peer.has_passed(vertex.rank, wait)):
                waiters[peer].append(waiter)
                if peer in with_threads:
                    waiter.hopeful_at = max(waiter.hopeful_at, peer.served_at(vertex.rank, wait))
                    if peer.waits_serving(vertex.rank, wait):
                        waiters[peer.threads].append(waiter)
        yield from self._late_messages(all_steps)
        for source in sorted(waiters, key=lambda each: -each.hopeful_at):
            reached = [source]
            while reached:
                for waiter in waiters.get(reached.pop(), ()):
                    if waiter.hopeful_at < source.hopeful_at:
                        waiter.hopeful_at = source.hopeful_at
                        reached.append(waiter)
        if stuck := [each for each in waiting if isinstance(each, StreamHistory)]:
            vertex = min(stuck, key=lambda each: each.hopeful_at + each.stall_limit_s(self._spec))
            explain = partial(self._explain_dead_end, vertex, steps)
            yield Obligation(vertex.hopeful_at, vertex.stall_limit_s(self._spec), explain, vertex.stream)

    def _late_messages(self, steps: list[Step]) -> Iterator[Obligation]:
        """Those that have been sent, and do not arrive, whatever else their readers do."""
        for vertex, wait, peer in steps:
            if peer.report.sent and 0 < wait.message <= peer.report.sent[vertex.rank]:
                # Its last hope dates a send that was reported late, unless it was without hope for long.
                is_brief = not wait.aside and vertex.stall_limit_s(self._spec) <= DEFAULT_STALL_S
                since = vertex.owed_message_since(
                    peer, wait, vertex.hopeful_at if is_brief else peer.heard_at
                )
                yield self._silent_link((vertex, wait, peer), since)

    def _explain_dead_end(self, vertex: StreamHistory, all_steps: list[Step]) -> Cause:
        def steps_of(waiter: StreamHistory) -> list[Step]:
            steps = [step for step in all_steps if step[0] is waiter]
            # Threads that have hope are no part of it.
            is_free = waiter.waits_for_others and waiter.threads.hopeful_at > hopeful_at
            return [step for step in steps if not (step[1].aside and is_free)]

        reached, frontier, hopeful_at = {vertex}, [vertex], vertex.hopeful_at
        while frontier:
            steps = steps_of(waiter := frontier.pop())
            ahead = {p for _, w, p in steps if not (w.peers and p.has_passed(waiter.rank, w))} - reached
            reached |= ahead
            frontier += ahead
        # One that was still polling in vain after half of the limit is held by chance, and is not the cause.
        halfway = hopeful_at + vertex.stall_limit_s(self._spec) / 2
        suspects = (each for each in reached if each.is_held and not each.has_polled_since(halfway))
        if held := min(suspects, key=lambda each: (each.held_since, each.rank), default=None):
            return causes.stalled(self._spec, held, "its peers needed it")
        path: dict[StreamHistory, Step] = {}
        while vertex not in path and (onward := steps_of(vertex)):
            step = path[vertex] = min(onward, key=lambda step: step[2].report.idle)
            if step[1].peers and step[2].has_passed(vertex.rank, step[1]):
                break
            vertex = step[2]
        return causes.dead_end(self._spec, list(path.values()))
