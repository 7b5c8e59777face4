"""Sends large parcels to workers over lanes of their own, so that commands never queue behind them.

A parcel is cut into stripes that travel side by side. One that several workers need crosses to each host
once, and the workers there pass it on. A push returns only when every target has verified every byte.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial

from oarlock.collectives.links import is_far
from oarlock.controller.doors import MailDoor
from oarlock.controller.generation import Generation
from oarlock.controller.issuer import Issuer
from oarlock.controller.lanes import LanePool
from oarlock.controller.stripes import JOINED_SPAN_BYTES, Exchange, loan_of
from oarlock.errors import ChannelError, ChannelTimeout, Refused
from oarlock.machine import usable_cores
from oarlock.membership.cargo import MISSING, WHOLE, Claim, Loan, Offer, Request, Seal, names_of, seated
from oarlock.membership.timing import KILL_AFTER_S, SILENCE_S
from oarlock.wire.gangs import Gang
from oarlock.wire.handshake import Hello
from oarlock.wire.locks import interruptible
from oarlock.wire.pages import HUGE_BYTES
from oarlock.wire.spans import narrow
from oarlock.wire.streams import Stream
from oarlock.wire.threads import Pool
from oarlock.wire.values import SPAN_BYTES, Parcel

Progress = Callable[[int, int], object]
"""Gets the bytes that have reached workers, and the total."""
_Job = Callable[[int, int], object]
"""Gets the number of its lane, and how many lanes there are."""

_LANES, _NEAR_LANES = 16, 32
_FAR_TURNS = 8
"""Stripes for each lane across a real link."""
_COPYING_LANES = 6
"""Each holds two copied spans, so this bounds the memory taken to send a parcel that needs copying."""
_POLITE_LANES, _FAR_POLITE_LANES, _POLITE_S = 1, 4, 0.5
"""While commands flow, and for this long after, a push uses few lanes: each competes for the GIL."""
_THREADS = 1024
_NEAR_STRIPE_BYTES, _FAR_STRIPE_BYTES = 4 << 20, 256 << 10
"""The shortest stripe worth a thread. A real link limits each stream, so there more of them pay sooner."""
_LONG_STRIPE_BYTES = 64 << 20
_SEATED_STRIPE_BYTES = 32 << 20
"""Moving a thread to another processor costs more than it saves on a shorter stripe."""
_FORWARDED_SPAN_BYTES = 16 << 20
"""A worker passes on only whole spans. Shorter ones cost more hand-overs of the GIL."""
_LOAN_BYTES, _BORROWED_BYTES = 16 << 20, 128 << 20
"""A push of no more than this, to be checksummed and to be read in all, is not worth threads and stripes."""
_PROGRESS_S = 0.1
_this_thread = threading.local()


class _Abandoned(Exception):
    """The push that this job belongs to has been given up."""


@dataclass
class _Route:
    """A parcel and ranks on one host that need it."""

    parcel: Parcel
    ranks: list[int]
    name: str = ""


def _cut(size_bytes: int, lanes: int, far: bool) -> list[tuple[int, int]]:
    """Stripes of equal size, the same number for each lane that the parcel is large enough to use."""
    lanes = max(1, min(lanes, size_bytes // (_FAR_STRIPE_BYTES if far else _NEAR_STRIPE_BYTES)))
    # Streams share a real link unevenly. Several turns each let the quick ones take work from the slow.
    turns = min(_FAR_TURNS, size_bytes // (lanes * HUGE_BYTES)) if far else 1
    count = lanes * max(1, turns, size_bytes // (lanes * _LONG_STRIPE_BYTES))
    # Whole huge pages, so that two threads never fault in the same one.
    unit = HUGE_BYTES if size_bytes >= 2 * count * HUGE_BYTES else 4096
    starts = [size_bytes * index // count // unit * unit for index in range(count)]
    return list(itertools.pairwise([*starts, size_bytes]))


class Pusher:
    """What a generation's pushes share: threads and open lanes."""

    def __init__(self, generation: Generation, issuer: Issuer) -> None:
        self.generation, self.issuer, self.cores = generation, issuer, usable_cores()
        self.threads = Pool(_THREADS, "oarlock-push")
        self.transfers = itertools.count(1)
        self.lends = generation.spec.transport == "auto" and isinstance(generation.door_of(0), MailDoor)
        """Whether workers read this process's memory. The first stripe that they cannot read ends that."""
        self.polite_until = 0.0
        self.lanes = LanePool(generation)

    def push(
        self,
        transfer: int,
        parcels: Iterable[tuple[Parcel, list[int]]],
        keep: bool = False,
        progress: Progress | None = None,
    ) -> None:
        """Stages each parcel on its ranks. Raises `SessionEnded` if any byte cannot be delivered."""
        if parcels := list(parcels):
            outer = self.is_pushing()
            try:
                _this_thread.pushing = True
                _Push(self, transfer, progress).deliver(parcels, keep)
            finally:
                _this_thread.pushing = outer

    @staticmethod
    def is_pushing() -> bool:
        """Whether this thread is in a push, for any session, and so may hold a lock that `close` needs."""
        return getattr(_this_thread, "pushing", False)

    @contextlib.contextmanager
    def lane(self, rank: int, exchange: Exchange) -> Iterator[Stream]:
        generation, lane = self.generation, None
        try:
            hello = Hello("lane", generation.spec.generation, rank)
            if not (lane := self.lanes.reuse(rank)):
                narrow(lane := generation.door_of(rank).open(hello, exchange.watch))
            yield lane
            finished, lane = lane, None
            self.lanes.keep(rank, finished)
        except (ChannelError, Refused) as error:
            exchange.check()  # A worker closes the lanes of a push that was given up.
            cause = exchange.failure(str(error))
            # A hangup is news, so there is time to wait out a paused store, and name the same cause as it.
            generation.fail(cause, KILL_AFTER_S if isinstance(error, ChannelTimeout) else SILENCE_S)
        finally:
            # A lane that stopped part-way is never used again.
            if lane:
                lane.close()

    def close(self) -> None:
        """The generation must have ended, so that pushes under way stop."""
        self.threads.shutdown()
        self.lanes.close()


