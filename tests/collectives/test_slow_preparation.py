"""Oarlock's own copying and planning are progress, and unequal parts cost no more than their bytes."""

import numpy as np
import pytest

import oarlock
from oarlock._collectives.communicator import Communicator
from oarlock._collectives.context import current
from oarlock._collectives.data_movement import ALLTOALL, move_steps
from tests.support import sessions as rig
from tests.support import work

CALLS = {
    "broadcast": lambda x: oarlock.broadcast(x),
    "allreduce": lambda x: oarlock.allreduce(x, "max"),
    "byte order": lambda x: oarlock.allreduce(x.T.view(">i2"), "max").astype(">i2").view("u1").T,
    "allgatherv": lambda x: oarlock.allgatherv(x)[0][: len(x)],
    "out": lambda x: oarlock.broadcast(x.copy(), out=np.empty_like(x)),
}


@pytest.mark.parametrize("name", CALLS)
def test_changing_a_large_arrays_layout_shows_progress(name):
    def count_moves():
        x, health, moves = work.pattern(128 * rig.MB).reshape(1 << 14, -1).T, current().health, []
        CALLS[name](x[:2, :2].copy("F"))
        moved, run = health.moved, Communicator._report
        health.moved = lambda **how: (moves.append(0), moved(**how))
        # Only the copy's own progress is counted, and not that of the collective's time slices.
        current().world._comm._report = lambda outcome, *rest: (
            outcome == 1 or run(current().world._comm, outcome, *rest)
        )
        return bool((CALLS[name](x) == x).all()), len(moves)

    with oarlock.Session(2, stall_timeout_s=60) as session:
        are_right, moves = zip(*session.call(count_moves).gather(), strict=True)
    assert all(are_right) and moves[0] >= 32


def test_one_long_part_gets_whole_slots():
    def count_steps():
        sizes = np.full((16, 16), 100)
        sizes[5, 0] = 64 * rig.MB
        (schedule,) = current().world._comm.plan("a move", move_steps, ALLTOALL, 0, sizes).schedules.values()
        return len(schedule.steps)

    with oarlock.Session(16) as session:
        assert max(session.call(count_steps).gather()) < 4 * 128


@pytest.mark.parametrize("layout", ["auto", (4, 2)], ids=str)
def test_parts_that_end_in_different_rounds_arrive_whole(layout):
    def exchange(seed):
        rank, random = oarlock.rank(), np.random.default_rng(seed)
        sizes = random.integers(0, 2 ** random.integers(1, 22, (6, 6))) * (random.random((6, 6)) < 0.8)
        sent = np.concatenate([work.pattern(sizes[rank, to], 6 * rank + to) for to in range(6)])
        due = np.concatenate([work.pattern(sizes[source, rank], 6 * source + rank) for source in range(6)])
        return np.array_equal(oarlock.alltoallv(sent, sizes[rank])[0], due)

    with rig.open_session(6, layout) as session:
        for seed in range(10):
            assert all(session.call(exchange, seed).gather()), seed
