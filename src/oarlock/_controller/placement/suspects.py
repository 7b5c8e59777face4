"""Which hosts have lately been to blame for a failure, and how often."""

from __future__ import annotations

from collections.abc import Collection

BLAME = 2
"""What one failure weighs. Tie-breaks weigh less."""


class Suspects(set[str]):
    """They are used only if no other will do, and then the least blamed first."""

    def __init__(self) -> None:
        self._weights: dict[str, int] = {}

    def add(self, host: str, weight: int = BLAME) -> None:
        self._weights[host] = blame_of(host, self) + weight
        super().add(host)


def blame_of(host: str, suspected: Collection[str]) -> int:
    if host not in suspected:
        return 0
    return suspected._weights.get(host, BLAME) if isinstance(suspected, Suspects) else BLAME
