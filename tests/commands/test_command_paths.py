"""The short cuts on a command's way change nothing that a caller can see."""

import asyncio
import contextlib
import itertools
import mmap
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._io.frames import encode
from oarlock._native import Numbering, Ring
from oarlock.errors import CorruptFrame
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import until


def ring_ends(count=2):
    memory = memoryview(mmap.mmap(-1, 128 * count + 10_007))
    return Ring(memory, 128, count, 0), Ring(memory, 128, count, 0), memory


def test_a_ring_gives_whole_frames_however_they_were_cut_or_wrapped():
    writer, reader, _ = ring_ends()
    chance = random.Random(0)
    frames = [(1, 2, number, chance.randbytes(chance.choice([0, 1, 300, 5000]))) for number in range(500)]
    wire, received = memoryview(b"".join(encode(*frame) for frame in frames)), []
    while wire:
        wire = wire[writer.write(wire[: chance.choice([1, 20, 3000])]) :]
        received += reader.frames(1 << 20)
        assert not reader.wait(False, 0, 0, 0)
    assert received == frames


def test_a_ring_shows_whole_frames_and_keeps_them_until_they_are_released():
    writer, reader, _ = ring_ends()
    chance = random.Random(0)
    frames = [encode(1, 2, number, chance.randbytes(chance.choice([0, 300, 5000]))) for number in range(500)]
    ends, wire, received = {0, *itertools.accumulate(map(len, frames))}, memoryview(b"".join(frames)), b""
    is_cut = False
    while len(received) < max(ends):
        views, is_cut = reader.peek((reader,), chance.choice([0, 1, 4000, 1 << 20]), is_cut)
        wire = wire[writer.write(wire[: chance.choice([1, 20, 3000, 20_000])]) :]
        received += b"".join(views)
        reader.release((reader,))
        assert len(received) in ends
    assert received == b"".join(frames)
    writer.write(bytes(32))
    with pytest.raises(CorruptFrame):
        reader.peek((reader,), 1 << 20, False)


def test_a_command_laid_in_a_ring_is_the_same_frame_and_is_checked():
    (writer, reader, memory), numbering, queue = ring_ends(1), Numbering(), []
    for number in range(1, 40, 2):
        parts = [b"head", np.arange(number * 20)]
        assert numbering.post(writer.write, 3, 4, parts, None, None) == -len(encode(0, 0, 0, parts))
        assert numbering.post(writer.write, 3, 4, parts, None, 1 << 30) == number
        assert reader.read(1 << 20) == encode(3, 4, number, b"".join(parts))
        assert numbering.post(queue.append, 3, 4, parts, None, 1 << 30) == number + 1
        assert queue.pop() == encode(3, 4, number + 1, b"".join(parts))
    numbering.post(writer.write, 3, 4, b"a marker", None, 1 << 30)
    memory[bytes(memory).index(b"marker")] ^= 1
    with pytest.raises(CorruptFrame):
        reader.frames(1 << 20)


@pytest.mark.parametrize("count", [1, 3, 14, 15, 40])
def test_array_arguments_arrive_apart_aligned_and_writable(session, count):
    arrays = [np.full(1 + 37 * index**2 % 900, index, ["i1", "f8", "G"][index % 3]) for index in range(count)]
    for workers in [session, session.on([1, 2])] * 3:
        copies = workers.call(add_one_to_each, "odd", *arrays).get(2)
        for copy, array in zip(copies, arrays, strict=True):
            np.testing.assert_array_equal(copy, array + 1, strict=True)


def test_arrays_refs_and_keywords_go_together_and_odd_arrays_keep_their_meaning(session):
    whole, stored = np.arange(12.0).reshape(3, 4), session.put(5)
    for _ in range(2):  # The second time, the function and the dtype are known.
        assert session.call(np.add, whole, stored, dtype="f4").get().tolist() == (whole + 5).tolist()
        assert session.call(np.shares_memory, whole[:2], whole[1:]).get()
        assert not session.call(np.shares_memory, whole[:1], whole[1:]).get()
        for odd in whole.T, whole[:, 1], whole[:0], np.array(2.0), whole.astype(">f8"), whole.astype("M8[s]"):
            np.testing.assert_array_equal(session.call(np.copy, odd).get(), odd, strict=True)


@pytest.mark.parametrize("depth", [None, 1])
def test_an_array_is_captured_at_its_call_although_the_command_leaves_later(local, depth, gate):
    stream, array, sums = local.stream(depth), np.zeros(1000), []
    stream.send(gate.wait)
    for in_step in (False, True) * 2:
        with stream.step() if in_step else contextlib.nullcontext():
            sums.append(stream.call(np.sum, array))
            array += 1
    gate.open()
    assert [each.get() for each in sums] == [0, 1000, 2000, 3000]


@pytest.mark.parametrize("count", [10, 600, 40_000])
def test_arrays_in_a_step_arrive_aligned_and_writable(session, count):
    arrays = [np.ones(count, "i1"), np.ones(count, "G")]
    for workers, first in itertools.product([session, session.on([1, 2])], ["odd", {"needs": "pickle"}]):
        with session.step():
            copies = workers.call(add_one_to_each, first, *arrays)
        assert [each.tolist() for each in copies.get(2)] == [[2] * count] * 2


def add_one_to_each(_, *arrays):
    for array in arrays:
        assert array.flags.aligned
        array += 1
    return arrays


