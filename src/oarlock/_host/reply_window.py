"""Limits how much of each stream's replies may be on the link to the controller. No I/O.

It only saves other streams time. So it widens until the link is full, and opens if receipts stop coming.
"""

from __future__ import annotations

import math
import sys
from collections import Counter, deque

from oarlock._protocol.commands import TURN_BYTES

_READER_BYTES_PER_US = 2000
"""More than a controller can take in. The narrowest window allows for a round trip at this rate."""
_QUEUEING = 1.5
"""A receipt that takes so many times as long as the quickest shows a queue on the link."""
_PATIENCE_S = 1.0


class ReplyWindow:
    def __init__(self, round_trip_us: int) -> None:
        """That is TCP's round trip, which through a tunnel is only the last hop's."""
        self._least_bytes = self._size_bytes = 3 * TURN_BYTES + _READER_BYTES_PER_US * round_trip_us
        self._posted_bytes, self._unread_bytes = 0, Counter[int]()
        self._unread: deque[tuple[int, int, int, float]] = deque()
        """Replies that no receipt covers yet: where they end on the link, their stream, size and time."""
        self._quickest_s = self._shut_at = math.inf

    def note_message(self, size_bytes: int) -> None:
        self._posted_bytes += size_bytes

    def note_replies(self, stream: int, size_bytes: int, now: float) -> None:
        """In parts, since the last `TURN_BYTES` may get no receipt, and must not keep the window shut."""
        self._unread_bytes[stream] += size_bytes
        for left_bytes in range(size_bytes, 0, -TURN_BYTES):
            self._posted_bytes += (part_bytes := min(left_bytes, TURN_BYTES))
            self._unread.append((self._posted_bytes, stream, part_bytes, now))

    def take_receipt(self, read_bytes: int, now: float) -> None:
        covered_bytes, took_s = 0, math.inf
        is_used = 2 * max(self._unread_bytes.values(), default=0) >= self._size_bytes
        while self._unread and self._unread[0][0] <= read_bytes:
            _, stream, size_bytes, posted_at = self._unread.popleft()
            self._unread_bytes[stream] -= size_bytes
            covered_bytes, took_s = covered_bytes + size_bytes, now - posted_at
        self._quickest_s, self._shut_at = min(self._quickest_s, took_s), math.inf
        if took_s >= _QUEUEING * self._quickest_s:
            self._size_bytes = max(self._size_bytes - covered_bytes // 2, self._least_bytes)
        elif is_used:
            self._size_bytes += covered_bytes

    def room_for(self, stream: int, now: float) -> int:
        if (room_bytes := self._size_bytes - self._unread_bytes[stream]) > 0:
            return room_bytes
        self._shut_at = min(self._shut_at, now)
        return sys.maxsize if now - self._shut_at > _PATIENCE_S else 0
