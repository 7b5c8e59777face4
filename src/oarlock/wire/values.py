"""Python values as bytes. Array memory is referred to, not copied, until it is sent.

A parcel is a table of lengths, a pickle and the pickle's buffers, each buffer on a 64-byte boundary. The
receiver keeps the parcel in one block, and its arrays are views of that block.
"""

from __future__ import annotations

import bisect
import io
import pickle
import struct
from collections.abc import Callable
from typing import Any, Literal

import cloudpickle
import numpy as np

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
"""Exact types that `marshal` carries faithfully."""

_ALIGN = 64
_PADDING = memoryview(bytes(_ALIGN))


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


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: list[Any]

    def reducer_override(self, value: Any) -> Any:
        if type(value) in (np.ndarray, np.memmap) and value.nbytes and not value.dtype.hasobject:
            order = "F" if value.flags.fnc else "C"
            flat = np.ascontiguousarray(value.T if order == "F" else value)
            data = bytes_of(flat)
            if data.readonly:
                # Pickle would make the receiver's own copy read-only too. Nothing writes through this.
                data = np.asarray(_Writable(flat)).data
            return _array, (pickle.PickleBuffer(data), value.dtype, value.shape, order)
        if isinstance(value, Handle):
            self.handles.append(value)
            return value.recipe()
        if value is _array:
            return NotImplemented
        return super().reducer_override(value)


class _Writable:
    def __init__(self, array: np.ndarray) -> None:
        self.array = array
        address = array.ctypes.data
        self.__array_interface__ = {"data": (address, False), "shape": (array.nbytes,), "typestr": "|u1"}


class Parcel:
    """A value ready to send. Its arrays must not change until it has gone."""

    def __init__(self, value: object) -> None:
        buffers: list[pickle.PickleBuffer] = []
        file = io.BytesIO()
        pickler = _Pickler(file, 5, buffers.append)
        pickler.handles = self.handles = list[Any]()
        pickler.dump(value)
        bodies = [file.getbuffer(), *(buffer.raw() for buffer in buffers)]
        table = struct.pack(f"<{len(bodies) + 1}Q", len(bodies), *map(len, bodies))
        self._parts, self._starts, at = [memoryview(table)], [0], len(table)
        for body in bodies:
            if padding := -at % _ALIGN:
                self._parts.append(_PADDING[:padding])
                self._starts.append(at)
            self._parts.append(body)
            self._starts.append(at + padding)
            at += padding + len(body)
        self.size_bytes = at

    def whole(self) -> bytes:
        return b"".join(self._parts)

    def read(self, start: int, stop: int) -> memoryview:
        """Copies only where the range spans several parts."""
        first = bisect.bisect_right(self._starts, start) - 1
        last = bisect.bisect_left(self._starts, stop) - 1
        parts = self._parts[first : last + 1]
        parts[-1] = parts[-1][: stop - self._starts[last]]
        parts[0] = parts[0][start - self._starts[first] :]
        return parts[0] if first == last else memoryview(b"".join(parts))


def load(parcel: bytes | memoryview) -> Any:
    """Rebuilds a value from a verified parcel. It takes over a memoryview and copies `bytes`."""
    block = memoryview(bytearray(parcel)) if isinstance(parcel, bytes) else parcel
    (count,) = struct.unpack_from("<Q", block)
    bodies, at = [], 8 * (count + 1)
    for length in struct.unpack_from(f"<{count}Q", block, 8):
        at += -at % _ALIGN
        bodies.append(block[at : at + length])
        at += length
    return pickle.loads(bodies[0], buffers=bodies[1:])
