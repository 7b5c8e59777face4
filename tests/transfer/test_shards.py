"""Large values arrive whole, on every transport, without holding up other commands."""

import ctypes
import hashlib
import itertools
import sys
import threading
import time
import tracemalloc

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import oarlock
from oarlock._codec.values import LazyArray, Serialized, load
from oarlock._controller.transfer import connection_budget, push, sender
from oarlock._io.frames import checksum
from tests.support import sessions as rig

MIB = 1 << 20


@pytest.fixture(scope="module", params=["auto", "pipe", "tcp", "fleet"])
def session(request):
    if request.param == "fleet":
        with oarlock.local_fleet(2, 3) as fleet, oarlock.Session(4, hosts=fleet.hosts) as session:
            yield session
    else:
        with oarlock.Session(4, transport=request.param) as session:
            yield session


def noise(size_bytes, seed=0):
    return np.frombuffer(np.random.default_rng(seed).bytes(size_bytes), np.uint8)


def digest(value):
    if isinstance(value, dict):
        return [(name, digest(each)) for name, each in value.items()]
    return value.dtype, value.shape, hashlib.sha1(value.tobytes()).digest()


def many_arrays(count):
    dtypes = (np.float32, ml_dtypes.bfloat16, np.int8, "datetime64[s]")
    return {f"w{at}": noise(at % 500 * 8, at).view(dtypes[at % 4]) for at in range(count)}


@pytest.mark.parametrize("size_bytes", [MIB - 200, MIB + 1, 4 * MIB - 256, 37 * MIB + 5])
def test_put_and_scatter_deliver_every_byte(session, size_bytes):
    shards = [noise(size_bytes + rank, rank) for rank in range(4)]
    assert session.call(digest, session.put(shards[0])).gather() == [digest(shards[0])] * 4
    for values in (shards, iter(shards)):
        assert session.call(digest, session.scatter(values)).gather() == list(map(digest, shards))
    assert session.on(3).call(digest, shards[1]).get() == digest(shards[1])


@pytest.mark.parametrize("keep", [False, True])
def test_thousands_of_named_arrays_arrive_aligned_and_writable(session, keep):
    arrays = many_arrays(5000)
    held = session.on([0, 3]).put(arrays, keep=keep)
    assert session.on(3).call(digest, held).get() == digest(arrays)
    usable = session.on([0, 3]).call(
        lambda d: all(x.flags.writeable and x.flags.aligned for x in d.values()), held
    )
    assert usable.gather() == [True] * 2


def test_many_small_arrays_in_one_long_run_arrive_in_place(session):
    arrays = dict(enumerate(np.array_split(noise(72 * MIB), 50_000)))
    assert session.call(digest, session.scatter([arrays] * 4)).get(2) == digest(arrays)


def test_a_strided_array_is_not_copied_whole(session):
    view = np.arange(48 * MIB, dtype="uint32").reshape(3, 4096, 4096)[::-1, :, 1::2]
    tracemalloc.start()
    try:
        held = session.on(1).put(view)
        assert tracemalloc.get_traced_memory()[1] < view.nbytes * 2 // 3
    finally:
        tracemalloc.stop()
    assert session.on(1).call(digest, held).get() == digest(view)


@given(st.data())
def test_any_range_of_a_serialized_value_is_that_range_of_the_whole(data):
    cube = np.arange(7 * 5 * 9, dtype="int16").reshape(7, 5, 9)
    steps = data.draw(st.tuples(*[st.sampled_from([1, 2, -1, -3])] * 3))
    view = cube[:: steps[0], :: steps[1], :: steps[2]].transpose(data.draw(st.permutations(range(3))))
    value = data.draw(st.sampled_from([{"view": view, "t": cube.T}, many_arrays(70)]))
    serialized = Serialized(value, canonical=data.draw(st.booleans()))
    start = data.draw(st.integers(0, serialized.size_bytes - 1))
    stop = data.draw(st.integers(start + 1, serialized.size_bytes))
    assert b"".join(serialized.pieces(start, stop)) == serialized.whole()[start:stop]
    assert digest(load(serialized.whole())) == digest(value)


@pytest.mark.parametrize("canonical", [False, True])
def test_an_array_named_twice_arrives_as_one(canonical):
    arrays = many_arrays(70)
    got = load(Serialized(arrays | {"tied": arrays["w5"]}, canonical).whole())
    assert got["tied"] is got["w5"]


