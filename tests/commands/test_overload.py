"""A stream with a depth, while its line is full, its requests expire, or something else holds it up."""

import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import oarlock
from tests.commands.test_place_in_the_order import held_up
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.steps import InSteps
from tests.support.work import Gate, block_forever, hold_the_gil

STALL_S = 2
PUSHED = np.ones(8 << 20, np.uint8)


def send_much():
    oarlock.send(np.ones(1 << 20), 1)


def receive():
    return oarlock.recv(0).size


def test_a_hang_behind_a_full_line_is_reported():
    with oarlock.Session(2, depth=1, stall_timeout_s=STALL_S, command_timeout_s=30) as session:
        session.send(block_forever, [1])
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck):
            for _ in range(1000):
                session.send(len, bytes(1 << 19))
        assert session.ending.rank == 1


def test_a_hang_that_keeps_a_swap_waiting_is_reported_while_other_streams_requests_expire():
    with oarlock.Session(2, depth=1, stall_timeout_s=STALL_S, command_timeout_s=30) as session:
        online = session.stream(depth=1)
        session.send(block_forever, [1])
        session.send(int)
        with session.exclusive():
            session.send(int)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck):
            while True:
                with contextlib.suppress(oarlock.Expired), online.deadline(0.1):
                    online.call(int).get()
        assert session.ending.rank == 1


@pytest.mark.parametrize("timeout_s", [0.01, 600], ids=["expiring", "blocked"])
def test_a_hang_is_reported_while_requests_wait_for_a_result_that_is_behind_it(timeout_s):
    with oarlock.Session(2, depth=1, stall_timeout_s=STALL_S, command_timeout_s=30) as session:
        middle, online = session.stream(), session.stream(depth=1)
        session.send(block_forever, [1])
        weights = middle.call(int, session.call(int))
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck):
            while True:
                with online.step(), online.deadline(timeout_s):
                    online.call(slice, weights, bytes(1_000_000))
                time.sleep(0.3 if timeout_s < 1 else 0)
        assert session.ending.rank == 1


def test_a_hang_is_reported_while_steps_are_withdrawn_with_their_inputs_for_each_rank():
    with oarlock.Session(2, depth=1, stall_timeout_s=STALL_S, command_timeout_s=30) as session:
        online = session.stream(depth=1)
        session.send(block_forever, [1])
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck):
            while True:
                with session.deadline(0.1):
                    parts = [InSteps(session).on(rank).call(int) for rank in range(2)]
                with online.step():
                    _ = [online.on(rank).call(oarlock.allreduce, part) for rank, part in enumerate(parts)]
                time.sleep(0.3)
        assert session.ending.rank == 1


def test_aio_calls_that_fill_the_line_do_not_keep_an_admitted_step_from_its_rest():
    async def main(session):
        between = asyncio.Event()

        async def other():
            await between.wait()
            await session.aio.send(len, PUSHED)

        others = asyncio.gather(*(other() for _ in range(10)))
        await asyncio.sleep(0)
        async with session.step():
            await session.aio.on(0).send(send_much)
            between.set()
            await asyncio.sleep(0)
            last = await session.aio.on(1).call(receive)
        await others
        return last.get()

    with oarlock.Session(2, depth=1) as session:
        assert asyncio.run(main(session)) == 1 << 20


def test_a_command_that_waits_for_a_result_may_come_between_a_steps_stages(gate):
    with oarlock.Session(3, depth=1, stall_timeout_s=STALL_S) as session, ThreadPoolExecutor() as pool:
        decode = session.stream(depth=1)
        session.send(gate.wait)
        prefilled = session.call(int)
        with decode.step():
            decode.on(0).send(send_much)
            pool.submit(decode.on(2).put, [prefilled]).result()
            last = decode.on(1).call(receive)
        time.sleep(2 * STALL_S + 1)
        gate.open()
        assert last.get() == 1 << 20


@pytest.mark.parametrize("how", ["call", "scatter"])
def test_expired_requests_do_not_fill_the_workers_memory(how, gate):
    def resident_bytes():
        return (
            int(Path(f"/proc/{session.members[0].pid}/status").read_text().split("VmRSS:")[1].split()[0])
            << 10
        )

    with oarlock.Session(1, depth=1) as session:
        session.send(gate.wait)
        before = resident_bytes()
        for _ in range(50):
            with session.deadline(0.01), pytest.raises(oarlock.Expired):
                (session.call(len, PUSHED) if how == "call" else session.scatter([PUSHED])).get()
        grown = resident_bytes() - before
        gate.open()
        assert grown < 160 << 20
        assert session.call(len, PUSHED).get() == len(PUSHED)


