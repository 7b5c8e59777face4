"""Finds where a module keeps a function that does not say so: a lambda, a factory's, or a decorator's.

Only a place that importing the module fills will do. What the program has put in it since, workers lack.
"""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Iterator
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from oarlock._compat.bytecode import results_assigned
from oarlock._native import is_plain

_MAX_WRAPPERS = 16


def possible_names(value: Any) -> Iterator[str]:
    if type(value) in (FunctionType, functools.partial):
        # Importing or reloading a module puts it last. Another thread's import cannot part these two steps.
        last = next(chain.from_iterable(map(reversed, [sys.modules.values()])))
        for owner, name in _places(
            len(sys.modules), last if type(last) is ModuleType else None, _version(last)
        ).get(id(value), ()):
            module = sys.modules.get(owner)
            if (
                module
                and _holds_only_state_of(module, value)
                and name in _made_at_import(module, _version(module))
            ):
                yield f"{owner}:{name}"
    # A decorator's result takes the name of what it wraps.
    wrappers = [value]
    for wrapper in wrappers:
        for inner in _held_by(wrapper):
            if type(inner) in (FunctionType, type) and "<" not in inner.__qualname__:
                yield f"{inner.__module__}:{inner.__qualname__}"
            elif callable(inner) and len(wrappers) < _MAX_WRAPPERS:
                wrappers.append(inner)


def _holds_only_state_of(module: ModuleType, value: Any) -> bool:
    """One that holds a setting may be the program's replacement, as in `config.clip = partial(clip, 1)`."""
    if type(value) is FunctionType:
        held = [*_held_by(value), *(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
    elif not (held := [*value.args, *value.keywords.values()]):
        return False
    state = {id(each) for each in vars(module).copy().values() if not (is_plain(each) or callable(each))}
    return state.issuperset(map(id, held))


def _version(module: Any) -> object:
    return id(vars(module).get("__spec__")) if type(module) is ModuleType else None


@functools.lru_cache(1)
def _places(*_imports: object) -> dict[int, list[tuple[str, str]]]:
    """By id, the globals that hold a partial, or a function that has no name of its own."""
    places: dict[int, list[tuple[str, str]]] = {}
    for owner, module in sys.modules.copy().items():
        for name, value in vars(module).copy().items() if type(module) is ModuleType else ():
            if (type(value) is FunctionType and value.__qualname__ != name) or type(
                value
            ) is functools.partial:
                places.setdefault(id(value), []).append((owner, name))
    return places


def _held_by(wrapper: Any) -> list[Any]:
    if type(wrapper) is not FunctionType:
        return [] if isinstance(wrapper, type) else list(getattr(wrapper, "__dict__", {}).values())
    held = []
    for cell in wrapper.__closure__ or ():
        with contextlib.suppress(ValueError):
            held.append(cell.cell_contents)
    return held


@functools.lru_cache(1024)
def _made_at_import(module: ModuleType, _version: object) -> list[str]:
    try:
        return results_assigned(module.__loader__.get_code(module.__name__))  # type: ignore[union-attr]
    except Exception:  # It has no code, or its file has gone.
        return []
