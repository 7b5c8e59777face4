"""Slots and processes last for as long as their owner wants them, and no longer."""

import contextlib
import multiprocessing
import os
import resource
import signal
import subprocess

import pytest

import oarlock
from tests.host.test_worker_exit import end_over_children
from tests.support import sessions as rig
from tests.support.fleet import leased
from tests.support.processes import Process, part_of, survivors, until


def start_unmarked_child():
    def unmark():
        resource.setrlimit(10, (100, 100))  # As `ulimit -x 100` does.

    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    return subprocess.Popen(["sleep", "600"], start_new_session=True, preexec_fn=unmark, **quiet).pid


@pytest.mark.parametrize("ending", ["close", "restart"])
def test_a_child_that_has_left_its_group_and_lost_its_mark_is_killed(ending):
    with oarlock.Session(1) as session:
        child = Process(session.call(start_unmarked_child).get())
        try:
            with end_over_children(session, ending):
                assert survivors(lambda: [child], rig.PROMISE_S) == []
        finally:
            child.kill()


def after_this_worker(command):
    return os.system(f"(while kill -0 {os.getpid()} 2> /dev/null; do sleep 0.1; done; {command}) &")


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_close_waits_for_a_writer_that_a_worker_has_started(layout, tmp_path):
    """Its shell hands the work to another, and exits."""
    with rig.open_session(2, layout) as session:
        session.send(after_this_worker, f"sleep 1; (sleep 1; touch {tmp_path}/$RANK) & exit")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0", "1"]


@pytest.mark.parametrize("timeout", [(), (0,), (2,)], ids=str)
def test_a_close_that_kills_a_writer_raises(timeout, tmp_path):
    session = oarlock.Session(1)
    session.call(after_this_worker, f"sleep 60; touch {tmp_path}/late").get()
    with pytest.raises(oarlock.SessionClosed, match=r"left running .* was killed: .*sh"):
        session.close(*timeout)
    session.close()


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_the_helpers_of_multiprocessing_fail_no_close(method):
    def start():
        os.pool = multiprocessing.get_context(method).Pool(1)
        return os.pool.apply(abs, [-1])

    with oarlock.Session(2) as session:
        assert session.call(start).get() == 1


def test_the_template_kills_a_child_that_has_lost_its_mark_when_agent_and_relay_are_killed():
    def start():
        return subprocess.Popen(["sleep", "600"], preexec_fn=forget).pid

    def forget():
        resource.setrlimit(10, (100, 100))  # As `ulimit -x 100` does.

    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(1) as session:
        child, guards = Process(session.call(start).get()), [part_of(session, k) for k in ("agent", "relay")]
        try:
            for action in (Process.pause, Process.kill):
                for guard in guards:
                    action(guard)
            assert survivors(lambda: [child], rig.PROMISE_S) == []
        finally:
            child.kill()


@pytest.mark.long
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_controller_that_is_lost_during_a_long_close_frees_its_slots(number, tmp_path):
    source = """
        import atexit, pathlib, sys, time, oarlock

        def exit_slowly(path):
            atexit.register(lambda: path.touch() or time.sleep(600))

        session = oarlock.Session(1, hosts=sys.argv[2:])
        session.call(exit_slowly, pathlib.Path(sys.argv[1])).get()
        session.close(timeout_s=600)
    """
    with rig.fleet_of(1) as hosts, rig.python(source, tmp_path / "exiting", *hosts) as program:
        until((tmp_path / "exiting").exists)
        program.process.send_signal(number)
        until(lambda: leased(hosts) == [0], 2 * rig.PROMISE_S)


def test_a_forked_child_that_leaves_the_block_spares_its_parents_fleet():
    source = """
        import os, sys, warnings, oarlock
        warnings.simplefilter("ignore", DeprecationWarning)
        with oarlock.local_fleet(1, 1) as fleet:
            if not os.fork():
                sys.exit()
            os.wait()
            with oarlock.Session(1, hosts=fleet.hosts) as session:
                print(session.call(oarlock.size).get())
    """
    assert rig.run(source) == "1\n"


@pytest.mark.long
def test_a_held_gil_does_not_cut_short_the_time_that_close_gave():
    source = """
        import atexit, ctypes, threading, time, oarlock
        session = oarlock.Session(1)
        session.call(lambda: atexit.register(time.sleep, 16) and None).get()
        threading.Timer(1, ctypes.PyDLL(None).sleep, [13]).start()
        session.close(60)
    """
    with rig.python(source) as program:
        assert program.finish()[0] == 0
