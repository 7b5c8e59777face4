"""A session that lives but gives no answers is replaced: for its errors, its check or the program's word."""

import asyncio
import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.supervision import watch
from tests.fleet.test_replicas import models, replicated
from tests.fleet.test_update import Held, Model, ask, await_standby, serving
from tests.support import sessions as rig
from tests.support.fleet import until


@pytest.fixture(autouse=True)
def frequent_checks(monkeypatch):
    monkeypatch.setattr(watch, "CHECK_S", 0.05)


def fails(supervisor, key=None, divisor=1, catches=False):
    inside = contextlib.suppress(*[oarlock.CommandError] * catches)
    with contextlib.suppress(oarlock.CommandError), supervisor.use(key) as model, inside:
        model.session.call(lambda weights: weights["value"] / divisor, model.weights).get()
        return False
    return True


def break_down(model):
    model.session.call(dict.clear, model.weights).get()


@pytest.mark.parametrize("catches", [False, True])
def test_a_replica_that_fails_every_request_gets_few_and_is_replaced(catches):
    reported = []
    with replicated(3, on_failure=reported.append) as supervisor:
        broken, *sound = models(supervisor)
        break_down(broken)
        (replica,) = (each for each in supervisor._roster.serving if each.value is broken)
        while not replica.is_shunned:
            fails(supervisor, catches=catches)
        outcomes = []
        while not reported:
            outcomes.append(fails(supervisor, catches=catches))
            time.sleep(0.002)
        assert sum(outcomes) <= 6 + len(outcomes) // 200
        assert "KeyError" in str(reported[0]) and reported[0].generation == broken.session.generation
        until(lambda: broken.session.ending and supervisor.serving == 3, 60)
        assert models(supervisor) > {*sound} and not any(fails(supervisor) for _ in range(30))


def test_bad_requests_with_one_key_cost_no_replica():
    with replicated(3) as supervisor:
        before, keys, overdue = models(supervisor), itertools.count(), time.monotonic() + 2
        while time.monotonic() < overdue:
            assert all(fails(supervisor, "bad", divisor=0) for _ in range(9))
            assert not fails(supervisor, next(keys))
        until(lambda: models(supervisor) == before and not supervisor._roster.router.probes, 60)
        assert {each.value for each in supervisor._roster.serving} == before


@pytest.mark.parametrize("reads_errors", [True, False])
def test_a_long_block_whose_own_commands_keep_failing_costs_no_replica(reads_errors):
    def bad_client():
        with supervisor.use() as model:
            for _ in range(40):
                ref = model.session.call(divmod, 1, 0)
                if reads_errors:
                    with pytest.raises(oarlock.CommandError):
                        ref.get()
                time.sleep(0.05)
            get_lost_errors(model.session)

    def get_lost_errors(session):
        while True:
            with contextlib.suppress(oarlock.CommandError):
                return session.sync()

    with replicated(3, on_error=id) as supervisor, ThreadPoolExecutor(1) as pool:
        before, client = {*supervisor._roster.serving}, pool.submit(bad_client)
        while not client.done():
            assert not fails(supervisor)
        client.result()
        assert {*supervisor._roster.serving} == before and not any(each.ejection for each in before)


def test_an_ejected_session_gets_no_new_request_and_finishes_those_that_it_has():
    reported = []
    with replicated(1, on_failure=reported.append, name="ejecting") as supervisor:
        with supervisor.use() as model:
            supervisor.eject(model, "its answers are NaN")
            assert not supervisor.is_serving(model) and model.answer() == 0
            assert serving(supervisor) is not model
        assert serving(supervisor) is not model
        supervisor.eject(model, "again")
        until(lambda: model.session.ending and reported, 60)
        assert ["its answers are NaN" in str(each) for each in reported] == [True]
        assert 'oarlock_switches_total{reason="ejected",session="ejecting"} 1.0' in oarlock.metrics()
        with pytest.raises(TypeError, match="reason"):
            supervisor.eject(model, None)


def test_a_host_whose_sessions_keep_being_ejected_is_left():
    def check(model):
        model.session.on(1).call(divmod, 1, model.session.members[1].host != bad[0]).get()

    def set_up(session):
        bad.append(session.members[1].host)
        return Model(session)

    bad = []
    with rig.fleet_of(1, 1, 1) as hosts, replicated(1, set_up, 2, hosts=hosts, check=check, on_failure=id):
        until(lambda: bad[-1] != bad[0], 60)


def test_a_state_that_several_sessions_share_is_ejected_only_inside_its_block():
    with replicated(2, lambda _: None, on_failure=id) as supervisor:
        before = {*supervisor._roster.serving}
        with pytest.raises(ValueError, match="inside use"):
            supervisor.eject(None, "which?")
        with supervisor.use():
            supervisor.eject(None, "this one")
        assert sum(bool(each.ejection) for each in before) == 1


async def check_in_a_task(model):
    await asyncio.to_thread(model.answer)


@pytest.mark.parametrize(
    "check",
    [Model.answer, check_in_a_task, lambda model: model.session.call(lambda w: w["value"], model.weights)],
)
def test_a_replica_or_standby_whose_check_keeps_raising_is_replaced(check):
    reported = []
    with replicated(1, standby=1, check=check, on_failure=reported.append) as supervisor:
        for broken in await_standby(supervisor), serving(supervisor):
            break_down(broken)
            until(lambda broken=broken: broken.session.ending, 60)
        assert ask(supervisor) == 0
        until(lambda: len(reported) == 2, 60)
        assert all("KeyError" in str(each) for each in reported)


def test_a_check_that_raises_now_and_then_costs_nothing_and_never_overlaps_an_update():
    def check(model):
        seen.append(model.answer())
        assert len(seen) % 3 == 0

    def in_two_halves(model):
        model.load(-1)
        time.sleep(0.2)
        model.load(1)

    seen = []
    with replicated(1, check=check) as supervisor:
        first = serving(supervisor)
        supervisor.update(in_two_halves)
        until(lambda: seen.count(1) > 7, 60)
        assert serving(supervisor) is first and -1 not in seen


def test_a_session_whose_check_hangs_is_replaced():
    reported, check = [], Held(id)
    with replicated(1, check=check, on_failure=reported.append) as supervisor:
        assert check.reached.wait(60)
        supervisor._scheduler.watch._limit_s = 0.1
        until(lambda: check.argument.session.ending and reported, 60)
        supervisor._scheduler.watch._limit_s = 60
        check.go.set()
        assert "its check took over" in str(reported[0]) and ask(supervisor) == 0
