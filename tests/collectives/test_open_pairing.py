"""Ways in which a collective or a message can still meet the wrong counterpart."""

import contextlib
import queue
import threading
from concurrent.futures import Future

import pytest

import oarlock
from tests.collectives.test_counterparts import crosswise, total
from tests.collectives.test_shifts import play
from tests.support.processes import until


@pytest.mark.xfail(strict=True, reason="nothing shows which stream a job in a program's own pool is for")
def test_a_home_made_pool_that_two_streams_share_never_pairs_their_sums():
    def make_pool():
        def serve():
            for x, future in iter(jobs.get, None):
                future.set_result(total(x))

        jobs = queue.SimpleQueue()
        threading.Thread(target=serve, daemon=True).start()
        return jobs

    def step(jobs, x):
        jobs.put((x, future := Future()))
        return future.result()

    with oarlock.Session(2) as session:
        pool = session.call(make_pool)
        try:
            sums = crosswise(session, step, pool)
        except oarlock.OarlockError:
            return
        assert sums == [[2, 2], [200, 200]]


@pytest.mark.xfail(strict=True, reason="its commands are the same as those of a program that tries again")
def test_a_recv_that_was_left_waiting_after_an_error_never_takes_the_next_steps_value(gate):
    got, _ = play("s0 r0 s1! r1 raise s2", gate)
    assert got.get(1) != 2


@pytest.mark.xfail(
    strict=True, reason="the first value of a pipeline that lags looks like one that is in step"
)
def test_a_failure_in_a_lagging_pipelines_first_step_shifts_nothing(gate):
    got, _ = play("s0! b1", gate)  # In b1 the first stage sends step 1, and the second expects step 0.
    assert got.get(1) != 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the value that was left came after the failure"
)
def test_a_receiver_that_fails_in_a_loop_which_issues_recv_first_shifts_nothing(gate):
    got, _ = play("r0 s0 r1! s1 raise r2 s2", gate)
    assert got.get(2) != 1


def send_parts(parts, tag):
    for part in parts:
        if not part:
            raise ValueError("a bad part")
        oarlock.send(part, 1, tag=tag)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that failure is not held against later values")
@pytest.mark.parametrize(
    ("batches", "tag"), [([[1, 0], [3, 4]], 0), ([[0], [2]], 7)], ids=["in mid-batch", "with one tag for all"]
)
def test_no_failed_send_shifts_the_next_batch(gate, batches, tag):
    """A part of 0 cannot be sent, so its `recv` must get no other."""
    got = []
    with contextlib.suppress(oarlock.OarlockError), oarlock.Session(2, on_error=lambda _: None) as session:
        session.send(gate.wait)
        session.on(0).send(send_parts, batches[0], tag)
        answers = [session.on(1).call(oarlock.recv, 0, tag=tag) for _ in batches[0]]
        session.on(0).send(send_parts, batches[1], tag)
        gate.open()
        got.append(answers[-1].get())
    assert not got


@pytest.mark.xfail(
    strict=True, raises=oarlock.CollectiveMismatch, reason="any failed command may have been a stage"
)
def test_a_reported_error_of_a_command_that_never_sends_ends_no_pipeline():
    errors = []
    with oarlock.Session(2, on_error=errors.append) as session:
        for step in range(3):
            if step == 2:
                session.on(0).send(int, "no number")
                until(lambda: errors)
            answer = session.on(1).call(oarlock.recv, 0)
            session.on(0).send(oarlock.send, step, 1)
            assert answer.get() == step
        with contextlib.suppress(oarlock.CommandError):
            session.sync()
