"""Pushes a safetensors checkpoint, split by a rule, reading each piece from its file as it is sent.

Every file and the rule are checked before a byte moves, and the result takes effect in one command. Files
are read, not mapped, so one that is cut short or replaced meanwhile gives an error and not a bus fault.
"""

from __future__ import annotations

import fnmatch
import math
import operator
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from oarlock.controller.shards import Share
from oarlock.wire.tensors import dtype_named
from oarlock.wire.values import LazyArray, bytes_of

Rule = Mapping[str, int | None] | Callable[[str], int | None]
"""For a tensor's name, the axis to split it along, or None to give every worker all of it."""

_DTYPES = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    "C64": "complex64",
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"{kind[0].upper()}{bits}": f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)},
}
_WINDOW_BYTES = 1 << 19


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


class _File:
    """Opened for each read, so that a folder of any size needs no more descriptors than there are lanes."""

    def __init__(self, path: Path) -> None:
        self.path, self._version = path.absolute(), _version(path.stat())

    def read_into(self, buffer: np.ndarray, offset: int) -> None:
        fd = os.open(self.path, os.O_RDONLY)
        try:
            whole = os.preadv(fd, [buffer.data], offset) == buffer.nbytes
            if not whole or _version(os.fstat(fd)) != self._version:
                raise ValueError(f"{self.path} changed while it was being read")
        finally:
            os.close(fd)

    def read(self, offset: int, size_bytes: int) -> memoryview:
        self.read_into(buffer := np.empty(size_bytes, np.uint8), offset)
        return buffer.data


