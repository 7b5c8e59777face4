"""Has the arrays and tensors that overlap in one value arrive overlapping, so that no write is lost.

The pickle is the same as for separate arrays. But their bodies are empty, one further body has the memory of
each group, and a table says where they lie in that.
"""

from __future__ import annotations

import gc
import marshal
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeAlias

import numpy as np

from oarlock._codec.arrays import PADDINGS, Memory, Strided
from oarlock._codec.blocks import Body, ViewTable
from oarlock._codec.movable import Gathered, Movable
from oarlock._codec.regions import Region, any_overlap, envelope, overlapping

_SPARE_BYTES, _MOST_GROWTH = 64 << 20, 4
_COPIED_BYTES = 1 << 20
"""An `aio` call does not borrow arrays of this size, however much lies between their elements."""
_Source: TypeAlias = np.ndarray | Movable
Pickled = Callable[[], Iterable[Any]]
"""Gives all the objects in the value."""
_BYTE = np.dtype(np.uint8)


def join_overlaps(bodies: list[Body], pickled: Pickled) -> list[Body]:
    """Takes the bodies of a pickle's buffers."""
    found = {at: one for at, (parts, _) in enumerate(bodies) if (one := _source_of(parts)) is not None}
    places, sources, table = list(found), list(found.values()), []
    for group in _groups(sources, pickled):
        members = [sources[index] for index in group]
        whole, placed = envelope(regions := list(map(_region_of, members)))
        own_bytes = sum(map(Region.size_bytes, regions))
        if whole.size_bytes() > _SPARE_BYTES + _MOST_GROWTH * own_bytes:
            raise TypeError(
                f"{len(members)} views overlap, and are spread over {whole.size_bytes() >> 20} MiB of their "
                "buffer, which would all have to be sent. Pass a copy of each, or the whole buffer"
            )
        widest = max(placed, key=lambda each: each.item_bytes & -each.item_bytes)
        padding = -widest.address % min(widest.item_bytes & -widest.item_bytes, len(PADDINGS))
        part = _bytes_in(whole, members)
        if own_bytes <= _COPIED_BYTES:
            part = part.tobytes() if isinstance(part, np.ndarray) else bytes(part.read(0, part.nbytes))
        bodies.append(([PADDINGS[padding], part], [padding, whole.size_bytes()]))
        views = []
        for index, each in zip(group, placed, strict=True):
            bodies[places[index]] = [b""], [0]
            views.append((places[index], padding + each.address, each.strides, _is_writable(sources[index])))
        table.append((all(map(_is_a_tensors, members)), views))
    if table:
        bodies.append(ViewTable([data := marshal.dumps(table, 2)], [len(data)]))
    return bodies


def refuse_overlaps(arrays: list[np.ndarray], pickled: Pickled) -> None:
    """For arrays of objects, which are pickled item by item."""
    if _groups(arrays, pickled):
        raise TypeError(
            "arrays of objects or variable-width strings overlap, and would arrive as separate copies. "
            "Pass a copy of each, or one array to be sliced on the other side"
        )


def _groups(sources: Sequence[_Source], pickled: Pickled) -> list[list[int]]:
    arrays = [each for each in sources if isinstance(each, np.ndarray)]
    if len(arrays) == len(sources) and not any_overlap(arrays):
        return []
    if not (groups := overlapping(list(map(_region_of, sources)))):
        return []
    apart = _copied_on_write(pickled())
    return [
        group
        for group in groups
        if any(_is_writable(sources[index]) for index in group)
        and not any(id(_owner_of(sources[index])) in apart for index in group)
    ]


def _copied_on_write(objects: Iterable[Any]) -> set[int]:
    """The owners of pandas's memory. Frames that share it are separate, and unpickled ones forget that."""

    def is_pandas(value: Any) -> bool:
        return str(type(value).__module__).partition(".")[0] == "pandas"

    remaining, seen, owners = list(filter(is_pandas, objects)), set(), set()
    for each in remaining:
        if issubclass(type(each), np.ndarray):
            owners.add(id(_owner_of(each)))
        elif id(each) not in seen and (is_pandas(each) or issubclass(type(each), tuple | list | dict)):
            seen.add(id(each))
            remaining += gc.get_referents(each)
    return owners


def _owner_of(source: Any) -> object:
    while isinstance(source, np.ndarray) and isinstance(source.base, np.ndarray):
        source = source.base
    return source


def _source_of(parts: list[Any]) -> _Source | None:
    if isinstance(first := parts[0], Strided):
        return first.array
    return first if len(parts) == 1 and isinstance(first, np.ndarray | Movable) else None


def _region_of(source: _Source) -> Region:
    return Region.of(source) if isinstance(source, np.ndarray) else source.region


def _is_writable(source: _Source) -> bool:
    return isinstance(source, Movable) or source.flags.writeable


def _is_a_tensors(source: _Source) -> bool:
    return isinstance(source, Movable) or type(getattr(_owner_of(source), "base", None)) is Memory


def _bytes_in(region: Region, members: list[_Source]) -> Any:
    if movable := next((each for each in members if isinstance(each, Movable)), None):
        return (Gathered if len(region.shape) > 1 else Movable)(
            movable.storage, movable.origin, region, _BYTE
        )
    memory = Memory.from_address(region.address)
    memory.storage = members
    array = np.ndarray(region.shape, _BYTE, memory, 0, region.strides)
    return array if array.flags.c_contiguous else Strided(array)
