"""Shared memory on which a host's workers show their state, so that watching them needs no GIL.

The head holds the host's lease, which the relay writes. Each stream of each worker has a row, which only that
worker writes once it has started. Stream 0's row also holds what is true of the whole process. Anything
longer than a word is written as a frame, so a reader that catches it half-written sees a bad checksum.
The memory has no name, and goes when its last process does. Rows that are never used cost no pages.
"""

from __future__ import annotations

import enum
import os
from array import array
from typing import Any

import msgspec

from oarlock._io.frames import decoder_for, first_frame, pack, unpack
from oarlock._native import Counters
from oarlock._os.pages import map_file
from oarlock._os.silence import Silence
from oarlock._os.thread_sleeps import count_sleeps
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.health import CollectiveCounts, Lease, StreamReport, Wait, WorkerReport, total_times_s
from oarlock._protocol.pace import Flow
from oarlock._protocol.spec import Node
from oarlock._protocol.timing import KILL_AFTER_S, PING_S, SCRIPT_EXIT_S, now_ns
from oarlock.errors import Cause, CorruptFrame

# Words of the head.
_RUN_UNTIL_NS, _ENDS_AT_NS, ENDED = range(3)
EXIT_AT_NS = 3
"""When a worker that nobody has killed ends itself."""
REPLIES_OWED_NS = 4
"""Since when the relay has waited for bytes that a worker has written to it, or zero."""
STOP_REQUESTED = 7
"""The signal that `oarlock run` has passed on to the scripts, or zero."""
CORES, SPIN_PRICE = 8, 9
"""How many cores the host may use now. Unless the price is zero, a worker spins for one part in so many."""
IS_STOLEN = 10
"""Whether a hypervisor has lately kept the host's cores waiting."""
IS_ENDING = 11
"""Whether a worker has given up by itself, so that the relay must grant the store no lease."""
SCRIPTS_INPUT = 12
"""The inode of the scripts' standard input. Each rank writes it before its script can start a program."""
FED_NS = 16
"""And a word for each further stream: when the relay last passed on bytes of its commands."""

# Words of a row. The first cache line is a native counter, whose `finish` also writes `MOVED_NS`.
MOVED_NS, IDLE, WAITING, ENTERED, ENTERED_IN, IN_GROUPS = range(8, 14)
AWAKE_NS, BLOCKED_NS = 14, 15
"""Stopwatches in one word each: the total, less the time of the start while one is running."""
BEAT_NS, BEATS, PYTHON_BEAT_NS, PID, JOINED, STREAMS = range(16, 22)
"""Of the process. `STREAMS` has a bit for each stream in use."""
MAIN_WAIT_NS, ALL_BLOCKED_NS = 22, 23
"""Of a script: `StreamReport.main_wait_ns` and `blocked_ns`."""
HAS_LINKS, HAS_SENT, THREAD, RUNS_ALONE, STALL_NS = range(24, 29)
_EXCUSED_TO_NS, _BUSY_FROM_NS, _QUIET_BEFORE_BUSY_NS, _BUSY_UNTIL_NS = range(29, 33)
SCHEDSTAT_FD, _QUEUED_NS, _PROBES, _PROBE_SPEEDS, _LAP_FROM_NS = range(33, 38)
"""These and the next four belong to native/stopwatch.c."""
_STORE_SINCE_NS, _STORE_LOOKED_NS, _STORE_BEATS = range(42, 45)
"""Of the process: the `Silence` of its oldest request to the store. The first is zero if there is none."""
ASIDE_COLLECTIVE_NS, HAS_ASIDE, IN_COLLECTIVE = range(45, 48)
"""The first two are about threads that the command does not wait for."""
IS_SIGNALLED = 55
"""Of a script: whether the relay, which may write this too, or the worker has sent it a signal to stop."""
PUSH_IS_STARVED = 48
"""Of the process: `WorkerReport.starves_a_push`."""
SCRIPT_HAS_ENDED = 49
"""Of a script: `StreamReport.script_has_ended`."""
ARRIVING_NS, _HELPED_COMMAND = 50, 51
_HELPERS, _PAIRS = 56, 120
NEW_THREAD = -1
"""Among a command's helpers, one that is starting. It has no id yet, and waits only for the GIL."""

_HEAD_BYTES, _CAUSE_BYTES = 256, 1 << 16
_CAUSE, _SUSPECT, _WAITS = decoder_for(Cause), decoder_for(Cause | None), decoder_for(list[Wait])
_FLOWS, _FLOW_BYTES = decoder_for(list[Flow]), 128


