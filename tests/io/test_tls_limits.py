"""TLS in processes that are at their limits."""

import contextlib
import resource
import select
import socket
import time

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io import tls
from oarlock._io.acceptor import Acceptor
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello, listen
from oarlock._io.loop import Loop
from oarlock._io.secret import load_secret
from oarlock._os.linux import prlimit
from oarlock._os.tcp_info import tcp_info
from oarlock._protocol.agent import RENEW_S
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.fleet import agent, status_of
from tests.support.processes import part_of, until

pytestmark = pytest.mark.usefixtures("encrypted")


def test_a_connection_takes_one_descriptor():
    with agent("--slots", "1") as host, contextlib.ExitStack() as opened:
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (64, 64))
        for _ in range(34):
            stream = Connector(host.host, load_secret()).open(Hello("status"), deadline(60, "the test"))
            opened.callback(stream.close)
        assert status_of(host.host).slots == 1


def test_an_agent_with_no_address_space_left_keeps_its_session():
    with rig.open_session(2, (1, 1)) as session, contextlib.ExitStack() as lowered:
        rig.works(session)
        pid = part_of(session, "agent").pid
        lowered.callback(prlimit, pid, resource.RLIMIT_AS, prlimit(pid, resource.RLIMIT_AS, (1, -1)))
        time.sleep(2 * RENEW_S)
        total = session.call(lambda: oarlock.allreduce(np.ones(4 * rig.MB)))
        assert [each.sum() for each in total.gather(120)] == [8 * rig.MB] * 2


def test_connections_that_wait_together_cost_one_reading_of_the_certificates(monkeypatch):
    context, readings = tls.context(tls.folder()), []
    monkeypatch.setattr(tls, "context", lambda folder: readings.append(folder) or context)
    with listen("127.0.0.1", 0) as listener, contextlib.ExitStack() as opened:
        opened.callback((loop := Loop()).close)
        opened.callback(Acceptor(loop, listener, b"secret", None)._drop_older_than, -1)
        for crowds in (1, 2):
            crowd = [
                opened.enter_context(socket.create_connection(listener.getsockname())) for _ in range(20)
            ]
            until(lambda: tcp_info(listener.fileno()).unacknowledged_segments == 20)
            while select.select([listener], [], [], 0)[0]:
                loop.running = True
                loop.after(0, loop.stop)
                loop.run()
            assert [each.recv(8) for each in crowd] == [b"OARLOCK+"] * 20
            assert len(readings) == crowds
