"""Tells a library's stages of work from its registries.

Each process takes a class out of a stage, such as a list of those to set up, when it has done that work. So
two processes may rightly differ there.
"""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Collection, Iterator
from types import FunctionType, ModuleType
from typing import Any

from oarlock._compat.bytecode import fixed_keys, has_branches, may_take_out


class Hooks:
    """The functions that a library may run as a class is made."""

    def __init__(self, functions: list[FunctionType]) -> None:
        self._functions = functions

    @functools.cached_property
    def _keys(self) -> set[str]:
        return {key for each in self._functions for key in fixed_keys(each)}

    def spell_out(self, keys: tuple[Any, ...]) -> bool:
        """Whether their code has these as subscripts, so that no class has chosen them."""
        return all(type(key) is str and key in self._keys for key in keys)

    def may_have_moved_on(self, names: Collection[str]) -> bool:
        """Whether a class that the table of these names lacks may have been in it.

        It has been if the hooks have no choice.
        """
        if not any(has_branches(each.__code__) for each in self._functions):
            return True
        packages = {str(each.__globals__.get("__name__")).partition(".")[0] for each in self._functions}
        modules = [each for name, each in sys.modules.copy().items() if name.partition(".")[0] in packages]
        functions = {*self._functions, *_functions_in(modules)}
        return any(may_take_out(each.__code__, name) for each in functions for name in names)


def _functions_in(modules: list[Any]) -> Iterator[FunctionType]:
    """With those in their classes and under decorators. It runs none of their code."""
    remaining = [each for module in modules if issubclass(type(module), ModuleType) for each in _own(module)]
    seen = set()
    for each in remaining:
        if id(each) not in seen and not issubclass(type(each), ModuleType):
            seen.add(id(each))
            if type(each) is FunctionType:
                yield each
            if type(each) is property:
                remaining.append(each.fget)
            elif type(each) in (classmethod, staticmethod):
                remaining.append(each.__func__)
            elif callable(each):
                remaining += _own(each)


def _own(value: Any) -> list[Any]:
    with contextlib.suppress(AttributeError):
        kind: Any = type if issubclass(type(value), type) else object
        return list(kind.__getattribute__(value, "__dict__").values())
    return []
