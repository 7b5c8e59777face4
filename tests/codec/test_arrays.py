"""Arrays arrive whole, as they were at the call, whatever their size, type or layout."""

import fcntl
import os
import stat
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._io.chunks import send_chunks
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import part_of, until
from tests.support.sessions import MB
from tests.support.work import digest, pattern


def test_sizes_around_every_boundary_arrive_whole(session):
    edges = [1 << 16, MB // 2, MB, 2 * MB]
    sizes = [0, 1, *(edge + step for edge in edges for step in (-321, -256, -192, -1, 0, 1)), 35 * MB + 1]
    for size in sizes:
        array = pattern(size, size)
        for value in (array, array.tobytes()):
            ref = session.put(value)
            assert session.call(digest, ref).gather() == [digest(value)] * 4
            assert session.call(digest, value).gather() == [digest(value)] * 4
            assert digest(ref.get(size % 4)) == digest(value)


def test_named_arrays_of_any_type_and_layout_travel_both_ways(session):
    def shard(rank, rows):
        base = np.random.default_rng(rank).normal(0, 50, (rows, 301))
        frozen = base.astype(np.int16)
        frozen.flags.writeable = False
        return {
            "bfloat16 columns": base.astype(ml_dtypes.bfloat16)[:, ::3],
            "float8 transposed": base.astype(ml_dtypes.float8_e4m3fn).T,
            "big-endian reversed": base.astype(">f4")[::-1],
            "broadcast": np.broadcast_to(base[0], base.shape),
            "dates": base.astype(np.int64).view("M8[s]"),
            "read-only": frozen,
            "scalar": np.array(rank),
            "empty": base[:0],
        }

    def describe(arrays):
        return {name: digest(array) for name, array in arrays.items()}

    for rows in (2, 2000):
        shards = [shard(rank, rows) for rank in range(4)]
        ref = session.scatter(shards)
        assert session.call(describe, ref).gather() == list(map(describe, shards))
        assert list(map(describe, ref.gather())) == list(map(describe, shards))
        assert list(map(describe, session.call(shard, 1, rows).gather())) == [describe(shards[1])] * 4


@pytest.mark.parametrize("count", [100, MB])
def test_the_caller_may_overwrite_an_array_as_soon_as_it_is_passed(session, gate, count):
    buffer = np.zeros(count)

    def refilled():
        for rank in range(4):
            buffer[:] = 10 + rank
            yield buffer

    session.send(gate.wait)
    refs = []
    for number, issue in enumerate(
        (session.put, lambda x: session.call(np.copy, x), lambda x: session.scatter([x] * 4))
    ):
        buffer[:] = number
        refs.append(issue(buffer))
    refs.append(session.scatter(refilled()))
    buffer[:] = -1
    gate.open()
    seen = [session.call(lambda x: np.unique(x).tolist(), ref).gather() for ref in refs]
    assert seen == [[[0]] * 4, [[1]] * 4, [[2]] * 4, [[10], [11], [12], [13]]]


def test_old_results_never_change(session):
    def step(number):
        return oarlock.allreduce(np.full(100_000 if number % 100 == 0 else 500, number))

    refs = [session.call(step, number) for number in range(1000)]
    fetched = [ref.get(number % 4) for number, ref in enumerate(refs)]
    assert [np.unique(each).tolist() for each in fetched] == [[4 * n] for n in range(1000)]
    held = session.call(lambda arrays: [np.unique(each).item() for each in arrays], refs)
    assert held.gather() == [[4 * n for n in range(1000)]] * 4


@pytest.mark.parametrize("count", [100, MB])
def test_every_copy_is_writable_and_private(session, count):
    original = np.zeros(count)
    original.flags.writeable = False
    ref = session.put(original)
    session.on(1).send(np.ndarray.fill, ref, 1)
    ref.get(0).fill(2)
    assert [np.unique(each).tolist() for each in ref.gather()] == [[0], [1], [0], [0]]
    assert not original.any()


def test_scatter_holds_one_value_of_an_iterator_at_a_time(session):
    made, living = [], []

    def make(rank):
        living.append(sum(each() is not None for each in made))
        shard = np.full(4 * MB, rank, np.uint8)
        made.append(weakref.ref(shard))
        return shard

    assert session.call(np.max, session.scatter(map(make, range(4)))).gather() == [0, 1, 2, 3]
    assert living == [0] * 4


def test_a_large_put_blocks_only_its_thread_and_is_numbered_when_whole(session, monkeypatch):
    reached, release = threading.Event(), threading.Event()
    work.halfway_through_a_push(lambda: (reached.set(), release.wait(60)), monkeypatch.setattr)
    array = pattern(64 * MB)
    with ThreadPoolExecutor(1) as pool:
        pushed = pool.submit(session.put, array)
        assert reached.wait(60)
        try:
            meanwhile = session.put(1)
            rig.works(session)
            assert not pushed.done()
        finally:
            release.set()
    assert pushed.result().command > meanwhile.command
    assert session.call(digest, pushed.result()).gather() == [digest(array)] * 4


def test_many_threads_can_push_and_fetch_at_once(session):
    def round_trip(seed):
        array = pattern((seed + 1) * MB + seed, seed)
        return digest(session.put(array).get(seed % 4)) == digest(array)

    with ThreadPoolExecutor(6) as pool:
        assert all(pool.map(round_trip, range(18)))


def test_dropped_and_abandoned_shards_give_their_memory_back(session):
    def abandoned():
        yield np.ones(100 * MB, np.uint8)
        raise OSError("the disk failed")

    rig.works(session)
    worker = part_of(session, "worker")
    before = worker.memory_bytes()
    for _ in range(3):
        session.on(0).put(np.ones(100 * MB, np.uint8))
        with pytest.raises(OSError, match="the disk failed"):
            session.scatter(abandoned())
    until(lambda: worker.memory_bytes() - before < 90 * MB, 10, "the worker to free its shards")


@pytest.mark.heavy
def test_512_mb_passes_through_real_64_kb_pipes(monkeypatch):
    def never_widen(fd, command, *rest):
        if command == fcntl.F_SETPIPE_SZ:
            raise PermissionError
        return control(fd, command, *rest)

    def plumbing():
        sizes = []
        for fd in map(int, os.listdir("/proc/self/fd")):
            if os.path.exists(f"/proc/self/fd/{fd}") and stat.S_ISFIFO(os.fstat(fd).st_mode):
                sizes.append(fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ))
        return sizes

    def counting(stream, buffers, *rest):
        if stat.S_ISFIFO(os.fstat(stream.write_fd).st_mode):
            assert control(stream.write_fd, fcntl.F_GETPIPE_SZ) <= 1 << 16
            piped.extend(memoryview(buffer).nbytes for buffer in buffers)
        return send_chunks(stream, buffers, *rest)

    array, control, sizes, piped = pattern(512 * MB), fcntl.fcntl, [], []
    monkeypatch.setattr("oarlock._controller.transfer.sender.send_chunks", counting)
    monkeypatch.setattr(fcntl, "fcntl", never_widen)
    with oarlock.Session(2, transport="pipe") as session:
        before = len(session.on(0).call(plumbing).get())
        work.halfway_through_a_push(
            lambda: sizes.extend(session.on(0).call(plumbing).get()), monkeypatch.setattr
        )
        ref = session.put(array)
        assert session.call(digest, ref).gather() == [digest(array)] * 2
        assert digest(ref.get(1)) == digest(array)
    assert len(sizes) > before, "the push used no pipe"
    assert max(sizes) <= 1 << 16
    assert sum(piped) >= array.nbytes


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("layout", "size_bytes"),
    [("pipe", 2**31 + 1), ("tcp", 2**31 + 1), ("auto", 2**31 - 1), ("auto", 2**32 + 1), ("hosts", 2**31 + 1)],
)
def test_a_shard_past_32_bit_lengths_is_pushed_and_fetched_whole(layout, size_bytes):
    if os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < 3 * size_bytes:
        pytest.skip("the copies do not fit in this machine's memory")
    array = pattern(size_bytes)
    expected = digest(array)
    with rig.open_session(2, layout) as session:
        ref = session.scatter([np.zeros(1), array])
        del array
        assert session.call(digest, ref).get(1) == expected
        assert digest(ref.get(1)) == expected


