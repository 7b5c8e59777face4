"""An agent drops a connection that was silent for 10 s, as while the controller held its GIL."""

import os
import socket

import pytest

import oarlock
from oarlock._io.callers import Caller
from oarlock._protocol.holds import Confirm, Release, Renew
from tests.saved.values import check, save


@pytest.fixture
def drops(monkeypatch):
    """A kind of request that is put in this list finds its connection closed, once."""
    kinds, ask = [], Caller.ask

    def ask_too_late(caller, request, on_answer):
        if type(request) in kinds and caller._connection:
            kinds.clear()
            with socket.socket(fileno=os.dup(caller._connection.channel.stream.read_fd)) as sock:
                sock.shutdown(socket.SHUT_RDWR)
        ask(caller, request, on_answer)

    monkeypatch.setattr(Caller, "ask", ask_too_late)
    monkeypatch.setattr("oarlock._io.callers._IDLE_S", 600)
    return kinds


def test_a_dropped_connection_does_not_pass_for_a_lost_value(drops):
    with oarlock.Session(1) as session:
        saved = save(session, 1)
        drops.append(Renew)
        check(session.restore(saved), 1)
        for kind, call in (Renew, saved.renew), (Release, saved.release):
            assert not drops
            drops.append(kind)
            assert call().result(60)
        assert not drops
        assert not saved.renew().result(60)


def test_a_save_outlasts_a_dropped_connection(drops):
    with oarlock.Session(1) as session:
        drops.append(Confirm)
        check(session.restore(save(session, 1)), 1)
