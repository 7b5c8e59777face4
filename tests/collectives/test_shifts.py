"""A command that raises before its `send` or `recv` never shifts values onto the wrong `recv`.

A program is a list of words. s, r and b are a command that sends, receives or does both, and a digit is its
step. ! makes it raise first, and ? afterwards; for b only at the sender (<) or the receiver (>) if so marked.
"raise" has the program get the last error, and "report" waits until `on_error` has it.
"""

import asyncio
import contextlib
import functools
import operator
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support.processes import until


def stage(word, is_tagged):
    step, sends = int(word[1]), oarlock.rank() == 0
    tag = step + 1 if is_tagged else 0
    if "!" in word and ("<" if not sends else ">") not in word:
        raise ValueError(word)
    value = oarlock.send(step, 1, tag=tag) if sends else oarlock.recv(0, tag=tag)
    if "?" in word:
        raise ValueError(word)
    return value


def play(program, gate, is_tagged=False):
    """What each `recv` that succeeded got, by its step, and how the session ended.

    Workers are held until the program first waits, so that no error comes sooner than it says.
    """
    errors, answers, got, failing = [], {}, {}, None
    session = oarlock.Session(2, on_error=errors.append)
    try:
        with contextlib.suppress(oarlock.SessionEnded):
            session.send(gate.wait)
            for word in program.split():
                if word in ("raise", "report"):
                    gate.open()
                    if word == "report":
                        until(lambda: errors)
                    else:
                        with pytest.raises(oarlock.CommandError):
                            failing.get()
                    continue
                ref = session.on({"s": [0], "r": [1], "b": [0, 1]}[word[0]]).call(stage, word, is_tagged)
                if "!" in word or "?" in word:
                    failing = ref
                elif word[0] != "s":
                    answers[int(word[1])] = ref
            gate.open()
            for step, ref in answers.items():
                got[step] = ref.get(1)
        return got, session.ending
    finally:
        with contextlib.suppress(oarlock.OarlockError):
            session.close()


@pytest.mark.parametrize(
    "program",
    [
        "s0 r0 s1! r1 s2 r2",
        "s0! r0 s1 r1",
        "s0 r0 s1! r1 report s2 r2",
        "r0 s0 r1 s1! r2 s2",
        "r0 s0 r1 s1! raise r2 s2",
        "s0 s1! s2 r0 r1 r2",
        "b0 b1!< b2",
        "b0 b1!< raise b2",
        "s0 r0 s1 r1! s2 r2",
        "s0 r0 s1 r1! raise s2 r2",
        "r0 s0 r1! s1 r2 s2",
        "b0 b1!> b2",
        "b0 b1!> raise b2",
        "s0! b1",  # A pipeline that lags: in b1 the first stage sends step 1, and the second expects step 0.
        "r0 s0 r1! s1 raise r2 s2",
        "s0 s1 r0 s2! r1 report s3 r2",
        "s0! report s1 r0",
    ],
)
def test_a_value_that_may_be_another_steps_is_never_delivered(program, gate):
    got, ending = play(program, gate)
    assert all(step == value for step, value in got.items()), got
    assert isinstance(ending, oarlock.CollectiveMismatch) and "give each value its own tag" in ending.cause


def test_a_next_step_that_passed_for_a_retry_shifts_no_further(gate):
    got, ending = play("s0 r0 s1! r1 raise s2 r2 s3 r3", gate)
    assert (got.keys() <= {0, 1}, type(ending)) == (True, oarlock.CollectiveMismatch)


@pytest.mark.parametrize(
    "program",
    [
        "s0 r0 s1! raise s1 r1 s2 r2",
        "s0 r0 s1! report s1 r1 s2 r2",
        "s0 r0 s1! r1 raise s1 s2 r2",
        "r0 s0 r1 s1! raise s1 r2 s2",
        "s0! raise r0 s0 r1 s1",
        "s0 s1! raise s1 s2 r0 r1 r2",
        "s0 r0 s1 r1! raise r1 s2 r2",
        "s0 s1 s2 r0 r1? r2",
        "s0 r0 s1? r1 s2 r2",
        "b0 b1! b2",
        "s0 r0 b1! s2 r2",
        "b0 b1? b2",
        "b0! b1 b2",
        "b0? b1 b2",
        "s0 r0 s1 r1? s2 raise r2",
    ],
)
def test_a_pipeline_that_is_still_level_goes_on(program, gate):
    got, ending = play(program, gate)
    assert (ending, 2 in got or 1 in got) == (None, True)
    assert all(step == value for step, value in got.items()), got


def test_values_with_tags_of_their_own_need_no_guess(gate):
    assert play("s0 r0 s1! s2 r2 s3 r3", gate, is_tagged=True) == ({0: 0, 2: 2, 3: 3}, None)


def test_more_failures_than_a_stream_remembers_do_not_hide_a_shift(gate):
    got, ending = play("s0 r0 s1! " + "b5! " * 256 + "s2 r1", gate)
    assert (1 in got, type(ending)) == (False, oarlock.CollectiveMismatch)


