"""Holds a session's slots, and keeps them from one generation to the next.

A session has all of its slots or none. Its layout, the division of ranks into parts, never changes: a
lost host's part moves whole to one other host, so reductions give the same bits after a restart.
"""

from __future__ import annotations

import contextlib
import ipaddress
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence

from oarlock.controller.doors import Door, LocalAgent, MailDoor, local_secret
from oarlock.controller.hosts import Hosts, read_hosts
from oarlock.controller.lease import Lease, Renewer, ask_all
from oarlock.controller.search import Search, Survey
from oarlock.errors import ChannelError
from oarlock.membership.leases import Stop, Take
from oarlock.membership.messages import Part, Transport
from oarlock.wire.handshake import join_address, split_address
from oarlock.wire.secret import load_secret
from oarlock.wire.streams import deadline

_LOCAL_START_S = 60
_RECLAIM_S = 1.0


class Placement(ABC):
    """After `acquire`, `leases[i]` holds the slots of `parts[i]`."""

    def __init__(self, workers: int, secret: bytes) -> None:
        self._workers, self.secret = workers, secret
        self.leases: list[Lease] = []
        self.parts: list[Part] = []
        self.doubted: set[str] = set()
        """Hosts that went silent or could not start workers. They are used again only if no other will do."""
        self._renewer: Renewer | None = None

    def acquire(self) -> None:
        """Makes every part ready for a new generation. The old one must have been stopped."""
        self._renewer = self._renewer or Renewer(self.leases)
        self._fill()

    @abstractmethod
    def _fill(self) -> None:
        """Leases whatever is missing."""

    def stop(self, *, keep_slots: bool = True) -> None:
        """Kills what runs, and blocks until it has gone. The leases of agents that do not answer close."""
        ask_all((lease, Stop(keep_slots)) for lease in self.leases)
        self.doubted.update(lease.door.host for lease in self.leases if lease.went_silent)

    def release(self) -> None:
        """Kills what runs and gives the slots back. When this returns, others can lease them."""
        try:
            self.stop(keep_slots=False)
        finally:
            while self.leases:
                self.leases.pop().close()
            if self._renewer:
                self._renewer.stop()
                self._renewer = None


class LocalPlacement(Placement):
    """All workers on this machine, under an agent of the session's own. That begins to load at once."""

    def __init__(self, workers: int, transport: Transport) -> None:
        super().__init__(workers, local_secret())
        self._transport = transport
        self._agent: LocalAgent | None = LocalAgent(workers, workers)

    def _fill(self) -> None:
        if self.leases and self.leases[0].open:
            return
        if self.leases:
            self._stop_agent()
        agent = self._agent = self._agent or LocalAgent(self._workers, self._workers)
        if self._transport == "tcp":
            door = Door(agent.address, self.secret, "localhost")
        else:
            door = MailDoor(agent, self.secret, pipes=self._transport == "pipe")
        try:
            self.leases[:] = [Lease(door, deadline(_LOCAL_START_S, "starting the local agent"))]
        except ChannelError as error:
            raise ChannelError(f"the local agent did not start ({error}): see its standard error") from None
        ask_all([(self.leases[0], Take(self._workers))])
        if not self.leases[0].open:
            raise ChannelError("the local agent died or froze as it started")
        self.parts = [Part(door.host, door.address, 0, self._workers)]

    def _stop_agent(self) -> None:
        if self._agent:
            self._agent.stop()
            self._agent = None

    def release(self) -> None:
        try:
            super().release()
        finally:
            self._stop_agent()


class FleetPlacement(Placement):
    def __init__(self, workers: int, hosts: Hosts, timeout_s: float) -> None:
        self._hosts, self._timeout_s = read_hosts(hosts), timeout_s
        super().__init__(workers, load_secret())

    def _fill(self) -> None:
        overdue = time.monotonic() + self._timeout_s
        if self.parts:
            self._replace_lost(overdue)
            counts = [part.count for part in self.parts]
        else:
            self.leases[:] = Search(self._hosts, self.secret, self._workers, self.doubted).run(overdue)
            counts = [lease.slots for lease in self.leases]
        self.parts = lay_out(self.leases, counts)
        self.doubted.difference_update(part.host for part in self.parts)

    def _replace_lost(self, overdue: float) -> None:
        held = {part: lease for part, lease in zip(self.parts, self.leases, strict=False) if lease.open}
        self._reclaim([part for part in self.parts if part not in held], held)
        for part in sorted(self.parts, key=lambda part: -part.count):
            if part not in held:
                search = Search(self._hosts, self.secret, part.count, self.doubted, replacing=part.host)
                held[part] = search.run(overdue)[0]
                self.leases.append(held[part])
        self.leases[:] = [held[part] for part in self.parts]

    def _reclaim(self, lost: list[Part], held: dict[Part, Lease]) -> None:
        """Asks lost parts' own hosts first. A lease may have lapsed on a host that still keeps shards."""
        wanted = {part.host: part for part in lost if part.host not in self.doubted}
        with contextlib.closing(Survey(self.secret, _RECLAIM_S)) as survey:
            for host in wanted:
                survey.ask(host)
            survey.settle(wanted, _RECLAIM_S)
            self.doubted.update(survey.pending)
            ask_all((lease, Take(wanted[host].count)) for host, lease in survey.offers.items())
            for host, part in wanted.items():
                if host in survey.offers and survey.offers[host].slots == part.count:
                    held[part] = survey.offers.pop(host)
                    self.leases.append(held[part])


def lay_out(leases: Sequence[Lease], counts: Sequence[int]) -> list[Part]:
    """Gives each lease a run of ranks, and an address that the other hosts can dial.

    That is the IP address by which this controller reached the agent, unless it is loopback while other
    agents are elsewhere. The agent is then on this machine, whose outward address those others can see.
    """
    ends = [lease.ends for lease in leases]
    outward = next((ours for ours, theirs in ends if not ipaddress.ip_address(theirs).is_loopback), None)
    parts, first = [], 0
    for lease, count, (_, ip) in zip(leases, counts, ends, strict=True):
        if outward and ipaddress.ip_address(ip).is_loopback:
            ip = outward
        address = join_address(ip, split_address(lease.door.address)[1])
        parts.append(Part(lease.door.host, address, first, count))
        first += count
    return parts
