from collections.abc import Callable
from threading import Lock
from typing import Any, TypeAlias

from oarlock._native.aliases import Bytes
from oarlock._native.ring import Ring

_Memory: TypeAlias = tuple[int, int, tuple[int, ...], Any, Any]

class Route:
    """One end of a ring. _collectives/routes.py has its hooks."""

    def __init__(
        self,
        ring: Ring,
        health: object,
        words: Bytes,
        lease: Bytes,
        count: Bytes,
        unset: tuple[object, ...],
        locks: tuple[Lock, ...],
        array_type: type,
        helper: Callable[..., Any],
        highest_tag: Bytes = ...,
        /,
    ) -> None:
        """`count` has the messages so far. `helper` gives a sender's standing, or a receiver's new array.

        `unset` is objects, each followed by the name of an attribute that must be false for a message to
        move. None of `locks` may be held. The first is acquired for `_first_taken`, except by `fill`.
        """

    def fill(self, out: Any, tag: int, scope: str, /) -> Any:
        """As `recv_array`. If `_first_taken` returns an objection to the value, this returns that."""

routes_by_stream: dict[Any, list[Route | None]]
"""By health. For each peer, the route to it and the route from it. The functions below return None if there
is none, or if it declines."""

def send_array(peer: int, array: Any, tag: int, scope: str, kind: str, /) -> bool | None:
    """Never waits."""

def recv_array(peer: int, out: Any, tag: int, scope: str, /) -> Any:
    """Returns `out`, or a new array. It waits briefly, and may write to `out` even if it gives up."""

def send_at(peer: int, memory: _Memory, tag: int, scope: str, kind: str, /) -> bool | None:
    """`memory` is a tensor's `Elements` (_codec/tensors.py). The caller vouches for it."""

def recv_at(peer: int, memory: _Memory, tag: int, scope: str, /) -> Any:
    """Returns the tensor."""
