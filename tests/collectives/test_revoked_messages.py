"""A failed command never shifts a value onto the wrong `recv`, ends the session, or leaves a peer waiting.

A program is a list of words. s, r and b are a command that sends, receives or does both, and a digit is its
step, which its tag names. ! makes it raise first, and ? afterwards; for b only at the sender (<) or the
receiver (>) if so marked. B is a b in a `step` block. "raise" has the program get the last error, and
"report" waits for `on_error`.
"""

import asyncio
import contextlib
import functools
import os
import random
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.steps import InSteps, see_errors

REFUSED = "refused"
LARGE = 24 * rig.MB


@contextlib.contextmanager
def failing_session(workers, layout="auto", on_error=lambda _: None):
    """It must live to the end, and its unseen errors are no surprise."""
    with rig.open_session(workers, layout, on_error=on_error) as session:
        yield session
        see_errors(session)


def outcome(ref, rank=None):
    try:
        return ref.get(rank, timeout_s=rig.PROMISE_S)
    except oarlock.CommandError as error:
        if isinstance(error.exception, oarlock.MessageRefused):
            assert "recover()" in str(error)
            return REFUSED
        return error.type_name


def stage(word):
    step, sends = int(word[1]), oarlock.rank() == 0
    if "!" in word and (">" if sends else "<") not in word:
        raise ValueError(word)
    value = oarlock.send(step, 1, tag=step + 1) if sends else oarlock.recv(0, tag=step + 1)
    if "?" in word:
        raise ValueError(word)
    return value


def assert_recovers(session, stream=None):
    (stream := stream or session).recover()
    see_errors(session)  # Outside a block, any of them could be half a swap.
    with stream.step():
        stream.on(0).send(stage, "s9")
        answer = stream.on(1).call(stage, "r9")
    assert outcome(answer) == 9


PROGRAMS = {  # What each sound `recv` gets, in order. - is a refusal.
    "s0 r0 s1! r1 s2 r2": "0--",
    "s0! r0 s1 r1": "--",
    "s0 r0 s1! r1 report s2 r2": "0--",
    "r0 s0 r1 s1! r2 s2": "0--",
    "r0 s0 r1 s1! raise r2 s2": "0--",
    "s0 s1! s2 r0 r1 r2": "0--",
    "s0 r0 s1 r1! s2 r2": "0-",
    "s0 r0 s1 r1! raise s2 r2": "0-",
    "r0 s0 r1! s1 r2 s2": "0-",
    "r0 s0 r1! s1 raise r2 s2": "0-",
    "s0 s1 r0 s2! r1 report s3 r2": "01-",
    "s0! report s1 r0": "-",
    "s0 r0 s1! r1 raise s2": "0-",
    "s0 s1 s2 r0 r1! raise r2": "0-",
    "s0 r0 s1? r1 s2 r2": "01-",
    "s0 r0 b1! s2 r2": "0-",
    "s0 r0 s1! " + "b5! " * 300 + "s2 r1": "0-",
    "B0 B1!< B2": "02",
    "B0 B1!< raise B2": "02",
    "B0 B1!> B2": "02",
    "B0 B1!> raise B2": "02",
    "B0 B1! B2": "02",
    "B0!< B1 B2": "12",
    "B0!> B1 B2": "12",
    "B0? B1 B2": "12",
    "B0! B1 B2": "12",
    "B0 s1! B2": "02",
    "B0 r1! B2": "02",
    "s0 r0 B1!< B2": "02",
    # These may run a step apart: the recv of a shared command may be for the value before.
    "s0! B1 B2": "--",
    "s0! B1! B2": "-",
    "B5! s0! B1": "-",
    "s0 r0 s1! B2": "0-",
    "s0 r0! B1": "-",
    # Outside a block any of them may.
    "b0 b1!< b2": "0-",
    "b0 b1!< raise b2": "0-",
    "b0 b1!> raise b2": "0-",
    "b0 b1! b2": "0-",
    "b0!> b1 b2": "--",
    "b0? b1 b2": "--",
    "s0! b1 b2": "--",
    "s0 r0! b1": "-",
}


