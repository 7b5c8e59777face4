"""A retired session's workers may still be exiting when the program needs it gone."""

import contextlib
import threading
import time

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import check_serves, state_of
from tests.support.processes import Process, until

pytestmark = pytest.mark.usefixtures("patient_placement")


def save_after_the_end(folder, seconds):
    """It saves that long after it has been told to go on."""

    def save():
        while not (folder / "go").exists():
            time.sleep(0.05)
        time.sleep(seconds)
        (folder / "saved").touch()

    threading.Thread(target=save, daemon=False).start()


def retire_while_saving(supervisor, folder, seconds):
    state_of(supervisor)[0].call(save_after_the_end, folder, seconds).get()
    pid = state_of(supervisor)[0].members[0].pid
    supervisor.replace()
    until(lambda: supervisor._roster.retiring[0].session.ending, 60)
    (folder / "go").touch()
    return Process(pid)


def supervised(**options):
    return oarlock.Supervisor(lambda session: (session,), 1, retire_timeout_s=600, **options)


@pytest.mark.parametrize("ending", ["supervisor.close()", "pass"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_the_programs_end_waits_for_a_retired_worker_and_fails_if_that_is_lost(ending, is_killed, tmp_path):
    source = f"""
        import pathlib, sys, threading
        from tests.fleet.test_retired_exits import retire_while_saving, supervised
        supervisor = supervised()
        worker = retire_while_saving(supervisor, pathlib.Path(sys.argv[1]), {600 if is_killed else 3})
        if {is_killed}:
            (timer := threading.Timer(3, worker.kill)).daemon = True
            timer.start()
        {ending}
    """
    with rig.python(source, tmp_path) as program:
        status, _, errors = program.finish()
    assert (status, "was killed before" in errors) == (is_killed, is_killed), errors
    assert (tmp_path / "saved").exists() != is_killed


def test_ctrl_c_does_not_wait_for_a_retired_worker(tmp_path):
    with contextlib.suppress(KeyboardInterrupt), supervised() as supervisor:
        retire_while_saving(supervisor, tmp_path, 60)
        raise KeyboardInterrupt
    assert not (tmp_path / "saved").exists()


@pytest.mark.long
def test_an_outage_does_not_wait_long_for_a_retired_workers_thread(tmp_path):
    failures = []
    options = {"placement_timeout_s": 0.5, "patience_s": 60, "on_failure": failures.append}
    with rig.fleet_of(1) as first, contextlib.ExitStack() as second:
        with supervised(hosts=first + second.enter_context(rig.fleet_of(1)), **options) as supervisor:
            retire_while_saving(supervisor, tmp_path, 600)
            (lost,) = state_of(supervisor)
            second.close()
            until(lambda: lost.ending, 30)
            with supervisor.use() as (session,):
                check_serves(session)
        assert any("was killed before it had exited" in str(each) for each in failures)
