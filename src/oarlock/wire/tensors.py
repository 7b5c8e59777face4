"""PyTorch's CPU tensors as NumPy arrays over the same memory, and back.

PyTorch is optional. It is imported only to rebuild a tensor, so only by a program that has made one.
"""

from __future__ import annotations

import sys
from typing import Any

import numpy as np


def is_tensor(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("torch"), "Tensor", ()))


def dtype_named(name: str) -> np.dtype:
    """A dtype of NumPy's or, at the price of a slow import, of ml_dtypes'. Raises `TypeError`."""
    if _is_extension(name):
        import ml_dtypes  # noqa: F401  (It registers its names with NumPy.)
    return np.dtype(name)


def _is_extension(name: str) -> bool:
    return name == "bfloat16" or name.startswith("float8_")


def to_array(tensor: Any) -> np.ndarray:
    """The tensor's own memory, in any layout and outside autograd. Raises `TypeError` unless on the CPU."""
    import torch

    # These copy only a tensor whose conjugation or negation is still pending.
    tensor = tensor.detach().resolve_conj().resolve_neg()
    if not _is_extension(name := str(tensor.dtype).removeprefix("torch.")):
        return np.asarray(tensor.numpy())
    bits = tensor.view(getattr(torch, f"int{8 * tensor.element_size()}"))
    return np.asarray(bits.numpy()).view(dtype_named(name))


def to_tensor(array: np.ndarray) -> Any:
    """A tensor over the array's own memory, which it keeps alive."""
    import torch

    if not _is_extension(array.dtype.name):
        return torch.from_numpy(array)
    return torch.from_numpy(array.view(f"i{array.itemsize}")).view(getattr(torch, array.dtype.name))


def reduce_tensor(tensor: Any) -> tuple[Any, ...] | None:
    """Has pickle carry a tensor as an array. None leaves subclasses and other kinds to their own pickling."""
    import torch

    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.is_nested:
        return None
    try:
        array = to_array(tensor)
    except TypeError:
        return None
    arguments = array, tensor.requires_grad, type(tensor) is torch.nn.Parameter
    return _rebuild, arguments, vars(tensor) or None, None, None, _set_attributes


def _rebuild(array: np.ndarray, requires_grad: bool, parameter: bool) -> Any:
    import torch

    tensor = to_tensor(array)
    return torch.nn.Parameter(tensor, requires_grad) if parameter else tensor.requires_grad_(requires_grad)


def _set_attributes(tensor: Any, attributes: dict[str, Any]) -> None:
    vars(tensor).update(attributes)