def test_a_get_is_ordered_after_later_commands_and_fails_if_any_rank_did(local, errors, tmp_path):
    for value in [None, True, 1.5, "x" * 100, 1 << 20_000, "\udc80", b"x" * 5000, [1], (2,)]:
        ref = local.put(value)
        assert [ref.get(), ref.get(), ref.get(3)] == [value] * 3
    ref = local.call(int)
    local.send(lambda: (threading.Event().wait(0.2), (tmp_path / "later").touch()))
    assert (ref.get(), (tmp_path / "later").exists()) == (0, True)
    for rank in [0, 3] * 20:
        with pytest.raises(oarlock.CommandError, match="planned failure"):
            local.call(work.fail_on, [rank]).get()
    assert not errors


def test_a_prefetched_result_is_what_a_fetch_would_bring(local):
    fetched = local._queue.fetches._results
    until(lambda: local.call(oarlock.rank).get() == 0 and fetched.prefetched[0])
    for value in [None, 1.5, "text", b"x" * 2000, [1], -3] * 20:
        assert local.call(abs, -1).get() == 1
        assert local.call(lambda value: value, value).get() == value
        assert local.on([3, 2]).call(oarlock.rank).get() == 2
        assert local.call(oarlock.rank).get(1) == 1
        assert local.call(abs, -1).get() == 1
        with pytest.raises(oarlock.CommandError, match="failure on 3"):
            local.call(work.fail_on, [3]).get()
        broken = local.call(work.fail_on, [3])
        assert local.on(0).call(abs, -1).get() == 1
        with pytest.raises(oarlock.CommandError, match="failure on 3"):
            local.on(0).call(abs, broken).get()


def test_a_prefetched_result_is_refused_after_close():
    with oarlock.Session(2) as session:
        assert session.call(abs, -1).get() == 1
        ref = session.call(abs, -2)
        assert ref.get() == 2
    with pytest.raises(oarlock.SessionClosed):
        ref.get()


def test_a_dropped_result_is_freed_before_the_next_command(local):
    def last_stage():
        assert not oarlock._protocol.commands.held
        return np.ones(1000) if oarlock.rank() == 3 else None

    for _ in range(300):
        local.call(last_stage).get()


def test_threads_can_share_a_session_under_a_debugger():
    def switch_threads(frame, event, arg):
        """A tracer lets other threads run between any two lines."""
        if frame.f_globals["__name__"] == "oarlock._controller.commands.sequencer":
            time.sleep(0)
            return switch_threads

    def steps(value):
        return {
            (session.call(abs, value).get(), session.call(abs, value).fetch().result()) for _ in range(200)
        }

    before = threading.gettrace()
    threading.settrace(switch_threads)
    try:
        with oarlock.Session(2) as session, ThreadPoolExecutor(4) as pool:
            assert list(pool.map(steps, range(4))) == [{(value, value)} for value in range(4)]
    finally:
        threading.settrace(before)


def test_small_commands_cannot_starve_a_large_one(session):
    stop = threading.Event()

    def flood():
        while not stop.is_set():
            session.send(sum, b"slow enough to keep the queue full" * 6)

    flooder = threading.Thread(target=flood)
    flooder.start()
    try:
        for _ in range(8):
            assert session.call(len, np.ones(1_000_000, "u1")).get(timeout_s=60) == 1_000_000
    finally:
        stop.set()
        flooder.join()
    rig.works(session)


def test_a_get_waits_for_a_failure_that_another_thread_is_still_reading(local, monkeypatch):
    results, taken = local._generation.results, threading.Event()

    def hear_late(frame, hear=results.hear):
        taken.set()
        time.sleep(0.3)
        hear(frame)

    monkeypatch.setattr(results, "hear", hear_late)
    ref = local.call(lambda: 1 / (oarlock.rank() - 3))
    assert taken.wait(20)
    time.sleep(0.05)
    with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
        ref.get()


def test_a_run_of_plain_sends_gives_each_error_its_own_command(session, errors, gate):
    session.send(gate.wait)
    first = session.put(None).command
    for number in range(500):
        session.send(int, "not a number" if number % 100 == 7 else "1")
    gate.open()
    until(lambda: len(errors) == 5)
    assert [b.command - a.command for a, b in itertools.pairwise(errors)] == [100] * 4
    assert errors[0].command - first in (8, 9)  # One more if the ref was freed in between.
    for _ in errors:
        with pytest.raises(oarlock.CommandError):
            session.sync()


def test_plain_sends_of_an_async_function_each_run_to_their_end(local, gate):
    local.send(gate.wait)
    start = local.call(time.monotonic)
    for _ in range(10):
        local.send(asyncio.sleep, 0.02)
    gate.open()
    assert local.call(time.monotonic).get() - start.get() >= 0.2


def test_a_child_forked_by_a_call_gives_no_result(local):
    def fork(answer):
        if os.fork():
            return "parent"
        time.sleep(0.01)
        return answer

    for answer in ["child", "from the child, and longer"] * 4:
        ref = local.call(fork, answer)
        time.sleep(0.08)
        assert ref.get() == "parent"


def test_an_ending_after_the_last_result_was_taken_leaves_nothing_unfinished():
    with oarlock.Session(2) as session:
        assert session.call(abs, -1).get() == 1
        os.kill(session.members[1].pid, signal.SIGKILL)
        until(lambda: session.ending)
    assert isinstance(session.ending, oarlock.WorkerLost)


def test_dropping_a_ref_runs_no_python_for_ctrl_c_to_land_in(local, monkeypatch):
    events = []
    monkeypatch.setattr(sys, "unraisablehook", events.append)
    refs = [local.call(np.ones, 10), oarlock.Ref.__new__(oarlock.Ref)]  # As Ctrl-C leaves one half made.
    command = refs[0].command
    sys.setprofile(lambda frame, event, _: event == "call" and events.append(frame))
    refs.clear()
    sys.setprofile(None)
    assert not events
    assert not local.call(lambda: command in oarlock._protocol.commands.held).get()