class ScriptStage(enum.IntEnum):
    """The values of `RUNS_ALONE` under `oarlock run`. In a session it is zero."""

    RUNNING = 1
    IN_EXIT_HANDLERS = 2
    FINALIZING = 3
    GONE = 4
    """It has succeeded. Its process runs no more Python, and stays only so that the others can go on."""


def _write_note(space: memoryview, message: object) -> bool:
    """Returns whether it fitted."""
    if fits := len(frame := pack(message)) <= len(space):
        space[: len(frame)] = frame
    return fits


def _read_note(space: memoryview, decoder: msgspec.msgpack.Decoder[Any]) -> Any:
    try:
        payload = first_frame(space)[3]
    except CorruptFrame:
        return None
    return unpack(payload, decoder)


class Row:
    def __init__(self, rank: int, stream: int, memory: memoryview, size: int) -> None:
        self.rank, self.stream = rank, stream
        self.words = memory.cast("q")
        self._helpers = self.words[_HELPERS:_PAIRS]
        self.pairs_entered = self.words[_PAIRS : _PAIRS + size]
        self.pairs_entered_in = self.words[_PAIRS + size : _PAIRS + 2 * size]
        self.sent = self.words[_PAIRS + 2 * size : _PAIRS + 3 * size]
        self.link_bytes = self.words[_PAIRS + 3 * size : _PAIRS + 5 * size]
        """For each peer: bytes read, and bytes written."""
        self.served_ns = self.words[_PAIRS + 5 * size : _PAIRS + 7 * size]
        self.unwritten_ns = self.words[_PAIRS + 7 * size : _PAIRS + 8 * size]
        self.aside = memory[8 * (_PAIRS + 8 * size) :][: 2 * size]
        """For each peer: whether the last send to it was aside, and whether the last receive from it was."""
        self._note = memory[8 * (_PAIRS + 8 * size) + 2 * size :]
        self._waits: list[Wait] = []

    def mark_starting(self) -> None:
        """Whoever starts a worker beats for it, until it can do so itself."""
        words = self.words
        words[IDLE] = 1
        words[MOVED_NS] = words[PYTHON_BEAT_NS] = words[BEAT_NS] = now_ns()

    def entered(self) -> CollectiveCounts:
        return CollectiveCounts(
            self.words[ENTERED], self.pairs_entered.tolist() if self.words[IN_GROUPS] else []
        )

    def show_waits(self, waits: list[Wait]) -> None:
        while waits and not _write_note(self._note, waits):
            waits = waits[:-1]
        self.words[WAITING] = bool(waits)

    def show_helpers(self, command: int, threads: list[int]) -> None:
        """The kernel's ids of the threads that `command` may be waiting for. The last 64 are kept."""
        kept = threads[-len(self._helpers) :]
        self._helpers[:] = memoryview(array("q", kept + [0] * (len(self._helpers) - len(kept))))
        self.words[_HELPED_COMMAND] = command

    def threads_of(self, command: int) -> list[int]:
        helpers = self._helpers.tolist() if self.words[_HELPED_COMMAND] == command else []
        return [self.words[THREAD], *filter(None, helpers)]

    def show_store_silence(self, silence: Silence | None) -> None:
        words = self.words
        words[_STORE_SINCE_NS] = int(silence.since * 1e9) if silence else 0
        if silence:
            words[_STORE_LOOKED_NS], words[_STORE_BEATS] = int(silence.looked_at * 1e9), silence.beats

    def store_owes_since_ns(self, now: int) -> int:
        """Reads in the opposite order to the writer, so a torn read can only give a later date."""
        words = self.words
        beats, looked_ns, since_ns = words[_STORE_BEATS], words[_STORE_LOOKED_NS], words[_STORE_SINCE_NS]
        if not since_ns or words[RUNS_ALONE] == ScriptStage.GONE:
            return now
        return int(Silence(since_ns / 1e9, looked_ns / 1e9, beats).owed_since(now / 1e9, words[BEATS]) * 1e9)

    def show_busy(self, until_ns: int) -> None:
        """Stops the clock of progress until then, or with zero lets it run again."""
        words, now = self.words, now_ns()
        words[_EXCUSED_TO_NS] = quiet_since_ns = self._quiet_since_ns(words[MOVED_NS], now)
        words[_BUSY_UNTIL_NS] = 0
        words[_BUSY_FROM_NS], words[_QUIET_BEFORE_BUSY_NS] = now, now - quiet_since_ns
        words[_BUSY_UNTIL_NS] = until_ns

    def _quiet_since_ns(self, moved_ns: int, now: int) -> int:
        """The last progress, moved on by the time spent in `busy` since."""
        words = self.words
        if excused_to_ns := min(words[_BUSY_UNTIL_NS], now):
            excused_to_ns -= words[_QUIET_BEFORE_BUSY_NS] if moved_ns < words[_BUSY_FROM_NS] else 0
        return max(moved_ns, excused_to_ns, words[_EXCUSED_TO_NS])

    def report(self, done: int) -> StreamReport:
        # Progress is read last, and written first. So a wait that has ended, or bytes that were written, are
        # never dated by earlier progress.
        words = self.words
        link_bytes = self.link_bytes.tolist() if words[HAS_LINKS] else []
        self._waits = (_read_note(self._note, _WAITS) or self._waits) if words[WAITING] else []
        entered_in = CollectiveCounts()
        if not words[RUNS_ALONE]:
            entered_in = CollectiveCounts(
                words[ENTERED_IN], self.pairs_entered_in.tolist() if words[IN_GROUPS] else []
            )
        entered, has_left = self.entered(), not words[IN_COLLECTIVE]  # In this order.
        idle, awake_ns, blocked_ns = words[IDLE], words[AWAKE_NS], words[BLOCKED_NS]
        has_aside, moved_ns, now = words[HAS_ASIDE], words[MOVED_NS], now_ns()
        lap_ns = (now - words[_LAP_FROM_NS]) * (awake_ns < 0 <= blocked_ns)
        awake_ns, blocked_ns = awake_ns + now * (awake_ns < 0), blocked_ns + now * (blocked_ns < 0)
        return StreamReport(
            self.stream,
            done,
            bool(idle),
            moved_ns,
            self._quiet_since_ns(moved_ns, now) - moved_ns,
            words[_BUSY_UNTIL_NS] > now,
            entered,
            entered_in,
            self._waits,
            self.sent.tolist() if words[HAS_SENT] else [],
            link_bytes[::2],
            link_bytes[1::2],
            max(awake_ns - blocked_ns, 0),
            blocked_ns,
            words[STALL_NS],
            (words[_QUEUED_NS], lap_ns, words[_PROBES], words[_PROBE_SPEEDS]),
            runs_alone=bool(words[RUNS_ALONE]),
            main_wait_ns=words[MAIN_WAIT_NS],
            blocked_ns=words[ALL_BLOCKED_NS],
            script_has_ended=bool(words[SCRIPT_HAS_ENDED]),
            has_left=has_left,
            aside=self.aside.tobytes() if has_aside else b"",
            served_ns=self.served_ns.tolist() if has_aside else [],
            unwritten_ns=self.unwritten_ns.tolist() if words[HAS_SENT] else [],
            aside_collective_ns=words[ASIDE_COLLECTIVE_NS],
            arriving_ns=words[ARRIVING_NS],
        )


