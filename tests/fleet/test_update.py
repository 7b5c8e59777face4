"""Once `update` has returned, no session that lacks it is handed out. If it raises, none that has it."""

import asyncio
import contextlib
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

import oarlock
from tests.fleet.test_supervisor_waits import at_step
from tests.support import sessions as rig
from tests.support.fleet import cli, hosts_of, until


class Model:
    def __init__(self, session):
        self.session, self.weights = session, session.call(dict, value=0)

    def answer(self):
        mean = self.session.call(lambda w: oarlock.allreduce(np.array([w["value"]]))[0], self.weights)
        return mean.get() / len(self.session.members)

    def load(self, value):
        self.session.send(dict.update, self.weights, value=value)

    def kill(self):
        os.kill(self.session.members[0].pid, signal.SIGKILL)
        until(lambda: self.session.ending)


def load(value):
    return partial(Model.load, value=value)


def ask(supervisor):
    with supervisor.use() as model:
        return model.answer()


def serving(supervisor, key=None):
    with supervisor.use(key) as model:
        return model


def await_standby(supervisor):
    serving(supervisor)
    return until(lambda: list(supervisor._roster.standbys), 60)[0].value


class Held:
    """Calls `function`. Its call with this index then waits for `go`."""

    def __init__(self, function, index=0):
        self._function, self._index, self._calls = function, index, itertools.count()
        self.reached, self.go = threading.Event(), threading.Event()

    def __call__(self, argument):
        result = self._function(argument)
        if next(self._calls) == self._index:
            self.argument = argument
            self.reached.set()
            assert self.go.wait(60)
        return result


@contextlib.contextmanager
def held_update(supervisor, function, index=0):
    held = Held(function, index)
    with ThreadPoolExecutor(1) as pool:
        held.outcome = pool.submit(supervisor.update, held)
        try:
            assert held.reached.wait(60)
            yield held
        finally:
            held.go.set()


@contextlib.contextmanager
def traffic(supervisor, threads=4):
    """Blocks that overlap. Each sees one version, and none older than any that was seen before it began."""
    stop, seen = threading.Event(), set()

    def run():
        while not stop.is_set():
            newest = max(seen.copy(), default=0)
            with supervisor.use() as model:
                seen.add(first := model.answer())
                time.sleep(0.01)
                assert model.answer() == first >= newest

    with ThreadPoolExecutor(threads) as pool:
        running = [pool.submit(run) for _ in range(threads)]
        try:
            until(lambda: seen, 60)
            yield seen
        finally:
            stop.set()
            for each in running:
                each.result()


def test_a_standby_and_later_sessions_have_the_latest_update():
    with oarlock.Supervisor(Model, 2, standby=1) as supervisor:
        standby, order = await_standby(supervisor), []
        supervisor.update(order.append, key="weights")
        assert order == [standby, serving(supervisor)]
        supervisor.update(Model.load, 2, key="weights")
        for _ in range(2):
            serving(supervisor).kill()
            assert ask(supervisor) == 2
        supervisor.replace()
        assert ask(supervisor) == 2 and len(order) == 2


def test_updates_and_overlapping_blocks_starve_neither_each_other_nor_a_drain():
    with rig.fleet_of(2, 2, 2) as hosts, oarlock.Supervisor(Model, 2, hosts=hosts, standby=1) as supervisor:
        with traffic(supervisor) as seen, ThreadPoolExecutor(1) as pool:
            host = hosts_of(serving(supervisor).session)[0]
            draining = pool.submit(cli, "drain", host, "--wait", "--timeout", "60")
            for value in itertools.takewhile(
                lambda value: value < 5 or not draining.done(), itertools.count(1)
            ):
                supervisor.update(load(value), key="weights")
                assert ask(supervisor) == value
        assert draining.result().returncode == 0 and len(seen) > 2


def test_overlapping_updates_take_effect_in_order():
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as pool:
        with held_update(supervisor, load(1)) as first:
            second = pool.submit(supervisor.update, load(2))
            with pytest.raises(TimeoutError), supervisor.use(timeout_s=0.2):
                pass
            assert first.argument.answer() == 1
        assert first.outcome.result() is second.result() is None
        assert ask(supervisor) == 2


