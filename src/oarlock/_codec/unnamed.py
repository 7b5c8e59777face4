"""Finds where a module keeps a function that does not say so: a lambda, a factory's, or a decorator's.

Only a place that importing the module fills will do. The program may have put another function in it since,
which nothing here can tell, so such a place is never a name by itself.
"""

from __future__ import annotations

import functools
import sys
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from oarlock._codec.functions import contents_of
from oarlock._codec.names import is_importable, name_of
from oarlock._compat.bytecode import results_assigned
from oarlock._native import find_at

_MAX_WRAPPERS = 16
Key = tuple[str, Any]
"""Where a wrapper holds something: the attribute, and the index or name in that."""
Route = list[tuple[str, Key]]
"""Leads from a decorator's result to what it wraps, through wrappers of these labels."""


def parts_of(wrapper: Any) -> dict[Key, Any]:
    groups: dict[str, Any] = {"__dict__": getattr(wrapper, "__dict__", {}).items()}
    if type(wrapper) is FunctionType:
        groups["__closure__"] = enumerate(map(contents_of, wrapper.__closure__ or ()))
        groups["__defaults__"] = enumerate(wrapper.__defaults__ or ())
        groups["__kwdefaults__"] = (wrapper.__kwdefaults__ or {}).items()
    elif type(wrapper) is functools.partial:
        groups |= {"args": enumerate((wrapper.func, *wrapper.args)), "keywords": wrapper.keywords.items()}
    return {(group, key): each for group, items in groups.items() for key, each in list(items)}


def label_of(wrapper: Any) -> str:
    return wrapper.__code__.co_qualname if type(wrapper) is FunctionType else type(wrapper).__qualname__


def decorated_place(value: Any) -> tuple[str, Route] | None:
    """A decorator's result takes the name of what it wraps."""
    wrappers: list[tuple[Any, Route]] = [(value, [])]
    for wrapper, before in wrappers:
        for key, inner in parts_of(wrapper).items():
            if not callable(inner):
                continue
            route = [*before, (label_of(wrapper), key)]
            is_defined = isinstance(inner, FunctionType | type) and "<" not in inner.__qualname__
            if is_defined and (name := _name_at(inner.__module__, inner.__qualname__, value)):
                return name, route
            if not isinstance(inner, type) and len(wrappers) < _MAX_WRAPPERS:
                wrappers.append((inner, route))
    return None


def assigned_place(value: Any) -> str | None:
    """For a function or a partial that a module's code may have assigned to a global."""
    # Importing or reloading a module puts it last. Another thread's import cannot part these two steps.
    last = next(chain.from_iterable(map(reversed, [sys.modules.values()])))
    known = _places(len(sys.modules), last if type(last) is ModuleType else None, _version(last))
    places = known.get(id(value), [])
    if type(value) is FunctionType and (home := sys.modules.get(value.__module__)):
        names, own = _made_at_import(home, _version(home)), value.__globals__
        places = places + [(value.__module__, name) for name in names if own.get(name) is value]
    return next(filter(None, (_name_at(owner, name, value) for owner, name in places)), None)


def _name_at(owner: str, path: str, value: Any) -> str | None:
    if is_importable(owner) and find_at((owner, (*path.split("."),))) is value:
        module = sys.modules[owner]
        if path in _made_at_import(module, _version(module)) and (name := name_of(module)):
            return name + path
    return None


def _version(module: Any) -> object:
    return id(vars(module).get("__spec__")) if type(module) is ModuleType else None


@functools.lru_cache(1)
def _places(*_imports: object) -> dict[int, list[tuple[str, str]]]:
    """By id, the globals that hold a partial, or a function that has no name of its own."""
    places: dict[int, list[tuple[str, str]]] = {}
    for owner, module in sys.modules.copy().items():
        for name, value in vars(module).copy().items() if type(module) is ModuleType else ():
            kind = type(value)
            if kind is functools.partial or (kind is FunctionType and value.__qualname__ != name):
                places.setdefault(id(value), []).append((owner, name))
    return places


@functools.lru_cache(1024)
def _made_at_import(module: ModuleType, _version: object) -> list[str]:
    try:
        return results_assigned(module.__loader__.get_code(module.__name__))  # type: ignore[union-attr]
    except Exception:  # It has no code, or its file has gone.
        return []
