"""A dialler that could not run, or was one of a crowd, does not blame the far end."""

import errno
import socket
import threading
import time

import pytest

import oarlock
from oarlock._io import addresses, byte_stream, handshake
from oarlock.errors import ChannelTimeout
from tests.support import sessions as rig
from tests.support import work
from tests.support.proxy import proxied_session
from tests.support.store import SECRET, StoreProcess


def test_a_deadline_counts_only_the_time_in_which_its_thread_looked(monkeypatch):
    now = [time.monotonic()]
    with monkeypatch.context() as patch, pytest.raises(ChannelTimeout, match="dialling took more than 1 s"):
        patch.setattr(time, "monotonic", lambda: now[0])
        watch, began = byte_stream.deadline(1, "dialling"), now[0]
        for step_s in [60] + [0.125] * 100:
            now[0] += step_s
            watch()
    assert now[0] - began == pytest.approx(60.75, abs=0.13)


def test_a_worker_whose_connection_is_dropped_in_its_handshake_dials_again():
    with proxied_session() as (session, proxy):
        dropped = range(proxy.connections, proxy.connections + 3)
        proxy.filter = lambda piece, _, number: None if number in dropped else piece
        with session.step():
            session.on(0).send(oarlock.send, "hello", 3)
            answer = session.on(3).call(oarlock.recv, 0)
        assert answer.get() == "hello"
        assert proxy.connections > dropped.stop


def test_a_reset_in_a_handshake_is_a_hangup_too(monkeypatch):
    introduce, resets = handshake._introduce, [byte_stream.broken(OSError(errno.ECONNRESET, "reset"))]

    def reset_once(*arguments):
        if resets:
            raise resets.pop()
        return introduce(*arguments)

    with StoreProcess() as server:
        monkeypatch.setattr(handshake, "_introduce", reset_once)
        hello, watch = handshake.Hello("store", server.generation), byte_stream.deadline(60, "dialling")
        handshake.dial(server.address, SECRET, hello, watch)[0].close()
    assert not resets


def test_a_name_server_that_never_answers_does_not_outlast_a_deadline(monkeypatch):
    released, returned = threading.Event(), []
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: returned.append(released.wait(30)) or [])
    try:
        with pytest.raises(ChannelTimeout, match="dialling took"):
            addresses.connect("slow:1", byte_stream.deadline(0.3, "dialling"))
        assert not returned
    finally:
        released.set()


def sum_after_a_held_handshake(has_waited):
    finish, held = handshake.finish, []

    def wait_a_while(watch):
        """As if the far end were slow, so that the monitor sees the wait."""
        for _ in range(40 * has_waited):
            watch()
            time.sleep(0.02)

    def finish_late(*arguments):
        if not held:
            wait_a_while(arguments[-1])
            held.append(work.hold_the_gil(12))
            wait_a_while(arguments[-1])
        return finish(*arguments)

    handshake.finish = finish_late
    return int(oarlock.allreduce(1)), len(held)


@pytest.mark.long
@pytest.mark.parametrize("has_waited", [False, True])
def test_a_worker_that_is_held_through_its_first_handshake_dials_again(has_waited):
    with rig.open_session(2, "hosts") as session, session.busy(120):
        totals, holds = zip(*session.call(sum_after_a_held_handshake, has_waited).gather(), strict=True)
    assert totals == (2, 2) and any(holds)
