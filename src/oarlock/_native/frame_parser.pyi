from oarlock._native.aliases import Bytes, Frames
from oarlock._native.tls import Tls

def split(data: Bytes, limit_bytes: int, enough_bytes: int, /) -> tuple[Frames, int]:
    """Returns the whole frames that start within `enough_bytes`, verified, and how many bytes they took.

    Except in kind 0, a payload of 4 KiB or more is a `bytearray`, on which arrays need no further copy.
    """

class FrameReader:
    """Reads one frame from a descriptor. `Inbound`, in _io/byte_stream.py, explains the arguments."""

    payload: memoryview | bytearray | None
    detail: int
    moved: int
    def __new__(cls, limit_bytes: int, into: memoryview = ..., number: int = ..., /) -> FrameReader: ...
    def read(self, fd: int, tls: Tls | None, /) -> bool | None:
        """One read. Returns whether the frame is complete and verified, or None after a hangup."""

class LinkReader:
    """Reads all of a link's frames. A large payload goes straight into its `bytearray`."""

    received_bytes: int
    partial_bytes: int
    """How much has come of a frame that is not whole."""
    def __new__(cls, limit_bytes: int, /) -> LinkReader: ...
    def receive(self, fd: int, tls: Tls | None, /) -> Frames | None:
        """The verified frames that have come, perhaps none, or None after a hangup. Never blocks."""
