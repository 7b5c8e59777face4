"""A shard comes from the nearest source, and a source that fails or lies costs only time."""

import contextlib
import gc
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._controller.transfer import holders, push
from oarlock._host.shard_server import MAX_READERS
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello, dial
from oarlock._io.secret import load_secret
from oarlock._protocol.shard_cache import BUSY, READY, ROUTE, Read
from tests.io.test_tls import folders  # noqa: F401  (A fixture.)
from tests.support.fleet import dead_host, paused, silent_hosts, until
from tests.support.proxy import Proxy, proxied_session
from tests.transfer.faults import plant, stall_file_reads
from tests.transfer.test_shards import MIB, digest, noise
from tests.transfer.test_shards_kept import entries

SIZE_MIB = 40
SHARD = noise(SIZE_MIB * MIB)


def holds(session, held, value=SHARD):
    return session.call(digest, held).gather() == [digest(value)] * len(session.members)


def total(counts):
    """In MiB. Each rank's count is rounded down, and a chunk is 2."""
    return sum(counts.values())


@pytest.mark.parametrize(("hosts", "slots", "size_mib"), [(3, 2, 40), (12, 1, 40), (12, 1, 8)])
def test_a_put_leaves_the_controller_once(sent, hosts, slots, size_mib):
    value = SHARD[: size_mib * MIB]
    with (
        oarlock.local_fleet(hosts, slots) as fleet,
        oarlock.Session(hosts * slots, hosts=fleet.hosts) as session,
    ):
        assert holds(session, session.put(value), value)
        assert total(sent()) == size_mib
        until(lambda: not any(map(entries, fleet.pids)))


def test_a_shard_that_came_from_other_hosts_is_freed_without_the_collector():
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.call(gc.disable).gather()
        assert holds(session, session.put(SHARD))
        until(lambda: not any(map(entries, fleet.pids)))


def test_hosts_pass_a_put_on_under_tls(sent, folders, monkeypatch):  # noqa: F811
    monkeypatch.setenv("OARLOCK_TLS", folders["good"])
    with proxied_session() as (session, proxy):
        seen = bytearray()
        proxy.filter = lambda piece, way, _: seen.extend(piece * (way == "out")) or piece
        assert holds(session, session.put(SHARD))
    assert total(sent()) == SIZE_MIB
    assert len(seen) > 2 * MIB
    assert not any(SHARD[at : at + 64].tobytes() in seen for at in range(0, len(SHARD), 2 * MIB))


def test_streams_push_at_once_and_each_gets_its_own_value():
    values = [SHARD[at:] for at in range(3)]
    with oarlock.local_fleet(2, 2) as fleet, oarlock.Session(4, hosts=fleet.hosts) as session:

        def push_on(stream, value):
            return [stream.call(digest, stream.put(value, keep=keep)).gather() for keep in (False, True)]

        with ThreadPoolExecutor(3) as pool:
            got = list(pool.map(push_on, [session, session.stream(), session.stream()], values))
    assert got == [[[digest(value)] * 4] * 2 for value in values]


@pytest.mark.parametrize("fault", ["flip", "cut", "silence"])
def test_a_host_that_passes_a_put_on_badly_costs_only_time(fault):
    with proxied_session() as (session, proxy):
        struck = proxy.strike(fault, "out", 700_000)
        assert holds(session, session.put(SHARD))
        assert struck


def test_a_host_that_damages_all_that_it_passes_on_costs_only_time():
    with proxied_session() as (session, proxy):
        proxy.filter = lambda piece, way, _: piece[::-1] if way == "out" and len(piece) > 4096 else piece
        assert holds(session, session.put(SHARD))


@pytest.fixture
def neighbour(sent):
    """A host that keeps `SHARD` and has no free slot, and two empty hosts."""
    with oarlock.local_fleet(3, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts[:1]) as occupant:
        occupant.put(SHARD, keep=True)
        occupant.host, occupant.pid, occupant.others = fleet.hosts[0], fleet.pids[0], fleet.hosts[1:]
        [(occupant.shard_name, occupant.path)] = entries(occupant.pid).items()
        sent()
        yield occupant


