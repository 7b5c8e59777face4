"""Whom the threads of torch's autograd engine work for."""

from __future__ import annotations

import contextvars
import sys


def context_of_backward() -> contextvars.Context:
    """A copy of the context of whoever began the backward pass that the caller is in. Else an empty one."""
    if (native := sys.modules.get("torch._C")) and native._is_key_in_tls("context"):
        found = native._get_obj_in_tls("context")
        if isinstance(found, contextvars.Context):
            return found.copy()
    return contextvars.Context()
