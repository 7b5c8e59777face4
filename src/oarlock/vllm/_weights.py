"""Checksums a model as it loads. Its files may change under a running server, or differ between hosts."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import torch
import xxhash
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader


def load_and_checksum(worker: Any) -> int:
    """The same on every rank. It covers the tensors as read, since vLLM then packs them out of reach."""
    read, checksum = DefaultModelLoader.get_all_weights, 0

    def read_and_add(*args: Any, **kwargs: Any) -> Iterator[tuple[str, Any]]:
        nonlocal checksum
        for name, tensor in read(*args, **kwargs):
            digest = xxhash.xxh3_128(f"{name} {tensor.dtype} {tensor.shape}".encode())
            digest.update(tensor.detach().contiguous().reshape(-1).view(torch.uint8).numpy())
            checksum += digest.intdigest()  # Files come in any order.
            yield name, tensor

    DefaultModelLoader.get_all_weights = read_and_add
    worker.load_model()
    return checksum
