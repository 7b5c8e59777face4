"""Compares values and code with their copies from another pickle or another file."""

from __future__ import annotations

import inspect
import io
import pickle
from types import CodeType, FunctionType
from typing import Any

from oarlock._codec.tensors import bits_of, is_dense, is_tensor


def meaning(code: CodeType) -> CodeType:
    """Equal for functions that differ only in where they are."""
    constants = tuple(meaning(each) if type(each) is CodeType else each for each in code.co_consts)
    return code.replace(co_consts=constants, co_firstlineno=1, co_linetable=b"")


class _Describer(pickle.Pickler):
    def persistent_id(self, value: Any) -> object:
        if type(value) is FunctionType:
            return hash(meaning(value.__code__))
        if is_tensor(value) and is_dense(value):  # Its own pickle names its address.
            return str(value.dtype), (*value.shape,), bits_of(value).tobytes()
        if type(value) in (set, frozenset):
            return sorted(map(repr, map(description, value)))
        return id(value) if inspect.ismodule(value) or inspect.isclass(value) else None


def description(value: Any) -> object:
    """Equal for a value and its copy. One that cannot be described equals no other."""
    describer = _Describer(text := io.BytesIO(), 4)
    describer.fast = True  # Which equal parts are one object does not count.
    try:
        describer.dump(value)
    except Exception:
        return object()
    return text.getvalue()
