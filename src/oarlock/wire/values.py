"""Python values as bytes. Array memory is referred to, not copied, until it is sent.

A parcel is a table of lengths, a pickle and the pickle's buffers, each buffer on a 64-byte boundary. The
receiver keeps the parcel in one block, and its arrays are views of that block.
"""

from __future__ import annotations

import bisect
import io
import itertools
import math
import operator
import pickle
import struct
import types
from collections.abc import Callable, Iterator
from typing import Any, Literal

import cloudpickle
import numpy as np

from oarlock.wire.code import reduce_code, spare_original
from oarlock.wire.tensors import is_tensor, reduce_tensor

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
"""Exact types that `marshal` carries faithfully."""
SPAN_BYTES = 1 << 20
"""How much is copied at a time on the way out, where a copy is needed."""

_ALIGN = 64
_PADDINGS = [bytes(count) for count in range(_ALIGN)]
_BUNDLE_ARRAYS = 64
_CONTIGUOUS, _DTYPE, _NBYTES, _SHAPE = map(
    operator.attrgetter, ("flags.c_contiguous", "dtype", "nbytes", "shape")
)


def bytes_of(array: np.ndarray) -> memoryview:
    """The memory of a C-contiguous array, whatever its dtype."""
    return np.frombuffer(array, np.uint8).data if array.nbytes else memoryview(bytearray())


def allocate(size_bytes: int) -> memoryview:
    """Aligned memory that is not cleared. NumPy asks for huge pages when it is large."""
    block = np.empty(size_bytes + _ALIGN, np.uint8)
    start = -block.ctypes.data % _ALIGN
    return block.data[start : start + size_bytes]


def _array(data: memoryview, dtype: np.dtype, shape: tuple[int, ...], order: Literal["C", "F"]) -> np.ndarray:
    return np.ndarray(shape, dtype, data, order=order)


class Handle:
    """Stands for a value that the receiver already has."""

    __slots__ = ()

    def recipe(self) -> tuple[Callable[..., Any], tuple[Any, ...]]:
        """A function and its arguments that give the value at the receiver."""
        raise NotImplementedError


class LazyArray:
    """Arrives as an array, but its bytes are produced only while it is sent, a range at a time."""

    def __init__(self, dtype: np.dtype, shape: tuple[int, ...]) -> None:
        self.dtype, self.shape, self.nbytes = dtype, shape, dtype.itemsize * math.prod(shape)

    def read(self, start: int, stop: int) -> memoryview:
        """Those bytes of the array in C order. Several threads may call this at once."""
        raise NotImplementedError


class _Strided(LazyArray):
    def __init__(self, array: np.ndarray) -> None:
        super().__init__(array.dtype, array.shape)
        # Copying a structured array by its fields would leave the padding between them uninitialized.
        self._array = array.view(f"V{array.itemsize}") if array.dtype.names else array

    def read(self, start: int, stop: int) -> memoryview:
        array = self._array
        row_bytes = self.nbytes // len(array)
        first, last = start // row_bytes, -(-stop // row_bytes)
        if array.ndim == 1 or row_bytes <= stop - start:
            rows = bytes_of(np.ascontiguousarray(array[first:last]))
            return rows[start - first * row_bytes : stop - first * row_bytes]
        pieces = (
            _Strided(array[row]).read(max(start - row * row_bytes, 0), min(stop - row * row_bytes, row_bytes))
            for row in range(first, last)
        )
        return memoryview(b"".join(pieces))


class _Bundle:
    """A dict of many arrays, pickled by columns, because pickling each array takes several microseconds."""

    def __init__(self, names: list[Any], arrays: list[np.ndarray]) -> None:
        self.parts: list[Any] = arrays
        self.lengths = list(map(_NBYTES, arrays))
        sizes = np.array(self.lengths, np.int64)
        gaps = -sizes % _ALIGN
        offsets = np.cumsum(sizes + gaps) - sizes - gaps
        if gaps.any():
            self.parts = _interleave(arrays, [_PADDINGS[gap] for gap in gaps.tolist()])
            self.lengths = _interleave(self.lengths, gaps.tolist())
        self.columns = names, *_code(map(_SHAPE, arrays)), *_code(map(_DTYPE, arrays)), offsets.tolist()