@pytest.mark.parametrize("how", ["call", "scatter"])
def test_a_deadline_breaks_off_an_aio_push(how, gate):
    async def request(session):
        with session.deadline(0.5):
            return await (session.aio.call(len, PUSHED) if how == "call" else session.aio.scatter([PUSHED]))

    with oarlock.Session(1, depth=2) as session:
        gate.open()
        held = session.call(lambda: gate.wait() or hold_the_gil(5)).fetch()
        until(lambda: gate.reached)
        time.sleep(0.5)
        with pytest.raises(oarlock.Expired):
            asyncio.run(request(session)).get()
        assert not held.done()
        assert session.call(len, PUSHED).get() == len(PUSHED)


def test_a_small_aio_value_need_not_wait_on_an_idle_stream():
    async def main(session):
        with session.deadline(0):
            return [(await session.aio.put(1)).get(), (await session.aio.scatter([2])).get()]

    with oarlock.Session(1, depth=2) as session:
        assert asyncio.run(main(session)) == [1, 2]


def test_a_task_that_leaves_withdraws_nothing_from_one_whose_fetch_is_behind_other_calls(gate, tmp_path):
    async def main(session):
        session.send(gate.wait)
        shared = session.call(abs, -42)
        first = held_up(session, pushing := Gate(tmp_path / "pushing"))
        leaves, stays = (asyncio.create_task(shared.aio.get()) for _ in range(2))
        await asyncio.sleep(0)
        leaves.cancel()
        await asyncio.wait([leaves])
        pushing.open()
        gate.open()
        await first
        return await stays

    with oarlock.Session(2, depth=1) as session:
        assert asyncio.run(main(session)) == 42


def test_a_future_is_done_for_everybody_once_it_has_been_cancelled(gate):
    with oarlock.Session(1, depth=1) as session:
        session.send(gate.wait)
        future = session.call(int).fetch()
        outcome = future.cancel(), wait([future], 0).done
        gate.open()
        assert outcome == (True, {future})


def load_slowly():
    time.sleep((2 * STALL_S + 1) * oarlock.rank())
    return 1


class SlowToLoad:
    def __reduce__(self):
        return load_slowly, ()


def test_busy_covers_a_definition_that_has_had_to_wait(gate):
    class Model:
        weight = 0

    with oarlock.Session(2, depth=1, stall_timeout_s=STALL_S) as session:
        session.send(gate.wait)
        session.send(int)
        Model.weight = SlowToLoad()
        with session.busy(60):
            total = session.call(lambda: oarlock.allreduce(Model.weight).item())
        gate.open()
        assert total.get() == 2


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race: a push that has begun gets 0.25 s")
def test_an_aio_push_keeps_a_short_deadline(gate):
    async def request(session):
        with session.deadline(0.01):
            return await session.aio.call(len, PUSHED)

    with oarlock.Session(1, depth=2) as session:
        gate.open()
        session.send(lambda: gate.wait() or hold_the_gil(2))
        until(lambda: gate.reached)
        time.sleep(0.5)
        began_s = time.monotonic()
        with contextlib.suppress(oarlock.Expired):
            asyncio.run(request(session)).get()
            raise AssertionError("it did not expire")
        assert time.monotonic() - began_s < 0.25


def test_aio_calls_keep_to_the_lines_limit_while_a_step_is_open(gate):
    async def main(session):
        between = asyncio.Event()

        async def other():
            await between.wait()
            await session.aio.put(PUSHED)

        others = [asyncio.create_task(other()) for _ in range(12)]
        await session.aio.send(gate.wait)
        async with session.step():
            await session.aio.send(int)
            between.set()
            while not session._queue.gate.line.full_at_s > 0:
                await asyncio.sleep(0.01)
            _, held_back = await asyncio.wait(others, timeout=2)
            gate.open()
        await asyncio.gather(*others)
        return held_back

    with oarlock.Session(1, depth=1) as session:
        assert asyncio.run(main(session))
