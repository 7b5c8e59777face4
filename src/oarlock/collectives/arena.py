"""A host's shared memory for collectives: one region for each group, made once and reused.

It has no name and is sparse, so only the slots that are used take memory, and none outlives the workers.
"""

from __future__ import annotations

import mmap
import os
from collections.abc import Sequence

from xxhash import xxh3_128_hexdigest

from oarlock._native import Island
from oarlock.errors import Refused
from oarlock.membership.standing import Standing
from oarlock.store.client import Store
from oarlock.wire.memory_files import memory_file
from oarlock.wire.rings import populate

SLOT_BYTES = 512 << 10
"""What one member posts in one round. Small enough that a round stays in the cores' caches."""
MAX_REGIONS = 4096


def _stride(members: int) -> int:
    """A counter and two slots, with room for each piece's checksum and padding."""
    return -(-(128 + 2 * (SLOT_BYTES + 128 * members + 128)) // mmap.PAGESIZE) * mmap.PAGESIZE


def create_arena(workers: int) -> int:
    fd = memory_file("oarlock-islands")
    os.ftruncate(fd, MAX_REGIONS * workers * _stride(workers))
    return fd


class Arena:
    def __init__(self, fd: int, standing: Standing, store: Store) -> None:
        self._fd, self._standing, self._store = fd, standing, store

    def _region(self, group: Sequence[int]) -> int:
        """Members agree on a free region through the store, and none waits for another to do it."""
        if len(group) == self._standing.size:
            return 0
        prefix = f"oarlock/regions/{self._standing.board.part.first}"
        key = f"{prefix}/{xxh3_128_hexdigest(repr(group).encode())}"
        try:
            region = int(self._store.get(key))
        except KeyError:
            region = int(self._store.compare_set(key, None, b"%d" % self._store.add(prefix, 1))[1] or 0)
        if region >= MAX_REGIONS:
            raise Refused("this host has run out of shared memory for groups: reuse groups")
        return region

    def island(self, group: Sequence[int], members: Sequence[int]) -> tuple[Island, memoryview]:
        """The island of this worker's neighbours in `group`, and a view of each one's round number."""
        workers, stride = self._standing.board.part.count, _stride(len(members))
        offset = self._region(group) * workers * _stride(workers)
        mapping = mmap.mmap(self._fd, len(members) * stride, offset=offset)
        memory, index = memoryview(mapping), members.index(self._standing.rank)
        island = Island(memory, stride, len(members), index)
        if len(members) > 1:
            populate(mapping, index * stride, stride)
        return island, memory.cast("q")[:: stride // 8]
