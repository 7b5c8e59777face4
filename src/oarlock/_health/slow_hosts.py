"""Decides whether a host, or its link, is slowing a generation down. A pure function of its last seconds.

Every verdict needs three things.

- A symptom in the machine, which no program causes by how long it computes or waits.
- It shows in nearly all of the last seconds, and not on every host. In a crowded fleet, it is extreme.
- Steps have slowed.

A full link queues and drops packets however healthy it is. So a link is blamed only if it carries no more
than it once did, or than a peer's does, without that. journal/leaving-a-slow-host.md has the measurements.
"""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from statistics import fmean, median

from oarlock._health.pace_history import HostSecond, Second, Traffic
from oarlock._protocol.pace import CONTROLLER, Pace, Slow
from oarlock._protocol.spec import Node

WINDOW, _SUSTAINED = 8, 6
"""A symptom must show in so many of the last seconds."""
_PAST, _LEAST_PAST = 60, 3
_FIRST_FIGURES = 3
"""A new generation's hosts have been measured within so many seconds. Until then they look idle."""
_LOSS_WINDOW = 20
"""Links to the controller may need so many seconds to show which end of a link loses packets."""
_ACTIVE, _LOADED, _SATURATED = 0.02, 0.5, 0.9
"""Shares of the time."""
_SLOWED = 1.2
_FAR = 4
"""Times worse than its past or its peer. The figures of healthy links waver by half as much."""
_SLOW_SHARE = 0.45
"""Of the processor time that workers want. Two that Linux wakes on one core of a healthy host get half."""
_TAKEN = 0.75
"""A host has cores to spare while others use less of them."""
_CROWDED, _WELL_FED = 0.5, 0.8
"""A host is crowded while others use more of its cores than the first, and its share is below the second."""
_SLOW_CORE = 0.42
"""A healthy virtual core falls to 0.54 of its speed while the other half of the physical one is in use."""
_NOTABLY_STOLEN = 0.1
_QUEUE_S = 200e-6
_LOSSY = 0.005
_COMPARED = 4
"""A host is compared with only so many peers, since the monitor must not stall in a wide session."""


def _is_sustained(seconds: Iterable[object]) -> bool:
    return sum(map(bool, seconds)) >= _SUSTAINED


def _quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[int(share * len(ordered))]


def _typical(seconds: Sequence[Second], host: int, share: float = 0.5) -> Traffic:
    columns = zip(*(each.hosts[host].traffic for each in seconds), strict=True)
    return Traffic._make(_quantile(column, share) for column in columns)


def _carries_no_more(own: Traffic, other: Traffic) -> bool:
    slack = 0.1 * max(other.sent_bytes_per_s, other.received_bytes_per_s)
    return (
        own.sent_bytes_per_s <= other.sent_bytes_per_s + slack
        and own.received_bytes_per_s <= other.received_bytes_per_s + slack
    )


def _had_room_for(old: Traffic, new: Traffic) -> bool:
    margin = 1.5 if old.busy > 0.65 else 1  # Delayed acknowledgements alone can keep a link half busy.
    return _carries_no_more(Traffic(margin * new.sent_bytes_per_s, margin * new.received_bytes_per_s), old)


def _is_starved(host: HostSecond, awake: float) -> bool:
    """A host that sleeps through most of each step is waiting for others, however crowded it is."""
    return host.share < _SLOW_SHARE and host.wanted - host.needed > max(0.4 * min(awake, 1), 0.1)


def _is_better_fed(peer: HostSecond, host: HostSecond) -> bool:
    return peer.share > max(_SLOW_SHARE, 1.8 * host.share)


def _is_crowded(host: HostSecond) -> bool:
    return host.taken > _CROWDED and host.share < _WELL_FED


