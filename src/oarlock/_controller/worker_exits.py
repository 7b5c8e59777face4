"""Waits for the workers of a generation that has ended, and says whether they exited cleanly."""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Set
from typing import TYPE_CHECKING

from oarlock._controller.owner import Owner
from oarlock._protocol.timing import KILL_AFTER_S, PING_S
from oarlock.errors import Cause, SessionClosed, SessionEnded

if TYPE_CHECKING:
    from oarlock._controller.generation import Generation

REMEDY = "wait for the work first, or give close a longer timeout_s"
_TOO_SLOW = f"was killed before it had exited, or its host fell silent: {REMEDY}"
"""The report of a kill at the limit can come too late to be told from silence."""
_UNCLEAN: dict[int | None, str] = {
    None: _TOO_SLOW,
    os.EX_TEMPFAIL: f"exited without waiting for all its threads, or the end broke one off: {REMEDY}",
    os.EX_UNAVAILABLE: (
        "needed the session in a finalizer or an exit handler: do that in a command, or catch its error"
    ),
    -signal.SIGKILL: f"was killed before it had exited. Unless it was frozen, {REMEDY}",
}
_INCOMPLETE = "What it was writing may be incomplete."
_LOOK_S = 0.002


def await_all(generation: Generation, cause: Cause, owner: Owner, is_default_close: bool) -> None:
    """For as long as `cause` allows them, unless somebody hurries the owner or their host falls silent.

    A default close leaves the limit to the hosts, since their last output may be long on its way.
    """
    output, until = generation.output, time.monotonic() + max(cause.exit_grace_s, KILL_AFTER_S)
    output.is_exit_awaited = True
    is_open_ended = is_default_close and cause.kind == SessionClosed.__name__
    while True:
        due = max(until + output.exit_delay_s, time.monotonic() + KILL_AFTER_S if is_open_ended else 0)
        left_s = min(due + PING_S, owner.hurried_at) - time.monotonic()
        if left_s <= PING_S or output.is_finished:
            return output.wait_for_exit(max(left_s, _LOOK_S))
        output.wait_for_exit(PING_S)


def await_orphans(generation: Generation, gone: Set[int]) -> None:
    """For the workers of relays that have lost their agents. `gone` has the other hosts' first ranks."""
    output, nodes = generation.output, generation.spec.nodes
    while time.monotonic() < generation.ended_at + KILL_AFTER_S and not output.is_finished:
        firsts, exited = output.stopped_ranks - gone, output.exit_codes.copy()
        if all(rank in exited for node in nodes if node.first in firsts for rank in node.ranks):
            return
        time.sleep(_LOOK_S)


def _killed_programs(generation: Generation) -> SessionEnded | None:
    for rank, names in generation.output.programs.items():
        host = generation.spec.node_of(rank).host
        text = f"at close, what workers had left running on {host} was killed: {names}. {_INCOMPLETE}"
        return SessionClosed(
            generation.spec.generation, f"{text} End it in a command, or {REMEDY}", rank, host
        )
    return None


def unclean(generation: Generation, is_fault_known: bool) -> SessionEnded | None:
    """What `close` raises, though every command has finished, if a worker's exit was cut short."""
    codes, spec, cause = generation.output.exit_codes.copy(), generation.spec, generation.cause
    if cause and cause.kind != SessionClosed.__name__:
        return (
            None if is_fault_known and os.EX_TEMPFAIL not in codes.values() else cause.error(spec.generation)
        )
    if not (ranks := [rank for rank in range(spec.size) if codes.get(rank) != 0]):
        return _killed_programs(generation)
    code = codes.get(rank := ranks[0])
    what = _UNCLEAN.get(code, f"exited with status {code}")
    if code is None and spec.node_of(rank).first in generation.output.silent_ranks:
        what = "was lost before it had exited, because its host fell silent"
    others = f" {len(ranks) - 1} more did not exit cleanly either." * (len(ranks) > 1)
    text = f"at close, {spec.name(rank)} {what}. {_INCOMPLETE}{others}"
    return SessionClosed(spec.generation, text, rank, spec.node_of(rank).host)
