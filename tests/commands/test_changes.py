"""An `exclusive` block is all or nothing: no answer comes from half of one."""

import asyncio
import contextlib
import contextvars

import pytest

import oarlock
from tests.collectives.test_unseen_errors import Unloadable
from tests.support.processes import until
from tests.support.sessions import open_session

OLD, NEW = {"a": 1, "b": 1}, {"a": 100, "b": 100}


@pytest.fixture(params=[None, 2], ids=["no depth", "depth"])
def serving(request):
    with open_session(2, "auto", depth=request.param, on_error=bool) as session:
        yield session
        with contextlib.suppress(oarlock.OarlockError):
            session.close()


def swap(model, new):
    for layer in model:
        model[layer] = new[layer]


def answer(stream, model):
    return stream.call(lambda model: oarlock.allreduce(model["a"] + model["b"]).item(), model).get()


@pytest.mark.parametrize("shards", [[{"a": 100}, {"b": 100}], [{"a": 100}] * 2], ids=["unlike", "alike"])
def test_a_swap_that_raises_halfway_on_every_rank_ends_the_generation(serving, shards):
    model, new, stream = serving.put(OLD), serving.scatter(shards), serving.stream()
    with pytest.raises(oarlock.CollectiveMismatch, match=r"(?s)half of a change.*beforehand.*KeyError"):
        with serving.exclusive():
            serving.send(swap, model, new)
        answer(stream, model)


@pytest.mark.parametrize("layers", ["ab", "ba"])
def test_a_block_of_which_one_call_runs_and_another_cannot_be_loaded_ends_the_generation(serving, layers):
    model, new = serving.put(OLD), {"a": 100, "b": Unloadable()}
    with pytest.raises(oarlock.CollectiveMismatch, match="some of its block"):
        with serving.exclusive():
            for layer in layers:
                serving.send(dict.update, model, {layer: new[layer]})
        answer(serving, model)


@pytest.mark.parametrize("then", ["call", "sync", "nothing", "call in an outer block"])
def test_an_exception_between_two_ranks_swaps_ends_the_generation(serving, then):
    model = serving.put(OLD)
    outer = serving.exclusive() if "outer" in then else contextlib.nullcontext()
    with pytest.raises(oarlock.CollectiveMismatch, match="before the block"), outer:
        with contextlib.suppress(IndexError), serving.exclusive():
            for rank in range(2):
                serving.on(rank).send(swap, model, [NEW][rank])
        if then == "nothing":
            until(lambda: serving.ending)
        serving.sync() if then == "sync" else answer(serving, model)


def test_a_cancellation_between_two_ranks_swaps_ends_the_generation(serving):
    async def change():
        async with serving.aio.exclusive():
            await serving.aio.on(0).send(swap, model, NEW)
            asyncio.current_task().cancel()
            await asyncio.sleep(60)

    model = serving.put(OLD)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(change())
    with pytest.raises(oarlock.CollectiveMismatch, match="before the block"):
        answer(serving, model)


def test_a_job_that_outlives_a_broken_block_swaps_nothing(serving):
    model = serving.put(OLD)
    with contextlib.suppress(TimeoutError), serving.exclusive():
        job = contextvars.copy_context()
        raise TimeoutError
    assert answer(serving, model) == 4
    with pytest.raises(oarlock.Refused, match="outlived"):
        job.run(serving.on(0).send, swap, model, NEW)
    assert answer(serving, model) == 4


def test_an_error_in_a_block_of_which_nothing_has_run_ends_nothing(serving):
    model = serving.put(OLD)
    attempts = [
        lambda: serving.send(swap, model, (each for each in "cannot be pickled")),
        lambda: serving.put(Unloadable()).get(),
        lambda: serving.call(swap, model, Unloadable()).get(),
        lambda: model.get()["no such layer"],
        lambda: serving.save(model).result().no_such_method(),
    ]
    for attempt in attempts:
        with pytest.raises((TypeError, oarlock.CommandError, KeyError, AttributeError)), serving.exclusive():
            attempt()
        assert answer(serving, model) == 4
