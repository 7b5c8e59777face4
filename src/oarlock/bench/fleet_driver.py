"""One service of `oarlock bench fleet`: its controller's loops, and what its workers run.

Each step is a sum over a window of every worker's shard, and also checks the count and order of all the
small commands before it on every worker. Only commands that a correct step has covered are counted.
"""

from __future__ import annotations

import logging
import math
import socket
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import numpy as np

import oarlock
from oarlock._controller.placement.host_domains import HostDomains

from .fleet_records import Failure, Generation, Load, Note, Record, Usage
from .fleet_saves import Values
from .fleet_slow_steps import SLOW_S, SlowSteps, Stamp, stamping
from .meters import boot_id, percentile
from .workload import Array, Ledger, same_bits, shard, zipf_keys

_TICK_S = 0.01
"""Small commands go out in batches this far apart, since waking costs more than a command."""
_LONGEST_SLEEP_S = 0.25
_MAX_BATCH = 2000
_GRACE_S = 10
_PLACEMENT_S = 10


def _step(
    ledger: Ledger, stamps: list[Stamp], words: Array, at: int, count: int, expected: tuple[int, int]
) -> Array:
    with stamping(stamps):
        total: Array = oarlock.allreduce(np.append(words[at : at + count], ledger.state() != expected))
    return total


def _read_machine() -> tuple[str, float, float, float, float]:
    """Its id, its clock, the CPU seconds that it has used and lost, and the MiB that are not available."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    kib = {line.split()[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
    used_mib = (kib["MemTotal:"] - kib["MemAvailable:"]) / 1024
    # Virtual machines that were restored from one snapshot share a boot id.
    name = f"{socket.gethostname()} {boot_id()}"
    return name, time.monotonic(), (user + nice + system + irq + softirq) / 100, stolen / 100, used_mib


class _Seat:
    """What one replica's successive generations share."""

    def __init__(self, load: Load, index: int, workers: int) -> None:
        self.record, self.waits_s = Record(index, workers), list[float]()
        self.values, self.is_empty = Values(load, self.record), True

    def sum_up(self) -> Record:
        record, waits_s = self.record, self.waits_s
        record.failed_steps = record.steps - len(waits_s) - record.wrong_answers
        served_s = sum(
            (each.last_answer_at or 0) - (each.first_answer_at or 0) for each in record.generations
        )
        record.commands_per_s = sum(each.commands for each in record.generations) / (served_s or math.inf)
        if waits_s:
            record.step_ms = {f"p{percent}": percentile(waits_s, percent) * 1000 for percent in (50, 99, 100)}
        return record


