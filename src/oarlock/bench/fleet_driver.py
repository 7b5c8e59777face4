"""One session of `oarlock bench fleet`: its controller's loop, and what its workers run.

Each step is a sum over a window of every worker's shard, and also checks the count and order of all the
small commands before it on every worker. Only commands that a correct step has covered are counted.
Times that are compared between machines are Unix times.
"""

from __future__ import annotations

import math
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import Struct, field

import oarlock

from .meters import boot_id, percentile
from .workload import Array, Ledger, same_bits, shard, zipf_keys

_TICK_S = 0.01
"""Small commands go out in batches this far apart, since waking costs more than a command."""
_MAX_BATCH = 2000
_GRACE_S = 10
_PLACEMENT_S = 10


class Load(Struct, frozen=True):
    seed: int
    start_at: float
    duration_s: float
    rate: int
    step_ms: float
    step_bytes: int
    shard_bytes: int
    models: int = 4
    """Sessions take turns among this many sets of shards."""
    tls: bool = False


class Generation(Struct):
    hosts: list[str]
    started_at: float
    first_answer_at: float | None = None
    last_answer_at: float | None = None
    commands: int = 0
    name: str = ""
    left_at: float | None = None
    """When the load moved to the next, although this one lived."""


class Failure(Struct):
    at: float
    kind: str
    cause: str
    host: str | None
    generation: int | None
    """An index into the session's generations, or None if the error stopped one from starting."""


class Usage(Struct):
    """Of a whole machine, whatever runs on it."""

    cpu_cores: float
    memory_mib: float


class Record(Struct):
    index: int
    workers: int
    generations: list[Generation] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    steps: int = 0
    failed_steps: int = 0
    wrong_answers: int = 0
    commands_per_s: float = 0
    step_ms: dict[str, float] = field(default_factory=dict)
    """Percentiles of the waits of the steps that returned, from when each was due."""
    machines: dict[str, Usage] = field(default_factory=dict)
    controller_cores: float = 0


def _step(ledger: Ledger, words: Array, at: int, count: int, expected: tuple[int, int]) -> Array:
    total: Array = oarlock.allreduce(np.append(words[at : at + count], ledger.state() != expected))
    return total


