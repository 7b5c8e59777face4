"""Small sums on a network, in which one leader sends a stripe while another reads it from the other hosts."""

import os
import signal
import threading

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.collectives.test_packing import plan_as_for_a_network
from tests.support import sessions as rig


def with_a_core_each():
    """However few this machine has. Every worker then leads."""
    plan_as_for_a_network()
    resources = current().resources
    resources.conditions[0], current().world._comm.plan = 512, without_recounts(current().world._comm.plan)


def without_recounts(plan):
    return lambda *args, recounts=False: plan(*args)


def total(items):
    x = np.full(items, oarlock.rank(), ml_dtypes.bfloat16)
    return bool((oarlock.allreduce(x) == sum(range(oarlock.size()))).all())


def ways_used(items):
    before = np.array(totals := current().resources.links.totals)
    assert total(items)
    return tuple((np.array(totals) - before).reshape(-1, 2).any(0).tolist())


@pytest.mark.parametrize("layout", [(2, 2), (2, 3, 2)], ids=str)
def test_only_a_sum_that_leaves_leaders_idle_has_senders(layout):
    with rig.open_session(sum(layout), layout) as session:
        session.call(with_a_core_each).get()
        for items, first_two in [
            (16, [(True, True), (False, False)]),
            (2000, [(True, False), (False, True)]),
            (8192, [(True, True), (True, True)]),
        ]:
            assert session.call(ways_used, items).gather()[:2] == first_two


@pytest.mark.parametrize("victim", [0, 1], ids=["a reader", "a sender"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_lost_member_fails_everyone(victim, number):
    def sums():
        for turn in range(1_000_000):
            if turn == 50 and oarlock.rank() == victim:
                threading.Timer(0.01, os.kill, (os.getpid(), number)).start()
            assert total(2000)

    with rig.open_session(4, (2, 2)) as session:
        session.call(with_a_core_each).get()
        assert session.call(ways_used, 2000).gather() == [(True, False), (False, True)] * 2
        with rig.raises_within(rig.PROMISE_S, oarlock.SessionEnded) as caught:
            session.call(sums).gather()
    assert f"rank {victim}" in str(caught.value)


def test_a_host_whose_sum_has_no_senders_is_a_mismatch():
    with rig.open_session(4, (2, 2)) as session:
        session.call(with_a_core_each).get()
        with rig.raises_within(rig.PROMISE_S, oarlock.CollectiveMismatch):
            session.call(lambda: total(2000 if oarlock.rank() < 2 else 16)).gather()


def test_a_worker_sends_to_one_peer_whatever_the_size():
    def peers():
        assert all(total(items) for items in (600, 2100, 4200))
        return int(np.count_nonzero(np.reshape(current().resources.links.totals, (-1, 2)).any(1)))

    with rig.open_session(8, (4, 4)) as session:
        session.call(with_a_core_each).get()
        assert session.call(peers).gather() == [1] * 8
