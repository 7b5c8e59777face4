"""Under TLS, a dial to a worker waits for that worker's own handshake."""

import ctypes
import time

import numpy as np
import pytest

import oarlock
from oarlock._io import takeover
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig

pytestmark = [pytest.mark.usefixtures("encrypted"), pytest.mark.long]


@pytest.mark.parametrize("holds", [1, 30], ids=["one hold", "many holds"])
@pytest.mark.parametrize("dialler", ["worker", "controller"])
def test_a_busy_worker_that_keeps_its_gil_is_not_blamed_for_a_dial(dialler, holds):
    def work():
        if oarlock.rank() == 1:
            with oarlock.busy(120):
                for _ in range(holds):
                    ctypes.PyDLL(None).usleep(12_000_000 // holds)
            return oarlock.recv(0) if dialler == "worker" else "word"
        time.sleep(1)
        return oarlock.send("word", 1) if dialler == "worker" else None

    with rig.open_session(2, (1, 1)) as session:
        result = session.call(work)
        if dialler == "controller":
            time.sleep(1)
            assert session.call(np.sum, session.put(np.ones(1 << 20))).gather(120) == [1 << 20] * 2
        assert result.gather(120) == [None, "word"]


def test_a_link_that_stalls_before_the_workers_handshake_is_an_error_in_time():
    def work():
        takeover.shake_hands = lambda _: iter(lambda: None, 0)  # As if its bytes never came.
        oarlock.allreduce(np.ones(4))

    with rig.open_session(2, (1, 1)) as session, rig.raises_within(rig.PROMISE_S, oarlock.LinkFailed):
        session.call(work).gather()
