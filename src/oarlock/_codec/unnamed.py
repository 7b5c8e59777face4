"""Finds where a module keeps a function that does not say so: a lambda, a factory's, or a decorator's.

Only a place that importing the module fills will do. What the program has put in it since, workers lack.
"""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from oarlock import _compat

_MAX_WRAPPERS = 16


def possible_names(value: Any) -> Iterator[str]:
    if type(value) is FunctionType and (module := sys.modules.get(value.__module__)):
        own = vars(module)
        yield from (
            f"{value.__module__}:{name}" for name in _made_at_import(module) if own.get(name) is value
        )
    # A decorator's result takes the name of what it wraps.
    wrappers = [value]
    for wrapper in wrappers:
        for inner in _held_by(wrapper):
            if type(inner) in (FunctionType, type) and "<" not in inner.__qualname__:
                yield f"{inner.__module__}:{inner.__qualname__}"
            elif callable(inner) and len(wrappers) < _MAX_WRAPPERS:
                wrappers.append(inner)


def _held_by(wrapper: Any) -> list[Any]:
    if type(wrapper) is not FunctionType:
        return [] if isinstance(wrapper, type) else list(getattr(wrapper, "__dict__", {}).values())
    held = []
    for cell in wrapper.__closure__ or ():
        with contextlib.suppress(ValueError):
            held.append(cell.cell_contents)
    return held


@functools.lru_cache(1024)
def _made_at_import(module: ModuleType) -> list[str]:
    try:
        return _compat.results_assigned(module.__loader__.get_code(module.__name__))  # type: ignore[union-attr]
    except Exception:  # It has no code, or its file has gone.
        return []
