"""Refuses a checkpoint that a parallel download left with holes, since the format has no checksums.

A good file may have holes too, where its zeros were left out. A name that is a SHA-256 settles the matter.
Otherwise a long hole is taken for zeros only if it stays out of every tensor that has other values.
"""

from __future__ import annotations

import errno
import hashlib
import math
import os
import re
from collections.abc import Iterable, Iterator
from typing import BinaryIO

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._codec.tensors import dtype_named

_LONG_BYTES = 1 << 20
"""The least that download tools fetch as one part. A few rows of padding are shorter."""
_BLOCK_BYTES = 4096


def refuse_holes(path: str, tensors: Iterable[tuple[str, TensorSlice]]) -> None:
    """Raises `ValueError` or `OSError`."""
    with open(path, "rb", buffering=0) as file:
        if not (holes := list(_extents(file, 0, os.fstat(file.fileno()).st_size, os.SEEK_HOLE))):
            return
        if re.fullmatch("[0-9a-f]{64}", digest := os.path.basename(os.path.realpath(path))):
            file.seek(0)
            if hashlib.file_digest(file, "sha256").hexdigest() != digest:
                raise ValueError(f"{path} has holes, and its SHA-256 is not its name: download it again")
            return
        holes = [(start, stop) for start, stop in holes if stop - start >= _LONG_BYTES]
        for name, tensor in tensors if holes else ():
            first = tensor.offset
            last = first + math.prod(tensor.stored_shape) * dtype_named(tensor.stored_dtype).itemsize
            missing_bytes = sum(max(min(stop, last) - max(start, first), 0) for start, stop in holes)
            if missing_bytes >= _BLOCK_BYTES and not _is_zeros(file, first, last):
                raise ValueError(
                    f"{path} has a hole where {missing_bytes} bytes of {name!r} should be, as an unfinished"
                    " download does: download it again. If they are meant to be zeros, copy it with"
                    " `cp --sparse=never`, or link to it under a name that is its SHA-256"
                )


def _extents(file: BinaryIO, start: int, stop: int, kind: int) -> Iterator[tuple[int, int]]:
    """The holes in a range, or the data. A file system that cannot tell has no holes."""

    def seek(offset: int, whence: int) -> int:
        try:
            return min(os.lseek(file.fileno(), offset, whence), stop)
        except OSError as error:
            if error.errno not in (errno.ENXIO, errno.EINVAL):
                raise
            return stop

    other = os.SEEK_DATA if kind == os.SEEK_HOLE else os.SEEK_HOLE
    while (first := seek(start, kind)) < stop and (start := seek(first, other)) > first:
        yield first, start


def _is_zeros(file: BinaryIO, start: int, stop: int) -> bool:
    return not any(
        os.pread(file.fileno(), min(_LONG_BYTES, last - at), at).strip(b"\0")
        for first, last in _extents(file, start, stop, os.SEEK_DATA)
        for at in range(first, last, _LONG_BYTES)
    )
