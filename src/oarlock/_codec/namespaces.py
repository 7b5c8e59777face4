"""The globals of a script's methods on a worker, which commands on several streams bind at the same time.

While a command runs, its methods read the values that it captured, whatever other streams bind meanwhile.
Other code, such as a command that only holds a ref, reads those of the latest command that was unpickled in
full. A global that some function assigns is one variable for all, as it is among threads, and no command
undoes an assignment while another that captured that global is running.

A namespace is a plain dict until it needs a draft or a second stream binds it, so one stream pays nothing
to read a global.
"""

from __future__ import annotations

import builtins
import threading
from collections.abc import Coroutine
from typing import Any

from oarlock._codec.transactions import Bindings, Empty, bindings, decoders, lock, needs_draft, undo_log
from oarlock._native import set_dict_class

KEY = "__oarlock_namespace__"
"""Under which a worker's copy of the globals holds its `Namespace`."""
_MISSING = object()
_builtins = vars(builtins)


class Namespace:
    def __init__(self, uid: bytes, copy: dict[str, Any] | None) -> None:
        self.uid, self.copy = uid, copy
        """The globals, except in the process that has the original."""
        self.assigned: set[str] = set()
        self.expected: set[str] = set()
        """The names to report if they are undefined: all but those of builtins that were never hidden."""
        self.first_thread = 0
        """That of the first stream to bind it."""
        self.commands: dict[int, Bindings] = {}
        """By thread, the latest command to bind it, if any of its globals is assigned."""
        self.published: dict[str, Any] = {}
        """What commands last brought for the assigned ones."""

    def is_in_use(self, name: str) -> bool:
        """Whether code has assigned it, and another stream's command may yet read it."""
        others = [own.get(self, {}) for own in list(self.commands.values()) if own is not bindings.get()]
        brought = [values[name] for values in others if name in values]
        value = dict.get(self.copy or {}, name, _MISSING)
        return bool(brought) and all(value is not each for each in [*brought, self.published.get(name, self)])

    def is_first(self) -> bool:
        self.first_thread = self.first_thread or threading.get_ident()
        return self.first_thread == threading.get_ident()

    def bind(self, values: dict[str, Any]) -> None:
        """A command's entry in its bindings is also its draft."""
        namespace: Any = self.copy
        if (own := bindings.get()) is None:
            namespace.update(values)
            return
        own[self] = own[self] | values if self in own else values
        if self.assigned:
            self.commands[threading.get_ident()] = own
        if (len(decoders) > 1 or not self.first_thread) and not self.is_first():
            set_dict_class(namespace, _SharedGlobals)
        if type(namespace) is not dict:
            return
        before = {}
        for name, value in values.items():
            if (old := namespace.get(name, Empty)) is not value and needs_draft(old, value):
                before[name] = old
        if not before:
            namespace.update(values)
            return
        with lock:
            if len(decoders) == 1:
                undo_log[self] = before | undo_log[self] if self in undo_log else before
            elif self._to_hide(before, values):
                return set_dict_class(namespace, _SharedGlobals)
            namespace.update(values)

    def _to_hide(self, before: dict[str, Any], values: dict[str, Any]) -> dict[str, Any]:
        """Of `before`. Code reads an assigned global from the dict, so a constant goes straight there."""
        return {
            name: old
            for name, old in before.items()
            if needs_draft(Empty if name in self.assigned else old, values.get(name, Empty))
        }

    def commit(self, values: dict[str, Any]) -> None:
        if isinstance(self.copy, _SharedGlobals):
            if assigned := self.assigned & values.keys():
                in_use = set(filter(self.is_in_use, assigned))
                values = {name: value for name, value in values.items() if name not in in_use}
                self.published |= {name: values[name] for name in assigned - in_use}
            self.copy.update(values)

    def undo(self, before: dict[str, Any]) -> None:
        namespace: Any = self.copy
        for name, old in before.items():
            if old is Empty:
                namespace.pop(name, None)
            else:
                namespace.update({name: old})

    def move_to_draft(self, before: dict[str, Any]) -> None:
        namespace: Any = self.copy
        if hidden := self._to_hide(before, namespace):
            set_dict_class(namespace, _SharedGlobals)
            self.undo(hidden)


class _SharedGlobals(dict[str, Any]):
    __slots__ = ()

    def __getitem__(self, name: str) -> Any:
        if own := bindings.get():
            namespace: Any = self.get(KEY)
            if name in (values := own.get(namespace, {})) and name not in namespace.assigned:
                return values[name]
        # The interpreter would look among the builtins next, but a KeyError is slow.
        return _builtins[name] if (value := self.get(name, _MISSING)) is _MISSING else value

    def __setitem__(self, name: str, value: Any) -> None:
        self[KEY].assigned.add(name)
        super().__setitem__(name, value)


async def run_with(own: Bindings, coroutine: Coroutine[Any, Any, Any]) -> Any:
    token = bindings.set(own)
    for holder in own:
        if type(holder) is Namespace:
            holder.commands[threading.get_ident()] = own
    try:
        return await coroutine
    finally:
        bindings.reset(token)
        own.clear()
