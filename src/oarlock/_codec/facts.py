"""Lists all that the pickle of a call's code and variables depends on, for repeats.py to check at each use.

Only what can be checked completely is kept. Any other call is pickled whole, each time. A start holds no
container of the program's, and no class that `Definitions` would let go, since either may come to hold a ref.
"""

from __future__ import annotations

import copyreg
import enum
import itertools
import logging
import re
import sys
from abc import ABCMeta
from pathlib import PosixPath
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np

from oarlock._codec import cells, compiled, methods, sent_modules
from oarlock._codec.call_pickler import CallPickler
from oarlock._codec.classes import registry
from oarlock._codec.constants import PICKLE_HOOKS, is_only_a_dict
from oarlock._codec.definitions import Definitions, SentClass, SentFunction
from oarlock._codec.marks import Marker
from oarlock._codec.names import BY_VALUE_MODULES, known_names, name_of
from oarlock._codec.pickler import Handle, is_left_to_pickle
from oarlock._compat.classes import is_heap_type, own_dict
from oarlock._compat.enums import enum_members
from oarlock._native import is_plain, is_unchanged, make_guard

_MOST_NAMED, _MOST_VALUES, MOST_BYTES = 16, 1024, 8 << 10
_CONTAINERS = (dict, list, tuple)
_IMMUTABLE = (complex, range, re.Pattern, PosixPath)
_IMMUTABLE_IN_TORCH = (("torch", "dtype"), ("torch", "device"))
MISSING = object()


class Unfit(Exception):
    """The call has something that a start cannot check."""


def require(condition: object) -> None:
    if not condition:
        raise Unfit


def _is_container(value: Any) -> bool:
    return any(type(value) is each for each in _CONTAINERS)


def _is_immutable(value: Any) -> bool:
    if issubclass(kind := type(value), np.dtype):
        return bool(value.isbuiltin == 1)
    return kind in _IMMUTABLE or (kind.__module__, kind.__name__) in _IMMUTABLE_IN_TORCH


def _items(container: Any) -> list[Any]:
    return [*itertools.chain(*container.copy().items())] if type(container) is dict else [*container]


def named_in(arguments: Any) -> list[Any]:
    """The classes and functions."""
    named, remaining = {}, [arguments]
    for value in itertools.islice(remaining, _MOST_VALUES):
        parts = []
        if _is_container(value):
            require(len(value) <= MOST_BYTES)
            parts = _items(value)
        elif issubclass(kind := type(value), type | FunctionType | BuiltinFunctionType):
            named[id(value)] = value
        elif issubclass(kind, enum.Enum):
            parts = [kind]
        elif not issubclass(kind, Handle):
            require(is_only_a_dict(kind))
            parts = [kind, vars(value)]
        remaining += itertools.filterfalse(is_plain, parts)
        require(len(remaining) <= _MOST_VALUES and len(named) <= _MOST_NAMED)
    return list(named.values())


