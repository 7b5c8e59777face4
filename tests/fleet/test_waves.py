"""An update prepares on all sessions while they serve, tries one, and takes the rest in waves."""

import asyncio
import contextlib
import itertools
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from tests.fleet.test_replicas import models, replicated
from tests.fleet.test_update import Held, Model, ask, await_standby, load, serving, traffic
from tests.fleet.test_update_outcomes import cancel_when
from tests.support.fleet import until


def stage(model, value):
    return model.session.put({"value": value})


def adopt(model, staged):
    model.weights = staged


def test_all_prepare_at_once_while_they_serve_and_later_sessions_prepare_too():
    def prepare(model, value):
        if not has_served.is_set():
            together.wait(60)
            assert has_served.wait(60)
        return stage(model, value)

    together, has_served = threading.Barrier(5), threading.Event()
    with replicated(3, standby=1, on_failure=id) as supervisor, ThreadPoolExecutor(1) as pool:
        await_standby(supervisor)
        updating = pool.submit(supervisor.update, adopt, 7, prepare=prepare, key="weights")
        together.wait(60)
        assert [each.answer() for each in models(supervisor)] == [0] * 3
        has_served.set()
        updating.result()
        assert [each.answer() for each in models(supervisor)] == [7] * 3
        supervisor.replace()
        assert [each.answer() for each in models(supervisor)] == [7] * 3


def test_one_replica_is_tried_alone_and_the_rest_go_in_two_waves():
    def in_waves(model):
        index = next(calls)
        waves[(index > 0) + (index > 2)].wait(60)
        opened.append(len(supervisor._roster.open))
        waves[(index > 0) + (index > 2)].wait(60)
        model.load(1)

    calls, opened, waves = itertools.count(), [], [threading.Barrier(each) for each in (1, 2, 3)]
    with replicated(6) as supervisor, traffic(supervisor):
        supervisor.update(in_waves)
        assert opened == [5, 3, 3, 3, 3, 3] and ask(supervisor) == 1


@pytest.mark.parametrize("lost", [1, 2])
def test_an_update_that_has_succeeded_on_one_replica_outlives_the_loss_of_another(lost):
    def fn(model):
        model.load(1)
        if next(calls) == lost:
            model.kill()
            model.answer()

    calls, failures = itertools.count(), []
    with replicated(3, on_failure=failures.append) as supervisor:
        before = models(supervisor)
        supervisor.update(fn)
        until(lambda: len(models(supervisor)) == 3, 60)
        assert [each.answer() for each in models(supervisor)] == [1] * 3
        assert len(models(supervisor) & before) == 2
        assert [type(each) for each in until(lambda: failures)] == [oarlock.WorkerLost]


@dataclass(slots=True)
class Staged:
    parts: dict


def use_up_memory():
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()  # noqa: SIM115
    resource.setrlimit(resource.RLIMIT_AS, (used + (48 << 20), -1))


async def fail_in_a_task(model):
    await (await model.session.aio.call(divmod, 1, 0)).aio.get()


BAD_PREPARATIONS = {
    "it raises": (lambda model: 1 / 0, "division"),
    "its result fails": (lambda model: [model.session.call(divmod, 1, 0)], "ZeroDivisionError"),
    "a part of its result fails on one rank": (
        lambda model: Staged({"a": model.session.call(lambda: 1 / oarlock.rank())}),
        "ZeroDivisionError",
    ),
    "it is a coroutine": (fail_in_a_task, "ZeroDivisionError"),
    "it would change the session": (lambda model: model.session.exclusive().__enter__(), "exclusive"),
    "there is too little memory": (
        lambda model: (model.session.call(use_up_memory).get(), model.session.put(np.ones(96 << 20, "u1"))),
        "(?i)memory",
    ),
}


def test_a_failed_preparation_costs_no_replica():
    with replicated(2, workers=2) as supervisor:
        before = models(supervisor)
        for prepare, message in BAD_PREPARATIONS.values():
            with pytest.raises(Exception, match=message):
                supervisor.update(adopt, prepare=prepare)
            until(lambda: not any(each.is_alive() for each in supervisor._scheduler.updater.threads), 60)
            assert models(supervisor) == before and [each.answer() for each in before] == [0, 0]
        supervisor.update(adopt, 1, prepare=stage)
        assert models(supervisor) == before and ask(supervisor) == 1


