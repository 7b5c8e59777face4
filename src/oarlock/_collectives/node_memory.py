"""A host's shared memory for collectives. Each stream has its own range of it.

Groups with the same members on this host share one `NodeGroup`. That of all the host's workers lasts for the
generation, and has slots of its own. Any other is only a page of counters. Each worker maps those that it
used last, and unmaps the rest by itself.

A member that comes back to a page carries on from its own counter. When the last one unmaps it, no member is
part-way through a collective, and none lags by a whole one, because nobody finishes a round before all have
posted it. So the first to map it again starts all from round zero.

The slots for these subgroups belong to the workers. Each has a few pairs, and every post says which
slot it is in. A pair goes to another subgroup only when every member has left the last collective that
used it. So going from group to group touches no new memory.

The memory has no name and is sparse, so only the slots that are used take any, and none outlives the workers.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import mmap
import time
import weakref
from collections.abc import Iterable, Iterator

import numpy as np

from oarlock._collectives.intra_node import SLOT_BYTES, NodeGroup
from oarlock._health.stream_health import StreamHealth
from oarlock._native import CHECKSUMS_BYTES, MEMBER_BYTES
from oarlock._os.memfd import reach, sparse_file
from oarlock._os.pages import Pages, populate
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.health import Wait

MAPPED_SUBGROUPS, SLOT_PAIRS = 64, 16
"""The most subgroups that a worker keeps mapped for a stream, and the pairs of slots that it has for them."""
_RETRY_S = 50e-6
_MARK_MASK = (1 << 64) - 1
"""A mark is never zero. It keeps a tag's low bits, in which a group's consecutive collectives differ."""
_MOST_POPULATING = 32
"""With more workers to a core, touching all their slots at once would starve the heartbeats."""


def _round_up(size_bytes: int, unit_bytes: int = mmap.PAGESIZE) -> int:
    return -(-size_bytes // unit_bytes) * unit_bytes


class _Layout:
    """One stream's range: a head, the subgroups' counters, the whole host's counters, and slots."""

    def __init__(self, workers: int) -> None:
        self.entry = np.dtype([("members", f"S{-(-workers // 8)}"), ("holders", "i4")])
        """A subgroup's members, as a bit for each of the host's workers, and how many have it mapped."""
        self.head_bytes = _round_up(workers * (MEMBER_BYTES + MAPPED_SUBGROUPS * self.entry.itemsize))
        self.counters_bytes = _round_up(workers * MEMBER_BYTES)
        # The odd 512 bytes put neighbours' slots, which are read side by side, in different cache sets.
        self.slot_bytes = _round_up(CHECKSUMS_BYTES + SLOT_BYTES + 64 * workers, 2048) + 512
        self.row_bytes = _round_up(2 * self.slot_bytes * workers)
        """A pair of slots for every worker."""
        self.host_at = self.head_bytes + workers * MAPPED_SUBGROUPS * self.counters_bytes
        self.host_bytes = _round_up(workers * MEMBER_BYTES)
        self.rows_at = self.host_at + self.host_bytes
        self.size_bytes = self.rows_at + (1 + SLOT_PAIRS) * self.row_bytes


def create_node_memory(workers: int) -> int:
    return sparse_file("oarlock-collectives", MAX_STREAMS * _Layout(workers).size_bytes)


