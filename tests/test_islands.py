"""An island's rounds are verified in every part, and its region can be recycled in any state."""

import ctypes
import itertools
import mmap

import numpy as np
import pytest

import oarlock
from oarlock._native import Island
from oarlock.collectives import arena
from oarlock.collectives.folds import recipe_for
from oarlock.errors import CorruptFrame

MEMBERS, PIECE, ITEMS, STRIDE, TAG = 3, 512, 1300, 1 << 15, 10
RECIPE = recipe_for("sum", np.dtype("f4"), MEMBERS)


@pytest.mark.parametrize("half", ["input", "result"])
@pytest.mark.parametrize("at", [0, 255, 256, PIECE - 1, PIECE, 2 * PIECE, ITEMS - 1])
def test_an_element_damaged_in_either_half_of_a_reduction_is_refused(half, at):
    memory = mmap.mmap(-1, MEMBERS * STRIDE)
    owner, other, third = (
        (Island(memoryview(memory), STRIDE, MEMBERS, place % MEMBERS), np.zeros(ITEMS, "f4"))
        for place in range(at // PIECE, at // PIECE + MEMBERS)
    )
    other[1][at], owner[1][at] = 1.2345, 5.4321

    def step(island, x):
        return island.reduce(x, x, TAG, RECIPE, 0, ITEMS, PIECE)

    def damage(value):
        memory[memory.find(value.tobytes())] ^= 1

    assert step(*other) >= 0 and step(*third) >= 0
    if half == "input":
        damage(other[1][at])
    else:
        assert step(*owner) >= 0 and step(*third) >= 0
        damage(owner[1][at])
    with pytest.raises(CorruptFrame, match="checksum"):
        step(*(owner if half == "input" else other))


@pytest.mark.parametrize("start", [0, 1, 15, 16, 63])
def test_a_huge_result_is_filled_exactly_at_any_alignment(start):
    memory, out = mmap.mmap(-1, 2 * STRIDE), np.zeros(8 << 20, "u1")
    islands = [Island(memoryview(memory), STRIDE, 2, place) for place in range(2)]
    for size in 1, 15, 17, 1024, 5003:
        rows, out[:] = np.random.default_rng(size).integers(1, 256, (2, size), "u1"), 0
        for island, row in zip(islands, rows, strict=True):
            island.post(row, 0, size, size, TAG, 0, 0)
        assert islands[0].collect(out, start, start + 2 * size, size, 0, 0, size) == -1
        assert out[start:][: 2 * size].tobytes() == rows.tobytes() and np.count_nonzero(out) == rows.size


def test_groups_go_on_when_their_shared_memory_cannot_be_freed(local):
    """The kernel refuses to free locked pages, as after `mlockall`."""

    def wander():
        arena.HELD, rank, mlock = 1, oarlock.rank(), ctypes.CDLL(None).mlock
        groups = [*itertools.combinations(range(4), 2), *itertools.combinations(range(4), 3)]
        for lap, ranks in enumerate(groups * 3):
            if rank in ranks:
                group = oarlock.group(ranks)
                assert (group.allreduce(np.full(9000, lap + rank)) == lap * len(ranks) + sum(ranks)).all()
                seat = group._meeting.seat
                for at in 0, (seat.index + 1) * seat.stride - 1:
                    assert not mlock(ctypes.c_void_p(np.asarray(seat.pages)[at:].ctypes.data), 1)
            oarlock.barrier()

    local.call(wander).gather(60)
