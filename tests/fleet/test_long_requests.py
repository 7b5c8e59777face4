"""An update keeps no request waiting for another that is long."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.fleet.test_replicas import replicated
from tests.fleet.test_update import Held, Model, ask, await_standby, load, serving, traffic
from tests.support import sessions as rig
from tests.support.fleet import leased, until

pytestmark = pytest.mark.usefixtures("no_switch_on_silence")


@pytest.mark.parametrize("spare", [None, "standby", "shadow"])
def test_a_lone_replicas_update_goes_to_a_second_session_and_the_long_request_finishes_on_the_first(spare):
    options = {spare: True} if spare else {}
    with (
        rig.fleet_of(1 + (spare == "standby")) as hosts,
        replicated(1, hosts=hosts, name=(name := f"long {spare}"), **options) as supervisor,
        ThreadPoolExecutor(1) as pool,
    ):
        ready = spare and await_standby(supervisor)
        with traffic(supervisor), supervisor.use() as first:
            pool.submit(supervisor.update, load(1)).result()
            second = pool.submit(serving, supervisor).result()
            assert (first.answer(), second.answer()) == (0, 1) and ready in (None, second)
        until(lambda: first.session.ending, 60)
        assert ask(supervisor) == 1 and leased(hosts) <= [1 + (spare == "standby")]
        assert f'oarlock_switches_total{{reason="updated",session="{name}"}} 1.0' in oarlock.metrics()


def test_an_idle_replicas_update_goes_to_a_second_session_too():
    with replicated(1) as supervisor, ThreadPoolExecutor(1) as pool, supervisor.use() as first:
        updating = pool.submit(supervisor.update, load(1))
        until(lambda: supervisor._roster.paused, 60)
        supervisor._scheduler.updater._call[1].runs[supervisor._roster.serving[0]].since -= 300
        updating.result()
        assert (first.answer(), pool.submit(ask, supervisor).result()) == (0, 1)


def test_a_second_session_leaves_out_the_update_that_this_one_replaces():
    files = {"old": 1}
    with replicated(1) as supervisor, ThreadPoolExecutor(1) as pool:
        supervisor.update(lambda model: model.load(files.pop("old")), key="weights")
        with traffic(supervisor), supervisor.use() as first:
            pool.submit(supervisor.update, load(2), key="weights").result()
            assert (first.answer(), pool.submit(ask, supervisor).result()) == (1, 2)


def test_requests_go_on_while_the_second_session_is_set_up_and_the_first_is_updated_if_it_falls_idle():
    with replicated(1, set_up := Held(Model, 1)) as supervisor, ThreadPoolExecutor(2) as pool:
        with contextlib.ExitStack() as stack:
            stack.callback(set_up.go.set)
            with supervisor.use() as first:
                updating = pool.submit(supervisor.update, load(1))
                until(lambda: supervisor._roster.paused, 60)
                assert pool.submit(ask, supervisor).result() == 0 and set_up.reached.wait(60)
                assert [pool.submit(serving, supervisor).result() for _ in range(3)] == [first] * 3
            updating.result()
        until(lambda: set_up.argument.ending, 60)
        assert serving(supervisor) is first and ask(supervisor) == 1


def set_up_once():
    def set_up(session):
        if next(calls):
            raise oarlock.ResourceExhausted("there is too little memory")
        return Model(session)

    calls = itertools.count()
    return set_up


def test_with_no_second_session_an_update_lets_the_long_request_end_and_then_takes_its_turn():
    with replicated(1, set_up_once(), on_failure=(refused := []).append) as supervisor:
        with ThreadPoolExecutor(1) as pool, traffic(supervisor):
            with supervisor.use() as first:
                updating = pool.submit(supervisor.update, load(1))
                until(lambda: refused, 60)
                with ThreadPoolExecutor(1) as other:
                    assert other.submit(ask, supervisor).result() == 0
            updating.result()
        assert serving(supervisor) is first and ask(supervisor) == 1


def test_an_update_that_is_held_up_for_good_says_why_there_was_no_second_session():
    with replicated(1, set_up_once(), on_failure=id) as supervisor, ThreadPoolExecutor(1) as pool:
        with traffic(supervisor), supervisor.use() as first:
            updating = pool.submit(supervisor.update, load(1))
            until(lambda: supervisor._roster.second_error, 60)
            supervisor._scheduler.updater._call[1]._block_limit_s = 0.1
            with pytest.raises(oarlock.Overdue, match="too little memory"):
                updating.result()
        assert serving(supervisor) is first and ask(supervisor) == 0


def test_an_update_that_fails_on_the_second_session_costs_the_first_nothing():
    with replicated(1) as supervisor, ThreadPoolExecutor(1) as pool, traffic(supervisor):
        with supervisor.use() as first, pytest.raises(ZeroDivisionError):
            pool.submit(supervisor.update, lambda _: 1 / 0).result()
        assert serving(supervisor) is first and not supervisor._roster.wants_second
