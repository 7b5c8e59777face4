"""Tells which results can be freed at any moment, with no effect but on memory.

Whatever is not known to be such data may have a finalizer, or be watched through a weak reference.
"""

from __future__ import annotations

import sys
from typing import Any
from weakref import getweakrefcount

import numpy as np

from oarlock._compat.torch_tensors import base_of

_SCALARS = frozenset({type(None), bool, int, float, complex, str, bytes, bytearray})
_MOST_OBJECTS = 10_000


def is_inert(results: dict[int, Any], key: int) -> bool:
    """A container or an array that something else holds is not, since that could yet add a finalizer."""
    level, room = [results.get(key)], _MOST_OBJECTS
    while level := [each for each in level if not _is_scalar(type(each))]:
        # Its parent, `level` and `map` hold each.
        if max(map(sys.getrefcount, filter(_is_not_empty_tuple, level)), default=0) > 3:
            return False
        if (inner := _contents(level, room)) is None:
            return False
        level, room = inner, room - len(inner)
        del inner
    return True


def _is_scalar(kind: type) -> bool:
    return type(kind) is type and (
        kind in _SCALARS or (kind.__module__ == "numpy" and issubclass(kind, np.number | np.bool_))
    )


def _is_not_empty_tuple(value: Any) -> bool:
    return type(value) is not tuple or bool(value)


def _contents(values: list[Any], room: int) -> list[Any] | None:
    found: list[Any] = []
    for each in values:
        if any(type(each) is kind for kind in (tuple, list, dict)):
            if len(found) + len(each) > room:
                return None
            found += each
            found += each.values() if type(each) is dict else ()
        elif not (_is_plain_array(each) or _is_plain_tensor(each)):
            return None
    return found


def _is_plain_array(value: Any) -> bool:
    while not getweakrefcount(value):
        if type(value) is np.ndarray and not value.dtype.hasobject and value.dtype.metadata is None:
            value = value.base
        elif type(value) is memoryview:
            value = value.obj
        else:
            return _is_scalar(type(value))
    return False


def _is_plain_tensor(value: Any) -> bool:
    if type(value) is not getattr(sys.modules.get("torch"), "Tensor", None):
        return False
    if value.requires_grad or value.layout is not sys.modules["torch"].strided or value.grad is not None:
        return False
    try:
        storage = value.untyped_storage()
    except RuntimeError:  # It has none of its own.
        return False
    # Only memory that torch allocated can be resized. Any other has an owner.
    if not storage.resizable() or any(getweakrefcount(each) or vars(each) for each in (value, storage)):
        return False
    return (base := base_of(value)) is None or _is_plain_tensor(base)
