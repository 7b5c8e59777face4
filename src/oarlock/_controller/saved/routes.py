"""Where a program keeps an object that has no name of its own, so that its next run can find the like."""

from __future__ import annotations

import ast
import contextlib
import enum
import functools
import gc
import inspect
import time
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType, MappingProxyType, ModuleType, NoneType
from typing import Any, TypeAlias

from oarlock._codec.attributes import state_of
from oarlock._codec.functions import contents_of
from oarlock._codec.names import name_of

Route: TypeAlias = tuple[str | int, ...]
"""A root's name, and then attributes, variables, keys and indexes."""
_MOST_ITEMS = 1000
"""A longer container holds data, and not a program's constants."""
_MOST_STEPS, _MOST_PLACES = 16, 8
"""So does a deeper structure, or one that has the same object in more places."""
_MOST_MEMBERS = 2000
"""No more are looked at behind one variable, the nearest first."""
_MOST_VISITS = 2
"""To one holder, from each global. Its shortest route may be a variable that will hold another."""
_LEAVES = frozenset(map(id, (str, bytes, int, float, bool, NoneType, object)))
_REUSE = 10
"""A search's result serves for this many times as long as it took, so a burst of saves needs few."""
_recent: dict[object, tuple[float, list[tuple[bytes, Route]]]] = {}


def routes_to(wanted: Mapping[int, bytes], roots: Mapping[str, object]) -> list[tuple[bytes, Route]]:
    """The shortest few through each global or class attribute. `wanted` has each object's uid by its id."""
    if not wanted:
        return []
    began_s = time.monotonic()
    for old in [key for key, (until_s, _) in _recent.items() if until_s < began_s]:
        del _recent[old]
    if (key := frozenset([*wanted.values(), *roots])) not in _recent:
        found = list(_search(wanted, roots))
        _recent[key] = began_s + _REUSE * (time.monotonic() - began_s), found
    return _recent[key][1].copy()


def _search(wanted: Mapping[int, bytes], roots: Mapping[str, object]) -> Iterator[tuple[bytes, Route]]:
    queue: list[tuple[Route, Route, object]] = [((name,), (), root) for name, root in roots.items()]
    visits, places = Counter[tuple[int, Route]](), Counter[tuple[int, Route]]()
    looked_at = Counter[Route]()
    for route, outer, owner in queue:
        is_namespace = issubclass(type(owner), ModuleType | type)
        visits[visit := (id(owner), route[:2])] += 1
        if visits[visit] > _MOST_VISITS or (looked_at[outer] > _MOST_MEMBERS and not is_namespace):
            continue
        looked_at[outer] += len(members := _members(owner))
        for key, each in members.items():
            variable = (*route, key) if is_namespace else outer
            if id(each) in wanted and places[id(each), variable] < _MOST_PLACES:
                places[id(each), variable] += 1
                yield wanted[id(each)], (*route, key)
            is_leaf = id(type(each)) in _LEAVES or issubclass(type(each), ModuleType)
            if not is_leaf and len(route) < _MOST_STEPS:
                queue.append(((*route, key), variable, each))


def names_of_new_markers(modules: Iterable[Any]) -> set[str]:
    """The variables and attributes to which their source assigns a new `object()`, or a container of them."""
    names = set[str]()
    for module in modules:
        with contextlib.suppress(OSError, TypeError, SyntaxError):  # It has no source, or that has changed.
            for node in ast.walk(ast.parse(inspect.getsource(module))):
                parts = [*ast.walk(node)] if isinstance(node, ast.Assign | ast.AnnAssign) else []
                if any(isinstance(each, ast.Call) and ast.unparse(each) == "object()" for each in parts):
                    targets = (each for each in parts if isinstance(getattr(each, "ctx", None), ast.Store))
                    names.update(ast.unparse(each).partition("[")[0].rpartition(".")[2] for each in targets)
    return names


def follow(route: Route, roots: Mapping[Any, object]) -> object:
    """None if it leads nowhere."""
    found = roots.get(route[0])
    for key in route[1:]:
        found = _members(found).get(key)
    return found


def _members(owner: Any) -> Mapping[Any, Any]:
    """Nothing for the functions and classes that workers import, or for the runtime's own objects."""
    kind = type(owner)
    if kind is FunctionType and not name_of(owner):
        cells = zip(owner.__code__.co_freevars, map(contents_of, owner.__closure__ or ()), strict=True)
        return dict(cells) | {"__defaults__": owner.__defaults__, "__kwdefaults__": owner.__kwdefaults__}
    if issubclass(kind, ModuleType) or (issubclass(kind, type) and not name_of(owner)):
        return {key: each for key, each in vars(owner).copy().items() if key[:2] != "__"}
    if issubclass(kind, FunctionType | type) or str(kind.__module__).partition(".")[0] == "oarlock":
        return {}
    if kind in (staticmethod, classmethod, property):
        return {"function": owner.fget if kind is property else owner.__func__}
    if kind is functools.partial:
        return {"function": owner.func, "args": owner.args, "keywords": owner.keywords}
    attributes, slots = state_of(owner) or ({}, {})
    named = [*attributes.copy().items(), *((name, each) for (_, name), each in slots.items())]
    return {step: each for key, each in [*named, *_items(owner)] if (step := _step_for(key)) is not None}


def _items(owner: Any) -> list[tuple[Any, Any]]:
    """It runs none of a subclass's code."""
    if type(owner) is MappingProxyType:
        (owner,) = gc.get_referents(owner)
    base: Any = next((each for each in (dict, list, tuple, deque) if issubclass(type(owner), each)), None)
    if base is None or base.__len__(owner) > _MOST_ITEMS:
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
    return key if kind in (str, int) else repr(key) if kind in (bool, bytes, float, NoneType) else None