def test_a_preparation_that_was_given_up_holds_up_no_later_update_and_cannot_join_it():
    def late(model):
        held(model)
        try:
            model.load(5)
        except oarlock.Refused as error:
            refused.append(error)

    held, refused = Held(id), []
    with replicated(1) as supervisor, contextlib.ExitStack() as stack:
        stack.callback(held.go.set)
        first = serving(supervisor)
        asyncio.run(cancel_when(supervisor.update_async(adopt, prepare=late), held.reached.is_set))
        supervisor.update(adopt, 1, prepare=stage)
        held.go.set()
        until(lambda: refused)
        assert serving(supervisor) is first and ask(supervisor) == 1


def test_what_a_preparation_restores_is_kept_for_later_sessions():
    with replicated(1, on_failure=id) as supervisor:
        with supervisor.use() as model:
            saved = model.session.save(stage(model, 3)).result()
        supervisor.update(adopt, saved, prepare=lambda model, saved: model.session.restore(saved))
        saved.release()
        serving(supervisor).kill()
        assert ask(supervisor) == 3


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"prepare": 1}, TypeError),
        ({"prepare": lambda _: (yield)}, TypeError),
        ({"version": b"1"}, TypeError),
        ({"version": "v" * 201}, ValueError),
        ({"between": "calls"}, ValueError),
    ],
)
def test_bad_options_are_refused_before_anything_starts(options, error):
    with oarlock.Supervisor(Model, 1) as supervisor:
        with pytest.raises(error, match=next(iter(options))):
            supervisor.update(load(1), **options)
        assert not supervisor._scheduler.thread


def test_a_shared_pools_job_belongs_to_whoever_submitted_it(tmp_path):
    def load_on_the_pool(model, name):
        return pool.submit(model.session.load_checkpoint, tmp_path / name).result()

    def prepare(model, saved):
        loaded = load_on_the_pool(model, "latest"), pool.submit(model.session.restore, saved).result()
        return held(loaded)

    def save():
        with supervisor.use() as model:
            return model.session.save(stage(model, 3)).result()

    def fn(model, prepared):
        model.loaded, model.weights = prepared

    for value, name in enumerate(["first", "second"]):
        save_file({"w": np.full(50_000, value)}, tmp_path / f"{name}.safetensors")
    (tmp_path / "latest").mkdir()
    (link := tmp_path / "latest/model.safetensors").symlink_to(tmp_path / "first.safetensors")
    held = Held(lambda loaded: loaded)
    with (
        ThreadPoolExecutor(1) as pool,
        ThreadPoolExecutor(1) as other,
        replicated(1, on_failure=id) as supervisor,
    ):
        updating = other.submit(supervisor.update, fn, saved := pool.submit(save).result(), prepare=prepare)
        assert held.reached.wait(60)
        with supervisor.use() as model:
            assert load_on_the_pool(model, "second.safetensors").get()["w"][0] == 1
        held.go.set()
        updating.result()
        saved.release().result()
        link.unlink()
        link.symlink_to(tmp_path / "second.safetensors")
        model.kill()
        with supervisor.use() as model:
            assert (model.loaded.get()["w"][0], model.answer()) == (0, 3)


def run_out_on_rank_1():
    if oarlock.rank() == 1:
        raise MemoryError
    time.sleep(0.05)


class Unloadable:
    def __reduce__(self):
        return run_out_on_rank_1, ()


async def run_out_in_a_task(model):
    return await model.session.aio.call(run_out_on_rank_1)


@pytest.mark.parametrize("depth", [None, 2])
def test_a_preparation_that_fails_on_one_rank_ends_no_session_with_streams_and_refuses_no_request(depth):
    def set_up(session):
        session.stream()
        return Model(session)

    ways = [lambda m: m.session.call(run_out_on_rank_1), lambda m: m.session.put(Unloadable())]
    ways += [run_out_in_a_task, lambda m: m.session.on(1).call(run_out_on_rank_1).get()]
    with replicated(1, set_up, 2, depth=depth) as supervisor, traffic(supervisor):
        first = serving(supervisor)
        for prepare in ways:
            with pytest.raises(oarlock.CommandError, match="MemoryError"):
                supervisor.update(adopt, prepare=prepare)
        assert serving(supervisor) is first and ask(supervisor) == 0


def test_a_preparation_that_fails_on_one_rank_refuses_no_later_message():
    def through_a_pipeline():
        with supervisor.use() as model:
            with model.session.step():
                model.session.on(1).send(oarlock.send, 7, to=0)
                received = model.session.on(0).call(oarlock.recv, 1)
            return received.get()

    with replicated(1, workers=2) as supervisor:
        assert through_a_pipeline() == 7
        with pytest.raises(oarlock.CommandError, match="MemoryError"):
            supervisor.update(adopt, prepare=lambda model: model.session.call(run_out_on_rank_1))
        assert through_a_pipeline() == 7
