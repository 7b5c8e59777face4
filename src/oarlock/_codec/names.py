"""Objects that travel as a name, which the receiver looks up each time.

A name is `module:qualified.name`. An object has one only while that name gives this very object here, and
its module is one that a worker can import: not the script, and not one registered to travel by value.
"""

from __future__ import annotations

import functools
import importlib
import sys
import types
from collections.abc import Iterator
from typing import Any

from oarlock._codec.module_files import exact_name, import_exactly, outermost_first
from oarlock._codec.sent_modules import is_within
from oarlock._compat.pickling import SINGLETONS, modules_sent_by_value
from oarlock._native import find_at

BY_VALUE_MODULES = modules_sent_by_value()
_SCRIPTS = frozenset({"__main__", "__mp_main__"})
_METHODS = (types.MethodType, types.BuiltinMethodType)
_MAX_CACHED = 4096
_TYPE_NAMES = {id(kind): f"types:{name}" for name, kind in vars(types).items() if type(kind) is type}

_Path = tuple[str, ...]
_Place = tuple[str, _Path]
"""A module's name, and the attributes that lead from it to an object."""
known_names: dict[int, tuple[bytes, _Place, str]] = {}
"""By an object's id, its last head, place and name. Each use checks them, so a reused id does no harm."""
known_places: dict[str, _Place] = {}


def head_of(name: str | int) -> bytes:
    """How a POSITIONAL payload begins, for a name or a definition's number."""
    return b"#%d\0" % name if isinstance(name, int) else name.encode() + b"\0"


def is_importable(module: str) -> bool:
    if module in _SCRIPTS or module not in sys.modules:
        return False
    return not (BY_VALUE_MODULES and is_sent_by_value(module))


def is_sent_by_value(module: str) -> bool:
    return module not in _SCRIPTS and is_within(module, BY_VALUE_MODULES)


def _place(name: str) -> _Place:
    module, _, path = name.partition(":")
    return sys.intern(module.partition("@")[0]), tuple(map(sys.intern, path.split("."))) if path else ()


def _candidates(value: Any) -> Iterator[str]:
    if isinstance(value, types.ModuleType):
        yield f"{value.__name__}:"
        return
    module, path = getattr(value, "__module__", None), getattr(value, "__qualname__", None)
    if type(module) is str and type(path) is str:
        yield f"{module}:{path}"
    if id(value) in _TYPE_NAMES:
        yield _TYPE_NAMES[id(value)]
    elif isinstance(value, _METHODS):
        # Such as random.gauss, a method of a hidden object whose state must not be copied.
        for package in reversed([*outermost_first(type(value.__self__).__module__)]):
            yield f"{package}:{getattr(value, '__name__', '?')}"
    else:
        yield from SINGLETONS.get((type(value).__module__, type(value).__name__), ())


def name_of(value: Any) -> str | None:
    if (known := known_names.get(id(value))) and not BY_VALUE_MODULES and find_at(known[1]) is value:
        return known[2]
    if (type(value) is types.FunctionType or type(value) is type) and (
        getattr(value, "__module__", "") == "__main__" or (type(value) is type and "<" in value.__qualname__)
    ):
        return None
    try:
        for name in _candidates(value):
            if "<" not in name and is_importable((place := _place(name))[0]) and find_at(place) is value:
                exact = exact_name(place[0]) + name[len(place[0]) :]
                if len(known_names) >= _MAX_CACHED:
                    known_names.clear()
                known_names[id(value)] = head_of(exact), place, exact
                return exact
    except Exception:  # A proxy's `__getattr__` may raise anything.
        pass
    return None


def load_module(name: str) -> types.ModuleType:
    """Has a frame here, which tells a failed import from an error of the command."""
    return import_exactly(name) if "@" in name else importlib.import_module(name)


def look_up(name: str) -> Any:
    """What the name means in this process now. Imports its module if need be."""
    if (place := known_places.get(name)) and (found := find_at(place)) is not None:
        return found
    if len(known_places) >= _MAX_CACHED:
        known_places.clear()
    place = _place(name)
    imported = load_module(name.partition(":")[0])
    known_places[name] = place  # Only now, or another stream could use a module that is half imported.
    return functools.reduce(getattr, place[1], imported)
