"""Has a call's variable stand for the worker's own object, if that is in the data of a class in use."""

from __future__ import annotations

import enum
import logging
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from oarlock._codec import cached, class_data, functions
from oarlock._codec.classes import registry
from oarlock._codec.contents import is_mutable
from oarlock._codec.pickler import Call, Handle, Pickler
from oarlock._compat.pickling import pickled, write_ahead, write_stand_ins

NO_DATA = FunctionType, type, ModuleType, Handle, enum.Enum, logging.Logger
"""What these hold does not travel in a variable that holds them."""
_MAX_SEARCHED = 10_000
"""Items inside a script's variables, which may hold a data set. What the search misses may be refused."""


class Place(NamedTuple):
    """Where a class holds an object."""

    uid: bytes
    attribute: str
    key: bytes


Places = dict[int, list[Place]]
"""By the ids of the objects."""


def variables_of(function: FunctionType) -> Iterator[tuple[str, Any]]:
    code = function.__code__
    yield from ((name, function.__globals__.get(name)) for name in functions.code_info(code).globals)
    yield from zip(code.co_freevars, map(functions.contents_of, function.__closure__ or ()), strict=True)
    yield from (
        (name, getattr(function, name) or None) for name in ("__defaults__", "__kwdefaults__", "__dict__")
    )


def objects_in(value: Any, memo: Container[int], ends: Container[int] = ()) -> dict[int, Any]:
    """By id, the mutable objects in a value that a pickler with that memo has written."""
    return cached.objects_in(value, lambda each: id(each) in memo and is_mutable(each), ends)


def with_other_names(cls: type, methods: list[FunctionType], own: Container[int]) -> set[int]:
    """The ids of the outermost of a class's `own` objects that the variables and classes around it hold."""
    module = getattr(sys.modules.get(cls.__module__), "__dict__", {})
    remaining = [value for each in methods for _, value in variables_of(each)]
    for namespace in {
        id(module): module,
        **{id(each.__globals__): each.__globals__ for each in methods},
    }.values():
        remaining += [value for name, value in namespace.copy().items() if name != "__builtins__"]
    seen, limit = {id(cls)}, len(remaining) + _MAX_SEARCHED
    for each in remaining:
        if id(each) not in seen and id(each) not in own:
            inner: Any = each if (kind := type(each)) is list or kind is tuple else ()
            if issubclass(kind, dict):
                inner = dict.values(each)
            elif issubclass(kind, type) and vars(each).get("__module__") == cls.__module__:
                inner = vars(each).values()
            remaining += inner if len(remaining) + len(inner) <= limit else ()
        seen.add(id(each))
    return set(filter(own.__contains__, seen))


class StandIns(NamedTuple):
    found: dict[int, tuple[str, Any]]
    """By id: a variable, and an object in it that a class holds too."""
    tables: dict[bytes, Places]
    """By uid, those of the classes that hold them."""
    classes: list[type]
    """All that the call names. It must bring their variables, even if only a shared object leads to them."""

    def dump(self, pickler: Pickler, value: Any, class_for: Any) -> None:
        pairs, walks = [], class_data.Walks()
        for variable, each in self.found.values():
            places = [place for table in self.tables.values() for place in table.get(id(each), ())]
            pairs.append((each, Call(_own, variable, list(map(tuple, places)), class_for, walks)))
        write_stand_ins(pickler, pickler.text, pairs)
        write_ahead(pickler, pickler.text, self.classes)
        pickler.dump(value)

    def add_inner(self, pickler: Pickler) -> bool:
        """Adds the objects inside those found that the call also reaches otherwise, as by an argument."""
        copied, count = pickled(pickler).keys() - self.found.keys(), len(self.found)
        if copied := {address for table in self.tables.values() for address in table.keys() & copied}:
            for variable, outer in list(self.found.values()):
                inner = cached.objects_in(outer, is_mutable)
                self.found.update({address: (variable, inner[address]) for address in inner.keys() & copied})
        return len(self.found) > count


def find(
    variables: Iterable[tuple[str, Any]], memo: Container[int], held: set[int]
) -> dict[int, tuple[str, Any]]:
    """The outermost objects in a call's variables whose ids are in `held`."""
    return {
        address: (name, each)
        for name, value in variables
        if not issubclass(type(value), NO_DATA)
        for address, each in objects_in(value, memo, held).items()
        if address in held
    }


def _own(
    variable: str,
    places: list[tuple[bytes, str, bytes]],
    class_for: Callable[[bytes], type],
    walks: class_data.Walks,
) -> Any:
    """On the worker. Any one class will do, since another may be a first try that could not be loaded."""
    name, errors = f"the variable {variable!r}", list[Exception]()
    for uid, attribute, key in places:
        try:
            cls = class_for(uid)
        except Exception as error:
            error.add_note(
                f"A class was loaded because {name} shares its attribute {attribute!r}. Give that a copy."
            )
            errors.append(error)
            continue
        with registry.lock:
            entry = class_data.entries.get(key) if all(each[2] == key for each in places) else None
            if entry is None or (found := entry.find(walks, name)) is None:
                errors.append(class_data.refusal(name, f"{cls.__qualname__}.{attribute}"))
            else:
                entry.reference = entry.reference or cached.held(found)
                return found
    raise errors[0]
