"""Bytes that the network damages during a handshake are not blamed on the secret or on a certificate."""

import collections

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io import handshake
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock.errors import ChannelTimeout
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.fleet import agent
from tests.support.proxy import Proxy


def dial_with_a_flip(host, direction, offset):
    with Proxy(host) as proxy:
        struck = proxy.strike("flip", direction, offset)
        with pytest.raises(oarlock.OarlockError) as caught:
            Connector(proxy.address, load_secret()).open(Hello("status"), deadline(60, "the test")).close()
    assert struck
    return caught.value


@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_damaged_greeting_or_proof_is_no_refusal(direction):
    with agent("--slots", "1") as process:
        for offset in range(8, 128, 7):
            error = dial_with_a_flip(process.host, direction, offset)
            assert isinstance(error, oarlock.ChannelError) and "damaged" in str(error), (offset, error)


@pytest.mark.usefixtures("encrypted")
@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_damaged_tls_handshake_is_no_refusal(direction):
    """These offsets lie in the hello's random bytes and session id, whatever the version of OpenSSL."""
    with agent("--slots", "1") as process:
        for offset in (20, 30, 60, 70):
            error = dial_with_a_flip(process.host, direction, offset)
            assert isinstance(error, oarlock.ChannelError) and "damaged" in str(error), (offset, error)


def dial_a_worker(session, fault, direction, offset):
    """Returns what was sent in `direction`, or None if the dial raised `ChannelError`."""
    sent, limits = collections.defaultdict(bytes), []

    def damage(piece, way, number):
        at = offset - len(sent[way, number])
        sent[way, number] += piece
        if way != direction or at >= len(piece):
            return piece
        # A flip in a record's length can stall it too.
        limits.append(deadline({"stall": 0, "flip": 1, "cut": 120}[fault], "the test"))
        if fault == "flip":
            return piece if at < 0 else piece[:at] + bytes([piece[at] ^ 16]) + piece[at + 1 :]
        return None if fault == "cut" else piece[: max(at, 0)]

    with Proxy(session.members[0].host) as proxy:
        proxy.filter, hello = damage, Hello("transfer", session.generation, 0)
        if fault == "cut":  # The proxy drops the whole of its last piece.
            proxy.piece_bytes = lambda: 61
        try:
            handshake.dial(proxy.address, load_secret(), hello, lambda: limits and limits[0]())[0].close()
        except oarlock.ChannelError as error:
            assert fault != "cut" or not isinstance(error, ChannelTimeout)
            return None
    return sent[direction, proxy.connections - 1]


def ignored_offsets(sent):
    """TLS 1.3 gives no meaning to the version in a record that is not encrypted."""
    at = len(sent) - len(sent.removeprefix(b"OARLOCK+"))
    while at < len(sent):
        if sent[at] != 23:
            yield from (at + 1, at + 2)
        at += 5 + int.from_bytes(sent[at + 3 : at + 5])


@pytest.mark.usefixtures("encrypted")
@pytest.mark.parametrize("fault", ["cut", "stall", "flip"])
def test_a_fault_anywhere_in_the_agents_or_the_workers_handshake_fails_only_that_dial(fault, monkeypatch):
    with rig.open_session(1, (1,)) as session:
        monkeypatch.setattr(handshake, "_REDIAL_PAUSES_S", ())
        for direction in ("in", "out"):
            size_bytes = len(dial_a_worker(session, fault, direction, 1 << 30))
            for offset in range(size_bytes - 20, 0, -131):  # A signature's size varies by a few bytes.
                sent = dial_a_worker(session, fault, direction, offset)
                assert sent is None or (fault == "flip" and offset in ignored_offsets(sent)), offset
        assert session.call(np.sum, session.put(np.ones(rig.MB))).get() == rig.MB


@pytest.mark.long
def test_a_link_that_stalls_just_after_a_starts_handshake_does_not_pass_for_slow_imports():
    stalled = set()

    def swallow(piece, *link):
        if b"marked" in piece:
            stalled.add(link)
        return b"" if link in stalled else piece

    with agent("--slots", "1") as process, Proxy(process.host) as proxy:
        proxy.filter = swallow
        with pytest.raises(oarlock.HostLost):
            oarlock.Session(1, hosts=[proxy.address], env={"WORD": "marked" * 9}, command_timeout_s=60)
    assert stalled
