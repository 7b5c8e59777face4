"""A fleet of agents on this machine, each its own process, reached only over TCP."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from oarlock.controller.doors import Door, LocalAgent, local_secret
from oarlock.membership.leases import HOST_STATUS
from oarlock.wire.handshake import Hello


@dataclass(frozen=True)
class Fleet:
    hosts: list[str]
    pids: list[int]
    """The agents' process ids, in the order of `hosts`."""


@contextlib.contextmanager
def local_fleet(hosts: int, slots: int) -> Iterator[Fleet]:
    """Starts `hosts` agents on loopback with `slots` slots each, and blocks until all answer."""
    if hosts < 1 or slots < 1:
        raise ValueError(f"a fleet needs at least one host and one slot, not {hosts} and {slots}")
    secret = local_secret()
    agents: list[LocalAgent] = []
    try:
        agents.extend(LocalAgent(slots, hosts * slots) for _ in range(hosts))
        for agent in agents:
            Door(agent.address, secret).query(Hello("status"), HOST_STATUS, 60 + hosts)
        yield Fleet([agent.address for agent in agents], [agent.process.pid for agent in agents])
    finally:
        for agent in agents:
            agent.dismiss()
        for agent in agents:
            agent.stop()
