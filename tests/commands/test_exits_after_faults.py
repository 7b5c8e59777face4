"""Workers get their time to exit, and no fault or slow link meanwhile hangs a close or loses output."""

import atexit
import contextlib
import ctypes
import math
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.host.test_containers import network
from tests.host.test_environments import permitted
from tests.support import sessions as rig
from tests.support.fleet import host_paused, state_of
from tests.support.processes import Process, part_of, until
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
        session, _log = state_of(supervisor)
        Process(session.members[1].pid).kill()
        until(lambda: state_of(supervisor)[0] is not session)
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


def sleep_on_every_thread():
    """So the worker looks as it does in a frozen cgroup, which a test may have no right to make."""
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGUSR2, libc.pause)
    (heartbeat,) = (each for each in threading.enumerate() if each.name == "oarlock-heartbeat")
    signal.pthread_kill(heartbeat.ident, signal.SIGUSR2)
    time.sleep(600)


@pytest.mark.long
def test_a_close_without_a_limit_notices_a_frozen_worker_that_is_not_stopped():
    with ThreadPoolExecutor(1) as pool:
        session = oarlock.Session(2)
        worker = Process(session.members[1].pid)
        session.on(1).send(lambda: atexit.register(sleep_on_every_thread))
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


def logs_in(folder):
    return {path.name: path.read_text() for path in folder.iterdir()}


def end_by(how, session):
    (session.restart() if how == "restart" else session).close()


@pytest.mark.parametrize("how", ["close", "restart"])
def test_workers_that_lose_their_relay_still_have_their_second(how, tmp_path):
    with oarlock.Session(2) as session:
        _log = session.call(open_log, tmp_path)
        session.sync()
        part_of(session, "relay").kill()
        until(lambda: session.ending)
        end_by(how, session)
        assert logs_in(tmp_path) == {"0": "served", "1": "served"}


def test_so_have_those_whose_relay_is_frozen_when_nothing_else_can_tell_them(tmp_path):
    with rig.open_session(2, (1, 1)) as session:
        _log = session.call(open_log, tmp_path)
        session.sync()
        store = part_of(session, "store")
        part_of(session, "relay", 1).pause()
        store.kill()
        until(lambda: session.ending)
        session.restart().close()
        assert logs_in(tmp_path) == {"0": "served", "1": "served"}


def test_a_restart_lets_a_stuck_worker_flush_its_files(tmp_path):
    with oarlock.Session(2, stall_timeout_s=1) as session:
        _log = session.call(open_log, tmp_path)
        session.sync()
        with pytest.raises(oarlock.WorkerStuck):
            session.call(lambda: time.sleep(600) if oarlock.rank() else oarlock.barrier()).get()
        session.restart().close()
        assert logs_in(tmp_path) == {"0": "served", "1": "served"}


def test_a_restart_gives_workers_their_second_though_they_know_of_no_fault(tmp_path):
    """As when only the controller's end of its connection to the store is reset."""
    with rig.open_session(2, (1, 1)) as session:
        _log = session.call(open_log, tmp_path)
        session.sync()
        session._generation.health.end = lambda _: None
        session._generation.end(session._spec.store_lost("has died or been disconnected"))
        session.restart().close()
        assert logs_in(tmp_path) == {"0": "served", "1": "served"}


def test_a_restart_of_a_healthy_session_waits_for_no_exit_handler(tmp_path):
    """One that had only a second could tear its checkpoint. The pauses keep it from racing with the kill."""
    (checkpoint := tmp_path / "checkpoint").write_text("good")
    with oarlock.Session(1) as session:
        session.call(lambda: bool(atexit.register(checkpoint.write_text, ""))).get()
        for kind in ("relay", "worker"):
            part_of(session, kind).pause()
        session.restart().close()
    assert checkpoint.read_text() == "good"


@pytest.mark.parametrize("slow", ["thread", "handler"])
def test_a_long_close_that_is_cut_short_still_lets_files_be_flushed(slow, tmp_path):
    def linger():
        def wait():
            with contextlib.suppress(oarlock.SessionClosed):
                oarlock.store().wait(["never"], 600)
            (tmp_path / "exiting").touch()
            time.sleep(600)

        threading.Thread(target=wait).start() if slow == "thread" else atexit.register(wait)

    with ThreadPoolExecutor(1) as pool:
        session = oarlock.Session(1)
        _log = session.call(open_log, tmp_path)
        session.send(linger)
        closing = pool.submit(session.close, 600)
        until((tmp_path / "exiting").exists)
        session.restart().close()
        assert isinstance(closing.exception(60), oarlock.SessionClosed)
    assert (tmp_path / "0").read_text() == "served"


def test_a_host_that_hears_of_a_close_late_has_its_time_to_exit(tmp_path):
    """Packets for the second host go to a wrong hardware address for a while."""
    source = """
        import atexit, os, subprocess, sys, threading, time, oarlock, tests.support.sessions as rig
        def ip(words, *under):
            subprocess.run([*under, "ip", *words.split()], check=True)
        def save_slowly(folder):
            atexit.register(lambda: (time.sleep(2), os.mkdir(folder)))
        agent = [sys.executable, "-m", "oarlock", "agent", "--slots", 1]
        with rig.Program(*agent) as near, rig.Program("unshare", "-n", *agent) as far:
            near.line(), far.line()
            ip(f"link add near type veth peer name far netns {far.pid}")
            for name, last, under in ("near", 1, []), ("far", 2, ["nsenter", "-t", str(far.pid), "-n"]):
                ip(f"address add 10.1.0.{last}/24 dev {name}", *under)
                ip(f"link set {name} up", *under)
                ip("link set lo up", *under)
            with oarlock.Session(2, hosts=["10.1.0.1:7420", "10.1.0.2:7420"]) as session:
                assert session.members[1].host == "10.1.0.2:7420"
                session.on(1).call(save_slowly, sys.argv[1]).get()
                ip("neighbour replace 10.1.0.2 dev near lladdr 02:00:00:00:00:01")
                threading.Timer(1.2, ip, ["neighbour del 10.1.0.2 dev near"]).start()
                session.close(60)
    """
    permitted(*(private := network()), "sh", "-c", "ip link add type veth && nsenter --version", "sh")
    rig.run(source, tmp_path / "saved", under=private, env=rig.environment(OARLOCK_PLAINTEXT="1"))
    assert (tmp_path / "saved").exists()


@pytest.mark.long
def test_a_close_that_gives_up_on_a_command_still_waits_for_output_on_a_slow_link(capfd):
    with proxied_session() as (session, proxy):
        proxy.crawl(12, 100_000)
        session.on(2).call(lambda: print(("x" * 99 + "\n") * 20_000, end="")).get()
        session.on(0).send(time.sleep, 600)
        with pytest.raises(oarlock.SessionClosed, match="unfinished commands"):
            session.close()
    assert capfd.readouterr().out.count("\n") == 20_000
