"""Acts on a module that the user may import, without importing it."""

from __future__ import annotations

import functools
import importlib.util
import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


def when_imported(action: Callable[[Any], None], name: str) -> None:
    """Calls `action` with a module, once that exists."""
    if name in sys.modules:
        action(sys.modules[name])
    else:
        sys.meta_path.insert(0, _ImportHook(action, name))


def before_each_module(action: Callable[[ModuleSpec, bool], None]) -> None:
    """Calls `action` as any module is about to be made. It is told whether that is loaded by its path."""
    make, machinery = importlib.util.module_from_spec, vars(sys.modules["importlib._bootstrap"])

    @functools.wraps(make)
    def module_from_spec(spec: ModuleSpec) -> ModuleType:
        action(spec, sys._getframe(1).f_globals is not machinery)
        return make(spec)

    machinery["module_from_spec"] = importlib.util.module_from_spec = module_from_spec


class _ImportHook:
    """Lets the usual finders find the module, and runs an action right after its code."""

    def __init__(self, action: Callable[[Any], None], name: str) -> None:
        self._action, self._name, self._finding = action, name, False

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != self._name or self._finding:
            return None
        self._finding = True
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._finding = False
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def exec_module(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name:  # Some loaders serve many modules.
                    self._action(module)

            spec.loader.exec_module = exec_module  # type: ignore[method-assign]
        return spec
