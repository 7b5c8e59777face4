"""Makes a shard of a worker's value, and offers it to the agent. All that follows is up to other processes.

The digests are of the copy, so they hold even if another thread changes the value meanwhile.
"""

from __future__ import annotations

import os

import numpy as np

from oarlock._codec.blocks import Block
from oarlock._collectives.context import current_health
from oarlock._os.memfd import memory_file, seal
from oarlock._os.pages import LEAST_ENLARGED_BYTES, Pages, populate
from oarlock._protocol.holds import Part
from oarlock._protocol.shard_cache import CHUNK_BYTES, OFFER, chunk_bounds, chunk_count, digest_of
from oarlock._worker.cached_shards import CacheClient
from oarlock._worker.staging import for_each_chunk

_MOST_THREADS = 8


def offer(cache: CacheClient, serialized: Block, save: str) -> Part:
    health = current_health()
    fd = memory_file("oarlock-saved", sealable=True)
    try:
        copy = _write if serialized.size_bytes < CHUNK_BYTES else _map_and_fill
        part = Part(serialized.size_bytes, copy(serialized, fd))
        seal(fd)
        cache.tell(OFFER, f"{save} {health.spec.generation} {part.name}", fd)
        return part
    finally:
        os.close(fd)


def _write(serialized: Block, fd: int) -> bytes:
    """Returns the digest. Mapping and unmapping so little would hold up the worker's other streams."""
    rest = memoryview(whole := serialized.whole())
    while rest:
        rest = rest[os.write(fd, rest) :]
    return digest_of([whole])


def _map_and_fill(serialized: Block, fd: int) -> bytes:
    """Returns the digests."""
    health, size_bytes = current_health(), serialized.size_bytes
    digests, pages, node = [b""] * chunk_count(size_bytes), Pages(size_bytes), health.table.node

    def write(index: int) -> None:
        start, stop = chunk_bounds(size_bytes, index)
        if size_bytes >= LEAST_ENLARGED_BYTES:
            pages.enlarge(start, stop)
        populate(chunk := pages.view()[start:stop])
        pieces = [np.frombuffer(each, np.uint8) for each in serialized.pieces(start, stop)]
        np.concatenate(pieces, out=np.asarray(chunk))
        digests[index] = digest_of([chunk])

    os.ftruncate(fd, size_bytes)
    pages.share(fd)
    for_each_chunk(write, range(len(digests)), min(node.cores // node.count, _MOST_THREADS), health.moved)
    pages.unshare()
    return b"".join(digests)
