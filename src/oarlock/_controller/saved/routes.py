"""Where a program keeps a class that its name does not lead to, so that its next run can find the like.

A search gives every route or raises. Of only some, all might go through variables that will hold another.
Handles of 0.8.0 also have routes to markers.
"""

from __future__ import annotations

import enum
import functools
import gc
import sys
import time
import types
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any, TypeAlias, TypeVar, cast

import numpy as np

from oarlock._codec.attributes import state_of
from oarlock._codec.names import name_of

Route: TypeAlias = tuple[str | int | None, ...]
"""A root's name, and then attributes, keys and indexes. None is a step that has no name, as into a set."""
Routes: TypeAlias = list[tuple[bytes, Route]]
"""By uid."""
_MOST_REFERENCES, _HOLDERS_COST, _MOST_STEPS = 500_000, 10, 2000
"""They keep a search to about 0.1 s, since renewals wait for its thread."""
_LEAVES = frozenset(map(id, (str, bytes, int, float, bool, types.NoneType)))
_RUNNING = types.FrameType, types.GeneratorType, types.CoroutineType, types.AsyncGeneratorType
_CONTAINERS: tuple[Any, ...] = dict, list, tuple, deque, set, frozenset
_REUSE = 10
_T = TypeVar("_T")
_recent: dict[object, tuple[float, Any]] = {}


class TooMuchData(Exception):
    """A search could not finish."""


def lately(key: object, search: Callable[[], _T]) -> _T:
    """A result serves for several times as long as it took, so a burst of saves needs few searches."""
    began_s = time.monotonic()
    for old in [each for each, (until_s, _) in _recent.copy().items() if until_s < began_s]:
        _recent.pop(old, None)
    if recent := _recent.get(key):
        return cast("_T", recent[1])
    found = search()
    _recent[key] = began_s + _REUSE * (time.monotonic() - began_s), found
    return found


def _variables_of(roots: Mapping[str, object]) -> dict[Route, object]:
    """Those of modules and classes, and of the classes that are defined in them."""
    found: dict[Route, object] = {}
    queue: list[tuple[Route, object]] = [((name,), root) for name, root in roots.items()]
    for route, owner in queue:
        for key, each in _members(owner).items():
            found[inner := (*route, key)] = each
            if issubclass(type(each), type) and route_to_class(each) == inner:
                queue.append((inner, each))
    return found


def route_to_class(cls: type) -> Route:
    """Empty unless its name leads to it."""
    module = str(cls.__module__).replace("__mp_main__", "__main__")
    return route if follow(route := (module, *cls.__qualname__.split(".")), sys.modules) is cls else ()


def places_of(wanted: Collection[int], roots: Mapping[str, object]) -> Iterator[tuple[Route, object]]:
    """Of the objects with those ids, behind the variables of those modules and classes."""
    variables = _variables_of(roots) if wanted else {}
    holders = _holders(wanted, [*variables.values()])
    queue: list[tuple[Route, tuple[Any, ...]]] = [
        (route, (each,)) for route, each in variables.items() if id(each) in holders
    ]
    for route, path in queue:
        if len(queue) > _MOST_STEPS + len(wanted):
            raise TooMuchData
        if id(owner := path[-1]) in wanted:
            yield route, owner
        named = _members(owner)
        passed = {*map(id, named.values()), id((state_of(owner) or [None])[0])}
        for key, each in [*named.items(), *((None, e) for e in _referents(owner) if id(e) not in passed)]:
            if id(each) in holders and not any(each is earlier for earlier in path):
                queue.append(((*route, key), (*path, each)))


def _holders(wanted: Collection[int], values: list[object]) -> set[int]:
    """The ids of all that lies on a way from those values to a wanted object, other than as its instance."""
    owners, queue, left = defaultdict[int, list[int]](list), list[Any]([values]), _MOST_REFERENCES
    for owner in queue:
        for each in (referents := _referents(owner)):
            if id(type(each)) not in _LEAVES and not (each is type(owner) and id(each) in wanted):
                queue += [each] * (id(each) not in owners)
                owners[id(each)].append(id(owner))
        if (left := left - len(referents)) < _HOLDERS_COST * len(queue):
            raise TooMuchData
    for each in (found := [*wanted]):
        found += owners.pop(each, ())
    return {*found}


def _referents(owner: Any) -> list[Any]:
    """Nothing for what has a name of its own, for code that is running, or for the runtime's objects."""
    kind = type(owner)
    if issubclass(kind, (types.ModuleType, *_RUNNING)) or str(kind.__module__).partition(".")[0] == "oarlock":
        return []
    if issubclass(kind, type):
        return [] if route_to_class(owner) else [*_members(owner).values(), *owner.__bases__]
    if kind is types.FunctionType:
        return (
            []
            if name_of(owner)
            else [owner.__closure__, owner.__defaults__, owner.__kwdefaults__, vars(owner)]
        )
    if kind is types.MappingProxyType:
        return _referents(*gc.get_referents(owner))
    items = np.asarray(owner).flat if issubclass(kind, np.ndarray) and owner.dtype == object else ()
    if (
        len(items) + sum(base.__len__(owner) for base in _CONTAINERS if issubclass(kind, base))
        > _MOST_REFERENCES
    ):
        raise TooMuchData
    return [*gc.get_referents(owner), *items]


def follow(route: Route, roots: Mapping[Any, object]) -> object:
    """None if it leads nowhere."""
    found = roots.get(route[0])
    for key in route[1:]:
        found = _members(found).get(key)
    return found


def _members(owner: Any) -> Mapping[Any, Any]:
    """Those that have names. It runs none of their owner's code."""
    kind = type(owner)
    if issubclass(kind, type):
        return dict(vars(owner).copy())
    if kind is functools.partial:
        return {"function": owner.func, "args": owner.args, "keywords": owner.keywords}
    attributes, slots = state_of(owner) or ({}, {})
    if issubclass(kind, types.ModuleType):
        return attributes | dict.fromkeys(("__builtins__", "__loader__", "__spec__"))
    named = [*attributes.copy().items(), *((name, each) for (_, name), each in slots.items())]
    return {step: each for key, each in [*named, *_items(owner)] if (step := _step_for(key)) is not None}


def _items(owner: Any) -> list[tuple[Any, Any]]:
    if type(owner) is types.MappingProxyType:
        (owner,) = gc.get_referents(owner)
    base: Any = next((each for each in (dict, list, tuple, deque) if issubclass(type(owner), each)), None)
    if base is None:
        return []
    return [*dict.items(owner)] if base is dict else [*enumerate([*base.__iter__(owner)])]


def _step_for(key: Any) -> str | int | None:
    """What stands for a key in any run, if anything can."""
    kind = type(key)
    if kind is tuple:
        return None if None in (steps := [*map(_step_for, key)]) else repr(steps)
    if issubclass(kind, enum.Enum):
        return f"{kind.__qualname__}.{key.name}"
    if issubclass(kind, type):
        return f"class {key.__qualname__}"
    return key if kind in (str, int) else repr(key) if kind in (bool, bytes, float, types.NoneType) else None
