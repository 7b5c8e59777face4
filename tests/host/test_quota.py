"""An agent and its workers follow their container's CPU quota. It is in files that nothing enforces."""

import os
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support.fleet import agent, status_of, until

CORES = len(os.sched_getaffinity(0))


@pytest.fixture
def set_quota(tmp_path, monkeypatch):
    """For the processes that the test starts."""
    (group := tmp_path / "sys/fs/cgroup").mkdir(parents=True)
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text("0::/\n")
    (tmp_path / "sitecustomize.py").write_text(
        "import pathlib, oarlock._os.cpu_limits as limits; limits._ROOT = pathlib.Path(__file__).parent"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    for library in ("OMP", "OPENBLAS", "MKL"):
        monkeypatch.delenv(f"{library}_NUM_THREADS", raising=False)

    def write(cores):
        (group / "next").write_text(f"{int(cores * 100000)} 100000\n")
        (group / "next").rename(group / "cpu.max")

    return write


def cores_of_a_sum():
    assert oarlock.allreduce(np.ones(1)) == oarlock.size()
    return min(current().resources.conditions[0] % (1 << 16), oarlock.size())


def cpu_s_of_waiting():
    oarlock.allreduce(np.ones(1))
    start_s = time.thread_time()
    for _ in range(50):
        if not oarlock.rank():
            time.sleep(0.012)
        oarlock.allreduce(np.ones(1))
    return time.thread_time() - start_s


def test_a_rank_that_waits_does_not_spin_a_short_quota_away(set_quota):
    set_quota(0.5)
    with oarlock.Session(2) as session:
        sleeping_s, waiting_s = session.call(cpu_s_of_waiting).gather()
    assert waiting_s < 2 * sleeping_s + 0.1  # It waited for 0.6 s.


def test_a_running_session_follows_the_quota_up_and_down(set_quota):
    set_quota(1)
    with oarlock.Session(2) as session:
        for cores in (1, min(2, CORES), 1):
            set_quota(cores)
            until(lambda cores=cores: session.call(cores_of_a_sum).gather() == [cores] * 2, 30)


def test_an_agents_default_slots_follow_the_quota_but_a_session_keeps_its_own(set_quota):
    set_quota(1)
    with agent() as process:
        assert status_of(process.host).slots == 1
        set_quota(cores := min(2, CORES))
        until(lambda: status_of(process.host).slots == cores, 30)
        with oarlock.Session(cores, hosts=[process.host]) as session:
            set_quota(1)
            until(lambda: session.call(cores_of_a_sum).get() == 1, 30)
            status = status_of(process.host)
            assert (status.slots, status.free) == (cores, 0)
            with session.restart() as restarted:
                assert restarted.call(cores_of_a_sum).gather() == [1] * cores
        until(lambda: status_of(process.host).slots == 1, 30)


@pytest.mark.parametrize("chosen", [0, 3])
def test_a_new_sessions_threads_follow_the_quota_unless_the_user_chose_them(set_quota, chosen, monkeypatch):
    def threads():
        with oarlock.Session(1, hosts=[process.host]) as session:
            return int(session.call(os.getenv, "OPENBLAS_NUM_THREADS").get())

    if chosen:
        monkeypatch.setenv("OMP_NUM_THREADS", str(chosen))
    set_quota(1)
    with agent("--slots", "1") as process:
        assert threads() == (chosen or 1)
        set_quota(2)
        time.sleep(1)
        assert threads() == (chosen or min(2, CORES))
