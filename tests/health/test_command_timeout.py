"""The command timeout is not charged to a wait for work that is moving, or for the controller."""

import time

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work

LIMIT_S, STEP_S = 4, 0.1
LONG_S = 11
"""Past the limit, and past the 9 s by which every verdict has come."""


def queue_steps(ranks, seconds):
    return [ranks.call(time.sleep, STEP_S) for _ in range(int(seconds / STEP_S))][-1]


@pytest.mark.long
@pytest.mark.parametrize("wait", ["refs", "exclusive", "a sum", "a sum on another stream", "a pipeline"])
def test_a_command_may_wait_for_a_backlog_that_moves(wait):
    with oarlock.Session(3, command_timeout_s=LIMIT_S) as session:
        second, third = session.stream(), session.stream()
        last = queue_steps(session.on(0), LONG_S)
        if wait == "refs":
            third.on(0).call(repr, second.on(0).call(repr, last)).get()
        elif wait == "a pipeline":
            assert session.call(pass_on).get(2) == "value"
        elif wait == "a sum":
            rig.works(session)
        else:
            with session.exclusive():
                result = second.call(int if wait == "exclusive" else oarlock.allreduce, 1)
            result.gather()


@pytest.mark.parametrize("wait", ["a ref", "a sum"])
def test_a_hang_at_the_end_of_that_backlog_is_reported(wait):
    with oarlock.Session(2, command_timeout_s=LIMIT_S) as session:
        other = session.stream()
        queue_steps(session.on(0), 1)
        hung = session.on(0).call(work.block_forever)
        waiter = other.on(0).call(repr, hung) if wait == "a ref" else session.call(oarlock.allreduce, 1)
        with pytest.raises(oarlock.WorkerStuck, match="command_timeout_s") as caught:
            waiter.get(timeout_s=rig.PROMISE_S)
        assert (caught.value.rank, caught.value.command) == (0, hung.command)


def test_later_commands_do_not_put_off_the_timeout_of_a_recv():
    with oarlock.Session(2, command_timeout_s=LIMIT_S) as session:
        session.on(1).send(oarlock.recv, 0)
        with pytest.raises(oarlock.WorkerStuck, match="command_timeout_s") as caught:
            queue_steps(session.on(0), 30).get()
        assert caught.value.rank == 1


def sum_in_a_pair():
    for _ in range(300):
        oarlock.group([2, 3]).allreduce(1)
        time.sleep(STEP_S)


def test_an_earlier_command_of_other_ranks_does_not_put_off_the_timeout_of_a_recv():
    with (
        pytest.raises(oarlock.WorkerStuck) as caught,
        oarlock.Session(4, command_timeout_s=LIMIT_S) as session,
    ):
        session.on([2, 3]).send(sum_in_a_pair)
        session.on(0).send(oarlock.recv, 1)
        queue_steps(session.on(1), 30).get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 0 and "command_timeout_s" in caught.value.cause


def pass_on():
    rank = oarlock.rank()
    value = oarlock.recv(rank - 1) if rank else "value"
    return value if rank == oarlock.size() - 1 else oarlock.send(value, rank + 1)


def large_value():
    time.sleep(0.5)
    return np.ones(20 * rig.MB, np.uint8)


@pytest.mark.long
@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_reply_and_those_behind_it_may_wait_for_the_controllers_gil(layout):
    with rig.open_session(3, layout, command_timeout_s=LIMIT_S) as session:
        rig.works(session)
        value = session.on(0).call(large_value).fetch()
        total = session.call(oarlock.allreduce, 1).fetch()
        time.sleep(0.1)
        work.hold_the_gil(LONG_S)
        assert (value.result().sum(), total.result()) == (20 * rig.MB, 3)


@pytest.mark.long
def test_the_controllers_gil_hides_no_hang_that_others_wait_for():
    with oarlock.Session(2, command_timeout_s=LIMIT_S) as session:
        session.on(0).send(work.block_forever)
        session.call(oarlock.allreduce, 1).fetch()
        time.sleep(0.1)
        work.hold_the_gil(LONG_S)
        with rig.raises_within(LIMIT_S - 1, oarlock.WorkerStuck) as caught:
            session.sync()
        assert caught.value.rank == 0