@pytest.mark.parametrize("built_for", ["standby", "replace"])
def test_a_session_that_was_being_set_up_gets_the_update(built_for):
    set_up = Held(Model, 1)
    with (
        oarlock.Supervisor(set_up, 1, standby=int(built_for == "standby")) as sup,
        ThreadPoolExecutor(1) as pool,
    ):
        first = serving(sup)
        replacing = built_for == "replace" and pool.submit(sup.replace)
        assert set_up.reached.wait(60)
        sup.update(load(1))
        set_up.go.set()
        replacing.result() if replacing else first.kill()
        assert serving(sup).session is set_up.argument and ask(sup) == 1


def test_an_update_outlives_the_loss_of_a_session_that_it_has_not_reached():
    with oarlock.Supervisor(Model, 1, standby=1) as supervisor:
        await_standby(supervisor)
        with held_update(supervisor, load(1)) as update:
            serving(supervisor).kill()
            assert ask(supervisor) == 0
        update.outcome.result()
        assert ask(supervisor) == await_standby(supervisor).answer() == 1


def ignore_one_ranks_error(model):
    with contextlib.suppress(oarlock.OarlockError):
        model.session.call(lambda: 1 / oarlock.rank()).get()


FAILURES = {
    "it raises": (lambda model: 1 / 0, ZeroDivisionError),
    "a command fails later": (
        lambda m: m.session.send(lambda: time.sleep(0.2) or 1 / 0),
        oarlock.CommandError,
    ),
    "on a new stream": (lambda model: model.session.stream().send(divmod, 1, 0), oarlock.CommandError),
    "on one rank": (lambda m: m.session.send(lambda: 1 / oarlock.rank()), oarlock.CollectiveMismatch),
    "on one rank, and is caught": (ignore_one_ranks_error, oarlock.CollectiveMismatch),
}


@pytest.mark.parametrize("how", FAILURES)
def test_a_failed_update_leaves_only_sessions_with_the_previous_one(how):
    (fail, error), touched = FAILURES[how], []

    def fail_on_the_second(model):
        model.load(2)
        touched.append(model)
        if len(touched) == 2:
            fail(model)

    with oarlock.Supervisor(Model, 2, standby=1) as supervisor:
        await_standby(supervisor)
        supervisor.update(load(1))
        with traffic(supervisor) as seen, pytest.raises(error):
            supervisor.update(fail_on_the_second)
        assert {ask(supervisor), await_standby(supervisor).answer()} == seen == {1}
        until(lambda: all(each.session.ending for each in touched))


def test_an_update_fails_if_it_loses_the_first_session_that_it_tries():
    with oarlock.Supervisor(Model, 2, standby=1) as supervisor:
        standby = await_standby(supervisor)
        supervisor.update(load(1))
        with traffic(supervisor) as seen, pytest.raises(oarlock.WorkerLost):
            supervisor.update(lambda model: model.load(2) or model.kill())
        assert {ask(supervisor), await_standby(supervisor).answer()} == seen == {1}
        assert standby.session.ending


def test_an_update_that_fails_on_the_standby_leaves_the_serving_session_alone():
    with oarlock.Supervisor(Model, 1, standby=1) as supervisor:
        standby, first = await_standby(supervisor), serving(supervisor)
        with pytest.raises(ZeroDivisionError):
            supervisor.update(lambda model: 1 / 0)
        assert serving(supervisor) is first and await_standby(supervisor) is not standby


def test_an_update_mends_a_service_whose_last_update_no_longer_works():
    files = {"old": 1}
    with oarlock.Supervisor(Model, 1) as supervisor:
        supervisor.update(lambda model: model.load(files.pop("old")), key="weights")
        serving(supervisor).kill()
        with pytest.raises(KeyError):
            ask(supervisor)
        supervisor.update(load(2), key="weights")
        assert ask(supervisor) == 2


def test_a_requests_error_fails_no_update():
    def careful(model):
        model.load(1)
        model.session.sync()

    errors = []
    with oarlock.Supervisor(Model, 2, on_error=errors.append) as supervisor:
        with supervisor.use() as model:
            model.session.stream().send(lambda: time.sleep(0.2) or {}["bad request"])
        supervisor.update(careful)
        assert serving(supervisor) is model and ask(supervisor) == 1
        assert "bad request" in str(until(lambda: errors)[0])
        with pytest.raises(oarlock.CommandError, match="bad request"):
            supervisor.close()