def test_nor_do_as_many_whose_errors_the_program_gets(gate):
    got, ending = play("s0 r0 s1! " + "s5! raise " * 257 + "s2 r1", gate)
    assert (1 in got, type(ending)) == (False, oarlock.CollectiveMismatch)


def on_a_thread(send):
    (thread := threading.Thread(target=send)).start()
    thread.join()


def in_a_pool(send):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(send).result()


def after_the_command(send):
    def wait_and_send():
        until(lambda: health.command > command)
        send()

    health = current().health
    command = health.command
    vars(threading.current_thread()).setdefault("pool", ThreadPoolExecutor(1)).submit(wait_and_send)


def through_asyncio(send):
    asyncio.run(asyncio.to_thread(send))


def send_parts(parts, tag, run):
    for part in parts:
        if not part:
            raise ValueError("a bad part")
        run(functools.partial(oarlock.send, part, 1, tag=tag))


def is_refused(batches, gate, tags=(0, 0, 0), run=lambda send: send()):
    """Each part has a `recv` of its own. A part of 0 cannot be sent, so its `recv` must get no other."""
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        for batch, tag in zip(batches, tags, strict=False):
            session.on(0).send(send_parts, batch, tag, run)
            for _ in batch if batch is not batches[-1] else ():
                answer = session.on(1).call(oarlock.recv, 0, tag=tag)
        gate.open()
        answer.get()
        return False
    return isinstance(session.ending, oarlock.CollectiveMismatch) and "own tag" in session.ending.cause


@pytest.mark.parametrize(
    ("batches", "tags"),
    [
        ([[1, 0], [3, 4]], (0, 0)),
        ([[1, 2], [3, 0], [5, 6]], (0, 0, 0)),
        ([[0], [2]], (7, 7)),
        ([[1], [2], [0], [4]], (7, 7, 8, 8)),
    ],
    ids=["in the first batch", "in a later batch", "with one tag for all", "with a tag for each request"],
)
def test_no_failed_send_shifts_the_next_batch(gate, batches, tags):
    assert is_refused(batches, gate, tags)


@pytest.mark.parametrize("run", [on_a_thread, in_a_pool, after_the_command, through_asyncio])
def test_a_value_that_a_command_sends_through_a_thread_is_not_shifted(gate, run):
    assert is_refused([[1], [0], [3]], gate, run=run)


def test_a_steps_tag_does_not_hide_a_shift_among_its_recvs(gate):
    def receive_unless_bad(step):
        if step == 2:
            raise ValueError("a bad step")
        oarlock.recv(0, tag=step)

    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        for step in (1, 2):
            session.on(0).send(send_parts, [1, 2], step, operator.call)
            session.on(1).send(receive_unless_bad, step)
            second = session.on(1).call(oarlock.recv, 0, tag=step)
        gate.open()
        assert second.get() == 2


def test_an_input_that_fails_the_send_and_another_command_of_the_receiver_shifts_nothing(gate):
    with pytest.raises(oarlock.CollectiveMismatch), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        batch = session.call(int, "no number")
        session.on(0).send(oarlock.send, batch, 1)
        session.on(1).send(print, batch)
        answer = session.on(1).call(oarlock.recv, 0)
        session.on(0).send(oarlock.send, "the next step's", 1)
        gate.open()
        assert not answer.get()


def check(x):
    import math

    return math.sqrt(np.sum(x))


class Checker:
    def __init__(self):
        self.weights = np.ones(3)

    def run(self, x):
        return check(self.weights * x)


@pytest.mark.parametrize(
    "command", [(int, "no number"), (check, -1), (Checker().run, -1)], ids=["builtin", "function", "method"]
)
@pytest.mark.parametrize("rank", [0, 1])
def test_an_error_of_a_command_that_cannot_send_or_receive_ends_no_pipeline(gate, command, rank):
    errors, answers = [], []
    with oarlock.Session(2, on_error=errors.append) as session:
        session.send(gate.wait)
        for step in range(3):
            session.on(rank).send(*command)
            answers.append(session.on(1).call(oarlock.recv, 0))
            session.on(0).send(oarlock.send, step, 1)
        gate.open()
        assert [each.get() for each in answers] == [0, 1, 2]
        for _ in range(3):
            with pytest.raises(oarlock.CommandError):
                session.sync()


class Unloadable:
    def __reduce__(self):
        return check, (-1,)


@pytest.mark.parametrize("how", ["input", "argument", "count"])
def test_a_stage_that_is_never_called_shifts_nothing(gate, how):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        first = session.on(0)
        arguments = {"input": (first.call(check, -1), 1), "argument": (Unloadable(), 1), "count": ()}[how]
        first.send(oarlock.send, *arguments)
        answer = session.on(1).call(oarlock.recv, 0)
        first.send(oarlock.send, 2, 1)
        gate.open()
        got.append(answer.get())
    assert not got and isinstance(session.ending, oarlock.CollectiveMismatch)


def first_value_after(fail, gate, tag):
    with oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        fail(session.on(0))
        session.on(0).send(oarlock.send, "value", 1, tag=tag)
        answer = session.on(1).call(oarlock.recv, 0, tag=tag)
        gate.open()
        value = answer.get()
        with pytest.raises(oarlock.CommandError):
            session.sync()
    return value