class Gated(LazyArray):
    """Zeros, of which the last bytes come only after `before_the_end` has returned."""

    def __init__(self, size_bytes, before_the_end):
        super().__init__(np.dtype("uint8"), (size_bytes,))
        self.before_the_end = before_the_end

    def read(self, start, stop):
        if stop == self.nbytes:
            self.before_the_end()
        return memoryview(bytes(stop - start))


@pytest.mark.parametrize("keep", [False, True])
def test_a_push_that_is_given_up_leaves_the_session_sound(session, keep):
    reads = iter([0])  # Naming the shard reads it once before it is sent.
    with pytest.raises(ZeroDivisionError):
        session.put(Gated(80 * MIB, lambda: next(reads, None) == 0 or 1 / 0), keep=keep)
    shard = noise(40 * MIB)
    assert session.call(digest, session.put(shard, keep=keep)).gather() == [digest(shard)] * 4


class Model:
    def swap(self, weights):
        self.weights = weights

    def step(self):
        return oarlock.allreduce(np.array([self.weights[0], self.weights[-1]], "int64")).tolist()


def test_weights_stream_in_beside_steps_and_swap_at_one_command(session):
    model = session.call(Model)
    session.send(Model.swap, model, session.put(np.ones(8, "uint8")))
    session.sync()  # Each worker imports this module first, and none should wait for that in a sum.
    half_sent, stepped, swaps = threading.Event(), threading.Event(), []

    def shards():
        for rank in range(4):
            if rank == 2:
                half_sent.set()
                assert stepped.wait(60)
            yield np.full(24 * MIB, 2, "uint8")

    loader = threading.Thread(
        target=lambda: swaps.append(session.call(Model.swap, model, session.scatter(shards())))
    )
    loader.start()
    steps, while_half_sent = [], 0
    while loader.is_alive():
        while_half_sent += half_sent.is_set()
        steps.append(session.call(Model.step, model))
        steps[-1].get()
        if while_half_sent == 5:
            stepped.set()
    steps.append(session.call(Model.step, model))
    for step in steps:
        assert step.gather() == [[4, 4] if step.command < swaps[0].command else [8, 8]] * 4


def test_many_threads_put_to_many_workers_within_the_usual_descriptor_limit():
    program = """
        import resource
        from concurrent.futures import ThreadPoolExecutor
        import numpy as np, oarlock

        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
        shard = np.ones(1 << 20, np.uint8)
        with oarlock.Session(64) as session, ThreadPoolExecutor(24) as pool:
            sums = pool.map(lambda _: session.call(np.sum, session.put(shard)).gather(), range(24))
            print(list(sums) == [[len(shard)] * 64] * 24)
    """
    assert rig.run(program) == "True\n"


@pytest.mark.parametrize(("sessions", "workers", "threads"), [(1, 48, 30), (1, 2, 600), (8, 8, 80)])
def test_many_pushes_at_once_stay_within_the_usual_descriptor_limit(sessions, workers, threads):
    program = """
        import contextlib, resource, sys, threading, time
        from concurrent.futures import ThreadPoolExecutor
        import numpy as np, oarlock
        from oarlock._controller.transfer import push, sender

        def slowly(stream, pieces, on_slice, *rest, send=sender.send_chunks):
            # Pushes are held until no more connections open, so that they overlap as larger ones would.
            arrivals.append(time.monotonic())
            while not crowded.is_set() and not crowded.wait(1):
                on_slice(True)  # Or a long hold would be a silent link.
                if time.monotonic() > arrivals[-1] + 2:
                    crowded.set()
            return send(stream, pieces, on_slice, *rest)

        def scatter(number):
            session = started[number % sessions]
            return session.call(np.sum, session.scatter([shard] * workers)).gather()

        sessions, workers, threads = map(int, sys.argv[1:])
        arrivals, crowded = [], threading.Event()
        sender.send_chunks, push.usable_cores = slowly, lambda: 32
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
        shard = np.ones(1_100_000, np.uint8)
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(threads) as pool:
            layouts = [workers] * sessions
            started = [stack.enter_context(oarlock.Session(each, transport="pipe")) for each in layouts]
            print(list(pool.map(scatter, range(threads))) == [[len(shard)] * workers] * threads)
    """
    assert rig.run(program, sessions, workers, threads) == "True\n"


