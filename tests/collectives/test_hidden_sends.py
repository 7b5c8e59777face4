"""A failed command whose way to its `send` or `recv` no search can see shifts no value either."""

import asyncio
import contextlib
import contextvars
import functools
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock

link = contextvars.ContextVar("link")
links, counts = {}, {}


def connect():
    exchange = functools.partial(oarlock.send, to=1) if oarlock.rank() == 0 else lambda _: oarlock.recv(0)
    link.set(exchange)
    return exchange


def expect(step):
    links[step] = connect()


def checked(step, is_bad):
    if is_bad:
        raise ValueError("a bad step")
    return step


def in_a_context(step, is_bad):
    value = checked(step, is_bad)
    return link.get()(value)


def taken_out(step, is_bad):
    return links.pop(step)(checked(step, is_bad))


def cleaned_up(step, is_bad):
    try:
        return links[step](checked(step, is_bad))
    finally:
        del links[step]


def wrong_answers(gate, turns, stages, bad):
    """`turns` has pairs of a rank and a step. The command of the pair `bad` fails."""
    wrong = {}
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        answers = {}
        for turn in turns:
            rank, step = turn
            session.on(rank).send(expect, step)
            ref = session.on(rank).call(stages[step], step, turn == bad)
            if rank and turn != bad:
                answers[step] = ref
        gate.open()
        for step, ref in answers.items():
            if (got := ref.get(1)) != step:
                wrong[step] = got
    return wrong if "own tag" in str(session.ending) else wrong or "not refused"


SENDS_FIRST = [(rank, step) for step in range(3) for rank in (0, 1)]
RECEIVES_FIRST = [(rank, step) for step in range(3) for rank in (1, 0)]
RUNS_AHEAD = [(0, step) for step in range(4)] + [(1, step) for step in range(3)]


@pytest.mark.parametrize("stage", [in_a_context, taken_out, cleaned_up])
@pytest.mark.parametrize("bad", [(0, 0), (0, 1), (1, 1)])
def test_a_stage_whose_link_is_hidden_shifts_nothing(gate, stage, bad):
    assert wrong_answers(gate, SENDS_FIRST, [stage] * 3, bad) == {}


@pytest.mark.parametrize("turns", [SENDS_FIRST, RECEIVES_FIRST, RUNS_AHEAD])
@pytest.mark.parametrize("rank", [0, 1])
def test_nor_does_one_that_fails_at_its_first_call(gate, turns, rank):
    assert wrong_answers(gate, turns, [taken_out, in_a_context, taken_out, taken_out], (rank, 1)) == {}


def hidden_and_in_a_pool(step, is_bad):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(links.pop(step), checked(step, is_bad)).result()


def test_nor_does_one_that_leaves_its_value_to_a_thread(gate):
    assert wrong_answers(gate, SENDS_FIRST, [hidden_and_in_a_pool] * 3, (0, 0)) == {}


class Request:
    def __init__(self, text):
        self.step = int(text)

    def answer(self):
        oarlock.send(self.step, 1, tag=7)
        return 0

    def __len__(self):
        return self.answer()

    async def answer_later(self):
        self.answer()


def in_a_pool(request):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(request.answer)


async def in_a_thread(request):
    await asyncio.to_thread(request.answer)


async def in_a_task(request):
    await asyncio.gather(request.answer_later())


@pytest.mark.parametrize("stage", [in_a_pool, in_a_thread, in_a_task, len])
def test_nor_does_a_skipped_one_that_is_not_on_the_stack_of_the_next_send(gate, stage):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        first, loader = session.on(0), session.stream().on(0)
        first.send(stage, loader.call(Request, "bad"))
        answer = session.on(1).call(oarlock.recv, 0, tag=7)
        first.send(stage, loader.call(Request, "1"))
        gate.open()
        got.append(answer.get())
    assert not got and "own tag" in session.ending.cause


def send_under_a_native_loop():
    """Such as uvloop's, which leaves no frame of `asyncio` on the stack."""
    asyncio._set_running_loop(asyncio.AbstractEventLoop())
    try:
        oarlock.send("the next step's", 1, tag=7)
    finally:
        asyncio._set_running_loop(None)


def test_nor_does_one_before_a_send_under_a_native_event_loop(gate):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.on(0).send(in_a_task, session.stream().on(0).call(Request, "bad"))
        answer = session.on(1).call(oarlock.recv, 0, tag=7)
        session.on(0).send(send_under_a_native_loop)
        gate.open()
        got.append(answer.get())
    assert not got and "own tag" in session.ending.cause


def both_parts():
    return oarlock.recv(0), oarlock.recv(0)


def test_nor_does_one_of_two_whose_values_one_command_receives(gate):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        for step in range(2):
            session.on(0).send(expect, step)
            session.on(0).send(taken_out, step, step == 1)
            session.on(0).send(in_a_context, step, False)
            answer = session.on(1).call(both_parts)
        session.on(0).send(in_a_context, 2, False)
        gate.open()
        got += answer.get()
    assert not got and "own tag" in session.ending.cause


def count_and_fail(name):
    counts[name] = counts.get(name, 0) + 1
    raise ValueError(name)


@pytest.mark.parametrize("turns", [SENDS_FIRST, RECEIVES_FIRST])
@pytest.mark.parametrize("ranks", [[0], [1], [0, 1]])
def test_another_functions_error_ends_no_pipeline_whose_stages_take_turns(gate, turns, ranks):
    with contextlib.suppress(oarlock.CommandError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.send(connect)
        refs = {}
        for index, (rank, step) in enumerate(turns):
            if index % 2 == 0:
                session.on(ranks).send(count_and_fail, "unrelated")
            refs[rank, step] = session.on(rank).call(in_a_context, step, False)
        gate.open()
        got = [refs[1, step].get() for step in range(3)]
    assert got == [0, 1, 2]
