"""Whom the threads of torch's autograd engine work for."""

from __future__ import annotations

import contextvars
import hashlib
import sys

from oarlock._compat.imports import when_imported


def context_of_backward() -> contextvars.Context:
    """A copy of the context of whoever began the backward pass that the caller is in. Else an empty one."""
    if (native := sys.modules.get("torch._C")) and native._is_key_in_tls("context"):
        found = native._get_obj_in_tls("context")
        if isinstance(found, contextvars.Context):
            return found.copy()
    return contextvars.Context()


def number_hooks_apart(generation: str, rank: int) -> None:
    """Torch keys hooks by a count, so a new one would replace one that came from another process."""
    first = int.from_bytes(hashlib.sha256(f"{generation} {rank}".encode()).digest()[:7])
    when_imported(lambda hooks: setattr(hooks.RemovableHandle, "next_id", first), "torch.utils.hooks")
