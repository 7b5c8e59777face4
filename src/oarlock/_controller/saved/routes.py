"""Where a program keeps an object that has no name of its own, so that its next run can find the like."""

from __future__ import annotations

from collections.abc import Mapping
from types import FunctionType, ModuleType
from typing import Any, TypeAlias

from oarlock._codec.functions import contents_of
from oarlock._codec.names import name_of

Route: TypeAlias = tuple[str | int, ...]
"""A root's name, and then attributes, variables, keys and indexes."""
_MOST_ITEMS = 1000
"""A longer container holds data, and not a program's constants."""


def routes_to(wanted: Mapping[int, bytes], roots: Mapping[str, object]) -> list[tuple[bytes, Route]]:
    """Every name of each, the shortest first. `wanted` has each object's uid by its id."""
    queue: list[tuple[Route, object]] = [((name,), root) for name, root in roots.items()]
    found, seen = list[tuple[bytes, Route]](), set(map(id, roots.values()))
    for route, owner in queue if wanted else ():
        for key, each in _members(owner).items():
            if id(each) in wanted:
                found.append((wanted[id(each)], (*route, key)))
            if id(each) not in seen and not issubclass(type(each), ModuleType):
                seen.add(id(each))
                queue.append(((*route, key), each))
    return found


def follow(route: Route, roots: Mapping[Any, object]) -> object:
    """None if it leads nowhere."""
    found = roots.get(route[0])
    for key in route[1:]:
        found = _members(found).get(key)
    return found


def _members(owner: Any) -> Mapping[Any, Any]:
    """Nothing for what workers import."""
    kind = type(owner)
    if kind in (dict, list, tuple) and len(owner) <= _MOST_ITEMS:
        items = owner.copy().items() if kind is dict else enumerate(owner)
        return {key: each for key, each in items if type(key) in (str, int)}
    if kind in (staticmethod, classmethod, property):
        return {"function": owner.fget if kind is property else owner.__func__}
    if kind is FunctionType and not name_of(owner):
        cells = zip(owner.__code__.co_freevars, map(contents_of, owner.__closure__ or ()), strict=True)
        return dict(cells) | {"__defaults__": owner.__defaults__, "__kwdefaults__": owner.__kwdefaults__}
    if issubclass(kind, ModuleType) or not name_of(owner if issubclass(kind, type) else kind):
        return {key: each for key, each in dict(getattr(owner, "__dict__", {})).items() if key[:2] != "__"}
    return {}
