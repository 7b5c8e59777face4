"""`update(between="steps")` comes between the steps of open requests, and never inside one."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.supervision import rollout
from tests.fleet.test_replicas import replicated
from tests.fleet.test_update import Held, serving
from tests.fleet.test_update_outcomes import cancel_when
from tests.support.fleet import until


class Layers:
    """The first is changed in place, and the second on the controller."""

    def __init__(self, session):
        self.session, self.side = session, session.stream()
        self.first, self.second = session.call(dict, value=0), 0

    def load(self, value):
        self.session.send(dict.update, self.first, value=value)
        time.sleep(0.01)
        with self.session.step():
            self.session.send(dict.update, self.first, other=value)
        self.second = value

    def step(self, stream=None, between=bool):
        with (stream := stream or self.session).step():
            early = stream.call(int, self.second)
            between()
            both = stream.call(
                lambda w, *more: {w["value"], w.get("other", 0), *more}, self.first, early, self.second
            )
        (version,) = both.get()
        return version

    def call(self):
        (version,) = self.session.call(lambda w: {w["value"], w.get("other", 0)}, self.first).get()
        return version


@pytest.mark.parametrize(("replicas", "depth"), [(1, None), (1, 2), (3, None)])
def test_requests_go_on_through_updates_and_no_step_or_call_sees_two_versions(replicas, depth):
    def request(how):
        with supervisor.use() as model:
            entered.wait(60)
            seen = [0]
            while seen[-1] < 10 and not is_over.is_set():
                seen.append(how(model))
            return seen

    async def in_a_task(model):
        async with model.session.step():
            early = await model.session.aio.call(int, model.second)
            await asyncio.sleep(0.002)
            both = await model.session.aio.call(lambda *both: set(both), early, model.second)
        (version,) = await both.aio.get()
        return version

    ways = [Layers.step, Layers.call, lambda model: asyncio.run(in_a_task(model))]
    ways.append(lambda model: model.step(model.side, lambda: time.sleep(0.003)))
    entered, is_over = threading.Barrier(len(ways) + 1), threading.Event()
    with replicated(replicas, Layers, 2, depth=depth) as supervisor, ThreadPoolExecutor(len(ways)) as pool:
        try:
            requests = [pool.submit(request, how) for how in ways]
            entered.wait(60)
            for version in range(1, 11):
                supervisor.update(Layers.load, version, key="weights", between="steps")
                with supervisor.use() as model:
                    assert model.step() == version
            for seen in (each.result(60) for each in requests):
                assert seen == sorted(seen) and seen[-1] == 10
        finally:
            is_over.set()


def test_an_update_waits_for_a_long_step_and_lets_other_steps_pass_meanwhile(monkeypatch):
    def long_step():
        with supervisor.use() as model:
            return model.step(model.side, lambda: held(None)), until(model.step, 60)

    monkeypatch.setattr(rollout, "GIVE_WAY_S", 0.1)
    held = Held(id)
    with replicated(1, Layers) as supervisor, ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        stack.callback(held.go.set)
        request = pool.submit(long_step)
        assert held.reached.wait(60)
        with supervisor.use() as model:
            updating = pool.submit(supervisor.update, Layers.load, 1, between="steps")
            until(lambda: supervisor._scheduler.updater.blocked_s(time.monotonic()), 60)
            assert [model.step() for _ in range(3)] == [0] * 3 and not updating.done()
            held.go.set()
            updating.result()
            assert model.step() == 1 and request.result() == (0, 1)


def test_no_step_runs_on_half_of_an_update_that_fails():
    def fail(model):
        model.session.call(dict.update, model.first, value=1).get()
        time.sleep(0.1)
        raise ValueError("bad weights")

    with replicated(1, Layers) as supervisor, ThreadPoolExecutor(1) as pool:
        with supervisor.use() as model, pytest.raises(oarlock.SessionClosed):
            updating = pool.submit(supervisor.update, fail, between="steps")
            while True:
                assert model.step() == model.call() == 0
        assert "bad weights" in str(updating.exception())
        with supervisor.use() as model:
            assert model.step() == 0


def test_an_update_may_give_its_work_to_a_pool():
    with ThreadPoolExecutor(1) as pool, replicated(1, Layers) as supervisor:
        pool.submit(int).result()
        supervisor.update(lambda model: pool.submit(model.load, 1).result(60), between="steps")
        assert pool.submit(lambda: serving(supervisor).step()).result() == 1


def test_an_update_that_is_cancelled_while_it_waits_lets_steps_go_on():
    def long_step():
        with supervisor.use() as model:
            return model.step(model.side, lambda: held(None))

    held = Held(id)
    with replicated(1, Layers) as supervisor, ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        stack.callback(held.go.set)
        first, request = serving(supervisor), pool.submit(long_step)
        assert held.reached.wait(60)
        updating = supervisor.update_async(Layers.load, 1, between="steps")
        asyncio.run(cancel_when(updating, lambda: first.session._streams.steps.keepers))
        with supervisor.use() as model:
            assert model is first and model.step() == model.call() == 0
        held.go.set()
        assert request.result() == 0


def test_a_requests_error_is_its_own_and_fails_no_update():
    def bad_requests():
        with supervisor.use() as model:
            while model.step() < 5:
                with pytest.raises(oarlock.CommandError, match="bad request"):
                    with model.session.step():
                        ref = model.session.call(int, "bad request")
                    ref.get()

    with replicated(1, Layers, 2) as supervisor, ThreadPoolExecutor(1) as pool:
        first, request = serving(supervisor), pool.submit(bad_requests)
        for version in range(1, 6):
            supervisor.update(Layers.load, version, key="weights", between="steps")
        request.result()
        assert serving(supervisor) is first


def test_plain_steps_that_always_overlap_on_one_loop_refuse_the_update_and_go_on(monkeypatch):
    async def hold_a_step(model, has_opened, may_end):
        with model.session.step():
            ref = await model.session.aio.call(int, model.second)
            has_opened.set()
            await may_end.wait()
        assert await ref.aio.get() == 0

    async def overlap():
        async with supervisor.use() as model, asyncio.TaskGroup() as tasks:
            updating, earlier = None, asyncio.Event()
            while not (updating and updating.done()):
                tasks.create_task(
                    hold_a_step(model, has_opened := asyncio.Event(), may_end := asyncio.Event())
                )
                await has_opened.wait()
                earlier.set()
                earlier = may_end
                updating = updating or pool.submit(supervisor.update, Layers.load, 1, between="steps")
            earlier.set()
        return model, updating.exception()

    monkeypatch.setattr("oarlock._controller.supervision.applying._GAP_S", 0.2)
    with replicated(1, Layers) as supervisor, ThreadPoolExecutor(1) as pool:
        model, error = asyncio.run(overlap())
        assert isinstance(error, oarlock.Refused) and "async with" in str(error)
        assert serving(supervisor) is model
