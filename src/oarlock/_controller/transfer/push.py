"""Stages large values on workers, over connections of their own, so that commands never queue behind them.

Each worker is told to fetch what it lacks from the nearest source that has not failed: its host's cache, its
host's copy of a checkpoint, another host, and last the controller. One worker fetches a shard for its host,
and the others there then map that copy. A push returns only when every target has verified every chunk.
"""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import cache, partial
from typing import Any, TypeVar

from oarlock._codec.values import Serialized
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.commands.tickets import Ticket, ticket
from oarlock._controller.generation import PUSH_THREAD, Generation
from oarlock._controller.saved.state import Saves
from oarlock._controller.transfer import routes, shard_names
from oarlock._controller.transfer.connection_budget import ConnectionPool
from oarlock._controller.transfer.file_reads import FileReads
from oarlock._controller.transfer.holders import HolderSearch
from oarlock._controller.transfer.jobs import Batch, Job, Jobs
from oarlock._controller.transfer.routes import Holder, Round, Send, Target, Value
from oarlock._controller.transfer.sender import Exchange
from oarlock._controller.transfer.serving_detector import Serving
from oarlock._controller.transfer.shard_names import CheckpointShare
from oarlock._health.bulk_work import BULK_BYTES
from oarlock._io.byte_stream import deadline
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.locks import interruptible
from oarlock._os.thread_pool import Pool
from oarlock._protocol.shard_cache import chunk_bounds, digest_of, name_of
from oarlock._protocol.timing import PING_S
from oarlock._protocol.transfer import (
    Arrived,
    FromCache,
    FromController,
    FromFiles,
    FromHosts,
    Shard,
    ShardRequest,
    Source,
)
from oarlock.errors import ResourceExhausted

Progress = Callable[[int, int], object]
"""Gets the bytes that have reached workers, and the total."""

_T = TypeVar("_T")
_THREADS = 1024
_MOST_REQUESTS = 64
"""Open at once, of those for which the controller only waits."""
_SHARE_WHILE_SERVING = 8
"""While a session on this machine is serving, a local push takes one core in this many. A step needs a core
for each of its workers at once, and waits a time slice, at each of its sums, for any that a push is using."""
_FAR_SENDERS, _COPYING_SENDERS, _SEARCHERS = 16, 8, 32
_FAR_SENDERS_WHILE_SERVING = 2
"""Each has a chunk on its way when a step begins, and a queue on the link that the step's bytes must join."""
_HASHERS, _COPYING_HASHERS = 6, 8
"""Each takes the GIL between chunks. More only queue for it, and take longer."""
_HOST_THREADS = 8
"""That read or check a shard, shared among a host's workers."""
_NEAR_RUN_CHUNKS, _FAR_RUN_CHUNKS = 32, 16
"""A connection stands idle between runs, and each run takes the GIL several times."""
_NEAR_PIECE_CHUNKS, _FAR_PIECE_CHUNKS = 4, 1
"""A few milliseconds of work."""
_SHORT_CHUNKS, _SHORT_DEPTH = 16, 8
"""For so few chunks, handing work to threads takes longer than the work. One thread asks several workers."""
_SHARING_COST_BYTES, _SWARM_COST_BYTES = 8 << 20, 32 << 20
"""What it costs, as bytes sent, for workers on this machine to share a value, and for hosts to pass one on.
The first needs new memory, and the second new connections and several hops."""
_BRIEF_BYTES = 64 << 20
"""A push of less is over in about the time that it takes to look for other sessions."""
_CONFINED_CHUNKS = 8
"""For each thread. With fewer, moving it to cores of its own costs more than it saves."""
_SETBACKS = 3
"""Rounds in which a host may fail as a source, before the controller sends all that is left itself."""
_SEARCH_BYTES = 1 << 20
"""Sending less than this is quicker than looking for it."""
_BUSY_PAUSE_S, _BUSY_PATIENCE_S, _SLOW_LINK_BYTES_S = 0.2, 2.0, 100e6
"""Busy holders are waited for this long, plus the time that sending would take on a slow link."""
_FIRST_REVIEW_S, _REVIEW_GROWTH, _TRIAL_CHUNKS = 3.0, 4, 2
"""When holders' pace is compared with the controller's. Each review interrupts them, so they grow rarer."""
_FILE_PATIENCE_S = 1.0
_this_thread = threading.local()


