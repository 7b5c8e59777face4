"""Refuses a rule that divides the projections of one attention or feed-forward block in different ways."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from fractions import Fraction
from typing import NamedTuple

from oarlock._controller.transfer.checkpoint_heads import refuse_as_one
from oarlock._controller.transfer.checkpoint_projections import ATTENTION, Projection


class _Shares(NamedTuple):
    is_shared: bool
    """Whether they are of key-value heads, each of which serves several query heads."""
    by_rank: dict[int, tuple[Fraction, Fraction]]


def _shares_of(projection: Projection) -> Iterator[_Shares]:
    """Of each tensor that it fuses."""
    letters = itertools.cycle(projection.split.layout or "q")
    for ranges, letter in zip(zip(*projection.ranges.values(), strict=True), letters, strict=False):
        first, length = ranges[0][0], ranges[-1][1] - ranges[0][0] or 1
        shares = [(Fraction(start - first, length), Fraction(stop - first, length)) for start, stop in ranges]
        is_shared = projection.kind == "kv" or (projection.kind == "qkv" and letter != "q")
        yield _Shares(is_shared, dict(zip(projection.ranges, shares, strict=True)))


def _agree(one: _Shares, other: _Shares) -> bool:
    if one.is_shared == other.is_shared:
        return one == other
    keys, queries = (one.by_rank, other.by_rank) if one.is_shared else (other.by_rank, one.by_rank)
    return all(keys[rank][0] <= start and stop <= keys[rank][1] for rank, (start, stop) in queries.items())


def refuse_unlike(projection: Projection, block: Sequence[Projection]) -> None:
    """`block` has all that the rule splits of the same block. Raises `ValueError`."""
    for other in block:
        if (other.kind in ATTENTION) != (projection.kind in ATTENTION):
            continue
        if (projection.kind, other.kind) == ("up", "down") and projection.length == 2 * (other.length or -1):
            refuse_as_one(projection)
        pairs = itertools.product(_shares_of(projection), _shares_of(other))
        if projection.ranges.keys() == other.ranges.keys() and not all(itertools.starmap(_agree, pairs)):
            raise ValueError(
                f"ranks would not get the part of it that belongs to their part of {other.name!r}."
                " Give both the same heads, kv_heads and ranks,"
                f" or this one heads={projection.stored} if you mean to cut anywhere"
            )
