"""Slices of tensors in files, which the controller or a worker reads a range at a time.

A `TensorSlice` is plain data, so it can be sent to a host that has its own copy of the file. Files are
read and never mapped, so one that is cut short gives an error and not a bus fault.
"""

from __future__ import annotations

import math
import os
import sys
from array import array
from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from weakref import WeakValueDictionary

import numpy as np
from msgspec import Struct

from oarlock._codec.tensors import dtype_named
from oarlock._codec.values import LazyArray, bytes_of
from oarlock._compat.finalizers import native_method
from oarlock._native import read_runs
from oarlock._os.limits import exhaustion

_LEAST_ROOM_BYTES, _MOST_ROOM_BYTES, _CUT_ITEMS_BYTES = 256 << 10, 8 << 20, 64
_spares = WeakValueDictionary[int, deque[np.ndarray]]()
"""By size, which is a power of two."""


class FileVersion(Struct, frozen=True, array_like=True):
    """Differs after a file has been replaced, or written at a later tick of its file system's clock."""

    inode: int
    size_bytes: int
    modified_ns: int

    @classmethod
    def of(cls, status: os.stat_result) -> FileVersion:
        return cls(status.st_ino, status.st_size, status.st_mtime_ns)


class TensorSlice(Struct, frozen=True, array_like=True):
    """Some ranges along one axis of a tensor in a file, joined in order and converted to `dtype`."""

    encoded_path: bytes
    """A name need not be UTF-8, as a string in a message must."""
    offset: int
    stored_dtype: str
    stored_shape: tuple[int, ...]
    dtype: str
    axis: int = 0
    ranges: tuple[tuple[int, int], ...] | None = None
    """None is the whole tensor."""

    @property
    def path(self) -> str:
        return os.fsdecode(self.encoded_path)


class _Loan:
    """Gives its room back when the last view of it goes. The spares last only while some room is lent."""

    __del__ = native_method("_give_back")

    def __init__(self, spares: deque[np.ndarray], room: np.ndarray) -> None:
        self._give_back = partial(spares.append, room)
        self.__array_interface__ = room.__array_interface__


def _room(size_bytes: int) -> np.ndarray:
    """Threads that each allocate and free a chunk at a time would queue for the GIL and the address space."""
    if not _LEAST_ROOM_BYTES <= size_bytes - _CUT_ITEMS_BYTES <= _MOST_ROOM_BYTES:
        return np.empty(size_bytes, np.uint8)
    spares = _spares.setdefault(room_bytes := 1 << (size_bytes - _CUT_ITEMS_BYTES - 1).bit_length(), deque())
    try:
        room = spares.pop()
    except IndexError:
        room = np.empty(room_bytes + _CUT_ITEMS_BYTES, np.uint8)
    return np.asarray(_Loan(spares, room))[:size_bytes]


class SliceReader(LazyArray):
    """Seen from its axis, the tensor is a matrix, and the slice takes the same runs from each row."""

    def __init__(self, part: TensorSlice, version: FileVersion | None = None) -> None:
        """With a `version`, reading any other version of the file raises `ValueError`."""
        self._part, self._version, self._stored = part, version, dtype_named(part.stored_dtype)
        shape, item_bytes = list(part.stored_shape), self._stored.itemsize
        self._stride_bytes = item_bytes * math.prod(shape[part.axis :])
        runs = [(0, self._stride_bytes)]
        if part.ranges is not None:
            unit_bytes = item_bytes * math.prod(shape[part.axis + 1 :])
            runs = [(start * unit_bytes, (stop - start) * unit_bytes) for start, stop in part.ranges]
            shape[part.axis] = sum(stop - start for start, stop in part.ranges)
        self._runs = array("Q", [number for run in runs if run[1] for number in run])
        self._row_bytes = sum(size_bytes for _, size_bytes in runs)
        super().__init__(dtype_named(part.dtype), tuple(shape))

    def read(self, start: int, stop: int) -> memoryview:
        """Raises `OSError`, `ValueError` or `ResourceExhausted`."""
        try:
            return self._read(start, stop)
        except (OSError, MemoryError) as error:
            if exhausted := exhaustion(error, f"the process that reads {self._part.path}"):
                raise exhausted from error
            raise

    def _read(self, start: int, stop: int) -> memoryview:
        part, item_bytes = self._part, self.dtype.itemsize
        first = start // item_bytes
        items = _room((-(-stop // item_bytes) - first) * self._stored.itemsize).view(self._stored)
        row, skipped_bytes = divmod(first * self._stored.itemsize, self._row_bytes)
        row_offset = part.offset + row * self._stride_bytes
        found = read_runs(
            part.encoded_path, bytes_of(items), self._runs, row_offset, self._stride_bytes, skipped_bytes
        )
        if not found or self._version not in (None, FileVersion(*found)):
            raise ValueError(f"{part.path} changed while it was being read")
        return bytes_of(self._convert(items))[start - first * item_bytes :][: stop - start]

    def _convert(self, items: np.ndarray) -> np.ndarray:
        if items.dtype == self.dtype:
            return items
        with np.errstate(all="ignore"):
            converted = items.astype(self.dtype)
            if not (finite := np.isfinite(converted)).all() and np.isfinite(items[~finite]).any():
                raise ValueError(f"{self._part.path} has a value that is too large for {self.dtype}")
            # These are the scales of whole blocks, and the type has no zero.
            if self._part.stored_dtype == "float8_e8m0fnu" and not converted.all():
                raise ValueError(f"{self._part.path} has a scale that is too small for {self.dtype}")
        return converted


def maker() -> str:
    """Processes that agree on this make the same bytes of the same slices."""
    return f"{sys.version_info[:2]} {np.__version__}"


def lazy_arrays(
    slices: Mapping[str, TensorSlice],
    versions: Mapping[str, FileVersion],
    on_progress: Callable[[], object] = bool,
) -> dict[str, SliceReader]:
    """A value that arrives as a dict of arrays. `versions` is by path."""
    arrays = {}
    for name, part in slices.items():
        arrays[name] = SliceReader(part, versions.get(part.path))
        on_progress()
    return arrays
