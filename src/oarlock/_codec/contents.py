"""Finds the objects in a class's attribute whose contents can change.

Whatever is not known to be a constant, or a fixed wrapper around other objects, counts as one of them.
"""

from __future__ import annotations

import collections
import dataclasses
import functools
import sys
import types
from collections.abc import Iterable
from typing import Any

from oarlock._codec import methods, module_functions
from oarlock._codec.functions import DISPATCHING_CODE
from oarlock._codec.immutables import is_immutable
from oarlock._codec.names import name_of
from oarlock._codec.pickler import Handle
from oarlock._compat.classes import CLASS_TABLES, CLOSURE_CACHES

_DESCRIPTORS: tuple[type, ...] = (
    staticmethod,
    classmethod,
    property,
    functools.cached_property,
    type(functools.cache(id)),
    type(vars(collections.namedtuple("Pair", "first"))["first"]),
    types.DynamicClassAttribute,
    types.GetSetDescriptorType,
    types.MemberDescriptorType,
    types.MethodDescriptorType,
    types.WrapperDescriptorType,
)
"""They hold nothing that travels but their functions."""


def mutable_parts(name: str, value: Any) -> list[Any]:
    """A guard can watch the rest: the entries of the standard library's tables, and functions' attributes."""
    remaining = [value]
    if name in CLASS_TABLES and type(value) in (dict, list, set):
        remaining = list(value.values() if type(value) is dict else value)
    found, seen = [], {}
    for each in remaining:
        if id(each) not in seen:
            seen[id(each)] = each
            if (parts := _parts_of(each)) is None:
                found.append(each)
            else:
                remaining += parts
    return found


def is_mutable(value: Any) -> bool:
    return type(value) in (list, dict) or any(each is value for each in mutable_parts("", value))


def _parts_of(value: Any) -> Iterable[Any] | None:
    """None if the value itself can change."""
    kind = type(value)
    if kind in (tuple, frozenset):
        return tuple(value)
    if is_immutable(value) or issubclass(kind, Handle) or name_of(value):
        return ()
    if kind is types.FunctionType:
        return (
            None
            if value.__code__ is DISPATCHING_CODE or module_functions.place_of(value)
            else _sent_with(value)
        )
    if kind in (types.MethodType, types.BuiltinFunctionType):
        return value.__self__, getattr(value, "__func__", None)
    if kind is dataclasses.Field:
        return value.default, value.default_factory, value.metadata or None
    if kind.__module__.partition(".")[0] in sys.stdlib_module_names and issubclass(kind, _DESCRIPTORS):
        return [getattr(value, name, None) for name in ("__wrapped__", "func", "fget", "fset", "fdel")]
    return None


def _sent_with(method: types.FunctionType) -> list[Any]:
    values, cells, attributes, _ = methods.fixed_part(method)
    by_name = values | dict(zip(method.__code__.co_freevars, cells, strict=True))
    parts = [each for name, each in by_name.items() if name not in CLOSURE_CACHES]
    for each in (attributes or {}).values():
        parts += each.values() if isinstance(each, dict) else [each]
    return parts
