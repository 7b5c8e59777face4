"""Plans the steps of a collective among the workers that share a host's memory.

Members go through rounds: each posts pieces to its own slot, and then reads the others' (native/rounds.c).
All members must plan the same number of posts. Every read checks that all members are in the same collective,
so a collective ends with one, even if it has nothing to move. Elements are always reduced in rank order.
"""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Callable, Mapping, Sequence

from oarlock._collectives.regions import Region, chunks, split
from oarlock._collectives.topology import Teams
from oarlock._native import MEMBER_BYTES, Rounds, Step, item_bytes
from oarlock._os.pages import Pages

SLOT_BYTES = 512 << 10
"""What one member posts in one round. Small enough that a round stays in the cores' caches."""
_ONE_ROUND_BYTES = 16 << 10
"""Up to this much in all, every member reduces everything, which saves a second round of waiting."""
_LEAST_PIECE_BYTES = 1 << 10
"""The least that is worth fetching from every other member."""
_FULLY_NAMED = 64
"""In a larger group a wait names only the first few who are late, or judging would cost its size squared."""


def _whole_lines(size_bytes: int) -> int:
    return -(-size_bytes // 64) * 64


def _slice(region: Region, at: int, size_bytes: int) -> Region:
    return region.part(at, at + size_bytes)


class NodeGroup:
    """This worker's place among a group's members on its host. Its steps outlive any remapping of `pages`."""

    def __init__(
        self, ranks: tuple[int, ...], index: int, pages: Pages, slots: memoryview, slot_bytes: int
    ) -> None:
        self.ranks, self.index, self.pages = ranks, index, pages
        self.borrows_slots = False
        self.before_first_post: Callable[[], None] | None = None
        self._rounds = Rounds(memory := pages.view(), len(ranks), index, slots, slot_bytes)
        self._words = memory[: len(ranks) * MEMBER_BYTES].cast("q")

    def use_slots(self, offset: int) -> None:
        """This member's next posts go to the pair of slots at `offset`."""
        self._rounds.use_slots(offset)

    def late(self) -> list[int]:
        """Whom a waiting step needs."""
        rounds = self._words[:: MEMBER_BYTES // 8].tolist()
        due, own = rounds[self.index], self.ranks[self.index]
        late = (rank for rank, done in zip(self.ranks, rounds, strict=True) if done < due and rank != own)
        return list(itertools.islice(late, _FULLY_NAMED**2 // len(self.ranks)))

    def post(self, pieces: Sequence[Region], stride: int, readers: Mapping[int, int] = {}) -> Step:
        """Begins a round. No piece is longer than `stride`, and together their strides fit `SLOT_BYTES`.

        `readers` has, by piece, any member on this core for whom alone it is meant.
        """
        if self.before_first_post:
            self.before_first_post()
            self.before_first_post = None
        parts = [(readers.get(i, self.index), i, piece) for i, piece in enumerate(pieces) if piece.size]
        return self._rounds.post(parts, _whole_lines(stride))

    def collect(
        self, reads: Sequence[tuple[int, int, Region]], stride: int, waker: int | None = None
    ) -> Step:
        """Waits for the round, and copies each (member, piece) whole into its region.

        This member sleeps until a `waker` other than itself has collected. That must be its next step.
        """
        return self._rounds.collect([read for read in reads if read[2].size], _whole_lines(stride), waker)

    def reduce_scatter(
        self,
        kernel: int,
        parts: Sequence[Region],
        results: Sequence[tuple[int, Region]],
        readers: Mapping[int, int] = {},
    ) -> list[Step]:
        """Reduces part i of all members into the region of the one member that lists i.

        A member that lists none only posts, so some other step must follow.
        """
        in_bytes, out_bytes, own = item_bytes(kernel, False), item_bytes(kernel, True), dict(results)
        longest = max((part.size for part in parts), default=0)
        stride = max(64, min(_whole_lines(longest), SLOT_BYTES // max(1, len(parts)) & -64))
        steps = []
        for at in range(0, longest or 1, stride):
            pieces = [_slice(part, at, 0 if index in own else stride) for index, part in enumerate(parts)]
            steps.append(self.post(pieces, stride, readers))
            for index, result in results:
                out = _slice(result, at // in_bytes * out_bytes, stride // in_bytes * out_bytes)
                regions = [(self.index, index, out), (self.index, index, _slice(parts[index], at, stride))]
                steps.append(self._rounds.reduce(kernel, regions, stride))
        return steps

    def allgather(self, parts: Sequence[Region], teams: Teams | None = None) -> list[Step]:
        """The i-th leader has part i, if there is one. Afterwards every member has them all."""
        teams = teams or Teams(self.ranks)
        return self.share(parts, teams.leaders[: len(parts)], range(len(parts)), teams)

    def share(
        self,
        parts: Sequence[Region],
        owners: Sequence[int],
        wanted: Sequence[int] | None,
        teams: Teams | None = None,
    ) -> list[Step]:
        """Each part's owner posts it, and this member copies those that are `wanted`, by index.

        With None it only posts, so some other step must follow. With `teams`, no member may pass None.
        """
        counts, pieces, steps = Counter[int](), list[int](), list[Step]()
        for owner in owners:
            pieces.append(counts[owner])
            counts[owner] += 1
        longest = max((part.size for part in parts), default=0)
        room_bytes = SLOT_BYTES // max(counts.values(), default=1) & -64
        stride = min(longest, room_bytes)
        own = [part for part, owner in zip(parts, owners, strict=True) if owner == self.index]
        others = [index for index in wanted or () if owners[index] != self.index]
        for at in range(0, longest or 1, room_bytes):
            steps.append(self.post([_slice(part, at, stride) for part in own], stride))
            if wanted is not None:
                reads = [(owners[i], pieces[i], _slice(parts[i], at, stride)) for i in others]
                steps.append(self.collect(reads, stride, teams.waker(self.index) if teams else None))
        return steps

    def allreduce(self, kernel: int, source: Region, result: Region, teams: Teams) -> list[Step]:
        """`source` and `result` are the same memory, or apart."""
        size_bytes, leaders = source.size, teams.leaders
        if size_bytes * len(self.ranks) <= _ONE_ROUND_BYTES:
            stride = _whole_lines(size_bytes)
            return [self.post([source], stride), self._rounds.reduce(kernel, [(0, 0, result)], stride)]
        in_bytes, out_bytes, steps = item_bytes(kernel, False), item_bytes(kernel, True), list[Step]()
        # The strides of a round must fit a slot, however the pieces round up.
        most = SLOT_BYTES // max(in_bytes, out_bytes) // (64 * len(leaders)) * 64 * len(leaders)
        for start, stop in chunks(size_bytes // in_bytes, most):
            count = min(len(leaders), -(-(stop - start) * in_bytes // _LEAST_PIECE_BYTES))
            spans = [(start + first, start + last) for first, last in split(stop - start, count)]
            inputs = [source.items(*span, in_bytes) for span in spans]
            outputs = [result.items(*span, out_bytes) for span in spans]
            own = [each for each in enumerate(outputs) if leaders[each[0]] == self.index]
            near = teams.for_own_leader(self.index, leaders)
            steps += self.reduce_scatter(kernel, inputs, own, near) + self.allgather(outputs, teams)
        return steps