class Facts:
    """Collects all that a pickle depends on, and copies the variables in it."""

    def __init__(self, sent: Definitions) -> None:
        self._sent, self._compared = sent, 0
        registries = BY_VALUE_MODULES, (copyreg.dispatch_table,), sent_modules.sent
        self.guards: list[Any] = [make_guard((*registries, (sys.modules, "torch")), None), None]
        self.facts: list[Any] = [Marker, "found_assigned", Marker.found_assigned]
        self._note(vars(registry), "holdings")
        self._note(vars(compiled), "_is_torch_named")
        require(not BY_VALUE_MODULES)
        self.captures: dict[Any, Any] = {}
        """As `CallPickler` has them."""
        self.copies: dict[int, tuple[Any, Any, int, Any]] = {}
        """By a container's id: what `_copy` returned, its count of values, and itself."""
        self.states: dict[int, dict[str, Any]] = {}
        """By an ordinary object's id, the copy of its `__dict__`. The object counts as its own copy."""
        self.held: dict[int, Any] = {}
        """By id, the objects that arguments may share with the start."""
        self.dict_classes: list[type] = []
        self.members: list[tuple[str, Any]] = []

    def _note(self, table: dict[Any, Any], key: object) -> Any:
        self.facts += table, key, (value := table.get(key, MISSING))
        return value

    def add_all(self, pickler: CallPickler, called: FunctionType, named: list[Any]) -> list[Any] | None:
        """Returns the guard of `called`, if nothing else leads to it. Its cells are then left out."""
        pins = [each for each in pickler.pins if type(each) is SentFunction]
        by_value = dict(zip(pickler.functions, pins, strict=True))
        self._by_value = {*map(id, by_value), *(id(sent.cls) for sent in pickler.classes)}
        for sent in dict.fromkeys(pickler.classes):
            self._add_class(sent)
        for sent in dict.fromkeys(pickler.classes):
            self._add_variables(sent)
        values = {each: self._globals(each.__globals__, pin.globals) for each, pin in by_value.items()}
        for each in named:
            self._copy(each)
        is_fixed = (
            called not in by_value
            or id(called) in self.held
            or by_value[called].may_be_method
            or any((called.__defaults__, called.__kwdefaults__, called.__dict__))
        )
        if is_fixed:
            self._copy(called)
        guards: dict[FunctionType, list[Any]] = {}
        for function, pin in by_value.items():
            # Only then has its definition been issued.
            key = id(function.__code__), id(function.__globals__), function.__qualname__
            require(self._sent.functions.get(key) is pin and function.__module__ == "__main__")
            require(is_unchanged(guard := guards.setdefault(function, pin.guard), function))
            defaults = self._add_function(function, guard) if is_fixed or function is not called else None
            captured: Any = values[function], [], defaults and {"__defaults__": defaults}, pin.classes
            self.captures[id(function)] = function, pin.imports, captured if any(captured) else None
        return None if is_fixed else guards[called]

    def _add_function(self, function: FunctionType, guard: list[Any]) -> Any:
        """Returns its defaults."""
        owner, defaults = self._note(methods.owner_entries, id(function)), function.__defaults__
        require(
            not function.__closure__ and (owner is MISSING or not owner[1]) and methods.is_literal(defaults)
        )
        self.guards += guard, function
        self.facts += function, "__defaults__", self._copy(defaults)[1], function, "__kwdefaults__", None
        self.facts += function, "__dict__", [id(vars(function)), dict]
        return defaults

    def _add_class(self, sent: SentClass) -> None:
        cls = sent.cls
        require(self._note(self._sent.kept, id(cls)) is sent and cls.__module__ == "__main__")
        require(type(cls) in (type, ABCMeta, enum.EnumType))
        require(not (sent.with_data or sent.constants))
        self.guards += sent.guard, None
        self.held[id(cls)] = cls
        if sent.is_only_a_dict and cls not in copyreg.dispatch_table:
            self.dict_classes.append(cls)
        elif type(cls) is enum.EnumType:
            self.guards += make_guard(((members := enum_members(cls),),), None), None
            self.members += [(name, each) for name, each in members.items() if each._name_ == name]
            self.held |= {id(each): each for _, each in self.members}

    def _add_variables(self, sent: SentClass) -> None:
        if not (variables := sent.variables).namespaces:
            return
        guard, plan = self._note(vars(variables), "plan")
        self.guards += guard, None
        by_namespace, by_slot = [(others, self._globals(space, names)) for others, space, names in plan], []
        for uid, method, slot in variables.slots:
            require(isinstance(slot, str))
            copy, expected = self._copy(cells.read(method, slot))
            self.facts += method, slot, expected
            by_slot.append((uid, slot, copy))
        self.captures[sent.version] = (by_namespace, by_slot, None) if by_namespace or by_slot else None

    def _globals(self, namespace: dict[str, Any], names: list[str]) -> dict[str, Any]:
        require(type(namespace) is dict)
        values = {}
        for name in names:
            expected = namespace.get(name, MISSING)
            if expected is not MISSING:
                values[name], expected = self._copy(expected)
            self.facts += namespace, name, expected
        return values

    def _copy(self, value: Any) -> tuple[Any, Any]:
        """Its copy, and what stands for it among the facts. One reading makes both, whatever threads do."""
        known, before = self.copies.get(key := id(value)), self._compared
        self._compared += known[2] if known else 1
        require(self._compared < _MOST_VALUES)
        if known:
            return known[:2]
        if _is_container(value):
            require(len(value) < _MOST_VALUES)
            parts = [self._copy(each) for each in _items(value)]
            copies, expected, kind = [each[0] for each in parts], [each[1] for each in parts], type(value)
            if kind is not tuple or list in map(type, expected):
                copy = kind(zip(copies[::2], copies[1::2], strict=True) if kind is dict else copies)
                self.copies[key] = copy, [key, kind, *expected], self._compared - before, value
                return self.copies[key][:2]
        elif is_plain(value) or key in self.held or key in self._by_value or _is_immutable(value):
            pass
        elif type(value) in (logging.Logger, logging.RootLogger):
            self.facts += value, "name", value.name
        elif callable(value):
            self._add_named(value)
        else:
            self._copy(kind := type(value))
            require(kind in self.dict_classes and type(state := vars(value)) is dict)
            self.states[key], of_state = self._copy(state)
            self.copies[key] = value, [key, kind, of_state], self._compared - before, value
            return self.copies[key][:2]
        self.held[key] = value
        return value, value

    def _add_named(self, value: Any) -> None:
        """A method of one of the classes, or a function or class that workers import."""
        require(type(value) in (FunctionType, BuiltinFunctionType, type, ABCMeta))
        if type(value) is FunctionType or (isinstance(value, type) and is_heap_type(value)):
            self.facts += value, "__module__", value.__module__, value, "__qualname__", value.__qualname__
        if type(value) is FunctionType and value.__module__ == "__main__":
            self._note(methods.owner_entries, id(value))
            return require((owner := methods.known_owner(value)) and id(owner[0]) in self._by_value)
        require(name_of(value))
        module, path = self._note(known_names, id(value))[1]
        require(type(found := self._note(sys.modules, module)) is ModuleType)
        found = self._note(vars(found), path[0])
        for name in path[1:]:
            require(type(found) in (type, ABCMeta))
            found = self._note(own_dict(found), name)
        require(found is value)
        if isinstance(value, type) and value.__dictoffset__ and all(map(is_heap_type, value.__mro__[:-1])):
            # Not a guard, which would keep the classes' old data alive.
            self.facts += value, "__mro__", (order := value.__mro__)
            for each, name in itertools.product(order[:-1], (*PICKLE_HOOKS, "__call__")):
                self._note(own_dict(each), name)
            if is_only_a_dict(value) and is_left_to_pickle(value):
                self.dict_classes.append(value)
