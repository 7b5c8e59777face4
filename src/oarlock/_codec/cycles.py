"""Frees what a call's functions captured as soon as the command has ended.

A helper is in the globals that it refers to, so that cycle would keep them, and any weights among them, until
Python's collector runs. The collector counts objects, and not bytes. This does its work for these few alone:
whatever is referred to from anywhere else stays, with all that it leads to.
"""

from __future__ import annotations

import gc
import sys
import weakref
from collections import Counter
from collections.abc import Iterable
from functools import partial
from itertools import chain
from types import CellType, FunctionType
from typing import Any

_CONTAINERS = frozenset([dict, list, tuple])
_FOLLOWED = frozenset(map(id, [*_CONTAINERS, FunctionType, CellType, partial]))
"""Types, by id, since a metaclass can make one unhashable. None has a finalizer to need the variables."""
_MOST_ITEMS, _MOST_OBJECTS = 64, 512

Filled = list[tuple["weakref.ref[FunctionType]", dict[str, Any]]]
"""Functions that have captured one of those, each with its globals."""


def may_lead_back(values: Iterable[Any]) -> bool:
    return not _FOLLOWED.isdisjoint(map(id, map(type, values)))


def release(filled: Filled) -> None:
    """Empties `filled`."""
    found: dict[int, Any] = {id(namespace): namespace for _, namespace in filled}
    found |= {id(each): each for each in filter(None, [function() for function, _ in filled])}
    filled.clear()
    if max(_count_references(found)) == _UNREFERRED:
        return
    _add_what_they_lead_to(found)
    # The counts are of one instant. A thread that the command has left running may change the links.
    links, counts = _links_among(found), _count_references(found)
    if links != _links_among(found):
        return
    inner = Counter(chain.from_iterable(links.values()))
    in_use = [key for key, count in zip(found, counts, strict=True) if count != _UNREFERRED + inner[key]]
    in_use += [key for key in found if weakref.getweakrefcount(found[key])]
    while in_use:
        in_use += links.pop(in_use.pop(), ())
    for function in [found[key] for key in links if type(found[key]) is FunctionType]:
        if id(function.__globals__) in links:
            function.__globals__.clear()
        for cell in function.__closure__ or ():
            if id(cell) in links:
                cell.cell_contents = None


def _count_references(found: dict[int, Any]) -> list[int]:
    return list(map(sys.getrefcount, found.values()))


(_UNREFERRED,) = _count_references({0: []})


def _add_what_they_lead_to(found: dict[int, Any]) -> None:
    queue = list(found.values())
    for holder in queue:
        for each in gc.get_referents(holder):
            if id(each) not in found and len(found) < _MOST_OBJECTS and _is_followed(each):
                found[id(each)] = each
                queue.append(each)


def _is_followed(value: Any) -> bool:
    return id(kind := type(value)) in _FOLLOWED and (kind not in _CONTAINERS or len(value) <= _MOST_ITEMS)


def _links_among(found: dict[int, Any]) -> dict[int, list[int]]:
    return {
        key: [*filter(found.__contains__, map(id, gc.get_referents(each)))] for key, each in found.items()
    }
