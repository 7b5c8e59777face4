"""Connections without the secret take nothing from a session. They go only to the test's own agents."""

import contextlib
import itertools
import socket
from collections import deque

import numpy as np
import pytest

import oarlock
from oarlock._io.acceptor import MAX_UNAUTHENTICATED
from oarlock._io.handshake import split_address
from oarlock._os.source_filter import filter_sources, remove_filter
from tests.support import sessions as rig
from tests.support.processes import part_of, until
from tests.support.proxy import Proxy

SOURCES = {
    "another address": lambda _: "127.0.0.9",
    "many addresses": lambda count: f"127.9.{count >> 8 & 255}.{count & 255}",
    "the same address": lambda _: "127.0.0.1",
}


@contextlib.contextmanager
def strangers(host, source):
    """Gives a function that makes one more connection. The latest few hundred stay open."""
    held, counts = deque(), itertools.count()

    def connect(timeout_s=30):
        held.append(
            socket.create_connection(split_address(host), timeout_s, (SOURCES[source](next(counts)), 0))
        )
        if len(held) > MAX_UNAUTHENTICATED + 20:
            held.popleft().close()
        return held[-1]

    try:
        yield connect
    finally:
        for each in held:
            each.close()


def push_while_each_handshake_is_crowded(source):
    with (
        rig.fleet_of(1) as [host],
        strangers(host, source) as connect,
        Proxy(host) as proxy,
        oarlock.Session(1, hosts=[proxy.address]) as session,
    ):

        def crowd(piece, direction, number):
            if direction == "out" and number not in crowded:
                crowded.add(number)
                [connect() for _ in range(MAX_UNAUTHENTICATED + 1)][-1].recv(1)
            return piece

        crowded, proxy.filter = set(range(before := proxy.connections)), crowd
        assert session.call(len, session.put(np.ones(1 << 20))).get() == 1 << 20
        assert len(crowded) > before


@pytest.mark.parametrize("source", ["another address", "many addresses"])
def test_strangers_push_out_no_handshake_of_a_session(source):
    push_while_each_handshake_is_crowded(source)


@pytest.mark.xfail(strict=True, raises=oarlock.LinkFailed, reason="nothing tells them apart until the proof")
def test_strangers_at_a_sessions_own_address_push_out_none_of_its_handshakes():
    push_while_each_handshake_is_crowded("the same address")


@pytest.mark.parametrize("source", ["another address", "many addresses"])
def test_a_flood_that_fills_the_queue_gets_no_handshakes_until_it_has_passed(source):
    def is_greeted():
        with contextlib.suppress(TimeoutError):
            return connect(0.5).recv(1)

    with (
        rig.fleet_of(1, 1) as hosts,
        oarlock.Session(2, hosts=hosts) as session,
        strangers(session.members[1].host, source) as connect,
    ):
        assert all(connect().recv(1) for _ in range(2 * MAX_UNAUTHENTICATED))
        (agent := part_of(session, "agent", 1)).pause()
        try:
            queued = [connect() for _ in range(1500)]
        finally:
            agent.resume()
        rig.works(session)
        assert not any(each.recv(1) for each in queued[-500:-100])
        until(is_greeted)


@pytest.mark.parametrize("admits_them", [False, True])
def test_the_kernel_drops_a_filtered_address(admits_them):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        filter_sources(listener, ["::1", "127.0.0.7", "::ffff:127.0.0.8"], admits_them=admits_them)
        kept, dropped = ("127.0.0.8", "127.0.0.9") if admits_them else ("127.0.0.9", "127.0.0.8")
        socket.create_connection(listener.getsockname(), 30, (kept, 0)).close()
        with pytest.raises(TimeoutError):
            socket.create_connection(listener.getsockname(), 0.2, (dropped, 0))
        remove_filter(listener)
        socket.create_connection(listener.getsockname(), 30, (dropped, 0)).close()
