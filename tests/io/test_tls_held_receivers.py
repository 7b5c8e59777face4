"""A worker's GIL delays its TLS handshakes. That neither holds up a small send, nor hides a hang."""

import ctypes
import os

import numpy as np
import pytest

import oarlock
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.processes import until

pytestmark = pytest.mark.usefixtures("encrypted", "patient_placement")


def import_this_module():
    """That takes a crowded worker many seconds, which are no part of any hang."""


def hold_until_sent(folder, seconds=30):
    """Returns whether that came in time."""
    wait = f"for i in $(seq {10 * seconds}); do [ -e sent ] && exit; sleep .1; done; exit 1"
    return not ctypes.PyDLL(None).system(f"cd {folder}; touch held; {wait}".encode())


def test_messages_before_and_after_the_link_opens_arrive_whole_and_in_order(tmp_path):
    early = ["text", np.arange(4096), list(range(7000)), np.ones(2, [("field", "i4")])]
    late = [np.arange(1 << 20), "last"]

    def stage():
        if oarlock.rank():
            return hold_until_sent(tmp_path), [oarlock.recv(0) for _ in early + late]
        until((tmp_path / "held").exists)
        for values in (early, late):
            for value in values:
                oarlock.send(value, 1)
            (tmp_path / "sent").touch()

    with rig.open_session(2, (1, 1)) as session:
        was_in_time, received = session.call(stage).get(1)
    assert was_in_time and all(map(np.array_equal, received, early + late))


def test_such_messages_keep_no_descriptors_in_the_relay(tmp_path):
    with rig.open_session(2, (1, 1)) as session:
        session.call(import_this_module).gather()
        descriptors = f"/proc/{session.call(os.getppid).get(1)}/fd"
        streams = [session.stream() for _ in range(10)]
        was_in_time = session.on(1).call(hold_until_sent, tmp_path)
        until((tmp_path / "held").exists)
        before = len(os.listdir(descriptors))
        sends = [
            each.on(0).call(lambda: [oarlock.send(np.ones(4000), 1) for _ in range(4)]) for each in streams
        ]
        assert [each.get() for each in sends] and len(os.listdir(descriptors)) <= before + len(streams) + 2
        (tmp_path / "sent").touch()
        assert was_in_time.get()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the receiver's handshake needs its GIL")
def test_a_first_message_that_fits_a_links_buffer_does_not_wait_for_its_receivers_gil(tmp_path):
    with rig.open_session(2, (1, 1)) as session:
        was_in_time = session.on(1).call(hold_until_sent, tmp_path, 3)
        until((tmp_path / "held").exists)
        session.on(0).call(oarlock.send, bytes(50_000), 1).get()
        (tmp_path / "sent").touch()
        assert was_in_time.get()


def test_recover_drops_such_a_message_of_a_failed_request(tmp_path):
    def stage():
        if oarlock.rank():
            raise ValueError(hold_until_sent(tmp_path))
        until((tmp_path / "held").exists)
        oarlock.send("stale", 1)
        (tmp_path / "sent").touch()

    with rig.open_session(2, (1, 1)) as session:
        with pytest.raises(oarlock.CommandError, match="ValueError: True"):
            session.call(stage).gather()
        session.recover()
        answer = session.call(lambda: oarlock.recv(0) if oarlock.rank() else oarlock.send("fresh", 1))
        assert answer.get(1) == "fresh"


EXCHANGES = {
    "a sum": lambda: int(oarlock.allreduce(1)),
    "a large send": lambda: oarlock.recv(0)[0] if oarlock.rank() else oarlock.send(np.full(1 << 20, 2), 1),
}


def exchange_after_a_hold(folder, exchange, seconds):
    if oarlock.rank():
        ctypes.PyDLL(None).system(f"touch {folder}/held; sleep {seconds}".encode())
    until((folder / "held").exists)
    return EXCHANGES[exchange]()


@pytest.mark.parametrize("exchange", EXCHANGES)
def test_a_first_exchange_reports_a_peer_that_hangs_with_its_gil(exchange, tmp_path):
    with rig.open_session(2, (1, 1), stall_timeout_s=3) as session:
        session.call(import_this_module).gather()
        with pytest.raises(oarlock.WorkerStuck, match="holding the GIL") as caught:
            session.call(exchange_after_a_hold, tmp_path, exchange, 30).get(timeout_s=rig.PROMISE_S)
        assert caught.value.rank == 1


@pytest.mark.long
def test_it_waits_for_one_that_is_busy(tmp_path):
    with rig.open_session(2, (1, 1), stall_timeout_s=3) as session, session.busy(60):
        assert session.call(exchange_after_a_hold, tmp_path, "a sum", rig.PROMISE_S).get(1) == 2
