"""Frees dropped results ahead of a backlog of commands that do not use them.

A FREE travels behind all earlier commands. So a stream that is slow reads ahead, between two commands, and
frees each result as soon as the last command that uses it has run. It can see that for fetches and for
positional calls, which the controller issues too quickly to keep notes. For the rest, the FREE says.

That moment differs between ranks, so only plain data goes early. Anything else waits for its FREE.
"""

from __future__ import annotations

import heapq
import marshal
import time
from collections.abc import Callable, Iterable
from itertools import takewhile
from typing import Any

from oarlock._codec.decoder import HEAD_BYTES, POSITIONAL
from oarlock._io.frames import Frame
from oarlock._protocol import commands
from oarlock._protocol.commands import CALL, FETCH, FREE, SEND, STAGED, held
from oarlock._worker.inert import is_inert

_LOOK_S = 0.05
_QUICK_COMMANDS, _REMEMBERED_LOOKS = 150, 10
"""A stream that runs more than this between looks would spend over a hundredth of its time on reading ahead,
and so fall further behind. One long command among the quick ones does not make it slow."""
_MOST_FRAMES = 10_000
"""Taken in one look."""
_FEW_FRAMES = 32
"""More are read only once some have waited from one look to the next, since reading delays the next reply."""
Freed = int | tuple[int, int]
"""A key, or a key and the number of streams that must free it."""


class EarlyFrees:
    def __init__(
        self, receive: Callable[[], list[Any]], free: Callable[[list[Any]], None], first_key: int, size: int
    ) -> None:
        self._receive, self._free, self._first_key, self._size = receive, free, first_key, size
        self._looked_in = self._arrived = self._searched = self._read = 0
        """The last commands that had run and arrived at a look, were searched for frees, and were read."""
        self._excess = 0
        """How many more commands it has lately run than a slow stream would have."""
        self._last_uses: dict[int, int] = {}
        self._due: list[tuple[int, int, int, Freed]] = []
        """A heap of the last use, the FREE's number, the key and what the FREE says."""
        self._counted: set[Freed] = set()
        """Shared results that this stream has freed already, and must not count again."""

    def has_counted(self, freed: Freed) -> bool:
        """For the FREE itself, once."""
        had = freed in self._counted
        self._counted.discard(freed)
        return had

    def look(self, finished: int, frames: list[Frame]) -> float:
        """Adds to `frames`, whose last is the next to run. Returns when to look again."""
        excess = self._excess + finished - self._looked_in - _QUICK_COMMANDS
        self._excess, self._looked_in = min(max(excess, 0), _QUICK_COMMANDS * _REMEMBERED_LOOKS), finished
        if not self._excess:
            arrived: list[Frame] = []
            while len(arrived) < _MOST_FRAMES and (more := self._receive()):
                arrived += more
            frames[:0] = reversed(arrived)
            if frames and (self._arrived > finished or len(frames) <= _FEW_FRAMES):
                self._plan(finished, frames)
            self._arrived = frames[0][2] if frames else 0
        while self._due and self._due[0][0] <= finished:
            _, number, key, freed = heapq.heappop(self._due)
            if number > finished and key in held and is_inert(held, key):
                self._free([freed])
                if freed is not key:
                    self._counted.add(freed)
        return time.monotonic() + _LOOK_S

    def _plan(self, finished: int, frames: list[Frame]) -> None:
        searched, read = self._searched, self._read
        new = takewhile(lambda frame: frame[2] > searched, frames)
        has_frees, self._searched = any(frame[0] == FREE for frame in new), frames[0][2]
        if not has_frees:
            return
        self._read = self._searched
        self._last_uses = uses = {key: last for key, last in self._last_uses.items() if last > finished}
        for kind, detail, number, payload in reversed(list(takewhile(lambda frame: frame[2] > read, frames))):
            if kind == FREE:
                self._plan_free(number, marshal.loads(payload))
            else:
                uses.update(dict.fromkeys(self._keys_in(kind, detail, memoryview(payload)), number))

    def _plan_free(self, number: int, items: list[Any]) -> None:
        stated = items[-1] if items and type(items[-1]) is dict else {}
        for freed in items:
            if type(key := freed[0] if type(freed) is tuple else freed) is int and key >= 0:
                made_in = key - self._first_key if freed is key else 0
                if (last := max(made_in, self._last_uses.pop(key, 0), stated.get(key, 0))) < number:
                    heapq.heappush(self._due, (last, number, key, freed))
            elif type(key) is int and commands.split_told_key(key)[1] == commands.Told.SETTLED:
                self._free(
                    [key]
                )  # It holds at any moment, and until then each collective lists those misses.

    def _keys_in(self, kind: int, detail: int, payload: memoryview) -> Iterable[int]:
        kind, payload = commands.unwrap(kind, payload, self._size)
        if kind == FETCH:
            return [self._first_key + marshal.loads(payload)[1]]
        if kind in (SEND, CALL) and detail & (2 * STAGED - 1) == POSITIONAL:
            arguments = marshal.loads(payload[bytes(payload[:HEAD_BYTES]).index(0) + 1 :])
            return [each[0] for each in arguments if type(each) is tuple]
        return ()