class _Evidence:
    """`past` has earlier seconds, in which the generation was working as usual."""

    def __init__(self, nodes: dict[int, Node], recent: list[Second], past: Sequence[Second]) -> None:
        self._nodes, self._recent, self._window = nodes, recent, recent[-WINDOW:]
        self._past = past if len(past) >= _LEAST_PAST else ()
        self.has_symptom = False
        """Even one that blames nobody."""

    def verdicts(self) -> tuple[Slow, ...]:
        """A starved host's links look slow, and a slow link drops packets. So the order matters."""
        slow = tuple(self._processors()) or tuple(self._links()) or tuple(self._losses())
        return slow if slow and (self.have_steps_slowed() or self._holds_up_replies(slow[0])) else ()

    def _holds_up_replies(self, slow: Slow) -> bool:
        """Workers keep their pace until many megabytes of those have piled up."""
        return slow.kind == "link" and _is_sustained(
            any(flow.peer == CONTROLLER and flow.busy > _SATURATED for _, flow in each.flows)
            for each in self._window
        )

    def have_steps_slowed(self) -> bool:
        window = self._window
        if _is_sustained(each.is_behind and each.awake < _SATURATED for each in window):
            return True  # Commands are held up on their way.
        progress = median(each.progress for each in window)
        # Seconds in which far less was done belong to other work, such as the set-up.
        costs = [each.awake / each.progress for each in self._past if each.progress > progress / _FAR]
        if len(costs) < _LEAST_PAST:
            return _is_sustained(each.awake > _LOADED for each in window)
        latest = window[-_SUSTAINED:]
        usual_s = median(costs) * sum(each.progress for each in latest)
        return sum(each.awake for each in latest) > _SLOWED * usual_s

    @cached_property
    def _is_fleet_crowded(self) -> bool:
        """Then some host is always the worst, and some the best. But a move would only meet other crowds."""
        machines = {node.machine for node in self._nodes.values()}
        crowded = {
            node.machine
            for first, node in self._nodes.items()
            if 2 * sum(_is_crowded(each.hosts[first]) for each in self._window) >= WINDOW
        }
        return len(crowded) > max(len(machines) / 2, 1)

    def _processors(self) -> Iterator[Slow]:
        window = self._window
        fastest = [max(host.core_speed for host in each.hosts.values()) for each in window]
        best_fed = sorted(self._nodes, key=lambda host: -sum(each.hosts[host].share for each in window))
        for first, node in self._nodes.items():
            own = [each.hosts[first] for each in window]
            is_starved = _is_sustained(_is_starved(each.hosts[first], each.awake) for each in window)
            speeds = [
                host.core_speed / best
                for host, best, second in zip(own, fastest, window, strict=True)
                if 0 < host.core_speed < _SLOW_CORE * best and host.computing > max(second.awake / 4, 0.1)
            ]
            if not (is_starved or _is_sustained(speeds)):
                continue
            self.has_symptom = True
            peers = [peer for peer in best_fed if self._nodes[peer].machine != node.machine][:_COMPARED]
            has_fed_peer = any(
                _is_sustained(_is_better_fed(each.hosts[peer], each.hosts[first]) for each in window)
                for peer in peers
            )
            share = median(host.share for host in own)
            if self._is_fleet_crowded:
                others = [peer for peer, other in self._nodes.items() if other.machine != node.machine]
                has_fed_peer &= (
                    median(each.hosts[peer].share for each in window for peer in others) > _FAR * share
                )
            if is_starved and (has_fed_peer or len(self._nodes) == 1):
                text = f"{node.host} gives its workers {share:.0%} of the processor time that they ask for"
                if (stolen := median(host.stolen for host in own)) > _NOTABLY_STOLEN:
                    text += f" (its hypervisor takes {stolen:.0%})"
                yield Slow((node.host,), "cpu", text)
            elif peers and _is_sustained(speeds):
                text = f"the cores of {node.host} run at {median(speeds):.0%} of another host's speed"
                yield Slow((node.host,), "cpu", text)

    def _pings_s(self, host: int) -> list[float]:
        pings_s = (each.hosts[host].ping_queue_s for each in self._window)
        return [each for each in pings_s if each is not None]

    @cached_property
    def _calmest(self) -> list[int]:
        """Of the hosts whose heartbeats cross a network."""
        hosts = sorted(filter(self._pings_s, self._nodes), key=lambda host: fmean(self._pings_s(host)))
        if self._is_fleet_crowded:  # Waits for a core delay packets too.
            hosts = [host for host in hosts if median(self._pings_s(host)) < _QUEUE_S]
        return hosts[:_COMPARED]

    def _calmer_peers(self, host: int, least_s: float) -> Iterator[int]:
        """Those whose heartbeats queue for far less long, if the host's do for `least_s`."""
        for peer in self._calmest if _is_sustained(each > least_s for each in self._pings_s(host)) else ():
            pairs = ((each.hosts[host].ping_queue_s, each.hosts[peer].ping_queue_s) for each in self._window)
            if _is_sustained(own and other is not None and own > _FAR * other for own, other in pairs):
                yield peer

    def _comparable_past(self, host: int) -> list[Second]:
        """The seconds in which its link carried what it does now with room to spare, if there are enough."""
        now = _typical(self._window, host)
        seconds = [each for each in self._past if _had_room_for(each.hosts[host].traffic, now)]
        return seconds if len(seconds) >= _LEAST_PAST else []

    def _carries_as_much(self, peer: int, host: int) -> bool:
        return _carries_no_more(_typical(self._window, host), _typical(self._window, peer))

    def _has_worsened(self, host: int) -> bool:
        if not (past := self._comparable_past(host)):
            return False
        old, own = _typical(past, host), (each.hosts[host].traffic for each in self._window)
        return _is_sustained(new.queue_s > _FAR * old.queue_s for new in own)

    def _delivers_less(self, host: int) -> bool:
        """A peer that reads late delays its acknowledgements, which looks like a queue, but not like this."""
        new, old = (_typical(each, host, 0.25) for each in (self._window, self._comparable_past(host)))
        return _FAR * new.delivery_bytes_per_s < old.delivery_bytes_per_s

    def _lags_its_peers(self, host: int) -> bool:
        """Only work without a break will do. Otherwise one host's heartbeats may all fall between steps."""
        return _is_sustained(
            each.hosts[host].traffic.busy > _LOADED and (each.awake > _SATURATED or each.is_behind)
            for each in self._window
        ) and any(self._carries_as_much(peer, host) for peer in self._calmer_peers(host, _QUEUE_S))

    def _is_congested(self, host: int) -> bool:
        own = (each.hosts[host].traffic for each in self._window)
        return _is_sustained(each.busy > _LOADED / 2 and each.queue_s > _QUEUE_S for each in own)

    def _links(self) -> Iterator[Slow]:
        congested = list(filter(self._is_congested, self._nodes))
        worsened = list(filter(self._has_worsened, congested))
        blamed = [
            host
            for host in congested
            if self._lags_its_peers(host) or (host in worsened and [*self._calmer_peers(host, _QUEUE_S / 2)])
        ]
        self.has_symptom |= bool(worsened or blamed)
        groups = [[host] for host in blamed]
        worsened = list(filter(self._delivers_less, worsened))
        if not blamed and worsened and (len(self._nodes) == 1 or self._may_be_between(worsened)):
            groups = [worsened]
        for hosts in groups:
            now = _typical(self._window, hosts[0])
            mbit_per_s = max(now.sent_bytes_per_s, now.received_bytes_per_s) * 8 / 1e6
            text = f"is slow: packets queue for {now.queue_s * 1000:.1f} ms at {mbit_per_s:,.0f} Mbit/s"
            yield Slow(self._names(hosts), "link", f"{self._link_of(hosts)} {text}")

    def _may_be_between(self, hosts: list[int]) -> bool:
        """Unless the heartbeats of both queue as well, which shows that each has a slow link of its own."""
        if len(hosts) != 2:
            return False
        pings_s, queue_s = list(map(self._pings_s, hosts)), _typical(self._window, hosts[0]).queue_s
        return sum(map(bool, pings_s)) == 1 or all(own and max(own) < queue_s / _FAR**2 for own in pings_s)

    def _losses(self) -> Iterator[Slow]:
        lossy = Counter(pair for each in self._window for pair in _lossy_pairs(each))
        pairs = [pair for pair, seconds in lossy.items() if seconds >= _SUSTAINED]
        if not pairs:
            return
        began = next(at for at, each in enumerate(self._recent) if _lossy_pairs(each).intersection(pairs))
        losses = _Losses(self._recent[began:])
        pair = max(pairs, key=losses.lost.__getitem__)
        if (share := losses.share(pair)) < _LOSSY:
            return
        self.has_symptom = True
        hosts = [end for end in losses.suspects(pair) if end != CONTROLLER]
        peers = self._nodes.keys() - set(hosts)
        if hosts and all(
            self._comparable_past(host) or any(self._carries_as_much(peer, host) for peer in peers)
            for host in hosts
        ):
            yield Slow(self._names(hosts), "loss", f"{self._link_of(hosts)} loses {share:.1%} of its packets")

    def _names(self, hosts: list[int]) -> tuple[str, ...]:
        return tuple(self._nodes[each].host for each in hosts)

    def _link_of(self, hosts: list[int]) -> str:
        return f"the link {'between' if hosts[1:] else 'of'} {' and '.join(self._names(hosts))}"


