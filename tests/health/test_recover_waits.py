"""Workers wait in `recover()` as in a collective: it hides no hang, and needs no room in the store."""

import contextlib
import itertools
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support import sessions as rig


def test_a_hung_rank_that_recover_waits_for_is_stuck():
    with oarlock.Session(3, stall_timeout_s=2) as session:
        session.on(1).send(time.sleep, 1000)
        with pytest.raises(oarlock.WorkerStuck, match=r"recover\(\)") as caught:
            session.recover(rig.PROMISE_S)
        assert caught.value.rank == 1


def test_a_busy_one_is_not():
    with oarlock.Session(3, stall_timeout_s=2) as session:
        with session.busy(60):
            session.on(1).send(time.sleep, 6)
        session.recover()
        rig.works(session)


def test_a_send_that_its_receiver_never_gets_is_reported_during_recover():
    def hear_nothing():
        def wait(on_progress):
            while True:
                time.sleep(0.05)
                on_progress()

        current().p2p._peers[0].reader.stream.receive_header = wait

    with oarlock.Session(2, transport="tcp", stall_timeout_s=2) as session:
        session.call(lambda: oarlock.recv(0) if oarlock.rank() else oarlock.send(0, 1)).gather()
        session.on(1).call(hear_nothing).get()
        session.on(0).send(lambda: oarlock.send(np.ones(64 * rig.MB, np.uint8), 1))
        with pytest.raises((oarlock.WorkerStuck, oarlock.LinkFailed)):
            session.recover(rig.PROMISE_S)


def test_recover_needs_no_room_in_the_store():
    with oarlock.Session(2) as session:
        keys = map(str, itertools.count())
        for power in range(23, -1, -1):
            with contextlib.suppress(oarlock.Refused):
                while True:
                    session.store.set(next(keys), bytes(1 << power))
        session.recover(rig.PROMISE_S)
        rig.works(session)


@pytest.mark.xfail(strict=True, raises=oarlock.WorkerStuck, reason="workers meet on each stream that failed")
def test_a_sessions_recover_spares_a_long_command_on_a_stream_without_messages():
    with oarlock.Session(2, stall_timeout_s=2, on_error=bool) as session:
        (loader := session.stream()).call(int, "x").fetch().exception()
        loading = loader.on(1).call(time.sleep, 15)
        session.recover()
        assert loading.get() is None
