"""Asks hosts how many slots they have free, many at a time, and collects their answers."""

from __future__ import annotations

import math
import queue
import threading
import time
from collections.abc import Collection

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.fleet_view import own_view
from oarlock._controller.placement.reservation import ANSWER_S, Reservation, ask_all
from oarlock._io.addresses import unresolved
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import PeerExhausted
from oarlock._os.limits import exhaustion
from oarlock._os.locks import interruptible
from oarlock._os.threads import start_thread
from oarlock._protocol.agent import Take
from oarlock.errors import ChannelError, ChannelTimeout, OarlockError, ResourceExhausted


class HostProbe:
    """Opens empty reservations in the background. It owns those in `offers`, and closes them at the end."""

    def __init__(
        self, secret: bytes, timeout_s: float = ANSWER_S, name: str = "", starved: Collection[int] = ()
    ) -> None:
        """It takes no offer from the machines in `starved`, or if there are any, from a robbed host."""
        self._starved = starved
        self._secret, self._timeout_s, self._name = secret, timeout_s, name
        self._answers: queue.SimpleQueue[tuple[str, Reservation | Exception]] = queue.SimpleQueue()
        self._lock, self._closed = interruptible(threading.Lock()), False
        self.view = own_view()
        self.pending: set[str] = set()
        self._unresolved: set[str] = set()
        self.offers: dict[str, Reservation] = {}
        self.capacities: dict[str, int] = {}
        self.agents: dict[str, str] = {}
        """Who answered to each name."""
        self.problems: dict[str, Exception] = {}
        self.met_at = 0.0
        """When a host last answered for its first time."""
        self._ever_asked: set[str] = set()
        self.asked_since_room, self.least_room = math.inf, 1
        """How many more hosts have been asked since one did so with that many free slots."""

    def ask(self, host: str) -> None:
        if host in self.pending or (host in self.offers and self.offers[host].open):
            return
        self.asked_since_room += host not in self._ever_asked
        self._ever_asked.add(host)
        self.pending.add(host)
        self._unresolved.add(host)
        self.view.dials.add((self, host))
        if self.view.seems_silent(host, time.monotonic()):  # Nobody waits for it again, but an answer counts.
            self.problems.setdefault(host, ChannelError(f"{host} did not answer"))
        try:
            start_thread("oarlock-probe", self._query, host)  # A thread each, since resolving a name blocks.
        except ResourceExhausted as error:
            self._deliver(host, error)

    def adopt(self, reservation: Reservation) -> None:
        """Takes over a reservation that is open already, with any slots that it holds."""
        host = reservation.connector.host
        if host in self.offers or not reservation.open:
            ask_all([(reservation, Take(0))])
            reservation.close()
        else:
            self.offers[host], self.capacities[host] = reservation, reservation.capacity
            self.agents[host] = reservation.connector.agent

    def _check(self) -> None:
        if self._closed:
            raise ChannelError("it is no longer needed")

    def _look_up(self, host: str) -> Connector:
        try:
            (connector := Connector(host, self._secret)).look_up(self._check)
            return connector
        finally:
            self._unresolved.discard(host)

    def silence_of(self, host: str) -> str:
        return unresolved(host) if host in self._unresolved else f"{host} did not answer"

    def _query(self, host: str) -> None:
        answer: Reservation | Exception
        try:
            connector = self._look_up(host)
            answer = Reservation(connector, deadline(self._timeout_s, "its answer", self._check), self._name)
            answer.connector.pin(answer.ends[1])
            if answer.machine in self._starved:
                answer.close()
                answer = ChannelError(f"{host} shares the cores of the slow host")
            elif self._starved and connector.is_robbed:
                answer.close()
                answer = ChannelError(f"{host} loses much of its cores' time to its hypervisor")
        except PeerExhausted as error:
            answer = ChannelError(f"{host}: {error}")
        except (OarlockError, OSError, MemoryError) as error:
            answer = exhaustion(error) or error
        self._deliver(host, answer)

    def _deliver(self, host: str, answer: Reservation | Exception) -> None:
        self.view.dials.discard((self, host))
        with self._lock:
            if not self._closed:
                free = 0 if isinstance(answer, Exception) else answer.free
                self.view.note(host, free, time.monotonic(), is_silent=isinstance(answer, ChannelTimeout))
                self._answers.put((host, answer))
            elif isinstance(answer, Reservation):
                answer.close()

    def hear(self, timeout_s: float) -> bool:
        """Takes in one answer. Returns False if none came in time."""
        try:
            host, answer = self._answers.get(timeout=timeout_s)
        except queue.Empty:
            return False
        self.pending.discard(host)
        if isinstance(answer, Exception):
            self.problems[host], self.view.lost_at[host] = answer, time.monotonic()
            self.capacities.pop(host, None)
            return True
        self.problems.pop(host, None)
        if host not in self.agents:
            self.met_at = time.monotonic()
            if answer.free >= self.least_room:
                self.asked_since_room = 0
        self.capacities[host], self.agents[host] = answer.capacity, answer.connector.agent
        if not answer.draining:
            self.offers[host] = answer
        else:
            answer.close()
        return True

    def settle(self, hosts: Collection[str], quiet_s: float) -> None:
        """Blocks until `hosts` have all answered, or nobody has for `quiet_s`."""
        while self.hear(0 if self.pending.isdisjoint(hosts) else quiet_s):
            pass

    def poll_offers(self) -> None:
        for host, offer in self.offers.items():
            offer.poll()
            if not offer.is_answering:
                self.view.lost_at[host] = time.monotonic()

    def give_up_on_pending(self) -> None:
        """They still count if they answer."""
        for host in self.pending:
            self.problems.setdefault(host, ChannelError(self.silence_of(host)))

    def close(self) -> None:
        with self._lock:
            self._closed = True
        self.view.dials.difference_update([(self, host) for host in self.pending])
        self.settle((), 0)
        try:
            ask_all((each, Take(0)) for each in self.offers.values() if each.slots)
        finally:
            for reservation in self.offers.values():
                reservation.close()
