"""Later sessions of a supervisor get its pinned shards from hosts, which keep them while it lives."""

import contextlib
import gc
import os
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._codec.tensor_slices import SliceReader
from oarlock._controller.transfer import checkpoints, push, shard_names
from oarlock._controller.transfer.pins import Pins
from oarlock._worker.cached_shards import CacheClient
from oarlock._worker.staging import Staged
from tests.support import sessions
from tests.support.fleet import status_of, until
from tests.transfer.faults import lack_files, plant
from tests.transfer.test_pins import LARGE, load_into, lose_a_session, served, set_up, versions, write
from tests.transfer.test_shards_kept import entries

MIB = 1 << 20


@pytest.fixture
def reads(monkeypatch):
    """Of headers and tensors, by the controller."""

    def counting(read):
        return lambda *arguments: made.append(arguments) or read(*arguments)

    made = []
    for owner, name in (checkpoints, "_find"), (SliceReader, "read"):
        monkeypatch.setattr(owner, name, counting(getattr(owner, name)))
    return made


def kept_mib(host):
    return status_of(host).kept_bytes // MIB


def crowd_out(host, size_mib):
    with oarlock.Session(1, hosts=[host]) as other:
        for fill in range(3):
            other.put(np.full(size_mib * MIB, fill, "uint8"), keep=True)


@pytest.mark.parametrize("is_local", [False, True])
def test_a_recovery_reads_no_file_and_needs_none(tmp_path, reads, is_local):
    with (
        oarlock.local_fleet(2, 1) as fleet,
        oarlock.Supervisor(
            partial(set_up, write(tmp_path / "v1", 1, LARGE)), 2, hosts=None if is_local else fleet.hosts
        ) as supervisor,
    ):
        supervisor.update(partial(load_into, write(tmp_path / "v2", 2, LARGE)))
        reads.clear()
        for _ in range(2):
            lose_a_session(supervisor)
            assert (served(supervisor), reads) == ({2}, [])
            shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.mark.parametrize("is_local", [False, True])
def test_a_new_host_takes_pinned_shards_from_an_earlier_one_though_it_is_not_listed(tmp_path, is_local):
    with oarlock.local_fleet(2, 2) as fleet:
        first, second = (oarlock.Session(2, hosts=None if is_local else [host]) for host in fleet.hosts)
        with first, second:
            pins, folder = Pins(), write(tmp_path / "model", 1, 1 << 15)
            for session in first, second:
                with pins.applied_to(session._generation, first):
                    assert versions(session.load_checkpoint(folder, {"*": 0})) == {1}
                shutil.rmtree(folder, ignore_errors=True)


def test_a_pinned_shard_that_was_damaged_in_its_cache_is_read_again(tmp_path):
    with (
        oarlock.local_fleet(1, 1) as fleet,
        oarlock.Supervisor(partial(set_up, write(tmp_path, 1, LARGE)), 1, hosts=fleet.hosts) as supervisor,
    ):
        with supervisor.use() as model:
            [(name, path)] = entries(fleet.pids[0]).items()
            model.session.call(plant, name, path.read_bytes()[:-4] + bytes(4)).get()
        lose_a_session(supervisor)
        assert served(supervisor) == {1}


def test_a_pinned_shard_is_not_evicted_until_its_supervisor_closes(tmp_path, monkeypatch):
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "12")
    with oarlock.local_fleet(1, 2) as fleet:
        [host], folder = fleet.hosts, write(tmp_path / "model", 1, LARGE)
        with oarlock.Supervisor(partial(set_up, folder), 1, hosts=[host]) as supervisor:
            assert served(supervisor) == {1}
            shutil.rmtree(folder)
            crowd_out(host, 3)
            crowd_out(host, 5)
            assert kept_mib(host) == 8 + 3
            lose_a_session(supervisor)
            assert served(supervisor) == {1}
        until(lambda: crowd_out(host, 5) or kept_mib(host) == 5 + 5, 60)


def test_pinned_shards_exceed_the_default_limit_only_while_memory_is_plentiful(tmp_path, monkeypatch):
    def set_available(mib):
        (tmp_path / "next").write_text(str(mib))
        (tmp_path / "next").replace(file)

    file = tmp_path / "available"
    set_available(1000)
    (tmp_path / "sitecustomize.py").write_text(f"""if True:
        from oarlock._os import cpu_limits
        cpu_limits.usable_memory_bytes = lambda: 48 << 20
        cpu_limits.available_memory_bytes = lambda: int(open({str(file)!r}).read()) << 20
    """)
    monkeypatch.setenv("PYTHONPATH", sessions.environment(tmp_path)["PYTHONPATH"])
    folder = write(tmp_path / "model", 1, 2 * LARGE)
    with (
        oarlock.local_fleet(1, 2) as fleet,
        oarlock.Supervisor(partial(set_up, folder), 1, hosts=fleet.hosts) as supervisor,
    ):
        [host] = fleet.hosts
        assert served(supervisor) == {1}
        for available_mib, expected_mib in (1000, 16), (5, 0), (1000, 16):
            set_available(available_mib)
            until(lambda: kept_mib(host) == expected_mib, 20)  # noqa: B023
        crowd_out(host, 3)
        shutil.rmtree(folder)
        lose_a_session(supervisor)
        assert (served(supervisor), kept_mib(host)) == ({1}, 16)
        supervisor.close()
        until(lambda: kept_mib(host) == 0, 20)


