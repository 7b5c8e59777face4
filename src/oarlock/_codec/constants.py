"""Keeps the identity of a simple object that is both in a class's data and in a call that names the class.

The class's copy belongs to the worker, which may have changed it, while the call must bring the object as the
controller has it. So the call uses the class's copy only while the two are alike.
"""

from __future__ import annotations

import copyreg
import enum
from typing import Any

from oarlock._codec.classes import registry
from oarlock._native import is_plain

Place = tuple[bytes, str, int, int]
"""A class's uid, an attribute's name and version, and an index among the constants that it holds."""
PICKLE_HOOKS = frozenset(
    {"__reduce__", "__reduce_ex__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"}
    | {"__slots__", "__getattribute__", "__getattr__", "__class__"}
)
"""An instance of a class with none of these is pickled as its class and its `__dict__`."""


def is_constant(value: Any) -> bool:
    """Whether it is an ordinary object, with only numbers, text and the like in it."""
    kind: Any = type(value)
    if kind is object or kind in copyreg.dispatch_table or hasattr(kind, "__setstate__"):
        return False
    is_ordinary = all(PICKLE_HOOKS.isdisjoint(vars(each)) for each in kind.__mro__[:-1])
    is_only_a_dict = is_ordinary and kind.__new__ is object.__new__ and hasattr(value, "__weakref__")
    return is_only_a_dict and all(map(_is_simple, vars(value).values()))


def _is_simple(value: Any) -> bool:
    kind = type(value)
    return (
        is_plain(value)
        or issubclass(kind, type | enum.Enum)
        or (kind is tuple and all(map(_is_simple, value)))
    )


def reduce_constant(value: Any, place: Place) -> tuple[Any, ...]:
    return _constant, (*place, type(value), dict(vars(value)))


def _constant(uid: bytes, name: str, version: int, index: int, kind: type, state: dict[str, Any]) -> Any:
    applied, held = registry.by_uid[uid].remembered.get(name, (0, []))
    if applied == version and type(own := held[index]()) is kind and is_constant(own) and vars(own) == state:
        return own
    copy: Any = object.__new__(kind)
    vars(copy).update(state)
    return copy