class NodeMemory:
    """One stream's view. `enter` and `leave` are only for the one thread that is in a collective on it."""

    def __init__(self, fd: int, health: StreamHealth) -> None:
        self._fd, self._health = fd, health
        self._ranks = health.table.node.ranks
        workers = len(self._ranks)
        self._index, self._layout = health.rank - self._ranks[0], _Layout(workers)
        self._start = health.stream * self._layout.size_bytes
        head = self._map(0, self._layout.head_bytes).view()
        self._inside = head[: workers * MEMBER_BYTES].cast("Q")[:: MEMBER_BYTES // 8]
        """The mark of the collective whose slots each worker may be reading, or zero."""
        table = np.frombuffer(head, self._layout.entry, workers * MAPPED_SUBGROUPS, workers * MEMBER_BYTES)
        self._members, self._holders = table["members"], table["holders"]
        self._groups = weakref.WeakValueDictionary[tuple[int, ...], NodeGroup]()
        self._mapped: dict[NodeGroup, tuple[int, int]] = {}
        """Each one's entry in the table and its last pair of slots. The least recently used is first."""
        self._users: list[NodeGroup | None] = [None] * SLOT_PAIRS
        self._marks = [1] * SLOT_PAIRS
        """For each pair of slots, the group and the mark of the last collective that used it."""

    def _map(self, offset: int, size_bytes: int) -> Pages:
        reach(self._fd, self._start + offset + size_bytes)
        pages = Pages(size_bytes, huge=False)
        pages.share(self._fd, self._start + offset)
        return pages

    @functools.cached_property
    def _subgroup_slots(self) -> memoryview:
        layout = self._layout
        return self._map(layout.rows_at + layout.row_bytes, SLOT_PAIRS * layout.row_bytes).view()

    def node_group(self, ranks: Iterable[int]) -> NodeGroup:
        """The one group of these neighbours. If it `borrows_slots`, run its steps only after `enter`."""
        members = tuple(ranks)
        return self._groups.get(members) or self._groups.setdefault(members, self._make_group(members))

    def _make_group(self, ranks: tuple[int, ...]) -> NodeGroup:
        layout, health = self._layout, self._health
        whole_host = len(ranks) == len(self._ranks)
        if whole_host or len(ranks) == 1:
            pages = (
                self._map(layout.host_at, layout.host_bytes)
                if whole_host
                else Pages(MEMBER_BYTES, huge=False)
            )
            slots = self._map(layout.rows_at, layout.row_bytes).view()
        else:
            pages, slots = Pages(layout.counters_bytes, huge=False), self._subgroup_slots
        group = NodeGroup(ranks, ranks.index(health.rank), pages, slots, layout.slot_bytes)
        group.borrows_slots = 1 < len(ranks) < len(self._ranks)
        if whole_host and len(ranks) > 1:
            own = self._slots_offset(0)
            group.use_slots(own)
            if len(ranks) <= _MOST_POPULATING * health.table.node.cores:
                pair = slots[own : own + 2 * layout.slot_bytes]
                group.before_first_post = functools.partial(populate, pair)
        return group

    def _slots_offset(self, row: int) -> int:
        return row * self._layout.row_bytes + self._index * 2 * self._layout.slot_bytes

    def enter(self, group: NodeGroup, tag: int) -> None:
        """Readies `group` for the collective with that tag, which must have a round in it."""
        mapped = self._mapped
        if (state := mapped.pop(group, None)) is None:
            while len(mapped) >= MAPPED_SUBGROUPS:
                self._unmap_counters(next(iter(mapped)))
            state = self._map_counters(group), -1
        entry, pair = state
        if pair < 0 or self._users[pair] is not group:
            pair = self._free_pair()
            self._users[pair] = group
            group.use_slots(self._slots_offset(pair))
        mapped[group] = entry, pair
        self._inside[self._index] = self._marks[pair] = (tag << 1 | 1) & _MARK_MASK

    def leave(self) -> None:
        self._inside[self._index] = 0

    def _free_pair(self) -> int:
        """Those who still read one are finishing a collective that needs nothing more from this worker.

        Each showed its mark before it posted, and clears it only after it has compared its checksums. That
        comparison, like the one here, keeps the later store behind the loads, on ARM too.
        """
        health, marks = self._health, self._marks
        while True:
            inside = self._inside.tolist()
            for pair, mark in enumerate(marks):
                if mark not in inside:
                    health.moved()
                    return pair
            readers = [rank for rank, mark in zip(self._ranks, inside, strict=True) if mark in marks]
            health.stall(Wait(health.command, "a collective that it has left", readers))
            time.sleep(_RETRY_S)

    def _map_counters(self, group: NodeGroup) -> int:
        mask = sum(1 << rank - self._ranks[0] for rank in group.ranks)
        members, layout = mask.to_bytes(self._members.itemsize, "little"), self._layout
        with self._table():
            # An entry is free when nobody has it mapped, and there is one for each possible mapping.
            found = np.flatnonzero((self._members == members) & (self._holders > 0))
            entry = int(found[0] if len(found) else self._holders.argmin())
            self._members[entry] = members
            self._holders[entry] += 1
            group.pages.share(self._fd, self._start + layout.head_bytes + entry * layout.counters_bytes)
            if not len(found):
                np.asarray(group.pages)[:] = 0
        return entry

    def _unmap_counters(self, group: NodeGroup) -> None:
        with self._table():
            self._holders[self._mapped.pop(group)[0]] -= 1
        group.pages.unshare()

    @contextlib.contextmanager
    def _table(self) -> Iterator[None]:
        """Nobody waits for anything while holding this lock, and the lease bounds the wait for it."""
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(self._fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._start)
                break
            self._health.check()
            time.sleep(_RETRY_S)
        try:
            yield
        finally:
            fcntl.lockf(self._fd, fcntl.LOCK_UN, 1, self._start)
