"""Each rank's times, the slow rank, traces, and reports that make no sense."""

import errno
import json
import os
import random
import signal
import time
from unittest.mock import Mock

import msgspec
import pytest

import oarlock
from oarlock._health.member_status import Second, StatusKeeper, slowdowns
from oarlock._health.status_table import AWAKE_NS, BLOCKED_NS, SCHEDSTAT_FD, Row
from oarlock._io.frames import unpack
from oarlock._native import set_stopwatch
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.health import FROM_CONTROLLER, FROM_HOST, ControllerReport, HostReport
from oarlock.errors import CorruptFrame
from tests.support import sessions as rig
from tests.support.health_model import Behind, Command, Meet, Work, World
from tests.support.processes import part_of, until


def seconds(chance, ranks, slow=None, share=0.5, speed=lambda rank: 1, queued=lambda rank: 0):
    """Seven, in which the load varies a lot and each rank's share of it a little."""

    def second(rank, load):
        on_core = load * chance.gauss(1.2 if rank == slow else 1, 0.015) / (core_speed := speed(rank))
        return Second(on_core + (waited := queued(rank)), waited, on_core, core_speed)

    loads = [share * chance.uniform(0.5, 1.5) for _ in range(7)]
    return [[second(rank, load) for load in loads] for rank in range(ranks)]


def named(table):
    return {rank: by for rank, by in enumerate(slowdowns(table)) if by}


@pytest.mark.parametrize("ranks", [2, 8, 64])
def test_only_a_rank_that_is_steadily_slow_is_named(ranks):
    for seed in rig.seeds(100):
        chance = random.Random(seed)
        assert not named(seconds(chance, ranks)), seed
        assert not named(seconds(chance, ranks, slow=1, share=0.001)), seed
        assert named(seconds(chance, ranks, slow=1)) == {1: pytest.approx(0.2, abs=0.08)}, seed
        hiccup = seconds(chance, ranks)
        hiccup[1][2:5] = [each._replace(computing=3 * each.computing) for each in hiccup[1][2:5]]
        assert not named(hiccup), seed


@pytest.mark.parametrize("slow", [None, 1])
def test_a_noisy_machine_neither_makes_nor_hides_a_slow_rank(slow):
    """Rank 2 always has a shared core and the others now and then. All queue for one, some far longer."""
    for seed in rig.seeds(100):
        chance = random.Random(seed)
        table = seconds(
            chance,
            8,
            slow,
            share=0.2,
            speed=lambda rank, chance=chance: 0.55 if rank == 2 else chance.uniform(0.55, 1),
            queued=lambda rank, chance=chance: chance.uniform(0, 0.05 * rank),
        )
        assert named(table) == ({1: pytest.approx(0.2, abs=0.08)} if slow else {}), seed


def test_on_a_steady_machine_a_slow_or_crowded_core_is_named():
    chance = random.Random(0)
    assert named(seconds(chance, 8, speed=lambda rank: 0.8 if rank < 4 else 1)).keys() == {0, 1, 2, 3}
    assert named(seconds(chance, 8, queued=lambda rank: 0.2 * (rank == 3))).keys() == {3}


def test_a_stopwatch_counts_once_and_a_long_stretch_of_computing_probes_the_core():
    row = Row(0, 0, memoryview(bytearray(8192)), 1)
    row.words[SCHEDSTAT_FD] = -1
    began = set_stopwatch(row.words, AWAKE_NS, True)
    time.sleep(0.009)
    blocked, _, freed = (set_stopwatch(row.words, BLOCKED_NS, running) for running in (True, True, False))
    ended, report = set_stopwatch(row.words, AWAKE_NS, False), row.report(0)
    assert (report.computing_ns, report.waiting_ns) == (blocked - began + ended - freed, freed - blocked)
    queued_ns, recent_ns, probes, speeds = report.core
    assert queued_ns == recent_ns == 0 and min(probes, speeds) >= 1


