"""The geometry of arrays in memory: which may overlap, and a compact layout in which they still do."""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

_MOST_TESTS = 1_000_000
_MOST_WORK: Any = 10_000


class Region(NamedTuple):
    address: int
    """That of the first element."""
    item_bytes: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    @classmethod
    def of(cls, array: np.ndarray) -> Region:
        return cls(array.ctypes.data, array.itemsize, array.shape, array.strides)

    def _reaches(self) -> list[int]:
        return [(length - 1) * stride for length, stride in zip(self.shape, self.strides, strict=True)]

    def start(self) -> int:
        return self.address + sum(each for each in self._reaches() if each < 0)

    def stop(self) -> int:
        return self.address + sum(each for each in self._reaches() if each > 0) + self.item_bytes

    def size_bytes(self) -> int:
        return math.prod(self.shape) * self.item_bytes

    def steps(self) -> list[int]:
        return [abs(stride) * (length > 1) for length, stride in zip(self.shape, self.strides, strict=True)]


class _Row(NamedTuple):
    """A region within one of the equal rows into which memory has been cut."""

    region: Region
    first: int
    """The row of the first element."""
    last: int
    """The highest."""
    axis: int | None
    """The one that goes from row to row."""


class _Part(NamedTuple):
    """Regions that are joined by the bytes that they share."""

    stop: int
    members: list[int]


def _in_rows(regions: Sequence[Region]) -> tuple[int, list[_Row]]:
    """Cuts memory at their widest stride, and returns that. There are no rows if a cut would cross one."""
    row_bytes, origin = max(max(each.steps(), default=0) for each in regions), min(map(Region.start, regions))
    rows = []
    for each in regions if row_bytes else ():
        first, offset = divmod(each.address - origin, row_bytes)
        shape, last, axis = list(each.shape), first, None
        if row_bytes in (steps := each.steps()):
            axis = steps.index(row_bytes)
            last, shape[axis] = first + (shape[axis] - 1) * (each.strides[axis] > 0), 1
        inner = each._replace(address=offset, shape=tuple(shape))
        if inner.start() < 0 or inner.stop() > row_bytes:
            return row_bytes, []
        rows.append(_Row(inner, first, last, axis))
    return row_bytes, rows


def overlapping(regions: Sequence[Region]) -> list[list[int]]:
    """Groups of their indices. No region shares a byte with one outside its group."""
    return sorted(sorted(each) for group in _entangled(regions) for each in _parted(group, regions))


def _parted(group: list[int], regions: Sequence[Region]) -> list[list[int]]:
    """Tests pairs exactly, unless there are too many. Only the parts that reach a region's start are open."""
    arrays = {index: _unreadable_array(regions[index]) for index in group}
    closed, parts, tests = list[_Part](), list[_Part](), itertools.count()

    def touches(index: int, other: int) -> bool:
        try:
            return next(tests) > _MOST_TESTS or np.shares_memory(arrays[index], arrays[other], _MOST_WORK)
        except RuntimeError:  # It is too hard.
            return True

    for start, index in sorted((regions[index].start(), index) for index in group):
        closed += [each for each in parts if each.stop <= start]
        joined, apart = [_Part(regions[index].stop(), [index])], list[_Part]()
        for each in (each for each in parts if each.stop > start):
            # The likeliest are a whole buffer, and a neighbour.
            others = itertools.chain(each.members[:2], reversed(each.members))
            (joined if any(touches(index, other) for other in others) else apart).append(each)
        members, *rest = sorted((each.members for each in reversed(joined)), key=len, reverse=True)
        members += itertools.chain(*rest)
        parts = [*apart, _Part(max(each.stop for each in joined), members)]
    return [each.members for each in closed + parts if len(each.members) > 1]


def _unreadable_array(region: Region) -> np.ndarray:
    """One byte further on, since NumPy takes the address 0 for none."""
    layout = {"shape": region.shape, "strides": region.strides, "typestr": f"|V{region.item_bytes}"}
    return np.asarray(SimpleNamespace(__array_interface__={**layout, "data": (region.address + 1, True)}))


def _entangled(regions: Sequence[Region]) -> list[list[int]]:
    """Like `overlapping`, but by their bounds alone, within rows where there are any."""
    runs: list[list[int]] = []
    stop = 0
    for start, index in sorted((each.start(), index) for index, each in enumerate(regions)):
        if not runs or start >= stop:
            runs.append([])
        runs[-1].append(index)
        stop = max(stop, regions[index].stop())
    groups = []
    for run in (each for each in runs if len(each) > 1):
        if rows := _in_rows([regions[index] for index in run])[1]:
            groups += [[run[at] for at in inner] for inner in _entangled([each.region for each in rows])]
        else:
            groups.append(run)
    return groups


def any_overlap(arrays: Sequence[np.ndarray]) -> bool:
    """An array overlaps itself, even if it is empty."""
    if len(set(map(id, arrays))) < len(arrays):
        return True
    if len(arrays) < 2 or all(each.flags.owndata for each in arrays):
        return False
    if len(arrays) == 2 and not np.may_share_memory(arrays[0], arrays[1]):
        return False
    return bool(overlapping([Region.of(each) for each in arrays if each.nbytes]))


def envelope(regions: Sequence[Region]) -> tuple[Region, list[Region]]:
    """Bytes that cover them and stay within their bounds, and where each lies in a dense copy of those."""
    origin, stop = min(map(Region.start, regions)), max(map(Region.stop, regions))
    row_bytes, rows = _in_rows(regions)
    if rows and len({each.item_bytes for each in regions}) == 1:  # Or closing a gap could misalign one.
        row, placed = envelope([each.region for each in rows])
        count, kept_bytes = max(each.last for each in rows) + 1, row.size_bytes()
        whole = Region(origin + row.address, 1, (count, *row.shape), (row_bytes, *row.strides))
        if kept_bytes < row_bytes and whole.stop() <= stop:
            return whole, [_stacked(*each, kept_bytes) for each in zip(regions, rows, placed, strict=True)]
    moved = [each._replace(address=each.address - origin) for each in regions]
    return Region(origin, 1, (stop - origin,), (1,)), moved


def _stacked(region: Region, row: _Row, placed: Region, row_bytes: int) -> Region:
    strides = list(placed.strides)
    if row.axis is not None:
        strides[row.axis] = row_bytes if region.strides[row.axis] > 0 else -row_bytes
    return region._replace(address=placed.address + row.first * row_bytes, strides=tuple(strides))