@pytest.mark.parametrize("program", PROGRAMS, ids=lambda program: program[:40])
def test_a_recv_gets_its_own_steps_value_or_a_refusal(program, gate):
    errors, answers = [], []
    with failing_session(2, on_error=errors.append) as session:
        session.send(gate.wait)  # So that no error comes sooner than the program says.
        failing = None
        for word in program.split():
            if word == "report":
                gate.open()
                until(lambda: errors)
            elif word == "raise":
                gate.open()
                assert outcome(failing) == "ValueError"
            else:
                stream = InSteps(session) if word[0] == "B" else session
                ref = stream.on({"s": [0], "r": [1]}.get(word[0], [0, 1])).call(stage, word)
                if "!" in word or "?" in word:
                    failing = ref
                elif word[0] != "s":
                    answers.append(ref)
        gate.open()
        assert "".join(str(outcome(each, 1)) for each in answers).replace(REFUSED, "-") == PROGRAMS[program]
        assert_recovers(session)


def relay(step, count, size_bytes, bad_rank, bad_at, _input=None):
    """Every rank's part of a step: `count` values go down the chain. It may fail before any call."""
    rank, got, calls = oarlock.rank(), [], iter(range(100))

    def perhaps_fail():
        if (rank, next(calls)) == (bad_rank, bad_at):
            raise ValueError("a bad request")

    for index in range(count):
        perhaps_fail()
        value = oarlock.recv(rank - 1, tag=step) if rank else np.full(size_bytes // 8, 10 * step + index)
        assert value.min() == value.max() == 10 * step + index
        got.append(int(value[0]))
        perhaps_fail()
        if rank + 1 < oarlock.size():
            oarlock.send(value, rank + 1, tag=step)
    perhaps_fail()
    return got


@pytest.mark.parametrize("seed", rig.seeds(3))
@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_random_pipelines_give_no_wrong_value_and_work_after_recover(layout, seed):
    choices, stages, step = random.Random(f"{layout} {seed}"), 2 + seed % 3, 0
    with failing_session(stages, layout) as session:
        streams = [session]
        for turn in range(25):
            if turn == 18:  # From here on, a call that may fail must be in a step.
                see_errors(session)
                streams.append(session.stream())
            stream, is_shared = choices.choice(streams), choices.random() < 0.3 or len(streams) > 1
            steps, refs = [], []
            for _ in range(choices.randint(1, 5)):
                step, count = step + 1, choices.choice([1, 1, 2, 3])
                bad_rank = choices.randrange(stages) if choices.random() < 0.3 else None
                size_bytes = choices.choice([8, 8, 8, 100_000, 5 * rig.MB])
                steps.append((step, count, size_bytes, bad_rank, choices.randint(-1, 2 * count)))
            left = {None: list(steps)} if is_shared else {rank: list(steps) for rank in range(stages)}
            while waiting := [rank for rank in left if left[rank]]:
                plan = left[rank := choices.choice(waiting)].pop(0)
                workers = stream if is_shared else stream.on(rank)
                lacks_input = plan[3] is not None and plan[4] < 0 and rank in (None, plan[3])
                with stream.step() if is_shared else contextlib.nullcontext():
                    inputs = [workers.call(int, "no number")] if lacks_input else []
                    ref = workers.call(relay, *plan, *inputs)
                refs.append((plan, stages - 1 if is_shared else rank, ref))
            if recovers_first := choices.random() < 0.5:
                stream.recover()
            first_bad = min((plan[0] for plan in steps if plan[3] is not None), default=step + 1)
            for (number, count, _, bad_rank, _), rank, ref in refs:
                allowed = [[10 * number + index for index in range(count)]]
                if bad_rank is not None and (is_shared or rank == bad_rank):
                    allowed = ["ValueError"]
                if number >= first_bad and not is_shared:
                    allowed.append(REFUSED)
                assert outcome(ref, rank) in allowed, (number, rank, steps)
            if not recovers_first:
                stream.recover()


def send_large():
    oarlock.send(np.ones(LARGE, np.uint8), 1)


def waits_in(session, rank, what):
    until(lambda: what in session.status()[rank].waiting_in)


@pytest.mark.parametrize("has_link", [False, True])
def test_a_failure_tells_a_chain_of_waiting_receives(layout, has_link):
    with failing_session(4, layout) as session:
        stream = session.stream()
        if has_link:
            stream.call(relay, 0, 1, 8, None, 0).gather()
        with stream.step():
            later = [stream.on(rank).call(relay, 1, 1, 8, None, 0) for rank in (3, 2, 1)]
            stream.on(0).send(int, "no number")
        assert list(map(outcome, later)) == [REFUSED] * 3
        assert_recovers(session, stream)


def test_a_failure_or_recover_frees_a_sender_whose_large_value_is_half_sent(layout):
    with failing_session(2, layout) as session:
        for free in (lambda: session.on(1).send(int, "no number"), session.recover):
            sent = [session.on(0).call(send_large) for _ in range(2)]
            waits_in(session, 0, "send")
            free()
            assert list(map(outcome, sent)) == [None, None]
            assert_recovers(session)


def test_recover_fails_a_recv_whose_send_was_never_issued(layout):
    with failing_session(2, layout) as session:
        for _ in range(2):  # Without a link, and then with one.
            waiting = session.on(1).call(oarlock.recv, 0)
            assert_recovers(session)
            assert outcome(waiting) == REFUSED


@pytest.mark.parametrize("bad_rank", [0, 1])
def test_a_recv_in_a_shared_command_that_sends_nothing_is_refused(bad_rank):
    with failing_session(2) as session:
        session.on(bad_rank).send(int, "no number")
        session.send(lambda: oarlock.rank() or oarlock.send(0, 1))
        assert outcome(session.call(lambda: oarlock.rank() and oarlock.recv(0))) == REFUSED


def tick(number, bad_rank=None, bad_tick=None):
    if (oarlock.rank(), number) == (bad_rank, bad_tick):
        raise ValueError("a bad request")
    return (
        (number and oarlock.recv(0, tag=number))
        if oarlock.rank()
        else oarlock.send(number, 1, tag=number + 1)
    )


@pytest.mark.parametrize("ranks", [[0], [1], [0, 1]])
def test_an_unrelated_error_does_not_shift_stages_that_then_start_a_step_apart(ranks):
    with failing_session(2) as session:
        session.on(ranks).send(int, "no number")
        refs = [session.call(tick, number) for number in range(3)]
        assert [outcome(each, 1) for each in refs[1:]] == [REFUSED] * 2


@pytest.mark.parametrize(("bad_rank", "bad_tick"), [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2)])
def test_stages_that_run_a_step_apart_in_shared_commands_are_not_shifted(bad_rank, bad_tick):
    with failing_session(2) as session:
        refs = [session.call(tick, number, bad_rank, bad_tick) for number in range(bad_tick + 3)]
        assert [outcome(each, 1) for each in refs[-2:]] == [REFUSED] * 2