def _as_one_command(streams: list[StreamReport]) -> list[StreamReport]:
    """A command that runs alone may use further streams. Progress or a wait on any of them counts for all."""
    first, latest = streams[0], max(streams, key=lambda each: each.moved_ns)
    behind = [
        Wait(wait.command, wait.what, streams=[each.stream], since_ns=wait.since_ns, aside=wait.aside)
        for each in streams
        for wait in each.waits
        if wait.peers
    ]
    shared = {name: getattr(first, name) for name in ("done", "idle", "busy", "entered_in", "stall_ns")}
    shared |= {
        "moved_ns": latest.moved_ns,
        "excused_ns": max(first.excused_ns + first.moved_ns - latest.moved_ns, 0),
    }
    first.computing_ns = max(first.computing_ns - sum(each.waiting_ns for each in streams[1:]), 0)
    return [msgspec.structs.replace(each, waits=each.waits or behind, **shared) for each in streams]


class StatusTable:
    """Maps the table of `node` from `fd`, which stays the caller's. `size` is the session's."""

    def __init__(self, fd: int, node: Node, size: int) -> None:
        self._row_bytes = 8704 + -(-98 * size // 128) * 128
        flows_at, flows_bytes = _HEAD_BYTES + 2 * _CAUSE_BYTES, _FLOW_BYTES * (size - node.count + 1)
        rows_at = flows_at + node.count * flows_bytes
        total_bytes = rows_at + MAX_STREAMS * node.count * self._row_bytes
        os.ftruncate(fd, total_bytes)
        memory = map_file(fd, total_bytes)
        self.node, self._size = node, size
        self.head = memory[:_HEAD_BYTES].cast("q")
        self._suspect, self._cause = (memory[_HEAD_BYTES + at :][:_CAUSE_BYTES] for at in (0, _CAUSE_BYTES))
        self._flows = [memory[at:][:flows_bytes] for at in range(flows_at, rows_at, flows_bytes)]
        self._memory = memory[rows_at:]
        self._rows: dict[tuple[int, int], Row] = {}
        self.rows = [self.row(rank, 0) for rank in node.ranks]
        """Of stream 0."""

    def row(self, rank: int, stream: int) -> Row:
        if (rank, stream) not in self._rows:
            start = (stream * self.node.count + rank - self.node.first) * self._row_bytes
            self._rows[rank, stream] = Row(rank, stream, self._memory[start:][: self._row_bytes], self._size)
        return self._rows[rank, stream]

    def done(self, index: int = 0, stream: int = 0) -> Counters:
        """Each worker's last finished command on `stream`, as seen by the worker at `index`."""
        rows = self._memory[stream * self.node.count * self._row_bytes :]
        return Counters(rows, self._row_bytes, self.node.count, index, self.head[_RUN_UNTIL_NS:])

    def reports(self) -> list[WorkerReport]:
        """Of the workers that have been started."""
        done: dict[int, list[int]] = {}
        reports = []
        for index, row in enumerate(self.rows):
            if not (beat_ns := row.words[BEAT_NS]):
                continue
            report = WorkerReport(
                row.rank,
                beat_ns,
                row.words[PYTHON_BEAT_NS],
                [],
                bool(row.words[PUSH_IS_STARVED]),
                row.words[BEATS],
            )
            used = row.words[STREAMS] | 1
            for stream in (stream for stream in range(used.bit_length()) if used >> stream & 1):
                # `done` is read before the counts: a collective that they lack was then really skipped. It
                # is read natively, because ARM lets later loads overtake a plain one.
                if stream not in done:
                    done[stream] = self.done(0, stream).values()
                report.streams.append(self.row(row.rank, stream).report(done[stream][index]))
            if row.words[RUNS_ALONE] == ScriptStage.GONE:  # Its daemon threads may have been waiting.
                report.streams[:] = [msgspec.structs.replace(each, waits=[]) for each in report.streams]
            if report.holds_gil and any(each.busy for each in report.streams):
                for each in report.streams:
                    threads = self.row(row.rank, each.stream).threads_of(each.done + 1)
                    each.sleeps = sum(count_sleeps(row.words[PID], thread) for thread in threads)
                    each.sleeps += now_ns() // 10**6 if NEW_THREAD in threads else 0
            if row.words[RUNS_ALONE] and used > 1:
                report.streams[:] = _as_one_command(report.streams)
            reports.append(report)
        return reports

    def times_s(self) -> list[tuple[int, float, float]]:
        """Each started rank, with the time that it has spent computing and waiting."""
        return [(each.rank, *total_times_s(each.streams)) for each in self.reports()]

    def show_flows(self, rank: int, flows: list[Flow]) -> None:
        _write_note(self._flows[rank - self.node.first], flows)

    def flows(self) -> list[Flow]:
        """What each worker last showed of its links to other nodes."""
        shown = (space for space in self._flows if any(space[:8]))
        return [flow for space in shown for flow in _read_note(space, _FLOWS) or ()]

    def renew(self, lease: Lease) -> None:
        if not self.head[ENDED]:
            _write_note(self._suspect, lease.suspect)
            self.head[EXIT_AT_NS] = lease.ends_at_ns + int(KILL_AFTER_S * 1e9)
            self.head[_ENDS_AT_NS], self.head[_RUN_UNTIL_NS] = lease.ends_at_ns, lease.run_until_ns

    def lease(self) -> Lease:
        return Lease(self.head[_RUN_UNTIL_NS], self.head[_ENDS_AT_NS], _read_note(self._suspect, _SUSPECT))

    def revoke(self, cause: Cause) -> None:
        """Stops the whole host's commands. A worker does this too, in case the relay cannot."""
        self.head[_RUN_UNTIL_NS] = 0
        self.head[EXIT_AT_NS] = now_ns() + int((self.exit_grace_s(cause) + PING_S) * 1e9)

    def exit_grace_s(self, cause: Cause | None) -> float:
        """How long this host's workers may take to exit."""
        least_s = SCRIPT_EXIT_S if any(row.words[RUNS_ALONE] for row in self.rows) else KILL_AFTER_S
        return max(least_s, cause.exit_grace_s if cause else 0)

    def exit_left_s(self, cause: Cause | None) -> float:
        """What remains of that, for a worker that may have seen the end late."""
        return max(0, min(self.exit_grace_s(cause), (self.head[EXIT_AT_NS] - now_ns()) / 1e9 - PING_S))

    def end(self, cause: Cause) -> None:
        _write_note(self._cause, cause)
        self.head[ENDED] = 1
        self.revoke(cause)

    def cause(self) -> Cause | None:
        return _read_note(self._cause, _CAUSE) if self.head[ENDED] else None
