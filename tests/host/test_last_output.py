"""What `oarlock logs` shows of a generation that has ended."""

import contextlib
import ctypes
import os
import time

import pytest
from hypothesis import given
from hypothesis import strategies as st

import oarlock
from oarlock._host.last_output import LastOutput
from oarlock._os.memfd import memory_file
from oarlock._protocol.output import LAST_BYTES_A_HOST
from tests.saved.agents import PATIENCE_S, Agents
from tests.support.fleet import cli, status_of, until
from tests.support.processes import part_of


@given(st.lists(st.tuples(st.sampled_from([5, 6, 4100]), st.binary(min_size=1, max_size=200))))
def test_each_rank_keeps_its_own_last_bytes(pieces):
    ranks, printed = range(5, 4101), {}
    ring_bytes, fd = LAST_BYTES_A_HOST // len(ranks), memory_file("test")
    for rank, data in pieces:
        LastOutput(fd, ranks).add(rank, data)
        printed[rank] = printed.get(rank, b"") + data
    found = LastOutput(fd, ranks).read()
    os.close(fd)
    assert found == {
        rank: b"..." * (len(data) > ring_bytes) + data[-ring_bytes:] for rank, data in printed.items()
    }


def crash():
    print("\x1b[2J last words of", oarlock.rank(), flush=True)
    oarlock.barrier()
    if oarlock.rank():
        ctypes.string_at(0)
    time.sleep(600)


def test_a_crashed_workers_stack_outlasts_its_agent():
    with Agents() as agents:
        hosts = agents.add(2)
        for _ in range(2):
            with pytest.raises(oarlock.WorkerLost), oarlock.Session(2, hosts=hosts, name="chat") as session:
                session.call(print, "noise " * 20_000).gather()
                session.call(crash).gather()
        oarlock.Session(1, hosts=hosts, name="another").close()
        until(lambda: sum(len(status_of(host).endings) for host in hosts) == 5, PATIENCE_S)
        for host in hosts:
            cli("drain", host, "--undo", check=True)  # It is answered once all that is on disk.
        agents.kill(*hosts)
        agents.start(*hosts)
        shown = cli("logs", "chat", "--hosts", ",".join(hosts), check=True).stdout
        assert shown.count("== generation") == shown.count("WorkerLost") == 2 and "\x1b" not in shown
        assert all(shown.count(f"[rank {n} on {hosts[n]}] \\x1b[2J last words of {n}") == 2 for n in (0, 1))
        assert shown.count("in crash") == 2 and shown.count("noise") < 25_000
        agents.kill(hosts[0])
        partial = cli("logs", "chat", "--last", "1", "--hosts", ",".join(hosts))
        assert partial.stdout.count("in crash") == partial.returncode == 1 and hosts[0] in partial.stderr
        assert "no host that answered remembers" in cli("logs", "cha", "--hosts", hosts[1]).stderr


def test_output_outlasts_its_relay():
    with oarlock.local_fleet(1, 1) as fleet:
        with (
            contextlib.suppress(oarlock.SessionEnded),
            oarlock.Session(1, hosts=fleet.hosts, name="chat") as session,
        ):
            session.call(os.write, 1, b"before the loss\n").get()
            part_of(session, "relay").kill()
        until(lambda: status_of(*fleet.hosts).endings, PATIENCE_S)
        assert "before the loss" in cli("logs", "chat", "--hosts", *fleet.hosts, check=True).stdout
