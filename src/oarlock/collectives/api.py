"""What user code can call on a worker."""

from __future__ import annotations

from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any

import numpy as np

from oarlock.collectives.group import Group
from oarlock.membership.standing import Standing
from oarlock.store.client import Store


@dataclass(slots=True)
class Context:
    standing: Standing
    store: Store
    world: Group


context: Context | None = None
"""Set once, in a worker."""


def _here() -> Context:
    if context is None:
        raise RuntimeError("this works only on a worker: call it from a function given to session.call")
    return context


def rank() -> int:
    """This worker's number, from 0 to `size() - 1`."""
    return _here().standing.rank


def size() -> int:
    """How many workers the session has."""
    return _here().standing.size


def store() -> Store:
    """This worker's client of the generation's store."""
    return _here().store


def busy(timeout_s: float) -> AbstractContextManager[None]:
    """Declares long work: inside the block, this worker does not count as stuck for `timeout_s`."""
    return _here().standing.busy(timeout_s)


def allreduce(x: Any, op: str = "sum", *, out: np.ndarray | None = None) -> np.ndarray:
    """Combines every worker's `x`, and gives each the same bits. Blocks until all have called it.

    `out` may be `x` itself; after a failure its contents are unspecified. Raises `OverflowError` on every
    worker if an integer result does not fit, and `SessionEnded` if a member is lost or passes something else.
    """
    return (context or _here()).world.allreduce(x, op, out=out)
