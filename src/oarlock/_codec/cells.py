"""Names, reads and writes a function's cells. A function's defaults are read and written alike."""

from __future__ import annotations

import contextlib
import weakref
from types import CellType, FunctionType
from typing import Any

from oarlock._codec.functions import contents_of
from oarlock._codec.identity import WeakIdentityMap, new_uid
from oarlock._codec.namespaces import Empty, note_old_value

DEFAULTS = ("__defaults__", "__kwdefaults__")
Slot = int | str
"""The index of a cell, or the attribute that has defaults."""


class _CellName:
    """Names a cell in all processes. A cell cannot be weakly referenced, so its methods keep this alive."""

    def __init__(self, uid: bytes) -> None:
        self.uid, self.indexes = uid, weakref.WeakKeyDictionary[FunctionType, int]()
        self.is_assigned = False
        """Whether code on the workers may rebind it."""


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


def name_at(method: FunctionType, index: int) -> _CellName:
    return (_names_in.get(method) or [])[index]


def read(function: Any, slot: Slot) -> Any:
    return getattr(function, slot) if isinstance(slot, str) else contents_of(function.__closure__[slot])


def write(function: Any, slot: Slot, value: Any) -> None:
    if isinstance(slot, str):
        setattr(function, slot, value)
    elif value is not Empty:
        function.__closure__[slot].cell_contents = value
    else:
        with contextlib.suppress(ValueError):
            del function.__closure__[slot].cell_contents


def note_write(function: FunctionType, slot: Slot) -> None:
    """For a command that is being unpickled, and may yet fail."""
    note_old_value(write, function, slot, read(function, slot))
