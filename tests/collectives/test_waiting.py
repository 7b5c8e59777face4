"""However a worker waits, its sums are right, and its affinity stays as it was."""

import os
import subprocess
import sys
import time

import numpy as np
import pytest

import oarlock


def sum_for(duration_s):
    """Rank 0 is sometimes late, so that the others sleep. Returns the count of sums, and the affinity."""
    count, stop, more = 0, time.monotonic() + duration_s, True
    while more:
        if not oarlock.rank() and count % 500 == 1:
            time.sleep(0.03)
        x = np.full(5000, count + oarlock.rank())
        x[0] = time.monotonic() < stop
        more, *rest = np.split(oarlock.allreduce(x), [1])
        assert (rest[0] == count * oarlock.size() + sum(range(oarlock.size()))).all()
        count += 1
    return count, os.sched_getaffinity(0)


def start_computing(count):
    return [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(count)]


@pytest.mark.parametrize(("wait", "loops"), [("", 1), ("", 2), ("sleep", 2)])
@pytest.mark.parametrize("workers", [2, 5])
def test_sums_go_on_beside_processes_that_never_yield(workers, wait, loops, monkeypatch):
    cores = set(sorted(os.sched_getaffinity(0))[:2])
    monkeypatch.setenv("OARLOCK_CORES", "shared")
    with oarlock.Session(workers, env={"OARLOCK_WAIT": wait}) as session:
        session.call(os.sched_setaffinity, 0, cores).gather()
        computing = session.on(0).call(start_computing, loops)
        results = session.call(sum_for, 1.0).gather(60)
        session.on(0).call(lambda processes: [each.kill() for each in processes], computing).gather()
    assert len({count for count, _ in results}) == 1
    assert all(affinity == cores for _, affinity in results)
