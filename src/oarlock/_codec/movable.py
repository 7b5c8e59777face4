"""Reads a tensor whose storage another thread may resize, which frees its memory without the GIL.

Nothing here touches that memory directly. Each piece is copied through the kernel from wherever the storage
then is, and counts only if it has not moved meanwhile.
"""

from __future__ import annotations

from typing import Any, Self

import numpy as np

from oarlock._codec.arrays import LazyArray, allocate, bytes_of
from oarlock._codec.regions import Region
from oarlock._os.pages import copy_if_mapped

_MOVES = 8
_SMALL_BYTES, _LARGE_BYTES = 1 << 16, 1 << 22


class Movable(LazyArray):
    """The tensor's elements as `dtype`, which has their size. `read` is for a contiguous one."""

    def __init__(self, storage: Any, origin: int, region: Region, dtype: np.dtype) -> None:
        """`region` is where the elements were while the storage was at `origin`."""
        super().__init__(dtype, region.shape)
        self.storage, self.origin, self.region = storage, origin, region
        self._offset = region.address - origin

    @classmethod
    def of(cls, tensor: Any, dtype: np.dtype) -> Self:
        origin, size = (storage := tensor.untyped_storage()).data_ptr(), dtype.itemsize
        strides = tuple(stride * size for stride in tensor.stride())
        region = Region(origin + tensor.storage_offset() * size, size, tuple(tensor.shape), strides)
        return cls(storage, origin, region, dtype)

    def read(self, start: int, stop: int) -> memoryview:
        storage, copy = self.storage, allocate(stop - start)
        for _ in range(_MOVES):
            place = storage.data_ptr(), storage.nbytes()
            if place[1] < self._offset + stop:
                break
            is_copied = copy_if_mapped(place[0] + self._offset + start, copy)
            if is_copied and place == (storage.data_ptr(), storage.nbytes()):
                return copy
        raise BufferError("a tensor was resized while it was being sent")


class Gathered(Movable):
    """Takes a dense copy at once, whatever the strides."""

    def __init__(self, storage: Any, origin: int, region: Region, dtype: np.dtype) -> None:
        super().__init__(storage, origin, region, dtype)
        self._strides, self._copy = region.strides, np.empty(self.shape, dtype)
        self._gather(self._copy, 0)

    def read(self, start: int, stop: int) -> memoryview:
        return bytes_of(self._copy)[start:stop]

    def _gather(self, out: np.ndarray, start: int) -> None:
        """Halves the widest axis until a part, with its gaps, is worth reading in one piece."""
        spans = [(length - 1) * stride for length, stride in zip(out.shape, self._strides, strict=True)]
        if (size_bytes := sum(spans) + out.itemsize) <= max(min(8 * out.nbytes, _LARGE_BYTES), _SMALL_BYTES):
            out[...] = np.ndarray(
                out.shape, out.dtype, super().read(start, start + size_bytes), 0, self._strides
            )
            return
        axis = spans.index(max(spans))
        first, second = np.split(out, [half := out.shape[axis] // 2], axis)
        self._gather(first, start)
        self._gather(second, start + half * self._strides[axis])
