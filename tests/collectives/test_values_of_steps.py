"""A value goes only to a `recv` of the step that sent it, whole, and over no unseen half of a swap."""

import asyncio
import contextlib
import contextvars
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.collectives.test_revoked_messages import REFUSED, failing_session, outcome, stage
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.steps import InSteps, see_errors, slow_step


@pytest.fixture(params=[None, 1], ids=["no depth", "depth"])
def pair(request):
    with oarlock.Session(2, depth=request.param, on_error=bool) as session:
        assert ask(session, 0) == 0
        yield session
        see_errors(session)


def send(number, as_array=False):
    if number is not None:
        oarlock.send(np.array(number) if as_array else number, 1)


def receive():
    return int(oarlock.recv(0))


def stages(session, number, as_array=False):
    return session.on(0).call(send, number, as_array), session.on(1).call(receive)


def ask(session, number, as_array=False):
    with session.step():
        refs = stages(session, number, as_array)
    return list(map(outcome, refs))[1]


@pytest.mark.parametrize("as_array", [False, True])
def test_a_skipped_send_gives_no_step_the_next_ones_value(layout, as_array):
    with failing_session(2, layout) as session:
        assert [ask(session, number, as_array) for number in range(3)] == [0, 1, 2]
        with session.step():
            _, skipped = stages(session, None)
        assert [ask(session, number, as_array) for number in (4, 5)] == [REFUSED] * 2
        with pytest.raises(oarlock.CommandError, match=r"another `step\(\)` block.*both ends in one block"):
            skipped.get()
        session.recover()
        assert ask(session, 6, as_array) == 6


def test_a_skipped_recv_leaves_its_value_to_no_later_step(pair):
    InSteps(pair).on(0).send(send, 1)
    assert ask(pair, 2) == REFUSED


@pytest.mark.parametrize("first", ["the step's", "the bare one"])
def test_a_step_and_bare_stages_do_not_swap_values(first):
    with failing_session(2) as session:
        if first == "the bare one":
            session.on(0).send(oarlock.send, 0, 1, tag=1)
        with session.step():
            session.on(0).send(oarlock.send, 1, 1, tag=1)
            crossed = session.on(1).call(oarlock.recv, 0, tag=1) if first == "the bare one" else None
        late = session.on(1).call(oarlock.recv, 0, tag=1)
        assert outcome(late) == outcome(crossed or late) == REFUSED


def test_a_call_that_brings_a_class_keeps_its_step_when_it_has_had_to_wait(gate):
    class Sender:
        def run(self):
            send(7)

    with oarlock.Session(2, depth=1) as session:
        sender = session.call(Sender)
        session.send(gate.wait)
        answers = []
        for _ in range(3):
            with session.step():
                session.on(0).send(Sender.run, sender)
                answers.append(session.on(1).call(receive))
        gate.open()
        assert list(map(outcome, answers)) == [7] * 3


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_thread_that_has_outlived_its_step_issues_no_stage(pair, is_cancelled):
    with contextlib.suppress(TimeoutError), pair.step():
        job = contextvars.copy_context()
        if is_cancelled:
            raise TimeoutError
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(oarlock.Refused, match=r"outlived.*open its own"):
            pool.submit(job.run, pair.on(0).send, send, 1).result()
        assert ask(pair, 2) == 2
        assert pool.submit(job.run, ask, pair, 3).result() == 3


def test_a_task_that_starts_after_a_step_has_not_outlived_it(pair):
    async def run():
        async with pair.step():
            await pair.aio.send(int)
        return await asyncio.create_task(pair.aio.call(abs, -1))

    assert asyncio.run(run()).get() == 1


def test_nor_has_the_opener_of_one_that_was_left_from_another_context(pair):
    def run():
        (stack := contextlib.ExitStack()).enter_context(pair.step())
        contextvars.copy_context().run(stack.close)
        return pair.call(abs, -1).get()

    assert contextvars.copy_context().run(run) == 1


def test_a_broken_inner_step_leaves_no_value_for_the_outer_one(pair):
    with pair.step():
        with contextlib.suppress(TypeError), pair.step():
            pair.on(0).send(send, 1)
            pair.on(1).send(receive, threading.Lock())
        _, fallback = stages(pair, 2)
    assert outcome(fallback) == 2


def test_a_broken_step_is_no_failure_and_leaves_no_value(pair):
    for tag in 1, 2, 3:
        with contextlib.suppress(TimeoutError), pair.step():
            pair.on(0).send(send, 1)
            raise TimeoutError
        assert [outcome(pair.on(rank).call(stage, f"{'sr'[rank]}{tag}")) for rank in range(2)] == [None, tag]
        assert ask(pair, 2) == 2


def test_a_step_that_is_cancelled_while_its_first_call_waits_refuses_nothing(pair):
    async def request():
        async with pair.step():
            has_begun.set()
            await pair.aio.on(0).send(send, 1)

    async def run():
        outside = contextvars.copy_context()
        async with pair.aio.exclusive():
            waiting = asyncio.create_task(request(), context=outside)
            await has_begun.wait()
            waiting.cancel()
            await asyncio.wait([waiting])

    has_begun = asyncio.Event()
    asyncio.run(run())
    assert ask(pair, 2) == 2