def test_a_chunk_damaged_on_its_connection_ends_the_generation(monkeypatch):
    def send_other_bytes(stream, pieces, on_slice, *rest, send=sender.send_chunks):
        data = b"".join(pieces)
        if len(data) < MIB:
            return send(stream, pieces, on_slice, *rest)
        send(stream, [bytes(len(data))], on_slice)
        return checksum(data)

    monkeypatch.setattr(sender, "send_chunks", send_other_bytes)
    with pytest.raises(oarlock.LinkFailed, match="checksum"), oarlock.Session(1, transport="tcp") as session:
        session.put(noise(9 * MIB))


def test_a_value_that_changes_after_it_was_named_is_refused_and_the_session_lives(session):
    array = np.zeros(80 * MIB, np.uint8)

    class Changing(LazyArray):
        def read(self, start, stop):
            array[start:stop] += 1
            return array.data[start:stop]

    with pytest.raises(ValueError, match="changed while it was being sent"):
        session.put(Changing(array.dtype, array.shape))
    assert session.call(digest, session.put(array)).gather() == [digest(array)] * 4


def test_a_write_to_a_value_that_was_put_reaches_no_other_worker(session):
    held = session.put(np.ones(80 * MIB, np.uint8))
    session.on([0, 3]).call(np.ndarray.fill, held, 2).gather()
    assert session.call(lambda x: (int(x.min()), int(x.max())), held).gather() == [
        (2, 2),
        (1, 1),
        (1, 1),
        (2, 2),
    ]


def test_a_worker_killed_during_a_push_is_an_error():
    with pytest.raises(oarlock.WorkerLost), oarlock.Session(2) as session:
        doomed = session.on(1)
        doomed.put(Gated(64 * MIB, lambda: doomed.call(ctypes.string_at, 0).get()))


def test_a_worker_that_holds_the_gil_delays_only_pushes_to_itself():
    shard = noise(64 * MIB)
    with oarlock.Session(2) as session:
        session.on(0).send(lambda: ctypes.PyDLL(None).sleep(9))
        time.sleep(0.5)
        slow = []
        thread = threading.Thread(target=lambda: slow.append(session.on(0).put(shard)))
        thread.start()
        time.sleep(0.5)
        assert session.on(1).call(digest, session.on(1).put(shard)).get() == digest(shard)
        assert not slow
        thread.join()
        assert session.on(0).call(digest, slow[0]).get() == digest(shard)


@pytest.mark.parametrize("size_bytes", [MIB + 1, 70 * MIB + 3])
def test_values_arrive_by_the_plan_for_real_links(size_bytes, monkeypatch):
    monkeypatch.setattr(push.routes, "is_far", lambda _: True)
    shards = [noise(size_bytes, rank) for rank in range(4)]
    with oarlock.local_fleet(2, 2) as fleet, oarlock.Session(4, hosts=fleet.hosts) as session:
        assert session.call(digest, session.put(shards[0])).gather() == [digest(shards[0])] * 4
        assert session.call(digest, session.scatter(shards)).gather() == list(map(digest, shards))


def test_ctrl_c_anywhere_in_giving_connections_back_loses_none():
    def interrupt(frame, event, _):
        # Python runs signal handlers after a native call.
        if event == "c_return" and frame.f_code.co_name == "share" and next(countdown) == 0:
            raise KeyboardInterrupt

    pool, before, interrupted = connection_budget.ConnectionPool(None), dict(connection_budget._shares), 0
    for calls in range(5):
        countdown = itertools.count(calls, -1)
        try:
            with pool.share(4, bool):
                sys.setprofile(interrupt)
        except KeyboardInterrupt:
            interrupted += 1
        finally:
            sys.setprofile(None)
        assert connection_budget._shares == before
    assert 0 < interrupted < 5


def test_a_kernel_that_is_slow_to_find_huge_pages_does_not_look_like_a_silent_link(monkeypatch):
    monkeypatch.setattr("oarlock._controller.transfer.courier.usable_cores", lambda: 1)  # For one long run.

    def slow_down():
        from oarlock._os.pages import HUGE_BYTES, Pages

        Pages.enlarge = lambda _, start, stop: time.sleep((stop - start) / HUGE_BYTES)

    with oarlock.Session(1) as session:
        session.call(slow_down).get()
        assert session.call(np.sum, session.put(np.ones(24 << 20, "u1"), keep=True)).get() == 24 << 20
