"""A pickle and its buffers as one run of bytes, which is read in ranges and never joined unless asked.

A block is a table of lengths, the pickle, and then the buffers, each on a 64-byte boundary. The receiver
keeps a block in one piece of memory, and its arrays are views of that. A flag says that further bodies
follow, for arrays that overlap (views.py).
"""

from __future__ import annotations

import bisect
import itertools
import marshal
import pickle
import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from oarlock._codec.arrays import ALIGN, PADDINGS, LazyArray, SharedMemory, View, bytes_of

_BRIEF_BYTES = 1 << 20
_CANONICAL, _HAS_VIEWS = 1, 2

Progress = Callable[[], object]
Body = tuple[list[Any], list[int]]
"""The parts of a pickle or of one buffer, and their lengths in bytes."""


class ViewTable(NamedTuple):
    """A last body, with an entry for each of those just before it."""

    parts: list[Any]
    lengths: list[int]


class Block:
    """Its arrays must not change until it has been sent. Reading a resized one raises `BufferError`."""

    def __init__(self, bodies: list[Body], canonical: bool = False) -> None:
        sizes = [sum(lengths) for _, lengths in bodies]
        flags = _CANONICAL * canonical | _HAS_VIEWS * (type(bodies[-1]) is ViewTable)
        table = struct.pack(f"<II{len(sizes)}Q", len(sizes), flags, *sizes)
        self._parts: list[Any] = [table]
        self._lengths, at = [len(table)], len(table)
        for (parts, lengths), size_bytes in zip(bodies, sizes, strict=True):
            if padding := -at % ALIGN:
                self._parts.append(PADDINGS[padding])
                self._lengths.append(padding)
            self._parts += parts
            self._lengths += lengths
            at += padding + size_bytes
        self._starts = [0, *itertools.accumulate(self._lengths)]
        self.lazy = any(isinstance(parts[-1], LazyArray) for parts, _ in bodies)
        self.size_bytes = at

    def whole(self) -> bytes:
        whole = b"".join(self.pieces(0, self.size_bytes) if self.lazy else self._parts)
        _check_size(len(whole), self.size_bytes)
        return whole

    def copy_small_arrays(self, room_bytes: int) -> None:
        """Takes copies of its arrays, smallest first, as far as they fit. Those may then change."""
        borrowed = [index for index, part in enumerate(self._parts) if type(part) is not bytes]
        for index in sorted(borrowed, key=self._lengths.__getitem__):
            if (room_bytes := room_bytes - self._lengths[index]) < 0:
                break
            self._parts[index] = bytes(self._cut(index, 0, self.size_bytes))

    def _cut(self, index: int, start: int, stop: int) -> memoryview:
        part, at = self._parts[index], self._starts[index]
        start, stop = max(start - at, 0), min(stop - at, self._lengths[index])
        if isinstance(part, LazyArray):
            return part.read(start, stop) if start < stop else memoryview(b"")
        memory = bytes_of(part) if isinstance(part, np.ndarray) else memoryview(part)
        _check_size(memory.nbytes, self._lengths[index])
        return memory[start:stop]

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
        joined = memoryview(pieces[0] if len(pieces) == 1 else b"".join(pieces))
        _check_size(joined.nbytes, stop - start)
        return joined


def _check_size(found_bytes: int, expected_bytes: int) -> None:
    if found_bytes != expected_bytes:
        raise BufferError("an array was resized while it was being sent")


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        """In a canonical pickle, a persistent id is the value itself."""
        return value


class _Reader:
    """A pickle as a file that is read a frame at a time, with no copy of the whole."""

    def __init__(self, text: memoryview, on_progress: Progress | None) -> None:
        self._rest, self._on_progress = text, on_progress

    def _take(self, size_bytes: int) -> memoryview:
        if self._on_progress:
            self._on_progress()
        taken, self._rest = self._rest[:size_bytes], self._rest[size_bytes:]
        return taken

    def read(self, size_bytes: int) -> bytes:
        return bytes(self._take(size_bytes))

    def readinto(self, into: memoryview) -> int:
        into[:] = self._take(len(into))
        return len(into)

    def readline(self) -> bytes:
        raise pickle.UnpicklingError("protocol 5 has no lines")


def _with_views(bodies: list[Any]) -> list[Any]:
    for has_only_tensors, views in reversed(marshal.loads(bodies.pop())):
        memory = SharedMemory.over(bodies.pop(), has_only_tensors)
        for index, *place in views:
            bodies[index] = View(memory, *place)
    return bodies


def bodies_in(data: bytes | bytearray | memoryview) -> list[memoryview]:
    block, (count,) = memoryview(data), struct.unpack_from("<I", data)
    bodies, at = [], 8 * (count + 1)
    for length in struct.unpack_from(f"<{count}Q", block, 8):
        at += -at % ALIGN
        bodies.append(block[at : at + length])
        at += length
    return bodies


def load(
    data: bytes | bytearray | memoryview, on_progress: Progress | None = None, seeds: Sequence[object] = ()
) -> Any:
    """Rebuilds a value from a verified block. It copies `bytes`, and takes over anything else.

    `on_progress` is called for about every 64 KiB of a long pickle. `seeds` are the receiver's objects for
    those that the pickler's memo was seeded with.
    """
    bodies = bodies_in(block := bytearray(data) if isinstance(data, bytes) else data)
    flags = struct.unpack_from("<II", block)[1]
    text, buffers = bodies[0], [*seeds, *(_with_views(bodies[1:]) if flags & _HAS_VIEWS else bodies[1:])]
    if flags & _CANONICAL or (on_progress and len(text) > _BRIEF_BYTES):
        return _Unpickler(_Reader(text, on_progress), buffers=buffers).load()
    return pickle.loads(text, buffers=buffers)
