"""A link that splits, damages, cuts or swallows bytes gives identical data or an error."""

import gc
import signal
import socket
import threading
import time

import numpy as np
import pytest

import oarlock
from oarlock._io.handshake import join_address
from oarlock._protocol.timing import now_ns
from oarlock._worker.replies import Replier
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import until
from tests.support.proxy import proxied_session
from tests.support.sessions import MB, PROMISE_S
from tests.support.work import digest, pattern


def test_bytes_split_at_random_arrive_identical():
    with proxied_session() as (session, proxy):
        proxy.split_at_random()
        for size in (0, 1, 65_535, 65_536, 65_537, 2 * MB + 1):
            array = pattern(size, size)
            assert digest(session.allreduce(session.put(array), "max").get(3)) == digest(array)


def test_a_storm_of_signals_disturbs_no_transfer(layout):
    def start_storm():
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)

    array = pattern(20 * MB)
    with rig.open_session(3, layout) as session:
        session.send(start_storm)
        assert digest(session.allreduce(session.put(array), "min").get(2)) == digest(array)
        session.call(lambda: [work.sum_once(100, step).size for step in range(300)]).get()


def commands(session, seen):
    while True:
        session.send(lambda x: (x == 1).all() or seen.touch(), np.ones(10_000))
        time.sleep(0.01)


def a_push(session, seen):
    session.send(lambda x: seen.touch(), np.ones(MB))


def a_reply(session, seen):
    session.call(np.ones, MB).get(3)


def sums(session, seen):
    session.call(work.witness, seen.parent, work.sum_forever, 100_000).get()


@pytest.mark.parametrize("fault", ["flip", "cut", pytest.param("silence", marks=pytest.mark.long)])
@pytest.mark.parametrize(
    ("traffic", "direction"),
    [(commands, "in"), (a_push, "in"), (a_reply, "out"), (sums, "in"), (sums, "out")],
)
@pytest.mark.timeout(60)
def test_a_failed_link_is_an_error_and_delivers_nothing_wrong(traffic, direction, fault, tmp_path):
    with proxied_session() as (session, proxy):
        rig.works(session)
        struck = proxy.strike(fault, direction, 700_000)
        with pytest.raises(oarlock.LinkFailed) as caught:
            traffic(session, tmp_path / "seen")
        assert time.monotonic() - struck[0] < (PROMISE_S if fault == "silence" else 4)
        assert proxy.address in caught.value.cause
        if traffic is sums:
            rig.assert_all_saw(caught.value, tmp_path, range(4), struck[0])
    assert not (tmp_path / "seen").exists()


@pytest.mark.long
@pytest.mark.parametrize("traffic", ["push", "reply", "sum"])
def test_a_transfer_that_crawls_for_30_s_is_no_failure(traffic):
    array = pattern(32 * MB)
    with proxied_session() as (session, proxy):
        ref, began = session.put(array), time.monotonic()
        # A push takes all but a chunk for each connection by quicker routes, so one chunk must last 30 s.
        proxy.crawl(30, 60_000 if traffic == "push" else 100_000)
        if traffic == "push":
            ref = session.put(array)
            # The near host may have taken every chunk of that. This one has no other route.
            far, other = session.on([2, 3]), pattern(32 * MB, 1)
            assert far.call(digest, far.put(other)).get(3) == digest(other)
        elif traffic == "sum":
            ref = session.allreduce(ref, "max")
        assert (digest(ref.get(3)) if traffic == "reply" else session.call(digest, ref).get(3)) == digest(
            array
        )
        assert time.monotonic() - began > 30
        rig.works(session)


def hold_back_replies(wait):
    """As TCP may: the worker's writes succeed at once, and its relay gets the bytes only after `wait`."""
    stream, held = next(each for each in gc.get_objects() if type(each) is Replier)._stream, []
    stream.write = lambda parts: held.append(b"".join(parts)) or len(held[-1])

    def deliver():
        wait()
        del stream.write
        stream.write(held)

    threading.Thread(target=deliver, daemon=True).start()


def test_a_late_reply_does_not_hold_up_the_relay_and_is_not_overtaken(gate):
    with oarlock.Session(2, transport="tcp", preload=[__name__]) as session:
        session.on(1).send(hold_back_replies, gate.wait)
        failing = session.on(1).call(int, "x")
        until(lambda: (each := session.status()[1]).state == "idle" and each.command >= failing.command)
        assert session.on(0).call(abs, -1).get() == 1
        assert session._generation.results.done[0][1] < failing.command
        gate.open()
        with pytest.raises(oarlock.CommandError, match="invalid literal"):
            failing.get()
        rig.works(session)


def ask_in_vain(store):
    """Sends a client's requests to a listener that never accepts them."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        store.address, store._same_host = join_address(*listener.getsockname()), False
        store._idle.clear()
        store.add("count", 1)


SILENCES = {
    "a reply": lambda session: session.on(1).call(hold_back_replies, work.block_forever).get(),
    "a worker's request": lambda session: session.on(1).call(lambda: ask_in_vain(oarlock.store())).get(),
    "the controller's request": lambda session: ask_in_vain(session.store),
}


@pytest.mark.long
@pytest.mark.parametrize("what", SILENCES)
def test_a_silence_that_no_worker_waits_on_stops_the_leases_and_ends_the_generation(what):
    with oarlock.Session(2, transport="tcp", preload=[__name__]) as session:
        rig.works(session)
        with rig.raises_within(PROMISE_S, oarlock.LinkFailed if what == "a reply" else oarlock.StoreLost):
            SILENCES[what](session)
        # A fresh lease lasts 9 s. This is what a store that froze just before its verdict would have left.
        assert session._generation.health.lease.ends_at_ns - now_ns() < 5e9