@pytest.mark.parametrize("keywords", [{}, {"ndigits": 1}])
def test_a_first_value_passes_an_unread_failure_of_an_input_to_a_function_that_cannot_send(gate, keywords):
    def fail(first):
        bad = first.call(int, "no number")
        first.send(abs, 1)
        first.send(round, bad, **keywords)
        first.call(check, bad)

    assert first_value_after(fail, gate, tag=1) == "value"


def test_a_skipped_command_that_could_send_through_another_argument_shifts_nothing(gate):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        first = session.on(0)
        forward, bad = first.call(functools.partial, oarlock.send, to=1), first.call(check, -1)
        first.send(abs, 1)
        first.send(operator.call, forward, bad)
        answer = session.on(1).call(oarlock.recv, 0)
        first.send(oarlock.send, 2, 1)
        gate.open()
        got.append(answer.get())
    assert not got and isinstance(session.ending, oarlock.CollectiveMismatch)


def send_rows(step, positions, is_bad):
    if is_bad:
        raise ValueError("a bad step")
    for position in positions:
        oarlock.send(step, 1, tag=position)


def receive_rows(positions):
    return {oarlock.recv(0, tag=position) for position in positions}


@pytest.mark.parametrize(("sends", "receives"), [(1, 1), (1, 1100), (1100, 1), (1100, 1100)])
def test_a_tag_is_not_new_because_many_others_came_after_it(gate, sends, receives):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        for step in range(3):
            for positions in np.split(np.arange(1100), sends):
                session.on(0).send(send_rows, step, positions.tolist(), step == 1)
            if step < 2:
                answers = [
                    session.on(1).call(receive_rows, each.tolist())
                    for each in np.split(np.arange(1100), receives)
                ]
        gate.open()
        got.append(answers[0].get())
    assert not got and "own tag" in session.ending.cause


def test_tags_in_no_order_stay_new_after_many_values(gate):
    with contextlib.suppress(oarlock.CommandError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        for step in range(1200):
            tags = [step * 7919 % 10007]
            session.on(0).send(send_rows, step, tags, step == 1198)
            if step != 1198:
                answer = session.on(1).call(receive_rows, tags)
        gate.open()
        got = answer.get()
    assert got == {1199}


def move(items, bad):
    """Rank 0 sends them. Rank 1 returns what it received for them."""
    if bad in items:
        raise ValueError("a bad item")
    return [oarlock.recv(0) if oarlock.rank() else oarlock.send(item, 1) for item in items]


@pytest.mark.parametrize("batching_rank", [0, 1])
def test_an_error_that_is_only_logged_shifts_no_batch_that_the_other_end_splits(batching_rank):
    errors, got = [], []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=errors.append) as session:
        batches, items = session.on(batching_rank), session.on(1 - batching_rank)
        if batching_rank == 0:
            batches.send(move, [0, 1, 2], None)
        items.send(move, [0], 1)
        items.send(move, [1], 1)
        until(lambda: errors)
        answer = items.call(move, [2], 1)
        if batching_rank == 1:
            answer = batches.call(move, [0, 1], None)
        got += answer.get()
    assert not got and "own tag" in session.ending.cause


def make_part(value):
    return functools.partial(oarlock.send, int(value), 1)


def pass_text(part):
    part()


def pass_image(part):
    part()


@pytest.mark.parametrize("bad", [0, 2])
def test_a_skipped_command_whose_missing_input_would_have_sent_shifts_nothing(gate, bad):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        first, loader = session.on(0), session.stream().on(0)
        session.send(gate.wait)
        for step in range(bad + 1):
            first.send(pass_image, loader.call(make_part, "bad" if step == bad else 1))
            first.send(pass_text, loader.call(make_part, 2))
            answer = session.on(1).call(move, [1, 2], None)
        first.send(pass_text, loader.call(make_part, 3))
        gate.open()
        got += answer.get()
    assert not got and "own tag" in session.ending.cause


def test_a_shared_command_does_not_hide_the_loss_of_a_value_from_an_earlier_one(gate):
    def step(number):
        return move([0, 0] if oarlock.rank() else [number], None)

    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.on(0).send(move, [0], 1)
        session.send(step, 0)
        session.on(0).send(move, [1], 1)
        answer = session.call(step, 1)
        session.on(0).send(move, [2], 1)
        gate.open()
        got += answer.get(1)
    assert not got and "own tag" in session.ending.cause


def make_job(value):
    return (oarlock.send(each, 1, tag=7) for each in [int(value)])


def test_a_skipped_builtin_that_would_have_run_its_input_shifts_nothing(gate):
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        first, loader = session.on(0), session.stream().on(0)
        session.send(gate.wait)
        first.send(next, loader.call(make_job, "bad"))
        answer = session.on(1).call(oarlock.recv, 0, tag=7)
        first.send(next, loader.call(make_job, 1))
        gate.open()
        got.append(answer.get())
    assert not got and "own tag" in session.ending.cause
