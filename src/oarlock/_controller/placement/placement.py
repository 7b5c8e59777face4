"""Holds a session's slots, and keeps them from one generation to the next.

A session has all of its slots or none. Its layout is the division of its ranks among hosts. A restart keeps
that, by moving a lost host's ranks together to one other host, so reductions give the same bits afterwards.
Only a supervised session takes another layout, and only when the old one cannot be had.
"""

from __future__ import annotations

import contextlib
import contextvars
import ipaddress
import math
import operator
import secrets
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from oarlock._controller.placement.connectors import Connector, LocalAgent, LocalConnector, local_secret
from oarlock._controller.placement.drained_slots import DrainedSlots
from oarlock._controller.placement.fleet_view import own_view
from oarlock._controller.placement.hints import LARGE_FLEET, Hints
from oarlock._controller.placement.host_domains import HostDomains
from oarlock._controller.placement.host_list import CappedHost, HostList, Hosts
from oarlock._controller.placement.host_probe import HostProbe
from oarlock._controller.placement.host_selection import SlotSearch
from oarlock._controller.placement.loan import Loan
from oarlock._controller.placement.reservation import HostUnfit, Renewer, Reservation, ask_all, asked
from oarlock._controller.placement.suspects import BLAME, Suspects, blame_of
from oarlock._controller.placement.waiting_line import Place, Urgency
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import join_address, split_address
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import Serve, Stop, Take
from oarlock._protocol.spec import Node, Transport
from oarlock._protocol.timing import now_s
from oarlock.errors import Cause, ChannelError, FleetFull, HostLost, Refused, ResourceExhausted

_LOCAL_START_S = 60
_RECLAIM_S = 1.0
_is_draining = operator.attrgetter("draining")


class Placement(ABC):
    """After `acquire`, `reservations[i]` holds the slots of `nodes[i]`."""

    host_list: HostList | None = None

    def __init__(self, workers: int, secret: bytes) -> None:
        self._workers, self.secret = workers, secret
        self.reservations: list[Reservation] = []
        self.nodes: list[Node] = []
        self.hosts: list[str] = []
        """The whole host list, as it was at the last `acquire`. Empty for a local session."""
        self.suspected = Suspects()
        """Hosts that went silent or could not start workers. They are used again only if no other will do."""
        self.ending: Cause | None = None
        """That of the last generation, which `stop` passes on to the agents."""
        self._renewer: Renewer | None = None
        self.family = secrets.token_hex(8)
        """The same for placements that may share slots."""
        self.loan: Loan | None = None
        """Until its session has started."""
        self.is_shadow = False
        """It began with a loan, and has yet to serve."""

    def _lend(self, shadow: Placement, loan: Loan) -> Placement:
        shadow.family, shadow.secret, shadow.loan, shadow.is_shadow = self.family, self.secret, loan, True
        shadow.hosts = self.hosts
        return shadow

    def serve(self) -> None:
        """Never blocks."""
        if self.is_shadow:
            self.is_shadow = False
            for each in list(self.reservations):
                each.ask(Serve())

    def acquire(self) -> None:
        """Makes every node ready for a new generation. The old one must have been stopped."""
        self._renewer = self._renewer or Renewer(self.reservations)
        context, noted = contextvars.copy_context(), set[Reservation]()
        context.run(asked.set, noted)
        try:
            context.run(self._fill)
        except BaseException:  # After Ctrl-C, slots may be in a reservation that nothing else has.
            self.reservations += [each for each in noted if each.open and each not in self.reservations]
            raise

    @property
    def is_draining(self) -> bool:
        return any(map(_is_draining, self.reservations))

    @abstractmethod
    def _fill(self) -> None:
        """Reserves whatever is missing."""

    def stop(self, *, keep_slots: bool = True, lets_exit: bool = False, overdue: float = math.inf) -> None:
        """Kills what runs, and blocks until it has gone. A silent agent's reservation is closed."""
        ask_all(((each, Stop(keep_slots, self.ending, lets_exit)) for each in self.reservations), overdue)
        self.suspected.update(
            reservation.connector.host for reservation in self.reservations if reservation.went_silent
        )

    def release(self, overdue: float = math.inf) -> None:
        """Kills what runs and gives the slots back. Blocks until others can reserve them, or `overdue`."""
        try:
            self.stop(keep_slots=False, overdue=overdue)
        finally:
            while self.reservations:
                self.reservations.pop().close()
            if self._renewer:
                self._renewer.stop()
                self._renewer = None