class Pusher:
    """What a generation's pushes share, whichever stream or thread they come from."""

    def __init__(self, generation: Generation) -> None:
        self.generation = generation
        self.threads, self.connections = Pool(_THREADS, PUSH_THREAD), ConnectionPool(generation)
        self.holders, self.is_far = HolderSearch(generation), routes.is_far(generation.spec)
        self.file_reads, self.transfers = FileReads(), itertools.count(1)
        self.saves: Saves = Saves(generation)
        self.serving = Serving(lambda: generation.health.issued(), (m.pid for m in generation.members))
        generation.soon(lambda: generation.loop.every(PING_S, self.serving.tick))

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
        self._moved = partial(pusher.generation.health.note_push, audience.stream, audience.members)
        self._jobs = Jobs(pusher.generation, pusher.threads, pusher.connections, progress and self._report)
        self._targets: list[Target] = []
        self._review_s, self._own_rate = _FIRST_REVIEW_S, 0.0
        self._choosing = interruptible(threading.Lock())
        self._issued, self._is_long, self._total_bytes = sum(pusher.serving.issued()), False, 0
        self._stream, self._is_bulk = audience.stream, False
        self._call_stream = audience.stream if is_call else None

    def _is_beside_steps(self) -> bool:
        serving = self._pusher.serving
        # Other threads are issuing commands. One alone may only be freeing a value.
        if (issued := sum(serving.issued())) > self._issued + 1:
            self._issued = issued
            serving.note()
        return serving.beside(self._stream)

    def _gives_way(self) -> bool:
        return self._is_bulk and self._is_beside_steps()

    def _cores(self) -> int:
        """How many threads the push may keep busy on this machine, from now on."""
        cores, serving = usable_cores(), self._pusher.serving
        if self._pusher.is_far:
            return cores
        is_shared = self._is_beside_steps() or serving.anywhere(self._is_long)
        return max(cores // _SHARE_WHILE_SERVING if is_shared else cores, 2)

    def _far_senders(self) -> int:
        return _FAR_SENDERS_WHILE_SERVING if self._gives_way() else _FAR_SENDERS

    def _read(self, value: Serialized, job: Callable[[], _T]) -> _T:
        """Runs a job that reads the value. One that reads the caller's arrays must never be left behind."""
        is_in_files = isinstance(value, CheckpointShare)
        result = self._pusher.file_reads.run(self._jobs.check, job) if is_in_files else job()
        self._moved()
        return result

    def deliver(self, transfer: int, values: list[tuple[Serialized, list[int]]], keep: bool) -> None:
        self._total_bytes = sum(value.size_bytes * len(ranks) for value, ranks in values)
        self._is_long = self._total_bytes > _BRIEF_BYTES
        self._is_bulk = any(value.size_bytes >= BULK_BYTES for value, _ in values)
        firsts: dict[Value, list[Target]] = {}
        others: list[Target] = []
        for value in self._named(transfer, values, keep):
            by_host: dict[object, Target] = {}
            for rank in value.ranks:
                target = Target(value, rank, self._generation.spec.node_of(rank).address)
                self._targets.append(target)
                if by_host.setdefault(target.host if value.shard.shared else rank, target) is not target:
                    others.append(target)
            firsts[value] = list(by_host.values())
        # Asking also starts each host's entry, so that none is asked for a shard that it has not heard of.
        cached = [each for value, each in firsts.items() if keep or (value.shard.shared and len(each) > 1)]
        self._fetch_on_host(itertools.chain(*cached), lambda _: FromCache())
        shares = {v: v.serialized for v in firsts if isinstance(v.serialized, CheckpointShare)}
        self._fetch_on_host(
            (each for value in shares for each in firsts[value]), lambda t: FromFiles(shares[t.value].slices)
        )
        # A link may have moved since then.
        old = [v for v, share in shares.items() if v.is_repeat and share.slices is not share.resolved_slices]
        self._fetch_on_host(
            (each for v in old for each in firsts[v]), lambda t: FromFiles(shares[t.value].resolved_slices)
        )
        self._spread(firsts)
        for wave in self._waves(others):
            self._fetch_on_host(wave, lambda _: FromCache())
        self._carry_out(Round.direct(self._targets))
        self._report()

    def _waves(self, targets: list[Target]) -> Iterable[Iterable[Target]]:
        """Beside steps, a host's workers check their shared copy one after another."""
        if not (self._pusher.is_far and self._gives_way()):
            return [targets]
        by_host: dict[str, list[Target]] = {}
        for target in targets:
            by_host.setdefault(target.host, []).append(target)
        return (filter(None, wave) for wave in itertools.zip_longest(*by_host.values()))

    def _named(self, transfer: int, values: list[tuple[Serialized, list[int]]], keep: bool) -> list[Value]:
        """Names the values that could come from anywhere but the controller, and joins equal ones."""
        plain, named = list[Value](), list[Value]()
        cost_bytes = 0 if self._pusher.is_far else _SHARING_COST_BYTES
        for serialized, ranks in values:
            shared = keep or serialized.size_bytes * (len(ranks) - 1) > cost_bytes
            value = Value(
                serialized, list(ranks), Shard(transfer, serialized.size_bytes, "", shared, keep, keep)
            )
            (named if shared or isinstance(serialized, CheckpointShare) else plain).append(value)
            if isinstance(serialized, CheckpointShare) and serialized.name:
                value.digests, value.is_repeat = serialized.digests, True
        to_name = [value for value in named if not value.is_repeat]
        size_bytes = sum(value.shard.size_bytes for value in to_name)
        most = _COPYING_HASHERS if any(value.serialized.lazy for value in to_name) else _HASHERS
        threads = min(usable_cores(), most, math.isqrt(size_bytes >> 22) or 1)
        digests = shard_names.digests_of(
            [value.serialized for value in to_name],
            lambda jobs: self._jobs.run(Batch(jobs, threads, most_threads=self._cores)),
            self._read,
        )
        for value, each in zip(to_name, digests, strict=True):
            value.digests = each
            if isinstance(value.serialized, CheckpointShare):
                value.serialized.take_name(each)
        by_name: dict[str, Value] = {}
        for value in named:
            value.shard.name = name_of(value.digests)
            if (first := by_name.setdefault(value.shard.name, value)) is not value:
                first.ranks += value.ranks
                first.shard.shared = True
        return [*plain, *by_name.values()]

    def _fetch_on_host(self, targets: Iterable[Target], source: Callable[[Target], Source]) -> None:
        """Has workers fetch what they lack from a source on their own host."""
        if not (targets := [target for target in targets if target.missing]):
            return
        short = all(target.chunk_count <= _SHORT_CHUNKS for target in targets)
        at_once = _MOST_REQUESTS if short or self._pusher.is_far else self._cores()
        crowd, jobs = Counter(target.host for target in targets), []
        for target in targets:
            threads = _HOST_THREADS // crowd[target.host] if self._pusher.is_far else at_once // len(targets)
            request = target.request(
                source(target), sorted(target.missing), max(1, min(threads, _HOST_THREADS))
            )
            jobs.append(partial(self._start, target, request))
        depth = _SHORT_DEPTH if short else 1
        self._jobs.run(Batch(jobs, -(-min(len(jobs), at_once) // depth), depth))

    def _spread(self, firsts: dict[Value, list[Target]]) -> None:
        """Gets each value to its hosts, in rounds. A round plans again for whatever the last one left."""
        size_bytes = sum(value.shard.size_bytes for value in firsts)
        spread = [
            value
            for value, each in firsts.items()
            # A lazy value is made anew for each send, so it always leaves only once.
            if value.shard.keep
            or value.serialized.lazy
            or value.shard.size_bytes * (len(each) - 1) > _SWARM_COST_BYTES
        ]
        setbacks, patient_until_s = 0, time.monotonic() + _BUSY_PATIENCE_S + size_bytes / _SLOW_LINK_BYTES_S
        while setbacks < _SETBACKS and (left := [v for v in spread if any(t.missing for t in firsts[v])]):
            plan, patient = Round(), time.monotonic() < patient_until_s
            found = self._search([value for value in left if value.shard.keep])
            for value in left:
                plan.add(firsts[value], found.get(value.shard.name, ()), patient)
            for target in plan.reads:
                target.found_busy = False
            interrupted = self._carry_out_and_review(plan)
            unfinished = [each for each in plan.reads if each.missing and each.value not in interrupted]
            if patient and (plan == Round() or any(target.found_busy for target in unfinished)):
                time.sleep(random.SystemRandom().uniform(0.5, 1.5) * _BUSY_PAUSE_S)
            else:
                setbacks += bool(unfinished)
        self._carry_out(Round.direct(itertools.chain(*firsts.values())))

    def _search(self, values: list[Value]) -> dict[str, list[Holder]]:
        size_bytes = sum(value.shard.size_bytes for value in values)
        if size_bytes < _SEARCH_BYTES and not any(value.is_repeat for value in values):
            return {}
        wanted, run = {value.shard.name: value for value in values}, partial(self._jobs.run_all, _SEARCHERS)
        is_at_hand = cache(lambda name: wanted[name].is_repeat and self._can_send(wanted[name], 0))
        return self._pusher.holders.find([*wanted], size_bytes, self._jobs.check, run, is_at_hand)

    def _can_send(self, value: Value, chunk: int) -> bool:
        """The files of a share that an earlier push named may have gone, changed or stalled since."""
        if not value.is_repeat:
            return True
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
                rates[value] = (arrived + min(cut_short, len(left))) / took_s
                self._own_rate = self._own_rate or self._time_sending(targets, left)
            elif behind := [each for each in targets if each.missing]:  # They supply each other.
                arrived = sum(lacked[each] - len(each.missing) for each in behind)
                cut_short = sum(
                    min(streams[each] * len(plan.reads[each]), len(each.missing)) for each in behind
                )
                self._own_rate = self._own_rate or self._time_sending(behind[:1], behind[0].missing)
                is_slow = 2 * len(readers) * (arrived + cut_short) / took_s < self._own_rate
                if is_slow and self._can_send(value, 0):
                    value.failed_hosts.update(*(plan.reads[each] for each in behind))
        for value in routes.slow_values(rates, self._own_rate):
            if self._can_send(value, 0):
                value.failed_hosts |= plan.holders_of(value)
        return list(plan.readers())

    def _time_sending(self, targets: list[Target], chunks: set[int]) -> float:
        """Sends a few of the chunks, and returns how many that makes in a second."""
        few = set(sorted(chunks)[:_TRIAL_CHUNKS])
        if not all(self._can_send(targets[0].value, chunk) for chunk in few):
            return 0
        began = time.monotonic()
        self._carry_out(Round([Send(targets, few)]))
        return len(few) / (time.monotonic() - began)

    def _streams(self, plan: Round) -> dict[Target, int]:
        return plan.streams(self._pusher.is_far and not self._gives_way())

    def _carry_out(self, plan: Round) -> None:
        streams = self._streams(plan)

        def read(target: Target) -> None:
            limit_s = self._review_s
            while True:
                source, overdue = FromHosts(plan.reads[target], limit_s), time.monotonic() + limit_s
                self._start(target, target.request(source, sorted(target.missing), streams[target])).finish()
                # The review waits for the controller's sends of other values, and holders must not.
                if not (target.missing and plan.has_unsent and time.monotonic() >= overdue):
                    return
                limit_s *= _REVIEW_GROWTH

        reads = [partial(read, target) for target in plan.reads]
        self._jobs.run(self._batch_of(plan.sends), Batch(reads, _MOST_REQUESTS))
        if plan.has_unsent:
            raise ValueError("a value changed while it was being sent to workers")

    def _batch_of(self, sends: list[Send]) -> Batch:
        if not (chunks := sum(len(send.chunks) for send in sends)):
            return Batch([], 0)
        cores = usable_cores()
        if self._pusher.is_far:
            # Connections differ in speed, so each thread gets several runs.
            threads, longest = _FAR_SENDERS, min(max(chunks // (4 * _FAR_SENDERS), 2), _FAR_RUN_CHUNKS)
        elif any(send.targets[0].value.shard.shared for send in sends):
            # A shared file is new memory, and faulting that in takes longer than anything else.
            threads, longest = min(chunks, cores), _NEAR_RUN_CHUNKS
        else:
            # Threads share the bytes, but start one after another, under the GIL. The root balances the two.
            short = chunks <= _SHORT_CHUNKS and self._generation.spec.direct  # TCP waits for its receiver.
            threads = 1 if short else max(len(sends), math.isqrt(2 * chunks))
            threads, longest = min(threads, cores), _NEAR_RUN_CHUNKS
        if any(send.targets[0].value.serialized.lazy for send in sends):
            threads, longest = min(threads, _COPYING_SENDERS), 1  # Each holds a copy of its run.
        longest = min(longest, -(-chunks // threads))
        jobs, core_sets = [], self._core_sets(threads) if chunks >= threads * _CONFINED_CHUNKS else []
        for targets, wanted in sends:
            # A host passes a run on only when all of it has come.
            runs = routes.runs(wanted, longest if len(targets) == 1 else 1)
            loads = dict.fromkeys(targets, 0)
            jobs.append([partial(self._send_run, loads, core_sets, run) for run in runs])
        # Across values first, so that the threads at work lead to different workers.
        in_turn: Iterable[Job | None] = itertools.chain(*itertools.zip_longest(*jobs))
        depth = min(len(sends), _SHORT_DEPTH) if threads == 1 else 1
        return Batch(
            filter(None, in_turn), threads, depth, self._far_senders if self._pusher.is_far else self._cores
        )

    def _core_sets(self, threads: int) -> list[list[int]]:
        """Cores for each sender and its receiver. Left alone, threads that wake each other crowd on a few."""
        if threads == 1 or self._pusher.is_far:
            return []
        cores = sorted(os.sched_getaffinity(0))
        return [cores[first::threads] for first in range(threads)]

    def _send_run(self, loads: dict[Target, int], core_sets: list[list[int]], run: list[int]) -> Exchange:
        """A worker gives way by holding its answer back, so beside steps a run goes in pieces."""
        most = _FAR_PIECE_CHUNKS if self._pusher.is_far else _NEAR_PIECE_CHUNKS
        while len(run) > most and self._gives_way():
            self._send(loads, core_sets, run[:most]).finish()
            run = run[most:]
        return self._send(loads, core_sets, run)

    def _send(self, loads: dict[Target, int], core_sets: list[list[int]], run: list[int]) -> Exchange:
        """Sends to the target with the fewest runs under way, so that quick links carry more."""
        with self._choosing:
            target = min(loads, key=loads.__getitem__)
            loads[target] = loads.pop(target) + 1
            cores = core_sets.pop() if core_sets and not self._pusher.serving.anywhere(False) else []

        def hear(answer: Arrived) -> None:
            target.hear(answer)
            with self._choosing:
                loads[target] -= answer.final
                if answer.final and cores:
                    core_sets.append(cores)

        serialized = target.value.serialized
        bounds = chunk_bounds(serialized.size_bytes, run[0], len(run))
        pieces = self._read(serialized, partial(serialized.pieces, *bounds))
        return self._start(target, target.request(FromController(cores), run), pieces, hear)

    def _start(
        self,
        target: Target,
        request: ShardRequest,
        pieces: list[Any] | None = None,
        hear: Callable[[Arrived], None] | None = None,
    ) -> Exchange:
        connections, check = self._pusher.connections, self._jobs.check
        exchange = Exchange(
            self._generation, connections, check, target.rank, hear or target.hear, self._moved
        )
        request.gives_way, request.call_stream = self._gives_way(), self._call_stream
        exchange.start(request, pieces)
        return exchange

    def _report(self) -> None:
        if self._progress:
            self._progress(sum(target.arrived_bytes for target in self._targets), self._total_bytes)
