"""One group of workers, and the collective that it is in.

Every frame of a collective carries a tag made from its generation, command, index within the command and
description. A worker that meets a wrong tag goes no further: it shows what it passed and waits for the
monitor, which can see what everybody passed.
"""

from __future__ import annotations

import itertools
import os
import threading
import time
import traceback
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, NoReturn, TypeAlias, TypeVar

import numpy as np
from xxhash import xxh3_64_intdigest

from oarlock._native import resume_swap, swap
from oarlock.collectives.arena import Arena
from oarlock.collectives.links import Links
from oarlock.collectives.spread import better_processor, move_to
from oarlock.errors import ChannelError, CollectiveMismatch, CorruptFrame, SessionEnded
from oarlock.membership.board import CORES, ENTERED, ENTERED_IN, HAS_LINKS, IN_GROUPS
from oarlock.membership.messages import Wait
from oarlock.membership.standing import Standing
from oarlock.membership.timing import now_ns
from oarlock.wire.frames import CHUNK, hangup
from oarlock.wire.streams import SLICE_S

_MIX = 0x9E3779B97F4A7C15
_MASK = (1 << 62) - 1
FLAGGED = -2
"""An island's status when a member set its round's flag, or an integer did not fit."""
_FULLY_SHOWN = 64
"""On a larger island a wait names only the first few who are late, or judging would cost its size squared."""
_SPREAD_EVERY = 16
"""Collectives. The first of a command counts too, since waking up leaves workers in heaps."""
_SPREAD_REST_NS = 1_000_000
_HUNG_UP, _DAMAGED, _UNEXPECTED = 2, 4, 5
_T = TypeVar("_T")
Views: TypeAlias = Mapping[int, memoryview]
"""The bytes to or from each peer."""
Outcome: TypeAlias = int | list[tuple[int, int]] | tuple[int, int, int]
"""As `swap` returns it."""
in_collective = threading.Lock()
ONE_AT_A_TIME = "a worker can be in only one collective, send or recv at a time, and a forked child in none"


def break_off(standing: Standing, what: str, error: BaseException) -> NoReturn:
    """Ends the generation: the others are part-way through, and this worker's streams are out of step."""
    if isinstance(error, SessionEnded):
        raise error
    if isinstance(error, ChannelError):
        how = "got damaged data" if isinstance(error, CorruptFrame) else "lost its link"
        standing.fail(f"{how} in {what}: {error}")
    standing.fail(f"broke off {what}:\n{traceback.format_exc()}", CollectiveMismatch)