@pytest.mark.heavy
def test_a_bytes_object_past_32_bit_lengths_travels_too():
    if os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < 4 * 2**31:
        pytest.skip("the copies do not fit in this machine's memory")
    with oarlock.Session(1) as session:
        for _ in range(3):
            session.put(b"")
        ref = session.put(bytes(2**31 + 1))
        assert len(ref.get()) == 2**31 + 1


@pytest.mark.heavy
def test_a_death_halfway_through_a_push_is_an_error_and_shows_no_partial_array(layout, monkeypatch, tmp_path):
    with rig.open_session(2, layout) as session:
        work.halfway_through_a_push(part_of(session, "worker", 1).kill, monkeypatch.setattr)
        array = pattern(512 * MB)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerLost) as caught:
            session.send(lambda x: (tmp_path / "seen").touch(), array)
        began = time.monotonic()
    assert time.monotonic() - began < rig.PROMISE_S
    assert caught.value.rank == 1
    assert not (tmp_path / "seen").exists()


@pytest.mark.heavy
def test_a_death_halfway_through_a_reply_is_an_error_and_shows_no_partial_array(layout):
    with rig.open_session(2, layout) as session:
        ref = session.on(1).call(pattern, 512 * MB)
        session.on(1).call(work.halfway_through_a_push, lambda: os.kill(os.getpid(), 9)).get()
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerLost) as caught:
            ref.get()
        began = time.monotonic()
    assert time.monotonic() - began < rig.PROMISE_S
    assert caught.value.rank == 1
