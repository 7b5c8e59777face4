"""Kept shards are not sent twice, cannot be altered, and are never trusted unchecked."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._codec.values import Serialized
from tests.support.fleet import status_of
from tests.support.processes import until
from tests.transfer.faults import plant

MIB = 1 << 20


def shard(fill, mib=3):
    return np.full(mib * MIB, fill, "uint8")


def ends(session, ref):
    return session.call(lambda x: (int(x.min()), int(x.max())), ref).gather()


def entries(pid):
    """Names, and paths that open them."""
    found = {}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if (target := os.readlink(path)).startswith("/memfd:oarlock-shard-"):
                found[target.split("-")[2].split()[0]] = path
    return found


@pytest.mark.parametrize("transport", ["auto", "pipe", "tcp"])
def test_after_a_restart_only_new_bytes_travel_and_workers_writes_are_gone(sent, transport):
    with oarlock.Session(2, transport=transport) as first:
        held = first.scatter([shard(1, 40), shard(2)], keep=True)
        assert sent() == {0: 40, 1: 3}
        first.call(np.ndarray.fill, held, 9).gather()
        with first.restart() as session:
            assert ends(session, session.scatter(iter([shard(3), shard(1, 40)]), keep=True)) == [
                (3, 3),
                (1, 1),
            ]
            assert sent() == {0: 3}


def test_a_put_leaves_the_controller_once_and_a_kept_one_outlives_its_controller(sent):
    script = (
        "import sys, numpy, oarlock\n"
        "with oarlock.Session(3, hosts=sys.argv[1:]) as session:\n"
        "    session.put({'w': numpy.full(3 << 20, 7, 'uint8')}, keep=True)"
    )
    with oarlock.local_fleet(2, 3) as fleet:
        subprocess.run([sys.executable, "-c", script, fleet.hosts[0]], check=True, timeout=60)
        with oarlock.Session(6, hosts=fleet.hosts) as session:
            held = session.put({"w": shard(7)}, keep=True)
            assert ends(session, session.call(dict.get, held, "w")) == [(7, 7)] * 6
            assert sent() == {}
            session.put(shard(8, 40))
            assert sum(sent().values()) in (39, 40)


def test_equal_values_have_equal_bytes_whichever_of_their_parts_are_one_object():
    def value(text, pair, dtype):
        return {text(): [text(), pair(), pair(), np.ones(3, dtype()), np.ones(3, dtype())]}

    pair, dtype = (1, "a"), np.dtype(">f4")
    shared = value(lambda: "name", lambda: pair, lambda: dtype)
    apart = value(lambda: "".join("name"), lambda: (*pair,), lambda: np.dtype(">f4"))
    assert Serialized(shared).whole() != Serialized(apart).whole()
    assert Serialized(shared, canonical=True).whole() == Serialized(apart, canonical=True).whole()


def test_the_least_recently_used_shard_goes_and_an_oversized_one_is_not_kept(sent, monkeypatch):
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "7")
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        for fill, mib, travels in [
            (1, 3, 1),
            (2, 3, 1),
            (1, 3, 0),
            (3, 3, 1),
            (4, 8, 1),
            (1, 3, 0),
            (2, 3, 1),
        ]:
            assert ends(session, session.put(shard(fill, mib), keep=True)) == [(fill, fill)] * 2
            assert sent() == ({0: mib} if travels else {})
        assert len(entries(fleet.pids[0])) == 2


@pytest.mark.parametrize("damage", [lambda data: data[:-1] + b"\0", lambda data: data[:-1]])
def test_an_entry_cannot_be_written_and_a_damaged_one_is_sent_again(sent, damage):
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.put(shard(1), keep=True)
        [(name, path)] = entries(fleet.pids[0]).items()
        with pytest.raises(PermissionError), path.open("r+b", buffering=0) as file:
            file.write(b"x")
        session.on(0).call(plant, name, damage(path.read_bytes())).get()
        sent()
        for travels in ({0: 3}, {}):
            assert ends(session, session.put(shard(1), keep=True)) == [(1, 1)] * 2
            assert sent() == travels


def test_a_frozen_agent_costs_only_a_resend(sent):
    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        session.put(shard(1, 1)[: MIB // 4], keep=True)
        os.kill(fleet.pids[0], signal.SIGSTOP)
        try:
            assert ends(session, session.put(shard(2, 1)[: MIB // 4], keep=True)) == [(2, 2)]
        finally:
            os.kill(fleet.pids[0], signal.SIGCONT)


def test_holding_kept_shards_costs_a_worker_no_descriptors():
    with oarlock.Session(1) as session:
        folder, counts, held = f"/proc/{session.members[0].pid}/fd", [], []
        for fill in range(40):
            held.append(session.put(shard(fill, 1)[: MIB // 4], keep=True))
            session.sync()
            counts.append(len(os.listdir(folder)))
        # The thread that received the last shard closes its descriptors after it has reported.
        until(lambda: len(os.listdir(folder)) <= min(counts[:3]))


def test_a_checkpoint_is_kept_though_a_plain_load_had_just_brought_its_bytes(tmp_path, gate):
    save_file({"w": shard(1, 12)}, tmp_path / "model.safetensors")
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.send(gate.wait)
        session.load_checkpoint(tmp_path)
        session.load_checkpoint(tmp_path, keep=True)
        gate.open()
        until(lambda: status_of(fleet.hosts[0]).kept_bytes >> 20 == 12, 20)