@pytest.mark.parametrize("is_seen", [False, True])
def test_a_sender_that_fails_in_its_head_start_shifts_no_stage_that_was_level(is_seen):
    with failing_session(2) as session:
        session.send(stage, "b0")
        head_start = session.call(tick, 0, 0, 0)
        assert not is_seen or outcome(head_start) == "ValueError"
        assert outcome(session.call(tick, 1), 1) == REFUSED


def test_a_receiver_that_fails_during_its_senders_head_start_is_not_shifted():
    with oarlock.Session(2) as session:
        answers = [outcome(session.call(tick, number, 1, 0), 1) for number in range(2)]
    assert answers == ["ValueError", REFUSED]


def led_stage(text, shares_refusals):
    """Ranks 0 and 1 are the first stage, and 2 and 3 the second. Only their leaders have a link."""
    rank, value = oarlock.rank(), None
    group = oarlock.group([rank & 2, rank | 1])
    if rank < 2:
        value = group.allreduce(np.array([int(text)]))
    try:
        if rank == 0:
            oarlock.send(value, 2)
        elif rank == 2:
            value = oarlock.recv(0)
    except oarlock.MessageRefused as refusal:
        if not shares_refusals:
            raise
        value = refusal
    if rank >= 2 and isinstance(value := group.broadcast_object(value), Exception):
        raise value
    return rank >= 2 and int(value[0])


