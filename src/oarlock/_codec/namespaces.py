"""The globals of a script's methods on a worker, which commands on several streams bind at the same time.

While a command runs, its methods read the values that it captured, and otherwise those that were committed
when it began, whatever other streams bind meanwhile. So do the threads that work for it. A global that some
function assigns is one variable for all, as it is among threads, and no command undoes an assignment while
another that captured that global is running.

A namespace is a plain dict until it needs a draft or a second stream binds it, so one stream pays nothing
to read a global.
"""

from __future__ import annotations

import builtins
from typing import Any

from oarlock._codec import transactions
from oarlock._codec.transactions import Commands, Empty, decoders, lock, needs_draft, reading, undo_log
from oarlock._native import set_dict_class

KEY = "__oarlock_namespace__"
"""Under which a worker's copy of the globals holds its `Namespace`."""
_builtins = vars(builtins)
_NONE: dict[str, Any] = {}


class Namespace:
    """In a command's bindings, it has the values that the command brought, with `Empty` for the undefined."""

    def __init__(self, uid: bytes, copy: dict[str, Any] | None) -> None:
        self.uid, self.copy = uid, copy
        """The globals, except in the process that has the original."""
        self.assigned: set[str] = set()
        self.expected: set[str] = set()
        """The names to report if they are undefined: all but those of builtins that were never hidden."""
        self.first_stream: int | None = None
        """The first to bind it."""
        self.pinned = object()
        """In a command's bindings, has the values that other streams have replaced since it began."""
        self.published: dict[str, Any] = {}
        """What commands last brought for the assigned ones."""

    def is_in_use(self, name: str, others: Commands) -> bool:
        """Whether code has assigned it, and another stream's command may yet read it."""
        brought = [own[self][name] for _, own in others if name in own.get(self, _NONE)]
        value = dict.get(self.copy or {}, name, Empty)
        return bool(brought) and all(value is not each for each in [*brought, self.published.get(name, self)])

    def is_first(self) -> bool:
        stream = transactions.calling_stream()
        if self.first_stream is None:
            self.first_stream = stream
        return self.first_stream == stream

    def bind(self, values: dict[str, Any]) -> None:
        """For the command that is being unpickled. Its entry in its bindings is also its draft."""
        namespace: Any = self.copy
        own = transactions.unpickling()
        own[self] = own[self] | values if self in own else values
        with lock:
            is_in_place = transactions.writes_in_place()
            if (len(decoders) > 1 or self.first_stream is None) and not self.is_first() and not is_in_place:
                set_dict_class(namespace, _SharedGlobals)
            if type(namespace) is not dict:
                return
            before = {}
            for name, value in values.items():
                if (old := namespace.get(name, Empty)) is not value and needs_draft(old, value):
                    before[name] = old
            if not before:
                pass
            elif is_in_place:
                undo_log[self] = before | undo_log[self] if self in undo_log else before
            # Code reads an assigned global from the dict, so a constant goes straight there.
            elif any(name not in self.assigned or needs_draft(Empty, values[name]) for name in before):
                return set_dict_class(namespace, _SharedGlobals)
            self._store(values)

    def _store(self, values: dict[str, Any]) -> None:
        namespace: Any = self.copy
        for name, value in values.items():
            if value is Empty:
                namespace.pop(name, None)
            else:
                dict.__setitem__(namespace, name, value)

    undo = _store

    def commit(self, values: dict[str, Any], others: Commands) -> None:
        if not isinstance(namespace := self.copy, _SharedGlobals):
            return
        if assigned := self.assigned & values.keys():
            in_use = {name for name in assigned if self.is_in_use(name, others)}
            values = {name: value for name, value in values.items() if name not in in_use}
            self.published |= {name: values[name] for name in assigned - in_use}
        if others:
            before = {name: namespace.get(name) for name in values if name in namespace}
            for _, own in others:
                own[self.pinned] = before | own.get(self.pinned, _NONE)
        self._store(values)


class _SharedGlobals(dict[str, Any]):
    __slots__ = ()

    def __getitem__(self, name: str) -> Any:
        own, namespace = reading(), self.get(KEY)
        value = self.get(name, Empty)  # First, since a commit pins a value before it replaces it.
        if own and namespace and name not in namespace.assigned:
            value = own.get(namespace, _NONE).get(name, own.get(namespace.pinned, _NONE).get(name, value))
        # The interpreter would look among the builtins next, but a KeyError is slow.
        return _builtins[name] if value is Empty else value

    def __setitem__(self, name: str, value: Any) -> None:
        self[KEY].assigned.add(name)
        super().__setitem__(name, value)
