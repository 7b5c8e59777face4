"""Checks against other libraries. The examples are not installed, so they are imported from the checkout."""

import contextlib
import os
import sys
from pathlib import Path

import pytest

import oarlock

sys.path.insert(0, str(Path(__file__).parents[1]))
os.environ["GLOO_SOCKET_IFNAME"] = "lo"
os.environ.pop("MASTER_ADDR", None)
# Files run side by side, and each session would otherwise start a computing thread for every core.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
# The model hub's HTTP client overflows on a timeout of weeks, on some of its connections.
if float(os.environ.get("HF_HUB_ETAG_TIMEOUT") or 0) > 120:
    os.environ["HF_HUB_ETAG_TIMEOUT"] = "120"


@pytest.fixture(scope="session", params=["one host", "two hosts"])
def shared_torch_session(request):
    """Four workers with a process group. Importing or compiling can keep one far behind the others."""
    import torch.distributed as dist

    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(oarlock.local_fleet(2, 2)).hosts if request.param == "two hosts" else None
        session = stack.enter_context(oarlock.Session(4, hosts=hosts, stall_timeout_s=120))
        session.call(dist.init_process_group, "oarlock").gather()
        yield session


@pytest.fixture
def torch_session(shared_torch_session):
    """So that one test's failed command refuses no other's messages."""
    yield shared_torch_session
    if shared_torch_session._generation.results.failures.refusals.is_revoked(0):
        shared_torch_session.recover()
