"""What workers, controllers and other hosts say to an agent's shard cache.

A *shard* is a serialized value, and is cut into *chunks* of one size. Nobody trusts the cache: whoever takes
a chunk from it checks that against a digest from the controller. So chunks travel bare.
"""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any

from msgspec import Struct
from xxhash import xxh3_128, xxh3_128_digest

from oarlock._io.frames import decoder_for
from oarlock.errors import ChannelError

CHUNK_BYTES = 2 << 20
"""One huge page, so that two threads never fault in the same one."""
CHUNK_INDEX = struct.Struct("<I")
"""Also a count of them."""
DIGEST_BYTES, _SKETCH_BYTES = 16, 64 << 10

FIND, FILL, ENLARGE, KEEP, DROP, OFFER = "find", "fill", "enlarge", "keep", "drop", "offer"
"""Routes of a worker's messages to its own agent. The body is a shard's name, and the descriptors are:

- FIND: a socket, on which the agent answers with the sealed memory file if it has one.
- FILL: a memory file, and a pipe on which the worker writes each chunk's index once that is verified. The
  agent offers the shard for as long as the pipe is open.
- ENLARGE: the same file, and a socket on which to ask for a chunk's huge page.
- KEEP: the same file, now sealed, which the agent then keeps if it has room.
- DROP: a file that does not match its name.
- OFFER: a sealed file that is part of a save. The save's id and the generation come before the name.
"""

ROUTE = "shards"
"""Of connections to the agent's port. The hello's body is a `Lookup`, a `Pin` or a `Read`."""


class Lookup(Struct, tag=True):
    """Answered with one `Holdings`."""

    names: list[str]


class Holdings(Struct):
    whole: list[str]
    receiving: list[str]
    free_readers: int


class Pin(Struct, tag=True):
    """Tables of names follow. The shards of the latest are not evicted while the connection is open.

    With each name goes whether its shard may stay once nobody pins it.
    """


class Read(Struct, tag=True):
    """Answered with one byte. After `READY`, the reader sends a chunk's index and gets its bytes, in turn.

    Each message from the agent starts with a count. So many indexes follow, of chunks that the host now has
    and the reader may ask for. After a count of zero comes the chunk that it asked for.

    Once all have been announced, the reader may send `FINISHED` as an index, and later another `NEXT_READ`.
    """

    name: str
    size_bytes: int


class SourceBusy(ChannelError):
    """The source has as many readers as it takes."""


FINISHED, NEXT_READ = CHUNK_INDEX.pack(0xFFFF_FFFF), struct.Struct("<32sQ")
OWN_SENDER_BYTES = 16 << 20
"""A saved part this large may be sent by a process of its own. No other shard follows on its connection."""
IDLE_S = 10.0
"""An agent drops a reader that has been idle for this long."""
READY, BUSY, ABSENT = b"R", b"B", b"A"
REQUEST, HOLDINGS, NAMES = (
    decoder_for(Lookup | Pin | Read),
    decoder_for(Holdings),
    decoder_for(dict[str, bool]),
)


def chunk_count(size_bytes: int) -> int:
    return -(-size_bytes // CHUNK_BYTES)


def chunk_bounds(size_bytes: int, first: int, count: int = 1) -> tuple[int, int]:
    """Where `count` chunks start and stop. Only a shard's last chunk may be short."""
    return first * CHUNK_BYTES, min((first + count) * CHUNK_BYTES, size_bytes)


def digest_of(buffers: Sequence[Any]) -> bytes:
    if len(buffers) == 1:
        return xxh3_128_digest(buffers[0])  # A quarter quicker.
    state = xxh3_128()
    for buffer in buffers:
        state.update(buffer)
    return state.digest()


def sketch_bounds(size_bytes: int) -> tuple[int, int]:
    return size_bytes // 2, min(size_bytes // 2 + _SKETCH_BYTES, size_bytes)


def sketch_of(size_bytes: int, sample: bytes | memoryview) -> str:
    """Stands for a name in a `Lookup`, and finds the shards that have that size and `sketch_bounds`."""
    return f"{size_bytes}:{digest_of([sample]).hex()}"


def name_of(digests: list[bytes]) -> str:
    return digest_of([b"".join(digests)]).hex()
