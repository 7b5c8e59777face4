"""Tells a library's stages of work from its registries.

Each process takes a class out of a stage, such as a list of those to set up, when it has done that work. So
two processes may rightly differ there.
"""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any

from oarlock._codec.functions import contents_of
from oarlock._codec.listings import Differences, Place
from oarlock._compat.bytecode import (
    calls_a_local,
    fixed_keys,
    has_branches,
    keys_added_to,
    may_take_out,
    reads_keywords,
)

_Path = tuple[Any, ...]
_REFLECTION = frozenset(
    {"vars", "dir", "getattr", "hasattr", "issubclass", "__dict__", "__annotations__", "__abstractmethods__"}
    | {"inspect", "isabstract", "getmembers", "signature", "get_annotations", "get_type_hints", "fields"}
)
"""Code with one of these may read attributes that it does not name."""


@dataclass
class Hooks:
    """What a library runs as a class is made."""

    entries: list[Any]
    """Those that Python calls."""
    functions: list[FunctionType]
    """All that they can reach."""
    names: set[str]
    """Those in that code."""
    omitted: tuple[str, ...]
    """The attributes that the class lacks meanwhile."""

    def stages(self, differences: dict[_Path, Differences]) -> dict[_Path, set[Place]]:
        """For each registry, the tables to leave as they are. Empty unless the class is at another stage."""
        is_listed = any(each.is_listed for each in differences.values())
        if not is_listed or not any(
            each.only_here or each.only_there or each.revalued for each in differences.values()
        ):
            return {}
        if self._miss_nothing():
            return {path: each.only_here | each.revalued for path, each in differences.items()}
        keys = {key for each in self.functions for key in fixed_keys(each)}
        here, names = {}, set()
        for path, each in differences.items():
            here[path] = set(filter(keys.issuperset, each.only_here))
            if here[path] or any(map(keys.issuperset, each.only_there)):
                names.add(path[-1])
        if any(here.values()) and self._may_have_moved_on(names):
            return here
        later = {path: self._filled_later(path[-1], each.only_there) for path, each in differences.items()}
        return {path: places for path, places in later.items() if places}

    def _miss_nothing(self) -> bool:
        """Whether they see all that they saw on the sender, so that any difference there came later."""
        if any(calls_a_local(each.__code__) for each in self.functions):
            return False
        called = [each.__func__ if type(each) is classmethod else None for each in self.entries]
        return self.names.isdisjoint([*self.omitted, *_REFLECTION]) and all(
            type(each) is FunctionType and not reads_keywords(each.__code__) for each in called
        )

    def _may_have_moved_on(self, names: Collection[str]) -> bool:
        """Whether a class that the table of these names lacks may have been in it.

        It has been if the hooks have no choice.
        """
        if not any(has_branches(each.__code__) for each in self.functions):
            return True
        return any(may_take_out(each.__code__, name) for each in self._library for name in names)

    def _filled_later(self, name: str, places: set[Place]) -> set[Place]:
        """Those that code outside the hooks adds to, as with `state["ready"].add(cls)`."""
        others = self._library.difference(self.functions) if any(places) else ()
        keys = {key for each in others for key in keys_added_to(each.__code__, name)}
        return {each for each in places if each and each[-1] in keys}

    @functools.cached_property
    def _library(self) -> set[FunctionType]:
        """The functions of the hooks' packages."""
        packages = {str(each.__globals__.get("__name__")).partition(".")[0] for each in self.functions}
        modules = [each for name, each in sys.modules.copy().items() if name.partition(".")[0] in packages]
        return {*self.functions, *_functions_in(modules)}


def _functions_in(modules: list[Any]) -> Iterator[FunctionType]:
    """With those in their classes and under decorators. It runs none of their code."""
    remaining = [each for module in modules if issubclass(type(module), ModuleType) for each in _own(module)]
    seen = set()
    for each in remaining:
        if id(each) not in seen and not issubclass(type(each), ModuleType):
            seen.add(id(each))
            if type(each) is FunctionType:
                yield each
                remaining += map(contents_of, each.__closure__ or ())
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
