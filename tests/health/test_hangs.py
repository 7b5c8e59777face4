"""Nothing that a stuck worker does can hide it, and nothing that the runtime does is taken for a hang.

The limits are short here, so that real processes can show each case quickly. The scenarios have the defaults.
"""

import contextlib
import os
import signal
import sys
import threading
import time

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import until

STALL_S = 2


def in_the_background(function):
    def repeat():
        with contextlib.suppress(oarlock.SessionEnded):
            while True:
                function()
                time.sleep(0.1)

    threading.Thread(target=repeat, daemon=True).start()
    work.block_forever()


def forever(function):
    while True:
        with contextlib.suppress(TimeoutError):
            function()
        time.sleep(0.1)


def briefly_busy():
    with oarlock.busy(60):
        time.sleep(0.01)


def busy_in_another_thread():
    def stay_busy():
        with oarlock.busy(600):
            work.block_forever()

    in_the_background(stay_busy)


def holding_the_gil_now_and_then():
    threading.Thread(target=forever, args=[lambda: work.hold_the_gil(2)], daemon=True).start()
    oarlock.recv(0)


HANGS = {
    "prints": lambda: forever(lambda: print("retrying")),
    "polls a key that exists": lambda: forever(lambda: oarlock.store().wait(["there"], 5)),
    "polls a key that does not": lambda: forever(lambda: oarlock.store().wait(["never"], 0.3)),
    "writes to the store": lambda: forever(lambda: oarlock.store().add("count", 1)),
    "waits for a key": lambda: oarlock.store().wait(["never"], 900),
    "keeps entering busy": lambda: forever(briefly_busy),
    "has a thread that keeps entering busy": lambda: in_the_background(briefly_busy),
    "has a thread that stays busy": busy_in_another_thread,
    "has a thread that waits for a key": lambda: in_the_background(
        lambda: oarlock.store().wait(["never"], 900)
    ),
    "has a thread that waits for a peer": lambda: in_the_background(lambda: oarlock.recv(0)),
    "is in a cycle, with a thread that holds the GIL now and then": holding_the_gil_now_and_then,
}


@pytest.mark.parametrize("name", HANGS)
def test_a_hang_is_not_hidden_by_what_the_worker(name):
    def step(hang):
        if oarlock.rank() == 1:
            hang()
        oarlock.allreduce(1.0)

    with oarlock.Session(2, stall_timeout_s=STALL_S) as session:
        session.store.set("there", b"")
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.call(step, HANGS[name]).get(timeout_s=30)
    assert "rank 1" in caught.value.cause


