"""Known bugs of commands and starts."""

import asyncio

import pytest

import oarlock
from tests.codec.scripts import run
from tests.commands.test_aio import echo_while_changing
from tests.commands.test_sync_and_polls import changed_after_a_poll, poll_for
from tests.support.processes import until


@pytest.mark.xfail(strict=True, reason="capturing so much at once would block the event loop")
def test_a_large_call_that_must_wait_has_captured_its_arguments(local):
    value = list(range(300_000))
    assert asyncio.run(echo_while_changing(local, value, value.reverse))[0] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other poll of a long fetch")
def test_a_short_poll_sees_a_change_that_a_file_has_told_of(local, tmp_path, monkeypatch):
    monkeypatch.setattr("oarlock._controller.commands.polls._NEXT_POLL_S", 600)
    log = changed_after_a_poll(local, tmp_path, (tmp_path / "changed").touch, ballast_bytes=2 << 20)
    until((tmp_path / "changed").exists)
    assert poll_for(log).entries == [1]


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
