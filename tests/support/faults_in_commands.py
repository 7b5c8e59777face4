"""Runs a command through another worker's death."""

import time

import pytest

import oarlock
from tests.support.processes import Process, until


def run_through_a_fault(folder, work):
    """Rank 1 is killed once rank 0 has called the function that `work` gets."""

    def command():
        return time.sleep(600) if oarlock.rank() else work((folder / "ready").touch)

    with pytest.raises(oarlock.WorkerLost), oarlock.Session(2) as session:
        ref, survivor = session.call(command), Process(session.members[0].pid)
        until((folder / "ready").exists)
        Process(session.members[1].pid).kill()
        until(lambda: not survivor.alive)
        ref.gather()
