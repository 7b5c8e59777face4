"""Tells when a function that workers already have still means what it would mean if it were sent again.

A function from a script or notebook carries its globals and closure with it. It may be reused only if all
of those are immutable and are still the same objects, so reuse never changes what a command computes.
"""

from __future__ import annotations

import dis
import operator
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

import cloudpickle
import numpy as np

from oarlock.wire.values import PLAIN

Guard = tuple[Callable[..., Any], tuple[Any, ...], Any]
"""A getter, its arguments, and the very object that it must still return."""

_BY_VALUE: set[str] = cloudpickle.cloudpickle._PICKLE_BY_VALUE_MODULES
"""The registry itself, since a guard that copied it would be slow."""
_Place = tuple[Callable[..., Any], tuple[Any, ...]]
_MISSING = object()
_STORES_ATTRIBUTES: Guard = (id, (), None)
_ATTRIBUTE_SETTERS = frozenset({"setattr", "__setattr__", "vars", "__dict__"})
_GLOBAL_LOADS = "LOAD_GLOBAL", "LOAD_NAME"
_NAMED = (types.FunctionType, types.BuiltinFunctionType, type, type(np.sum))
_CONSTANT = (complex, range, np.dtype, np.number, np.bool_, np.ufunc, types.MethodDescriptorType)


def guards_for(function: object) -> list[Guard] | None:
    """What must stay the same for `function` to be reused, or None if it never can be."""
    # Registering a module changes what travels by name.
    guards: list[Guard] = [(operator.eq, (_BY_VALUE, frozenset(_BY_VALUE)), True)]
    if not _is_stable(function, guards, set()):
        return None
    checks = [guard for guard in guards if guard is not _STORES_ATTRIBUTES]
    # Code that sets attributes, and can reach a function that came with it, might keep state there.
    return None if len(checks) < len(guards) and any(guard[0] is bool for guard in checks) else checks


def _is_importable(module: str) -> bool:
    by_value = cloudpickle.list_registry_pickle_by_value()
    shipped = any(module == name or module.startswith(name + ".") for name in by_value)
    return module in sys.modules and module != "__main__" and not shipped


def _travels_by_name(value: Any) -> bool:
    if not _is_importable(value.__module__ or ""):
        return False
    found: Any = sys.modules[value.__module__]
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is value


def _instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _instructions(constant)


def _absent_submodules(function: types.FunctionType) -> Iterator[_Place]:
    """Workers import the submodules that the controller has, so a later import changes a function."""
    loaded = None
    for instruction in _instructions(function.__code__):
        if instruction.opname in _GLOBAL_LOADS:
            loaded = function.__globals__.get(instruction.argval)
        elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and isinstance(loaded, types.ModuleType):
            place = vars(loaded).get, (instruction.argval, _MISSING)
            if (loaded := place[0](*place[1])) is _MISSING:
                yield place
        elif instruction.opname != "EXTENDED_ARG":
            loaded = None


def _is_stable(value: Any, guards: list[Guard], seen: set[int]) -> bool:
    if type(value) in PLAIN or value is _MISSING or isinstance(value, _CONSTANT):
        return True
    if type(value) in (tuple, frozenset):
        return all(_is_stable(item, guards, seen) for item in value)
    if isinstance(value, types.ModuleType):
        return _is_importable(value.__name__)
    if isinstance(value, _NAMED) and _travels_by_name(value):
        return True
    if not isinstance(value, types.FunctionType) or value.__dict__:
        return False
    if id(value) in seen:
        return True
    seen.add(id(value))
    code = value.__code__
    places: list[_Place] = [(getattr, (value, "__defaults__"))]
    places += [(getattr, (cell, "cell_contents", _MISSING)) for cell in value.__closure__ or ()]
    keywords = code.co_varnames[code.co_argcount :][: code.co_kwonlyargcount]
    places += [(_keyword_default, (value, name)) for name in keywords]
    places += _absent_submodules(value)
    names = set()
    for instruction in _instructions(code):
        action, _, scope = instruction.opname.partition("_")
        if action in ("STORE", "DELETE") and (scope == "GLOBAL" or instruction.argval in code.co_freevars):
            return False
        named = instruction.argval if instruction.opcode in dis.hasname else ""
        if named in ("globals", "__globals__"):
            return False
        if instruction.opname == "STORE_ATTR" or named in _ATTRIBUTE_SETTERS:
            guards.append(_STORES_ATTRIBUTES)
        if instruction.opname in _GLOBAL_LOADS:
            names.add(instruction.argval)
    places += [(value.__globals__.get, (name, _MISSING)) for name in names]
    guards.append((getattr, (value, "__code__"), code))
    for getter, arguments in places:
        try:
            captured = getter(*arguments)
        except ValueError:  # An empty cell.
            return False
        guards.append((getter, arguments, captured))
        if isinstance(captured, types.FunctionType) and not _travels_by_name(captured):
            guards.append((bool, (captured.__dict__,), False))
        if not _is_stable(captured, guards, seen):
            return False
    return True


def _keyword_default(function: types.FunctionType, name: str) -> Any:
    return (function.__kwdefaults__ or {}).get(name, _MISSING)
