"""Workers that share cores agree on their leaders as the cores change, and fail as any workers do."""

import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._os.cpu_limits import usable_cores
from tests.support import sessions as rig
from tests.support import work

CORES = sorted(os.sched_getaffinity(0))
SIZES = [1, 3000, 70_000, 700_000]


@pytest.fixture(autouse=True)
def undivided_cores(monkeypatch):
    """Other tests' sessions would make the agents change these ones' affinities."""
    monkeypatch.setenv("OARLOCK_CORES", "shared")


def agree_on(count):
    """Sums until all plan for that many cores."""
    while current().resources.conditions[0] % (1 << 16) != count:
        oarlock.barrier()


def digests():
    """Of sums among all, and among every second rank."""
    rank, groups = oarlock.rank(), [oarlock, oarlock.group(range(oarlock.rank() % 2, oarlock.size(), 2))]
    rows = [np.random.default_rng([rank, size]).standard_normal(size, "f4").astype("f2") for size in SIZES]
    return [work.digest(group.allreduce(row)) for group in groups for row in rows]


def sum_while_cores_change(turns):
    """Each worker changes its own cores at its own moments. Returns the different results that it got."""
    random, results = np.random.default_rng(oarlock.rank()), set()
    for _ in range(turns):
        if random.random() < 0.3:
            os.sched_setaffinity(0, CORES[: random.integers(1, 9)])
        results.add(tuple(digests()))
    return results


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_sum_has_the_same_bits_whatever_the_cores(layout):
    with rig.open_session(7, layout) as session:
        before = session.call(digests).gather()
        for cores in CORES[:1], CORES[:2], CORES[:3]:
            session.send(os.sched_setaffinity, 0, cores)
            session.send(agree_on, min(len(cores), usable_cores()))
            assert session.call(digests).gather() == before
        assert session.call(sum_while_cores_change, 10).gather() == [{tuple(each)} for each in before]


def test_what_a_member_of_a_team_starts_may_use_all_of_its_cores():
    def start_child():
        digests()
        show = "import os; print(sorted(os.sched_getaffinity(0)))"
        return subprocess.check_output([sys.executable, "-S", "-c", show], text=True).strip()

    with oarlock.Session(5) as session:
        session.send(os.sched_setaffinity, 0, CORES[:2])
        session.send(agree_on, min(2, usable_cores()))
        assert session.call(start_child).gather() == [str(CORES[:2])] * 5


@pytest.mark.long
@pytest.mark.parametrize("victim", [0, 3], ids=["leader", "follower"])
@pytest.mark.parametrize(
    ("fault", "kind"),
    [
        (lambda: os.kill(os.getpid(), signal.SIGKILL), oarlock.WorkerLost),
        (lambda: os.kill(os.getpid(), signal.SIGSTOP), oarlock.WorkerFrozen),
        (lambda: time.sleep(600), oarlock.WorkerStuck),
    ],
    ids=["killed", "frozen", "stuck"],
)
def test_the_member_at_fault_is_named_to_everybody_while_followers_sleep(fault, kind, victim, tmp_path):
    def step():
        if oarlock.rank() == victim:
            fault()
        oarlock.allreduce(np.ones(70_000, "f4"))

    with rig.open_session(7, (5, 2), on_error=id) as session:
        session.send(os.sched_setaffinity, 0, CORES[:1])
        session.send(agree_on, 1)
        session.call(digests).gather()
        # The next sum is still planned for one core, but the bound need not be met on one.
        session.send(os.sched_setaffinity, 0, CORES)
        began = time.monotonic()
        with rig.raises_within(rig.PROMISE_S, kind) as caught:
            session.call(work.witness_together, tmp_path, range(7), step).get()
        assert caught.value.rank == victim
        rig.assert_all_saw(caught.value, tmp_path, set(range(7)) - {victim}, began)
