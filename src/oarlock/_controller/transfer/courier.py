"""The requests of one push: how many threads carry them, and how they give way to steps."""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar

from oarlock._codec.values import Serialized
from oarlock._controller.commands.ranks import Ranks
from oarlock._controller.generation import PUSH_THREAD, Generation
from oarlock._controller.transfer import routes
from oarlock._controller.transfer.connection_budget import ConnectionPool
from oarlock._controller.transfer.crowds import Member
from oarlock._controller.transfer.file_reads import FileReads
from oarlock._controller.transfer.jobs import Batch, Job, Jobs
from oarlock._controller.transfer.routes import Send, Target, Value
from oarlock._controller.transfer.sender import Exchange
from oarlock._controller.transfer.serving_detector import Serving
from oarlock._controller.transfer.shard_names import CheckpointShare
from oarlock._controller.transfer.turns import Turns
from oarlock._health.bulk_work import BULK_BYTES
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.locks import interruptible
from oarlock._os.thread_pool import Pool
from oarlock._protocol.shard_cache import chunk_bounds
from oarlock._protocol.timing import PING_S
from oarlock._protocol.transfer import Arrived, FromController, ShardRequest, Source

_T = TypeVar("_T")
_SHARE_WHILE_SERVING = 8
"""While a session on this machine is serving, a local push takes one core in this many. A step needs a core
for each of its workers at once, and waits a time slice, at each of its sums, for any that a push is using."""
_FAR_SENDERS, _COPYING_SENDERS = 16, 8
_FAR_SENDERS_WHILE_SERVING = 2
"""Each has a chunk on its way when a step begins, and a queue on the link that the step's bytes must join."""
_NEAR_RUN_CHUNKS, _FAR_RUN_CHUNKS = 32, 16
"""A connection stands idle between runs, and each run takes the GIL several times."""
_NEAR_PIECE_CHUNKS, _FAR_PIECE_CHUNKS = 4, 1
"""A few milliseconds of work."""
_BRIEF_S = 0.2
"""For a lazy value's request. A checkpoint gets no name, and no host passes it on, until those are over."""
_SHORT_CHUNKS, _SHORT_DEPTH = 16, 8
"""For so few chunks, handing work to threads takes longer than the work. One thread asks several workers."""
_BRIEF_BYTES = 64 << 20
"""A push of less is over in about the time that it takes to look for other sessions."""
_CONFINED_CHUNKS = 8
"""For each thread. With fewer, moving it to cores of its own costs more than it saves."""
_THREADS = 1024
MOST_REQUESTS = 64
"""Open at once, of those for which the controller only waits."""
_HOST_THREADS = 8
"""That read or check a shard, shared among a host's workers."""
_near_turns = Turns()


class Means:
    """The threads and connections of a generation's pushes."""

    def __init__(self, generation: Generation) -> None:
        self.generation, self.is_far, self.file_reads = (
            generation,
            routes.is_far(generation.spec),
            FileReads(),
        )
        self.threads, self.connections = Pool(_THREADS, PUSH_THREAD), ConnectionPool(generation)
        self.turns = Turns() if self.is_far else _near_turns
        self.serving = Serving(lambda: generation.health.issued(), (m.pid for m in generation.members))
        generation.soon(lambda: generation.loop.every(PING_S, self.serving.tick))


