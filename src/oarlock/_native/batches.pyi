from collections.abc import Callable
from typing import TypeAlias

from oarlock._native.aliases import Bytes
from oarlock._native.ring import Ring
from oarlock._native.tls import Tls

def write_batches(
    pending: dict[int, list[bytes]], outlets: tuple[tuple[int, Tls | None, bytearray], ...], posted: Bytes, /
) -> bool:
    """In one step, moves each stream's frames to every outlet, and adds their size to the word `posted`.

    An outlet is a link and its unsent bytes. Returns whether it has added to those: what a link does not take
    goes there, even if it has failed. Only one thread at a time may use the outlets.
    """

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
