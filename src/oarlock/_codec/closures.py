"""The cells and mutable defaults of a script's methods. Methods that share a cell do so on workers too.

Python keeps both in the function, so each stream needs a function of its own. A method is an ordinary
function until it needs a draft or a second stream binds it. From then on it forwards each call to a copy: the
stream's own if the running command has bound it, and otherwise that of the latest command to be committed.
"""

from __future__ import annotations

import functools
import sys
import threading
import weakref
from collections.abc import Callable
from types import CellType, FunctionType
from typing import Any

from oarlock import _compat
from oarlock._codec import compiled, functions, namespaces
from oarlock._codec.cells import (
    DEFAULTS,
    Slot,
    cells_of,
    fill_cell,
    functions_with,
    new_cell,
    read,
    replace_cells,
    set_closure,
    write,
)
from oarlock._codec.functions import contents_of
from oarlock._codec.transactions import Bindings, Empty, bindings, decoders, lock, needs_draft, undo_log

_KEY = "_oarlock_copies"
"""The keyword of a forwarding method whose default is its `_Copies`."""


class _StreamCells:
    """The first stream uses the method's own cell, and the others start with what it holds."""

    def __init__(self, cell: CellType) -> None:
        self._cell, self._by_thread = cell, dict[int, CellType]()

    def on(self, thread: int) -> CellType:
        return self._by_thread.setdefault(thread, new_cell(contents_of(self._cell)))


_stream_cells = weakref.WeakValueDictionary[int, _StreamCells]()


class _Copies:
    def __init__(self, method: FunctionType) -> None:
        self.method, self.latest = method, _copy(method, method.__closure__)
        self.by_thread = {method.__globals__[namespaces.KEY].first_thread: self.latest}
        method.__kwdefaults__ = {**(method.__kwdefaults__ or {}), _KEY: self}
        method.__code__ = _compat.forwarding_code(method.__code__, _KEY)
        vars(method).setdefault("__wrapped__", self.latest)  # For `inspect.signature`.
        compiled.forget_all()

    @functools.cached_property
    def cells(self) -> list[_StreamCells]:
        return [_stream_cells.setdefault(id(each), _StreamCells(each)) for each in cells_of(self.method)]

    def __call__(self) -> FunctionType:
        own = bindings.get() or {}
        copy = self.by_thread[thread] if (thread := own.get(self.method)) else self.latest
        return draft.copy_of(copy) if (draft := own.get(_Draft)) else copy


def _copy(function: FunctionType, closure: tuple[CellType, ...] | None) -> FunctionType:
    copy = FunctionType(function.__code__, function.__globals__, None, function.__defaults__, closure)
    copy.__kwdefaults__ = function.__kwdefaults__
    del functools.update_wrapper(copy, function).__wrapped__
    vars(copy).update(vars(function))
    return copy


def _copies_of(function: FunctionType) -> _Copies | None:
    return (function.__kwdefaults__ or {}).get(_KEY)


def current(function: FunctionType) -> FunctionType:
    """The function that a call would run now."""
    return copies() if (copies := _copies_of(function)) else function


def every_copy(method: FunctionType) -> list[FunctionType]:
    return list(copies.by_thread.values()) if (copies := _copies_of(method)) else [method]


def _needs_draft(slot: Slot, old: Any, new: Any) -> bool:
    if slot == "__kwdefaults__" and new and (not old or old.keys() == new.keys()):
        return any(needs_draft(old[name] if old else Empty, each) for name, each in new.items())
    return needs_draft(old, new)


