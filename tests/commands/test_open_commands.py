"""Known bugs of commands and starts."""

import asyncio

import pytest

import oarlock
from tests.codec.scripts import run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stream's coroutines issue in their order")
def test_a_coroutines_push_holds_up_no_other_tasks_command(local, gate):
    def slow_source():
        gate.wait()
        yield from range(4)

    async def main():
        push = asyncio.create_task(local.aio.scatter(slow_source()))
        step = asyncio.create_task(local.aio.call(int))
        is_issued = bool((await asyncio.wait([step], timeout=1))[0])
        gate.open()
        await asyncio.gather(push, step)
        return is_issued

    assert asyncio.run(main())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a call's globals and its helper form a cycle")
def test_a_dropped_value_that_a_helper_function_has_read_is_freed_at_once():
    with oarlock.Session(1) as session:
        run(
            """
            import gc, weakref, numpy
            def first():
                return weights[0]
            def step():
                return first()
            s.send(gc.disable)
            weights = s.call(numpy.ones, 4)
            watch = s.call(weakref.ref, weights)
            s.call(step).get()
            weights = None
            s.sync()
            assert s.call(lambda watch: watch() is None, watch).get()
            """,
            s=session,
        )
