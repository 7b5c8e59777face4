"""Ways in which a collective or a message can still meet the wrong counterpart."""

import contextlib

import pytest

import oarlock
from tests.collectives.test_counterparts import crosswise_in_a_home_made_pool, total
from tests.collectives.test_hidden_sends import (
    SENDS_FIRST,
    count_and_fail,
    in_a_context,
    taken_out,
    wrong_answers,
)
from tests.collectives.test_shifts import first_value_after, is_refused, move, play, send_parts


@pytest.mark.xfail(strict=True, reason="nothing shows which stream a job in a program's own pool is for")
def test_a_home_made_pool_that_two_streams_share_never_pairs_their_sums():
    with oarlock.Session(2) as session:
        try:
            sums = crosswise_in_a_home_made_pool(session, total)
        except oarlock.OarlockError:
            return
        assert sums == [[2, 2], [200, 200]]


@pytest.mark.xfail(strict=True, reason="its commands are the same as those of a program that tries again")
def test_a_recv_that_was_left_waiting_after_an_error_never_takes_the_next_steps_value(gate):
    got, _ = play("s0 r0 s1! r1 raise s2", gate)
    assert got.get(1) != 2


@pytest.mark.xfail(strict=True, reason="its commands are the same as those of a program that tries again")
def test_a_value_that_was_left_behind_after_an_error_never_reaches_the_next_steps_recv(gate):
    got, _ = play("s0 s1 s2 r0 r1! raise r2", gate)
    assert got.get(2) != 1


@pytest.mark.xfail(strict=True, reason="it looks like a command that failed after its last send")
def test_a_batch_that_is_the_largest_so_far_and_fails_at_the_usual_size_shifts_nothing(gate):
    assert is_refused([[1], [2, 0], [4]], gate)


@pytest.mark.xfail(strict=True, reason="each has a twin, with the same commands, that does shift")
@pytest.mark.parametrize("program", ["s0 r0? s1 r1", "r0 s0 r1! s1 raise r1"])
def test_a_failure_that_shifts_nothing_ends_no_pipeline(program, gate):
    got, ending = play(program, gate)
    assert (got.get(1), ending) == (1, None)


@pytest.mark.xfail(strict=True, reason="it looks like an error of a command that never sends")
def test_a_first_send_that_is_hidden_and_fails_does_not_shift_another_functions(gate):
    assert wrong_answers(gate, SENDS_FIRST, [taken_out, in_a_context, in_a_context], (0, 0)) == {}


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="it may be the tag of all values")
@pytest.mark.parametrize("how", ["stage", "pickled", "tag 0"])
def test_a_links_first_tag_settles_a_failure_whose_error_is_unread(gate, how):
    def fail(first):
        if how == "stage":
            first.send(send_parts, [0], 0, None)
        elif how == "tag 0":
            first.send(abs, first.call(int, "no number"))
        else:
            first.send(sum, [first.call(int, "no number")])

    assert first_value_after(fail, gate, tag=int(how != "tag 0")) == "value"


@pytest.mark.xfail(
    strict=True, raises=oarlock.CollectiveMismatch, reason="it may have had a hidden way to send"
)
def test_an_error_of_a_command_with_state_ends_no_pipeline_that_runs_ahead(gate):
    with contextlib.suppress(oarlock.CommandError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.on(0).send(oarlock.send, 0, 1)
        session.on(0).send(count_and_fail, "unrelated")
        session.on(0).send(oarlock.send, 1, 1)
        answers = [session.on(1).call(oarlock.recv, 0) for _ in range(2)]
        gate.open()
        assert answers[1].get() == 1


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="it may have had a value to send")
def test_an_earlier_batch_does_not_count_against_ends_that_share_their_commands(gate):
    with contextlib.suppress(oarlock.CommandError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.on(0).send(move, [0, 1], None)
        for item in range(2):
            session.on(1).send(move, [item], None)
        session.send(move, [2], None)
        session.on(0).send(move, [3], 3)
        answer = session.call(move, [4], None)
        gate.open()
        got = answer.get(1)
    assert got == [4]
