"""Turns reports into one record of the generation's pace for each second. No I/O."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from oarlock._protocol.health import ControllerReport, HostReport
from oarlock._protocol.pace import CONTROLLER, Flow

_BULK_BYTES_PER_S = 100_000
"""A link that carries less says little about its rate."""


class Traffic(NamedTuple):
    """Over one host's link. The last three are as in `Flow`, and the worst of its main flows either way."""

    sent_bytes_per_s: float = 0
    received_bytes_per_s: float = 0
    busy: float = 0
    queue_s: float = 0
    delivery_bytes_per_s: float = 0


class HostSecond(NamedTuple):
    """The first four and the last are as in `HostPace`."""

    wanted: float = 0
    needed: float = 0
    taken: float = 0
    ping_queue_s: float | None = None
    computing: float = 0
    """The share of the time, for its average worker."""
    core_speed: float = 0
    """In any unit. Zero if it was not measured."""
    traffic: Traffic = Traffic()
    stolen: float = 0

    @property
    def share(self) -> float:
        """Of the processor time that its workers asked for."""
        return self.wanted and self.needed / self.wanted


class Second(NamedTuple):
    hosts: Mapping[int, HostSecond]
    """By first rank."""
    awake: float
    """The share of the time that the average worker of the busiest host spent in commands."""
    progress: float
    """How many commands and collectives the average worker got through."""
    is_behind: bool = False
    """Commands that were issued before this second have yet to finish."""
    flows: Sequence[tuple[int, Flow]] = ()
    """Some of those that cross a network, each with its sender."""


def _traffic(sent: list[Flow], received: list[Flow]) -> Traffic:
    least = max([_BULK_BYTES_PER_S, *(each.bytes_per_s / 4 for each in sent + received)])
    main = [each for each in sent + received if each.bytes_per_s >= least]
    return Traffic(
        sum(each.bytes_per_s for each in sent),
        sum(each.bytes_per_s for each in received),
        max((each.busy for each in main), default=0),
        max((each.queue_s for each in main), default=0),
        min((each.delivery_bytes_per_s for each in main), default=0),
    )


def _most_telling(sender: int, flows: list[Flow]) -> list[Flow]:
    """The lossiest and the busiest few, so that a record does not grow with the square of the hosts."""
    if sender == CONTROLLER or len(flows) <= 4:
        return flows
    by_loss = sorted(flows, key=lambda each: -each.lost_per_s)
    return by_loss[:2] + sorted(by_loss[2:], key=lambda each: -each.segments_per_s)[:2]


def _totals(report: HostReport) -> list[int]:
    streams = (
        (each.computing_ns, each.waiting_ns, each.done + each.entered.world, *each.core[2:])
        for worker in report.workers
        for each in worker.streams
    )
    return [report.sent_ns * len(report.workers), *map(sum, zip((0,) * 5, *streams, strict=True))]


class PaceHistory:
    def __init__(self, hosts: int) -> None:
        self._hosts = hosts
        self.controller = ControllerReport(0)
        self.reports: dict[int, HostReport] = {}
        """The latest of each host, by first rank."""
        self._totals: dict[int, list[int]] = {}
        self._issued: dict[int, int] = {}

    def take_second(self) -> Second | None:
        """Since the last call. None unless every host has reported since, and had before."""
        reports, self.reports = self.reports, {}
        before, self._totals = self._totals, {first: _totals(each) for first, each in reports.items()}
        issued, self._issued = self._issued, dict(enumerate(self.controller.issued))
        if min(len(before), len(reports)) < self._hosts:
            return None
        senders = {CONTROLLER: self.controller.flows} | {k: each.pace.flows for k, each in reports.items()}
        flows = [(sender, flow) for sender, own in senders.items() for flow in own if not flow.is_local]
        sent, received = defaultdict[int, list[Flow]](list), defaultdict[int, list[Flow]](list)
        for sender, flow in flows:
            sent[sender].append(flow)
            received[flow.peer].append(flow)
        hosts, awake, progress = {}, 0.0, 0.0
        for first, report in reports.items():
            gains = (new - old for new, old in zip(self._totals[first], before[first], strict=True))
            workers_ns, computing_ns, waiting_ns, finished, probes, speeds = gains
            pace, workers_ns = report.pace, max(workers_ns, 1)
            hosts[first] = HostSecond(
                pace.wanted,
                pace.needed,
                pace.taken,
                pace.ping_queue_s,
                computing_ns / workers_ns,
                speeds / probes if probes > 0 else 0,
                _traffic(sent[first], received[first]),
                pace.stolen,
            )
            awake = max(awake, (computing_ns + waiting_ns) / workers_ns)
            progress += finished * 1e9 / workers_ns / self._hosts
        streams = (
            each for report in reports.values() for worker in report.workers for each in worker.streams
        )
        is_behind = any(each.done < issued.get(each.stream, 0) for each in streams)
        flows = [(sender, flow) for sender, own in sent.items() for flow in _most_telling(sender, own)]
        return Second(hosts, awake, progress, is_behind, flows)
