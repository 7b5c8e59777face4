"""Stages large values on workers, over connections of their own, so that commands never queue behind them.

Each worker is told to fetch what it lacks from the nearest source that has not failed: its host's cache, its
host's copy of a checkpoint, another host, and last the controller. One worker fetches a shard for its host,
and the others there then map that copy. A push returns only when every target has verified every chunk.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from functools import cache, cached_property, partial
from typing import TypeVar

from oarlock._codec.values import Serialized
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.tickets import Ticket, ticket
from oarlock._controller.generation import Generation
from oarlock._controller.saved.state import Saves
from oarlock._controller.transfer import routes, shard_names
from oarlock._controller.transfer.courier import MOST_REQUESTS, Courier, Means
from oarlock._controller.transfer.crowds import Member
from oarlock._controller.transfer.first_load import FirstLoad
from oarlock._controller.transfer.holders import HolderSearch
from oarlock._controller.transfer.jobs import Batch
from oarlock._controller.transfer.routes import Holder, Round, Send, Target, Value
from oarlock._controller.transfer.sender import Exchange
from oarlock._controller.transfer.shard_names import LARGE_LOAD_BYTES, CheckpointShare
from oarlock._io.byte_stream import SLICE_S, deadline
from oarlock._os.cpu_limits import usable_cores
from oarlock._protocol.shard_cache import chunk_bounds, chunk_count, digest_of, name_of
from oarlock._protocol.transfer import Arrived, FromCache, FromFiles, FromHosts, Shard
from oarlock.errors import ResourceExhausted

Progress = Callable[[int, int], object]
"""Gets the bytes that have reached workers, and the total."""

_T = TypeVar("_T")
_HASHERS, _COPYING_HASHERS = 6, 8
"""Each takes the GIL between chunks. More only queue for it, and take longer."""
_SHARING_COST_BYTES, _SWARM_COST_BYTES = 8 << 20, 32 << 20
"""What it costs, as bytes sent, for workers on this machine to share a value, and for hosts to pass one on.
The first needs new memory, and the second new connections and several hops."""
_SETBACKS = 3
"""Rounds in which a host may fail as a source, before the controller sends all that is left itself."""
_SEARCH_BYTES = 1 << 20
"""Sending less than this is quicker than looking for it."""
_BUSY_PAUSE_S, _BUSY_PATIENCE_S, _SLOW_LINK_BYTES_S = 0.2, 2.0, 100e6
"""Busy holders are waited for this long, plus the time that sending would take on a slow link."""
_FIRST_REVIEW_S, _REVIEW_GROWTH, _TRIAL_CHUNKS = 3.0, 4, 2
"""When holders' pace is compared with the controller's. Each review interrupts them, so they grow rarer."""
_FILE_PATIENCE_S, _FILLER_PATIENCE_S = 1.0, 3.0
_CROWD_BYTES = 8 << 20
"""Sessions that want a smaller shard at once each get it by themselves."""
_LONG_CHECK_BYTES = 128 << 20
"""Checking a cached shard of this size takes longer than asking whether it is there."""
_this_thread = threading.local()


class Pusher(Means):
    """What a generation's pushes share, whichever stream or thread they come from."""

    def __init__(self, generation: Generation) -> None:
        super().__init__(generation)
        self.holders, self.transfers = HolderSearch(generation), itertools.count(1)
        self.saves: Saves = Saves(generation)

    @cached_property
    def fleet(self) -> object:
        """Equal for the sessions that may read from each other's hosts. A local one has only its own."""
        return (
            (self.generation.secret, hash(frozenset(self.generation.hosts)))
            if self.generation.hosts
            else None
        )

    def push(
        self,
        transfer: int,
        audience: Ranks,
        values: Iterable[tuple[Serialized, list[int]]],
        keep: bool = False,
        progress: Progress | None = None,
        is_call: bool = False,
    ) -> None:
        """Stages each value on its ranks, for a command to `audience`.

        Raises `SessionEnded`, or `ValueError` if a value changes.
        """
        if values := list(values):
            outer, own = self.is_pushing(), ticket.get() or Ticket()
            try:
                _this_thread.pushing = own.is_pushing = True
                own.check()
                _Push(self, audience, progress, is_call).deliver(transfer, values, keep)
            finally:
                _this_thread.pushing, own.is_pushing = outer, False

    def gather(self, audience: Ranks, values: list[Value], holders: Mapping[str, list[str]]) -> list[Target]:
        """Has workers fetch what they can of values that only hosts have. `holders` has some, by name."""
        return _Push(self, audience, None, False).gather(values, holders)

    def read(self, job: Callable[[], _T], threads: int = 1) -> _T:
        """Runs a job that reads files. Raises `SessionEnded` even if those have stalled."""
        self.generation.refuse_if_forked()
        return self.file_reads.run(self.generation.check, job, threads)

    @staticmethod
    def is_pushing() -> bool:
        """Whether this thread is in a push, for any session, and so may hold a lock that `close` needs."""
        return getattr(_this_thread, "pushing", False)

    def close(self) -> None:
        """The generation must have ended, so that pushes under way stop."""
        self.saves.close()
        self.threads.shutdown()
        self.file_reads.close()
        self.connections.close()


