"""The cells and mutable defaults of a script's methods. Methods that share a cell do so on workers too.

Python keeps both in the function, so commands that overlap need a function each. A method is an ordinary
function until a cell or default of its has to become a `Variable`. From then on it forwards each call to a
copy with the calling command's cells, and so does every closure that has been made with such a cell.
"""

from __future__ import annotations

import functools
import gc
import inspect
import sys
import weakref
from collections.abc import Callable, Iterable
from types import (
    AsyncGeneratorType,
    CellType,
    CoroutineType,
    FrameType,
    FunctionType,
    GeneratorType,
    ModuleType,
)
from typing import Any

from oarlock._codec import compiled, functions, namespaces, transactions
from oarlock._codec.cells import (
    DEFAULTS,
    Slot,
    cells_of,
    functions_with,
    methods_sharing,
    read,
    replace_cells,
    write,
)
from oarlock._codec.transactions import Bindings, Empty, lock, needs_draft, undo_log
from oarlock._codec.variables import Usage, Variable, Watch, by_home, usage_of
from oarlock._compat.bytecode import forwarding_code, nested_code
from oarlock._native import young_objects

_KEY = "_oarlock_copies"
"""The keyword of a forwarding function whose default is its `_Forwarder`."""
_OF_A_COPY: dict[str, Any] = {}
"""The `__dict__` of every copy that is made for a call."""
_FRAMES = GeneratorType, CoroutineType, AsyncGeneratorType, FrameType
_templates = weakref.WeakSet[FunctionType]()


class _Shown(inspect.Signature):
    """That of the function which a forwarding one stands for."""


class _Forwarder(ModuleType):
    """A module, since `torch.compile` reads a module's attribute anew for each call, without tracing it."""

    def __init__(self, function: FunctionType) -> None:
        super().__init__(_KEY)
        self.template = _copy(function, function.__closure__)
        """The function as it was, with its variables' homes."""
        self.cells: list[Variable | CellType] = []
        self.defaults: dict[str, Variable] = {}
        self._shown_defaults: dict[str, Any] = {}
        self.find_variables()
        _templates.add(self.template)
        vars(function).setdefault("__wrapped__", self.template)
        self.show_signature(function)

    def give_code(self, function: FunctionType) -> None:
        """With the template's parameters, unless that would take the choice of a default from the copy."""
        template = self.template
        function.__defaults__ = template.__defaults__
        function.__kwdefaults__ = {**(template.__kwdefaults__ or {}), _KEY: self}
        function.__code__ = forwarding_code(template.__code__, _KEY, not self.defaults)

    def show_signature(self, function: FunctionType, **defaults: Any) -> None:
        """For `inspect`, not all of which follows `__wrapped__`. A decorator's own is left as it is."""
        template, own = self.template, vars(function)
        self.give_code(function)
        if own.get("__wrapped__") is template and "__signature__" not in vars(template):
            self._shown_defaults |= defaults
            shown = _copy(template, template.__closure__)
            for slot, value in self._shown_defaults.items():
                setattr(shown, slot, value)
            own["__signature__"] = _Shown.from_callable(shown)

    def find_variables(self) -> None:
        self.cells = [by_home.get(id(cell)) or cell for cell in cells_of(self.template)]

    def __call__(self) -> FunctionType:
        own = transactions.reading()
        if own and (usage := own.get(Usage)) and (copy := usage.copies.get(self)):
            return copy  # type: ignore[no-any-return]
        with lock:
            if (own := transactions.reading()) is None:
                return self._copy_with(Variable.between_commands)
            usage = _usage(own)
            copy = usage.copies[self] = self._copy_with(usage.cell)
            return copy

    current = property(__call__)

    def _copy_with(self, cell_of: Callable[[Variable], CellType]) -> FunctionType:
        template = self.template
        closure = (*[cell_of(each) if isinstance(each, Variable) else each for each in self.cells],)
        copy = FunctionType(
            template.__code__, template.__globals__, template.__name__, template.__defaults__, closure
        )
        copy.__kwdefaults__, copy.__qualname__, copy.__dict__ = (
            template.__kwdefaults__,
            template.__qualname__,
            _OF_A_COPY,
        )
        for slot, variable in self.defaults.items():
            setattr(copy, slot, cell_of(variable).cell_contents)
        return copy


find_current = _Forwarder.__call__
"""Compiled code calls it, and must not compile it."""


def _copy(function: FunctionType, closure: tuple[CellType, ...] | None, like: Any = None) -> FunctionType:
    copy = FunctionType(function.__code__, function.__globals__, None, function.__defaults__, closure)
    copy.__kwdefaults__ = function.__kwdefaults__
    functools.update_wrapper(copy, like or function, updated=())
    copy.__dict__ = {
        name: value
        for name, value in vars(like or function).items()
        if type(value) is not _Shown and (type(value) is not FunctionType or value not in _templates)
    }
    return copy