compute_and_sum = lambda seconds: (time.sleep(seconds[oarlock.rank()]), oarlock.allreduce(1.0))  # noqa: E731
"""A lambda travels by value, so that workers do not spend their timed command importing pytest."""


def test_status_has_the_time_that_each_rank_spent_computing_and_waiting(local):
    rig.works(local)
    local.stream().call(compute_and_sum, [0, 0, 0, 2]).get()
    until(lambda: local.status()[3].computing_s >= 2)
    fast, *_, slow = local.status()
    assert fast.computing_s < 1 < fast.waiting_s and slow.waiting_s < 1 < slow.computing_s


@pytest.mark.long
def test_status_names_a_rank_that_is_20_percent_slow(local):
    for _ in range(100):
        local.send(compute_and_sum, [0.2, 0.2, 0.24, 0.2])
    until(lambda: any(each.slowdown for each in local.status()), 15)
    assert [each.rank for each in local.status() if each.slowdown] == [2]
    with pytest.raises(oarlock.SessionClosed, match="gave up"):
        local.close(0.1)


def test_a_trace_has_every_ranks_commands_with_their_collectives_inside(session, tmp_path):
    rig.works(session)
    with session.trace(path := tmp_path / "trace.json"):
        session.stream().send(compute_and_sum, [0, 0, 0, 0.5])
        with pytest.raises(RuntimeError, match="already"), session.trace(tmp_path / "second.json"):
            pass
    events = json.loads(path.read_text())["traceEvents"]
    processes = {e["pid"]: e["args"]["name"] for e in events if e["name"] == "process_name"}
    assert list(processes.values()) == [f"rank {m.rank} on {m.host}" for m in session.members]
    (late, _) = (e for e in events if e["pid"] == 4 and e["ph"] == "X")
    assert late["dur"] >= 500_000
    for pid in processes:
        command, collective = (e for e in events if e["pid"] == pid and e["ph"] == "X")
        assert (command["cat"], collective["cat"], command["tid"]) == (
            "command",
            "collective",
            collective["tid"],
        )
        assert "allreduce" in collective["name"] and command["ts"] + command["dur"] > late["ts"] + 450_000
        assert command["ts"] <= collective["ts"] <= command["ts"] + command["dur"] - collective["dur"] + 1


def test_a_trace_is_written_if_its_block_raises_and_refuses_a_bad_path_at_once(local, tmp_path):
    with pytest.raises(FileNotFoundError), local.trace(tmp_path / "missing" / "trace.json"):
        pytest.fail("the block ran")
    with pytest.raises(oarlock.CommandError), local.trace(path := tmp_path / "trace.json"):
        local.call(int, "x").get()
    assert sum(event["ph"] == "X" for event in json.loads(path.read_text())["traceEvents"]) == 4


def meet():
    oarlock.barrier()


def fail_on_rank_1(fault):
    if oarlock.rank() == 1:
        os.kill(os.getpid(), fault)
    time.sleep(60)


def spans_in(path):
    """Each rank's kinds and names, but for collectives' names."""
    spans = [each for each in json.loads(path.read_text())["traceEvents"] if each["ph"] == "X"]
    by_rank = {}
    for each in spans:
        name = "" if each["cat"] == "collective" else each["name"]
        by_rank.setdefault(each["pid"] - 1, []).append((each["cat"], name))
    return by_rank


MEETING = [("command", "meet"), ("collective", "")]


@pytest.mark.parametrize("waits", [True, False], ids=["in the block", "as it ends"])
@pytest.mark.parametrize("fault", [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=pytest.mark.long)])
def test_a_fault_leaves_the_trace_until_then(session, fault, waits, tmp_path):
    with session.trace(path := tmp_path / "trace.json"):
        session.call(len, "earlier").get()
    with pytest.raises((oarlock.WorkerLost, oarlock.WorkerFrozen)), session.trace(path):
        for _ in range(1500):
            session.send(meet)
        session.sync()
        ref = session.on(1).call(fail_on_rank_1, fault)
        if waits:
            ref.get()
    last = [("unfinished", "fail_on_rank_1")]
    assert spans_in(path) == {rank: MEETING * 1500 + last * (rank == 1) for rank in range(4)}
    assert os.listdir(tmp_path) == ["trace.json"]


