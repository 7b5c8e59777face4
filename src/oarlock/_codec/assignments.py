"""Tells that a class's attribute has been assigned, even to the value that it had, which workers may not."""

from __future__ import annotations

import functools

from oarlock._compat.finalizers import Finalizer
from oarlock._native import note_assignments

_watched: dict[int, dict[str, int]] = {}


@functools.cache
def start_noting() -> None:
    """For a process that sends its changes to classes. It lasts."""
    note_assignments(_watched)


def assignments_to(cls: type) -> dict[str, int]:
    """A live table, in which an attribute gets a new number at each assignment since the first call."""
    if id(cls) not in _watched:
        Finalizer(cls, _watched.pop, id(cls), None)
    return _watched.setdefault(id(cls), {})