def _forwarder_of(function: FunctionType) -> _Forwarder | None:
    return (function.__kwdefaults__ or {}).get(_KEY)


def _forward(function: FunctionType) -> _Forwarder:
    return _forwarder_of(function) or _Forwarder(function)


def template_of(function: FunctionType) -> FunctionType:
    """The function that has its code, and the defaults that are not variables."""
    return forwarder.template if (forwarder := _forwarder_of(function)) else function


def current(function: FunctionType) -> FunctionType:
    """An ordinary function that does what a call would do now."""
    if not (forwarder := _forwarder_of(function)):
        return function
    return _copy(running := forwarder(), running.__closure__, function)


def forward_if_needed(function: FunctionType) -> None:
    """For a function that may have a variable's home, or new code. Call it with the lock held."""
    if forwarder := _forwarder_of(function):
        forwarder.give_code(function)
    elif by_home and any(id(cell) in by_home for cell in cells_of(function)):
        _forward(function)


def _usage(own: Bindings) -> Usage:
    (usage := usage_of(transactions.calling_stream(), own)).adopt = _adopt
    return usage


def _move_home(holders: Iterable[FunctionType], homes: dict[int, CellType]) -> None:
    """`homes` goes by the id of the cell that each replaces."""
    for function in holders:
        if not any(id(cell) in homes for cell in cells_of(function)) or function in _templates:
            continue
        if vars(function) is _OF_A_COPY:  # A generator holds it, and has its own reference to the cell.
            continue
        forwarder = _forward(function)
        replace_cells([function, forwarder.template], homes)
        forwarder.find_variables()


def _adopt(watches: list[Watch]) -> None:
    """Has the closures that were made with these cells forward. They are nearly always young."""
    homes = {id(each.cell): each.variable.home for each in watches}
    young = young_objects((FunctionType, *_FRAMES))
    holders = [each for each in young if type(each) is FunctionType and each.__closure__]
    _move_home(holders, homes)
    explained = [id(cell) for each in young if type(each) in _FRAMES for cell in gc.get_referents(each)]
    explained += [id(cell) for each in holders if vars(each) is _OF_A_COPY for cell in cells_of(each)]
    if held := [each.cell for each in watches if each.gained() > explained.count(id(each.cell))]:
        _move_home(functions_with(held), homes)


def _stream_inside(methods: list[FunctionType]) -> int | None:
    """Another stream that is in the middle of one of them."""
    codes = {id(code) for each in methods for code in nested_code(template_of(each).__code__)}
    for stream, _ in transactions.others():
        frame = sys._current_frames().get(transactions.threads[stream])
        while frame and id(frame.f_code) not in codes:
            frame = frame.f_back
        if frame:
            return stream
    return None


def variable_at(method: FunctionType, slot: Slot) -> Variable:
    """Makes the cell or default a variable, if it is not yet one. Call it with the lock held."""
    if found := _existing(method, slot):
        return found
    if isinstance(slot, str):
        forwarder = _forward(method)
        variable = forwarder.defaults[slot] = Variable(getattr(forwarder.template, slot))
        forwarder.give_code(method)
    else:
        variable = _variable_for_cell(method, slot)
    for stream, own in transactions.others():
        usage_of(stream, own).copies.clear()
    compiled.forget_all()
    return variable


def _variable_for_cell(method: FunctionType, index: int) -> Variable:
    """The cell itself goes to the stream whose frames hold it."""
    name, methods = method.__code__.co_freevars[index], methods_sharing(method, index)
    codes = [each for one in methods for each in [*nested_code(template_of(one).__code__)][1:]]
    namespace = method.__globals__[namespaces.KEY]
    variable = Variable(read(method, index), any(name in code.co_freevars for code in codes))
    variable.is_assigned = name in namespace.assigned
    watch = Watch(variable, CellType())
    watch.reset()
    watch.cell = cells_of(method)[index]
    variable.latest = namespace.first_stream or 0
    binders = [(stream, own) for stream, own in transactions.others() if id(watch.cell) in own]
    inside = None if variable.is_assigned else _stream_inside(methods)
    variable.by_stream[owner := variable.latest if inside is None else inside] = watch.cell
    watch.usual += 1
    _move_home(methods, {id(watch.cell): variable.home})
    if watch.gained() > 0:
        _adopt([watch])
    is_in_a_frame = watch.gained() > 0
    for stream, own in binders:
        usage_of(stream, own).use(variable, stream)
    if is_in_a_frame and (running := transactions.running.get(owner)) is not None:
        # A frame may yet make a closure with the cell, whose count would then be the same as now.
        (usage := usage_of(owner, running)).use(variable, owner)
        usage.adopt, usage.cells[variable].usual = _adopt, 0
    return variable


