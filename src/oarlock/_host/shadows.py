"""Keeps a shadow from taking the memory of the generation whose slots it shares. giving_way.py has the cores.

It is refused where there is too little, and until it serves it goes first when memory runs out.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterable
from pathlib import Path

from oarlock._health.causes import of_host
from oarlock._host.containment import descendants
from oarlock._host.relay_handle import RelayHandle
from oarlock._os.cpu_limits import available_memory_bytes, usable_memory_bytes
from oarlock.errors import OutOfResources

_FIRST_TO_BE_KILLED = "1000"
_REMEDY = "load the weights with keep=True and do not copy them, or use a standby on other hosts"


def _reserve_bytes() -> int:
    """What a shadow must leave free."""
    return min(usable_memory_bytes() // 32, 1 << 30)


def _anonymous_bytes(pid: int) -> int:
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_bytes().split(b"RssAnon:")[1].split()[0]) << 10
    return 0


def private_bytes(relay: RelayHandle | None) -> int:
    """About what a second generation like it would add. Its relay has what all share with their template."""
    if not (pid := relay and relay.living_pid):
        return 0
    shared = _anonymous_bytes(pid)
    return sum(max(0, _anonymous_bytes(each) - shared) for each in descendants(pid))


def shortage(needed_bytes: int, promised_bytes: int) -> str:
    """Why a shadow may not start, if it may not. `promised_bytes` are what other shadows have yet to take."""
    room = max(0, available_memory_bytes() - _reserve_bytes() - promised_bytes)
    if room and needed_bytes <= room:
        return ""
    return (
        f"has too little memory for a second session in the same slots: the first takes {needed_bytes >> 20} "
        f"MiB of its own, and {room >> 20} MiB are to spare. Free some, {_REMEDY}"
    )


def _set_kill_score(relay: RelayHandle, score: str) -> None:
    """The relay's is set before the rest are sought, since what it starts inherits it."""

    def set_score(pid: int) -> None:
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/oom_score_adj").write_text(score)

    if pid := relay.living_pid:
        set_score(pid)
        for each in descendants(pid):
            set_score(each)


class FirstToGo:
    def __init__(self) -> None:
        self._relays: set[RelayHandle] = set()
        self._just_spared: set[RelayHandle] = set()
        """A process may have been born with the old score meanwhile."""
        self._own_score = "0"
        with contextlib.suppress(OSError):
            self._own_score = Path("/proc/self/oom_score_adj").read_text()

    def limit_to(self, relays: Iterable[RelayHandle]) -> None:
        before, self._relays = self._relays, set(relays)
        for relay in before - self._relays:
            _set_kill_score(relay, self._own_score)
            self._just_spared.add(relay)
        for relay in self._relays - before:
            _set_kill_score(relay, _FIRST_TO_BE_KILLED)

    def tick(self) -> None:
        spared, self._just_spared = self._just_spared - self._relays, set()
        for relay in spared:
            _set_kill_score(relay, self._own_score)
        if self._relays and (left := available_memory_bytes()) < _reserve_bytes():
            for relay in self._relays:
                text = f"has only {left >> 20} MiB of memory left, so it ended a shadow: {_REMEDY}"
                relay.end(of_host(relay.node, OutOfResources, text))
