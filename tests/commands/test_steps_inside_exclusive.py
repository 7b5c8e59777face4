"""A step inside `exclusive` passes the clients that the block keeps out, and interleaves with none."""

import asyncio
import contextvars
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.commands import steps
from tests.commands.test_steps_and_changes import Pipeline, pipeline  # noqa: F401
from tests.support.processes import until


def request(pipeline, on_turn=bool):  # noqa: F811
    with pipeline.stream.step():
        on_turn()
        pipeline.first()
        return pipeline.last()


def swap_and_warm_up(pipeline, clients):  # noqa: F811
    """One client has the stream's turn, and another waits for it."""
    line, has_turn = pipeline.stream._queue.sequencer.issuers.steps, threading.Event()
    pipeline.swap(100)
    answers = [clients.submit(request, pipeline, has_turn.set)]
    assert has_turn.wait(60)
    holder = line.last
    answers.append(clients.submit(request, pipeline))
    until(lambda: line.last is not holder)
    assert [request(pipeline).get() for _ in range(3)] == [200] * 3
    pipeline.stream.recover()
    assert clients.submit(contextvars.copy_context().run, request, pipeline).result().get() == 200
    return [*answers, clients.submit(request, pipeline)]


def test_a_swaps_block_may_warm_up_while_clients_wait(pipeline):  # noqa: F811
    with ThreadPoolExecutor(3) as clients, pipeline.session.exclusive():
        answers = swap_and_warm_up(pipeline, clients)
    assert [each.result().get() for each in answers] == [200] * 3


def test_so_may_an_update():
    answers = []
    with (
        ThreadPoolExecutor(3) as clients,
        oarlock.Supervisor(lambda each: Pipeline(each, each), 2) as supervisor,
    ):
        supervisor.current()
        supervisor.update(lambda each: answers.extend(swap_and_warm_up(each, clients)))
        assert [each.result().get() for each in answers] == [200] * 3


@pytest.mark.parametrize("passes", [False, True])
def test_a_step_that_outlives_the_block_still_takes_turns(monkeypatch, passes):
    async def take_turn(name, may_end=None):
        async with session.step():
            events.append(name)
            await (may_end.wait() if may_end else asyncio.sleep(0))
            events.append(name)

    async def run():
        first_may_end, warm_up_may_end = asyncio.Event(), asyncio.Event()
        tasks = [asyncio.create_task(each) for each in (take_turn("first", first_may_end), take_turn("next"))]
        await asyncio.sleep(0)
        async with session.aio.exclusive():
            tasks.append(asyncio.create_task(take_turn("warm-up", warm_up_may_end)))
            await asyncio.sleep(0)
        first_may_end.set()
        await asyncio.wait(tasks[:2], timeout=0.3)
        warm_up_may_end.set()
        await asyncio.gather(*tasks)

    monkeypatch.setattr(steps, "_PATIENCE_IN_EXCLUSIVE_S", 0 if passes else 60)
    events = []
    with oarlock.Session(1) as session:
        asyncio.run(run())
    order = ["warm-up", "next"] if passes else ["next", "warm-up"]
    assert [each for each in events if each != "first"] == [each for each in order for _ in range(2)]
