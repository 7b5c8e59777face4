"""Chooses which hosts a search asks next. No I/O."""

from __future__ import annotations

import math
import random
from collections import deque
from collections.abc import Collection, Container, Iterator
from itertools import islice

from oarlock._controller.placement.fleet_view import FleetView

FIRST_BATCH = 16
_FEW = 3


class HostOrder:
    def __init__(
        self, hosts: Collection[str], slots: int, seed: str, view: FleetView, chance: random.Random
    ) -> None:
        """Searches with one `seed` begin with the same hosts, but for those that have just been of no use."""
        self._hosts, self._slots, self._seed, self._view, self._chance = hosts, slots, seed, view, chance
        self._rotation: deque[str] = deque()

    def first_batch(self, now: float, is_in_turn: bool) -> list[str]:
        """Replicas search in turn, so each begins with a few of the hosts where the last saw room."""
        if len(self._hosts) <= FIRST_BATCH:
            return list(self._hosts)
        rooms = self._view.rooms.copy() if is_in_turn else {}
        if fitting := [host for host in rooms if rooms[host] >= self._slots and host in self._hosts]:
            return self._chance.sample(fitting, min(_FEW, len(fitting)))
        usual = random.Random(self._seed).sample(list(self._hosts), FIRST_BATCH)
        batch = [host for host in usual if not self._view.seems_useless(host, now)]
        return batch + self.batch(FIRST_BATCH - len(batch), batch)

    def batch(self, size: int, asked: Container[str]) -> list[str]:
        """Up to `size` hosts not yet `asked`. A quarter is left to chance, as every hint may be stale."""
        rooms = self._view.rooms.copy()
        likely = [host for host in rooms if host in self._hosts and host not in asked]
        self._chance.shuffle(likely)
        likely = sorted(likely, key=lambda host: -min(rooms[host], self._slots))[: size - size // 4]
        others = (host for host in self._in_rotation() if host not in asked and host not in likely)
        return [*likely, *islice(others, size - len(likely))]

    def _in_rotation(self) -> Iterator[str]:
        """Goes on where it last stopped, so a search that waits long enough asks every host."""
        rotation, useless_at = self._rotation, self._view.useless_at
        if not rotation:
            draw = self._chance.random
            rotation += sorted(self._hosts, key=lambda host: (useless_at.get(host, -math.inf), draw()))
        for _ in range(len(rotation)):
            rotation.rotate(-1)
            yield rotation[-1]
