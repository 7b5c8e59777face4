"""Known bugs of commands and starts."""

import asyncio

import pytest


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