def test_a_kept_shard_comes_from_any_host_of_the_list_and_from_no_other(sent, neighbour):
    with oarlock.Session(1, hosts=neighbour.others[:1]) as session:
        assert holds(session, session.put(SHARD, keep=True))
        assert total(sent()) == SIZE_MIB
    with (
        dead_host() as dead,
        silent_hosts(1) as silent,
        oarlock.Session(1, hosts=[dead, *silent, neighbour.host, neighbour.others[1]]) as session,
    ):
        assert holds(session, session.put(SHARD, keep=True))
        assert sent() == {}


@pytest.mark.parametrize(("damage", "resent_mib"), [("one bit", 2), ("all", SIZE_MIB), ("short", SIZE_MIB)])
def test_a_damaged_cache_on_another_host_costs_only_what_is_damaged(sent, neighbour, damage, resent_mib):
    data = bytearray(neighbour.path.read_bytes())
    data[7 * MIB] ^= 1
    neighbour.call(
        plant, neighbour.shard_name, {"one bit": data, "all": data[::-1], "short": data[:-1]}[damage]
    ).get()
    sent()
    with oarlock.Session(2, hosts=[neighbour.host, *neighbour.others]) as session:
        assert holds(session, session.put(SHARD, keep=True))
    assert total(sent()) == resent_mib


@pytest.mark.parametrize("fault", ["dies", "freezes"])
def test_a_source_that_stops_halfway_costs_only_the_rest(sent, neighbour, fault):
    with (
        Proxy(neighbour.host) as proxy,
        oarlock.Session(2, hosts=[proxy.address, *neighbour.others]) as session,
    ):
        passed = []

        def stop_halfway(piece, _direction, _number):
            passed.append(len(piece))
            if sum(passed) < SIZE_MIB * MIB * 3 // 4:
                return piece
            return None if fault == "dies" else b""

        proxy.filter = stop_halfway
        assert holds(session, session.put(SHARD, keep=True))
    assert 0 < total(sent()) <= SIZE_MIB


def test_a_frozen_neighbour_costs_only_time(sent, neighbour):
    with oarlock.Session(2, hosts=[neighbour.host, *neighbour.others]) as session, paused(neighbour.pid):
        assert holds(session, session.put(SHARD, keep=True))
    assert total(sent()) == SIZE_MIB


def open_reader(neighbour):
    body = msgspec.msgpack.encode(Read(neighbour.shard_name, neighbour.path.stat().st_size))
    stream = dial(neighbour.host, load_secret(), Hello(ROUTE, body=body), deadline(10, "a dial"))[0]
    stream.wait_readable(deadline(10, "the answer"))
    return stream, stream.read()[:1]


def test_a_source_takes_only_so_many_readers_and_the_next_waits_its_turn(sent, neighbour, monkeypatch):
    monkeypatch.setattr(push, "_BUSY_PATIENCE_S", 30 * push._BUSY_PATIENCE_S)
    with (
        oarlock.Session(2, hosts=[neighbour.host, *neighbour.others]) as session,
        contextlib.ExitStack() as readers,
    ):
        answers = []
        for _ in range(MAX_READERS + 1):
            stream, answer = open_reader(neighbour)
            readers.callback(stream.close)
            answers.append(answer)
        assert answers == [READY] * MAX_READERS + [BUSY]
        threading.Timer(1, readers.close).start()
        assert holds(session, session.put(SHARD, keep=True))
    assert sent() == {}


