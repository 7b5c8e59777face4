"""Each stream keeps its own order, and only refs and `exclusive` order one with another."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import threading
import time

import numpy as np
import pytest

import oarlock
from oarlock import CommandError
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import Process, until
from tests.support.sessions import MB
from tests.support.steps import InSteps
from tests.support.work import Log, Tracked


def total(value):
    return oarlock.allreduce(value).item()


@contextlib.contextmanager
def looping(*steps):
    """Repeats each step on a thread of its own while the block runs."""
    stop = threading.Event()

    def repeat(step):
        while not stop.is_set():
            step()

    with concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
        futures = [pool.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            stop.set()
        for future in futures:
            future.result(60)


def test_each_stream_runs_its_commands_once_in_order_and_with_its_own_sums(session):
    def drive(stream, base):
        log, futures = stream.call(Log), []
        for number in range(300):
            stream.send(Log.add, log, number)
            if number % 3 == 0:
                futures.append(stream.call(total, base + number).fetch(number % 4))
        assert [future.result(60) for future in futures] == [4 * (base + n) for n in range(0, 300, 3)]
        assert stream.call(Log.read, log).gather() == [list(range(300))] * 4

    streams = [session, *(session.stream() for _ in range(3))]
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(drive, streams, range(0, 4000, 1000)))


def test_a_stream_has_every_call_while_another_is_held(session, gate):
    session.send(gate.wait)
    stream = session.stream()
    shards = stream.scatter(np.full(MB, rank, np.int32) for rank in range(4))
    assert (stream.allreduce(shards).get(2, 60) == 6).all()
    assert stream.on([3, 1]).call(np.max, shards).gather(60) == [1, 3]
    assert stream.call(len, stream.put(np.ones(MB))).get(timeout_s=60) == MB
    stream.sync(60)
    with pytest.raises(TimeoutError):
        session.sync(0.1)
    gate.open()


def test_large_results_of_two_streams_do_not_mix(session):
    streams = [session.stream() for _ in range(3)]
    futures = [stream.call(work.pattern, 9 * MB, seed).fetch(1) for seed, stream in enumerate(streams)]
    for seed, future in enumerate(futures):
        assert work.digest(future.result(60)) == work.digest(work.pattern(9 * MB, seed))


def test_a_full_stream_blocks_no_other(session, gate):
    full, issued = session.stream(), []
    full.send(gate.wait)
    filler = threading.Thread(
        target=lambda: [issued.append(full.send(len, bytes(MB // 2))) for _ in range(60)]
    )
    filler.start()
    until(lambda: len(issued) > 25)
    for _ in range(100):
        assert session.call(len, bytes(MB // 2)).get(timeout_s=60) == MB // 2
    assert len(issued) < 60
    gate.open()
    filler.join()


def test_a_ref_on_another_stream_waits_for_its_command(session, gate):
    first, second = session.stream(), session.stream()
    made = first.call(lambda: (gate.wait([2]), oarlock.rank())[1])
    futures = [second.call(total, made).fetch(), session.on(2).scatter([[made]]).fetch()]
    del made
    time.sleep(0.2)
    assert not any(future.done() for future in futures)
    gate.open()
    assert [future.result(60) for future in futures] == [6, [2]]


def test_a_result_is_kept_until_every_stream_has_used_it_and_then_freed(session, gate):
    slow, value = session.stream(), session.call(Tracked)
    slow.send(gate.wait)
    name = slow.call(lambda value: type(value).__name__, value)
    del value
    assert session.call(Tracked.count).gather() == [1] * 4
    gate.open()
    assert name.gather() == ["Tracked"] * 4
    until(lambda: session.call(Tracked.count).gather() == [0] * 4)


def test_a_failure_spreads_across_streams_and_ranks(session, gate):
    first, second = session.stream(), session.stream()
    root = InSteps(first).call(lambda: (gate.wait([3]), work.fail_on([3]))[1])
    future = session.on(0).call(abs, second.on([0, 1]).call(abs, root)).fetch()
    time.sleep(0.2)
    assert not future.done()
    gate.open()
    error = future.exception(60)
    assert (error.rank, error.stream, error.command) == (3, 1, root.command)


def test_a_stream_syncs_its_own_errors_and_the_session_all(local):
    first, second = local.stream(), local.stream()
    InSteps(first).send(work.fail_on, [1], "first")
    InSteps(second).send(work.fail_on, [1], "second")
    with pytest.raises(CommandError, match="second"):
        second.sync()
    second.sync()
    with pytest.raises(CommandError, match="first"):
        local.sync()
    InSteps(second).send(abs, InSteps(first).call(work.fail_on, [1], "an input"))
    with pytest.raises(CommandError, match="an input"):
        second.sync()


def test_a_class_is_the_same_on_every_stream_and_keeps_its_state(local):
    class Counter:
        count = 0
        label = "old"

        @classmethod
        def add(cls):
            cls.count += 1
            return cls.count, cls.label

    first, second = local.stream(), local.stream()
    assert [each.call(Counter.add).get() for each in (local, first)] == [(1, "old"), (2, "old")]
    assert [each.call(Counter.add).get() for each in (second, local)] == [(3, "old"), (4, "old")]
    assert first.call(isinstance, second.call(Counter), Counter).get()


def test_close_finishes_every_stream(layout, tmp_path):
    with rig.open_session(4, layout) as session:
        for index in range(3):
            stream = session.stream()
            stream.send(time.sleep, 0.2)
            stream.send((tmp_path / str(index)).touch)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0", "1", "2"]
    for late in (session.stream, lambda: stream.send(int)):
        with pytest.raises(oarlock.SessionClosed):
            late()


def test_a_command_that_races_with_close_runs_or_is_refused(layout, tmp_path):
    def note(path):
        with open(path, "a") as file:
            file.write("x")

    def flood(target):
        for count in itertools.count():
            try:
                target.send(note, tmp_path / "ran")
            except oarlock.SessionClosed:
                return count
            time.sleep(0.0001)

    with concurrent.futures.ThreadPoolExecutor(1) as pool, rig.open_session(4, layout) as session:
        accepted = pool.submit(flood, session.stream().on(3))
        until((tmp_path / "ran").exists)
    assert accepted.result() == len((tmp_path / "ran").read_text())


def test_a_thread_uses_the_stream_that_started_it(local):
    def in_a_thread(value):
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            time.sleep(random.random() / 100)
            return pool.submit(total, value).result()

    streams = [local, local.stream(), local.stream()]
    for _ in range(10):
        refs = [stream.call(in_a_thread, 10**index) for index, stream in enumerate(streams)]
        assert [ref.gather() for ref in refs] == [[4] * 4, [40] * 4, [400] * 4]


def test_a_fault_ends_every_stream(session, gate):
    futures = [session.stream().call(work.sum_forever, 100, gate, [2]).fetch() for _ in range(3)]
    until(lambda: gate.reached)
    Process(session.members[2].pid).kill()
    for future in futures:
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerLost):
            future.result(60)


def test_there_are_sixteen_streams(local):
    streams = [local, *(local.stream() for _ in range(15))]
    futures = [stream.call(total, index).fetch() for index, stream in enumerate(streams)]
    assert [future.result(60) for future in futures] == list(range(0, 64, 4))
    with pytest.raises(oarlock.Refused, match="16 streams"):
        local.stream()


def test_a_weight_swap_beside_four_streams_never_mixes_versions(session):
    def step(model):
        sums = set()
        for _ in range(3):
            time.sleep(random.random() / 2000)
            sums.add(total(model["first"] + model["second"]))
        return sums

    def swap(model, name, version):
        time.sleep(random.random() / 1000)
        model[name] = version

    model, seen = session.put({"first": 0, "second": 0}), []
    streams = [session, *(session.stream() for _ in range(3))]
    with looping(*(lambda stream=stream: seen.append(stream.call(step, model).get()) for stream in streams)):
        for version in range(1, 20):
            with session.exclusive():
                session.send(swap, model, "first", version)
                streams[version % 4].send(swap, model, "second", version)
            until(lambda version=version: {8 * version} in seen)
    assert {tuple(sums) for sums in seen} <= {(8 * version,) for version in range(30)}


def test_exclusive_waits_for_earlier_commands_and_holds_back_even_new_streams(local, gate):
    log, earlier = local.call(Log), local.stream()
    earlier.send(lambda log: (gate.wait(), log.add("earlier")), log)
    with local.exclusive(), local.exclusive():
        local.send(lambda log: (time.sleep(0.1), log.add("inside")), log)
    later = local.stream().call(lambda log: (log.add("later"), log.read())[1], log)
    gate.open()
    assert later.gather() == [["earlier", "inside", "later"]] * 4


def test_other_threads_wait_for_exclusive_but_keep_their_timeouts(local):
    ref = local.put(1)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        with pytest.raises(KeyError), local.exclusive():
            assert isinstance(pool.submit(ref.get, timeout_s=0.1).exception(60), TimeoutError)
            held = pool.submit(ref.get)
            assert ref.get() == 1
            assert not concurrent.futures.wait([held], 0.1).done
            raise KeyError
        assert held.result(60) == 1


def test_exclusive_can_wait_for_a_future_while_a_callback_waits_for_it(local, gate):
    stream, order, called = local.stream(), [], threading.Event()

    def callback(_):
        called.set()
        order.append(stream.put("callback").get())

    stream.call(gate.wait).fetch().add_done_callback(callback)
    with local.exclusive():
        gate.open()
        called.wait()
        future = local.put("inside").fetch()
        future.add_done_callback(lambda _: order.append("second callback"))
        order.append(future.result(60))
    assert until(lambda: len(order) == 3 and order) == ["inside", "callback", "second callback"]


def test_full_windows_exclusive_and_shared_refs_never_deadlock(session):
    streams = [session, *(session.stream() for _ in range(3))]
    refs, counts = collections.deque([session.put(1)], 8), collections.Counter()

    def drive(index):
        chance, stream = random.Random(counts[index] * 4 + index), streams[index]
        with session.exclusive() if chance.random() < 0.1 else contextlib.nullcontext():
            for _ in range(chance.choice([1, 1, 30])):
                stream.on(chance.randrange(4)).send(lambda _: time.sleep(0.001), bytes(900_000))
            refs.append(stream.call(lambda ref: total(ref) // 4, refs[-1]))
        counts[index] += 1

    with looping(*(lambda index=index: drive(index) for index in range(4))):
        until(lambda: all(counts[index] > 8 for index in range(4)), 120)
    assert list(itertools.chain(*(ref.gather(60) for ref in refs))) == [1] * 32


@pytest.mark.parametrize("stream", [0, 1])
def test_busy_covers_the_commands_that_its_own_thread_issues(stream):
    with pytest.raises(oarlock.WorkerStuck), rig.open_session(2, "auto", stall_timeout_s=1) as session:
        target = session.stream() if stream else session
        with session.busy(60):
            target.on(1).send(time.sleep, 2)
            assert target.call(work.sum_after, 2, 1).get() == 1000
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                pool.submit(lambda: target.call(work.sum_after, 30, 1).get()).result()


def test_busy_needs_a_time(local):
    for seconds in (0, -1, float("inf"), float("nan"), "1"):
        with pytest.raises(ValueError, match="positive"), local.busy(seconds):
            pass
