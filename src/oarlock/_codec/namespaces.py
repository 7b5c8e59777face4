"""The globals of a script's methods, which all of a worker's streams share, and the storing of variables.

A command stores its variables in place, as they are unpickled. The controller sees to it that no other
command runs meanwhile, unless the values are the same as before.
"""

from __future__ import annotations

import threading
import weakref
from collections.abc import Callable
from typing import Any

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


class _Loading(threading.local):
    undo: list[tuple[Any, ...]] | None = None
    """Functions, each with its arguments."""


_loading = _Loading()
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
        _loading.undo = None


def note_old_value(
    restore: Callable[[Any, Any, Any], object], holder: object, name: object, old: Any
) -> None:
    """A first value is not taken back, since another stream may have stored the same, and be using it."""
    if old is not Empty and (undo := _loading.undo) is not None:
        undo.append((restore, holder, name, old))


def store(namespace: dict[str, Any], values: dict[str, Any]) -> None:
    for name, value in values.items():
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
