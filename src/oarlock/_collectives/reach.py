"""Tells whether a command that failed could have gone on to a `send` or a `recv`.

The search starts from the frames of its traceback, and follows what their code names and their variables
hold. It does not enter the code of libraries that send nothing themselves, but does look into their objects,
which may hold the program's. It sees only what the command has left, and only what the collector can see. So
finding nothing is no proof, unless all that it met is inert.
"""

from __future__ import annotations

import contextlib
import dis
import enum
import gc
import logging
import sys
import traceback
import weakref
from collections.abc import Iterable, Iterator, Mapping
from types import CellType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any, TypeAlias

import numpy as np

from oarlock._compat.bytecode import nested_code, variables_of
from oarlock._health.failed_commands import mark_of

_SILENT_PACKAGES = sys.stdlib_module_names | {"ml_dtypes", "numpy", "oarlock", "torch"}
_INERT_PACKAGES = frozenset({"builtins", "json", "math", "numpy", "oarlock", "re", "time"})
"""These keep nothing of the program's that a later call could get back."""
_ESCAPES = frozenset(
    {"__import__", "eval", "exec", "globals", "import_module", "modules"}
    | {"__dict__", "__getattribute__", "attrgetter", "getattr", "methodcaller", "vars"}
)
"""Names by which code reaches what it does not name."""
_HAND_OVERS = frozenset({"put", "put_nowait", "autograd", "distributed", "ops"})
"""Names by which it gives work to another thread, or to native code that holds functions of the program."""
_ATOMS = frozenset({type(None), bool, int, float, str, bytes, CodeType, logging.Logger, logging.RootLogger})
_RUNTIME_STATE = "oarlock._collectives", "oarlock._health", "oarlock._store"
_PLAIN_BUILTINS = abs, float, int, len, print, repr, round, str
_CALLED_BY_BUILTINS = {f"__{each.__name__}__" for each in _PLAIN_BUILTINS} | {"__index__", "__trunc__"}
_MOST_OBJECTS = 2000


class Reach(enum.Enum):
    NONE = enum.auto()
    """Its code has only values to work on, in which nothing can hide and from which nothing can be taken."""
    UNSEEN = enum.auto()
    """No way was found, but the command may have had one, such as a link that it has since let go of."""
    SEEN = enum.auto()


Finding: TypeAlias = tuple[Reach, CodeType | None]
"""With the outermost code of the program's in the command, if that is known."""


class _Reached(Exception):
    pass


def reach_of_error(error: BaseException) -> Finding:
    """For a command whose function was called."""
    frames = [
        frame
        for frame, _ in traceback.walk_tb(error.__traceback__)
        if not _module_of(frame.f_globals).startswith(("oarlock._codec", "oarlock._worker"))
    ]
    if not frames:  # Arguments that do not fit leave no frame of their function.
        return Reach.SEEN if isinstance(error, TypeError) else Reach.NONE, None
    own = (each.f_code for each in frames if _package_of(each.f_globals) not in _SILENT_PACKAGES)
    return _search([*frames]), next(own, None)


def reach_of_call(function: Any, arguments: Iterable[Any]) -> Finding:
    """For a command that was skipped. Nothing is known of the argument that it lacked."""
    if type(function) is not FunctionType and not any(function is each for each in _PLAIN_BUILTINS):
        return Reach.SEEN, None  # It has no frame by which to know it again, and may run that argument.
    reach = Reach.SEEN if _search([function, *arguments]) is Reach.SEEN else Reach.UNSEEN
    return reach, function.__code__ if type(function) is FunctionType else None


def running_marks() -> set[int] | None:
    """Of the functions on this stack. None if some may be missing: a task's parents, or a builtin."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]
    if _is_in_event_loop() or any(frame.f_code.co_name in _CALLED_BY_BUILTINS for frame in frames):
        return None
    return {mark_of(frame.f_code) for frame in frames}


def _is_in_event_loop() -> bool:
    try:
        return sys.modules["asyncio"].get_running_loop() is not None
    except (KeyError, AttributeError, RuntimeError):  # None runs while `asyncio` is still being imported.
        return False


def _search(waiting: list[Any]) -> Reach:
    seen: dict[int, Any] = {}
    try:
        while waiting and len(seen) + len(waiting) <= _MOST_OBJECTS:
            if id(value := waiting.pop()) not in seen:
                seen[id(value)] = value
                waiting += [each for each in _within(value) if type(each) not in _ATOMS]
        return Reach.SEEN if waiting else Reach.NONE if all(map(_is_inert, seen.values())) else Reach.UNSEEN
    except Exception:  # Also from a program's metaclass, or a thread that is changing these objects.
        return Reach.SEEN


def _is_inert(value: Any) -> bool:
    kind = type(value)
    if kind is FrameType:
        return _is_inert_code(value.f_code, value.f_globals)
    if kind is FunctionType:
        return _is_inert_code(value.__code__, value.__globals__)
    if kind is ModuleType:
        return _package_of(vars(value)) in _INERT_PACKAGES
    if issubclass(kind, type):
        return value.__module__.partition(".")[0] in _INERT_PACKAGES
    return kind in (tuple, CellType, np.ndarray) or issubclass(kind, np.number)


def _is_inert_code(code: CodeType, namespace: Mapping[str, Any]) -> bool:
    if (package := _package_of(namespace)) in _SILENT_PACKAGES:
        return package in _INERT_PACKAGES
    return not variables_of(code)[1] and all(
        each.argval in _INERT_PACKAGES for inner in nested_code(code) for each in _imports(inner)
    )


def _imports(code: CodeType) -> list[dis.Instruction]:
    if dis.opmap["IMPORT_NAME"] not in code.co_code[::2]:
        return []
    return [each for each in dis.get_instructions(code) if each.opname == "IMPORT_NAME"]


def _within(value: Any) -> Iterable[Any]:
    kind = type(value)
    if kind is FrameType:
        return [*value.f_locals.values(), *_named_by(value.f_code, value.f_globals)]
    if kind is FunctionType:
        held = value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value) or None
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
    if not all(_is_silent(each.argval) for each in _imports(code)):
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


def _package_of(namespace: Mapping[str, Any]) -> str:
    return _module_of(namespace).partition(".")[0]


def _without_builtins(namespace: Mapping[str, Any]) -> list[Any]:
    return [value for name, value in namespace.items() if name != "__builtins__"]
