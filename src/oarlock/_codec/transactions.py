"""A command's variables take effect together, once it has been unpickled, or not at all.

Pickle hands over a container or a function before it has filled it, and methods that run during unpickling
need the variables as they come. So with several streams a command writes to a *draft*, which only it reads.
A worker's only stream writes in place, which keeps its reads fast, and logs how to undo that. A stream that
opens meanwhile waits until that command has been unpickled.

A commit does not disturb the commands that other streams are running: it *pins* for each what it replaces.
"""

from __future__ import annotations

import os
import threading
import weakref
from collections.abc import Callable, Collection
from types import ModuleType
from typing import Any, Protocol

from oarlock._codec.constants import are_same
from oarlock._native import is_plain

Bindings = dict[Any, Any]
"""What a command has bound or pinned. A key's `commit` and `end` methods, if it has any, get its value."""
Commands = list[tuple[int, Bindings]]
"""Each with its stream."""
running: dict[int, Bindings | None] = {}
"""By stream, those of the command that is being unpickled or run."""
threads: dict[int, int] = {}
"""By stream, the thread that runs its commands."""
DRAFT = "draft"
"""In a command's bindings until it has been unpickled, with the threads that are older than the command."""
_READING = "reading"
calling_stream: Callable[[], int] = int
"""The stream that the calling thread works for. A worker replaces it."""
decoders: list[weakref.ref[Any]] = []
"""One for each stream of this worker."""
lock = threading.RLock()
"""Held from choosing a variable's place until it has been written, and to change `decoders` or `undo_log`."""
os.register_at_fork(before=lock.acquire, after_in_parent=lock.release, after_in_child=lock.release)


class Empty:
    """Stands for the value of a variable that has none."""


class Holder(Protocol):
    """Has variables. `before` is what it put in the log."""

    def undo(self, before: Any) -> None: ...


undo_log: dict[Holder, Any] = {}
"""What the only stream has overwritten for the command that it is unpickling."""


def needs_draft(old: Any, new: Any) -> bool:
    """False if no stream could tell that `new` came early: it is the same, or a constant's first value."""
    if is_plain(new):
        return not (old is Empty or are_same(old, new))
    return new is not old and not (old is Empty and issubclass(type(new), (type, ModuleType)))


def add_stream(decoder: object) -> None:
    """The stream may run nothing until `undo_log` is empty."""
    with lock:
        decoders.append(weakref.ref(decoder))


def writes_in_place() -> bool:
    """Whether no other stream can run before the command is committed. Call it with the lock held."""
    return len(decoders) == 1 or bool(undo_log)


def unpickling() -> Bindings:
    """Those of the command that this thread is unpickling."""
    own: Any = running[calling_stream()]
    return own  # type: ignore[no-any-return]


def begin_draft(own: Bindings) -> None:
    own[DRAFT] = threading.enumerate() if len(decoders) > 1 else ()


def _may_read_draft(stream: int, older: Collection[threading.Thread]) -> bool:
    """A thread that an earlier command left running must not meet a value that is half filled."""
    if threads[stream] == (ident := threading.get_ident()):
        return True
    return any(each.ident == ident and each not in older for each in threading.enumerate())


def reading() -> Bindings | None:
    """Those of the command whose variables the calling thread reads, or None for the latest committed."""
    own = running.get(stream := calling_stream())
    if own is None or (DRAFT in own and not _may_read_draft(stream, own.get(DRAFT, ()))):
        return None
    if _READING not in own:
        with lock:  # A commit that began before this command did has pinned nothing for it, and must end.
            own[_READING] = None
    return own


def others() -> Commands:
    """The commands that other streams are running. Call it with the lock held."""
    mine = calling_stream()
    return [(stream, own) for stream, own in list(running.items()) if own is not None and stream != mine]


def commit(own: Bindings) -> None:
    if undo_log or len(decoders) > 1:
        with lock:
            if writes_in_place():
                undo_log.clear()
            else:
                beside = others()  # Once, so that each command comes wholly before this one or wholly after.
                for holder, bound in list(own.items()):
                    if hasattr(type(holder), "commit"):
                        holder.commit(bound, beside)
    del own[DRAFT]


def end(stream: int, own: Bindings) -> None:
    """Undoes the command if it was not committed. A draft goes with its bindings."""
    if running[stream] is own:
        running[stream] = None
    if len(decoders) > 1 or DRAFT in own:
        with lock:
            for holder, before in undo_log.items() if DRAFT in own else ():
                holder.undo(before)
            undo_log.clear()
            for each, bound in list(own.items()):
                if hasattr(type(each), "end"):
                    each.end(bound)
    own.clear()