def _existing(function: FunctionType, slot: Slot) -> Variable | None:
    if not (forwarder := _forwarder_of(function)):
        return None
    found = forwarder.defaults.get(slot) if isinstance(slot, str) else forwarder.cells[slot]
    return found if isinstance(found, Variable) else None


def _needs_draft(slot: Slot, old: Any, new: Any) -> bool:
    if slot == "__kwdefaults__" and new and (not old or old.keys() == new.keys()):
        return any(needs_draft(old[name] if old else Empty, each) for name, each in new.items())
    return needs_draft(old, new)


_Log = list[tuple[FunctionType, Slot, Any]]
"""For each write: where it wrote, and what was there."""


class _InPlace:
    """Stands in the undo log for all cells and defaults."""

    def undo(self, before: _Log) -> None:
        for function, slot, old in reversed(before):
            write(function, slot, old)


_IN_PLACE = _InPlace()


def bind(slots: Iterable[tuple[FunctionType, Slot, Any]]) -> None:
    """For the command that is being unpickled. Call it with the lock held."""
    own, is_in_place = transactions.unpickling(), transactions.writes_in_place()
    for method, slot, value in slots:
        namespace = method.__globals__[namespaces.KEY]
        is_assigned = type(slot) is int and method.__code__.co_freevars[slot] in namespace.assigned
        if is_in_place:
            namespace.first_stream = 0
            undo_log.setdefault(_IN_PLACE, []).append((method, slot, write(method, slot, value)))
        elif (
            _existing(method, slot)
            or _needs_draft(slot, read(template_of(method), slot), value)
            or (is_assigned and not namespace.is_first())
        ):
            _usage(own).write(variable := variable_at(method, slot), value)
            variable.is_assigned |= is_assigned
            _show_defaults(method, slot, value)
            continue
        else:
            write(template_of(method), slot, value)
            _show_defaults(method, slot, value)
        if is_assigned:
            own[id(cells_of(method)[slot])] = None  # type: ignore[index]


def _show_defaults(method: FunctionType, slot: Slot, value: Any) -> None:
    if isinstance(slot, str) and (forwarder := _forwarder_of(method)):
        forwarder.show_signature(method, **{slot: value})


def bind_if_missing(method: FunctionType, slot: Slot, value: Any) -> None:
    """Outside any command's variables. Call it with the lock held."""
    if variable := _existing(method, slot):
        variable.fill_if_empty(value)
    elif read(template := template_of(method), slot) is (None if isinstance(slot, str) else Empty):
        write(template, slot, value)
        _show_defaults(method, slot, value)


def fill_method(method: FunctionType, fixed: functions.Captured) -> None:
    """Sets what is no variable, which no command's failure undoes. Call it with the lock held."""
    values, cells, attributes, _ = fixed
    dict.update(method.__globals__, values)
    functions.fill(template := template_of(method), ({}, cells, attributes, None))
    if forwarder := _forwarder_of(method):
        method.__dict__ = {"__wrapped__": template} | vars(template)
        constant = {slot: getattr(template, slot) for slot in DEFAULTS if slot in (attributes or ())}
        for slot in constant:
            forwarder.defaults.pop(slot, None)
        forwarder.show_signature(method, **constant)


def shared_cell(method: FunctionType, index: int) -> CellType:
    """For a command's function that assigns the cell, or reads what a method assigns."""
    with lock:
        if transactions.writes_in_place():
            undo_log.setdefault(_IN_PLACE, [])  # It stays in place, whatever stream opens.
            transactions.unpickling()[id(cells_of(method)[index])] = None
        else:
            variable = variable_at(method, index)
            variable.is_assigned = True
        method.__globals__[namespaces.KEY].assigned.add(method.__code__.co_freevars[index])
        return cells_of(method)[index]


def fill_sharing(function: FunctionType, captured: functions.Captured) -> None:
    """`functions.fill`, for a command's function that may have been built with a method's cells."""
    values, cells, attributes, also = captured
    with lock:
        if transactions.writes_in_place():
            written = [(function, slot, read(function, slot)) for slot in range(len(cells))]
            undo_log.setdefault(_IN_PLACE, []).extend(written)
            return functions.fill(function, captured)
        variables = [by_home.get(id(cell)) for cell in cells_of(function)]
        nested = [*nested_code(function.__code__)][1:]
        for name, variable, value in zip(function.__code__.co_freevars, variables, cells, strict=True):
            if variable:
                variable.may_escape |= any(name in code.co_freevars for code in nested)
                _usage(transactions.unpickling()).write(variable, value)
        others = [Empty if variable else value for variable, value in zip(variables, cells, strict=True)]
        functions.fill(function, (values, others, attributes, also))
        forward_if_needed(function)
