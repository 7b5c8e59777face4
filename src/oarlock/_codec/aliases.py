"""Has a mutable object arrive as one, if it is in a class's data and in a call's variable or another class.

The variable gets the object that came in the class, which the worker remembers. It remembers only those that
the program had another name for, or that are cheap to keep, so that it frees all others when the class lets
go of them. A call that needs one of those others is refused.
"""

from __future__ import annotations

import contextlib
import itertools
import sys
from collections import deque
from collections.abc import Container, Iterable, Iterator
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np

from oarlock._codec import cached, constants, functions, skeletons
from oarlock._codec.classes import NAMED, registry
from oarlock._codec.contents import is_mutable
from oarlock._codec.likeness import description
from oarlock._codec.names import name_of
from oarlock._codec.pickler import Call, Pickler
from oarlock._compat.pickling import pickled, write_ahead, write_stand_ins

_WALKED = dict, list, set, tuple
_MAX_SEARCHED = 10_000
"""Items inside a script's variables, which may hold a data set. What the search misses is refused."""


class Place(NamedTuple):
    """Where a class holds a container."""

    uid: bytes
    attribute: str
    number: int | None
    """Among the containers that workers remember for that attribute."""


def objects_in(value: Any, ends: Container[int] = ()) -> dict[int, Any]:
    """By id, those in it whose changes would show through another name."""
    found = cached.objects_in(value, _may_hold_state, ends)
    return {key: each for key, each in found.items() if _has_state(each)}


def _may_hold_state(value: Any) -> bool:
    return type(value) is not FunctionType and is_mutable(value)


def _has_state(value: Any) -> bool:
    if issubclass(kind := type(value), dict | list | set | bytearray | deque | np.ndarray):
        return True
    is_frozen = issubclass(kind, tuple) or getattr(vars(kind).get("__dataclass_params__"), "frozen", False)
    return not is_frozen and bool(kind.__dictoffset__ or getattr(kind, "__slots__", ()))


def shareable_in(value: Any, pickled: dict[int, tuple[int, Any]]) -> list[Any]:
    """The objects in a class's attribute, in the order of its pickle."""
    found = objects_in(value)
    return [found[key] for key in sorted(found.keys() & pickled.keys(), key=lambda key: pickled[key][0])]


def containers_in(roots: Iterable[Any], max_items: int = sys.maxsize) -> Iterator[Any]:
    """Nearest first, through containers and tuples."""
    remaining, seen = [list(roots)], set()
    for items in remaining:
        for each in items:
            if issubclass(kind := type(each), _WALKED) and id(each) not in seen:
                seen.add(id(each))
                if not issubclass(kind, tuple):
                    yield each
                inner = dict.values(each) if issubclass(kind, dict) else each if kind in (list, tuple) else ()
                if len(inner) <= max_items:
                    max_items -= len(inner)
                    remaining.append(list(inner))


def variables_of(function: FunctionType) -> Iterator[tuple[str, Any]]:
    code = function.__code__
    yield from ((name, function.__globals__.get(name)) for name in functions.code_info(code).globals)
    yield from zip(code.co_freevars, map(functions.contents_of, function.__closure__ or ()), strict=True)


def with_other_names(cls: type, methods: list[FunctionType]) -> set[int]:
    """The ids of the objects in the variables and the other classes around a class."""
    modules = [
        getattr(sys.modules.get(cls.__module__), "__dict__", {}),
        *(each.__globals__ for each in methods),
    ]
    roots = [value for each in methods for _, value in variables_of(each)]
    roots += [default for each in methods for default in (each.__defaults__, each.__kwdefaults__)]
    for module in {id(each): each for each in modules}.values():
        roots += [value for name, value in module.copy().items() if name != "__builtins__"]
    others = [
        each for each in roots if issubclass(type(each), type) and each is not cls and not name_of(each)
    ]
    roots += [value for each in others for value in list(vars(each).values())]
    found = set(map(id, [*roots, *containers_in(roots, _MAX_SEARCHED)]))
    return found.union(*[objects_in(value) for each in methods for _, value in variables_of(each)])


def is_cheap_to_keep(container: Any) -> bool:
    """As labels and sizes are. A dict, or an empty list, may be where a worker stores its weights."""
    is_filled = type(container) in (list, set) and bool(container)
    are_labels = is_filled and all(type(each) in (str, int, float, bool) for each in container)
    return are_labels or constants.is_constant(container)


