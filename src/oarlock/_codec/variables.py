"""A cell or a default of a script's methods, once streams may disagree about its value.

Each stream has a cell of its own for it, which its frames hold. A commit fills them all, but that of a stream
which is running a command only when that command ends. Functions hold none of those: they have the variable's
*home*, and forward each call to a copy with the cells of the calling command.
"""

from __future__ import annotations

import sys
import weakref
from collections.abc import Callable
from types import CellType, FunctionType
from typing import Any

from oarlock._codec.cells import fill_cell, new_cell
from oarlock._codec.functions import contents_of
from oarlock._codec.transactions import Bindings, Commands, Empty

by_home: weakref.WeakValueDictionary[int, Variable] = weakref.WeakValueDictionary()


class Variable:
    def __init__(self, value: Any, may_escape: bool = False) -> None:
        self.home, self.may_escape = new_cell(value), may_escape
        """The home has the latest value committed. A variable escapes in a closure that a method makes."""
        self.by_stream: dict[int, CellType] = {}
        self.is_assigned = False
        self.latest = 0
        """The last stream to commit. If code assigns the variable, commands that bring none use its cell."""
        by_home[id(self.home)] = self

    def on(self, stream: int) -> CellType:
        if stream not in self.by_stream:
            self.by_stream[stream] = new_cell(contents_of(self.home))
        return self.by_stream[stream]

    def between_commands(self) -> CellType:
        return self.on(self.latest) if self.is_assigned else self.home

    def commit(self, stream: int, value: Any, others: Commands) -> None:
        pinned = set()
        for other, own in others if contents_of(self.home) is not Empty else ():
            self.on(other)
            usage_of(other, own).late.add(self)
            pinned.add(other)
        self.latest = stream
        fill_cell(self.home, value)
        for each, cell in self.by_stream.items():
            if each not in pinned:
                fill_cell(cell, value)

    def fill_if_empty(self, value: Any) -> None:
        for cell in (self.home, *self.by_stream.values()):
            if contents_of(cell) is Empty:
                fill_cell(cell, value)


class Watch:
    """Tells whether anything has come to hold a cell. Its count must be taken while no local has the cell."""

    def __init__(self, variable: Variable, cell: CellType) -> None:
        self.variable, self.cell, self.usual = variable, cell, 0

    def gained(self) -> int:
        return sys.getrefcount(self.cell) - self.usual

    def reset(self) -> None:
        self.usual += self.gained()


class Usage:
    """The cells of one command. Use it with the lock held."""

    def __init__(self, stream: int) -> None:
        self.stream = stream
        self.cells: dict[Variable, Watch] = {}
        self.drafts: dict[Variable, Watch] = {}
        """Its stream's own cells will not do for those: any stream may resume a generator that holds one."""
        self.late = weakref.WeakSet[Variable]()
        """Those that other streams have committed since it began."""
        self.copies: dict[Any, FunctionType] = {}
        """For each function that forwards, a copy with these cells."""
        self.adopt: Callable[[list[Watch]], object] = bool
        """Gets the cells that closures may have been made with, once they are no longer the command's."""

    def use(self, variable: Variable, stream: int) -> None:
        self.cells[variable] = Watch(variable, variable.on(stream))
        self.cells[variable].reset()

    def cell(self, variable: Variable) -> CellType:
        if variable in self.drafts:
            return self.drafts[variable].cell
        if variable not in self.cells:
            self.use(variable, variable.latest if variable.is_assigned else self.stream)
        return self.cells[variable].cell

    def write(self, variable: Variable, value: Any) -> None:
        self.copies.clear()
        if variable not in self.drafts:
            self.drafts[variable] = Watch(variable, CellType())
            self.drafts[variable].reset()
        fill_cell(self.drafts[variable].cell, value)

    def commit(self, _: None, others: Commands) -> None:
        self._release([*self.cells.values(), *self.drafts.values()])
        drafts, self.cells, self.drafts = self.drafts, {}, {}
        for variable, draft in drafts.items():
            variable.commit(self.stream, contents_of(draft.cell), others)
            self.late.discard(variable)
            self.use(variable, self.stream)

    def end(self, _: None) -> None:
        self._release([*self.cells.values(), *self.drafts.values()])
        for variable in self.late:
            fill_cell(variable.on(self.stream), contents_of(variable.home))

    def _release(self, watches: list[Watch]) -> None:
        self.copies.clear()
        if held := [each for each in watches if each.variable.may_escape and each.gained() > 0]:
            self.adopt(held)


def usage_of(stream: int, own: Bindings) -> Usage:
    if (usage := own.get(Usage)) is None:
        usage = own[Usage] = Usage(stream)
        own[usage] = None
    return usage
