"""These never block, and raise `OSError`. A read returns None if nothing has come."""

from oarlock._native.aliases import Bytes
from oarlock._native.tls import Tls

def write_buffers(fd: int, tls: Tls | None, buffers: tuple[Bytes, ...], /) -> int:
    """One write of the first 256 buffers. Returns how many bytes were taken."""

def read_buffers(fd: int, tls: Tls | None, buffers: tuple[Bytes, ...], /) -> int | None: ...
def read_bytes(fd: int, tls: Tls | None, most_bytes: int, peeks: bool, /) -> bytes | None: ...
def keep_gil_for_short_io() -> None:
    """For a thread that makes many short reads and writes. Among busy threads, it would wait after each."""
