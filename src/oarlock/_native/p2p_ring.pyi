from oarlock._native.aliases import Bytes
from oarlock._native.ring import Ring

def write_message(ring: Ring, envelope: bytes, data: Bytes, at: int, detail: int, number: int, /) -> int:
    """Writes any `envelope` as a message with `detail`, and `data` as chunks, for at most a slice.

    It starts at byte `at` of the two together, and returns where it got to.
    """

def read_chunks(ring: Ring, into: Bytes, at: int, number: int, /) -> int:
    """Fills `into` from what `write_message` wrote, and returns likewise. Raises `CorruptFrame`."""
