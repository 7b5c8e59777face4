"""The short cuts on a command's way change nothing that a caller can see."""

import marshal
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
import rig
import rig_work as work
from rig_processes import until

import oarlock
from oarlock._native import Numbering, Ring, is_plain, marshal_call, marshal_value, pin, unpin
from oarlock.errors import CorruptFrame
from oarlock.wire.frames import encode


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


def test_a_command_laid_in_a_ring_is_the_same_frame_and_is_checked():
    (writer, reader, memory), numbering, queue = ring_ends(1), Numbering(), []
    for number in range(1, 40, 2):
        parts = [b"head", np.arange(number * 20)]
        assert numbering.post(writer.write, 3, 4, parts, None, False) == -len(encode(0, 0, 0, parts))
        assert numbering.post(writer.write, 3, 4, parts, None, True) == number
        assert reader.read(1 << 20) == encode(3, 4, number, b"".join(parts))
        assert numbering.post(queue.append, 3, 4, parts, None, True) == number + 1
        assert queue.pop() == encode(3, 4, number + 1, b"".join(parts))
    numbering.post(writer.write, 3, 4, b"a marker", None, True)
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


def add_one_to_each(_, *arrays):
    for array in arrays:
        assert array.flags.aligned
        array += 1
    return arrays


def expect_offers(session):
    for number in range(3):
        assert session.call(abs, -number).get() == number


def test_a_result_sent_unasked_is_what_a_fetch_would_return(local, tmp_path):
    for value in [None, True, 1.5, "x" * 100, 1 << 20_000, "\udc80", b"x" * 5000, [1], (2,)]:
        expect_offers(local)
        ref = local.put(value)
        assert [ref.get(), ref.get(), ref.get(3)] == [value] * 3
    expect_offers(local)
    assert local.call(oarlock.rank).get(2) == 2
    expect_offers(local)
    assert local.on([1, 2]).call(oarlock.rank).get() == 1
    expect_offers(local)
    ref = local.call(int)
    local.send(lambda: (threading.Event().wait(0.2), (tmp_path / "later").touch()))
    assert (ref.get(), (tmp_path / "later").exists()) == (0, True)


def test_a_result_sent_unasked_counts_only_if_it_succeeded_everywhere(local, errors, gate):
    for rank in [0, 3] * 20:
        expect_offers(local)
        with pytest.raises(oarlock.CommandError, match="planned failure"):
            local.call(work.fail_on, [rank]).get()
    expect_offers(local)
    with pytest.raises(TimeoutError):
        local.call(gate.wait, [3]).get(timeout_s=0.1)
    gate.open()
    expect_offers(local)
    ref = local.call(int)
    if not (pid := os.fork()):
        try:
            ref.get()
        except RuntimeError:
            os._exit(0)
        os._exit(1)
    assert os.waitpid(pid, 0)[1] == 0
    local.close()
    with pytest.raises(oarlock.SessionClosed):
        ref.get()
    assert not errors


def test_results_sent_unasked_are_freed(local):
    for number in range(1000):
        local.call(abs, number).get()
    until(lambda: local.call(lambda: len(oarlock.membership.commands.held)).get() < 5)


def test_a_result_that_is_tiny_only_on_rank_0_is_freed_before_the_next_command(local):
    def last_stage():
        from oarlock.membership.commands import held

        assert not any(type(value) is np.ndarray for value in held.values())
        return np.ones(1000) if oarlock.rank() == 3 else None

    for _ in range(300):
        local.call(last_stage).get()


def test_threads_can_share_a_session_under_a_debugger():
    def switch_threads(frame, event, arg):
        """A tracer lets other threads run between any two lines."""
        if frame.f_globals["__name__"] == "oarlock.controller.issuer":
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


def test_a_pinned_value_is_read_only_whole_and_under_its_own_number():
    space = memoryview(bytearray(48))
    assert unpin(space, 0) is None
    for number, value in enumerate([None, -1, 1 << 74, 0.5, "x" * 11, b""], 1):
        assert pin(space, 23, number, value)
        assert not any(pin(space, 23, number, other) for other in ["x" * 12, 1 << 75, (), np.int8(1)])
        assert (unpin(space, number), unpin(space, number - 1)) == ((23, 0, number, value), None)
    assert pin(space, 23, 9, "x" * 11)
    for at in range(48):
        space[at] ^= 1
        assert unpin(space, 9) is unpin(space, 8) is None
        space[at] ^= 1