def _lossy_pairs(second: Second) -> set[frozenset[int]]:
    return {
        frozenset((sender, flow.peer))
        for sender, flow in second.flows
        if _FAR * flow.lost_per_s > _LOSSY * flow.segments_per_s
    }


class _Losses:
    """By pair of ends, over some seconds."""

    def __init__(self, seconds: Sequence[Second]) -> None:
        self._is_final = len(seconds) >= _LOSS_WINDOW - (WINDOW - _SUSTAINED)
        self._seconds = Counter(pair for each in seconds for pair in _lossy_pairs(each))
        self._sent, self.lost = (defaultdict[frozenset[int], float](float) for _ in range(2))
        for sender, flow in (each for second in seconds for each in second.flows):
            self._sent[pair := frozenset((sender, flow.peer))] += flow.segments_per_s
            self.lost[pair] += flow.lost_per_s

    def share(self, pair: frozenset[int]) -> float:
        return self.lost[pair] / self._sent[pair]

    def suspects(self, pair: frozenset[int]) -> list[int]:
        """The end whose other links lose packets too, or both if neither's do. None if both ends' do."""
        elsewhere = {end: self._loses_elsewhere(end, pair) for end in sorted(pair)}
        losing = [end for end, loses in elsewhere.items() if loses]
        if len(losing) == 2 or (None in elsewhere.values() and not self._is_final):
            return []
        return losing or list(elsewhere)

    def _loses_elsewhere(self, end: int, pair: frozenset[int]) -> bool | None:
        """None while too little has been sent to tell. Segments are lost in bursts, so seconds count too."""
        others = [each for each in self._sent if end in each and each != pair]
        expected = self.share(pair) * sum(self._sent[each] for each in others)
        if sum(self.lost[each] for each in others) > expected / _FAR**2:
            return sum(self._seconds[each] for each in others) >= 2 or self._is_final or None
        return False if expected >= 5 or not others else None


