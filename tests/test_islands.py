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


@pytest.mark.parametrize("at", [0, 4095, 4096, 9000])
def test_a_large_piece_that_is_handed_back_damaged_is_refused(at):
    stride, piece, items = 1 << 17, 4096, 9001
    memory, x = mmap.mmap(-1, MEMBERS * stride), np.zeros((MEMBERS, items), "f4")
    islands = [Island(memoryview(memory), stride, MEMBERS, place) for place in range(MEMBERS)]
    owner, other, third = ((at // piece + step) % MEMBERS for step in range(MEMBERS))
    x[other, at], x[owner, at] = 1.2345, 5.4321

    def step(place):
        return islands[place].reduce(x[place], x[place], TAG, RECIPE, 0, items, piece)

    assert all(step(place) >= 0 for place in (other, third, owner, third))
    memory[memory.find(x[owner, at].tobytes(), other * stride, (other + 1) * stride)] ^= 1
    with pytest.raises(CorruptFrame, match="checksum"):
        step(other)
    assert step(third) == -1 and x[third, at] == x[owner, at]


def pooled(places):
    """The memory, and for each member a function that works on a sum, in place, for as long as it can."""
    memory = mmap.mmap(-1, (places + 1) * STRIDE)
    islands = [Island(memoryview(memory), STRIDE, places, place) for place in range(places)]
    return memory, [
        lambda x, tag=TAG, island=island: island.reduce_pooled(x, x, tag, RECIPE, 0, ITEMS, PIECE)
        for island in islands
    ]


@pytest.mark.parametrize("half", ["input", "result"])
@pytest.mark.parametrize("at", [0, 256, PIECE, ITEMS - 1])
def test_an_element_damaged_in_either_half_of_a_pooled_reduction_is_refused(half, at):
    memory, (first, second, last) = pooled(MEMBERS)
    x = np.zeros((MEMBERS, ITEMS), "f4")
    x[0, at], x[2, at] = 1.2345, 5.4321
    assert first(x[0]) >= 0 and second(x[1]) >= 0
    if half == "result":
        assert last(x[2]) == -1
    memory[memory.find(x[0 if half == "input" else 2, at].tobytes())] ^= 1
    with pytest.raises(CorruptFrame, match="checksum"):
        last(x[2]) if half == "input" else first(x[0])


def test_one_member_folds_for_all_and_may_begin_the_next_sum_before_they_have_looked():
    _, steps = pooled(MEMBERS)
    sums = np.random.default_rng(0).integers(0, 99, (4, MEMBERS, ITEMS)).astype("f4")
    expected = np.broadcast_to(sums.sum(1, keepdims=True), sums.shape).copy()
    at = [0] * MEMBERS
    for place in itertools.islice(itertools.cycle(range(MEMBERS)), 8 * MEMBERS):
        while (
            at[place] < len(sums)
            and (status := steps[place](sums[at[place], place], TAG + 2 * at[place])) < 0
        ):
            at[place] += 1
        assert status < MEMBERS, "a tag was taken for a mismatch"
    assert np.array_equal(sums, expected)


def test_nobody_folds_a_pooled_sum_on_which_members_disagree():
    _, steps = pooled(MEMBERS)
    x = np.ones((MEMBERS, ITEMS), "f4")
    outcomes = [steps[place](x[place], TAG + 2 * (place == 1)) for place in [*range(MEMBERS)] * 2]
    assert min(outcomes[2:]) >= MEMBERS and (x == 1).all()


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
