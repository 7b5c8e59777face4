"""Refuses a call in which a class's mutable object would arrive as two, since aliases.py cannot make it one.

A class's data is copied once, and a variable for each call. A write through one would not show in the other.
"""

from __future__ import annotations

import io
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from types import FunctionType
from typing import Any

import numpy as np

from oarlock._codec import aliases, constants
from oarlock._codec.classes import ClassRecord
from oarlock._codec.tensors import is_tensor

_WITH_NATIVE_STATE = "array", "itertools", "numpy.random"


def objects_in(value: Any) -> dict[int, Any]:
    """By id, those in it whose changes would show through another name."""
    found = aliases.reached_from(value)
    fixed = {id(each.keywords) for each in found.values() if type(each) is partial}
    return {key: each for key, each in found.items() if key not in fixed and _has_state(each)}


def _has_state(value: Any) -> bool:
    if issubclass(kind := type(value), dict | list | set | bytearray | deque | np.ndarray):
        return True
    if is_tensor(value) or str(kind.__module__).startswith(_WITH_NATIVE_STATE):
        return True
    hashing: object = kind.__hash__
    if hashing not in (None, object.__hash__):  # What is hashed by its value must not change.
        return False
    if issubclass(kind, tuple | partial | io.TextIOWrapper) or getattr(
        vars(kind).get("__dataclass_params__"), "frozen", False
    ):
        return False
    return bool(kind.__dictoffset__ or getattr(kind, "__slots__", ())) and not constants.is_constant(value)


def with_defaults(function: FunctionType) -> Iterator[tuple[str, Any]]:
    yield from aliases.variables_of(function)
    yield f"{function.__name__}.__defaults__", (function.__defaults__, function.__kwdefaults__)


def unnamed(used: Iterable[ClassRecord], named: Collection[ClassRecord]) -> list[ClassRecord]:
    """Without the earlier definitions of a named class, which a notebook leaves behind."""
    names = set(map(_name_of, named))
    return [each for each in used if _name_of(each) not in names] if names else list(used)


def _name_of(record: ClassRecord) -> object:
    return None if (cls := record.existing()) is None else (cls.__module__, cls.__qualname__)


def refuse(
    named: Collection[ClassRecord],
    others: list[ClassRecord],
    variables: Iterable[tuple[str, Any]],
    stand_ins: aliases.StandIns | None,
) -> None:
    """`others` are the classes that only earlier commands have named."""
    holders, as_one = [*named, *others], stand_ins.found if stand_ins else {}
    inside = objects_in(tuple(each for _, each, _ in as_one.values())).keys()

    def check(variable: str, keys: Collection[int], *records: ClassRecord) -> None:
        is_named = all(each in named for each in records)
        for key in (key for key in records[0].objects if key in keys and not (is_named and key in inside)):
            places = [aliases.Place(each.uid, each.objects[key], None) for each in records]
            found = [_find(record, key) for record in records]
            if all(each is not None for each in found):
                raise aliases.refusal(variable, found[0], places)

    for name, value in variables:
        reached = objects_in(value).keys()
        for record in holders:
            if keys := reached & record.objects.keys():
                check(name, keys, record)
    for at, record in enumerate(named):
        for other in holders[at + 1 :]:
            if keys := record.objects.keys() & other.objects.keys():
                check("", keys, record, other)


def _find(record: ClassRecord, key: int) -> Any:
    """None if the class has let go of the object with that id."""
    attributes = {} if (cls := record.existing()) is None else vars(cls)
    return objects_in(attributes.get(record.objects.get(key, ""))).get(key)
