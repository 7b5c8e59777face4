"""Reads the header of one safetensors file, and checks that the file is complete.

The safetensors library is not used: it maps the whole file, and reports any failure to open it as absence.
"""

from __future__ import annotations

import contextlib
import errno
import math
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, BinaryIO, NamedTuple

import msgspec

from oarlock._codec.tensor_slices import FileVersion, TensorSlice

_DTYPES = {
    "BOOL": ("bool", 8),
    "BF16": ("bfloat16", 16),
    "C64": ("complex64", 64),
    "F8_E4M3": ("float8_e4m3fn", 8),
    "F8_E4M3FNUZ": ("float8_e4m3fnuz", 8),
    "F8_E5M2": ("float8_e5m2", 8),
    "F8_E5M2FNUZ": ("float8_e5m2fnuz", 8),
    "F8_E8M0": ("float8_e8m0fnu", 8),
    **{f"F{bits}": (f"float{bits}", bits) for bits in (16, 32, 64)},
    **{f"I{bits}": (f"int{bits}", bits) for bits in (8, 16, 32, 64)},
    **{f"U{bits}": (f"uint{bits}", bits) for bits in (8, 16, 32, 64)},
}
_PACKED_DTYPES = "F4", "F6_E2M3", "F6_E3M2"
_MAX_HEADER_BYTES = 100_000_000  # The format's own limit.
_SIGNATURES = {
    (b"version https://git-lfs",): "a Git LFS pointer, whose file was never downloaded: run `git lfs pull`",
    (b"/annex/objects/",): "a git-annex pointer, whose file was never downloaded: run `git annex get`",
    (b"<!doctype", b"<html", b"<?xml"): "a web page, which a failed download saved: download it again",
    (b"pk\3\4", b"\x80\2"): "a PyTorch pickle or a zip archive: convert it to safetensors",
    (b"gguf",): "a GGUF file: convert it to safetensors",
}
_Count = Annotated[int, msgspec.Meta(ge=0)]


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[_Count, ...]
    data_offsets: tuple[_Count, _Count]


class StoredTensor(NamedTuple):
    whole: TensorSlice
    version: FileVersion
    """Of its file, from before the header was read."""


def status_of(path: Path) -> os.stat_result:
    """As `path.stat()`, but an error names the link or the folder that is at fault."""
    try:
        return path.stat()
    except FileNotFoundError:
        for link in (path, *path.parents):
            if link.is_symlink() and not link.exists():
                why = "which was never downloaded, or was deleted or not copied"
                raise FileNotFoundError(f"{link} is a link to {link.readlink()}, {why}") from None
        raise
    except PermissionError:
        for folder in reversed(Path(os.path.realpath(path)).parents):
            if not os.access(folder, os.X_OK, effective_ids=True):
                raise PermissionError(
                    errno.EACCES, "No permission to enter the folder", str(folder)
                ) from None
        raise


@contextlib.contextmanager
def parsing(path: Path, kind: str) -> Iterator[BinaryIO]:
    """Opens a file. A `ValueError` from the block is replaced by one that says what the file really is."""
    if not stat.S_ISREG(status_of(path).st_mode):
        raise ValueError(f"{path} is not a regular file")
    with path.open("rb") as file:
        try:
            yield file
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            start = os.pread(file.fileno(), 64, 0).lstrip().lower()
            known = (what for signatures, what in _SIGNATURES.items() if start.startswith(signatures))
            raise ValueError(f"{path} is {next(known, f'truncated, or is not {kind}: {error}')}") from None


def read_header(path: Path) -> dict[str, StoredTensor]:
    """Raises `ValueError` or `OSError`."""
    with parsing(path, "a safetensors file") as file:
        version = FileVersion.of(os.fstat(file.fileno()))
        entries, data_start = _read_entries(file, version.size_bytes), file.tell()
    tensors, absolute = {}, os.fsencode(path.absolute())
    for name, entry in entries.items():
        if entry.dtype in _PACKED_DTYPES:
            raise ValueError(f"{name!r} in {path} has the dtype {entry.dtype}, which NumPy cannot hold")
        dtype, offset = _DTYPES[entry.dtype][0], data_start + entry.data_offsets[0]
        tensors[name] = StoredTensor(TensorSlice(absolute, offset, dtype, entry.shape, dtype), version)
    return tensors


def _read_entries(file: BinaryIO, size_bytes: int) -> dict[str, _Entry]:
    """Checks that the tensors' sizes match their shapes, and that they tile the rest of the file."""
    header_bytes = int.from_bytes(start := file.read(8), "little")
    if not 0 < header_bytes <= _MAX_HEADER_BYTES:
        raise ValueError(f"it starts with {start + file.read(32)!r}" if start else "it is empty")
    if (data_start := 8 + header_bytes) > size_bytes:
        raise ValueError(f"it ends inside its header, after {size_bytes} bytes")
    header = msgspec.json.decode(file.read(header_bytes), type=dict[str, msgspec.Raw])
    header.pop("__metadata__", None)
    entries, end = {name: msgspec.json.decode(entry, type=_Entry) for name, entry in header.items()}, 0
    for name, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
        if entry.data_offsets[0] != end:
            raise ValueError(f"{name!r} does not start where the tensor before it ends")
        bits, end = 8 * (entry.data_offsets[1] - end), entry.data_offsets[1]
        if entry.dtype in _PACKED_DTYPES:
            continue
        if entry.dtype not in _DTYPES:
            raise ValueError(f"{name!r} has the unknown dtype {entry.dtype}")
        if bits != math.prod(entry.shape) * _DTYPES[entry.dtype][1]:
            raise ValueError(f"the size of {name!r} does not match its shape")
    if size_bytes != data_start + end:
        raise ValueError(f"it has {size_bytes} bytes, and its header describes {data_start + end}")
    return entries
