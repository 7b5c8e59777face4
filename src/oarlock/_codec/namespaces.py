"""The globals of a script's methods, which all of a worker's streams share, and the storing of variables.

A command stores its variables in place, as they are unpickled. The controller sees to it that no other
command runs meanwhile, unless the values are the same as before. A worker's own threads may, so a variable
that could be half filled is withheld until it is whole (circular.py).
"""

from __future__ import annotations

import sys
import threading
import weakref
from collections.abc import Callable
from functools import lru_cache, partial
from types import FrameType, FunctionType
from typing import Any

from oarlock._codec.cycles import Filled
from oarlock._codec.sent_modules import EDITED, check_globals
from oarlock._compat.bytecode import variables_by_offset

KEY = "__oarlock_namespace__"
"""Under which a worker's copy of the globals holds its `Namespace`."""


class Empty:
    """Stands for the value of a variable that has none."""


class Namespace:
    def __init__(self, uid: bytes, copy: dict[str, Any] | None) -> None:
        self.uid, self.copy = uid, copy
        """The globals, except in the process that has the original."""
        self.assigned: set[str] = set()
        """The names that code on the workers may rebind."""
        self.expected: set[str] = set()
        """The names to report if they are undefined: all but those of builtins that were never hidden."""


class _Withheld:
    """While this lasts, it traces the thread's calls, since code that read these would get old values."""

    def __init__(self, keys: set[Any], names: set[str]) -> None:
        self.keys, self._names, self.outer_trace = keys, names | {"globals"}, sys.gettrace()
        self.stores: list[tuple[Any, ...]] = []
        self.refusal: Exception | None = None

    def trace(self, frame: FrameType, *_: object) -> None:
        code = frame.f_code
        if KEY not in frame.f_globals or self._names.isdisjoint(
            code.co_names + code.co_freevars + (code.co_qualname,)
        ):
            return
        self._check(frame, code.co_qualname)  # That is the name of its defaults.
        frame.f_trace = partial(self._trace_instruction, _variables_by_offset(code))
        frame.f_trace_opcodes = True

    def _trace_instruction(self, variables: dict[int, str], frame: FrameType, event: str, _: object) -> None:
        """A hook such as `__getattr__` may name a variable only on a path that unpickling does not take."""
        if event == "opcode" and _loading.held is self:
            self._check(frame, variables.get(frame.f_lasti))

    def _check(self, frame: FrameType, name: str | None) -> None:
        if name in self._names:
            self.refusal = RuntimeError(
                f"{frame.f_code.co_qualname} runs as a variable is unpickled, and uses {name!r}, which is "
                "not whole yet. Move its class to a module, or keep that class's objects out of its methods' "
                "variables."
            )
            raise self.refusal


class _Loading(threading.local):
    undo: list[tuple[Any, ...]] | None = None
    """Functions, each with its arguments."""
    held: _Withheld | None = None
    filled: Filled | None = None
    is_watching = False


_loading = _Loading()
_variables_by_offset = lru_cache(256)(variables_by_offset)
_kept: weakref.WeakValueDictionary[bytes, Any] = weakref.WeakValueDictionary()


def load_or_undo(load: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """If `load` fails, variables get their old values back, since the new ones may be half filled."""
    undo: list[tuple[Any, ...]] = []
    _loading.undo = undo
    try:
        return load(*args, **kwargs)
    except BaseException:
        for restore, *arguments in reversed(undo):
            restore(*arguments)
        raise
    finally:
        _loading.undo, _loading.is_watching = None, False
        if _loading.held:
            _stop_withholding()


def keep_stored() -> None:
    """A call's variables are whole. They stay if an argument fails, since it may not on other ranks."""
    if _loading.undo:
        _loading.undo.clear()


def collect_filled() -> Filled:
    """For a stream's thread, which must empty the list after each command."""
    _loading.filled = []
    return _loading.filled


def watch_for_cycles() -> None:
    """The rest of the call that is being loaded may capture something large."""
    _loading.is_watching = True


def note_filled(function: FunctionType) -> None:
    if _loading.is_watching and _loading.filled is not None:
        _loading.filled.append((weakref.ref(function), function.__globals__))


def withhold(keys: set[Any], names: set[str]) -> None:
    _loading.held = held = _Withheld(keys, names)
    sys._getframe().f_trace_opcodes = True  # Python 3.12 traces no instruction unless some frame asks first.
    sys.settrace(held.trace)


def is_withheld(key: object, *store: Any) -> bool:
    """If so, `release` calls `store`: a function and its arguments."""
    if (held := _loading.held) and key in held.keys:
        held.stores.append(store)
        return True
    return False


def release() -> None:
    if (held := _stop_withholding()).refusal:  # The code that got it may have gone on.
        raise held.refusal
    for action, *arguments in held.stores:
        action(*arguments)


def _stop_withholding() -> _Withheld:
    held, _loading.held = _loading.held, None
    assert held
    sys.settrace(held.outer_trace)
    return held


def note_old_value(
    restore: Callable[[Any, Any, Any], object], holder: object, name: object, old: Any
) -> None:
    """A first value is not taken back, since another stream may have stored the same, and be using it."""
    if old is not Empty and (undo := _loading.undo) is not None:
        undo.append((restore, holder, name, old))


def store(namespace: dict[str, Any], values: dict[str, Any]) -> None:
    if EDITED in namespace:
        check_globals(namespace, {name: each for name, each in values.items() if each is not Empty})
    held = _loading.held
    for name, value in values.items():
        if held and is_withheld((namespace[KEY].uid, name), store, namespace, {name: value}):
            continue
        if (old := namespace.get(name, Empty)) is not value:
            note_old_value(dict.__setitem__, namespace, name, old)
            if value is Empty:
                namespace.pop(name, None)
            else:
                namespace[name] = value


def kept(token: bytes, make: Callable[..., Any], *arguments: Any) -> Any:
    """One object for as long as its token is the same, so that storing it again disturbs no other stream."""
    if (found := _kept.get(token)) is None:
        found = _kept.setdefault(token, make(*arguments))
    return found
