"""Sends a function that a module keeps under another name than its own, and may have got from the program.

It travels as a copy that has the receiver's own modules for globals. The receiver takes what its own import
made if the two are alike. For a decorated one the same wrappers will do, and their state is never copied.
"""

from __future__ import annotations

import contextlib
import functools
import sys
from types import FunctionType
from typing import Any

from oarlock._codec import functions
from oarlock._codec.constants import are_same, is_simple
from oarlock._codec.likeness import description
from oarlock._codec.names import is_importable, look_up, name_of
from oarlock._codec.sent_modules import is_edited, made_otherwise
from oarlock._codec.unnamed import Route, assigned_place, decorated_place, label_of, parts_of
from oarlock._compat.bytecode import variables_of


def reduce(value: Any, scope: functions.Scope) -> Any:
    """For a callable that has no name. None unless a module keeps it."""
    if not (found := place_of(value)):
        return None
    name, route = found
    copy = (copies := _Copies(scope, name.partition(":")[0])).of(value)
    if route:
        return _own_if_wrapped_alike, (name, route, None if copies.has_state else copy)
    return _own_if_alike, (name, copy, is_edited(vars(sys.modules[name.partition(":")[0].partition("@")[0]])))


def place_of(value: Any) -> tuple[str, Route] | None:
    try:
        if not is_importable(value.__module__):
            return None
        if found := decorated_place(value):
            return found
    except Exception:  # A proxy's `__getattr__` may raise anything.
        return None
    name = assigned_place(value) if _can_be_copied(value) else None
    return (name, []) if name else None


def _module_of(function: FunctionType) -> str:
    """The importable module whose globals it has, if any."""
    module = sys.modules.get(str(function.__globals__.get("__name__")))
    is_its = getattr(module, "__dict__", None) is function.__globals__
    return (name_of(module) or "").removesuffix(":") if is_its else ""


def _can_be_copied(value: Any) -> bool:
    if type(value) is FunctionType:
        return value.__code__ is not functions.DISPATCHING_CODE and bool(_module_of(value))
    return type(value) is functools.partial


class _Reduced:
    """Stands for a copy in a pickle."""

    recipe: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.recipe


class _Copies:
    def __init__(self, scope: functions.Scope, module: str) -> None:
        self._scope, self._module, self._made = scope, module, dict[int, _Reduced]()
        self.has_state = False
        """Whether anything may change as the function is used."""

    def of(self, value: Any) -> Any:
        if id(value) in self._made:
            return self._made[id(value)]
        if name_of(value) or (is_simple(value) and not isinstance(value, type)):
            return value
        if not _can_be_copied(value):
            is_the_scripts = type(value) is FunctionType and value.__module__ == "__main__"
            self.has_state |= not is_the_scripts
            return value if is_the_scripts else self._state(value)
        copy = self._made[id(value)] = _Reduced()
        copy.recipe = self._function(value) if type(value) is FunctionType else self._partial(value)
        return copy

    def _state(self, value: Any) -> Any:
        """What is also a global of the module is the receiver's own, as it is for the module's code."""
        in_module = vars(sys.modules[self._module.partition("@")[0]]).copy()
        if not (names := [name for name, each in in_module.items() if each is value]):
            return value
        own = self._made[id(value)] = _Reduced()
        own.recipe = _own_global, (self._module, names, type(value).__qualname__)
        return own

    def _values(self, table: dict[str, Any] | None) -> dict[str, Any]:
        return {name: self.of(each) for name, each in (table or {}).copy().items()}

    def _function(self, function: FunctionType) -> tuple[Any, ...]:
        self.has_state |= _keeps_count(function)
        closure, definition = function.__closure__ or (), _Reduced()
        module = _module_of(function)
        definition.recipe = functions.Definition, (*functions.describe(function)[:-1], module)
        attributes = {
            "__defaults__": tuple(map(self.of, function.__defaults__ or ())) or None,
            "__kwdefaults__": self._values(function.__kwdefaults__) or None,
            "__dict__": self._values(vars(function)),
        }
        cells = [self.of(functions.contents_of(cell)) for cell in closure]
        arguments = [definition], 0, self._scope, module, tuple(map(id, closure))
        return functions.build, arguments, ({}, cells, attributes, None), None, None, functions.fill

    def _partial(self, value: Any) -> tuple[Any, ...]:
        arguments, keywords = tuple(map(self.of, value.args)), self._values(value.keywords)
        return functools.partial, (id,), (self.of(value.func), arguments, keywords, self._values(vars(value)))


def _keeps_count(function: FunctionType) -> bool:
    """Whether it may change its own cells or attributes."""
    code = function.__code__
    is_assigned = not variables_of(code)[1].isdisjoint(code.co_freevars)
    return is_assigned or any(not name.startswith("__") for name in vars(function))


def _own_global(module: str, names: list[str], kind: str) -> Any:
    values = map(vars(look_up(f"{module}:")).get, names)
    if len(found := {id(each): each for each in values if type(each).__qualname__ == kind}) != 1:
        raise TypeError(
            f"a function of module {module.partition('@')[0]} holds its global {' and '.join(names)}, which "
            "only the sender has assigned. Assign it here too, or keep the function out of the module"
        )
    return found.popitem()[1]


def _own_if_alike(name: str, copy: Any, may_be_old: bool = False) -> Any:
    """With `may_be_old`, a difference may come from an edit to the module, and not from the program."""
    own = None
    with contextlib.suppress(AttributeError):
        own = look_up(name)
    if _are_alike(own, copy):
        return own
    if may_be_old and description(own) != description(copy):
        raise made_otherwise(name)
    return copy


def _are_alike(own: Any, copy: Any) -> bool:
    pairs, alike = [(own, copy)], set()
    for one, other in pairs:
        if (id(one), id(other)) in alike or are_same(one, other):
            continue
        alike.add((id(one), id(other)))
        if not _is_same_code(one, other) or (parts := parts_of(one)).keys() != parts_of(other).keys():
            return False
        pairs += [(parts[key], each) for key, each in parts_of(other).items()]
    return True


def _is_same_code(one: Any, other: Any) -> bool:
    if type(one) is type(other) is FunctionType:
        return bool(one.__code__ == other.__code__) and one.__globals__ is other.__globals__
    return type(one) is type(other) is functools.partial


def _own_if_wrapped_alike(name: str, route: Route, copy: Any) -> Any:
    """What the wrappers hold does not count, since a decorator may read the rank as it is imported."""
    inner = own = look_up(name)
    for label, key in route:
        inner = parts_of(inner).get(key) if label_of(inner) == label else None
    if getattr(inner, "__qualname__", None) == (path := name.partition(":")[2]):
        return own
    if copy is None:
        raise TypeError(
            f"{path} has other wrappers in this process's module than in the sender's, and they hold state. "
            "Wrap it in both, or leave the module's own in its place"
        )
    return copy
