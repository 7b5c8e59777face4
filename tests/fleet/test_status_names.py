"""`oarlock status NAME` is about the session of that name."""

import os
import signal
import socket

import oarlock
from oarlock._protocol.agent import Ending, HostStatus
from oarlock.cli.status import query_fleet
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


def test_a_session_is_not_called_ended_while_a_host_that_may_run_it_cannot_be_reached():
    with oarlock.local_fleet(1, 1) as fleet, socket.socket() as closed:
        oarlock.Session(1, hosts=fleet.hosts, name="chat").close()
        until(lambda: (status := status_of(fleet.hosts[0])).endings and not status.leased, 30)
        closed.bind(("127.0.0.1", 0))
        unreachable = f"127.0.0.1:{closed.getsockname()[1]}"
        for name in ("chat", "unknown"):
            answer = cli("status", name, "--hosts", f"{fleet.hosts[0]},{unreachable}")
            assert answer.returncode and "could not be reached" in answer.stderr
            assert unreachable in answer.stderr


def test_a_short_name_is_not_taken_for_part_of_an_id_while_a_host_cannot_be_reached():
    with (
        oarlock.local_fleet(1, 1) as fleet,
        oarlock.Session(1, hosts=fleet.hosts) as other,
        socket.socket() as closed,
    ):
        closed.bind(("127.0.0.1", 0))
        hosts = f"{fleet.hosts[0]},127.0.0.1:{closed.getsockname()[1]}"
        answer = cli("status", "1", "--hosts", hosts)
        assert answer.returncode and "could not be reached" in answer.stderr
        assert other.generation in cli("status", other.generation[-8:], "--hosts", hosts).stdout


def test_a_cut_hosts_guess_is_not_the_cause_though_its_clock_is_behind(monkeypatch):
    answers = [
        (error, HostStatus(1, 0, False, "", 0, [], endings=[Ending("id", "", "", error, "", ended_at)]))
        for ended_at, error in enumerate(["ControllerLost", "StoreLost"])
    ]
    monkeypatch.setitem(query_fleet.__globals__, "survey", lambda *_: answers)
    assert [each.error for each in query_fleet(["cut", "sound"], b"").endings] == ["StoreLost"]
