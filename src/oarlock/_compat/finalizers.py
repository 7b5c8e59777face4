"""Reference counts, and finalizers that signals and the exit cannot disturb."""

from __future__ import annotations

import operator
import sys
import weakref
from typing import Any


def is_only_in(table: dict[Any, Any], key: Any) -> bool:
    """Whether nothing but the table refers to that entry's value."""
    return sys.getrefcount(table[key]) <= 2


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
