"""Tensors and their subclasses, without running the subclass's code."""

from __future__ import annotations

from typing import Any


def as_plain_tensor(tensor: Any) -> Any:
    """The same memory outside autograd, without running a subclass's `__torch_function__`."""
    import torch

    with torch._C.DisableTorchFunctionSubclass():
        return torch.Tensor.detach(tensor)


def as_tensor_subclass(cls: type, tensor: Any, requires_grad: bool) -> Any:
    """A leaf of class `cls` over the same memory, made without running its `__new__`."""
    import torch

    return torch.Tensor._make_subclass(cls, tensor, requires_grad)