def _interleave(even: list[Any], odd: list[Any]) -> list[Any]:
    both = even + odd
    both[0::2], both[1::2] = even, odd
    return both


def _code(column: Iterator[Any]) -> tuple[list[Any], list[int]]:
    """The distinct values, and each row's index among them."""
    rows = list(column)
    index = {value: at for at, value in enumerate(dict.fromkeys(rows))}
    return list(index), list(map(index.__getitem__, rows))


def _unbundle(data: memoryview, names: list[Any], *columns: list[Any]) -> dict[Any, np.ndarray]:
    shapes, dtypes = (map(columns[at].__getitem__, columns[at + 1]) for at in (0, 2))
    block = itertools.repeat(np.frombuffer(data, np.uint8))
    view: Callable[..., np.ndarray] = np.ndarray
    return dict(zip(names, map(view, shapes, dtypes, block, columns[4]), strict=True))


def bundled(value: Any) -> Any:
    """Something that arrives equal to `value`, and is quicker to send if that is a dict of many arrays."""
    if type(value) is not dict or len(value) < _BUNDLE_ARRAYS:
        return value
    arrays = list(value.values())
    if set(map(type, arrays)) != {np.ndarray} or not all(map(_CONTIGUOUS, arrays)):
        return value
    dtypes = list(map(_DTYPE, arrays))
    distinct = dict(zip(map(id, dtypes), dtypes, strict=True)).values()
    if len(set(map(id, arrays))) < len(arrays) or any(d.hasobject or d.metadata for d in distinct):
        return value
    return _Bundle(list(value), arrays)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: list[Any]
    bodies: dict[pickle.PickleBuffer, tuple[list[Any], list[int]]]

    def _stand_in(self, parts: list[Any], lengths: list[int]) -> pickle.PickleBuffer:
        """A buffer for the pickle, in whose place the receiver finds `parts`, joined and writable."""
        buffer = pickle.PickleBuffer(bytearray())
        self.bodies[buffer] = parts, lengths
        return buffer

    def reducer_override(self, value: Any) -> Any:
        if type(value) in (np.ndarray, np.memmap) and not value.dtype.hasobject:
            if not value.nbytes:
                return np.ndarray, (value.shape, value.dtype)
            order = "F" if value.flags.fnc else "C"
            flat = value.T if order == "F" else value
            data = self._stand_in([flat if flat.flags.c_contiguous else _Strided(flat)], [value.nbytes])
            return _array, (data, value.dtype, value.shape, order)
        if value is _array:
            return NotImplemented
        if isinstance(value, Handle):
            self.handles.append(value)
            return value.recipe()
        if isinstance(value, LazyArray):
            return _array, (self._stand_in([value], [value.nbytes]), value.dtype, value.shape, "C")
        if type(value) is _Bundle:
            return _unbundle, (self._stand_in(value.parts, value.lengths), *value.columns)
        if type(value) is types.CodeType:
            return reduce_code(value)
        if isinstance(value, type):
            return spare_original(value, super().reducer_override(value))
        return (is_tensor(value) and reduce_tensor(value)) or super().reducer_override(value)


