"""Names, reads, writes and replaces a function's cells. A function's defaults are read and written alike."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import weakref
from collections.abc import Iterable
from types import CellType, FunctionType
from typing import Any

from oarlock._codec.functions import contents_of
from oarlock._codec.identity import WeakIdentityMap, new_uid
from oarlock._codec.transactions import Empty

set_closure = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.py_object)(
    ("PyFunction_SetClosure", ctypes.pythonapi)
)
DEFAULTS = ("__defaults__", "__kwdefaults__")
Slot = int | str
"""The index of a cell, or the attribute that has defaults."""


class _CellName:
    """Names a cell in all processes. A cell cannot be weakly referenced, so its methods keep this alive."""

    def __init__(self, uid: bytes) -> None:
        self.uid, self.indexes = uid, weakref.WeakKeyDictionary[FunctionType, int]()


_names = weakref.WeakValueDictionary[int | bytes, _CellName]()
"""By the id of an original, and the uid of a copy."""
_names_in: WeakIdentityMap[list[_CellName]] = WeakIdentityMap()


def cell_uids(method: FunctionType) -> tuple[bytes, ...]:
    names = _names_in.get(method) or [
        _names.setdefault(id(cell), _CellName(new_uid())) for cell in method.__closure__ or ()
    ]
    return tuple(name.uid for name in _names_in.set(method, names))


def known_cells(uids: tuple[bytes, ...]) -> dict[object, CellType]:
    """Those that methods here already have."""
    places = [(uid, each) for uid in uids if (name := _names.get(uid)) for each in name.indexes.items()]
    return {uid: (method.__closure__ or ())[index] for uid, (method, index) in places}


def name_cells(method: FunctionType, uids: tuple[bytes, ...]) -> None:
    names = _names_in.set(method, [_names.setdefault(uid, _CellName(uid)) for uid in uids])
    for index, name in enumerate(names):
        name.indexes[method] = index


def methods_sharing(method: FunctionType, index: int) -> list[FunctionType]:
    """Those that have its cell, itself included."""
    return [method, *(_names_in.get(method) or [])[index].indexes]


def cells_of(function: FunctionType) -> tuple[CellType, ...]:
    return function.__closure__ or ()


def new_cell(value: Any) -> CellType:
    return CellType() if value is Empty else CellType(value)


def fill_cell(cell: CellType, value: Any) -> None:
    if value is not Empty:
        cell.cell_contents = value
    else:
        with contextlib.suppress(ValueError):
            del cell.cell_contents


def read(function: Any, slot: Slot) -> Any:
    return getattr(function, slot) if isinstance(slot, str) else contents_of(function.__closure__[slot])


def write(function: Any, slot: Slot, value: Any) -> Any:
    """Returns what was there."""
    if isinstance(slot, str):
        old = getattr(function, slot)
        setattr(function, slot, value)
    else:
        old = contents_of(cell := function.__closure__[slot])
        fill_cell(cell, value)
    return old


def replace_cells(holders: Iterable[FunctionType], by_id: dict[int, CellType]) -> None:
    for function in holders:
        if any(id(cell) in by_id for cell in cells_of(function)):
            set_closure(function, (*[by_id.get(id(cell), cell) for cell in cells_of(function)],))


def functions_with(cells: list[CellType]) -> list[FunctionType]:
    """It searches the heap, so it is for rare cases."""
    closures = [each for each in gc.get_referrers(*cells) if type(each) is tuple]
    return [each for each in gc.get_referrers(*closures) if type(each) is FunctionType] if closures else []
