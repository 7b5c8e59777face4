"""TLS tunnels at the limits of their processes."""

import contextlib
import os
import resource

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._os.linux import prlimit
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support import sessions as rig
from tests.support.fleet import agent, status_of
from tests.support.processes import descendants

pytestmark = pytest.mark.usefixtures("encrypted")
_NO_FORKS = """
import os

def fork():
    raise BlockingIOError

os.fork = fork
"""
_ONE_TUNNEL = "import os; os.sched_getaffinity = lambda _: {0}"


def agent_that_runs(source, folder):
    (folder / "sitecustomize.py").write_text(source)
    path = os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))
    return agent("--slots", "1", env={**os.environ, "PYTHONPATH": path})


def test_a_full_tunnel_gives_way_to_another(tmp_path):
    """Each connection takes one descriptor in the agent, and two in a tunnel."""
    with agent_that_runs(_ONE_TUNNEL, tmp_path) as host, contextlib.ExitStack() as opened:
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (64, 64))
        for _ in range(34):
            stream = Connector(host.host, load_secret()).open(Hello("status"), deadline(60, "the test"))
            opened.callback(stream.close)


def test_a_listener_that_cannot_start_a_tunnel_says_so(tmp_path):
    with agent_that_runs(_NO_FORKS, tmp_path) as host:
        with rig.raises_within(rig.PROMISE_S, oarlock.ResourceExhausted) as caught:
            status_of(host.host)
        assert "RLIMIT_NPROC" in str(caught.value)


def restore(pid, limits):
    with contextlib.suppress(ProcessLookupError):
        prlimit(pid, resource.RLIMIT_AS, limits)


def test_a_tunnel_with_no_address_space_left_goes_on_carrying_its_connections():
    with rig.open_session(2, "hosts") as session, contextlib.ExitStack() as lowered:
        rig.works(session)
        for process in descendants():
            with contextlib.suppress(ProcessLookupError):
                if "tunnel" in process.name:
                    lowered.callback(restore, process.pid, prlimit(process.pid, resource.RLIMIT_AS, (1, -1)))
        total = session.call(lambda: oarlock.allreduce(np.ones(4 * rig.MB)))
        assert [each.sum() for each in total.gather(120)] == [8 * rig.MB] * 2
