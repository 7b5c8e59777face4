"""The hangs of `oarlock run` that can be told from work, and so need not wait for its stall limit. No I/O.

A script's main thread may wait for a rank whose script has finished. Or ranks may wait only for each other,
with no thread left that could act. Workers say how far they are blocked (_worker/script_watch.py).
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from oarlock._health.causes import blame
from oarlock._health.obligations import Obligation
from oarlock._health.stream_history import StreamHistory
from oarlock._protocol.health import Wait
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import DEFAULT_STALL_S, PING_S
from oarlock.errors import Cause, CollectiveMismatch, WorkerStuck

_LIMIT_S = DEFAULT_STALL_S + 2 * PING_S
"""A silent link can look like a cycle, and is blamed first."""
_MOST_LINES = 16


def script_hangs(spec: Spec, streams: dict[int, list[StreamHistory]]) -> Iterator[Obligation]:
    ranks = streams[0]
    for member in ranks:
        for wait, since in member.waits if member.report.main_wait_ns else ():
            if wait.since_ns == member.report.main_wait_ns and _needs_the_finished(member, wait, ranks):
                since = max(since, member.moved_at, *(ranks[peer].moved_at for peer in wait.peers))
                yield Obligation(since, _LIMIT_S, partial(_waited_for_finished, spec, member.rank, wait))
    blocked = {
        member.rank: waits
        for member in ranks
        if member.report.blocked_ns
        and not member.is_held
        and (waits := _waits_for_ranks(member.rank, streams))
    }
    if blocked:
        hopeless_since = _hopeless_since(blocked, ranks)
        if (since := hopeless_since[rank := min(blocked, key=hopeless_since.__getitem__)]) < math.inf:
            yield Obligation(since, _LIMIT_S, partial(_dead_end, spec, rank, blocked))


def _has_finished(member: StreamHistory) -> bool:
    return member.report.script_has_ended or (member.report.runs_alone and member.report.idle)


def _needs_the_finished(member: StreamHistory, wait: Wait, ranks: list[StreamHistory]) -> bool:
    peers = [ranks[peer] for peer in wait.peers]
    return bool(peers) and all(
        _has_finished(each) and not each.has_passed(member.rank, wait) for each in peers
    )


def _waits_for_ranks(rank: int, streams: dict[int, list[StreamHistory]]) -> list[Wait]:
    """None at all, if any of them may be waiting only for a link."""
    waits = [(wait, members) for members in streams.values() for wait, _ in members[rank].waits if wait.peers]
    for wait, members in waits:
        peers = (members[peer] for peer in wait.peers)
        if wait.dialing is not None or any(not _has_finished(p) and p.has_passed(rank, wait) for p in peers):
            return []
    return [wait for wait, _ in waits]


def _hopeless_since(blocked: dict[int, list[Wait]], ranks: list[StreamHistory]) -> dict[int, float]:
    """For each rank, when it, or any that it waits for directly or not, could last have moved."""
    since, waiters = {}, defaultdict(list)
    for member in ranks:
        since[member.rank] = member.moved_at if _has_finished(member) else math.inf
        if member.rank in blocked:
            since[member.rank] = max(member.moved_at, member.clock.to_monitor(member.report.blocked_ns))
            for peer in {peer for wait in blocked[member.rank] for peer in wait.peers}:
                waiters[peer].append(member.rank)
    for source in sorted(waiters, key=lambda rank: -since[rank]):
        reached = [source]
        while reached:
            for rank in waiters.get(reached.pop(), ()):
                if since[rank] < since[source]:
                    since[rank] = since[source]
                    reached.append(rank)
    return since


def _waited_for_finished(spec: Spec, rank: int, wait: Wait) -> Cause:
    text = f"had finished its script while rank {rank} waited for it in {wait.what}"
    return blame(spec, CollectiveMismatch, wait.peers[0], wait.command, text)


def _dead_end(spec: Spec, first: int, blocked: dict[int, list[Wait]]) -> Cause:
    reached, lines = [first], []
    for rank in reached:
        for wait in blocked[rank]:
            if not (peers := [peer for peer in wait.peers if peer in blocked]):
                return _waited_for_finished(spec, rank, wait)
            lines.append(f"\n  rank {rank} waits for rank {peers[0]} in {wait.what}")
            reached += [peers[0]] * (peers[0] not in reached)
    text = f"was in a cycle of waits, with no thread that could end it:{''.join(lines[:_MOST_LINES])}"
    return blame(spec, WorkerStuck, reached[-1], blocked[first][0].command, text)