def _version(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


@dataclass
class _Tensor:
    file: _File
    offset: int
    dtype: np.dtype
    shape: tuple[int, ...]


class _Slice(LazyArray):
    """Part `index` of `count` along an axis. In the file, that is equal runs of bytes at a fixed stride."""

    def __init__(self, tensor: _Tensor, axis: int | None, index: int, count: int) -> None:
        shape, self._file, self._offset = list(tensor.shape), tensor.file, tensor.offset
        self._stride_bytes = self._run_bytes = tensor.dtype.itemsize * math.prod(shape[axis or 0 :])
        if axis is not None:
            each, extra = divmod(shape[axis], count)
            unit_bytes = tensor.dtype.itemsize * math.prod(shape[axis + 1 :])
            shape[axis] = each + (index < extra)
            self._offset += (index * each + min(index, extra)) * unit_bytes
            self._run_bytes = shape[axis] * unit_bytes
        super().__init__(tensor.dtype, tuple(shape))

    def read(self, start: int, stop: int) -> memoryview:
        run, stride = self._run_bytes, self._stride_bytes
        out, at = np.empty(stop - start, np.uint8), start
        while at < stop:
            row, within = divmod(at, run)
            offset = self._offset + row * stride + within
            rows = 0 if within else min((stop - at) // run, _WINDOW_BYTES // stride)
            size_bytes = rows * run if rows > 1 else min(run - within, stop - at)
            piece = out[at - start :][:size_bytes]
            if rows > 1:
                # Reading the gaps between short runs is quicker than a call for each run.
                window = self._file.read(offset, (rows - 1) * stride + run)
                piece.reshape(rows, run)[:] = np.ndarray((rows, run), np.uint8, window, strides=(stride, 1))
            else:
                self._file.read_into(piece, offset)
            at += size_bytes
        return bytes_of(out)


def _read_file(path: Path) -> dict[str, _Tensor]:
    import safetensors

    file = _File(path)
    if not path.is_file():
        raise ValueError(f"{path} is not a regular file")
    try:
        # The library checks that the tensors' sizes match their shapes and tile the file, but has no offsets.
        with safetensors.safe_open(path, "numpy"):  # type: ignore[no-untyped-call, unused-ignore]
            header_bytes = int.from_bytes(file.read(0, 8), "little")
        header = msgspec.json.decode(file.read(8, header_bytes), type=dict[str, msgspec.Raw])
        header.pop("__metadata__", None)
        entries = {name: msgspec.json.decode(entry, type=_Entry) for name, entry in header.items()}
    except (safetensors.SafetensorError, msgspec.DecodeError) as error:
        raise ValueError(f"{path} is truncated, or is not a safetensors file: {error}") from None
    for name, entry in entries.items():
        if entry.dtype not in _DTYPES:
            raise ValueError(f"{name!r} in {path} has the dtype {entry.dtype}, which NumPy cannot hold")
    return {
        name: _Tensor(
            file, 8 + header_bytes + each.data_offsets[0], dtype_named(_DTYPES[each.dtype]), each.shape
        )
        for name, each in entries.items()
    }


def _read_indexed(index: Path) -> dict[str, _Tensor]:
    try:
        places = msgspec.json.decode(index.read_bytes(), type=_Index).weight_map
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ValueError(f"{index} is not a safetensors index: {error}") from None
    files = {}
    for file in dict.fromkeys(places.values()):
        if Path(file).is_absolute() or ".." in Path(file).parts:
            raise ValueError(f"{index} names {file!r}, which is outside its folder")
        files[file] = _read_file(index.parent / file)
    for name, file in places.items():
        if name not in files[file]:
            raise ValueError(f"{index} puts {name!r} in {file}, which lacks it")
    return {name: files[file][name] for name, file in places.items()}


def _read(path: Path) -> dict[str, _Tensor]:
    if not path.is_dir():
        return _read_indexed(path) if path.suffix == ".json" else _read_file(path)
    if len(indexes := sorted(path.glob("*.safetensors.index.json"))) > 1:
        raise ValueError(
            f"{path} has several indexes, so name one: {', '.join(each.name for each in indexes)}"
        )
    if indexes:
        return _read_indexed(indexes[0])
    if not (files := sorted(path.glob("*.safetensors"))):
        raise FileNotFoundError(f"{path} has no .safetensors file")
    tensors: dict[str, _Tensor] = {}
    for file in files:
        # Without an index, only the names show that a file of a numbered set is absent.
        stem, numbered, total = file.stem.rpartition("-of-")
        if numbered and total.isdecimal() and stem[-1:].isdecimal():
            found = sum(each.stem.endswith(f"-of-{total}") for each in files)
            if found < int(total):
                raise FileNotFoundError(f"{path} has only {found} of its {int(total)} files")
        for name, tensor in _read_file(file).items():
            if (first := tensors.setdefault(name, tensor)) is not tensor:
                raise ValueError(f"{name!r} is in both {first.file.path} and {file}")
    return tensors


def _axes(rule: Rule, tensors: dict[str, _Tensor]) -> dict[str, int | None]:
    axes: dict[str, int | None] = dict.fromkeys(tensors)
    if isinstance(rule, Mapping):
        for pattern, axis in reversed(list(rule.items())):
            if not (names := [pattern] if pattern in tensors else fnmatch.filter(tensors, pattern)):
                raise ValueError(f"the rule's pattern {pattern!r} matches no tensor")
            axes |= dict.fromkeys(names, axis)
    elif callable(rule):
        axes = {name: rule(name) for name in tensors}
    else:
        raise TypeError(f"a rule is a mapping or a function, not {type(rule).__name__}")
    for name, axis in axes.items():
        if axis is not None:
            shape = tensors[name].shape
            if isinstance(axis, bool) or not hasattr(axis, "__index__"):
                raise TypeError(f"the rule must give an axis or None for {name!r}, not {axis!r}")
            if not -len(shape) <= axis < len(shape):
                raise ValueError(f"cannot split {name!r} of shape {shape} along axis {axis}")
            axes[name] = operator.index(axis) % len(shape)
    return axes


def shares_of(path: str | os.PathLike[str], rule: Rule | None, order: list[int]) -> list[Share]:
    """Reads only the headers. Raises `ValueError`, `TypeError` or `OSError`."""
    tensors = dict(sorted(_read(Path(path)).items()))
    axes = _axes({} if rule is None else rule, tensors)

    def share(index: int) -> dict[str, _Slice]:
        return {name: _Slice(tensor, axes[name], index, len(order)) for name, tensor in tensors.items()}

    if all(axis is None for axis in axes.values()):
        return [(partial(share, 0), order)]
    return [(partial(share, index), [rank]) for index, rank in enumerate(order)]