def test_a_trace_names_the_ranks_whose_record_went_with_their_host(tmp_path):
    with rig.fleet_of(1, 1) as hosts, oarlock.Session(2, hosts=hosts) as session:
        with pytest.raises(oarlock.SessionEnded), session.trace(path := tmp_path / "trace.json"):
            session.call(meet).gather()
            part_of(session, "relay", 1).kill()
            until(lambda: session.ending)
        assert spans_in(path) == {0: MEETING}
        assert path.read_text().count("(no record)") == 1


@pytest.mark.parametrize("fault", ["Ctrl-C", "no record", "a full disk"])
def test_a_trace_that_cannot_be_written_leaves_the_file_as_it_was(fault, tmp_path, monkeypatch):
    (path := tmp_path / "trace.json").write_text("good")
    with oarlock.Session(2) as session:
        with pytest.raises((KeyboardInterrupt, oarlock.SessionEnded, OSError)), session.trace(path):
            session.call(meet).gather()
            if fault == "Ctrl-C":
                raise KeyboardInterrupt
            if fault == "no record":
                part_of(session, "relay").kill()
                until(lambda: session.ending)
            monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        assert (os.listdir(tmp_path), path.read_text()) == (["trace.json"], "good")


def test_a_trace_keeps_its_files_link_and_mode(local, tmp_path):
    (target := tmp_path / "target").touch(0o600)
    (link := tmp_path / "link").symlink_to(target)
    with local.trace(link):
        local.send(meet)
    assert link.is_symlink() and target.stat().st_mode & 0o777 == 0o600
    assert spans_in(target) == dict.fromkeys(range(4), MEETING)


def mutated(value, chance):
    """Changes one part, mostly to something of the same type, so that it gets past the decoder."""
    if isinstance(value, list | dict) and value and chance.random() < 0.93:
        key = chance.choice(list(value) if isinstance(value, dict) else range(len(value)))
        value[key] = mutated(value[key], chance)
        return value
    if isinstance(value, bool):
        return not value
    if isinstance(value, list):
        return chance.choice([[], value * 2, [0], [3], [99]])
    return chance.choice([0, 1, 2, 3, 15, -1, 99, 2**63 - 1, -(2**63), None, "text"])


def test_no_report_can_crash_the_monitor():
    """The host that sent one may be dropped, but the monitor must live to tell the others."""
    for seed in rig.seeds(150):
        chance = random.Random(seed)
        world = World(chance, (2, 2), streams=2)
        status, pair = StatusKeeper(world.spec, world.monitor.graph), Meet((1, 2))
        world.commands.append(
            Command([[Behind(1, 1)], [pair], [Work(99, raises=True)], [Meet(world.everyone)]])
        )
        world.halt(("worker", 0), 9)

        def garble(send, node, chance=chance, status=status):
            def send_garbled(message):
                if isinstance(message, HostReport | ControllerReport) and chance.random() < 0.7:
                    data = msgspec.msgpack.encode(
                        mutated(msgspec.msgpack.decode(msgspec.msgpack.encode(message)), chance)
                    )
                    try:
                        message = unpack(data, FROM_HOST if node else FROM_CONTROLLER)
                    except CorruptFrame:
                        return
                    if node and not message.fits(node, 4, MAX_STREAMS):
                        return
                    if node:
                        status.observe(message)
                send(message)

            return send_garbled

        for sender in (world.controller, *world.hosts):
            sender.up.send = garble(sender.up.send, getattr(sender, "node", None))
        world.run(20)
        assert world.monitor.cause, seed
        assert len(status.members(world.now)) == 4