class _Serving:
    """One generation's work. Creating it is the set-up."""

    def __init__(self, service: _Service, session: oarlock.Session) -> None:
        self._load, self._session, self._steps = service.load, session, 0
        load, workers = service.load, len(session.members)
        first_ranks = {member.host: member.rank for member in reversed(session.members)}
        self._generation = Generation(list(reversed(first_ranks)), time.time(), name=session.generation)
        self._generation.domains = len({*map(service.domains.of, first_ranks)})
        service.unused[session.generation] = self._generation
        self._one_a_host = session.on(first_ranks.values())
        # Shards are windows on one array, so that all can be pushed at once, as a checkpoint's are.
        seed = (load.seed + service.model) % (1 << 13)  # That keeps the sums within 64 bits.
        words = shard(load.shard_bytes + 8 * workers, seed).view("i8")
        windows = [words[rank : rank - workers] for rank in range(workers)]
        self._shards = session.scatter(windows, keep=True)
        self._generation.pushed_at = time.time()
        self._sum_of_firsts = sum(int(window[0]) for window in windows)
        self._ledgers, self._expected, self._slow = session.call(Ledger), Ledger(), SlowSteps(session)
        self._keys = zipf_keys(load.seed, 1 << 16)

    def _start_step(self, seat: _Seat, due: float) -> Future[Array]:
        record, count, late_s = seat.record, self._load.step_bytes // 8, time.monotonic() - due
        at = record.steps * 8191 % (self._load.shard_bytes // 8 - count + 1)
        arguments = self._ledgers, self._slow.stamps, self._shards, at, count, self._expected.state()
        future = self._session.call(_step, *arguments).fetch(record.steps % record.workers)
        number, commands = self._steps, self._expected.count
        record.steps, self._steps = record.steps + 1, number + 1

        def check(_: object) -> None:
            if future.exception():
                return
            expected = np.append(self._sum_of_firsts + record.workers * np.arange(at, at + count), 0)
            if not same_bits(future.result(), expected):
                record.wrong_answers += 1
                return
            seat.waits_s.append(wait_s := time.monotonic() - due)
            if wait_s > SLOW_S and number:  # The first makes the links, and counts towards the start.
                record.slow_steps.append(self._slow.note(number, wait_s, late_s))
            generation, now = self._generation, time.time()
            generation.first_answer_at = generation.first_answer_at or now
            generation.last_answer_at, generation.commands = now, max(generation.commands, commands)

        future.add_done_callback(check)
        return future

    def _send_commands(self, total: int) -> None:
        send, ledgers, keys, expect = self._session.send, self._ledgers, self._keys, self._expected.note
        for number in range(self._expected.count, total):
            key = keys[number & 0xFFFF]
            send(Ledger.note, ledgers, number, key)
            expect(number, key)

    def serve(self, seat: _Seat, end: float, is_serving: Callable[[_Serving], bool]) -> bool:
        """Holds the load until `end`, on the monotonic clock. False after a switch. Raises any ending."""
        load, session, reason = self._load, self._session, "the supervisor switched"
        self._generation.taken_at = time.time()
        seat.values.check(session)
        self._generation.restored_at = time.time()
        self._start_step(seat, time.monotonic()).result()
        before = self._one_a_host.call(_read_machine).gather()
        start, steps = time.monotonic(), 1
        while (now := time.monotonic()) < end:
            if slow := session._generation.health.pace.slow:
                reason = ", and ".join(f"{each.kind}: {each.text}" for each in slow)
            if not is_serving(self):
                self._start_step(seat, now).result(_GRACE_S)  # A silent replica now ends, or comes back.
                time.sleep(_LONGEST_SLEEP_S)
                if not is_serving(self):
                    break
            step_due = start + steps * load.step_ms / 1000
            commands_due = int((min(now, step_due) - start) * load.rate)
            self._send_commands(min(commands_due, self._expected.count + _MAX_BATCH))
            if self._expected.count < commands_due:
                continue
            if now >= step_due:
                self._start_step(seat, step_due)
                seat.values.save_if_due(session)
                steps += 1
            else:
                tick_s = min(max(_TICK_S, 1 / (load.rate or 1)), _LONGEST_SLEEP_S)
                time.sleep(max(0, min(now + tick_s, step_due) - time.monotonic()))
        self._start_step(seat, time.monotonic()).result(_GRACE_S)
        after = self._one_a_host.call(_read_machine).gather(_GRACE_S)
        for old, new in zip(before, after, strict=True):
            used, stolen = ((new[at] - old[at]) / (new[1] - old[1]) for at in (2, 3))
            seat.record.machines[new[0]] = Usage(used, new[4], stolen)
        self._slow.ask_workers()
        if now >= end:
            seat.values.check(session)
            return True
        self._generation.left_at = time.time()
        self._generation.left_because = "drain: a host drains" if session._placement.is_draining else reason
        return False


class _Service(logging.Handler):
    """One supervisor's seats. Each has a thread, which drives the first replica that no other has taken."""

    def __init__(self, load: Load, hosts: list[str], indexes: Sequence[int], workers: int) -> None:
        super().__init__(logging.WARNING)
        self.load, self.model, self.domains = load, indexes[0] % load.models, HostDomains(hosts)
        self.seats = [_Seat(load, index, workers) for index in indexes]
        self.unused: dict[str, Generation] = {}
        self._noted, self._noting = set[object](), threading.Lock()

    def emit(self, record: logging.LogRecord) -> None:
        self.seats[0].record.warnings.append(Note(record.created, record.getMessage()))

    def _seat_of(self, name: str) -> tuple[_Seat, int | None]:
        """An error of no seat's generation goes to a seat that is waiting for one."""
        for seat in self.seats:
            for number, generation in enumerate(seat.record.generations):
                if generation.name == name:
                    return seat, number
        seat = max(self.seats, key=lambda each: each.is_empty)
        return seat, self._give(name, seat)

    def _give(self, name: str, seat: _Seat) -> int | None:
        if not (generation := self.unused.pop(name, None)):
            return None
        seat.record.generations.append(generation)
        return len(seat.record.generations) - 1

    def note(self, error: Exception) -> None:
        """Both the load and the supervisor hear of an ending. The first to do so dates it."""
        name, cause = getattr(error, "generation", ""), str(getattr(error, "cause", error))
        with self._noting:
            if (name or error) not in self._noted:
                self._noted.add(name or error)
                (seat, number), host = self._seat_of(name), getattr(error, "host", None)
                seat.record.failures.append(Failure(time.time(), type(error).__name__, cause, host, number))

    def fill(self, supervisor: oarlock.Supervisor[_Serving], end: float, seat: _Seat) -> None:
        try:
            while time.monotonic() < end + self.load.duration_s:
                with supervisor.use() as serving:
                    with self._noting:
                        seat.is_empty = self._give(serving._generation.name, seat) is None
                    try:
                        if not seat.is_empty and serving.serve(seat, end, supervisor.is_serving):
                            return
                    except oarlock.SessionEnded as error:
                        self.note(error)
                    except TimeoutError:
                        self.note(TimeoutError(f"a step was over {_GRACE_S} s late as the load left"))
                        if time.monotonic() > end:
                            return
                was_empty, seat.is_empty = seat.is_empty, True
                time.sleep(was_empty * _TICK_S * len(self.seats) ** 0.5)
            raise TimeoutError("the session kept failing")
        except (oarlock.OarlockError, OSError, MemoryError) as error:
            self.note(error)


def drive(load: Load, hosts: list[str], indexes: Sequence[int], workers: int) -> list[Record]:
    """Waits for the start, then serves a replica for each index until the end. Errors go into the records."""
    service = _Service(load, hosts, indexes, workers)
    time.sleep(max(0, load.start_at - time.time()))
    start, cpu_s = time.monotonic(), time.process_time()
    end = start + load.start_at + load.duration_s - time.time()
    supervisor = oarlock.Supervisor(
        partial(_Serving, service),
        workers,
        replicas=len(indexes),
        patience_s=load.duration_s,
        on_failure=service.note,
        hosts=hosts,
        placement_timeout_s=_PLACEMENT_S,
    )
    logging.getLogger("oarlock").addHandler(service)
    try:
        with ThreadPoolExecutor(len(indexes)) as threads, supervisor:
            list(threads.map(partial(service.fill, supervisor, end), service.seats))
            wait([each for seat in service.seats for each in seat.values.release()], _GRACE_S)
    except (oarlock.OarlockError, OSError, MemoryError) as error:
        service.note(error)
    finally:
        logging.getLogger("oarlock").removeHandler(service)
    records = [seat.sum_up() for seat in service.seats]
    records[0].unused_set_ups = len(service.unused)
    for record in records:
        record.controller_cores = (time.process_time() - cpu_s) / (time.monotonic() - start) / len(records)
    return records