def test_an_offer_waits_for_a_failure_that_another_thread_is_still_reading(local, monkeypatch):
    results, taken = local._generation.results, threading.Event()

    def hear_late(frame, hear=results.hear):
        taken.set()
        time.sleep(0.3)
        hear(frame)

    expect_offers(local)
    monkeypatch.setattr(results, "hear", hear_late)
    ref = local.call(lambda: 1 / (oarlock.rank() - 3))
    assert taken.wait(20)
    time.sleep(0.05)
    with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
        ref.get()


def test_a_ring_unmarshals_only_brief_calls_and_only_after_their_checksum():
    writer, reader, memory = ring_ends()
    brief, long = marshal.dumps((7, (1, "marker"))), marshal.dumps((7, (bytes(256),)))
    for kind, detail, payload in [(1, 0, brief), (1, 0, long), (1, 1, brief), (2, 0, brief), (65, 0, brief)]:
        writer.write(encode(kind, detail, 0, payload))
    payloads = [frame[3] for frame in reader.commands(1 << 20, 1 << 1)]
    assert payloads == [(7, (1, "marker")), long, brief, brief, brief]
    writer.write(encode(1, 0, 0, brief))
    memory[bytes(memory).rindex(b"marker")] ^= 1
    with pytest.raises(CorruptFrame):
        reader.commands(1 << 20, 1 << 1)


def payload_of(*args):
    return marshal_call({abs: ("ref", 7, ())}, abs, args, {}, 1 << 20)[1]


def test_only_values_that_marshal_carries_faithfully_are_plain():
    for value in [0, 1 << 100, -0.0, True, None, "\udc80", "x" * 65_536, b""]:
        assert is_plain(value)
        assert repr(marshal.loads(marshal_value(value, 1 << 20))) == repr(value)
        assert repr(marshal.loads(payload_of(1, value))) == repr((7, (1, value)))
    for value in [np.float64(1), np.str_("x"), signal.SIGINT, bytearray(1), (1,), [], 1j, bytes(65_537)]:
        assert not is_plain(value)
        assert marshal_value(value, 1 << 20) is payload_of(1, value) is None
    assert marshal_value(1 << 100, 10) is payload_of(*[bytes(60_000)] * 20) is None


def test_a_function_is_recalled_only_while_every_guard_holds():
    state = {"a": 1, "b": 2}
    functions = {abs: ("ref", 7, tuple((state.__getitem__, (key,), value) for key, value in state.items()))}
    assert marshal_call(functions, abs, (), {}, 100) == ("ref", marshal.dumps((7, ()), 2))
    assert marshal_call(functions, abs, (), {"x": 1}, 100) == ("ref", None)
    state["b"] = 2.0
    for function in [abs, len, []]:
        assert marshal_call(functions, function, (), {}, 100) == (None, None)
    state.clear()
    with pytest.raises(KeyError):
        marshal_call(functions, abs, (), {}, 100)


def test_a_child_forked_by_a_call_offers_no_result(local):
    def fork(answer):
        if os.fork():
            return "parent"
        time.sleep(0.01)
        return answer

    for answer in ["child", "from the child, and longer"] * 4:
        expect_offers(local)
        ref = local.call(fork, answer)
        time.sleep(0.08)
        assert ref.get() == "parent"


def test_an_ending_after_the_last_result_was_taken_leaves_nothing_unfinished():
    with oarlock.Session(2) as session:
        expect_offers(session)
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
    assert not local.call(lambda: command in oarlock.membership.commands.held).get()


def test_the_callback_thread_stops_watching_when_its_core_is_wanted(local, monkeypatch):
    fetches, ports, watches = local._dispatcher.fetches, local._generation.ports, []
    monkeypatch.setattr(ports, "hurry", lambda *need, hurry=ports.hurry: watches.append(need) or hurry(*need))
    monkeypatch.setattr("oarlock.controller.fetches._switches", lambda: 100 * len(watches))
    monkeypatch.setattr("oarlock.controller.fetches._SHY_S", 600)
    monkeypatch.setattr(fetches, "_eager_from_s", 0.0)
    for _ in range(5):
        assert local.call(time.sleep, 0.2).fetch().result(20) is None
    assert len(watches) == 1
