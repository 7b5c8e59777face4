"""Workers get their time to exit, and no fault or slow link meanwhile hangs a close or loses output."""

import atexit
import math
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import host_paused
from tests.support.processes import Process, until
from tests.support.proxy import proxied_session


def open_log(folder):
    atexit.register(time.sleep, 0.1)
    (log := (folder / str(oarlock.rank())).open("w")).write("served")
    return log


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_supervisors_restart_lets_idle_survivors_flush_their_files(layout, tmp_path):
    def set_up(session):
        return session, None if list(tmp_path.iterdir()) else session.call(open_log, tmp_path)

    with rig.settings_for(3, layout) as settings, oarlock.Supervisor(set_up, 3, **settings) as supervisor:
        session, _log = supervisor.current()
        Process(session.members[1].pid).kill()
        until(lambda: supervisor.current()[0] is not session)
    assert [(tmp_path / rank).read_text() for rank in "02"] == ["served"] * 2


def exit_slowly(folder, seconds):
    atexit.register(time.sleep, seconds)
    atexit.register((folder / "exiting").touch)


@pytest.mark.long
def test_a_close_without_a_limit_notices_a_silent_host(tmp_path):
    with ThreadPoolExecutor(1) as pool, oarlock.local_fleet(2, 1) as fleet:
        session = oarlock.Session(2, hosts=fleet.hosts)
        session.on(1).send(exit_slowly, tmp_path, 5)
        closing = pool.submit(session.close, math.inf)
        until((tmp_path / "exiting").exists)
        with (
            host_paused(fleet.pids[1]),
            pytest.raises(oarlock.SessionClosed, match=r"rank 1.*host fell silent"),
        ):
            closing.result(20)


@pytest.mark.long
def test_a_close_without_a_limit_notices_a_frozen_worker():
    with ThreadPoolExecutor(1) as pool:
        session = oarlock.Session(2)
        worker = Process(session.members[1].pid)
        session.on(1).send(lambda: atexit.register(os.kill, os.getpid(), signal.SIGSTOP))
        try:
            with pytest.raises(oarlock.SessionClosed, match=r"rank 1.*frozen"):
                pool.submit(session.close, math.inf).result(20)
        finally:
            worker.kill()


@pytest.mark.long
def test_a_close_without_a_limit_outlasts_a_pause_and_a_quiet_exit(tmp_path):
    with ThreadPoolExecutor(1) as pool, oarlock.local_fleet(1, 1) as fleet:
        session = oarlock.Session(1, hosts=fleet.hosts)
        session.send(exit_slowly, tmp_path, 13)
        closing = pool.submit(session.close, math.inf)
        until((tmp_path / "exiting").exists)
        with host_paused(fleet.pids[0]):
            time.sleep(3)
        closing.result(60)


@pytest.mark.long
def test_a_close_waits_for_output_that_is_crossing_a_slow_link(capfd):
    with proxied_session() as (session, proxy):
        proxy.crawl(20, 100_000)
        session.on(2).call(lambda: print(("x" * 99 + "\n") * 100_000, end="")).get()
    assert capfd.readouterr().out.count("\n") == 100_000
