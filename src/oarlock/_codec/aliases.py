"""Has a dict, list or set arrive as one, if it is both in a class's data and in a variable of a call.

The variable gets the object that came in the class, which the worker remembers. It remembers only those that
the program had another name for, or that are cheap to keep, so that it frees all others when the class lets
go of them. A call that needs one of those others is refused.
"""

from __future__ import annotations

import functools
import gc
import itertools
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import Any, NamedTuple

from oarlock._codec import cached, constants, functions, skeletons
from oarlock._codec.classes import NAMED, registry
from oarlock._codec.contents import is_mutable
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


def reached_from(value: Any) -> dict[int, Any]:
    """By id, the mutable objects in a variable. A function's own variables are looked at by themselves."""
    return cached.objects_in(value, lambda each: type(each) is not FunctionType and is_mutable(each))


def containers_in(
    roots: Iterable[Any], max_items: int = sys.maxsize, modules: tuple[str, ...] = ()
) -> Iterator[Any]:
    """Nearest first, through containers, tuples, and instances of the classes of `modules`."""
    remaining, seen = [list(roots)], set()
    for items in remaining:
        for each in items:
            if issubclass(kind := type(each), _WALKED) and id(each) not in seen:
                seen.add(id(each))
                if not issubclass(kind, tuple):
                    yield each
                inner = dict.values(each) if issubclass(kind, dict) else each if kind in (list, tuple) else ()
            elif (
                modules and kind.__module__ in modules and not issubclass(kind, type) and id(each) not in seen
            ):
                seen.add(id(each))
                inner = gc.get_referents(each)
            else:
                continue
            if len(inner) <= max_items:
                max_items -= len(inner)
                remaining.append(list(inner))


def variables_of(function: FunctionType) -> Iterator[tuple[str, Any]]:
    code = function.__code__
    yield from ((name, function.__globals__.get(name)) for name in functions.code_info(code).globals)
    yield from zip(code.co_freevars, map(functions.contents_of, function.__closure__ or ()), strict=True)


def with_other_names(cls: type, methods: list[FunctionType]) -> set[int]:
    """The ids of the variables around a class, and of the containers in them."""
    modules = [
        getattr(sys.modules.get(cls.__module__), "__dict__", {}),
        *(each.__globals__ for each in methods),
    ]
    roots = [value for each in methods for _, value in variables_of(each)]
    roots += [default for each in methods for default in (each.__defaults__, each.__kwdefaults__)]
    for module in {id(each): each for each in modules}.values():
        roots += [value for name, value in module.copy().items() if name != "__builtins__"]
    # Two searches, so that a script's objects cannot use up the one that looks only at containers.
    ways = (), (cls.__module__, "types")
    return {id(each) for way in ways for each in containers_in(roots, _MAX_SEARCHED, way)} | {*map(id, roots)}


def is_cheap_to_keep(container: Any) -> bool:
    """As labels and sizes are. A dict, or an empty list, may be where a worker stores its weights."""
    is_filled = type(container) in (list, set) and bool(container)
    return is_filled and all(type(each) in (str, int, float, bool) for each in container)


class StandIns(NamedTuple):
    found: dict[int, tuple[str, Any, list[Place]]]
    """By id: a variable, a container in it, and where the call's classes hold that."""
    classes: list[type]
    """All that the call names. It must bring their variables, even if only a container leads to them."""

    def dump(self, pickler: Pickler, value: Any, class_for: Any) -> None:
        pairs = [
            (each, Call(_as_one, variable, [(Call(class_for, place.uid), *place) for place in places]))
            for variable, each, places in self.found.values()
        ]
        write_stand_ins(pickler, pickler.text, pairs)
        write_ahead(pickler, pickler.text, self.classes)
        pickler.dump(value)
        copied = pickled(pickler).keys() - self.found.keys()
        for variable, container, places in self.found.values():
            for key, each in cached.objects_in(container, is_mutable).items():
                if key in copied and not constants.is_constant(each):
                    raise refusal(variable, each, places)


def find(
    tables: list[dict[int, list[Place]]],
    code: list[FunctionType],
    of_methods: Iterable[tuple[str, Any]],
    classes: list[type],
) -> StandIns | None:
    """The containers in a call's variables that its classes hold too. `tables` has each class's, by id."""
    found, held_in = {}, functools.cache(_held_in)
    for name, value in itertools.chain(of_methods, *map(variables_of, code)):
        for each in reached_from(value).values():
            listed = {place: None for table in tables for place in table.get(id(each), ())}
            if places := [place for place in listed if id(each) in held_in(place.uid, place.attribute)]:
                if any(place.number is None for place in places):
                    raise refusal(name, each, places)
                found[id(each)] = name, each, places
    return StandIns(found, classes) if found else None


def _held_in(uid: bytes, attribute: str) -> set[int]:
    """The ids of its containers now. Replacing one with an equal one leaves the class's table as it was."""
    value = getattr(registry.by_uid[uid].existing(), "__dict__", {}).get(attribute)
    return set(map(id, containers_in([value])))


def refusal(variable: str, value: Any, places: list[Place]) -> TypeError:
    owners: list[Any] = [registry.by_uid[each.uid].existing() for each in places]
    pairs = {each[:2]: cls for cls, each in zip(owners, places, strict=True)}
    names = sorted(f"{cls.__qualname__}.{attribute}" for (_, attribute), cls in pairs.items())
    first = f"the variable {variable!r} and in " if variable else ""
    return TypeError(
        f"one {type(value).__name__} is in {first}{' and '.join(names)}, and would "
        f"arrive as separate objects. Reach it only through {names[0]}, or give each name its own copy."
    )


def _as_one(variable: str, holders: list[tuple[Any, ...]]) -> Any:
    """On the worker. Each class came with a copy of its own, and those are merged while they are equal."""
    one = None
    with registry.lock:
        for cls, uid, attribute, number in holders:
            if not (held := registry.by_uid[uid].remembered.get(NAMED + attribute)):
                raise RuntimeError(
                    f"a variable shares {cls.__qualname__}.{attribute}, which came here from another worker. "
                    "Name the class in a command for all workers first."
                )
            if one is None:
                one = held[number]()
            elif (copy := held[number]()) is not one:
                if not (_are_equal(copy, one) and replace(cls, attribute, {id(copy): one})):
                    raise refusal(variable, one, [Place(*each[1:]) for each in holders])
                held[number] = cached.held(one)
    return one


def _are_equal(one: Any, other: Any) -> bool:
    try:
        return bool(one == other)
    except Exception:  # As with arrays inside.
        return False


def replace(cls: type, attribute: str, new: dict[int, Any]) -> bool:
    """`new` is by the id of the old. Returns whether the attribute is rid of those: a tuple keeps them."""
    if (key := id(vars(cls).get(attribute))) in new:
        skeletons.set_attribute(cls, attribute, new[key])
    for parent in containers_in(roots := [vars(cls).get(attribute)]):
        for at, each in list(dict.items(parent) if isinstance(parent, dict) else enumerate(parent)):
            if id(each) in new:
                parent[at] = new[id(each)]
    return all(id(each) not in new for each in containers_in(roots))
