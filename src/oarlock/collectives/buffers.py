"""The caller's arrays and tensors, as memory that a collective can read and write."""

from __future__ import annotations

from typing import Any

import numpy as np

from oarlock.wire.tensors import is_tensor, to_array


def as_array(x: Any) -> np.ndarray:
    """A view of an array or a tensor, in its own layout. Anything else is converted."""
    return to_array(x) if is_tensor(x) else np.asarray(x)


def writable(out: Any) -> np.ndarray:
    if type(out) is np.ndarray and out.flags.writeable:
        return out
    if not isinstance(out, np.ndarray) and not is_tensor(out):
        raise TypeError(f"out must be an array, not {type(out).__name__}")
    if is_tensor(out) and (out.is_conj() or out.is_neg()):
        raise ValueError("out is a lazily conjugated or negated tensor, which cannot be written to")
    if not (array := as_array(out)).flags.writeable:
        raise ValueError("out is read-only")
    return array


def destination(out: Any, dtype: np.dtype, shape: tuple[int, ...], source: np.ndarray) -> np.ndarray:
    """Where to write a result: `out`'s own memory if that is contiguous, and is `source` or apart from it.

    Otherwise it is a new array, for `deliver` to copy. Raises if that copy would fail.
    """
    array: np.ndarray = out
    if type(array) is not np.ndarray or not (flags := array.flags).writeable:
        flags = (array := writable(out)).flags
    if array.dtype != dtype or array.shape != shape:
        raise ValueError(f"out is {array.dtype} {array.shape}, but the result is {dtype} {shape}")
    if flags.c_contiguous and (
        array is source or array.base is source.base is None or not np.may_share_memory(array, source)
    ):
        return array
    return np.empty(shape, dtype)


def deliver(result: np.ndarray, out: Any) -> Any:
    # NumPy skips a copy onto the very same memory.
    as_array(out)[...] = result
    return out
