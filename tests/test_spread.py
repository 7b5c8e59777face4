"""Workers that outnumber the processors even themselves out, and keep the affinity that they had."""

import os
from collections import Counter

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

import oarlock
from oarlock.collectives.spread import better_processor


@given(st.lists(st.integers(0, 9), min_size=1, max_size=64))
def test_the_members_moves_together_leave_no_processor_above_its_share(processors):
    moves = [better_processor(processors, place) for place in range(len(processors))]
    after = Counter(old if new is None else new for old, new in zip(processors, moves, strict=True))
    assert set(after) == set(processors)
    assert max(after.values()) == -(-len(processors) // len(after))


def test_crowded_workers_keep_their_affinity():
    def sums():
        totals = {int(oarlock.allreduce(np.ones(5000, "int32"))[0]) for _ in range(200)}
        return totals, os.sched_getaffinity(0)

    allowed = os.sched_getaffinity(0)
    few = set(sorted(allowed)[:2])
    os.sched_setaffinity(0, few)
    try:
        with oarlock.Session(7) as session:
            assert session.call(sums).gather() == [({7}, few)] * 7
    finally:
        os.sched_setaffinity(0, allowed)