class _Draft:
    """The cells and defaults of a command that is being unpickled.

    Its stream's own cells will not do: other streams read those through any closure that a method has made.
    """

    def __init__(self, own: Bindings) -> None:
        self.own, own[_Draft], own[self] = own, self, None
        self.cells: dict[int, tuple[CellType, CellType]] = {}
        """By the id of a cell, that cell and its draft."""
        self.defaults: dict[tuple[FunctionType, str], Any] = {}
        self.functions: list[FunctionType] = []
        """The command's own, if they share cells with methods. They have the drafts until it is committed."""
        self._copies: dict[FunctionType, FunctionType] = {}

    def takes(self, function: FunctionType, slot: Slot, value: Any) -> bool:
        is_drafted = isinstance(slot, int) and id(cells_of(function)[slot]) in self.cells
        return is_drafted or _needs_draft(slot, read(function, slot), value)

    def write(self, function: FunctionType, slot: Slot, value: Any) -> None:
        self._copies.clear()
        if isinstance(slot, str):
            self.defaults[function, slot] = value
        else:
            cell = cells_of(function)[slot]
            fill_cell(self.cells.setdefault(id(cell), (cell, CellType()))[1], value)

    def closure_for(self, function: FunctionType) -> tuple[CellType, ...]:
        return (*[self.cells.get(id(cell), (cell,))[-1] for cell in cells_of(function)],)

    def copy_of(self, function: FunctionType) -> FunctionType:
        with lock:
            if (copy := self._copies.get(function)) is None:
                copy = self._copies[function] = _copy(function, self.closure_for(function))
                for slot in DEFAULTS:
                    setattr(copy, slot, self.defaults.get((function, slot), getattr(function, slot)))
            return copy

    def commit(self, _: None) -> None:
        del self.own[_Draft], self.own[self]
        self._copies.clear()
        for pair in self.cells.values():
            fill_cell(pair[0], contents_of(pair[1]))
        for (function, slot), value in self.defaults.items():
            setattr(function, slot, value)
        for method, thread in self.own.items():
            if type(method) is FunctionType and (copies := _copies_of(method)):
                copies.latest = copies.by_thread[thread]
        by_draft = {id(pair[1]): pair[0] for pair in self.cells.values()}
        replace_cells(self.functions, by_draft)
        # A closure that was made meanwhile, as by `__setstate__`, must see later changes too.
        if held := [pair[1] for pair in self.cells.values() if sys.getrefcount(pair[1]) > 2]:
            replace_cells(functions_with(held), by_draft)


_Log = list[tuple[Bindings, FunctionType, Slot, Any]]
"""For each write: the command, where it wrote, and what was there."""


class _InPlace:
    """Stands in the undo log for all cells and defaults."""

    def undo(self, before: _Log) -> None:
        for _, function, slot, old in reversed(before):
            write(function, slot, old)

    def move_to_draft(self, before: _Log) -> None:
        """A method may be running with the cells that were written, so those become the drafts."""
        draft, replacements = _Draft(own := before[0][0]), dict[int, CellType]()
        draft.functions += [function for _, function, _, _ in before if function not in own]
        for _, function, slot, old in before:
            is_changed = _needs_draft(slot, old, new := read(current(function), slot))
            if isinstance(slot, str):
                if is_changed:
                    draft.defaults.setdefault((copy := _forward(function).latest, slot), new)
                    setattr(copy, slot, old)
                continue
            if id(cell := cells_of(function)[slot]) not in replacements and is_changed:
                replacements[id(cell)] = replacement = new_cell(old)
                draft.cells[id(replacement)] = replacement, cell
            if id(cell) in replacements and function in own:
                _forward(function)
        if replacements:
            holders = functions_with([cell for _, cell in draft.cells.values()])
            replace_cells({*holders} - {*draft.functions}, replacements)


_IN_PLACE = _InPlace()


def _forward(method: FunctionType) -> _Copies:
    return _copies_of(method) or _Copies(method)


def claim(method: FunctionType, own: Bindings) -> FunctionType:
    """The function that has the cells and defaults of the command's stream. Call it with the lock held."""
    own[method] = thread = threading.get_ident()
    if method.__globals__[namespaces.KEY].is_first() and not _copies_of(method):
        return method
    if thread not in (copies := _forward(method)).by_thread:
        copies.by_thread[thread] = _copy(copies.latest, (*[cell.on(thread) for cell in copies.cells],))
    return copies.by_thread[thread]


def bind(slots: list[tuple[bytes, Slot, Any]], method_for: Callable[[bytes], FunctionType | None]) -> None:
    """Call it with the lock held."""
    own, thread = bindings.get(), threading.get_ident()
    for uid, slot, value in slots:
        if (method := method_for(uid)) is None:
            continue
        if own is None:
            write(current(method), slot, value)
        elif len(decoders) == 1:
            own[method] = method.__globals__[namespaces.KEY].first_thread = thread
            undo_log.setdefault(_IN_PLACE, []).append((own, method, slot, write(method, slot, value)))
        elif (draft := own.get(_Draft) or _Draft(own)).takes(function := claim(method, own), slot, value):
            draft.write(_forward(method).by_thread[thread], slot, value)
        else:
            write(function, slot, value)


def fill_sharing(function: FunctionType, captured: functions.Captured) -> None:
    """`functions.fill`, for a command's function that may have been built with a method's cells."""
    own: Any = bindings.get()
    with lock:
        if len(decoders) == 1:
            written = [(own, function, slot, read(function, slot)) for slot in range(len(captured[1]))]
            if written:
                undo_log.setdefault(_IN_PLACE, []).extend(written)
        elif captured[1]:
            (draft := own.get(_Draft) or _Draft(own)).functions.append(function)
            for slot, value in enumerate(captured[1]):
                if value is not Empty and draft.takes(function, slot, value):
                    draft.write(function, slot, value)
            set_closure(function, draft.closure_for(function))
        functions.fill(function, captured)
