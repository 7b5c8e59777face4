"""`oarlock status NAME` is about the session of that name."""

import os
import signal

import oarlock
from tests.support.fleet import cli, status_of, until


def test_an_ended_sessions_name_is_not_taken_for_part_of_anothers_id():
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Session(1, hosts=fleet.hosts) as other:
        with oarlock.Session(1, hosts=fleet.hosts, name=(name := other.generation[-4:])) as named:
            os.kill(named.members[0].pid, signal.SIGKILL)
            until(lambda: named.ending, 30)
        until(lambda: (status := status_of(fleet.hosts[0])).leased == 1 and status.endings, 30)
        answer = cli("status", name, "--hosts", fleet.hosts[0])
        assert answer.returncode and f"{named.generation} ended with WorkerLost" in answer.stderr
        assert other.generation in cli("status", other.generation[-5:], "--hosts", fleet.hosts[0]).stdout
