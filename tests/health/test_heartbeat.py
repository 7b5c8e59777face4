"""The controller's native heartbeat, on a bare socket."""

import contextlib
import socket
import threading
import time

from oarlock import _native
from oarlock._io.byte_stream import ByteStream, deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import HEADER_BYTES
from oarlock._protocol.health import ASK_FOR_GRANT, HEARTBEAT_ECHO


def test_a_heartbeat_waits_for_its_period_and_its_echo_but_no_longer():
    """Otherwise a controller that is short of a core would need two turns for each."""
    period_ns, words = 3_000_000_000, memoryview(bytearray(32)).cast("q")
    ours, theirs = socket.socketpair()
    theirs.setblocking(False)
    thread = threading.Thread(target=_native.ping, args=[theirs.fileno(), None, words, period_ns // 10**6])

    def next_sent_ns():
        assert len(ours.recv(HEADER_BYTES, socket.MSG_WAITALL)) == HEADER_BYTES
        return words[1]

    with ours, theirs:
        thread.start()
        try:
            first_ns = next_sent_ns()
            time.sleep(period_ns / 1e9 + 0.2)
            echoed_ns = _native.now_ns()
            ours.send(HEARTBEAT_ECHO)
            assert first_ns < echoed_ns < (second_ns := next_sent_ns()) < echoed_ns + period_ns
            ours.send(HEARTBEAT_ECHO)
            assert next_sent_ns() >= second_ns + period_ns
        finally:
            ours.shutdown(socket.SHUT_RDWR)
            thread.join()


@contextlib.contextmanager
def pinging(words, waiting=b""):
    """Gives a call that sends some bytes, and returns the kind and detail of the next frame."""
    ours, theirs = socket.socketpair()
    ours.send(waiting)
    ours.setblocking(False), theirs.setblocking(False)
    thread = threading.Thread(target=_native.ping, args=[theirs.fileno(), None, words, 2])
    with ours, theirs, contextlib.closing(Channel(ByteStream([ours.dup().detach()]))) as channel:

        def exchange(data=b""):
            ours.send(data)
            return tuple(channel.next(deadline(60, "a frame"))[:2])

        thread.start()
        try:
            yield exchange
        finally:
            ours.shutdown(socket.SHUT_RDWR)
            thread.join()


def test_one_frame_grants_all_the_asks_that_wait():
    with pinging(memoryview(bytearray(32)).cast("q"), ASK_FOR_GRANT * 16) as exchange:
        assert [exchange(), exchange()] == [(1, 16), (0, 0)]
        assert exchange(ASK_FOR_GRANT) == (1, 1)


def test_heartbeats_outlast_the_grants():
    with pinging(words := memoryview(bytearray(32)).cast("q")) as exchange:
        assert exchange() == (0, 0)
        asked_ns = _native.now_ns()
        assert exchange(ASK_FOR_GRANT) == (1, 1)
        assert asked_ns < (granted_ns := _native.stop_granting(words)) < _native.now_ns()
        assert [exchange(ASK_FOR_GRANT + HEARTBEAT_ECHO) for _ in range(3)] == [(0, 0)] * 3
        assert _native.stop_granting(words) == granted_ns
