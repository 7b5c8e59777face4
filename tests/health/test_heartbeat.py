"""The controller's native heartbeat, on a bare socket."""

import socket
import threading
import time

from oarlock import _native
from oarlock._io.frames import HEADER_BYTES
from oarlock._protocol.health import HEARTBEAT_ECHO


def test_a_heartbeat_waits_for_its_period_and_its_echo_but_no_longer():
    """Otherwise a controller that is short of a core would need two turns for each."""
    period_ns, words = 3_000_000_000, memoryview(bytearray(24)).cast("q")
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
