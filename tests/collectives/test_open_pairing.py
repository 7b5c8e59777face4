"""Ways in which a collective or a message can still meet the wrong counterpart."""

import queue
import threading
from concurrent.futures import Future

import pytest

import oarlock
from tests.collectives.test_counterparts import crosswise, total
from tests.collectives.test_shifts import play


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
