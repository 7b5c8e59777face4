"""A stream with a depth keeps the promises of one without, through errors, hangs and clients that leave."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import failures
from oarlock._controller.transfer.push import Pusher
from tests.collectives.test_unseen_errors import refused
from tests.support.processes import until
from tests.support.work import block_forever, fail_on


def add_up():
    return oarlock.allreduce(1).item()


def test_a_sum_that_waited_while_the_program_got_a_partial_error_is_refused(gate):
    with oarlock.Session(2, depth=1) as session:
        failed = session.call(fail_on, [1]).fetch()
        session.send(gate.wait)
        before = session.call(add_up).fetch()
        assert failed.exception(60)
        after = session.call(add_up).fetch()
        gate.open()
        with pytest.raises(oarlock.CommandError, match="CollectiveRefused"):
            before.result(60)
        assert after.result(60) == 2


def test_commands_that_fail_for_want_of_a_withdrawn_result_refuse_no_sum(gate):
    with oarlock.Session(2, on_error=id) as session:
        session.on(1).send(int)
        (stream := session.stream(depth=1)).send(gate.wait)
        withdrawn = stream.call(int)
        assert withdrawn.fetch().cancel()
        gate.open()
        session.send(id, withdrawn)
        assert session.call(add_up).get() == 2
        with pytest.raises(oarlock.CommandError, match="was withdrawn"):
            session.sync()
        with session.step():
            session.send(int)
            session.on(0).send(id, failed := session.on(0).call(id, withdrawn))
        with pytest.raises(CancelledError):
            failed.get()
        assert session.call(add_up).get() == 2


def test_a_broken_step_takes_no_room_from_another_threads_command():
    with oarlock.Session(2, depth=1) as session:
        with pytest.raises(KeyError), ThreadPoolExecutor(1) as pool, session.step():
            received = session.on(1).call(oarlock.recv, 0).fetch()
            other = pool.submit(session.put, 1).result()
            raise KeyError
        assert isinstance(received.exception(60), CancelledError) and other.get() == 1


@pytest.mark.parametrize("count", [1, 1_000_000])
def test_a_step_that_spent_its_deadline_behind_other_calls_is_neither_pushed_nor_run(monkeypatch, count):
    async def request():
        async with session.step(), session.deadline(0.01):
            await session.aio.send(list.append, log, 1)
            ref = await session.aio.call(len, np.ones(count))
        return await ref.aio.get()

    async def main():
        ahead = asyncio.create_task(session._queue.bridge.run(may_go.wait, is_quick=False))
        late = asyncio.create_task(request())
        await asyncio.sleep(0.05)
        may_go.set()
        with pytest.raises(oarlock.Expired):
            await asyncio.gather(ahead, late)

    monkeypatch.setattr(Pusher, "push", None)
    with oarlock.Session(1, depth=1) as session:
        log, may_go = session.put([]), threading.Event()
        asyncio.run(main())
        assert log.get() == []


@pytest.mark.parametrize("by", ["cancel", "a deadline"])
@pytest.mark.parametrize("size", [1, 300_000])
@pytest.mark.parametrize("ranks", [[0, 1], [0]])
def test_no_method_runs_without_the_mutable_variable_that_a_withdrawn_command_had(gate, size, ranks, by):
    table, offset = {"version": 1, "weights": [0.5] * size}, 1

    class Model:
        scale = 1

        def read(self):
            return self.scale, table["version"], offset

    def spoil():
        Model.read = None

    with oarlock.Session(2, depth=1) as session:
        session.send(gate.wait)
        with session.deadline(600 if by == "cancel" else 0), session.step():
            future = session.on(ranks).call(spoil).fetch()
        assert future.cancel() if by == "cancel" else isinstance(future.exception(60), oarlock.Expired)
        gate.open()
        with pytest.raises(oarlock.Refused, match="fresh copy of the mutable variable 'table'"):
            session.call(Model().read)
        assert session.call(add_up).get() == 2


def test_a_call_that_was_captured_before_the_first_depth_brings_no_change_that_could_be_lost():
    table = [0]

    class Model:
        def read(self):
            return table[0]

    with oarlock.Session(2) as session:
        model, table[0] = session.call(Model), 1
        captured = session._queue.capture(session._ranks, id, (Model,), {})  # As a waiting `aio` call is.
        session.stream(depth=1)
        with pytest.raises(oarlock.Refused, match="'table'"):
            session.send(captured)
        assert session.call(lambda model: model.read(), model).gather(60) == [0, 0]


def test_a_step_that_is_open_at_the_first_depth_is_not_half_withdrawn(gate):
    with oarlock.Session(2, on_error=id) as session:
        with session.step():
            session.on(0).call(oarlock.send, "first", 1)
            (stream := session.stream(depth=1)).send(gate.wait)
            last_stage = session.on(1).call(lambda _: oarlock.recv(0), waiting := stream.call(int))
        assert waiting.fetch().cancel()
        gate.open()

        def next_step():
            with session.step():
                session.on(0).send(oarlock.send, "second", 1)
                return session.on(1).call(oarlock.recv, 0)

        with pytest.raises(CancelledError):
            last_stage.get()
        assert next_step().get(timeout_s=60) == "second"


def test_a_stage_that_hangs_while_its_pipelines_steps_expire_is_stuck():
    def request():
        with session.step(), session.deadline(0):
            session.on(0).call(int)
            session.on(1).call(int)

    with oarlock.Session(2, depth=1, stall_timeout_s=1) as session:
        session.on(1).send(block_forever)
        with pytest.raises(oarlock.WorkerStuck, match="commands queued up") as caught:
            until(request)
        assert caught.value.rank == 1


def test_long_work_lasts_through_its_own_ranks_expiries_and_holds_up_a_stage_on_another_stream(gate):
    with oarlock.Session(2) as session:
        (stream := session.stream(depth=1)).on(0).send(gate.wait)
        value = stream.on(0).call(abs, -5)
        with session.step():
            received = session.on(1).call(oarlock.recv, 0)
            session.on(0).send(oarlock.send, value, 1)
        past_the_stall_limit_s = time.monotonic() + 8.5
        while time.monotonic() < past_the_stall_limit_s:
            with stream.step(), stream.deadline(0.1):
                late = stream.on(0).call(int)
            assert isinstance(late.fetch().exception(), oarlock.Expired)
        gate.open()
        assert received.get() == 5


@pytest.mark.parametrize("is_finished", [False, True])
def test_polls_may_outlast_a_slow_command_that_holds_up_a_line(gate, is_finished):
    with oarlock.Session(1, depth=1) as session, contextlib.ExitStack() as stack:
        stack.callback(gate.open)
        (finished := session.call(type(None))).get()
        slow = session.call(gate.wait)
        polled = finished if is_finished else slow
        for _ in range(25):
            ahead = session.call(int).fetch()
            with pytest.raises(TimeoutError):
                polled.get(timeout_s=0.001)
            assert is_finished or ahead.cancel()
        gate.open()
        assert polled.get() is None


def test_polls_that_a_line_keeps_late_are_reported(gate):
    with oarlock.Session(1, depth=1) as session, contextlib.ExitStack() as stack:
        stack.callback(gate.open)
        (finished := session.call(int)).get()
        session.send(gate.wait)
        with pytest.raises(RuntimeError, match="late"):
            for _ in range(25):
                ahead = session.call(int).fetch()
                with contextlib.suppress(TimeoutError):
                    finished.get(timeout_s=0.001)
                ahead.cancel()


def test_half_a_step_whose_error_nobody_can_get_refuses_every_sum_and_then_ends_the_generation(
    gate, monkeypatch
):
    monkeypatch.setattr(failures, "UNSEEN_S", 0.2)
    with oarlock.Session(2, on_error=id) as session:
        (stream := session.stream(depth=1)).send(gate.wait)
        withdrawn = stream.call(int)
        assert withdrawn.fetch().cancel()
        gate.open()
        with session.step():
            session.on(1).send(int)
            session.on(0).send(id, withdrawn)
        with pytest.raises(oarlock.CollectiveMismatch, match="was withdrawn"):
            until(lambda: not refused(session.call(add_up)))
        with contextlib.suppress(oarlock.CommandError):
            session.close()