class LocalPlacement(Placement):
    """All workers on this machine, under an agent of the session's own. That begins to load at once."""

    def __init__(self, workers: int, transport: Transport, agent: LocalAgent | None = None) -> None:
        super().__init__(workers, local_secret())
        self._transport = transport
        self._agent: LocalAgent | None = agent or LocalAgent(workers, workers)
        self._agent.add_user(self)

    def shadow(self, loan: Loan, _: object) -> Placement:
        """It shares the agent, and so its kept shards."""
        return self._lend(LocalPlacement(self._workers, self._transport, self._agent), loan)

    def _fill(self) -> None:
        if self.reservations and self.reservations[0].open:
            return
        if self.loan and self._agent:
            self.nodes = list(self.loan.take("", self.reservations))
            return
        if self.reservations:
            self._stop_agent()
        agent = self._agent = self._agent or LocalAgent(self._workers, self._workers)
        agent.add_user(self)
        if self._transport == "tcp":
            connector = Connector(agent.address, self.secret, "localhost")
        else:
            connector = LocalConnector(agent, self.secret, pipes=self._transport == "pipe")
        try:
            self.reservations[:] = [
                Reservation(connector, deadline(_LOCAL_START_S, "starting the local agent"))
            ]
        except HostUnfit as error:
            raise ResourceExhausted(str(error)) from None
        except ChannelError as error:
            with contextlib.suppress(ChannelError):
                if (message := agent.control.receive()) and message[0].route == "exhausted":
                    raise ResourceExhausted(message[0].body.decode()) from None
            raise _lost_locally(f"did not start ({error}): see its standard error") from None
        ask_all([(self.reservations[0], Take(self._workers))])
        if not self.reservations[0].open:
            raise _lost_locally("died or froze as it started")
        if not self.reservations[0].slots:
            raise ResourceExhausted(f"{connector.host} {self.reservations[0].problem}")
        self.nodes = [Node(connector.host, connector.address, 0, self._workers, self.reservations[0].cores)]

    def _stop_agent(self, overdue: float = math.inf) -> None:
        if self._agent:
            self._agent.drop_user(self, overdue - now_s())
            self._agent = None

    def release(self, overdue: float = math.inf) -> None:
        try:
            super().release(overdue)
        finally:
            self._stop_agent(overdue)


def _lost_locally(how: str) -> Exception:
    return Cause.of(HostLost, f"the local agent {how}", rank=0, host="localhost").error("(not started)")


@dataclass
class SupervisedHosts:
    """What a supervisor gives a session as `hosts`, anew for each attempt."""

    host_list: HostList
    avoid: Mapping[str, int] = field(default_factory=dict)
    """How many of its other sessions each host has. Used only if the rest have no room, and `may_share`."""
    may_share: bool = True
    layout: Sequence[Node] = ()
    """That of the session that serves, which a new one keeps if it can."""
    is_outage: bool = True
    """No session serves. Only then does it wait for a full fleet, or stay on a host that is draining."""
    suspected: Suspects = field(default_factory=Suspects)
    """Shared by all its placements, so that each attempt learns from the last."""
    placed: Sequence[str] = ()
    """The host of each node in the latest placement."""
    searching_since: float = math.inf
    place: Place = field(default_factory=Place)
    """In line for slots. It passes from an attempt that finds none to the next."""
    drained: DrainedSlots = field(default_factory=DrainedSlots)
    barred: Collection[str] = ()
    """Not to be used at all."""
    starved: Collection[int] = ()
    """Likewise, the machines that a replica is to leave for lack of processor time."""
    on_placed: Callable[[Sequence[Node]], object] = bool


