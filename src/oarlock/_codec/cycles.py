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
from itertools import compress
from types import CellType, FunctionType
from typing import Any

_CONTAINERS = frozenset([dict, list, tuple])
_FOLLOWED = frozenset(map(id, [*_CONTAINERS, FunctionType, CellType, partial]))
"""Types, by id, since a metaclass can make one unhashable. None has a finalizer to need the variables."""
_MOST_ITEMS, _MOST_OBJECTS = 64, 512

Filled = list[tuple["weakref.ref[FunctionType]", dict[str, Any]]]
"""Functions that have captured one of those, each with its globals."""


def release(filled: Filled) -> None:
    """Empties `filled`."""
    found: dict[int, Any] = {id(namespace): namespace for _, namespace in filled}
    found |= {id(each): each for each in filter(None, [function() for function, _ in filled])}
    filled.clear()
    if max(_count_references(found)) == _UNREFERRED:
        return
    _add_what_they_lead_to(found)
    # The counts are of one instant. A thread that the command has left running may change the links.
    links, counts = _links_from(found.values()), _count_references(found)
    inner, garbage = Counter(links), set(found)
    in_use = {key for key, count in zip(found, counts, strict=True) if count != _UNREFERRED + inner[key]}
    in_use.update(compress(found, map(weakref.getweakrefcount, found.values())))
    while in_use:
        garbage -= in_use
        in_use = garbage.intersection(_links_from(map(found.__getitem__, in_use)))
    if links != _links_from(found.values()):
        return
    for function in [found[key] for key in garbage if type(found[key]) is FunctionType]:
        if id(function.__globals__) in garbage:
            function.__globals__.clear()
        for cell in function.__closure__ or ():
            if id(cell) in garbage:
                cell.cell_contents = None


def _count_references(found: dict[int, Any]) -> list[int]:
    return list(map(sys.getrefcount, found.values()))


(_UNREFERRED,) = _count_references({0: []})


def _add_what_they_lead_to(found: dict[int, Any]) -> None:
    level = found
    while level and len(found) < _MOST_OBJECTS:
        reached = filter(gc.is_tracked, gc.get_referents(*level.values()))
        level = {id(each): each for each in reached if id(each) not in found and _is_followed(each)}
        found |= level


def _is_followed(value: Any) -> bool:
    return id(kind := type(value)) in _FOLLOWED and (kind not in _CONTAINERS or len(value) <= _MOST_ITEMS)


def _links_from(holders: Iterable[Any]) -> list[int]:
    return list(map(id, gc.get_referents(*holders)))
