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
from oarlock._compat.bytecode import fixed_keys, has_branches, keys_added_to, may_take_out

_Path = tuple[Any, ...]


@dataclass
class Hooks:
    """What a library runs as a class is made."""

    functions: list[FunctionType]

    def stages(self, differences: dict[_Path, Differences]) -> dict[_Path, set[Place]]:
        """For each registry, the tables to leave as they are. Empty unless the class is at another stage."""
        is_listed = any(each.is_listed for each in differences.values())
        if not is_listed or not any(each.only_here or each.only_there for each in differences.values()):
            return {}
        keys = {key for each in self.functions for key in fixed_keys(each)}
        here, names = {}, set()
        for path, each in differences.items():
            # A key that the class chose is only wrong here if the sender has it under another.
            here[path] = {one for one in each.only_here if keys.issuperset(one) or not each.only_there}
            if here[path] or any(map(keys.issuperset, each.only_there)):
                names.add(path[-1])
        if any(here.values()) and self._may_have_moved_on(names):
            return here
        later = {path: self._filled_later(path[-1], each.only_there) for path, each in differences.items()}
        return {path: places for path, places in later.items() if places}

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