class FleetPlacement(Placement):
    def __init__(
        self, workers: int, hosts: Hosts | SupervisedHosts, timeout_s: float, name: str = ""
    ) -> None:
        self._supervised = hosts if isinstance(hosts, SupervisedHosts) else None
        self._host_list = hosts.host_list if isinstance(hosts, SupervisedHosts) else HostList(hosts)
        self.host_list, self._timeout_s, self._name = self._host_list, timeout_s, name
        self._place = Place()
        super().__init__(workers, load_secret())
        if self._supervised:
            self.suspected = self._supervised.suspected

    def supervise(self, hosts: SupervisedHosts) -> None:
        """Before a restart, or a search for room to make one."""
        self._supervised = hosts

    def shadow(self, loan: Loan, avoid: Mapping[str, int]) -> Placement:
        """It has a place in line of its own, so it may look for hosts while another attempt does."""
        assert self._supervised
        place, drained = Place(Urgency.RECOVERY, self._workers), DrainedSlots()
        hosts = replace(self._supervised, avoid=avoid, place=place, drained=drained, barred=(), starved=())
        return self._lend(FleetPlacement(self._workers, hosts, self._timeout_s, self._name), loan)

    @property
    def _search(self) -> partial[SlotSearch]:
        domains, shared = HostDomains(self.hosts), Counter[str]()
        for host, sessions in self._supervised.avoid.items() if self._supervised else ():
            shared[domains.of(host)] += sessions
        search = partial(SlotSearch, name=self._name, place=self._place, starved=self._starved)
        return partial(search, shared_domains=shared, workers=self._workers)

    @property
    def _starved(self) -> Collection[int]:
        return self._supervised.starved if self._supervised else ()

    def stop(self, *, keep_slots: bool = True, lets_exit: bool = False, overdue: float = math.inf) -> None:
        freed = [each for each in self.reservations if each.slots and not keep_slots]
        super().stop(keep_slots=keep_slots, lets_exit=lets_exit, overdue=overdue)
        if rooms := {each.connector.host: each.free for each in freed if each.free}:
            Hints(set(self.hosts), self.secret, own_view()).tell(rooms, overdue - now_s())

    def release(self, overdue: float = math.inf) -> None:
        try:
            if self._supervised and self.is_draining:
                self.stop(overdue=overdue)
                self.reservations[:] = self._supervised.drained.keep(self.reservations)
        finally:
            super().release(overdue)

    def reserve_room_to_move(self, barred: Collection[str]) -> list[Reservation]:
        """Holds as many more slots as a restart would give up, for `acquire` to use. Raises `Refused`."""
        hosts = self._host_list.read()
        staying = [each for each in self._held(hosts).values() if not each.draining]
        slots = self._workers - sum(each.slots for each in staying)
        place = Place()
        if self._supervised:  # Or it would wait behind the attempt that has just failed.
            place.order = self._supervised.place.order
        hosts = [host for host in hosts if host not in barred]
        search = self._search(hosts, self.secret, slots, self.suspected, beside=staying, place=place)
        room = search.run(time.monotonic()) if slots else []
        self.reservations += room
        return room

    def give_back(self, room: list[Reservation]) -> None:
        self._keep_only(each for each in self.reservations if each not in room)

    def _fill(self) -> None:
        if self.loan and self._supervised:
            if len(self.reservations) < len(self.loan.slots) or not all(r.open for r in self.reservations):
                self._fill_beside(self.loan, self._supervised)
            return
        overdue = time.monotonic() + self._timeout_s
        own = Place(Urgency.RECOVERY if self.nodes else Urgency.NEW, self._workers)
        self._place = self._supervised.place if self._supervised else own
        while True:
            try:
                self._fill_by(overdue)
                self._place.leave()
                if self._supervised:
                    self._supervised.on_placed(self.nodes)
                return
            except Refused:  # The secret may have been changed while this waited for a host.
                if any(each.open for each in self.reservations) or load_secret() == self.secret:
                    raise

    def _fill_beside(self, loan: Loan, supervised: SupervisedHosts) -> None:
        """Keeps the layout. Ranks that leave a host share one with another replica only if they must."""
        self._keep_only(())
        self.hosts, self.nodes, self._place = self._host_list.read(), list(loan.slots), supervised.place
        held = loan.take(self._name, self.reservations)
        hosts = [host for host in self.hosts if host not in loan.leaving and host not in self.suspected]
        try:
            with contextlib.suppress(Refused):
                apart = [host for host in hosts if host not in supervised.avoid]
                return self._keep_layout(apart, held, time.monotonic())
            self._keep_layout(hosts, held, time.monotonic())
        except Refused as error:
            raise FleetFull(str(error)) from None

    def _fill_by(self, overdue: float) -> None:
        self.hosts = self._host_list.read()
        if not any(each.open for each in self.reservations):  # An agent that runs on keeps its secret.
            self.secret = load_secret()
        if supervised := self._supervised:
            supervised.searching_since = now = time.monotonic()
            try:
                self._fill_supervised(supervised, overdue if supervised.is_outage else now)
            finally:
                supervised.searching_since = math.inf
            supervised.placed = [node.host for node in self.nodes]
            return
        if self.nodes:
            self._keep_only((held := self._held(self.hosts)).values())
            self._keep_layout(self.hosts, held, overdue)
        else:
            self._take_any_layout(
                self._search(self.hosts, self.secret, self._workers, self.suspected), overdue
            )
        if self.suspected.intersection(node.host for node in self.nodes):
            # No others would do. Whichever fails now is the only suspect, so the rest get their turn.
            self.suspected.clear()

    def _allowed(self, hosts: list[str]) -> list[Node]:
        """The nodes that may be where they were, by the host list as it is now."""
        room = {host: host.slots if isinstance(host, CappedHost) else self._workers for host in hosts}
        allowed = []
        for node in self.nodes:
            if node.count <= room.get(node.host, 0):
                room[node.host] -= node.count
                allowed.append(node)
        return allowed

    def _held(self, hosts: list[str]) -> dict[Node, Reservation]:
        pairs, allowed = zip(self.nodes, self.reservations, strict=False), self._allowed(hosts)
        return {node: each for node, each in pairs if each.open and node in allowed}

    def _fill_supervised(self, supervised: SupervisedHosts, overdue: float) -> None:
        """Tries the old layout, then any layout, and last the hosts that it should keep away from."""
        hosts = [host for host in self.hosts if host not in supervised.barred]
        room, held = self.reservations[len(self.nodes) :], self._held(hosts)
        self.reservations[:] = supervised.drained.keep(self.reservations)
        held = {node: each for node, each in held.items() if each.machine not in self._starved}
        room = [each for each in room if each in self.reservations]
        self._keep_only([each for each in held.values() if not each.draining] + room)
        others = [host for host in hosts if host not in supervised.avoid]
        if (
            supervised.avoid and supervised.may_share
        ):  # To share a host is better than to keep failing on one.
            others = [host for host in others if blame_of(host, self.suspected) < 2 * BLAME]
        if supervised.layout:
            if [node.count for node in supervised.layout] != [node.count for node in self.nodes]:
                self.nodes, held = list(supervised.layout), {}
            trusted = [host for host in others if host not in self.suspected]
            held = {n: each for n, each in held.items() if n.host in trusted and not each.draining}
            for node in self.nodes:
                if node not in held and (fitting := [each for each in room if each.slots == node.count]):
                    room.remove(held.setdefault(node, fitting[0]))
            with contextlib.suppress(Refused):
                return self._keep_layout(trusted, held, time.monotonic())
        sharing = partial(
            self._search, hosts, self.secret, self._workers, self.suspected, shared=supervised.avoid
        )
        if supervised.may_share and any(
            each.connector.host in supervised.avoid for each in self.reservations
        ):
            return self._take_any_layout(sharing(), overdue)  # A search that fails lets go of those slots.
        search = self._search(others, self.secret, self._workers, self.suspected, left_out=supervised.avoid)
        try:
            self._take_any_layout(search, overdue)
        except Refused as error:
            if not supervised.avoid:
                raise
            if not supervised.may_share:
                raise FleetFull(str(error)) from None
            self._take_any_layout(sharing(), overdue)

    def _take_any_layout(self, search: SlotSearch, overdue: float) -> None:
        held, self.reservations[:] = list(self.reservations), []
        drained = self._supervised.drained if self._supervised else DrainedSlots()
        self.reservations[:] = search.run(overdue, held, drained.kept)
        drained.hand_over(self.reservations)
        self.nodes = lay_out(self.reservations, [each.slots for each in self.reservations])

    def _keep_layout(self, hosts: list[str], held: dict[Node, Reservation], overdue: float) -> None:
        """Finds one of `hosts` for each node that is not in `held`."""
        self._reclaim([node for node in self._allowed(hosts) if node not in held], held)
        if len(hosts) > LARGE_FLEET:
            self._replace_together(hosts, held)
        for node in sorted(self.nodes, key=lambda node: -node.count):
            if node not in held:
                others = held.values(), {*self.hosts} - {*hosts}
                search = self._search(hosts, self.secret, node.count, self.suspected, node.host, *others)
                held[node] = search.run(overdue)[0]
                self.reservations.append(held[node])
        self._keep_only(held[node] for node in self.nodes)
        self.nodes = lay_out(self.reservations, [node.count for node in self.nodes])

    def _replace_together(self, hosts: list[str], held: dict[Node, Reservation]) -> None:
        """One pass for all the nodes of a size. A pass for each would ask hundreds of hosts again."""
        for count in sorted({node.count for node in self.nodes}, reverse=True):
            if len(lost := [node for node in self.nodes if node.count == count and node not in held]) > 1:
                others = held.values(), {*self.hosts} - {*hosts}
                slots = count * len(lost)
                search = self._search(hosts, self.secret, slots, self.suspected, "", *others, share=count)
                try:
                    self.reservations += (found := search.run(time.monotonic()))
                except Refused:  # Several may yet fit on one host, and larger nodes must choose first.
                    return
                held.update(zip(lost, found, strict=True))

    def _keep_only(self, reservations: Iterable[Reservation]) -> None:
        kept = list(reservations)
        dropped = [each for each in self.reservations if each not in kept]
        ask_all((each, Take(0)) for each in dropped)
        for each in dropped:
            each.close()
        self.reservations[:] = kept

    def _reclaim(self, lost: list[Node], held: dict[Node, Reservation]) -> None:
        """Asks their own hosts first. One whose reservation lapsed may still keep shards."""
        wanted = {node.host: node for node in lost if node.host not in self.suspected}
        with contextlib.closing(HostProbe(self.secret, _RECLAIM_S, self._name, self._starved)) as probe:
            for host in wanted:
                probe.ask(host)
            probe.settle(wanted, _RECLAIM_S)
            self.suspected.update(probe.pending)
            ask_all(
                (offer, Take(wanted[host].count, self._place.order)) for host, offer in probe.offers.items()
            )
            for host, node in wanted.items():
                if host in probe.offers and probe.offers[host].slots == node.count:
                    held[node] = probe.offers.pop(host)
                    self.reservations.append(held[node])


def lay_out(reservations: Sequence[Reservation], counts: Sequence[int]) -> list[Node]:
    """Gives each reservation a run of ranks, and an address that the other hosts can dial.

    That is the IP address by which this controller reached the agent, unless it is loopback while other
    agents are elsewhere. The agent is then on this machine, whose outward address those others can see.
    """
    ends = [reservation.ends for reservation in reservations]
    outward = next((ours for ours, theirs in ends if not ipaddress.ip_address(theirs).is_loopback), None)
    nodes, first = [], 0
    for reservation, count, (_, ip) in zip(reservations, counts, ends, strict=True):
        if outward and ipaddress.ip_address(ip).is_loopback:
            ip = outward
        address = join_address(ip, split_address(reservation.connector.address)[1])
        nodes.append(
            Node(reservation.connector.host, address, first, count, reservation.cores, reservation.machine)
        )
        first += count
    return nodes
