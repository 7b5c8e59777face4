"""A fleet of agents on this machine, each its own process, reached only over TCP."""

from __future__ import annotations

import contextlib
import os
import secrets
import shutil
from collections.abc import Iterator
from dataclasses import dataclass

from oarlock._controller.placement.connectors import LocalAgent, local_secret
from oarlock._controller.session import load_session_modules


@dataclass(frozen=True)
class Fleet:
    hosts: list[str]
    pids: list[int]
    """The agents' process ids, in the order of `hosts`."""


@contextlib.contextmanager
def local_fleet(hosts: int, slots: int) -> Iterator[Fleet]:
    """Starts `hosts` agents on loopback with `slots` slots each, and blocks until all are ready."""
    if hosts < 1 or slots < 1:
        raise ValueError(f"a fleet needs at least one host and one slot, not {hosts} and {slots}")
    local_secret()
    agents: list[LocalAgent] = []
    owner_pid, temporary = os.getpid(), os.path.abspath(os.environ.get("TMPDIR") or "/tmp")
    folders = [f"{temporary}/oarlock-state-{secrets.token_hex(8)}" for _ in range(hosts)]
    try:
        agents.extend(
            LocalAgent(slots, hosts * slots, own_session=hosts == 1, state_dir=each) for each in folders
        )
        load_session_modules()
        for agent in agents:
            agent.wait_until_ready(60 + hosts)
        yield Fleet([agent.address for agent in agents], [agent.process.pid for agent in agents])
    finally:
        for agent in agents:
            agent.dismiss()
        for agent in agents:
            agent.stop()
        for folder in (
            folders if os.getpid() == owner_pid else ()
        ):  # An agent's whole tree may have been killed.
            shutil.rmtree(folder, ignore_errors=True)
