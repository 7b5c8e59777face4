"""Which peers a thread's messages answer to, when its command does not wait for it.

A *direction* is twice a peer's rank for sending to it, and one more for receiving from it.
"""

from __future__ import annotations


class Round:
    """The directions that a thread uses in turn, as one does that passes values on, or deals them out.

    While it moves or waits in one, it is on its way to the others. But once it has come back to a direction,
    it has passed over those that it did not use in between.
    """

    def __init__(self) -> None:
        self.directions: list[int] = []
        """The one that it used last is last."""

    def take_turn(self, direction: int) -> None:
        kept = self.directions
        self.directions = [*kept[kept.index(direction) + 1 if direction in kept else 0 :], direction]
