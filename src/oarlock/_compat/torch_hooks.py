"""Torch keys a module's hooks by a count, so a new one would replace one that came from another process."""

from __future__ import annotations

import hashlib
from functools import partial
from typing import Any

from oarlock._compat.imports import when_imported


def number_hooks_apart(generation: str, rank: int) -> None:
    """Unpickling a handle raises the count to its number. No other process follows a negative one."""
    first = -int.from_bytes(b"\1" + hashlib.sha256(f"{generation} {rank}".encode()).digest()[:7])
    when_imported(partial(_count_from, first), "torch.utils.hooks")


def _count_from(first: int, hooks: Any) -> None:
    set_state = hooks.RemovableHandle.__setstate__

    def set_state_without_following(handle: Any, state: tuple[Any, ...]) -> None:
        set_state(handle, (state[0], first - 1, *state[2:]))
        handle.id = state[1]

    hooks.RemovableHandle.next_id, hooks.RemovableHandle.__setstate__ = first, set_state_without_following
