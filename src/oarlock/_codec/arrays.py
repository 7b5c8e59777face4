"""NumPy arrays as pickles whose bytes stay outside, where they are not copied until they are sent."""

from __future__ import annotations

import ctypes
import itertools
import math
import operator
from collections.abc import Callable, Iterator
from typing import Any, Literal, NamedTuple

import numpy as np

from oarlock._codec.attributes import pickles_itself, restore, state_of
from oarlock._codec.regions import any_overlap

ALIGN = 64
PADDINGS = [bytes(count) for count in range(ALIGN)]
BUNDLE_ARRAYS = 64
_CONTIGUOUS, _DTYPE, _NBYTES, _SHAPE = map(
    operator.attrgetter, ("flags.c_contiguous", "dtype", "nbytes", "shape")
)
_EXACT_DTYPE = operator.attrgetter("dtype.char", "dtype.str", "dtype")
"""Equality alone takes 1,000 ms for a second."""


def bytes_of(array: np.ndarray) -> memoryview:
    """The memory of a C-contiguous array, whatever its dtype."""
    return np.frombuffer(array, np.uint8).data if array.nbytes else memoryview(bytearray())


def allocate(size_bytes: int) -> memoryview:
    """Aligned memory that is not cleared. NumPy asks for huge pages when it is large."""
    block = np.empty(size_bytes + ALIGN, np.uint8)
    start = -block.ctypes.data % ALIGN
    return block.data[start : start + size_bytes]


class Memory(ctypes.c_char * (1 << 46)):  # type: ignore[misc]
    """Shows NumPy the memory at an address. `Tensor.numpy` would forbid resizing the storage for ever."""

    __slots__ = ("storage",)


class SharedMemory(Memory):
    """Received `data` in which several arrays or tensors lie. The first tensor makes the rest."""

    __slots__ = ("counter", "data", "has_only_tensors")

    @classmethod
    def over(cls, data: memoryview, has_only_tensors: bool) -> SharedMemory:
        shared: SharedMemory = cls.from_address(np.frombuffer(data, np.uint8).ctypes.data)
        shared.data, shared.has_only_tensors, shared.storage = data, has_only_tensors, None
        return shared


class View(NamedTuple):
    """Takes the place of an array's own bytes, if it overlaps others. `strides` are in the order of those."""

    memory: SharedMemory
    offset: int
    strides: tuple[int, ...]
    is_writable: bool


def view_array(
    data: memoryview | View, dtype: np.dtype, shape: tuple[int, ...], order: Literal["C", "F"]
) -> np.ndarray:
    if not isinstance(data, View):
        return np.ndarray(shape, dtype, data, order=order)
    array = np.ndarray(shape, dtype, data.memory, data.offset, data.strides[:: 1 if order == "C" else -1])
    array.flags.writeable = data.is_writable
    return array


class LazyArray:
    """Arrives as an array, but its bytes are produced only while it is sent, a range at a time."""

    def __init__(self, dtype: np.dtype, shape: tuple[int, ...]) -> None:
        self.dtype, self.shape, self.nbytes = dtype, shape, dtype.itemsize * math.prod(shape)

    def read(self, start: int, stop: int) -> memoryview:
        """Those bytes of the array in C order. Several threads may call this at once."""
        raise NotImplementedError


class Strided(LazyArray):
    def __init__(self, array: np.ndarray) -> None:
        super().__init__(array.dtype, array.shape)
        # Copying a structured array by its fields would leave the padding between them uninitialized.
        self.array = array.view(f"V{array.itemsize}") if array.dtype.names else array

    def read(self, start: int, stop: int) -> memoryview:
        array = self.array
        row_bytes = self.nbytes // len(array)
        first, last = start // row_bytes, -(-stop // row_bytes)
        if array.ndim == 1 or row_bytes <= stop - start:
            rows = bytes_of(np.ascontiguousarray(array[first:last]))
            return rows[start - first * row_bytes : stop - first * row_bytes]
        pieces = (
            Strided(array[row]).read(max(start - row * row_bytes, 0), min(stop - row * row_bytes, row_bytes))
            for row in range(first, last)
        )
        return memoryview(b"".join(pieces))


class Bundle:
    """A dict of many arrays, pickled by columns, because pickling each array takes several microseconds."""

    def __init__(self, names: list[Any], arrays: list[np.ndarray]) -> None:
        self.parts: list[Any] = arrays
        self.lengths = list(map(_NBYTES, arrays))
        sizes = np.array(self.lengths, np.int64)
        gaps = -sizes % ALIGN
        offsets = np.cumsum(sizes + gaps) - sizes - gaps
        if gaps.any():
            self.parts = _interleave(arrays, [PADDINGS[gap] for gap in gaps.tolist()])
            self.lengths = _interleave(self.lengths, gaps.tolist())
        kinds, rows = _index(map(_EXACT_DTYPE, arrays))
        # NumPy pickles a `long long` as a `long`.
        dtypes = [letter if letter in "qQ" and dtype.isnative else dtype for letter, _, dtype in kinds]
        self.columns = names, *_index(map(_SHAPE, arrays)), dtypes, rows, offsets.tolist()


def _interleave(even: list[Any], odd: list[Any]) -> list[Any]:
    both = even + odd
    both[0::2], both[1::2] = even, odd
    return both


def _index(column: Iterator[Any]) -> tuple[list[Any], list[int]]:
    """The distinct values, and each row's index among them."""
    rows = list(column)
    index = {value: at for at, value in enumerate(dict.fromkeys(rows))}
    return list(index), list(map(index.__getitem__, rows))


def unbundle(data: memoryview, names: list[Any], *columns: list[Any]) -> dict[Any, np.ndarray]:
    shapes, dtypes = (map(columns[at].__getitem__, columns[at + 1]) for at in (0, 2))
    block = itertools.repeat(np.frombuffer(data, np.uint8))
    view: Callable[..., np.ndarray] = np.ndarray
    return dict(zip(names, map(view, shapes, dtypes, block, columns[4]), strict=True))


def bundled(value: Any) -> Any:
    """Something that arrives equal to `value`, and is quicker to send if that is a dict of many arrays."""
    if type(value) is not dict or len(value) < BUNDLE_ARRAYS:
        return value
    arrays = list(value.values())
    if set(map(type, arrays)) != {np.ndarray} or not all(map(_CONTIGUOUS, arrays)):
        return value
    dtypes = list(map(_DTYPE, arrays))
    distinct = dict(zip(map(id, dtypes), dtypes, strict=True)).values()
    if not all(map(is_simple, distinct)) or any_overlap(arrays):
        return value
    return Bundle(list(value), arrays)


def is_simple(dtype: np.dtype) -> bool:
    """Whether any equal dtype can stand for it. Equality overlooks metadata, in fields too, and alignment."""
    return not dtype.hasobject and dtype.metadata is None and dtype.names is None


def reduce_subclass(array: np.ndarray) -> Any:
    """Keeps the attributes that NumPy's own pickling drops, such as whether a mask is hard."""
    kind = type(array)
    is_masked = (kind.__module__, kind.__name__) == ("numpy.ma", "MaskedArray")
    if not is_masked and pickles_itself(kind, [np.ndarray], ("__reduce__", "__reduce_ex__", "__setstate__")):
        return NotImplemented
    return np.ndarray.view, (np.ndarray.view(array, np.ndarray), kind), state_of(array), None, None, restore