@pytest.mark.parametrize("holds_gil", [False, True])
def test_the_error_has_the_stack_of_the_stuck_streams_thread(holds_gil):
    def the_culprit():
        work.hold_the_gil(600) if holds_gil else work.block_forever()

    def a_bystander():
        work.block_forever()

    def step():
        if oarlock.rank() == 1:
            the_culprit()
        oarlock.allreduce(1.0)

    with oarlock.Session(2, stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.on(1).send(a_bystander)
        session.stream().call(step).get(timeout_s=30)
    text = caught.value.cause
    assert (caught.value.rank, "of stream 1" in text, "GIL" in text) == (1, True, holds_gil)
    assert "in the_culprit" in text and "a_bystander" not in text


@pytest.mark.long
@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("workers", [1, 2])
def test_a_worker_that_never_starts_its_command_is_stuck(holds_gil, workers, gate):
    """Alone, it has the command timeout."""

    def prepare():
        signal.signal(signal.SIGUSR1, lambda *_: (gate.wait(), work.block_forever()))
        if holds_gil:
            threading.Thread(target=lambda: (gate.wait(), work.hold_the_gil(600))).start()

    with oarlock.Session(workers, command_timeout_s=3 if workers == 1 else 600) as session:
        (ref := session.on(rank := workers - 1).call(prepare)).get()
        until(lambda: (each := session.status()[rank]).state == "idle" and each.command >= ref.command)
        gate.open()
        if not holds_gil:
            os.kill(session.members[rank].pid, signal.SIGUSR1)
            until(lambda: gate.reached)
        else:
            until(lambda: rank in session._generation.health.lease.gil_holders)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.call(oarlock.allreduce, 1.0).get(timeout_s=30)
    assert (caught.value.rank, "did not start" in caught.value.cause) == (rank, True)


def test_a_short_command_timeout_does_not_limit_the_runtimes_own_imports():
    session = oarlock.Session(1, command_timeout_s=0.01)
    assert session.ending is None
    with contextlib.suppress(oarlock.WorkerStuck):  # Closing is a command.
        session.close()


@pytest.mark.parametrize("through", ["ref", "exclusive"])
def test_a_hang_on_another_stream_is_found_through_the_wait_for_it(through):
    with oarlock.Session(2, stall_timeout_s=STALL_S) as session:
        stuck = session.stream().call(work.block_forever, [1])
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            with session.exclusive() if through == "exclusive" else contextlib.nullcontext():
                total = session.call(lambda _: oarlock.allreduce(1.0), stuck if through == "ref" else None)
            total.get(timeout_s=30)
    assert (caught.value.rank, "of stream 1" in caught.value.cause) == (1, True)


def test_long_work_on_another_stream_that_no_peer_waits_for_is_no_hang():
    with oarlock.Session(2, stall_timeout_s=STALL_S) as session:
        slow = session.stream().on(1).call(time.sleep, 2 * STALL_S)
        assert session.on(1).call(bool, slow).get() is False


class SlowToPickle:
    def __reduce__(self):
        time.sleep(0.05)
        return bytes, (bytes(np.zeros(100_000, np.uint8)),)


def test_serializing_a_large_result_is_progress():
    with oarlock.Session(2, stall_timeout_s=STALL_S, preload=[__name__]) as session:
        result = session.on(0).call(lambda: [SlowToPickle() for _ in range(80)]).fetch()
        rig.works(session)
        assert len(result.result(60)) == 80


@pytest.mark.parametrize("how", ["send", "allgather_object"])
def test_serializing_a_large_value_for_a_peer_is_progress(how):
    def step():
        value = [SlowToPickle() for _ in range(80 * oarlock.rank())]
        if how == "allgather_object":
            return len(oarlock.allgather_object(value)[1])
        return oarlock.send(value, 0) if oarlock.rank() else len(oarlock.recv(1))

    with oarlock.Session(2, stall_timeout_s=STALL_S, preload=[__name__]) as session:
        assert session.call(step).get() == 80


def test_a_wait_for_keys_is_excused_while_a_member_is_busy():
    def step():
        if oarlock.rank() == 0:
            with oarlock.busy(60):
                time.sleep(2 * STALL_S)
            oarlock.store().set("loaded", b"")
        elif oarlock.rank() == 1:
            oarlock.store().wait(["loaded"], 60)
        return oarlock.allreduce(1).item()

    with oarlock.Session(3, stall_timeout_s=STALL_S) as session:
        assert session.call(step).gather() == [3] * 3


def test_collectives_on_a_helper_thread_are_progress():
    def step():
        def sums():
            for _ in range(8):
                time.sleep(0.5 * oarlock.rank())
                oarlock.allreduce(1.0)

        thread = threading.Thread(target=sums)
        thread.start()
        thread.join()

    with oarlock.Session(2, stall_timeout_s=STALL_S) as session:
        assert session.call(step).gather() == [None] * 2


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_a_thread_that_hangs_while_it_shows_a_wait_is_the_one_that_is_blamed(transport, gate):
    def hang_inside():
        oarlock.store().set("hung", b"")
        work.block_forever()

    def sum_late():
        if oarlock.rank() == 2:
            sys.setprofile(
                lambda at, event, _: (at.f_code.co_name, event) == ("stall", "return") and hang_inside()
            )
        else:
            with oarlock.busy(60):
                gate.wait()
        return oarlock.allreduce(np.ones(1 << 20))

    with oarlock.Session(4, transport=transport, stall_timeout_s=STALL_S) as session:
        session.call(work.sum_once, 1 << 20).get()
        ref = session.call(sum_late)
        until(lambda: session.status()[2].command == ref.command)  # Or a wait may be the first sum's.
        rig.waiting_in_a_collective(session, [2])
        session.store.wait(["hung"], 60)
        gate.open()
        with pytest.raises(oarlock.WorkerStuck, match="hang_inside") as caught:
            ref.get()
        assert caught.value.rank == 2