def test_a_requests_unread_error_on_one_rank_fails_no_update():
    with oarlock.Supervisor(Model, 2, on_error=id) as supervisor:
        failed = (model := serving(supervisor)).session.call(lambda: 1 / oarlock.rank())
        supervisor.update(load(1))
        with pytest.raises(oarlock.CommandError):
            failed.get()
        assert serving(supervisor) is model and ask(supervisor) == 1


def test_an_update_that_hangs_is_given_up(monkeypatch):
    with oarlock.Supervisor(Model, 1) as supervisor:
        monkeypatch.setattr(supervisor._scheduler.updater, "_limits_s", (60, 1))
        with held_update(supervisor, load(1)) as update:
            assert ask(supervisor) == 0
            with pytest.raises(TimeoutError, match="patience_s"):
                update.outcome.result()


def test_a_block_that_stays_open_fails_the_update_and_keeps_its_session():
    with oarlock.Supervisor(Model, 1, retire_timeout_s=0.3) as supervisor, ThreadPoolExecutor(1) as pool:
        with supervisor.use() as model:
            with pytest.raises(RuntimeError, match="after the block"):
                supervisor.update(load(1))
            with pytest.raises(TimeoutError, match="retire_timeout_s"):
                pool.submit(supervisor.update, load(1)).result()
        assert serving(supervisor) is model and ask(supervisor) == 0


def test_a_block_may_ask_again_while_an_update_waits_for_it():
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(2) as pool:
        with supervisor.use() as model:
            updating = pool.submit(supervisor.update, load(1))
            until(lambda: supervisor._roster.paused)
            assert ask(supervisor) == 0 and serving(supervisor) is model
        updating.result()
        assert ask(supervisor) == 1


def test_a_request_never_meets_half_an_update():
    def in_two_halves(model):
        for rank in range(2):
            model.session.on(rank).send(dict.update, model.weights, value=1)
            time.sleep(0.1)

    with oarlock.Supervisor(Model, 2) as supervisor, ThreadPoolExecutor(1) as pool:
        seen = {ask(supervisor)}
        updating = pool.submit(supervisor.update, in_two_halves)
        while not updating.done():
            seen.add(ask(supervisor))
        assert seen | {ask(supervisor)} == {0, 1}


def test_a_cancelled_update_is_undone_and_blocks_no_loop():
    async def load_two(model):
        await model.session.aio.send(dict.update, model.weights, value=2)

    async def request():
        async with supervisor.use() as model:
            return model.answer()

    async def main():
        updating = asyncio.create_task(supervisor.update_async(held := Held(load(1))))
        assert await asyncio.to_thread(held.reached.wait, 60)
        impatient, patient = asyncio.create_task(request()), asyncio.create_task(request())
        await asyncio.sleep(0.05)
        impatient.cancel()
        updating.cancel()
        assert await patient == 0
        held.go.set()
        await supervisor.update_async(load_two)
        assert await request() == 2
        await supervisor.replace_async()
        assert await request() == 2

    with oarlock.Supervisor(Model, 1) as supervisor:
        asyncio.run(main())


def test_close_ends_an_update_and_its_session():
    def endless(model):
        models.append(model)
        model.session.send(time.sleep, 600)

    models = []
    with ThreadPoolExecutor(1) as pool:
        with oarlock.Supervisor(Model, 1) as supervisor:
            updating = pool.submit(supervisor.update, endless)
            until(lambda: models, 60)
        assert "closed" in str(updating.exception(10)) and models[0].session.ending


def test_ctrl_c_at_any_step_leaves_an_update_on_every_session_or_on_none():
    def interrupt():
        raise KeyboardInterrupt

    with rig.fleet_of(2, 2) as hosts, oarlock.Supervisor(Model, 1, hosts=hosts, standby=1) as supervisor:
        for number in itertools.count():
            await_standby(supervisor)
            with contextlib.suppress(KeyboardInterrupt):
                if not at_step(number, interrupt, partial(supervisor.update, load(number + 1), key="w")):
                    break
            seen = set()
            supervisor.update(lambda model, seen=seen: (seen.add(model.answer()), model.load(0)), key="w")
            assert seen in ({0}, {number + 1})
        assert number > 10
