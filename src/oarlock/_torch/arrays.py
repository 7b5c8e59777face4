"""Torch's tensors as the arrays that Oarlock's collectives take.

Everything here checks its arguments, so that a bad call raises before its rank enters a collective.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
import torch

from oarlock._codec.tensors import array_at, dtype_named, plain_elements, to_array
from oarlock._collectives.buffers import contiguous, writable
from oarlock._collectives.context import current_health
from oarlock._collectives.fills import Fills
from oarlock._compat.signals import saving_signals
from oarlock._compat.torch_tensors import completed, lacks_elements, outside_gradient_transforms

_BITS = {1: torch.uint8, 2: torch.int16, 4: torch.int32}
_MAX_OVERLAP_WORK: Any = 1000
"""Without it, NumPy would compare only bounds."""


class NotInMemory(RuntimeError):
    """For a meta or fake tensor."""


def readable(tensor: Any) -> np.ndarray:
    """The tensor's elements along one axis. As with gloo, ranks agree on their number, not on a shape."""
    if elements := plain_elements(tensor, flat=True):
        return array_at(elements)
    return flat(_real(to_array(_local(tensor))))


def as_bits_if_opaque(tensor: Any) -> Any:
    """For a message, which needs no arithmetic. NumPy has no dtype for such as packed FP4."""
    return tensor.view(_BITS[tensor.element_size()]) if _is_opaque(tensor.dtype) else tensor


@functools.cache
def _is_opaque(dtype: Any) -> bool:
    with contextlib.suppress(TypeError):
        return bool(dtype_named(str(dtype).removeprefix("torch.")).itemsize != dtype.itemsize)
    return "qint" not in str(dtype) and "quint" not in str(dtype)  # Their scales would be left behind.


def copied(tensor: Any, unless_in: Sequence[np.ndarray]) -> np.ndarray:
    """As `readable`, but in memory of its own, unless it overlaps one of those arrays."""
    array = _real(to_array(_local(tensor)))
    if any(np.may_share_memory(array, each, _MAX_OVERLAP_WORK) for each in unless_in):
        return flat(array)
    return contiguous(array, _moved, array.dtype).ravel()


def memory_of(tensors: Iterable[Any]) -> list[np.ndarray]:
    """Of those that are dense, and whose storage has not been freed."""
    dense = (_local(each) for each in tensors if not each.is_sparse)
    return [to_array(each) for each in dense if each.untyped_storage().nbytes()]


def flat(array: np.ndarray) -> np.ndarray:
    """A view along one axis if there is one, and otherwise a copy."""
    return contiguous(array, _moved).ravel()


def _moved() -> None:
    """Changing a large tensor's layout takes seconds, which must show as progress."""
    current_health().moved()


def target(tensor: Any) -> np.ndarray:
    """The tensor's own memory, in its own shape and layout."""
    if elements := plain_elements(tensor):
        return array_at(elements)
    return _real(writable(_local(tensor)))


def _real(array: np.ndarray) -> np.ndarray:
    return array[..., None].view(array.real.dtype) if array.dtype.kind == "c" else array


def _local(tensor: Any) -> Any:
    tensor = completed(outside_gradient_transforms(tensor))
    if lacks_elements(tensor):
        raise NotInMemory("the oarlock backend cannot mix meta or fake tensors with those on the CPU")
    if not tensor.is_cpu or tensor.layout is not torch.strided:
        raise RuntimeError(
            f"the oarlock backend takes dense tensors on the CPU, not {tensor.layout} on {tensor.device}"
        )
    if hasattr(tensor, "to_local"):
        raise RuntimeError("the oarlock backend takes plain tensors: pass a DTensor's to_local()")
    return tensor


def produce_into(
    array: np.ndarray, shape: tuple[int, ...], produce: Callable[[np.ndarray | None], np.ndarray]
) -> Fills:
    """`produce(out)` gives a result of that `shape` for `array`. If it may, `out` views the array."""
    if array.flags.c_contiguous and not saving_signals:
        produce(array.reshape(shape))
        return []
    return distribute(produce(None), [array])


def distribute(elements: np.ndarray, parts: Sequence[np.ndarray]) -> Fills:
    """Gives consecutive runs of `elements` to `parts`."""
    source, start, fills = elements.reshape(-1), 0, []
    for part in parts:
        fills.append((source[start : start + part.size].reshape(part.shape), part))
        start += part.size
    return fills


def check_alike(name: str, arrays: Sequence[np.ndarray], dtype: np.dtype, size: int | None) -> None:
    """Requires that `dtype`, and unless `size` is None, that many elements in each."""
    for array in arrays:
        if array.dtype != dtype or size not in (None, array.size):
            wanted = f"{dtype}" if size is None else f"{size} elements of {dtype}"
            raise ValueError(f"{name} expected a tensor with {wanted}, not {array.size} of {array.dtype}")