SKIPS = pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="a leader skips a broadcast")


@pytest.mark.parametrize("shares_refusals", [True, pytest.param(False, marks=SKIPS)])
def test_stages_whose_leaders_alone_send_outlive_a_bad_request(shares_refusals):
    def step(text):
        with session.step():
            session.on([0, 1]).send(led_stage, text, shares_refusals)
            return session.on([2, 3]).call(led_stage, text, shares_refusals)

    with failing_session(4) as session:
        assert list(map(outcome, [step(text) for text in "1x34"])) == [2, *[REFUSED] * 3]
        session.recover()
        assert outcome(step("5")) == 10


def on_a_thread(send):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(send).result()


def through_asyncio(send):
    asyncio.run(asyncio.to_thread(send))


@pytest.mark.parametrize("run", [on_a_thread, through_asyncio])
def test_a_send_through_a_thread_is_refused_too(run):
    with failing_session(2) as session:
        session.on(0).send(int, "no number")
        assert outcome(session.on(0).call(run, functools.partial(oarlock.send, 1, 1))) == REFUSED


class Unloadable:
    def __reduce__(self):
        return int, ("no number",)


def test_a_stage_that_is_never_called_shifts_nothing():
    with failing_session(2) as session:
        first, other = session.on(0), InSteps(session.stream())
        for arguments in [(other.on(0).call(int, "no number"), 1), (Unloadable(), 1), ()]:
            with session.step():
                skipped = first.call(oarlock.send, *arguments)
                answer = session.on(1).call(oarlock.recv, 0)
                first.send(oarlock.send, 2, 1)
            assert outcome(answer) == REFUSED and outcome(skipped).endswith("Error")
            assert_recovers(session)


def test_a_failure_revokes_only_its_own_workers_messages_on_its_own_stream():
    with failing_session(3) as session:
        assert outcome(session.on(2).call(int, "no number")) == "ValueError"
        assert outcome(session.stream().call(int, "no number")) == "ValueError"
        session.on(0).send(stage, "s1")
        assert outcome(session.on(1).call(stage, "r1")) == 1


@pytest.mark.parametrize("recovers", [False, True])
def test_a_recv_that_a_failed_commands_thread_is_left_in_takes_no_later_value(recovers):
    def receive(state):
        with contextlib.suppress(oarlock.MessageRefused):
            state.got = oarlock.recv(0)

    def fail(state):
        (thread := threading.Thread(target=receive, args=[state], daemon=True)).start()
        until(lambda: current().health.wait_of(thread.ident))
        raise ValueError("a bad request")

    with failing_session(2) as session:
        state = session.on(1).call(types.SimpleNamespace, got=None)
        session.send(stage, "b0")
        assert outcome(session.on(1).call(fail, state)) == "ValueError"
        if recovers:
            session.recover()
        assert (outcome(InSteps(session).call(stage, "b1"), 1), state.get().got) == (1, None)


def descriptors():
    return len(os.listdir("/proc/self/fd"))


def test_workers_that_never_send_make_no_links_for_a_failure_or_recover():
    with failing_session(4, "hosts") as session:
        session.recover()
        before = session.call(descriptors).gather(), session.store.num_keys()
        assert outcome(session.call(int, "no number")) == "ValueError"
        session.recover()
        assert (session.call(descriptors).gather(), session.store.num_keys()) == before
