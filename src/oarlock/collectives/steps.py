"""The steps from which collectives other than allreduce are planned, once for each dtype and shape.

Every post is followed by a read that waits for the round, even an empty one, which is what frees a slot.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

import numpy as np

from oarlock.collectives.meeting import Meeting
from oarlock.collectives.reduce import plan_allreduce
from oarlock.collectives.turns import Step
from oarlock.wire.values import bytes_of

Ranges: TypeAlias = Mapping[int, slice]
"""The bytes to or from each peer."""

NOTHING = np.empty(0, np.uint8)


class Pieces(NamedTuple):
    """Runs of `width` bytes, `step` apart from `start`. The last may be cut short by `stop`."""

    start: int = 0
    stop: int = 0
    width: int = 0
    step: int = 0


def island_round(
    meeting: Meeting, posted: Pieces, read: Pieces, piece: int = 0, first: int = 0, relayed: bool = False
) -> Step:
    """Posts from the source or, if `relayed`, the result. Reads `piece` of the neighbours from `first` on."""
    post, collect = meeting.island.post, meeting.island.collect
    start, stop, width, step = posted.start, posted.stop, posted.width or 1, posted.step
    at, end, read_width = read.start, read.stop, read.width or 1
    read_step = read.step or read_width

    def run(source: np.ndarray, out: np.ndarray) -> None:
        post(out if relayed else source, start, stop, width, meeting.tag, 0, step)
        # The root of a broadcast in place already has what it posted.
        until = at if source is out else end
        if (status := collect(out, at, until, read_width, piece, first, read_step)) >= 0:
            meeting.persist(status, collect, out, at, until, read_width, piece, first, read_step)

    return run


def empty_round(meeting: Meeting) -> Step:
    meet = meeting.island.meet

    def run(source: np.ndarray, out: np.ndarray) -> None:
        if (status := meet(meeting.tag)) >= 0:
            meeting.persist(status, meet, meeting.tag)

    return run


def exchange(meeting: Meeting, sends: Ranges, receives: Ranges, relayed: bool = False) -> Step:
    """Sends from the source or, if `relayed`, the result."""
    # Peers that get the same bytes get the same view, which is then checksummed once.
    shared: dict[tuple[int, int], list[int]] = {}
    for peer, part in sends.items():
        shared.setdefault((part.start, part.stop), []).append(peer)

    def run(source: np.ndarray, out: np.ndarray) -> None:
        into, views = bytes_of(out), dict[int, memoryview]()
        data = into if relayed else bytes_of(source)
        for (start, stop), peers in shared.items():
            views |= dict.fromkeys(peers, data[start:stop])
        meeting.exchange(views, {peer: into[part] for peer, part in receives.items()})

    return run


def copy(start: int, stop: int, to: int) -> Step:
    def run(source: np.ndarray, out: np.ndarray) -> None:
        if source is not out:
            bytes_of(out)[to : to + stop - start] = bytes_of(source)[start:stop]

    return run


def roll_call(meeting: Meeting) -> Step:
    """Returns once every member has been heard from, with the same tag."""
    if len(meeting.islands) == 1:
        return empty_round(meeting)
    reduce = plan_allreduce(meeting, "max", NOTHING.dtype, 0)
    return lambda source, out: reduce(NOTHING, NOTHING)