class _Push:
    def __init__(self, pusher: Pusher, transfer: int, progress: Progress | None) -> None:
        self._pusher, self._transfer, self._progress = pusher, transfer, progress
        self._generation = pusher.generation
        self._abandoned, self._number = False, pusher.issuer.number
        self._lock = interruptible(threading.Lock())
        self._sent_bytes = self._total_bytes = 0

    def deliver(self, parcels: list[tuple[Parcel, list[int]]], keep: bool) -> None:
        self._total_bytes = sum(parcel.size_bytes * len(ranks) for parcel, ranks in parcels)
        names = [""] * len(parcels)
        if keep:
            shards = [(parcel.size_bytes, parcel.spans) for parcel, _ in parcels]
            names = names_of(shards, min(self._pusher.cores, _LANES), self._check)
        routes = []
        for (parcel, ranks), name in zip(parcels, names, strict=True):
            by_host = defaultdict(list)
            for rank in ranks:
                by_host[self._generation.spec.part_of(rank).address].append(rank)
            routes += [_Route(parcel, local, name) for local in by_host.values()]
        self._send(self._through_shelves(routes) if keep else self._through_loans(routes))
        self._report()

    def _through_loans(self, routes: list[_Route]) -> list[_Route]:
        """Has the targets of a small push read it side by side, with no threads. Returns what is owed."""
        if (
            not self._pusher.lends
            or self._total_bytes > _BORROWED_BYTES
            or sum(route.parcel.size_bytes for route in routes) > _LOAN_BYTES
            or any(route.parcel.fragmented or route.parcel.lazy for route in routes)
        ):
            return routes
        owed: list[_Route] = []

        def lend(parcel: Parcel, rank: int, loan: Loan) -> Generator[None]:
            exchange = Exchange(self._generation, self._check, [rank])
            with self._pusher.lane(rank, exchange) as lane:
                exchange.ask(lane, loan)
                yield
                if exchange.verdict(lane) == WHOLE:
                    return self._count(1, parcel.size_bytes)
                self._pusher.lends = False
                owed.append(_Route(parcel, [rank]))

        with contextlib.ExitStack() as stack:
            lanes = stack.enter_context(self._pusher.lanes.share(_LANES))
            asked: deque[Generator[None]] = deque()
            for route in routes:
                loan = loan_of(route.parcel, self._transfer)
                for rank in route.ranks:
                    if len(asked) == lanes:
                        next(asked.popleft(), None)
                    asked.append(stack.enter_context(contextlib.closing(lend(route.parcel, rank, loan))))
                    next(asked[-1])
            for each in asked:
                next(each, None)
        return owed

    def _through_shelves(self, routes: list[_Route]) -> list[_Route]:
        """Sends each host what its shelf lacks, once. Returns what is still owed, for want of room there."""
        firsts = self._claim([(route, route.ranks[0]) for route in routes])
        absent = [replace(r, ranks=r.ranks[:1]) for r in routes if firsts[r.ranks[0]] == MISSING]
        self._send(absent)
        self._run([partial(self._seal, route.ranks[0]) for route in absent], _LANES)
        shelved = [route for route in routes if firsts[route.ranks[0]] in (WHOLE, MISSING)]
        others = self._claim([(route, rank) for route in shelved for rank in route.ranks[1:]])
        served = {route.ranks[0] for route in shelved} | {r for r, said in others.items() if said == WHOLE}
        owed = [_Route(r.parcel, [rank for rank in r.ranks if rank not in served]) for r in routes]
        return [route for route in owed if route.ranks]

    def _claim(self, claims: list[tuple[_Route, int]]) -> dict[int, bytes]:
        verdicts = {}

        def claim(route: _Route, rank: int, _lane: int, _lanes: int) -> None:
            verdicts[rank] = self._ask(rank, Claim(self._transfer, route.parcel.size_bytes, route.name))
            if verdicts[rank] == WHOLE:
                self._count(1, route.parcel.size_bytes)

        # The work is on the workers' side, so all of them may do it at once.
        self._run([partial(claim, *each) for each in claims], 4 * _LANES)
        return verdicts

    def _seal(self, rank: int, _lane: int, _lanes: int) -> None:
        self._ask(rank, Seal(self._transfer))

    def _ask(self, rank: int, request: Request) -> bytes:
        exchange = Exchange(self._generation, self._check, [rank])
        with self._pusher.lane(rank, exchange) as lane:
            exchange.ask(lane, request)
            return exchange.verdict(lane)

    def _send(self, routes: list[_Route]) -> None:
        if not routes:
            return
        pusher, far = self._pusher, any(self._is_far(route.ranks[0]) for route in routes)
        lanes = _LANES if far else min(_NEAR_LANES, max(pusher.cores, 2))
        if any(route.parcel.fragmented or route.parcel.lazy for route in routes):
            lanes = min(lanes, _COPYING_LANES)
        if pusher.lends:
            routes = [replace(route, ranks=[rank]) for route in routes for rank in route.ranks]
        if not far:
            # Lanes share the bytes, but start one after another, under the GIL. The root balances the two.
            worthwhile = math.isqrt(sum(route.parcel.size_bytes for route in routes) >> 20)
            lanes = min(lanes, max(len(routes), worthwhile))
        stripes = [
            (route, self._offer(route, *bounds))
            for route in routes
            for bounds in _cut(route.parcel.size_bytes, max(lanes // len(routes), 1), far)
        ]
        # Across routes first, so that the lanes at work lead to different workers.
        stripes.sort(key=lambda stripe: stripe[1].cuts[0])

        def send(route: _Route, offer: Offer, lane: int, lanes: int) -> None:
            long = offer.cuts[-1] - offer.cuts[0] >= _SEATED_STRIPE_BYTES
            apart = long and not far and lanes > 1 and not self._commands_flow()
            # With a lane for most processors, its two ends take turns on one, and share that one's cache.
            ends = 1 if 2 * lanes > pusher.cores else 2
            offer.seat = (ends * lane + ends - 1, ends * lanes) if apart else None
            with seated((ends * lane, ends * lanes) if apart else None):
                self._send_stripe(route.parcel, route.ranks[0], offer)

        jobs = [partial(send, *stripe) for stripe in stripes]
        self._run(jobs, lanes, _FAR_POLITE_LANES if far else _POLITE_LANES)

    def _offer(self, route: _Route, start: int, stop: int) -> Offer:
        copied_bytes = JOINED_SPAN_BYTES if route.parcel.fragmented else SPAN_BYTES
        cuts = route.parcel.cuts(
            start, stop, _FORWARDED_SPAN_BYTES if route.ranks[1:] else stop, copied_bytes
        )
        return Offer(self._transfer, route.parcel.size_bytes, cuts, route.ranks[1:], route.name)

    def _commands_flow(self) -> bool:
        """Whether other threads are issuing commands. One alone may be the runtime freeing a value."""
        number, now = self._pusher.issuer.number, time.monotonic()
        if number > self._number + 1:
            self._number, self._pusher.polite_until = number, now + _POLITE_S
        return now < self._pusher.polite_until

    def _is_far(self, rank: int) -> bool:
        return is_far(self._generation.spec, rank)

    def _send_stripe(self, parcel: Parcel, rank: int, offer: Offer) -> None:
        pusher, exchange = self._pusher, Exchange(self._generation, self._check, [rank, *offer.forward])
        with pusher.lane(rank, exchange) as lane:
            if pusher.lends and not offer.forward:
                if exchange.lend(lane, parcel, offer):
                    return self._count(1, offer.cuts[-1] - offer.cuts[0])
                pusher.lends = False
            exchange.stream(lane, parcel, offer, partial(self._count, 1 + len(offer.forward)))

    def _count(self, copies: int, size_bytes: int) -> None:
        with self._lock:
            self._sent_bytes += copies * size_bytes

    def _report(self) -> None:
        if self._progress:
            self._progress(self._sent_bytes, self._total_bytes)

    def _check(self) -> None:
        self._generation.check()
        if self._abandoned:
            raise _Abandoned

    def _run(self, jobs: Iterable[_Job], most_lanes: int, polite_lanes: int = _THREADS) -> None:
        """Runs jobs on as many lanes as can be had. Only `polite_lanes` start jobs while commands flow.

        However it ends, no job is still reading the caller's memory.
        """
        waiting, drained = deque(jobs), threading.Event()

        def work(lanes: int, lane: int) -> None:
            while True:
                self._check()
                if lane >= polite_lanes and self._commands_flow() and not drained.wait(_PROGRESS_S):
                    continue
                try:
                    job = waiting.popleft()
                except IndexError:
                    return drained.set()
                job(lane, lanes)

        if waiting:
            with self._pusher.lanes.share(min(most_lanes, len(waiting))) as lanes:
                self._work_on(lanes, partial(work, lanes))

    def _work_on(self, lanes: int, work: Callable[[int], None]) -> None:
        if lanes == 1 and not self._progress:
            return work(0)
        gang = Gang(self._pusher.threads)
        try:
            gang.start(work, lanes)
            while not gang.wait(_PROGRESS_S):
                self._report()
        except BaseException as error:
            self._abandoned = True
            gang.dismiss()
            if isinstance(error, RuntimeError):  # Closing the session also closes its threads to new work.
                self._generation.check()
            raise
