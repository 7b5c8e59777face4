"""Puts the monitor's findings into words. No I/O."""

from __future__ import annotations

from typing import TypeAlias

from oarlock._health.stream_history import StreamHistory
from oarlock._protocol.health import Wait, spans
from oarlock._protocol.spec import Node, Spec
from oarlock.errors import Cause, ControllerLost, HostLost, LinkFailed, SessionEnded, WorkerStuck

Step: TypeAlias = tuple[StreamHistory, Wait, StreamHistory]
"""Who waits, in what, and for whom."""
_REMEDY = (
    "If the work is meant to be that long, run it inside `with oarlock.busy(timeout_s):` on the command's "
    "own thread, issue it inside `with session.busy(timeout_s):`, or raise the setting"
)


def of_host(node: Node, kind: type[SessionEnded], text: str) -> Cause:
    return Cause.of(kind, f"host {node.host} {text}", rank=node.first, host=node.host)


def relay_lost(node: Node, how: str = "has died or been disconnected") -> Cause:
    text = f"the relay on {node.host}, with ranks {node.first} to {node.ranks[-1]}, {how}"
    return Cause.of(HostLost, text, rank=node.first, host=node.host)


def controller_lost(how: str = "has died or been disconnected") -> Cause:
    return Cause.of(ControllerLost, f"the controller {how}")


def unanswered(spec: Spec, client: str) -> Cause:
    return spec.store_lost(f"did not answer {client}")


def ranks_text(ranks: list[int]) -> str:
    return f"{'ranks' if len(ranks) > 1 else 'rank'} {spans(ranks, ', ')}"


def command_text(vertex: StreamHistory, command: int) -> str:
    return f"command {command}" + (f" of stream {vertex.stream}" if vertex.stream else "")


def blame(spec: Spec, kind: type[SessionEnded], rank: int, command: int, text: str) -> Cause:
    host = spec.node_of(rank).host
    return Cause.of(kind, f"{spec.name(rank)} {text}", rank=rank, host=host, command=command)


def _stall_limit(spec: Spec, vertex: StreamHistory) -> str:
    return f"stall_timeout_s={vertex.stall_limit_s(spec):g}"


def _stuck(spec: Spec, vertex: StreamHistory, limit: str) -> Cause:
    command = vertex.report.done + 1
    verb = "did not start" if vertex.report.idle else "made no progress in"
    details = ", waiting for keys in the store" if any(wait.for_keys for wait, _ in vertex.waits) else ""
    if vertex.aside_moved_at > vertex.moved_at or vertex.waits_aside:
        details += (
            ". Another thread's messages count only while the command waits in its `join` or for its future, "
            "as do its collectives with other ranks"
        )
    details += ". One of its threads was holding the GIL" if vertex.holds_gil else ""
    text = f"{verb} {command_text(vertex, command)} for {limit}{details}. {_REMEDY}"
    return blame(spec, WorkerStuck, vertex.rank, command, text)


def stalled(spec: Spec, vertex: StreamHistory, why: str | tuple[int, Wait]) -> Cause:
    """`why` says how it holds others up, or gives a rank that waits for it."""
    why = why if isinstance(why, str) else f"rank {why[0]} waited for it in {why[1].what}"
    return _stuck(spec, vertex, f"{_stall_limit(spec, vertex)}, while {why}")


def timed_out(spec: Spec, vertex: StreamHistory) -> Cause:
    limit = f"command_timeout_s={spec.command_timeout_s:g}"
    for wait in [wait for wait, _ in vertex.waits if wait.entered or not wait.aside][:1]:
        if not wait.for_keys:
            limit += f", waiting for {ranks_text(wait.peers) + ' in ' if wait.peers else ''}{wait.what}"
    return _stuck(spec, vertex, limit)


def silent_link(spec: Spec, vertex: StreamHistory, wait: Wait, peer: StreamHistory, limit_s: float) -> Cause:
    text = f"moved no bytes on its link with {spec.name(peer.rank)} for {limit_s:g} s, in {wait.what}"
    return blame(spec, LinkFailed, vertex.rank, wait.command, text)


def unanswered_dial(spec: Spec, vertex: StreamHistory, wait: Wait, limit_s: float) -> Cause:
    text = f"did not answer for {limit_s:g} s when {spec.name(vertex.rank)} tried to connect"
    return blame(spec, LinkFailed, wait.dialing or 0, wait.command, text)


def dead_end(spec: Spec, path: list[Step]) -> Cause:
    """`path` follows waits until one leads back into it, or to a worker that does not wait."""
    vertex, wait, peer = path[-1]
    if wait.peers and peer.has_passed(vertex.rank, wait):
        return silent_link(spec, vertex, wait, peer, vertex.stall_limit_s(spec))
    waiters = [step[0] for step in path]
    if peer not in waiters:
        return stalled(spec, peer, (vertex.rank, wait))
    cycle = path[waiters.index(peer) :]
    first, wait, _ = cycle[0]
    if wait.entered and all((w.what, w.group) == (wait.what, wait.group) for _, w, _ in cycle):
        # One collective cannot deadlock with itself, so bytes between these members are not arriving.
        remote = (step for step in cycle if step[2].rank not in spec.node_of(step[0].rank).ranks)
        return silent_link(spec, *next(remote, cycle[0]), first.stall_limit_s(spec))
    lines = "".join(
        f"\n  rank {vertex.rank} waits for rank {peer.rank} in {wait.what}, "
        f"in {command_text(vertex, wait.command)}"
        if wait.peers
        else f"\n  stream {vertex.stream} of rank {vertex.rank} waits for its stream {peer.stream}"
        for vertex, wait, peer in cycle
    )
    text = f"was in a cycle of waits for {_stall_limit(spec, first)}:{lines}"
    return blame(spec, WorkerStuck, first.rank, wait.command, text)
