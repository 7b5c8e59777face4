"""Rounds in shared memory, with every member in this process."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from oarlock._collectives.intra_node import SLOT_BYTES, NodeGroup
from oarlock._collectives.kernels import WIDE_OUT, kernel_for, result_type
from oarlock._collectives.regions import RESULT, SOURCE, Region
from oarlock._collectives.topology import Teams
from oarlock._native import run_steps
from oarlock._os.pages import Pages

WAITING, MISMATCH, CORRUPT = 2, 3, 4
SLOT, TAG = SLOT_BYTES + 4096, 10


class Stopped(Exception):
    """Has the outcome and the culprit."""


def stop(outcome, culprit, _detail):
    raise Stopped(outcome, culprit)


def stop_at_faults(outcome, culprit, _detail):
    if outcome > WAITING:
        raise Stopped(outcome, culprit)


class Node:
    def __init__(self, count, cores=512):
        self.teams = Teams([index * cores // count for index in range(count)])
        self.counters, self.slots = Pages(2 * SLOT, huge=False), np.asarray(Pages(2 * count * SLOT))
        self.groups = [
            NodeGroup(tuple(range(count)), i, self.counters, self.slots.data, SLOT) for i in range(count)
        ]
        for group in self.groups:
            group.use_slots(2 * group.index * SLOT)

    def allreduces(self, x, op="sum"):
        kernel, out_bytes = kernel_for(op, x.dtype, len(x)), x[0].size * result_type(op, x.dtype).itemsize
        regions = Region(SOURCE, 0, x[0].nbytes), Region(RESULT, 0, out_bytes)
        return [group.allreduce(kernel, *regions, self.teams) for group in self.groups]


def run(steps, source, result, tag=TAG, report=stop):
    return run_steps(tuple(steps), source, result, bytearray(), tag, 0, report)


def run_all(plans, sources, results):
    with ThreadPoolExecutor(len(plans)) as pool:
        return list(pool.map(lambda *each: run(*each, report=stop_at_faults), plans, sources, results))


def outcome(*args):
    with pytest.raises(Stopped) as caught:
        run(*args)
    return caught.value.args


def damage(memory, value):
    memory[memory.tobytes().index(value.tobytes())] ^= 1


@pytest.mark.parametrize("cores", [1, 3, 7])
@pytest.mark.parametrize("items", [0, 1, 1300, 1400, 9001, 300_007])
@pytest.mark.parametrize(("op", "dtype"), [("sum", "f4"), ("avg", "i1"), ("max", "i8")])
def test_every_member_gets_the_whole_result_again_and_again(op, dtype, items, cores):
    node, random = Node(7, cores), np.random.default_rng(items)
    for _ in range(3):
        x = random.integers(-99, 99, (7, items)).astype(dtype)
        expected = getattr(np, "mean" if op == "avg" else op)(x, axis=0)
        out = np.empty(x.shape) if op == "avg" else x
        assert not any(run_all(node.allreduces(x, op), x, out))
        assert (out == expected).all()


@pytest.mark.parametrize("cores", [2, 3])
@pytest.mark.parametrize("items", [1, 20_000, 1_200_000])
def test_every_member_hears_of_one_overflow(items, cores):
    x = np.zeros((3, items), "i1")
    x[:, -1] = 100
    assert all(run_all(Node(3, cores).allreduces(x), x, x))


def test_unequal_parts_are_reduced_by_whoever_lists_them():
    node, edges = Node(3), [0, 70_000, 70_000, 400_001, 400_010]
    x = np.random.default_rng(0).integers(0, 99, (3, edges[-1])).astype("f2")
    out, kernel = np.zeros(x.shape, "f4"), kernel_for("sum", x.dtype, 3) | WIDE_OUT
    parts = [Region(SOURCE, 2 * edges[i], 2 * edges[i + 1]) for i in range(4)]
    wide = [(i, Region(RESULT, 4 * edges[i], 4 * edges[i + 1])) for i in range(4)]
    plans = [
        group.reduce_scatter(kernel, parts, listed) + group.allgather([])
        for group, listed in zip(node.groups, [wide[::2], [], wide[1::2]], strict=True)
    ]
    run_all(plans, x, out)
    assert (out.sum(0) == x.sum(0, "f4")).all() and not out[1].any()


@pytest.mark.parametrize("half", ["input", "result"])
@pytest.mark.parametrize("at", [0, 255, 256, 1023, 1024, 2048, 2999])
def test_an_element_damaged_in_either_half_of_a_reduction_is_refused(half, at):
    node, x, owner = Node(3), np.zeros((3, 3000), "f4"), at // 1024
    other = (owner + 1) % 3
    x[other, at], x[owner, at] = 1.2345, 5.4321
    plans = node.allreduces(x)
    for plan, row in zip(plans, x, strict=True):
        run(plan[:1], row, row)
    if half == "input":
        damage(node.slots, x[other, at])
        assert outcome(plans[owner][1:], x[owner], x[owner]) == (CORRUPT, other)
    else:
        for plan, row in zip(plans, x, strict=True):
            run(plan[1:3], row, row)
        damage(node.slots, x[owner, at])
        assert outcome(plans[other][3:], x[other], x[other]) == (CORRUPT, owner)


@pytest.mark.parametrize("half", ["input", "result"])
@pytest.mark.parametrize("at", [0, 256, 1536, 2999])
def test_an_element_damaged_on_its_way_to_or_from_a_leader_is_refused(half, at):
    node, x = Node(3, cores=2), np.zeros((3, 3000), "f4")
    leader = node.teams.leaders[at // 1536]
    x[1, at], x[2, at] = 1.2345, 5.4321
    plans = node.allreduces(x)
    for plan, row in zip(plans, x, strict=True):
        run(plan[:1], row, row)
    if half == "input":
        damage(node.slots, x[1, at])
        assert outcome(plans[leader][1:], x[leader], x[leader]) == (CORRUPT, 1)
    else:
        for each in node.teams.leaders:
            run(plans[each][1:3], x[each], x[each])
        damage(node.slots, x[leader, at])
        assert outcome(plans[1][1:], x[1], x[1]) == (CORRUPT, leader)


def test_a_sleeping_follower_gets_a_finished_result_although_its_leader_never_wakes_it():
    node, x = Node(5, cores=1), np.ones((5, 3000), "f4")
    plans = node.allreduces(x)
    for plan, row in zip(plans[1:], x[1:], strict=True):
        run(plan[:-1], row, row)
    assert outcome(plans[1][-1:], x[1], x[1]) == (WAITING, 0) and node.groups[1].late() == [0]
    with ThreadPoolExecutor(1) as pool:
        follower = pool.submit(run, plans[1][-1:], x[1], x[1], report=stop_at_faults)
        run(plans[0][:-1], x[0], x[0], report=stop_at_faults)
        follower.result()
    assert (x[1] == 5).all()


@pytest.mark.parametrize("age", [1, 2, 3, 64])
@pytest.mark.parametrize("items", [16, 4096])
def test_a_slot_left_from_an_earlier_sum_is_refused_whatever_the_tags(items, age):
    for tag_step in 0, 2, 4:
        node, x = Node(2), np.ones((2, items), "f4")
        plans = node.allreduces(x)
        for turn in range(2 * age + 1):
            tag = TAG + turn * tag_step
            run(plans[0][:1], x[0], x[0].copy(), tag), run(plans[1][:1], x[1], x[1].copy(), tag)
            if not turn:
                stale = node.slots[2 * SLOT :].copy()
            if turn < 2 * age:
                for step in range(1, len(plans[0])):
                    for plan, row in zip(plans, x, strict=True):
                        run(plan[step : step + 1], row, row.copy(), tag)
        node.slots[2 * SLOT :] = stale
        assert outcome(plans[0][1:], x[0], x[0], tag) == (CORRUPT, 1)


@pytest.mark.parametrize("cores", [2, 3])
def test_a_round_names_who_is_late_and_who_disagrees_and_reduces_nothing(cores):
    node, x = Node(3, cores), np.ones((3, 3000), "f4")
    plans = node.allreduces(x)
    run(plans[0][:1], x[0], x[0])
    assert outcome(plans[0][1:], x[0], x[0]) == (WAITING, 1) and node.groups[0].late() == [1, 2]
    run(plans[1][:1], x[1], x[1]), run(plans[2][:1], x[2], x[2], TAG + 2)
    assert outcome(plans[0][1:], x[0], x[0]) == (MISMATCH, 2) and (x == 1).all()


def test_a_member_that_only_posts_cannot_overwrite_a_slot_that_is_being_read():
    first, _ = Node(2).groups
    x, full, empty = np.ones(64, "u1"), first.post([Region(SOURCE, 0, 64)], 64), first.post([], 0)
    run([full], x, x)
    assert outcome([full], x, x) == (WAITING, 1)
    run([empty], x, x)
    assert outcome([empty], x, x) == (WAITING, 1)


@pytest.mark.parametrize("offset", [0, 1, 15, 16, 63])
def test_a_huge_result_is_filled_exactly_at_any_alignment(offset):
    node, out, start = Node(2), np.zeros(9 << 20, "u1"), (8 << 20) + offset
    for size in 1, 15, 17, 1024, 5003:
        rows, out[:] = np.random.default_rng(size).integers(1, 256, (2, size), "u1"), 0
        reads = [(i, 0, Region(RESULT, start + i * size, start + (i + 1) * size)) for i in range(2)]
        plans = [
            [each.post([Region(SOURCE, 0, size)], size), each.collect(reads, size)] for each in node.groups
        ]
        run_all(plans, rows, [out, out.copy()])
        assert out[start:][: 2 * size].tobytes() == rows.tobytes() and np.count_nonzero(out) == rows.size


def test_a_slow_member_reads_the_slot_that_was_posted_although_its_writer_has_moved_on():
    node, x = Node(2), np.ones((2, 16), "f4")
    plans = node.allreduces(x)
    run(plans[1][:1], x[1], x[1]), run(plans[0], x[0], x[0])
    node.groups[0].use_slots(SLOT)
    run(plans[1][1:], x[1], x[1])
    assert (x == 2).all()


def test_a_piece_that_would_leave_its_slot_is_refused():
    group = Node(2).groups[0]
    for pieces, stride in ([Region(SOURCE, 0, 65)], 64), ([Region(SOURCE, 0, SLOT_BYTES)] * 2, SLOT_BYTES):
        with pytest.raises(ValueError, match="does not fit"):
            group.post(pieces, stride)
