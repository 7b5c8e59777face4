"""Faults that are still reported late, or where there is none."""

import pytest

from tests.health.test_hidden_links import a_sum, expect_a_link_error_in_time, message
from tests.health.test_simulation import PROMISE_S, each_seed
from tests.support import sessions as rig


@pytest.mark.xfail(strict=True, reason="no poll can speak for the first hold, or for the latest")
def test_repeated_holds_of_the_gil_do_not_delay_a_silent_links_error():
    for seed, world in each_seed(20):
        world.ask("controller", 0)
        world.run(began := world.chance.uniform(1, 3))
        world.halt(("requests", "controller"), began)
        for turn in range(40):
            world.halt("gil", began + 1.25 * turn, 1)
        world.run(began + PROMISE_S)
        assert all(worker.cause for worker in world.workers), seed


CROWDED = """
    import contextlib, os, subprocess, time, oarlock

    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with oarlock.Session(64, transport="tcp") as session, contextlib.ExitStack() as stack:
        for _ in range(24):
            spin = ["timeout", "30", "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(spin, start_new_session=True)).terminate)
        with contextlib.suppress(TimeoutError, oarlock.SessionEnded):
            session.call(lambda: [oarlock.allreduce(1) for _ in range(10)]).get(timeout_s=25)
        ending = session.ending
        stack.close()
        print(ending)
"""


@pytest.mark.alone
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a process that gets no core looks frozen")
def test_a_session_outlasts_a_crowd_on_its_core():
    """Where Linux shares a core among POSIX sessions, all of this one's processes get a 25th of it."""
    with rig.python(CROWDED, start_new_session=True) as program:
        ending = program.line(180)
        program.finish()
    assert ending == "None"


@pytest.mark.long
@pytest.mark.xfail(strict=False, reason="each hold delays the reading of what came before the silence")
@pytest.mark.parametrize("size_bytes", [20_000, 32 * rig.MB])
@pytest.mark.parametrize("exchange", [message, a_sum])
def test_a_readers_holds_that_race_with_a_silence_do_not_delay_its_error(exchange, size_bytes):
    expect_a_link_error_in_time(exchange, size_bytes, holder=2)
