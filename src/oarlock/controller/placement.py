"""Leases a session's slots from agents, and keeps them from one generation to the next."""

from __future__ import annotations

import contextlib
import ipaddress
import os
import socket
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol

from oarlock.controller.doors import Door, LocalAgent, MailDoor, local_secret
from oarlock.errors import ChannelError, FleetFull
from oarlock.membership.leases import FROM_AGENT, Held, Stop, Take
from oarlock.membership.messages import Part, Transport
from oarlock.membership.timing import SILENCE_S
from oarlock.wire.channel import Channel
from oarlock.wire.frames import pack, unpack
from oarlock.wire.handshake import Hello, join_address, split_address
from oarlock.wire.secret import load_secret
from oarlock.wire.streams import deadline

_LOCAL_START_S = 60


class Lease:
    """Slots on one agent. Any failure to hear from the agent gives them up."""

    def __init__(self, door: Door, slots: int, timeout_s: float = SILENCE_S) -> None:
        self.door = door
        self._channel = Channel(door.open(Hello("lease"), deadline(timeout_s, "the handshake")))
        held = self._ask(Take(slots), timeout_s)
        self.name, self.slots = held.lease, held.slots

    def _ask(self, request: Take | Stop, timeout_s: float) -> Held:
        watch = deadline(timeout_s, f"an answer from the agent on {self.door.host}")
        try:
            self._channel.send(pack(request), watch)
            held: Held = unpack(self._channel.next(watch)[3], FROM_AGENT)
        except BaseException:
            self.release()
            raise
        return held

    def stop(self) -> bool:
        """Kills what runs under the lease and waits until it has gone. Returns whether the lease holds."""
        if not self._channel.stream.fds:
            return False
        try:
            return self._ask(Stop(), 3).slots > 0
        except ChannelError:
            return False

    def ends(self) -> tuple[str, str]:
        """This end's IP address and the agent's."""
        with socket.socket(fileno=os.dup(self._channel.stream.read_fd)) as sock:
            return sock.getsockname()[0], sock.getpeername()[0]

    def release(self) -> None:
        self._channel.close()


class Placement(Protocol):
    """`leases[i]` holds the slots of `parts[i]`."""

    secret: bytes
    leases: list[Lease]
    parts: list[Part]

    def acquire(self) -> None:
        """Makes every part ready for a new generation, killing the old one."""

    def stop(self) -> bool:
        """Kills what runs. Returns whether all the slots are still held."""

    def release(self) -> None:
        """Kills what runs, and gives the slots back."""


class LocalPlacement:
    """All workers on this machine, under an agent of the session's own."""

    def __init__(self, workers: int, transport: Transport) -> None:
        self._workers, self._transport = workers, transport
        self._agent: LocalAgent | None = None
        self.secret = local_secret()
        self.leases: list[Lease] = []
        self.parts: list[Part] = []

    def acquire(self) -> None:
        if self.stop():
            return
        self.release()
        agent = self._agent = LocalAgent(self._workers, self._workers, lean=True)
        if self._transport == "tcp":
            door = Door(agent.address, self.secret, "localhost")
        else:
            door = MailDoor(agent, self.secret, pipes=self._transport == "pipe")
        self.leases = [Lease(door, self._workers, _LOCAL_START_S)]
        self.parts = [Part(door.host, door.address, 0, self._workers)]

    def stop(self) -> bool:
        return bool(self.leases) and self.leases[0].stop()

    def release(self) -> None:
        while self.leases:
            self.leases.pop().release()
        if self._agent:
            self._agent.stop()
            self._agent = None


class FleetPlacement:
    def __init__(self, workers: int, hosts: Sequence[str]) -> None:
        if isinstance(hosts, str):
            raise TypeError('hosts must be a list, such as ["host:port"]')
        for host in hosts:
            split_address(host)
        self._workers, self._hosts = workers, list(dict.fromkeys(hosts))
        self.secret = load_secret()
        self.leases: list[Lease] = []
        self.parts: list[Part] = []

    def acquire(self) -> None:
        if self.stop():
            return
        self.release()
        missing, problems = self._workers, []
        for host in self._hosts:
            try:
                lease = Lease(Door(host, self.secret), missing)
            except ChannelError as error:
                problems.append(f"\n  {error}")
                continue
            if lease.slots:
                self.leases.append(lease)
            else:
                lease.release()
            if not (missing := missing - lease.slots):
                self.parts = lay_out(self.leases)
                return
        found = self._workers - missing
        raise FleetFull(f"{self._workers} slots are needed, but only {found} are free{''.join(problems)}")

    def stop(self) -> bool:
        with ThreadPoolExecutor(len(self.leases) or 1) as pool:
            return bool(self.leases) and all(list(pool.map(Lease.stop, self.leases)))

    def release(self) -> None:
        with contextlib.suppress(RuntimeError):  # No thread can start while the interpreter exits.
            self.stop()
        while self.leases:
            self.leases.pop().release()


def lay_out(leases: Sequence[Lease]) -> list[Part]:
    """Gives each lease a run of ranks, and an address that the other hosts can dial.

    That is the IP address by which this controller reached the agent, unless it is loopback while other
    agents are elsewhere. The agent is then on this machine, whose outward address those others can see.
    """
    ends = [lease.ends() for lease in leases]
    outward = next((ours for ours, theirs in ends if not ipaddress.ip_address(theirs).is_loopback), None)
    parts, first = [], 0
    for lease, (_, ip) in zip(leases, ends, strict=True):
        if outward and ipaddress.ip_address(ip).is_loopback:
            ip = outward
        address = join_address(ip, split_address(lease.door.address)[1])
        parts.append(Part(lease.door.host, address, first, lease.slots))
        first += lease.slots
    return parts
