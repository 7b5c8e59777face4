"""Two corrections to how cloudpickle sends code by value.

A class is never changed by a copy of itself that comes back, and tracebacks name the file that code is from.
"""

from __future__ import annotations

import functools
import types
import weakref
from collections.abc import Callable
from typing import Any

import cloudpickle

_is_copy: weakref.WeakKeyDictionary[type, bool] = weakref.WeakKeyDictionary()
"""For each class that has travelled, whether it first arrived here, or first left."""


def _fill(fill: Callable[[type, Any], object], cls: type, state: Any) -> None:
    # Filling an original would swap its methods for copies, whose globals are frozen as they were sent.
    if _is_copy.setdefault(cls, True):
        fill(cls, state)


def spare_original(cls: type, recipe: Any) -> Any:
    """Takes cloudpickle's recipe for `cls`. A recipe by value ends with the function that fills it in."""
    if recipe is NotImplemented or len(recipe) < 6:
        return recipe
    _is_copy.setdefault(cls, False)
    return (*recipe[:5], functools.partial(_fill, recipe[5]))


def _code(filename: str, *fields: Any) -> types.CodeType:
    return types.CodeType(*fields).replace(co_filename=filename)


def reduce_code(code: types.CodeType) -> Any:
    _, fields = cloudpickle.Pickler.dispatch_table[types.CodeType](code)
    return _code, (code.co_filename, *fields)
