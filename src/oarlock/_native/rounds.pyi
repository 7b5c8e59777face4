from collections.abc import Sequence
from typing import TypeAlias, final

from oarlock._native.plan import Step

_Parts: TypeAlias = Sequence[tuple[int, int, tuple[int, int, int]]]

MEMBER_BYTES: int
"""Each member's share of a group's memory. It starts with the number of the last round that it posted."""
CHECKSUMS_BYTES: int
"""What a slot needs beside its pieces."""

@final
class Rounds:
    """Makes the steps of member `index` of `count`. A part is (member, piece, region).

    Piece i of a slot starts at `i * stride`. Every step but `post` first waits for the round.
    """

    def __new__(
        cls, memory: memoryview, count: int, index: int, slots: memoryview, slot_bytes: int, /
    ) -> Rounds: ...
    def use_slots(self, offset: int, /) -> None:
        """Later posts go to the two slots at `offset`. Each post tells the readers where it is."""

    def post(self, parts: _Parts, stride: int, /) -> Step:
        """A part's member is its only reader, or else this one. That is a hint, which changes no result."""

    def collect(self, parts: _Parts, stride: int, leader: int | None, /) -> Step:
        """With another member as `leader`, it sleeps until that one, naming itself, has seen the round."""

    def reduce(self, kernel: int, parts: _Parts, stride: int, /) -> Step:
        """Reduces a piece of every member into the first part. A second is this member's own input."""
