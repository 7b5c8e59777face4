"""Has a dict, list or set arrive as one, if it is both in a class's data and in a variable of a call.

The variable gets the object that came in the class, which the worker remembers. It remembers only those that
the program had another name for, so that it frees all others when the class lets go of them. A call that
needs one of those others is refused.
"""

from __future__ import annotations

import itertools
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import Any, NamedTuple

from oarlock._codec import functions
from oarlock._codec.classes import NAMED, registry

_MAX_SEARCHED = 10_000
"""Items inside a script's variables, which may hold a data set. What the search misses is refused."""


class Place(NamedTuple):
    """Where a class holds a container."""

    uid: bytes
    version: int
    """Attributes of one version arrive in one pickle, and so share their objects."""
    attribute: str
    number: int | None
    """Among the containers that workers remember for that attribute."""


def containers_in(roots: Iterable[Any], max_items: int = sys.maxsize) -> Iterator[Any]:
    """Nearest first, through containers and tuples."""
    remaining, seen = [list(roots)], set()
    for items in remaining:
        for each in items:
            if issubclass(kind := type(each), (dict, list, set, tuple)) and id(each) not in seen:
                seen.add(id(each))
                if not issubclass(kind, tuple):
                    yield each
                inner = dict.values(each) if issubclass(kind, dict) else each if kind in (list, tuple) else ()
                if len(inner) <= max_items:
                    max_items -= len(inner)
                    remaining.append(list(inner))


def _variables_of(function: FunctionType) -> Iterator[tuple[str, Any]]:
    code = function.__code__
    yield from ((name, function.__globals__.get(name)) for name in functions.code_info(code).globals)
    yield from zip(code.co_freevars, map(functions.contents_of, function.__closure__ or ()), strict=True)


def with_other_names(cls: type, methods: list[FunctionType]) -> set[int]:
    """The ids of the containers in the variables around a class."""
    modules = [
        getattr(sys.modules.get(cls.__module__), "__dict__", {}),
        *(each.__globals__ for each in methods),
    ]
    roots = [value for each in methods for _, value in _variables_of(each)]
    roots += [default for each in methods for default in (each.__defaults__, each.__kwdefaults__)]
    for module in {id(each): each for each in modules}.values():
        roots += [value for name, value in module.copy().items() if name != "__builtins__"]
    return set(map(id, containers_in(roots, _MAX_SEARCHED)))


def find(
    tables: list[dict[int, list[Place]]], code: list[FunctionType], of_methods: Iterable[tuple[str, Any]]
) -> list[tuple[Any, Place]]:
    """The containers in a call's variables that its classes hold too. `tables` has each class's, by id."""
    found = {}
    for name, value in itertools.chain(of_methods, *map(_variables_of, code)):
        for each in containers_in([value]):
            if places := [place for table in tables for place in table.get(id(each), ())]:
                if any(place.number is None or place[:2] != places[0][:2] for place in places):
                    raise TypeError(_refusal(name, each, places))
                found[id(each)] = each, places[0]
    return list(found.values())


def _refusal(variable: str, value: Any, places: list[Place]) -> str:
    owners: list[Any] = [registry.by_uid[each.uid].existing() for each in places]
    names = sorted({f"{cls.__qualname__}.{each.attribute}" for cls, each in zip(owners, places, strict=True)})
    return (
        f"one {type(value).__name__} is in the variable {variable!r} and in {' and '.join(names)}, and would "
        f"arrive as separate objects. Reach it only through {names[0]}, or give each name its own copy."
    )


def remembered(cls: type, place: tuple[Any, ...]) -> Any:
    """On the worker, once the class is up to date."""
    uid, _, attribute, number = place
    if not (held := registry.by_uid[uid].remembered.get(NAMED + attribute)):
        raise RuntimeError(
            f"a variable shares {cls.__qualname__}.{attribute}, which came here from another worker. "
            "Name the class in a command for all workers first."
        )
    return held[number]()
