"""A command that raises before its `send` or `recv` never shifts values onto the wrong `recv`.

A program is a list of words. s, r and b are a command that sends, receives or does both, and a digit is its
step. ! makes it raise first, and ? afterwards; for b only at the sender (<) or the receiver (>) if so marked.
"raise" has the program get the last error, and "report" waits until `on_error` has it.
"""

import contextlib

import pytest

import oarlock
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