def test_a_recover_after_a_stage_that_ignored_its_refused_send_gives_the_next_no_other_value():
    def ignoring():
        with contextlib.suppress(oarlock.MessageRefused):
            send(1)

    with failing_session(2) as session, ThreadPoolExecutor(1) as other:
        assert outcome(session.on(0).call(stage, "s0!")) == "ValueError"
        other.submit(session.on(0).send, ignoring).result()
        session.recover()
        rest = other.submit(session.on(1).call, receive).result()
        session.on(0).send(send, 2)
        assert outcome(rest) == REFUSED


def collect(path, length):
    """Rank 0 is refused twice, and only then does rank 2 send its two batches."""
    if oarlock.rank() == 2:
        until(path.exists)
        for batch in range(2):
            oarlock.send(np.full(length, batch), 0)
    got = []

    def take(source):
        try:
            got.append(oarlock.rank() or int(oarlock.recv(source)[0]))
        except oarlock.MessageRefused:
            got.append(REFUSED)

    take(1), take(2), path.touch()
    oarlock.group([0, 2]).barrier()
    if not oarlock.rank():
        until(lambda: current().p2p._peers[2].reader.count[0] and not current().p2p._peers[2].is_draining)
    take(2)
    return got


@pytest.mark.parametrize("length", [1, rig.MB], ids=["small", "blocks its sender"])
def test_a_command_that_has_caught_a_refusal_takes_no_more_values_and_blocks_no_sender(tmp_path, length):
    with failing_session(3) as session:
        with session.step():
            session.on(1).send(int, "no number")
            collected = session.on([0, 2]).call(collect, tmp_path / "refused", length)
        assert collected.get(0) == [REFUSED] * 3


def leave_waiting(state, call, *arguments, fails=False, **named):
    def run():
        with contextlib.suppress(oarlock.MessageRefused):
            state.got = call(*arguments, **named)

    state.thread = threading.Thread(target=run, daemon=True)
    state.thread.start()
    until(lambda: (wait := current().health.wait_of(state.thread.ident)) and wait.peers)
    if fails:
        raise ValueError("a bad request")


@pytest.mark.parametrize("is_pickled", [False, True])
def test_what_a_failed_commands_thread_was_sending_arrives_whole(layout, is_pickled):
    def fail_while_sending(state):
        state.array = np.ones(32 * rig.MB, np.uint8)
        leave_waiting(state, oarlock.send, [state.array] if is_pickled else state.array, 1, fails=True)

    with failing_session(2, layout) as session:
        assert ask(session, 0) == 0
        state = session.on(0).call(types.SimpleNamespace)
        with slow_step():
            assert outcome(session.on(0).call(fail_while_sending, state)) == "ValueError"
            session.on(0).call(lambda state: state.array.fill(2), state).get()
            assert session.on(1).call(lambda: int(np.max(oarlock.recv(0)))).get() == 1


def test_a_recv_that_outlives_its_command_keeps_its_place_behind_another_scopes_value():
    def send_three():
        (p2p := current().p2p).wait(p2p.isend(np.ones(1), 1, "a torch group", 0))
        send(1), send(2)

    with oarlock.Session(2) as session:
        assert ask(session, 0) == 0
        with slow_step():
            state = session.on(1).call(types.SimpleNamespace)
            session.on(1).call(leave_waiting, state, receive).get()
            later = session.on(1).call(types.SimpleNamespace)
            session.on(1).call(leave_waiting, later, receive).get()
            session.on(0).send(send_three)
            got = session.on(1).call(
                lambda *both: [each.thread.join() or each.got for each in both], state, later
            )
            assert got.get() == [1, 2]


def test_a_tasks_own_step_goes_on_after_the_one_that_started_it(pair):
    async def follow_up(has_sent, has_ended):
        async with pair.step():
            await pair.on(0).aio.send(send, 5)
            has_sent.set()
            await has_ended.wait()
            return await pair.on(1).aio.call(receive)

    async def run():
        has_sent, has_ended = asyncio.Event(), asyncio.Event()
        async with pair.step():
            task = asyncio.create_task(follow_up(has_sent, has_ended))
            await has_sent.wait()
        has_ended.set()
        return await task

    assert asyncio.run(run()).get() == 5
    assert ask(pair, 6) == 6


@pytest.mark.parametrize("inner", [[None, 2], [None], [2]], ids=["both", "the first", "the second"])
def test_a_send_that_is_skipped_in_an_inner_step_shifts_nothing(inner):
    with oarlock.Session(2, on_error=bool) as session:
        answers = []
        with session.step():
            for number in None, 2:
                with session.step() if number in inner else contextlib.nullcontext():
                    answers.append(stages(session, number)[1].fetch())
        first = answers[0].exception()
        session.recover()
        see_errors(session)
    assert first and first.type_name == "MessageRefused" and "neither in an inner one" in str(first)


def test_inner_steps_pass_their_own_values_and_leave_the_outer_ones(pair):
    with pair.step():
        answers = [stages(pair, 1)[1]]
        with pair.step():
            answers.append(stages(pair, 2)[1])
        pair.on(0).send(send, 3)
        InSteps(pair).send(int)
        answers.append(pair.on(1).call(receive))
    assert list(map(outcome, answers)) == [1, 2, 3]
