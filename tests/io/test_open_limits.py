"""Limits that are not yet reported as limits. docs/known-issues.md describes each."""

import contextlib
import os
import resource

import numpy as np
import pytest

import oarlock
from oarlock._os.linux import prlimit
from tests.io.test_tls import folders  # noqa: F401 (a fixture)
from tests.support import sessions as rig
from tests.support.processes import descendants
from tests.support.store import StoreProcess


@pytest.mark.xfail(
    strict=True, raises=oarlock.ChannelError, reason="it has no descriptor with which to answer"
)
def test_a_store_whose_hard_limit_is_lowered_to_what_it_uses_names_the_limit():
    with StoreProcess() as server, server.client():
        used = set(map(int, os.listdir(f"/proc/{server.process.pid}/fd")))
        prlimit(server.process.pid, resource.RLIMIT_NOFILE, (min(set(range(1000)) - used),) * 2)
        with pytest.raises(oarlock.ResourceExhausted):
            server.client(timeout_s=1)


@pytest.mark.xfail(strict=False, raises=oarlock.SessionEnded, reason="its death looks like a hangup")
def test_a_tunnel_that_runs_out_of_memory_in_mid_stream_names_the_limit(folders, monkeypatch):  # noqa: F811
    monkeypatch.setenv("OARLOCK_TLS", folders["good"])
    with rig.open_session(2, "hosts") as session:
        rig.works(session)
        for process in descendants():
            with contextlib.suppress(ProcessLookupError):
                if "tunnel" in process.name:
                    prlimit(process.pid, resource.RLIMIT_AS, (1, 1))
        with pytest.raises((oarlock.OutOfResources, oarlock.ResourceExhausted)):
            session.call(lambda: oarlock.allreduce(np.ones(4 * rig.MB))).gather(60)
