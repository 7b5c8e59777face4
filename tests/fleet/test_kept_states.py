"""A caller that goes on after its `use` block is refused once an update has come. Ordinary work is not."""

import asyncio
import contextlib
import contextvars
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.commands.sequencer import Sequencer
from tests.fleet.test_replicas import replicated
from tests.fleet.test_update import Held, Model, ask, held_update, load
from tests.support.fleet import state_of, until


def refused():
    return pytest.raises(oarlock.Refused, match=r"left its use\(\) block")


def in_a_step(model):
    with model.session.step():
        model.session.call(dict.get, model.weights, "value")


CALLS = {
    "call": lambda model: model.session.call(abs, 1),
    "send": lambda model: model.session.send(abs, 1),
    "keywords": lambda model: model.session.call(dict, a=1),
    "one rank": lambda model: model.session.on(1).call(abs, 1),
    "a new stream": lambda model: model.session.stream().call(abs, 1),
    "a step": in_a_step,
}


@pytest.mark.parametrize("depth", [None, 2])
def test_each_kind_of_call_is_refused_after_an_update_until_the_next_block(depth):
    with oarlock.Supervisor(Model, 2, depth=depth) as supervisor:
        for value, call in enumerate(CALLS.values(), 1):
            call(kept := state_of(supervisor))
            supervisor.update(load(value))
            with refused():
                call(kept)
            assert state_of(supervisor) is kept and ask(supervisor) == value


@pytest.mark.parametrize("depth", [None, 2])
def test_a_task_is_refused_after_an_update(depth):
    async def main():
        async with supervisor.use() as kept:
            pass
        await kept.session.aio.call(abs, 1)
        await supervisor.update_async(load(1))
        with refused():
            await kept.session.aio.call(abs, 1)
        with refused():
            await kept.session.aio.call(len, bytes(32 << 20))
        with refused():
            kept.answer()

    with oarlock.Supervisor(Model, 1, depth=depth) as supervisor:
        asyncio.run(main())


def test_a_pools_job_is_refused_in_the_middle_of_an_update():
    def request():
        kept = state_of(supervisor)
        with held_update(supervisor, load(1)), refused():
            kept.answer()

    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as pool:
        pool.submit(request).result()


def test_the_open_block_of_another_caller_or_replica_excuses_nobody():
    with replicated(2) as supervisor, ThreadPoolExecutor(1) as other, contextlib.ExitStack() as blocks:
        kept = state_of(supervisor)
        supervisor.update(load(1))
        key = next(
            each for each in range(100) if other.submit(state_for, supervisor, each).result() is not kept
        )
        assert kept in [other.submit(blocks.enter_context, supervisor.use()).result() for _ in range(2)]
        with supervisor.use(key), refused():
            kept.answer()


def state_for(supervisor, key):
    with supervisor.use(key) as state:
        return state


def test_a_call_that_an_update_overtakes_on_its_way_is_refused(monkeypatch):
    def request():
        kept, has_left.value = state_of(supervisor), True
        with refused():
            kept.answer()

    def post_late(*arguments):
        if getattr(has_left, "value", False):
            on_its_way(None)
        return post(*arguments)

    has_left, on_its_way, post = threading.local(), Held(bool), Sequencer._post_in_blocks
    monkeypatch.setattr(Sequencer, "_post_in_blocks", post_late)
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as pool:
        requesting = pool.submit(request)
        assert on_its_way.reached.wait(60)
        try:
            supervisor.update(load(1))
        finally:
            on_its_way.go.set()
        requesting.result()


def test_results_may_be_read_after_the_block_and_an_update():
    with oarlock.Supervisor(Model, 2) as supervisor:
        with supervisor.use() as model:
            result = model.session.call(dict.get, model.weights, "value")
        supervisor.update(load(1))
        assert (result.get(), result.gather(), result.fetch().result()) == (0, [0, 0], 0)
        assert asyncio.run(result.aio.get()) == 0
        model.session.sync()
        assert model.session.store.add("served", 1) == 1


def test_a_pool_whose_jobs_had_blocks_may_work_for_an_update_and_for_anothers_block():
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as pool:
        assert pool.submit(ask, supervisor).result() == 0
        supervisor.update(lambda model: pool.submit(model.load, 1).result())
        with supervisor.use() as model:
            assert pool.submit(model.answer).result() == 1


def test_a_thread_that_had_a_block_may_work_in_a_copy_of_anothers_context():
    def hold():
        with supervisor.use():
            contexts.append(contextvars.copy_context())
            is_over.wait(60)

    contexts, is_over = [], threading.Event()
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as other:
        kept = state_of(supervisor)
        supervisor.update(load(1))
        other.submit(hold)
        try:
            assert until(lambda: contexts, 60)[0].run(kept.answer) == 1
        finally:
            is_over.set()


def test_an_engine_that_the_first_request_started_serves_later_ones():
    async def engine(model):
        while answer := await requests.get():
            value = await model.session.aio.call(dict.get, model.weights, "value")
            answer.set_result(await value.aio.get())

    async def request():
        async with supervisor.use() as model:
            engines[:] = engines or [asyncio.create_task(engine(model))]
            requests.put_nowait(answer := asyncio.Future())
            return await asyncio.wait_for(answer, 60)

    async def main():
        before = await request()
        await supervisor.update_async(load(1))
        return before, await request()

    engines, requests = [], asyncio.Queue()
    with oarlock.Supervisor(Model, 1) as supervisor:
        assert asyncio.run(main()) == (0, 1)


def test_another_session_is_not_refused():
    with oarlock.Supervisor(Model, 1) as supervisor, oarlock.Session(1) as own:
        state_of(supervisor)
        supervisor.update(load(1))
        assert own.call(abs, -1).get() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an engine for others' blocks calls just so")
def test_no_update_comes_between_the_calls_of_a_thread_that_never_had_a_block():
    with oarlock.Supervisor(Model, 1) as supervisor, ThreadPoolExecutor(1) as other:
        leaked = other.submit(state_of, supervisor).result()
        before = leaked.answer()
        supervisor.update(load(1))
        assert leaked.answer() == before
