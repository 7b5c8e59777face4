"""The slots of lost programs that have a record. Each waits a minute for a session of the same name.

No I/O, and time is an argument. A name's *label* stands for it.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping

from oarlock._protocol.records import KEPT_SLOTS_S


class KeptSlots:
    def __init__(self) -> None:
        self._until_s: list[tuple[str, float]] = []
        """An item for each slot, the oldest first."""

    def __bool__(self) -> bool:
        return bool(self._until_s)

    def keep(self, label: str, slots: int, now_s: float) -> None:
        self._until_s += [(label, now_s + KEPT_SLOTS_S)] * slots

    def let_go(self, label: str, slots: int) -> None:
        for item in [each for each in self._until_s if each[0] == label][:slots]:
            self._until_s.remove(item)

    def expire(self, now_s: float) -> None:
        self._until_s = [each for each in self._until_s if each[1] > now_s]

    def beside(self, taken: Mapping[str, int]) -> Counter[str]:
        """By label. A search may yet give back what it has `taken`, so that is not let go of."""
        return Counter(label for label, _ in self._until_s) - Counter(taken)