class _Push:
    def __init__(self, pusher: Pusher, audience: Ranks, progress: Progress | None, is_call: bool) -> None:
        self._pusher, self._generation, self._progress = pusher, pusher.generation, progress
        self._courier = Courier(pusher, audience, progress and self._report, is_call)
        self._jobs, self._targets, self._total_bytes = self._courier.jobs, list[Target](), 0
        self._review_s, self._own_rate = _FIRST_REVIEW_S, 0.0
        self._holders: Mapping[str, list[str]] = {}
        self._early: dict[int, Target] = {}
        self._members: list[Member] = []
        self._beside: list[Batch] = []
        """To run with the next round."""

    def deliver(self, transfer: int, values: list[tuple[Serialized, list[int]]], keep: bool) -> None:
        cost_bytes, planned = 0 if self._pusher.is_far else _SHARING_COST_BYTES, []
        for serialized, ranks in values:
            shared = keep or serialized.size_bytes * (len(ranks) - 1) > cost_bytes
            shard = Shard(transfer, serialized.size_bytes, "", shared, keep, lasts=keep)
            planned.append(Value(serialized, list(ranks), shard))
        self._total_bytes = self._courier.weigh(planned)
        try:
            named = self._named(planned)
        finally:
            self._leave_crowds()
        self._place(named)
        self._carry_out(Round.direct(self._targets))
        self._report()

    def gather(self, values: list[Value], holders: Mapping[str, list[str]]) -> list[Target]:
        self._holders = holders
        self._courier.weigh(values)
        self._place(values)
        return self._targets

    def _place(self, values: list[Value]) -> None:
        """One worker fetches a shared value for its host, unless another push is doing that."""
        firsts: dict[Value, list[Target]] = {}
        others: list[Target] = []
        for value in values:
            by_host: dict[object, Target] = {}
            for rank in value.ranks:
                target = Target(value, rank, self._generation.spec.node_of(rank).address)
                if early := self._early.pop(rank, None):
                    target.missing, target.is_early = early.missing, early.value.shard.shared
                self._targets.append(target)
                if by_host.setdefault(target.host if value.shard.shared else rank, target) is not target:
                    others.append(target)
            firsts[value] = list(by_host.values())
        try:
            for value in values:
                value.member = self._join(value, value.shard.name)
            own = {value: [*filter(Target.is_filler, each)] for value, each in firsts.items()}
            self._fetch(self._after_the_uncached({value: each for value, each in own.items() if each}))
            if late := {value: each for value, each in firsts.items() if each != own[value]}:
                self._await_fillers([*itertools.chain(*late.values())])
                self._fetch(late)
        finally:
            self._leave_crowds()
        for wave in self._waves(others):
            self._courier.fetch_on_host(wave, lambda _: FromCache())

    def _after_the_uncached(self, firsts: dict[Value, list[Target]]) -> dict[Value, list[Target]]:
        """Fetches what no cache has while the other workers check theirs. Returns what is left to see to."""
        repeats = [t for v, each in firsts.items() if v.is_repeat and v.shard.lasts for t in each]
        large = [each for each in repeats if each.value.shard.size_bytes >= _LONG_CHECK_BYTES]
        if len({each.host for each in large}) > 1:
            self._courier.fetch_on_host(large, lambda _: FromCache(only_looks=True))
        cached = {value: each for value, each in firsts.items() if all(t.seems_cached for t in each)}
        if len(cached) in (0, len(firsts)):
            return firsts
        self._beside = [self._courier.batch_on_host(itertools.chain(*cached.values()), lambda _: FromCache())]
        self._fetch({value: each for value, each in firsts.items() if value not in cached})
        self._beside = []
        return cached

    def _join(self, value: Value, name: str) -> Member | None:
        if not (value.shard.lasts and value.shard.size_bytes >= _CROWD_BYTES and self._pusher.fleet):
            return None
        self._members.append(member := Member((self._pusher.fleet, name)))
        return member

    def _leave_crowds(self) -> None:
        for member in self._members:
            member.is_over = True

    def _await_fillers(self, targets: list[Target]) -> None:
        """For as long as they get on."""
        least, overdue_s = math.inf, 0.0
        while left := sum(each.value.member.awaited_on(each.host) for each in targets if each.value.member):
            if left < least:
                least, overdue_s = left, time.monotonic() + _FILLER_PATIENCE_S
                self._courier.note_progress()
            if time.monotonic() > overdue_s:
                return
            self._jobs.check()
            self._report()
            time.sleep(SLICE_S)

    def _fetch(self, firsts: dict[Value, list[Target]]) -> None:
        fetch = self._courier.fetch_on_host
        # Asking also starts each host's entry, so that none is asked for a shard that it has not heard of.
        cached = [
            each
            for value, each in firsts.items()
            if value.shard.lasts or (value.shard.shared and each[1:]) or each[0].is_early
        ]
        fetch(itertools.chain(*cached), lambda _: FromCache())
        shares = {v: v.serialized for v in firsts if isinstance(v.serialized, CheckpointShare)}
        fetch((each for v in shares for each in firsts[v]), lambda t: FromFiles(shares[t.value].slices))
        # A link may have moved since then.
        old = [v for v, share in shares.items() if v.is_repeat and share.slices is not share.resolved_slices]
        fetch((each for v in old for each in firsts[v]), lambda t: FromFiles(shares[t.value].resolved_slices))
        for target in itertools.chain(*firsts.values()):
            if target.value.member:
                target.value.member.line_up(target.host, target.chunk_count)
        self._spread(firsts)

    def _waves(self, targets: list[Target]) -> Iterable[Iterable[Target]]:
        """Beside steps, a host's workers check their shared copy one after another."""
        if not (self._pusher.is_far and self._courier.gives_way()):
            return [targets]
        by_host: dict[str, list[Target]] = {}
        for target in targets:
            by_host.setdefault(target.host, []).append(target)
        return (filter(None, wave) for wave in itertools.zip_longest(*by_host.values()))

    def _named(self, values: list[Value]) -> list[Value]:
        """Names the values that could come from anywhere but the controller, and joins equal ones."""
        plain, named = list[Value](), list[Value]()
        for value in values:
            serialized = value.serialized
            (named if value.shard.shared or isinstance(serialized, CheckpointShare) else plain).append(value)
            if isinstance(serialized, CheckpointShare) and serialized.name:
                value.digests, value.is_repeat = serialized.digests, True
        self._hash([value for value in named if not value.is_repeat])
        by_name: dict[str, Value] = {}
        for value in named:
            value.shard.name = name_of(value.digests)
            if (first := by_name.setdefault(value.shard.name, value)) is not value:
                first.ranks += value.ranks
                first.shard.shared = True
        return [*plain, *by_name.values()]

    def _hash(self, values: list[Value]) -> None:
        size_bytes = sum(value.shard.size_bytes for value in values)
        most = _COPYING_HASHERS if any(value.is_lazy for value in values) else _HASHERS
        threads, run = min(usable_cores(), most, math.isqrt(size_bytes >> 22) or 1), self._jobs.run
        shares = {v: v.serialized for v in values if isinstance(v.serialized, CheckpointShare)}
        for value in values:
            value.digests = [b""] * chunk_count(value.shard.size_bytes)
        if (
            first := shares
            and size_bytes >= LARGE_LOAD_BYTES
            and FirstLoad(self._pusher, self._courier, shares)
        ):
            self._early = {target.rank: target for target in first.targets}
            first.survey(self._pusher.holders, self._join)
        shard_names.digests_of(
            [value.serialized for value in values if value.serialized],
            [value.digests for value in values],
            lambda jobs: (first.hash_rest if first else run)(Batch(jobs, threads, 1, self._courier.cores)),
            self._courier.read,
        )
        for value, share in shares.items():
            share.take_name(value.digests)

    def _spread(self, firsts: dict[Value, list[Target]]) -> None:
        """Gets each value to its hosts, in rounds. A round plans again for whatever the last one left."""
        size_bytes = sum(value.shard.size_bytes for value in firsts)
        spread = [
            value
            for value, each in firsts.items()
            # A lazy value is made anew for each send, so it always leaves only once.
            if value.shard.lasts
            or value.is_lazy
            or value.shard.size_bytes * (len(each) - 1) > _SWARM_COST_BYTES
        ]
        setbacks, patient_until_s = 0, time.monotonic() + _BUSY_PATIENCE_S + size_bytes / _SLOW_LINK_BYTES_S
        while setbacks < _SETBACKS and (left := [v for v in spread if any(t.missing for t in firsts[v])]):
            plan, patient = Round(is_seeding=True), time.monotonic() < patient_until_s
            lasting = [value for value in left if value.shard.lasts]
            found = (None if setbacks else self._scouted(lasting)) or self._search(lasting)
            for value in lasting:
                if value.member:
                    value.member.found = found.get(value.shard.name, [])
            for value in left:
                plan.add(firsts[value], found.get(value.shard.name, ()), patient)
            for target in plan.reads:
                target.found_busy = False
            lacked = sum(len(target.missing) for target in self._targets)
            interrupted = self._carry_out_and_review(plan)
            unfinished = [each for each in plan.reads if each.missing and each.value not in interrupted]
            is_waiting = not (plan.sends or plan.reads) and any(
                each.busy for each in itertools.chain(*found.values())
            )
            if patient and (is_waiting or any(target.found_busy for target in unfinished)):
                time.sleep(random.SystemRandom().uniform(0.5, 1.5) * _BUSY_PAUSE_S)
            elif not left[0].serialized and lacked == sum(len(target.missing) for target in self._targets):
                return  # Its caller knows how long to wait for which holder.
            else:
                setbacks += bool(unfinished) or not (plan.sends or plan.reads)
        self._carry_out(Round.direct(itertools.chain(*firsts.values())))

    def _scouted(self, values: list[Value]) -> dict[str, list[Holder]]:
        """What other pushes have found of all the values, or else nothing. Busy holders are asked anew."""
        scouts = {value.shard.name: value.member.scout() for value in values if value.member}
        if len(scouts) < len(values) or any(value.member in scouts.values() for value in values):
            return {}
        overdue_s = time.monotonic() + _FILLER_PATIENCE_S
        while any(scout.found is None for scout in scouts.values()):
            if time.monotonic() > overdue_s or any(scout.is_over for scout in scouts.values()):
                return {}
            self._jobs.check()
            time.sleep(SLICE_S)
        found = {name: [*(scout.found or ())] for name, scout in scouts.items()}
        return {} if any(each.busy for each in itertools.chain(*found.values())) else found

    def _search(self, values: list[Value]) -> dict[str, list[Holder]]:
        size_bytes = sum(value.shard.size_bytes for value in values)
        if size_bytes < _SEARCH_BYTES and not any(value.is_repeat for value in values):
            return {}
        wanted, run = {value.shard.name: value for value in values}, self._jobs.search
        is_at_hand = cache(lambda name: self._is_at_hand(wanted[name]))
        found = self._pusher.holders.find([*wanted], size_bytes, self._jobs.check, run, is_at_hand)
        for name in wanted.keys() & self._holders.keys():
            known = {each.address: each for each in [*map(Holder, self._holders[name]), *found.get(name, ())]}
            found[name] = random.SystemRandom().sample([*known.values()], len(known))
        return found

    def _is_at_hand(self, value: Value) -> bool:
        return bool(self._holders.get(value.shard.name)) or (value.is_repeat and self._can_send(value, 0))

    def _can_send(self, value: Value, chunk: int) -> bool:
        """The files of a share that an earlier push named may have gone, changed or stalled since."""
        if not (value.is_repeat and value.serialized):
            return bool(value.serialized)
        read = partial(value.serialized.pieces, *chunk_bounds(value.shard.size_bytes, chunk))
        with contextlib.suppress(OSError, ValueError, ResourceExhausted):
            watch = deadline(_FILE_PATIENCE_S, "reading a file", self._jobs.check)
            return digest_of(self._pusher.file_reads.run(watch, read)) == value.digests[chunk]
        return False

    def _carry_out_and_review(self, plan: Round) -> list[Value]:
        """Returns the values whose holders ran out of time. Those that were slow are not asked again.

        A value that the controller has seeded is judged in its next round, in which only hosts supply it.
        """
        readers, began = plan.fed_by_holders(), time.monotonic()
        wanted = {value: len(routes.unseen(each)) for value, each in readers.items()}
        lacked = {target: len(target.missing) for target in plan.reads}
        self._carry_out(plan)
        for value in readers:
            value.interrupted_hosts.clear()
        if (took_s := time.monotonic() - began) < self._review_s:
            return []
        if readers:
            self._review_s *= _REVIEW_GROWTH
        rates, streams = {}, self._streams(plan)
        for value, targets in readers.items():
            if left := routes.unseen(targets):
                holders, arrived = plan.holders_of(value), wanted[value] - len(left)
                value.interrupted_hosts = holders if arrived else set()
                # Each stream may have had nearly a whole chunk more, and a dropped holder is not tried again.
                cut_short = sum(streams[each] * len(holders & {*plan.reads[each]}) for each in targets)
                rates[value] = (arrived + min(cut_short, len(left))) / took_s * value.pushes
                self._own_rate = self._own_rate or self._time_sending(targets, left)
            elif behind := [each for each in targets if each.missing]:  # They supply each other.
                arrived = sum(lacked[each] - len(each.missing) for each in behind)
                cut_short = sum(
                    min(streams[each] * len(plan.reads[each]), len(each.missing)) for each in behind
                )
                self._own_rate = self._own_rate or self._time_sending(behind[:1], behind[0].missing)
                is_slow = 2 * len(readers) * value.pushes * (arrived + cut_short) / took_s < self._own_rate
                if is_slow and self._can_send(value, 0):
                    value.drop_slow(itertools.chain(*(plan.reads[each] for each in behind)))
        for value in routes.slow_values(rates, self._own_rate):
            if self._can_send(value, 0):
                value.drop_slow(plan.holders_of(value))
        return list(plan.readers())

    def _time_sending(self, targets: list[Target], chunks: set[int]) -> float:
        """Sends a few of the chunks, and returns how many that makes in a second."""
        few, member = set(sorted(chunks)[:_TRIAL_CHUNKS]), targets[0].value.member
        if member and (scout := member.scout()) is not member:
            return scout.own_rate
        if not all(self._can_send(targets[0].value, chunk) for chunk in few):
            return 0
        began = time.monotonic()
        self._carry_out(Round([Send(targets, few)]))
        rate = len(few) / (time.monotonic() - began)
        if member:
            member.own_rate = rate
        return rate

    def _streams(self, plan: Round) -> dict[Target, int]:
        return plan.streams(self._pusher.is_far and not self._courier.gives_way())

    def _carry_out(self, plan: Round) -> None:
        streams, sends = self._streams(plan), self._courier.batch_of(plan.sends, plan.is_seeding)
        all_begun = threading.Event()

        def read(target: Target) -> None:
            while not (plan.reads[target] or plan.meet_neighbours(target)):
                if not plan.sends or all_begun.wait(5 * SLICE_S):
                    return
                self._jobs.check()
            limit_s = self._review_s
            while True:
                overdue = time.monotonic() + limit_s
                self._read_hosts(plan, target, streams[target], limit_s)
                # The review waits for the controller's sends of other values, and holders must not.
                if not (target.missing and plan.has_unsent and time.monotonic() >= overdue):
                    return
                limit_s *= _REVIEW_GROWTH

        if plan.sends and not all(plan.reads.values()):
            sends = sends._replace(jobs=[*sends.jobs, all_begun.set])
        beside, self._beside = self._beside, []
        self._jobs.run(sends, Batch([partial(read, target) for target in plan.reads], MOST_REQUESTS), *beside)
        if plan.has_unsent:
            raise ValueError("a value changed while it was being sent to workers")

    def _read_hosts(self, plan: Round, target: Target, streams: int, limit_s: float) -> None:
        def hear(answer: Arrived) -> None:
            target.hear(answer)
            for host in plan.meet_neighbours(target) if started and not answer.final else ():
                started[0].add_source(host)

        source, started = FromHosts([*plan.reads[target]], limit_s), list[Exchange]()
        request = target.request(source, sorted(target.missing), streams)
        started.append(self._courier.start(target, request, hear=hear))
        try:
            started[0].finish()
        finally:
            started.clear()

    def _report(self) -> None:
        if self._progress:
            self._progress(
                sum(each.arrived_bytes for each in (*self._targets, *self._early.values())), self._total_bytes
            )
