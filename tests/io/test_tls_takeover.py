"""Under TLS, a dial to a worker waits for that worker's own handshake."""

import ctypes
import time

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io import takeover
from oarlock._io.frames import decoder_for
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from tests.health.test_slow_links import SLOW_RELAYS
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.startup import at_startup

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


def test_stacks_arrive_whole_though_one_write_does_not_take_them(tmp_path):
    """Between real hosts 100 KB is enough for that. Loopback has far more room."""
    source = "from oarlock._host.stacks import StackReader\n"
    source += "StackReader.read_all = lambda self, rank, answer: answer('frame' * 2_000_000)"
    with rig.open_session(1, (1,), env=at_startup(tmp_path, source)) as session:
        connector = Connector(session.members[0].host, load_secret())
        text = connector.query(Hello("stack", session.generation, 0), decoder_for(str), 120)
        assert text.count("frame") == 2_000_000


@pytest.mark.long
def test_a_start_outlasts_a_relays_slow_dials_to_the_store(tmp_path):
    with rig.open_session(2, (1, 1), env=at_startup(tmp_path, SLOW_RELAYS.replace("2.8", "3.5"))) as session:
        rig.works(session)