class Courier:
    def __init__(
        self, means: Means, audience: Ranks, report: Callable[[], None] | None, is_call: bool
    ) -> None:
        self._means, self._generation = means, means.generation
        self.note_progress = partial(means.generation.health.note_push, audience.stream, audience.members)
        self.jobs = Jobs(means.generation, means.threads, means.connections, report)
        self._choosing = interruptible(threading.Lock())
        self._issued, self._is_long = sum(means.serving.issued()), False
        self._stream, self._is_bulk = audience.stream, False
        self._copying_senders = _FAR_SENDERS if means.is_far else _COPYING_SENDERS
        self._brief_chunks = 1
        """About as many as one request carries in `_BRIEF_S`."""
        self._call_stream = audience.stream if is_call else None

    def weigh(self, values: list[Value]) -> int:
        """Call it first. Returns the bytes that workers are to get, in all."""
        total_bytes = sum(value.shard.size_bytes * len(value.ranks) for value in values)
        self._is_long = total_bytes > _BRIEF_BYTES
        self._is_bulk = any(value.shard.size_bytes >= BULK_BYTES for value in values)
        return total_bytes

    def _is_beside_steps(self) -> bool:
        serving = self._means.serving
        # Other threads are issuing commands. One alone may only be freeing a value.
        if (issued := sum(serving.issued())) > self._issued + 1:
            self._issued = issued
            serving.note()
        return serving.beside(self._stream)

    def gives_way(self) -> bool:
        return self._is_bulk and self._is_beside_steps()

    def cores(self) -> int:
        """How many threads the push may keep busy on this machine, from now on."""
        if self._means.is_far:
            return usable_cores()
        return max(usable_cores() // (_SHARE_WHILE_SERVING if self._shares_cores() else 1), 2)

    def _shares_cores(self) -> bool:
        return self._is_beside_steps() or self._means.serving.anywhere(self._is_long)

    def _takes_turns(self) -> bool:
        """A call's arguments may be a step's own."""
        may = self._is_bulk and self._call_stream is None
        return may and (self.gives_way() if self._means.is_far else self._shares_cores())

    def _await_turn(self) -> None:
        self.jobs.check()
        self.note_progress()  # Other pushes are getting on, or it would have its turn.

    def _senders(self, value: Value) -> int:
        """A crowd's pushes share the controller's link, and a chunk is passed on only once it has come."""
        if not self._means.is_far:
            return self.cores()
        if self.gives_way():
            return _FAR_SENDERS_WHILE_SERVING
        return max(_FAR_SENDERS // (value.member.pushes if value.member else 1), _FAR_SENDERS_WHILE_SERVING)

    def read(self, value: Serialized, job: Callable[[], _T]) -> _T:
        """Runs a job that reads the value. One that reads the caller's arrays must never be left behind."""
        is_in_files = isinstance(value, CheckpointShare)
        result = self._means.file_reads.run(self.jobs.check, job) if is_in_files else job()
        self.note_progress()
        return result

    def fetch_on_host(self, targets: Iterable[Target], source: Callable[[Target], Source]) -> None:
        """Has workers fetch what they lack from a source on their own host."""
        self.jobs.run(self.batch_on_host(targets, source))

    def batch_on_host(self, targets: Iterable[Target], source: Callable[[Target], Source]) -> Batch:
        if not (targets := [target for target in targets if target.missing or target.is_early]):
            return Batch([], 0)
        short = all(target.chunk_count <= _SHORT_CHUNKS for target in targets)
        at_once = MOST_REQUESTS if short or self._means.is_far else self.cores()
        crowd, jobs = Counter(target.host for target in targets), []
        for target in targets:
            threads = _HOST_THREADS // crowd[target.host] if self._means.is_far else at_once // len(targets)
            request = target.request(
                source(target), sorted(target.missing), max(1, min(threads, _HOST_THREADS))
            )
            jobs.append(partial(self.start, target, request))
        depth = _SHORT_DEPTH if short else 1
        return Batch(jobs, -(-min(len(jobs), at_once) // depth), depth)

    def batch_of(
        self, sends: list[Send], is_seeding: bool = False, may_send: Callable[[], bool] = lambda: True
    ) -> Batch:
        """If `is_seeding`, a chunk that another push of its crowd takes is removed from its send."""
        if not (chunks := sum(len(send.chunks) for send in sends)):
            return Batch([], 0)
        cores = usable_cores()
        if self._means.is_far:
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
        if any(send.targets[0].value.is_lazy for send in sends):
            threads = min(threads, self._copying_senders)  # Each holds copies of a few chunks.
        if (first := sends[0].targets[0].value).pushes > 1:
            threads = min(threads, 2 * self._senders(first))
        longest = min(longest, -(-chunks // threads))
        jobs, core_sets = [], self._core_sets(threads) if chunks >= threads * _CONFINED_CHUNKS else []
        for targets, wanted in sends:
            member = targets[0].value.member if is_seeding else None
            is_alone = len(targets) == 1 and not (member and member.pushes > 1)
            send = partial(self._send_run, dict.fromkeys(targets, 0), core_sets, member, wanted, may_send)
            jobs.append([partial(send, run) for run in routes.runs(wanted, longest if is_alone else 1)])
        # Across values first, so that the threads at work lead to different workers.
        in_turn: Iterable[Job | None] = itertools.chain(*itertools.zip_longest(*jobs))
        depth = min(len(sends), _SHORT_DEPTH) if threads == 1 else 1
        return Batch(filter(None, in_turn), threads, depth, partial(self._senders, first))

    def _core_sets(self, threads: int) -> list[list[int]]:
        """Cores for each sender and its receiver. Left alone, threads that wake each other crowd on a few."""
        if threads == 1 or self._means.is_far:
            return []
        cores = sorted(os.sched_getaffinity(0))
        return [cores[first::threads] for first in range(threads)]

    def _send_run(
        self,
        loads: dict[Target, int],
        core_sets: list[list[int]],
        member: Member | None,
        wanted: set[int],
        may_send: Callable[[], bool],
        run: list[int],
    ) -> Exchange | None:
        """A worker gives way by holding its answer back, so beside steps a run goes in pieces."""
        most = _FAR_PIECE_CHUNKS if self._means.is_far else _NEAR_PIECE_CHUNKS
        with self._choosing:
            value = next(iter(loads)).value
        exchange = None
        while run and may_send():
            count, takes_turns = self._brief_chunks if value.is_lazy else len(run), self._takes_turns()
            if takes_turns or (count > most and self.gives_way()):
                count = most
            piece, run = run[:count], run[count:]
            if member:
                wanted.difference_update([index for index in piece if not member.take(index)])
            for part in routes.runs(wanted.intersection(piece), count):
                if exchange:
                    exchange.finish()
                if takes_turns:
                    with self._means.turns.one_of(self._senders(value), self._await_turn):
                        self._send(loads, core_sets, part).finish()
                exchange = None if takes_turns else self._send(loads, core_sets, part)
            if exchange and run:
                exchange.finish()
                exchange = None
        return exchange

    def _send(self, loads: dict[Target, int], core_sets: list[list[int]], run: list[int]) -> Exchange:
        """Sends to the target with the fewest runs under way, so that quick links carry more."""
        with self._choosing:
            target, began_s = min(loads, key=loads.__getitem__), time.monotonic()
            loads[target] = loads.pop(target) + 1
            cores = core_sets.pop() if core_sets and not self._means.serving.anywhere(False) else []

        def hear(answer: Arrived) -> None:
            target.hear(answer)
            if answer.final:
                fit = int(len(run) * _BRIEF_S / (time.monotonic() - began_s))
                self._brief_chunks = max(1, min(fit, 2 * self._brief_chunks, _NEAR_RUN_CHUNKS))
            with self._choosing:
                loads[target] -= answer.final
                if answer.final and cores:
                    core_sets.append(cores)

        serialized, request = target.value.serialized, target.request(FromController(cores), run)
        assert serialized
        if not isinstance(serialized, CheckpointShare):
            spans = [(each, 1) for each in run] if serialized.lazy else [(run[0], len(run))]
            batches = (serialized.pieces(*chunk_bounds(serialized.size_bytes, *each)) for each in spans)
            return self.start(target, request, batches, hear)

        reads = self._means.file_reads.ahead(
            self.jobs.check, serialized.batches(request, target.value.digests)
        )
        with contextlib.closing(reads):
            return self.start(target, request, reads, hear)

    def start(
        self,
        target: Target,
        request: ShardRequest,
        batches: Iterable[list[Any]] | None = None,
        hear: Callable[[Arrived], None] | None = None,
    ) -> Exchange:
        connections, check = self._means.connections, self.jobs.check
        exchange = Exchange(
            self._generation, connections, check, target.rank, hear or target.hear, self.note_progress
        )
        request.gives_way, request.call_stream = self.gives_way(), self._call_stream
        exchange.start(request, batches)
        return exchange
