"""The caller's arrays and tensors, as memory that a collective can read and write."""

from __future__ import annotations

import functools
import sys
from array import ArrayType
from collections.abc import Callable
from mmap import mmap
from typing import Any

import numpy as np
from xxhash import xxh3_64_hexdigest

from oarlock._codec.tensors import is_tensor, to_array
from oarlock._compat.signals import saving_signals
from oarlock._compat.torch_tensors import has_training_state, note_write

_BLOCK_BYTES = 4 << 20
_MAX_DTYPE_CHARS, _MAX_DIMENSIONS = 200, 64
_FLAT = int, float, np.generic, str, bytes, bytearray, memoryview, ArrayType, mmap, range, dict
"""NumPy finds no arrays in these."""
new_array: Callable[[Any, np.dtype], np.ndarray] = np.ndarray
"""Takes a shape and a dtype. `np.empty` would widen strings of no width."""


def as_array(x: Any) -> np.ndarray:
    """A view of an array or a tensor, in its own layout. Anything else is converted, unless it has a mask."""
    if is_tensor(x):
        return to_array(x)
    if type(x) is np.ndarray:
        return x
    if hasattr(x, "__array__"):
        x = np.asanyarray(x)
    # Another stream may be half way through importing it.
    if (masked := getattr(sys.modules.get("numpy.ma.core"), "MaskedArray", None)) and _holds(x, masked):
        raise TypeError(
            "a collective would drop this array's mask: pass x.filled(value), or use one that takes any "
            "value, such as allgather_object"
        )
    return np.asarray(x)


def _holds(x: Any, kind: type, depth: int = 0) -> bool:
    """Whether NumPy would meet an array of that kind as it converted `x`."""
    if isinstance(x, _FLAT) or depth > _MAX_DIMENSIONS:
        return False
    if hasattr(x, "__array__"):
        return isinstance(np.asanyarray(x), kind)
    is_sequence = hasattr(type(x), "__len__") and hasattr(type(x), "__getitem__")
    return is_sequence and any(_holds(item, kind, depth + 1) for item in x)


def is_plain(value: Any) -> bool:
    """Whether `value` is an array or tensor that its dtype, shape and bytes describe completely."""
    if type(value) is np.ndarray:
        return value.flags.c_contiguous and not value.dtype.hasobject
    if not is_tensor(value) or type(value) is not sys.modules["torch"].Tensor:
        return False
    try:
        to_array(value)
    except TypeError:
        return False
    return is_like_new(value)


def is_like_new(tensor: Any) -> bool:
    """Whether a dense tensor differs only in its elements from one that `new_tensor` makes."""
    is_fresh: bool = tensor.untyped_storage().resizable() and not tensor.requires_grad and not vars(tensor)
    return is_fresh and tensor.stride() == _new_strides(tensor.shape) and not has_training_state(tensor)


@functools.lru_cache(512)
def _new_strides(shape: tuple[int, ...]) -> tuple[int, ...]:
    strides = [1] * len(shape)
    for axis in range(len(shape) - 1, 0, -1):
        strides[axis - 1] = strides[axis] * (shape[axis] or 1)
    return tuple(strides)


def array_in(value: Any) -> np.ndarray | None:
    """The elements of a received array or tensor. None for any value that `out` cannot hold."""
    try:
        return to_array(value) if is_tensor(value) else value if type(value) is np.ndarray else None
    except TypeError:
        return None


def new_tensor(shape: tuple[int, ...], dtype: np.dtype) -> Any:
    """Torch allocates it, so that it can be resized like any other."""
    return _tensor_maker(dtype)(size=shape)


@functools.cache
def _tensor_maker(dtype: np.dtype) -> Callable[..., Any]:
    """NumPy takes longer to name a dtype than torch takes to make a tensor."""
    import torch

    return functools.partial(torch.empty, dtype=getattr(torch, dtype.name), device=torch.device("cpu"))


def describe(dtype: np.dtype, shape: tuple[int, ...]) -> str:
    """Differs whenever they do, and is short enough for the status table."""
    if len(name := str(dtype)) > _MAX_DTYPE_CHARS:
        name = f"{name[:_MAX_DTYPE_CHARS]}... #{xxh3_64_hexdigest(name.encode())}"
    return f"{name} {shape}"


def writable(out: Any) -> np.ndarray:
    if type(out) is np.ndarray and out.flags.writeable:
        return out
    if is_tensor(out):
        if out.is_conj() or out.is_neg():
            raise ValueError("out is a lazily conjugated or negated tensor, which cannot be written to")
        return to_array(out)
    if not isinstance(out, np.ndarray):
        raise TypeError(f"out must be an array, not {type(out).__name__}")
    if not (array := as_array(out)).flags.writeable:
        raise ValueError("out is read-only")
    return array


def to_overwrite(out: Any) -> np.ndarray:
    """`writable(out)`. Autograd may have saved a tensor, and does not see a write through NumPy."""
    array = writable(out)
    if array is not out and is_tensor(out):
        note_write(out)
    return array


def destination(
    out: Any, dtype: np.dtype, shape: tuple[int, ...], source: np.ndarray, in_place: bool
) -> np.ndarray:
    """Where to write a result: `out`'s own memory if that is contiguous and apart from `source`.

    It may also be `source` itself, for a collective that can work `in_place`. Otherwise it is a new array,
    for `fills.py` to copy, as it is while a signal's handler may read `out`. Raises if that copy would fail.
    """
    array: np.ndarray = out
    if type(array) is not np.ndarray or not (flags := array.flags).writeable:
        flags = (array := to_overwrite(out)).flags
    if array.dtype != dtype or array.shape != shape:
        if array.shape == shape and not array.dtype.isnative and array.dtype.newbyteorder("=") == dtype:
            return new_array(shape, dtype)
        raise ValueError(f"out is {array.dtype} {array.shape}, but the result is {dtype} {shape}")
    if flags.c_contiguous and (
        in_place
        if array is source
        else not saving_signals
        and (array.base is source.base is None or not np.may_share_memory(array, source))
    ):
        return array
    return new_array(shape, dtype)


def deliver(result: np.ndarray, out: Any, moved: Callable[[], None]) -> Any:
    """`result` is `out`'s very memory, whose copy NumPy skips, or apart from it."""
    _copy(result, as_array(out), moved)
    return out


def contiguous(array: np.ndarray, moved: Callable[[], None], dtype: np.dtype | None = None) -> np.ndarray:
    """`array` itself, if it is in C order and no other `dtype` is wanted."""
    if dtype is None and array.flags.c_contiguous:
        return array
    _copy(array, result := new_array(array.shape, array.dtype if dtype is None else dtype), moved)
    return result


def _copy(source: np.ndarray, target: np.ndarray, moved: Callable[[], None]) -> None:
    """Changing a large array's layout takes many seconds, so it goes in blocks, and each is progress."""
    if source.nbytes <= _BLOCK_BYTES or source.size == 1:
        target[...] = source
        return
    axis = source.shape.index(max(source.shape))
    for halves in zip(np.array_split(source, 2, axis), np.array_split(target, 2, axis), strict=True):
        _copy(*halves, moved)
        moved()
