"""A command's variables take effect together, once it has been unpickled, or not at all.

Pickle hands over a container or a function before it has filled it, and methods that run during unpickling
need the variables as they come. So with several streams a command writes to a *draft*, which only it reads.
A worker's only stream writes in place, which keeps its reads fast, and logs how to undo that. If another
stream opens meanwhile, the log turns those writes into a draft.
"""

from __future__ import annotations

import threading
import weakref
from contextvars import ContextVar
from types import ModuleType
from typing import Any, Protocol

from oarlock._native import is_plain

Bindings = dict[Any, Any]
"""What a command has bound. A key that has a `commit` method is given its value to commit."""
bindings: ContextVar[Bindings | None] = ContextVar("oarlock_bindings", default=None)
"""Those of the command that is being unpickled or run. They are emptied when it ends."""
decoders: list[weakref.ref[Any]] = []
"""One for each stream of this worker."""
lock = threading.RLock()
"""Held from choosing a variable's place until it has been written, and to change `decoders` or `undo_log`."""


class Empty:
    """Stands for the value of a variable that has none."""


class Holder(Protocol):
    """Has variables. `before` is what it put in the log."""

    def undo(self, before: Any) -> None: ...
    def move_to_draft(self, before: Any) -> None: ...


undo_log: dict[Holder, Any] = {}
"""What the only stream has overwritten for the command that it is unpickling."""


def needs_draft(old: Any, new: Any) -> bool:
    """False if no stream could tell that `new` came early: it is the same, or a constant's first value."""
    if is_plain(new):
        return not (old is Empty or (type(old) is type(new) and (old is new or old == new)))
    return new is not old and not (old is Empty and issubclass(type(new), (type, ModuleType)))


def add_stream(decoder: object) -> None:
    with lock:
        decoders.append(weakref.ref(decoder))
        for holder, before in undo_log.items():
            holder.move_to_draft(before)
        undo_log.clear()


def commit(own: Bindings) -> None:
    if not undo_log and len(decoders) == 1:
        return
    with lock:
        if len(decoders) == 1:
            undo_log.clear()
        else:
            for holder, bound in list(own.items()):
                if hasattr(type(holder), "commit"):
                    holder.commit(bound)


def abort() -> None:
    """Does nothing once the command is committed. A draft goes with the command's bindings."""
    with lock:
        for holder, before in undo_log.items():
            holder.undo(before)
        undo_log.clear()
