"""Every worker reads every command, but only its own are its progress."""

import concurrent.futures
import contextlib
import threading
import time

import pytest

import oarlock
from oarlock._protocol.health import LONG_BACKLOG
from tests.support.sessions import PROMISE_S, open_session
from tests.support.steps import slow_step

TRAFFIC = {
    "calls": lambda session, refs: session.on(2).call(int).get(),
    "dropped refs": lambda session, refs: refs.pop(),
    "fetches": lambda session, refs: refs[0].gather(),
    "flood": lambda session, refs: [session.on(2).send(int) for _ in range(200)],
}


@pytest.mark.parametrize(("traffic", "layout"), [*((each, "auto") for each in TRAFFIC), ("calls", "hosts")])
def test_they_hide_no_recv_that_will_never_be_answered(traffic, layout):
    with contextlib.suppress(oarlock.SessionEnded), open_session(3, layout, stall_timeout_s=2) as session:
        refs = [session.on(2).call(int) for _ in range(300)]
        session.on(1).send(oarlock.recv, 0)
        expiry_s = time.monotonic() + PROMISE_S
        while not session.ending and time.monotonic() < expiry_s:
            TRAFFIC[traffic](session, refs)
            time.sleep(0.05)
        session.on(0).send(oarlock.send, "too late", 1)
    assert isinstance(session.ending, oarlock.WorkerStuck) and session.ending.rank == 0


def send_slowly():
    def run():
        for _ in range(60):
            time.sleep(0.1)
            oarlock.send(None, 2)
        oarlock.send("value", 1)

    (thread := threading.Thread(target=run)).start()
    thread.join()


@pytest.mark.parametrize("work", ["commands", "fetches", "thread"])
def test_a_ranks_own_work_among_them_is_progress(work):
    with oarlock.Session(3, stall_timeout_s=4) as session, slow_step():
        own = session.on(0).call(int)
        answer = session.on(1).call(oarlock.recv, 0).fetch()
        if work == "thread":
            session.on(0).send(send_slowly)
        for _ in range(60):
            if work == "thread":
                session.on(2).call(oarlock.recv, 0).get()
                continue
            session.on(2).call(time.sleep, 0.1).get()
            own.get() if work == "fetches" else session.on(0).send(int)
        if work != "thread":
            session.on(0).send(oarlock.send, "value", 1)
        assert answer.result() == "value"


@pytest.mark.parametrize(("size_bytes", "ahead"), [(900_000, 18), (32 << 20, 0)], ids=["queue", "staging"])
@pytest.mark.parametrize("is_whole", [False, True], ids=["the recv waits from its call", "issued whole"])
def test_a_send_may_wait_behind_another_ranks_full_queue(size_bytes, ahead, is_whole):
    def nap(index, _):
        time.sleep(0.5 * (index < 18))

    with oarlock.Session(3, stall_timeout_s=4) as session:
        with session.step() if is_whole else slow_step():
            for index in range(ahead + 16):
                if index == ahead:
                    answer = session.on(1).call(oarlock.recv, 0).fetch()
                session.on(2).send(nap, index, bytes(size_bytes))
            session.on(0).send(oarlock.send, "value", 1)
        assert answer.result() == "value" and not session.sync()


@pytest.mark.long
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="while pushes outrun a rank, a send may wait")
def test_commands_that_keep_the_queue_full_hide_no_recv_that_will_never_be_answered():
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(3, stall_timeout_s=4) as session:
        session.on(1).send(oarlock.recv, 0, tag=1)
        expiry_s = time.monotonic() + PROMISE_S
        while not session.ending and time.monotonic() < expiry_s:
            session.on(2).send(lambda _: time.sleep(0.1), bytes(32 << 20))
        session.on(0).send(oarlock.send, "too late", 1, tag=1)
    assert isinstance(session.ending, oarlock.WorkerStuck)


def nap_in_busy(seconds, _):
    with oarlock.busy(60):
        time.sleep(seconds)


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_send_may_wait_for_room_behind_a_busy_rank_and_no_longer(is_answered):
    with (
        contextlib.suppress(oarlock.WorkerStuck),
        oarlock.Session(3, stall_timeout_s=4) as session,
        slow_step(),
    ):
        answer = session.on(1).call(oarlock.recv, 0).fetch()
        for seconds in (7, 0, 0):
            session.on(2).send(nap_in_busy, seconds, bytes(40 << 20))
        assert session.ending is None
        if is_answered:
            session.on(0).send(oarlock.send, "value", 1)
        concurrent.futures.wait([answer], PROMISE_S)
    assert answer.result(0) == "value" if is_answered else answer.exception(0).rank == 0


def test_a_whole_step_may_wait_for_room_behind_a_busy_rank():
    with oarlock.Session(3, stall_timeout_s=4) as session:
        with session.step():
            answer = session.on(1).call(oarlock.recv, 0)
            for seconds in (7, 0, 0):
                session.on(2).send(nap_in_busy, seconds, bytes(40 << 20))
            session.on(0).send(oarlock.send, "value", 1)
        assert answer.get() == "value" and not session.sync()


def test_a_busy_ranks_backlog_that_blocks_nobody_hides_no_recv_that_will_never_be_answered():
    with pytest.raises(oarlock.WorkerStuck) as caught, oarlock.Session(3, stall_timeout_s=4) as session:
        (third := session.on(2)).send(nap_in_busy, 50, None)
        for _ in range(LONG_BACKLOG + 1000):
            third.send(int)
        session.on(1).call(oarlock.recv, 0).get(timeout_s=PROMISE_S)
    assert caught.value.rank == 0


def fill_the_queue(ranks):
    for _ in range(40):
        ranks.send(len, bytes(500_000))


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_hung_rank_is_stuck_once_others_commands_have_filled_the_queue_behind_it(layout):
    with open_session(3, layout, stall_timeout_s=2, command_timeout_s=2 * PROMISE_S) as session:
        session.on(0).send(time.sleep, 600)
        with pytest.raises(oarlock.WorkerStuck, match="commands queued up behind it") as caught:
            fill_the_queue(session.on([1, 2]))
        assert caught.value.rank == 0


@pytest.mark.parametrize("is_busy", [True, False])
def test_a_long_command_lives_if_it_is_busy_or_the_queue_behind_it_has_room(is_busy):
    with oarlock.Session(3, stall_timeout_s=4) as session:
        if is_busy:
            session.on(0).send(nap_in_busy, 7, None)
            fill_the_queue(session.on([1, 2]))
        else:
            session.on(0).send(time.sleep, 7)
            for _ in range(20_000):
                session.on(1).send(int)
        session.sync()
