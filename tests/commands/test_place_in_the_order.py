"""A call has one place in the order, wherever in the controller it waits."""

import asyncio
import contextlib
import contextvars
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import oarlock
from tests.codec.scripts import run
from tests.support.outsiders import Outsiders


def scaler():
    """A class that travels by value, and a function that sets the constant which its method reads."""
    factor = 1

    class Scaler:
        def apply(self, x=10):
            return factor * x

    def set_factor(value):
        nonlocal factor
        factor = value

    return Scaler, set_factor


@pytest.mark.parametrize(("factor", "expected"), [(2, 20), ([2], [2] * 10)], ids=["constant", "mutable"])
def test_a_new_stream_follows_a_change_that_waits(factor, expected, gate):
    cls, set_factor = scaler()
    with oarlock.Session(2) as session:
        model = session.call(cls)
        session.sync()
        session.send(gate.wait)
        session.send(int)
        set_factor(factor)
        session.send(cls.apply, model)
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(lambda: session.stream().call(lambda model: model.apply(), model).gather())
            wait([answer], timeout=0.5)
            gate.open()
            assert answer.result() == [expected] * 2


def test_a_new_stream_can_stop_a_loop_that_brought_a_constant(gate):
    cls, set_factor = scaler()
    with oarlock.Session(2) as session:
        model = session.call(cls)
        set_factor(2)
        loop = session.call(lambda model: gate.wait() or cls.apply(model), model)
        session.stream().send(gate.open)
        assert loop.gather(timeout_s=60) == [20, 20]


def held_up(stream, gate):
    """A task whose `aio` call keeps the stream's later ones waiting until the gate opens."""

    def values():
        gate.wait()
        yield from (0, 1)

    return asyncio.create_task(stream.aio.scatter(values()))


def swap(model, weight, bad_rank=None):
    if oarlock.rank() == bad_rank:
        raise OSError("no such weights")
    model["weight"] = weight


def total(model):
    return oarlock.allreduce(model["weight"]).item()


@pytest.mark.parametrize("depth", [None, 2])
def test_an_error_is_unseen_for_the_aio_calls_that_began_before_it_was_got(depth, gate):
    async def main(session):
        model = session.put({"weight": 1})
        swapped = session.call(swap, model, 100, bad_rank=1).fetch()
        first = held_up(session, gate)
        early = asyncio.create_task(session.aio.call(total, model))
        await asyncio.sleep(0)
        with pytest.raises(oarlock.CommandError, match="no such weights"):
            await swapped
        gate.open()
        await session.aio.send(swap, model, 1)
        late = await session.aio.call(total, model)
        await first
        with pytest.raises(oarlock.CommandError, match="CollectiveRefused"):
            (await early).get()
        assert late.get() == 2

    with oarlock.Session(2, depth=depth) as session:
        asyncio.run(main(session))


class Pickled:
    """Tells when a call has captured it, and all before it."""

    def __init__(self):
        self.event = threading.Event()

    def __reduce__(self):
        self.event.set()
        return int, (1,)


@pytest.mark.parametrize(("old", "new"), [(1, 2), ([1], [2])], ids=["constant", "mutable"])
def test_a_call_that_a_swap_overtakes_does_not_put_the_old_variables_back(old, new):
    cls, set_factor = scaler()
    set_factor(old)
    with oarlock.Session(2) as session, Outsiders() as pool:
        model, one = session.call(cls), Pickled()
        with session.exclusive():
            request = pool.submit(session.call, cls.apply, model, one)
            one.event.wait()
            set_factor(new)
            session.send(cls.apply, model)
        assert request.result().gather() == [new] * 2
        assert session.call(lambda model: model.apply(1), model).gather() == [new] * 2


@pytest.mark.parametrize(("old", "new"), [(1, 2), ([1], [2]), (1, 1), ([1], [1])])
@pytest.mark.parametrize("is_scatter", [False, True])
def test_such_an_aio_call_is_refused_unless_they_are_unchanged_constants(old, new, is_scatter):
    cls, set_factor = scaler()
    set_factor(old)

    async def scatter(session):
        return await session.aio.call(cls.apply, await session.aio.scatter([cls(), cls()]), 1)

    async def main(session):
        model = session.call(cls)
        async with session.aio.exclusive():
            call = scatter(session) if is_scatter else session.aio.call(cls.apply, model, 1)
            request = asyncio.create_task(call, context=contextvars.Context())
            await asyncio.sleep(0)
            set_factor(new)
            await session.aio.send(cls.apply, model)
        if old == new == 1:
            assert (await request).get() == new
        else:
            with pytest.raises(oarlock.Refused, match=r"'factor'.*make the call again"):
                await request
        assert session.call(lambda model: model.apply(1), model).gather() == [new] * 2

    with oarlock.Session(2) as session:
        asyncio.run(main(session))


def test_an_aio_call_that_a_swap_overtakes_may_repeat_a_blocking_one():
    cls = run("factor = (1,)\nclass Scaler:\n def apply(self, x): return factor * x")["Scaler"]

    async def main(session):
        async with session.aio.exclusive():
            request = asyncio.create_task(
                session.aio.call(cls.apply, model, 1), context=contextvars.Context()
            )
            await asyncio.sleep(0)
            await session.aio.send(cls)
        assert (await request).get() == (1,)

    with oarlock.Session(1) as session:
        model = session.call(cls)
        for _ in range(100):
            session.send(cls.apply, model, 1)
        asyncio.run(main(session))


def test_an_aio_call_that_a_swap_overtakes_reads_its_arguments_only_once():
    cls, set_factor = scaler()
    set_factor(1)

    async def main(session):
        batch = [cls(), cls()]
        async with session.aio.exclusive():
            call = session.aio.call(lambda batch: [each.apply(1) for each in batch], batch)
            request = asyncio.create_task(call, context=contextvars.Context())
            await asyncio.sleep(0)
            batch[:] = [threading.Lock()]
            await session.aio.send(cls)
        assert (await request).get() == [1, 1]

    with oarlock.Session(1) as session:
        asyncio.run(main(session))


@pytest.mark.parametrize("step", [0, 1], ids=["unchanged", "changed"])
def test_a_swap_during_each_push_does_not_starve_a_call(step, monkeypatch):
    cls, set_factor = scaler()
    factors = itertools.count(1 + step, step)
    with oarlock.Session(1) as session, ThreadPoolExecutor(1) as pool:
        push = session._streams.pusher.push

        def swap():
            with session.exclusive():
                set_factor(next(factors))
                session.send(cls)

        def push_beside_a_swap(*args, **kwargs):
            push(*args, **kwargs)
            pool.submit(swap).result()

        monkeypatch.setattr(session._streams.pusher, "push", push_beside_a_swap)
        with pytest.raises(oarlock.Refused, match="'factor'") if step else contextlib.nullcontext():
            assert session.call(lambda _: cls().apply(1), bytearray(9 << 20)).get() == 1