class Judge:
    """Keeps what is needed of the seconds that it is given."""

    def __init__(self, nodes: Iterable[Node]) -> None:
        self._nodes = {node.first: node for node in nodes}
        self._recent, self._past = deque[Second](maxlen=_LOSS_WINDOW), deque[Second](maxlen=_PAST)
        self._since_symptom = WINDOW

    def _with_shared_cores(self, second: Second) -> Second:
        """Workers under several agents of one machine also wait for each other, which is no fault."""
        needed = defaultdict[int, float](float)
        for first, host in second.hosts.items():
            needed[self._nodes[first].machine] += host.needed
        hosts = {
            first: host._replace(needed=min(needed[self._nodes[first].machine], host.wanted))
            for first, host in second.hosts.items()
        }
        return second._replace(hosts=hosts)

    def judge(self, second: Second) -> Pace:
        self._recent.append(self._with_shared_cores(second))
        evidence = _Evidence(self._nodes, recent := list(self._recent), self._past)
        slow, window = evidence.verdicts(), recent[-WINDOW:]
        self._since_symptom = 0 if evidence.has_symptom else self._since_symptom + 1
        # A harmless symptom that is there from the start must not leave the generation with no past.
        is_harmless = len(self._past) < WINDOW and evidence.has_symptom and not evidence.have_steps_slowed()
        is_usual = self._since_symptom >= WINDOW or is_harmless
        if len(window) == WINDOW and window[0].awake > _ACTIVE and is_usual:
            self._past.append(window[0]._replace(flows=()))
        if len(window) < _FIRST_FIGURES:
            return Pace()
        by_host = [[each.hosts[first] for each in window[-_FIRST_FIGURES:]] for first in self._nodes]
        pings_s = ([each.ping_queue_s for each in host if each.ping_queue_s is not None] for host in by_host)
        return Pace(
            slow,
            all(each.taken < _TAKEN for host in by_host for each in host),
            int(max(min(own, default=0) for own in pings_s) / _QUEUE_S).bit_length(),
        )
