"""Exceptions of classes written in Python.

Pickle would call the class with `args`, which its own `__init__` seldom takes so, and drop its slots.
"""

from __future__ import annotations

from typing import Any

from oarlock._codec.attributes import State, pickles_itself, restore, state_of
from oarlock._compat.classes import is_heap_type


def reduce_exception(error: BaseException) -> Any:
    base = _native_base(kind := type(error))
    if base.__module__ != "builtins" or base is kind:
        return NotImplemented
    if pickles_itself(kind, [base], ("__reduce__", "__reduce_ex__")):
        return NotImplemented
    _, arguments, *own = base.__reduce__(error)
    # A group's `args` are those of its subclass's `__new__`, which may differ from what the base takes.
    for_new = (error.message, error.exceptions) if isinstance(error, BaseExceptionGroup) else arguments
    if pickles_itself(kind, [base], ("__setstate__",)):
        return _rebuild, (kind, for_new, arguments), *own
    attributes, slots = state_of(error) or ({}, {})
    fields = {name: held for name, held in ((own and own[0]) or {}).items() if name not in attributes}
    state = (attributes, slots), fields | {"args": error.args}
    return _rebuild, (kind, for_new, arguments), state, None, None, _restore


def _native_base(kind: type) -> Any:
    return next(each for each in kind.__mro__ if issubclass(each, BaseException) and not is_heap_type(each))


def _rebuild(kind: type, for_new: tuple[Any, ...], arguments: tuple[Any, ...]) -> Any:
    base = _native_base(kind)
    base.__init__(error := base.__new__(kind, *for_new), *arguments)
    return error


def _restore(error: BaseException, state: tuple[State, dict[str, Any]]) -> None:
    """The fields are those of the built-in class, such as an `ImportError`'s name."""
    restore(error, state[0])
    for name, held in state[1].items():
        getattr(_native_base(type(error)), name).__set__(error, held)