class Meeting:
    def __init__(self, standing: Standing, links: Links, arena: Arena, ranks: tuple[int, ...]) -> None:
        self.standing, self._links, self.ranks = standing, links, ranks
        self._is_world = len(ranks) == standing.size
        self._linked: set[int] = set()
        self._fds, self._link_bytes = np.full((standing.size, 2), -1, np.intc), standing.row.link_bytes
        self._members, self._pairs_entered = np.array(ranks), np.asarray(standing.row.pairs_entered)
        self._command, self._base = -1, 0
        self._what = ""
        self.tag, self._spread_at, self._spread_ns = 0, -1, 0
        spec = standing.spec
        self.islands: list[list[int]] = (
            [list(run) for _, run in itertools.groupby(ranks, spec.part_of)]
            if spec.transport == "auto"
            else [[rank] for rank in ranks]
        )
        """The members that share memory, in the order in which they fold. `ranks` is ascending."""
        self.neighbours = next(island for island in self.islands if standing.rank in island)
        self.place = self.neighbours.index(standing.rank)
        self.cores = standing.board.head[CORES]
        self.seat = arena.seat(self.neighbours)
        self.island, self._rounds = self.seat.island, self.seat.rounds

    def fingerprint(self, what: str) -> int:
        return xxh3_64_intdigest(f"{self.standing.spec.generation} {self.ranks} {what}".encode())

    def attend(
        self, what: str, fingerprint: int, run: Callable[[Any, Any], _T], first: Any, second: Any
    ) -> _T:
        """Enters a collective and returns `run(first, second)`. Nothing is returned without a lease."""
        if not in_collective.acquire(False):
            raise RuntimeError(ONE_AT_A_TIME)
        standing = self.standing
        try:
            if standing.command != self._command:
                self._begin_command(what)
            self._base = base = self._base + 2  # An island keeps a flag in the tag's lowest bit.
            self._what, self.tag = what, fingerprint ^ base
            if self._is_world:
                standing.words[ENTERED] += 1
            else:
                self._pairs_entered[self._members] += 1
            try:
                result = run(first, second)
                if base == self._spread_at:
                    self._spread()
            except BaseException as error:
                break_off(standing, what, error)
        finally:
            in_collective.release()
        standing.check()
        return result

    def _begin_command(self, what: str) -> None:
        standing, command = self.standing, self.standing.command
        if standing.targets is not None and (absent := sorted(set(self.ranks) - standing.targets)):
            raise RuntimeError(f"{what} needs ranks {absent}, which did not get command {command}")
        if self._command < 0 and self._is_world:
            self.seat.warm()
        self._command, self._base = command, command * _MIX & _MASK
        if len(self.neighbours) > self.cores and now_ns() > self._spread_ns + _SPREAD_REST_NS:
            self._spread_at = self._base + 2
        if self._is_world:
            standing.words[ENTERED_IN] = command
        else:
            standing.words[IN_GROUPS] = 1
            np.asarray(standing.row.pairs_entered_in)[self._members] = command

    def _spread(self) -> None:
        self._spread_at, self._spread_ns = self._spread_at + 2 * _SPREAD_EVERY, now_ns()
        if (processor := better_processor(self.seat.processors.tolist(), self.place)) is not None:
            move_to(processor)

    def stall(self, peers: list[int], read_ns: dict[int, int] | None = None) -> None:
        group = [] if self._is_world else list(self.ranks)
        entered = self.standing.row.entered()
        self.standing.stall(Wait(self._command, self._what, peers, entered, group, read_ns=read_ns or {}))

    def disagree(self, peer: int) -> NoReturn:
        while True:
            self.stall([peer])
            time.sleep(SLICE_S)

    def persist(self, status: int, step: Callable[..., int], *args: object) -> int:
        """Repeats an island's `step`, whose first try gave `status`, until it is done."""
        while status >= 0:
            if status >= len(self.neighbours):
                self.disagree(self.neighbours[status - len(self.neighbours)])
            if late := self._late(anybody=status == self.place):
                self.stall(late)
            status = step(*args)
        self.standing.moved()
        return status

    def _late(self, anybody: bool) -> list[int]:
        """Those who have not posted or, while pieces of a pool are being folded, all who might hold one."""
        due, rounds = self._rounds[self.place] + anybody, zip(self.neighbours, self._rounds, strict=True)
        late = (rank for rank, done in rounds if done < due and rank != self.standing.rank)
        return list(itertools.islice(late, _FULLY_SHOWN**2 // len(self.neighbours)))

    def link(self, peers: set[int]) -> None:
        # Higher ranks first: dialling them never waits, so no two workers wait for each other's call.
        for peer in sorted(peers - self._linked, reverse=True):
            stream = self._links.to(peer, "collective", partial(self.stall, [peer]))
            self._fds[peer] = stream.read_fd, stream.write_fd
            self._linked.add(peer)
            self.standing.words[HAS_LINKS] = 1
            self.standing.moved()

    def exchange(self, sends: Views, receives: Views, flags: int = 0) -> int:
        """Moves one frame to or from each peer, all at once. Returns everyone's `flags`, or-ed together."""
        if not (self._linked.issuperset(sends) and self._linked.issuperset(receives)):
            self.link({*sends, *receives})
        outcome = swap((sends, receives), self._fds, self._link_bytes, CHUNK, self.tag, flags, 0)
        return outcome if type(outcome) is int else self.see_through(outcome, partial(resume_swap, 0))

    def send_aside(self, sends: Views, flags: int, sender: int) -> Outcome:
        """Starts a swap on one of the collective's sending threads, with peers that are linked already."""
        return swap((sends, {}), self._fds, self._link_bytes, CHUNK, self.tag, flags, sender)

    def see_through(self, outcome: Outcome, resume: Callable[[], Outcome]) -> int:
        while not isinstance(outcome, int):
            if isinstance(outcome, tuple):
                self._give_up(*outcome)
            if outcome:
                self.stall(sorted(dict(outcome)), {peer: read_ns for peer, read_ns in outcome if read_ns})
            else:
                self.standing.moved()
                self.standing.check()
            outcome = resume()
        self.standing.moved()
        return outcome

    def _give_up(self, how: int, peer: int, number: int) -> NoReturn:
        if how == _UNEXPECTED:
            self.disagree(peer)
        why = {_HUNG_UP: hangup(number), _DAMAGED: "a frame fails its checksum"}.get(how) or os.strerror(
            number
        )
        self.standing.fail(f"lost its link with {self.standing.spec.name(peer)} in {self._what}: {why}")
