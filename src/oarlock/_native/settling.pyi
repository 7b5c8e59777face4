"""native/settling.c: the bases of `Request` and `Results`, in _controller/commands/results.py."""

from collections.abc import Callable, Sequence
from typing import Any, Self

class RequestState:
    needs: Sequence[Any]
    inputs: Sequence[Self]
    count: int
    ignores_failures: bool
    on_settled: Callable[[], object] | None
    """None once it has been called."""
    id: int
    met: int
    """How many of `needs` are known to be."""
    fetch: int
    """The command that brings its values, once that has been issued."""
    in_line: object
    dependents: list[Self]
    values: dict[int, tuple[int, Any]]
    """By rank, the kind of a reply and its bytes."""
    error: Any
    def __new__(
        cls,
        needs: Sequence[tuple[int, Any]],
        inputs: Sequence[Self] = (),
        count: int = 0,
        on_settled: Callable[[], object] = bool,
        ignores_failures: bool = False,
    ) -> Self: ...
    def is_flat(self) -> bool:
        """Whether loading its values is quick, and runs none of the program's code."""

class Settler:
    """A subclass sets the attributes, and has `_advance_with_care`, `_hear_other` and `_review_changes`."""

    done: list[list[int]]
    """The last command that is known to have finished, by stream and then by rank."""
    timelines: list[Any]
    requests: dict[int, Any]
    waiting: list[dict[Any, list[tuple[int, int]]]]
    """By stream and then by ranks, heaps of a command's number and the id of a request that waits for it."""
    failures: Any
    is_wary: bool
    """Whether any request may have to be held back."""
    def acknowledge(self, stream: int, first: int, done: list[int], /) -> None:
        """Notes how far the ranks from `first` on have come, and advances what waited for that."""

    def hear_ack(self, payload: bytes | memoryview, first: int, count: int, /) -> None:
        """The same for each stream in an ACK, from the host that has those ranks."""

    def hear(self, frame: tuple[int, int, int, Any], /) -> None:
        """Takes a worker's reply."""

    def advance(self, request: RequestState, /) -> None:
        """Settles `request` and those that wait for it, or leaves each waiting for one more thing."""

    def has_met_needs(self, request: RequestState, /) -> bool:
        """If not, it is left waiting for the first that is unmet."""

def lowest_done(ranks: Any, done: list[list[int]], /) -> int:
    """The last command that all of these ranks have finished. It binds as a method."""
