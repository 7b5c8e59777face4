"""Reference counts, and finalizers that signals and the exit cannot disturb."""

from __future__ import annotations

import ctypes
import operator
import sys
import weakref
from types import FrameType
from typing import Any

_untrack = ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyObject_GC_UnTrack", ctypes.pythonapi))


def is_only_in(table: dict[Any, Any], key: Any) -> bool:
    """Whether nothing but the table refers to that entry's value."""
    return sys.getrefcount(table[key]) <= 2


def hide_from_collector(value: object) -> None:
    """For an object that can be in no cycle. Its `__del__` and weak references then wait until it has gone.

    The collector would see to both as soon as only a dead cycle held it, though a finalizer may rescue that.
    """
    _untrack(value)


def can_catch(frame: FrameType | None) -> bool:
    """Whether an error that reaches this frame may be caught, or end the program.

    Python only prints one that leaves a finalizer or an exit handler.
    """
    while frame:
        code, caller = frame.f_code, frame.f_back
        if code.co_exceptiontable or code.co_name == "<module>":
            return True
        if code.co_name == "__del__":
            return False
        if code is weakref.finalize.__call__.__code__:
            is_at_exit = caller and caller.f_code is Finalizer._exitfunc.__code__
            if is_at_exit or frame.f_locals["_"] is not None:  # The dead reference, which no caller passes.
                return False
        frame = caller
    return False


def native_method(attribute: str) -> Any:
    """For a special method such as `__del__`, which then calls the native function in that attribute.

    No Python frame starts, so no signal handler can run first and raise.
    """
    return _NativeMethod(operator.attrgetter(attribute))


class _NativeMethod(property):
    def __call__(self, owner: object, *arguments: object) -> Any:
        """For those who take the method from the class, as `ExitStack` does."""
        return self.__get__(owner)(*arguments)


class Finalizer(weakref.finalize):  # type: ignore[type-arg]
    """One that does not run at exit, and has a registry of its own.

    At exit Python iterates over the usual registry. If one of our threads changed that meanwhile, it would
    print an error and skip the user's finalizers.
    """

    __slots__ = ()
    _registry: dict[object, object] = {}  # noqa: RUF012
    _exitfunc = weakref.finalize._exitfunc  # type: ignore[attr-defined]
