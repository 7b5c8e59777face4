"""Decides which replicas leave a slow host, where they may go, and how often. No I/O but the log.

The verdicts come from each session's monitor. A replica goes on serving until another session is ready, so a
wrong verdict costs one set-up. Each makes the next wait longer, until there has been none for a while.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Mapping, Sequence
from typing import Any

from oarlock._controller.supervision.replica import Move, Replica
from oarlock._io.addresses import is_loopback
from oarlock._io.handshake import split_address
from oarlock._os.cpu_limits import cores_identity
from oarlock._protocol.pace import Slow

FIRST_WAIT_S, LONGEST_WAIT_S = 15.0, 1800.0
AVOID_S = 600.0
"""A slow host gets another chance after this long. As long without a verdict resets the wait."""
CALL_OFF_S = 20.0
"""A move ends this long after its last verdict, or after a set-up that gave it nowhere better to go."""
_log = logging.getLogger("oarlock")


def _starved(replica: Replica[Any], slow: tuple[Slow, ...]) -> set[int]:
    hosts = {host for each in slow if each.kind == "cpu" for host in each.hosts}
    return {node.machine for node in replica.nodes if node.host in hosts}


def starved_machines(serving: Sequence[Replica[Any]]) -> set[int]:
    """Another agent of one of these is no better than the host that is to be left."""
    return {machine for each in serving if each.move for machine in _starved(each, each.move.slow)}


class Moves:
    def __init__(self) -> None:
        self.avoided: dict[str, float] = {}
        """Until when, with the oldest first."""
        self._wait_s, self._tries = FIRST_WAIT_S, 0
        self._next_at = self._last_verdict_at = -math.inf
        self._own_machine = cores_identity()

    def review(
        self, serving: Sequence[Replica[Any]], standbys: Sequence[Replica[Any]], has_tried: bool, now: float
    ) -> None:
        """`has_tried` says that a session has been set up for the sake of a move, and is still a standby."""
        self.avoided = {host: until for host, until in self.avoided.items() if now < until}
        if now - self._last_verdict_at > AVOID_S:
            self._wait_s, self._next_at = FIRST_WAIT_S, now
        for replica in serving:
            if slow := replica.pace.slow:
                self._last_verdict_at = now
            if move := replica.move:
                if Move(slow, now).hosts == move.hosts:  # The kind decides where it may go.
                    move.slow = slow
                if slow and not has_tried:
                    move.confirmed_at = now
                elif now - move.confirmed_at > CALL_OFF_S:
                    self._call_off(replica, move, "others are no better" if slow else "it has recovered")
            elif slow and self._may_begin(replica, slow, standbys, now):
                self._begin(replica, Move(slow, now))

    def _may_begin(
        self, replica: Replica[Any], slow: tuple[Slow, ...], standbys: Sequence[Replica[Any]], now: float
    ) -> bool:
        if now < self._next_at and not Move(slow, now).hosts <= self.avoided.keys():
            return False
        node, *peers = replica.nodes
        is_here = node.machine == self._own_machine or is_loopback(split_address(node.address)[0])
        # Hosts that are simulated here all have the same cores, so a set-up could only show that.
        is_hopeless = is_here and not peers and slow[0].kind == "cpu"
        return not is_hopeless or any(self._is_refuge(each, replica, slow) for each in standbys)

    def _begin(self, replica: Replica[Any], move: Move) -> None:
        replica.move, now, self._tries = move, move.confirmed_at, 0
        if not move.hosts <= self.avoided.keys():  # Otherwise it only follows another replica.
            self._next_at, self._wait_s = now + self._wait_s, min(2 * self._wait_s, LONGEST_WAIT_S)
        others = [each for each in self.avoided.items() if each[0] not in move.hosts]
        most = max(len(replica.session._placement.hosts) // 10, len(replica.hosts))
        self.avoided = dict([*others, *((host, now + AVOID_S) for host in move.hosts)][-most:])
        _log.warning("%s, so its session will be replaced as soon as other hosts have one ready", move.reason)

    def _call_off(self, replica: Replica[Any], move: Move, why: str) -> None:
        replica.move = None
        self.avoided = {host: until for host, until in self.avoided.items() if host not in move.hosts}
        _log.warning("the session stays on %s: %s", " and ".join(sorted(move.hosts)), why)

    def avoids(self, replica: Replica[Any]) -> bool:
        return not replica.hosts.isdisjoint(self.avoided)

    def hosts_to_avoid(self, serving: Sequence[Replica[Any]], shared: Mapping[str, int]) -> Mapping[str, int]:
        """For a session that can wait. A shared host beats a slow one, so every other try allows it."""
        blamed = [host for each in serving if each.move for host in each.move.hosts]
        self._tries = self._tries + 1 if blamed else 0
        if self._tries > 2:  # No other has room, and a host that was slow beats one that is.
            self.avoided = {host: until for host, until in self.avoided.items() if host in blamed}
        may_share = blamed and self._tries % 2 == 0
        return {**({} if may_share else shared), **dict.fromkeys([*self.avoided, *blamed], 1)}

    def should_switch(self, replica: Replica[Any], standby: Replica[Any]) -> bool:
        return replica.move is not None and self._is_refuge(standby, replica, replica.move.slow)

    def _is_refuge(self, standby: Replica[Any], replica: Replica[Any], slow: tuple[Slow, ...]) -> bool:
        blamed = [node for node in replica.nodes if any(node.host in each.hosts for each in slow)]
        starved = _starved(replica, slow)
        if self.avoids(standby) or any(node.host in standby.hosts for node in blamed):
            return False
        if any(node.machine in starved for node in standby.nodes):
            return False
        # A session on one host has no peers to show that not every host is slow, so the standby must.
        old, new = replica.pace.congestion or 0, standby.pace.congestion
        has_clearer_links = new is not None and new <= max(old - 2, 0)
        is_better_off = standby.pace.has_spare_cores if starved else has_clearer_links
        return len(replica.nodes) > 1 or is_better_off