def _read_machine() -> tuple[str, float, float, float]:
    """Its id, its clock, the CPU seconds that it has used, and the MiB that are not available."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    kib = {line.split()[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
    used_mib = (kib["MemTotal:"] - kib["MemAvailable:"]) / 1024
    # Virtual machines that were restored from one snapshot share a boot id.
    name = f"{socket.gethostname()} {boot_id()}"
    return name, time.monotonic(), (user + nice + system + irq + softirq) / 100, used_mib


class _Serving:
    """One generation's work. Creating it is the set-up."""

    def __init__(self, load: Load, record: Record, waits_s: list[float], session: oarlock.Session) -> None:
        self._load, self._record, self._waits_s, self._session = load, record, waits_s, session
        first_ranks = {member.host: member.rank for member in reversed(session.members)}
        self._generation = Generation(list(reversed(first_ranks)), time.time(), name=session.generation)
        record.generations.append(self._generation)
        self._one_a_host = session.on(first_ranks.values())
        # Shards are windows on one array, so that all can be pushed at once, as a checkpoint's are.
        seed = (load.seed + record.index % load.models) % (1 << 13)  # That keeps the sums within 64 bits.
        words = shard(load.shard_bytes + 8 * record.workers, seed).view("i8")
        windows = [words[rank : rank - record.workers] for rank in range(record.workers)]
        self._shards = session.scatter(windows, keep=True)
        self._sum_of_firsts = sum(int(window[0]) for window in windows)
        self._ledgers, self._expected = session.call(Ledger), Ledger()
        self._keys = zipf_keys(load.seed, 1 << 16)

    def _start_step(self, due: float) -> Future[Array]:
        count = self._load.step_bytes // 8
        at = self._record.steps * 8191 % (self._load.shard_bytes // 8 - count + 1)
        result = self._session.call(_step, self._ledgers, self._shards, at, count, self._expected.state())
        future = result.fetch(self._record.steps % self._record.workers)
        self._record.steps += 1
        future.add_done_callback(partial(self._check_step, due, at, count, self._expected.count))
        return future

    def _check_step(self, due: float, at: int, count: int, commands: int, future: Future[Array]) -> None:
        if future.exception():
            return
        expected = np.append(self._sum_of_firsts + self._record.workers * np.arange(at, at + count), 0)
        if not same_bits(future.result(), expected):
            self._record.wrong_answers += 1
            return
        self._waits_s.append(time.monotonic() - due)
        generation, now = self._generation, time.time()
        generation.first_answer_at = generation.first_answer_at or now
        generation.last_answer_at, generation.commands = now, max(generation.commands, commands)

    def _send_commands(self, total: int) -> None:
        send, ledgers, keys, expect = self._session.send, self._ledgers, self._keys, self._expected.note
        for number in range(self._expected.count, total):
            key = keys[number & 0xFFFF]
            send(Ledger.note, ledgers, number, key)
            expect(number, key)

    def serve(self, end: float, is_serving: Callable[[_Serving], bool]) -> bool:
        """Holds the load until `end`, on the monotonic clock. False after a switch. Raises any ending."""
        load = self._load
        self._start_step(time.monotonic()).result()
        before = self._one_a_host.call(_read_machine).gather()
        start, steps = time.monotonic(), 1
        while (now := time.monotonic()) < end and is_serving(self):
            step_due = start + steps * load.step_ms / 1000
            commands_due = int((min(now, step_due) - start) * load.rate)
            self._send_commands(min(commands_due, self._expected.count + _MAX_BATCH))
            if self._expected.count < commands_due:
                continue
            if now >= step_due:
                self._start_step(step_due)
                steps += 1
            else:
                time.sleep(max(0, min(now + _TICK_S, step_due) - time.monotonic()))
        self._start_step(now).result(_GRACE_S)
        after = self._one_a_host.call(_read_machine).gather(_GRACE_S)
        for (machine, then_s, then_cpu_s, _), (_, now_s, cpu_s, used_mib) in zip(before, after, strict=True):
            self._record.machines[machine] = Usage((cpu_s - then_cpu_s) / (now_s - then_s), used_mib)
        if now < end:
            self._generation.left_at = time.time()
        return now >= end


def drive(load: Load, hosts: list[str], index: int, workers: int) -> Record:
    """Waits for the start, then serves under a supervisor until the end. Errors go into the record."""
    record, waits_s = Record(index, workers), list[float]()
    noted: dict[object, Failure] = {}

    def note(error: Exception) -> None:
        """Both the load and the supervisor hear of an ending. The first to do so dates it."""
        name = getattr(error, "generation", None)
        number = next((at for at, each in enumerate(record.generations) if each.name == name), None)
        cause, host = str(getattr(error, "cause", error)), getattr(error, "host", None)
        failure = Failure(time.time(), type(error).__name__, cause, host, number)
        if noted.setdefault(name or error, failure) is failure:
            record.failures.append(failure)

    time.sleep(max(0, load.start_at - time.time()))
    start, cpu_s = time.monotonic(), time.process_time()
    end = start + load.start_at + load.duration_s - time.time()
    supervisor = oarlock.Supervisor(
        partial(_Serving, load, record, waits_s),
        workers,
        patience_s=load.duration_s,
        on_failure=note,
        hosts=hosts,
        placement_timeout_s=_PLACEMENT_S,
    )
    try:
        with supervisor:
            while True:
                with supervisor.use() as serving:
                    try:
                        if serving.serve(end, supervisor.is_serving):
                            break
                    except oarlock.SessionEnded as error:
                        note(error)
                if time.monotonic() > end + load.duration_s:
                    raise TimeoutError("the session kept failing")
    except (oarlock.OarlockError, OSError, MemoryError) as error:
        note(error)
    record.controller_cores = (time.process_time() - cpu_s) / (time.monotonic() - start)
    record.failed_steps = record.steps - len(waits_s) - record.wrong_answers
    serving_s = sum((each.last_answer_at or 0) - (each.first_answer_at or 0) for each in record.generations)
    record.commands_per_s = sum(each.commands for each in record.generations) / (serving_s or math.inf)
    if waits_s:
        record.step_ms = {f"p{percent}": percentile(waits_s, percent) * 1000 for percent in (50, 99, 100)}
    return record