class _CanonicalPickler(_Pickler):
    """Pickle writes a back-reference for an object that it has seen, so its output depends on which equal
    strings, dtypes and tuples happen to be one object. A persistent id stands in for each, to hide that."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._seen: dict[Any, Any] = {}

    def persistent_id(self, value: Any) -> Any:
        if type(value) in (str, bytes) or (isinstance(value, np.dtype) and not value.metadata):
            return self._seen.setdefault((type(value), value), value)
        return (*value,) if type(value) is tuple and value else None


class _CanonicalUnpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        return value


class Parcel:
    """A value ready to send. Its arrays must not change until it has gone.

    With `canonical`, equal values give equal bytes, in any process, unless they hold sets or code.
    """

    def __init__(self, value: object, canonical: bool = False) -> None:
        buffers: list[pickle.PickleBuffer] = []
        text: list[Any] = []
        # Pickle hands a large `bytes` to `write` as it is, so collecting the writes copies nothing.
        file = types.SimpleNamespace(write=text.append)
        pickler = (_CanonicalPickler if canonical else _Pickler)(file, 5, buffers.append)
        pickler.handles = self.handles = list[Any]()
        pickler.bodies = {}
        pickler.dump(bundled(value))
        bodies = [(text, list(map(len, text)))]
        bodies += [pickler.bodies.get(each) or ([each.raw()], [each.raw().nbytes]) for each in buffers]
        sizes = [sum(lengths) for _, lengths in bodies]
        table = struct.pack(f"<II{len(sizes)}Q", len(sizes), canonical, *sizes)
        self._parts: list[Any] = [table]
        self._lengths, at = [len(table)], len(table)
        for (parts, lengths), size_bytes in zip(bodies, sizes, strict=True):
            if padding := -at % _ALIGN:
                self._parts.append(_PADDINGS[padding])
                self._lengths.append(padding)
            self._parts += parts
            self._lengths += lengths
            at += padding + size_bytes
        self._starts = [0, *itertools.accumulate(self._lengths)]
        self.lazy = any(isinstance(parts[0], LazyArray) for parts, _ in bodies)
        self.size_bytes = at

    @property
    def fragmented(self) -> bool:
        """Whether it is mostly small arrays, which must be joined to be sent."""
        return not self.lazy and len(self._parts) > max(_BUNDLE_ARRAYS, 2 * self.size_bytes // SPAN_BYTES)

    def whole(self) -> bytes:
        return b"".join(self.pieces(0, self.size_bytes) if self.lazy else self._parts)

    def _cut(self, index: int, start: int, stop: int) -> memoryview:
        part, at = self._parts[index], self._starts[index]
        start, stop = max(start - at, 0), min(stop - at, self._lengths[index])
        if isinstance(part, LazyArray):
            return part.read(start, stop) if start < stop else memoryview(b"")
        return (bytes_of(part) if isinstance(part, np.ndarray) else memoryview(part))[start:stop]

    def pieces(self, start: int, stop: int) -> list[Any]:
        """Contiguous buffers that make up a range, which must not be empty. The first is a byte view."""
        first = bisect.bisect_right(self._starts, start) - 1
        last = bisect.bisect_left(self._starts, stop) - 1
        pieces = self._parts[first : last + 1]
        for index in range(first, last + 1) if self.lazy else {first, last}:
            pieces[index - first] = self._cut(index, start, stop)
        return pieces

    def read(self, start: int, stop: int) -> memoryview:
        """Copies only where the range spans several parts, or a lazy one."""
        pieces = self.pieces(start, stop)
        return memoryview(pieces[0] if len(pieces) == 1 else b"".join(pieces))

    def cuts(self, start: int, stop: int, longest_bytes: int, copied_bytes: int = SPAN_BYTES) -> list[int]:
        """The edges of spans that cover a range: long where `read` copies nothing, and short elsewhere."""
        edges = [start]
        while start < stop:
            index = bisect.bisect_right(self._starts, start) - 1
            free_bytes = 0 if isinstance(self._parts[index], LazyArray) else self._starts[index + 1] - start
            start += min(max(free_bytes, copied_bytes), longest_bytes, stop - start)
            edges.append(start)
        return edges

    def spans(self, start: int, stop: int) -> Iterator[memoryview]:
        return itertools.starmap(self.read, itertools.pairwise(self.cuts(start, stop, stop - start)))


def load(parcel: bytes | bytearray | memoryview) -> Any:
    """Rebuilds a value from a verified parcel. It copies `bytes`, and takes over anything else."""
    block = memoryview(bytearray(parcel) if isinstance(parcel, bytes) else parcel)
    count, canonical = struct.unpack_from("<II", block)
    bodies, at = [], 8 * (count + 1)
    for length in struct.unpack_from(f"<{count}Q", block, 8):
        at += -at % _ALIGN
        bodies.append(block[at : at + length])
        at += length
    if canonical:
        return _CanonicalUnpickler(io.BytesIO(bodies[0]), buffers=bodies[1:]).load()
    return pickle.loads(bodies[0], buffers=bodies[1:])