def test_many_sessions_at_once_cost_their_controllers_nothing(sent, neighbour, monkeypatch):
    monkeypatch.setattr(holders, "ANSWER_TIMEOUT_S", 60)
    monkeypatch.setattr(holders, "_BUDGET_S", 60)
    monkeypatch.setattr(push, "_BUSY_PATIENCE_S", 60)
    with oarlock.local_fleet(8, 1) as fleet, contextlib.ExitStack() as stack:
        sessions = [
            stack.enter_context(oarlock.Session(1, hosts=[neighbour.host, *fleet.hosts])) for _ in range(8)
        ]
        with ThreadPoolExecutor(8) as pool:
            results = list(pool.map(lambda each: holds(each, each.put(SHARD, keep=True)), sessions))
    assert (results, sent()) == ([True] * 8, {})


def test_a_frozen_agent_costs_its_own_workers_only_time():
    with oarlock.local_fleet(2, 2) as fleet, oarlock.Session(4, hosts=fleet.hosts) as session:
        session.put(SHARD)  # Leaves connections open, which only the agent can make.
        os.kill(fleet.pids[0], signal.SIGSTOP)
        thaw = threading.Timer(3, os.kill, [fleet.pids[0], signal.SIGCONT])
        thaw.start()
        assert holds(session, session.put(SHARD))
        thaw.join()


@pytest.fixture
def two_hosts(tmp_path, monkeypatch):
    """A session in which one path leads to `own` for the controller, and to `theirs` for rank 1."""
    for name in ("own", "theirs"):
        (tmp_path / name).mkdir()
    save_file({"w": SHARD}, tmp_path / "own" / "model.safetensors")
    monkeypatch.chdir(tmp_path / "own")
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.on(1).call(os.chdir, tmp_path / "theirs").get()
        yield session


PATH = "/proc/self/cwd/model.safetensors"


def halves_arrive(session, **options):
    held = session.load_checkpoint(PATH, {"w": 0}, **options)
    return session.call(digest, held).gather() == [digest({"w": half}) for half in np.split(SHARD, 2)]


@pytest.mark.parametrize("keep", [False, True])
@pytest.mark.parametrize(
    ("copy", "resent_mib"),
    [("same", 0), ("one bit", 2), ("stale", 20), ("short", 10), ("absent", 20), ("pipe", 20)],
)
def test_a_host_reads_what_is_right_of_its_own_copy(sent, two_hosts, tmp_path, copy, resent_mib, keep):
    data, theirs = (
        bytearray((tmp_path / "own/model.safetensors").read_bytes()),
        tmp_path / "theirs/model.safetensors",
    )
    if copy == "stale":
        save_file({"w": SHARD + 1}, theirs)
    elif copy == "pipe":
        os.mkfifo(theirs)
    elif copy != "absent":
        data[25 * MIB] ^= copy == "one bit"
        theirs.write_bytes(data[: 30 * MIB + 1000] if copy == "short" else data)
    assert halves_arrive(two_hosts, keep=keep)
    assert sent() == ({1: resent_mib} if resent_mib else {})


def test_hosts_still_read_their_own_copies_after_py_modules_were_refused(sent, two_hosts, tmp_path):
    (tmp_path / "numpy.py").touch()
    with pytest.raises(oarlock.Refused, match="would hide numpy"):
        oarlock.Session(1, py_modules=[tmp_path / "numpy.py"])
    (tmp_path / "theirs/model.safetensors").symlink_to(tmp_path / "own/model.safetensors")
    assert halves_arrive(two_hosts)
    assert sent() == {}


def test_a_host_without_the_file_takes_a_whole_checkpoint_from_one_that_has_it(sent, two_hosts):
    assert holds(two_hosts, two_hosts.load_checkpoint(PATH), {"w": SHARD})
    assert sent() == {}


def test_a_read_that_hangs_costs_only_time_and_writes_nothing_when_it_returns(two_hosts, tmp_path):
    two_hosts.call(stall_file_reads, tmp_path / "back").gather()
    held = two_hosts.load_checkpoint(PATH)
    (tmp_path / "back").touch()

    def readers():
        return sum(thread.name == "oarlock-fetch" for thread in threading.enumerate())

    until(lambda: two_hosts.call(readers).gather() == [0, 0])
    assert holds(two_hosts, held, {"w": SHARD})