class StandIns(NamedTuple):
    found: dict[int, tuple[str, Any, list[Place]]]
    """By id: a variable, a container in it, and where the call's classes hold that."""
    classes: list[type]
    """All that the call names. It must bring their variables, even if only a container leads to them."""
    new: set[bytes]
    """The uids of the classes that no command has named yet, whose copies no worker can have changed."""

    def _holders(self, places: list[Place], class_for: Any) -> list[tuple[Any, ...]]:
        ordered = sorted(places, key=lambda place: place.uid in self.new)
        return [(Call(class_for, place.uid), place.uid in self.new, *place) for place in ordered]

    def dump(self, pickler: Pickler, value: Any, class_for: Any) -> None:
        pairs = [
            (each, Call(_as_one, variable, self._holders(places, class_for)))
            for variable, each, places in self.found.values()
        ]
        write_stand_ins(pickler, pickler.text, pairs)
        write_ahead(pickler, pickler.text, self.classes)
        pickler.dump(value)
        copied = pickled(pickler).keys() - self.found.keys()
        for variable, container, places in self.found.values():
            for key, each in cached.objects_in(container, is_mutable).items():
                if key in copied and not constants.is_constant(each):
                    raise _refusal(variable, each, places)


def find(
    tables: list[dict[int, list[Place]]],
    reached: Iterable[tuple[str, Any]],
    classes: list[type],
    new: set[bytes],
) -> StandIns | None:
    """The objects in `reached` that have a second name. `tables` has each class's objects, by id.

    A value is reached through a variable, or with no name, through a class.
    """
    found, held = dict[int, tuple[str, Any, list[Place]]](), set[int]().union(*tables)
    twice = {key for one, other in itertools.combinations(tables, 2) for key in one.keys() & other.keys()}
    for name, value in reached:
        shared = held if name else twice
        outermost = [each for key, each in objects_in(value, shared).items() if key in shared]
        for each in outermost + list(containers_in(outermost)):
            if places := list({place: None for table in tables for place in table.get(id(each), ())}):
                if all(place.number is not None for place in places):
                    found.setdefault(id(each), (name, each, places))
                elif any(each is one for one in outermost):
                    raise _refusal(name, each, places)
    return StandIns(found, classes, new) if found else None


def _refusal(variable: str, value: Any, places: list[Place]) -> TypeError:
    owners: list[Any] = [registry.by_uid[each.uid].existing() for each in places]
    names = sorted({f"{cls.__qualname__}.{each.attribute}" for cls, each in zip(owners, places, strict=True)})
    first = f"the variable {variable!r} and in " if variable else ""
    return TypeError(
        f"one {type(value).__name__} is in {first}{' and '.join(names)}, and would "
        f"arrive as separate objects. Reach it only through {names[0]}, or give each name its own copy."
    )


def _as_one(variable: str, holders: list[tuple[Any, ...]]) -> Any:
    """On the worker. Each class came with a copy of its own, and those are merged if new or equal."""
    one = None
    with registry.lock:
        for cls, is_new, uid, attribute, number in holders:
            if not (held := registry.by_uid[uid].remembered.get(NAMED + attribute)):
                raise RuntimeError(
                    f"a variable shares {cls.__qualname__}.{attribute}, which came here from another worker. "
                    "Name the class in a command for all workers first."
                )
            if one is None:
                one = held[number]()
            elif (copy := held[number]()) is not one:
                if not ((is_new or _are_equal(copy, one)) and _replace(cls, attribute, copy, one)):
                    raise _refusal(variable, one, [Place(*each[2:]) for each in holders])
                held[number] = cached.held(one)
    return one


def _are_equal(one: Any, other: Any) -> bool:
    with contextlib.suppress(Exception):  # As with arrays inside.
        if type(one) in _WALKED and one == other:
            return True
    return description(one) == description(other)


def _replace(cls: type, attribute: str, old: Any, new: Any) -> bool:
    """Returns whether the attribute is rid of `old`, which it is only if dicts and lists hold that."""
    if vars(cls).get(attribute) is old:
        skeletons.set_attribute(cls, attribute, new)
    for parent in containers_in(roots := [vars(cls).get(attribute)]):
        for key, each in list(dict.items(parent) if isinstance(parent, dict) else enumerate(parent)):
            if each is old:
                parent[key] = new
    return id(old) not in objects_in(roots)