def test_the_pins_of_a_program_that_dies_go_with_it(tmp_path, monkeypatch):
    script = (
        "import sys, oarlock\n"
        "supervisor = oarlock.Supervisor(lambda s: s.load_checkpoint(sys.argv[1]), 1, hosts=sys.argv[2:])\n"
        "with supervisor.use():\n"
        "    print(flush=True), input()"
    )
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "12")
    with oarlock.local_fleet(1, 2) as fleet:
        command = [sys.executable, "-c", script, write(tmp_path, 1, LARGE), *fleet.hosts]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
            program.stdout.readline()
            crowd_out(fleet.hosts[0], 5)
            kept = kept_mib(fleet.hosts[0])
            os.kill(program.pid, signal.SIGKILL)
        assert kept == 8
        until(lambda: crowd_out(fleet.hosts[0], 5) or kept_mib(fleet.hosts[0]) == 5 + 5, 60)


def test_an_updates_shards_take_the_place_of_those_that_it_replaces(tmp_path, monkeypatch):
    """There is room for only one version, and the old one is pinned while the new one loads."""

    def start(session):
        return type("Model", (), {"session": session})

    monkeypatch.setenv("OARLOCK_KEEP_MIB", "20")
    with oarlock.local_fleet(1, 1) as fleet, oarlock.Supervisor(start, 1, hosts=fleet.hosts) as supervisor:
        gc.disable()
        try:
            for version, size_mib in (1, 16), (2, 17), (3, 18):
                folder = write(tmp_path / "model", version, size_mib * MIB // 8)
                supervisor.update(partial(load_into, folder), key="weights")
                shutil.rmtree(folder)
                until(lambda: kept_mib(fleet.hosts[0]) == size_mib, 20)  # noqa: B023
        finally:
            gc.enable()
        lose_a_session(supervisor)
        assert served(supervisor) == {3}


@pytest.mark.parametrize("first_fails", [False, True])
def test_first_runs_that_overlap_hash_once(tmp_path, monkeypatch, first_fails):
    def hash_slowly(values, *rest):
        if values:
            hashed.append(values)
            until(lambda: len(looked) == len(all_three), 60)
            if first_fails and len(hashed) == 1:
                raise InterruptedError
        return digests_of(values, *rest)

    def load(session):
        with pins.applied_to(session._generation, load):
            try:
                return versions(session.load_checkpoint(tmp_path, lambda name: looked.add(session)))
            finally:
                all_done.wait(60)

    digests_of, hashed, looked, pins = shard_names.digests_of, [], set(), Pins()
    monkeypatch.setattr(shard_names, "digests_of", hash_slowly)
    write(tmp_path, 1, LARGE)
    with oarlock.Session(1) as a, oarlock.Session(1) as b, oarlock.Session(1) as c:
        all_three, all_done = [a, b, c], threading.Barrier(3)
        with ThreadPoolExecutor(3) as pool:
            loads = [pool.submit(load, each) for each in all_three]
    assert [each.result() for each in loads if not each.exception()] == [{1}] * (3 - first_fails)
    assert len(hashed) == 1 + first_fails


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_host_that_lacks_its_shard_gets_it_while_the_others_check_theirs(tmp_path, monkeypatch, is_damaged):
    def check_only_after(marker):
        def wait_and_check(staged, chunks, digests, threads, watch, piece):
            until(lambda: watch() or marker.exists(), 60)
            return matching(staged, chunks, digests, threads, watch, piece)

        matching, Staged.matching = Staged.matching, wait_and_check

    def load(session):
        session.call(lack_files).gather()
        with pins.applied_to(session._generation, load):
            held = session.load_checkpoint(file, {"w": 0}, progress=lambda count, _: count and marker.touch())
        assert all(map(np.array_equal, (each["w"][0] for each in held.gather()), weights))

    monkeypatch.setattr(push, "_LONG_CHECK_BYTES", MIB)
    pins, marker, file = Pins(), tmp_path / "arrived", tmp_path / "model.safetensors"
    save_file({"w": (weights := np.arange(2 * MIB).reshape(2, -1))}, file)
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        load(session)
        pid = fleet.pids[fleet.hosts.index(session.members[0].host)]
        [(name, path)] = until(partial(entries, pid)).items()
        if is_damaged:
            session.on(0).call(plant, name, path.read_bytes()[:-4] + b"oops").get()
        marker.unlink()
        session.on(0).call(check_only_after, marker).get()
        session.on(1).call(lambda: setattr(CacheClient, "find", lambda *_: contextlib.nullcontext())).get()
        load(session)
