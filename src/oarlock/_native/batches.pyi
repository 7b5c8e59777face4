from collections.abc import Callable
from typing import TypeAlias

from oarlock._native.outlet import _Outlet
from oarlock._native.ring import Ring
from oarlock._native.tls import Tls

class BatchWriter:
    posted_bytes: int
    is_stuck: bool
    timer: int
    shared_writes: int
    """How many were large enough for helpers, whether or not there were any."""
    def help(self) -> None:
        """Takes some outlets off each large `write`, until `dismiss`. Any number of threads may."""

    def dismiss(self) -> None: ...
    def write(self, pending: dict[int, list[bytes]], outlets: tuple[_Outlet, ...], /) -> bool:
        """In one step, moves each stream's frames to every outlet. Returns whether any took only a part.

        For one thread at a time. A busy process leaves small batches to the thread of parcels.pyi. If a link
        takes only a part, that sets `is_stuck` and has `timer` expire. The next call queues the rest.
        """

    def take_back(self) -> bool:
        """Queues in the outlets what that thread has yet to write. Returns whether there was any."""

def open_timer() -> int:
    """A descriptor, which is readable from when its timer expires until that is set again."""

def set_timer(fd: int, delay_ns: int, /) -> None:
    """For under a second. Zero stops it. Does nothing if `fd` is negative."""

_Sink: TypeAlias = Ring | Callable[[bytes], object] | None

class BatchReader:
    """`fed_ns` has a word for each stream, which gets the time at which bytes were last passed on to it."""

    received_bytes: int
    """Of batches, with their headers."""
    def __new__(cls, fed_ns: memoryview, /) -> BatchReader: ...
    def pass_batches_on(
        self, fd: int, tls: Tls | None, sinks: list[_Sink], on_header: Callable[[int, int, int], object], /
    ) -> int | None:
        """Gives what has come to its streams' sinks. Returns its size: None if nothing, and 0 at a hangup.

        `on_header` gets the kind, detail and number of each header but a batch's for a stream with a sink.
        For a batch, it must make the sink or raise.
        """
