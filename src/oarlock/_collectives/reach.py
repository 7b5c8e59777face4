"""Tells whether a command that raised could have gone on to a `send` or a `recv`. In doubt, it could.

The search starts from the frames of its traceback, and follows what their code names and their variables
hold. It does not enter the code of libraries that send nothing themselves, but does look into their objects,
which may hold the program's.
"""

from __future__ import annotations

import contextlib
import dis
import gc
import logging
import sys
import traceback
import weakref
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np

_SILENT_PACKAGES = sys.stdlib_module_names | {"ml_dtypes", "numpy", "oarlock", "torch"}
_ESCAPES = frozenset({"__import__", "eval", "exec", "globals", "import_module", "modules"})
"""Names by which code reaches what it does not name."""
_HAND_OVERS = frozenset({"put", "put_nowait", "autograd", "distributed", "ops"})
"""Names by which it gives work to another thread, or to native code that holds functions of the program."""
_ATOMS = frozenset({type(None), bool, int, float, str, bytes, CodeType, logging.Logger, logging.RootLogger})
_RUNTIME_STATE = "oarlock._collectives", "oarlock._health", "oarlock._store"
_MOST_OBJECTS = 2000


class _Reached(Exception):
    pass


def could_have_exchanged(error: BaseException) -> bool:
    """For the error of a command whose function was called."""
    frames = [
        frame
        for frame, _ in traceback.walk_tb(error.__traceback__)
        if not _module_of(frame.f_globals).startswith(("oarlock._codec", "oarlock._worker"))
    ]
    if not frames:
        return isinstance(error, TypeError)  # Arguments that do not fit leave no frame of their function.
    seen: dict[int, Any] = {}
    waiting: list[Any] = frames
    try:
        while waiting and len(seen) + len(waiting) <= _MOST_OBJECTS:
            if id(value := waiting.pop()) not in seen:
                seen[id(value)] = value
                waiting += [each for each in _within(value) if type(each) not in _ATOMS]
    except Exception:  # Also from a program's metaclass, or a thread that is changing these objects.
        return True
    return bool(waiting)


def _within(value: Any) -> Iterable[Any]:
    kind = type(value)
    if kind is FrameType:
        return [*value.f_locals.values(), *_named_by(value.f_code, value.f_globals)]
    if kind is FunctionType:
        held = value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
        return [*held, *_named_by(value.__code__, value.__globals__)]
    if issubclass(kind, ModuleType):
        return () if _is_silent(_module_of(vars(value))) else _without_builtins(vars(value))
    if issubclass(kind, type):
        return () if _is_silent(value.__module__) else [*value.__mro__, *vars(value).values()]
    if kind in weakref.ProxyTypes or (issubclass(kind, np.ndarray) and value.dtype.hasobject):
        raise _Reached  # The collector cannot see into it.
    if issubclass(kind, weakref.ref):
        return [weakref.ref.__call__(value), *gc.get_referents(value)]
    return () if kind.__module__.startswith(_RUNTIME_STATE) else [kind, *gc.get_referents(value)]


def _named_by(code: CodeType, namespace: Mapping[str, Any]) -> Iterator[Any]:
    if _is_silent(_module_of(namespace)):
        if _is_exchange(code.co_name):
            raise _Reached
        return
    for name in code.co_names:
        if _is_exchange(name) or name in _ESCAPES or name in _HAND_OVERS:
            raise _Reached
        with contextlib.suppress(KeyError):
            yield namespace[name]
    if dis.opmap["IMPORT_NAME"] in code.co_code[::2] and not all(
        _is_silent(each.argval) for each in dis.get_instructions(code) if each.opname == "IMPORT_NAME"
    ):
        raise _Reached
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _named_by(constant, namespace)
        elif type(constant) is str and constant in ("send", "recv"):
            raise _Reached


def _is_exchange(name: str) -> bool:
    """A backward pass counts, since nothing can see into its graph."""
    return "send" in name or "recv" in name or "backward" in name


def _is_silent(module: str) -> bool:
    if module.startswith("torch.distributed"):
        raise _Reached
    return module.partition(".")[0] in _SILENT_PACKAGES


def _module_of(namespace: Mapping[str, Any]) -> str:
    return str(namespace.get("__name__"))


def _without_builtins(namespace: Mapping[str, Any]) -> list[Any]:
    return [value for name, value in namespace.items() if name != "__builtins__"]
