"""Ways in which a collective or a message can still meet the wrong counterpart."""

import pytest

import oarlock
from tests.collectives.test_counterparts import crosswise_in_a_home_made_pool, total
from tests.collectives.test_shifts import is_refused, play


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


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="it may be the tag of all values")
def test_a_links_first_tag_settles_a_failure_whose_error_is_unread(gate):
    with oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        first = session.on(0)
        first.send(abs, first.call(int, "no number"))
        first.send(oarlock.send, "value", 1, tag=1)
        answer = session.on(1).call(oarlock.recv, 0, tag=1)
        gate.open()
        assert answer.get() == "value"
        with pytest.raises(oarlock.CommandError):
            session.sync()
