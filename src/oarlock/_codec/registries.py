"""Has a library's registries list a script's class under the same keys as where it was defined.

The library's `__init_subclass__` or metaclass runs again on the receiver, but without the class's methods and
keywords. So it may take a parent's key, or a default, for the class's own.
"""

from __future__ import annotations

import contextlib
import sys
from collections import ChainMap
from collections.abc import Callable, Mapping
from types import FunctionType, MethodType, ModuleType
from typing import Any

from oarlock._codec.attributes import state_of
from oarlock._codec.functions import contents_of, library_of
from oarlock._codec.listings import Attributes, Correction, Listing, is_table, listings_of
from oarlock._codec.names import name_of
from oarlock._codec.stages import Hooks
from oarlock._compat.bytecode import nested_code
from oarlock._native import is_plain

_Path = tuple[Any, ...]
Keys = dict[_Path, list[Listing]]
"""By the way to each registry, where it has the class."""
_MAX_STEPS = 8


def hooks_for(metaclass: type, bases: tuple[type, ...]) -> list[tuple[type, str]]:
    """What libraries other than the standard one run as such a class is made."""
    places = [(each, "__init_subclass__") for base in bases for each in base.__mro__]
    places += [(each, name) for each in metaclass.__mro__ for name in ("__new__", "__init__")]
    return [(cls, name) for cls, name in places if name in vars(cls) and _is_a_librarys(cls, cls.__module__)]


def _is_a_librarys(value: Any, module: object) -> bool:
    return str(module).partition(".")[0] not in sys.stdlib_module_names and bool(name_of(value))


def _captured(function: FunctionType) -> dict[str, Any]:
    code, defaults = function.__code__, function.__defaults__ or ()
    cells = zip(code.co_freevars, map(contents_of, function.__closure__ or ()), strict=True)
    parameters = zip(code.co_varnames[: code.co_argcount][::-1], defaults[::-1], strict=False)
    return dict([*cells, *parameters]) | (function.__kwdefaults__ or {})


def _entries_of(value: Any) -> Mapping[Any, Any]:
    if type(value) is FunctionType:
        return {} if library_of(value) else ChainMap(_captured(value), value.__globals__)
    if type(value) in (classmethod, staticmethod, MethodType):
        return {"__func__": value.__func__, "__self__": getattr(value, "__self__", None)}
    if issubclass(type(value), type):
        libraries = [each for each in value.__mro__[::-1] if _is_a_librarys(each, each.__module__)]
        return {name: entry for each in libraries for name, entry in vars(each).copy().items()}
    own, slots = state_of(value) or ({}, {})  # A lazy module must not load.
    if issubclass(type(value), ModuleType):
        return own if _is_a_librarys(value, own.get("__name__")) else {}
    return {**_entries_of(type(value)), **own, **{name: each for (_, name), each in slots.items()}}


def _attributes_of(holder: Any, fixed: set[str]) -> Attributes | None:
    if type(holder) is FunctionType:
        return None if library_of(holder) else Attributes(None, holder.__globals__, fixed)
    if issubclass(type(holder), type):
        return Attributes(holder, vars(holder), fixed) if _is_a_librarys(holder, holder.__module__) else None
    with contextlib.suppress(AttributeError):
        own = object.__getattribute__(holder, "__dict__")
        if not issubclass(type(holder), ModuleType) or _is_a_librarys(holder, own.get("__name__")):
            return Attributes(holder, own, fixed)
    return None


def _registries(metaclass: type, bases: tuple[type, ...], functions: list[FunctionType]) -> dict[_Path, Any]:
    """The tables that the hooks can reach through the names in their code, and in the code that they call.

    It adds that code to `functions`.
    """
    hooks, found = hooks_for(metaclass, bases), dict[_Path, Any]()
    holders: list[tuple[_Path, Any]] = [((name_of(cls), name), vars(cls)[name]) for cls, name in hooks]
    ancestors = [each for cls in (metaclass, *bases) for each in cls.__mro__] if hooks else []
    holders += [((name,), cls) for cls in ancestors if (name := name_of(cls))]
    names = {"__func__", "__self__"}
    seen = {id(holder) for _, holder in holders}
    read: set[_Path] = set()
    for _ in range(_MAX_STEPS):
        for path, holder in holders[:]:
            if type(holder) is FunctionType and path in read:
                continue
            read.add(path)
            own = _names_in(holder) if type(holder) is FunctionType else None
            names |= own or set()
            own = None if own is None else own | _captured(holder).keys()
            entries = _entries_of(holder)
            for name, each in [(name, entries.get(name)) for name in sorted(own or names) if name in entries]:
                if is_table(each):
                    found[*path, name] = each
                elif id(each) not in seen and not is_plain(each):
                    seen.add(id(each))
                    holders.append(((*path, name), each))
    functions += [holder for _, holder in holders if type(holder) is FunctionType]
    fixed = {name for each in functions for code in nested_code(each.__code__) for name in code.co_names}
    namespaces: dict[int, tuple[_Path, Attributes]] = {}
    for path, holder in holders:
        if attributes := _attributes_of(holder, fixed):
            key = id(holder.__globals__ if type(holder) is FunctionType else holder)
            namespaces.setdefault(key, ((*path, None), attributes))
    return found | dict(namespaces.values())


def _names_in(function: FunctionType) -> set[str]:
    """Also those that it may pass to `getattr`."""
    codes = list(nested_code(function.__code__))
    texts = {each for code in codes for each in code.co_consts if type(each) is str and each.isidentifier()}
    return texts | {name for code in codes for name in code.co_names}


def keys_of(cls: type) -> Keys:
    tables = _registries(type(cls), cls.__bases__, [])
    return {path: listings_of(cls, table) for path, table in tables.items()}


def make_registered(make: Callable[[], type], metaclass: type, bases: tuple[type, ...], keys: Keys) -> type:
    """Makes the class, and then corrects what the hooks have entered."""
    tables = _registries(metaclass, bases, functions := list[FunctionType]()).items()
    corrections = {path: Correction(table, keys[path]) for path, table in tables if path in keys}
    cls = make()
    stages = Hooks(functions).stages({path: each.differences(cls) for path, each in corrections.items()})
    for path, each in corrections.items():
        each.apply(cls, stages.get(path))
    return cls
