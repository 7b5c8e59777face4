"""Bounds how many of a client's threads make their first connection at once.

Hundreds of handshakes together would each take too long, and one at a time is slow on a far link. So the
bound grows by one with each quick dial, and a slow one sets it back. It takes no lock, which Ctrl-C could
leave held: a race only lets one more through.
"""

from __future__ import annotations

from oarlock._store.connection import StoreConnection

_QUICK_S = 0.6


class DialWindow:
    def __init__(self) -> None:
        self._diallers: list[StoreConnection] = []
        self._most = 1

    def has_room(self) -> bool:
        under_way = []
        for each in self._diallers:
            if each.is_dialling:
                under_way.append(each)
            else:
                self._most = min(self._most + 1, 16) if each.first_dial_s < _QUICK_S else 1
        self._diallers = under_way
        return len(under_way) < self._most

    def add(self, connection: StoreConnection) -> None:
        self._diallers.append(connection)
