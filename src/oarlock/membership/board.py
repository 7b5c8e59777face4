"""Shared memory on which a host's workers show their state, so that watching them needs no GIL.

Every word has one writer: the relay for the lease, the controller for `WATCHED`, and a worker for its own
row once it has started. Before that, the row is written by whoever starts it. Anything longer than a word
is written as a frame, so a reader that catches it half-written sees a bad checksum and ignores it.
The memory has no name, and goes when its last process does.
"""

from __future__ import annotations

import mmap
import os
from typing import Any

import msgspec

from oarlock._native import Counters
from oarlock.errors import Cause, CorruptFrame
from oarlock.membership.commands import WINDOW_BYTES
from oarlock.membership.messages import Part, Tally, Wait, WorkerReport
from oarlock.membership.timing import now_ns
from oarlock.wire.frames import HEADER_BYTES, decode_header, decoder_for, pack, unpack, verify
from oarlock.wire.pages import populate
from oarlock.wire.rings import RingStream

# Words of the head.
LEASE_NS, ENDED = 0, 1
CORES = 2
"""How many the relay could use when it began, so that all its workers plan by the same number."""
WATCHED = 8
"""Set while the controller is itself watching `done`, so that workers need not ring for it."""
# Words of a row. Those that different threads write, or that others poll, have a cache line each.
# The first line is a native counter: see `Board.done`.
# `WAITING` holds the time at which the wait was first shown.
_DONE = 0
IDLE, PROGRESS, WAITING, BUSY_UNTIL_NS, ENTERED, ENTERED_IN, IN_GROUPS, JOINED = range(8, 16)
BEAT_NS, PYTHON_BEAT_NS, PID, _STEPS, _STEPS_NS = range(16, 21)
HAS_LINKS, HAS_SENT = 22, 23
_PAIRS = 24

PYTHON_BEAT_S = 0.5
_HEAD_BYTES, _CAUSE_BYTES = 128, 1 << 16
_COMMAND_RING_BYTES, _REPLY_RING_BYTES = WINDOW_BYTES + 4096, 1 << 20
_CAUSE, _WAIT = decoder_for(Cause), decoder_for(Wait)


def _write_note(space: memoryview, message: object) -> None:
    frame = pack(message)
    space[: len(frame)] = frame


def _read_note(space: memoryview, decoder: msgspec.msgpack.Decoder[Any]) -> Any:
    try:
        *_, length, expected = decode_header(space[:HEADER_BYTES], len(space))
        payload = bytes(space[HEADER_BYTES : HEADER_BYTES + length])
        verify(payload, expected)
    except CorruptFrame:
        return None
    return unpack(payload, decoder)


class Row:
    def __init__(self, rank: int, memory: memoryview, size: int) -> None:
        self.rank, self.memory = rank, memory
        self.words = memory.cast("q")
        self.offer = memory[16:64]
        """Room for a tiny result, on the cache line of the counter that says its command is done."""
        self.pairs_entered = self.words[_PAIRS : _PAIRS + size]
        self.pairs_entered_in = self.words[_PAIRS + size : _PAIRS + 2 * size]
        self.sent = self.words[_PAIRS + 2 * size : _PAIRS + 3 * size]
        self.link_bytes = self.words[_PAIRS + 3 * size : _PAIRS + 5 * size]
        self._wait = memory[8 * (_PAIRS + 5 * size) :]

    def entered(self) -> Tally:
        return Tally(self.words[ENTERED], self.pairs_entered.tolist() if self.words[IN_GROUPS] else [])

    def show_wait(self, wait: Wait) -> None:
        _write_note(self._wait, wait)
        self.words[WAITING] = self.words[WAITING] or now_ns()

    def _steps(self) -> int:
        """A number that changes with any progress."""
        words = self.words
        entered = words[ENTERED] + (sum(self.pairs_entered) if words[IN_GROUPS] else 0)
        return 2 * (words[_DONE] + words[PROGRESS] + entered) + words[IDLE]

    def beat_in_python(self) -> None:
        """Due every `PYTHON_BEAT_S`. Also dates progress, which a paused relay could not do afterwards."""
        words = self.words
        if (steps := self._steps()) != words[_STEPS]:
            words[_STEPS_NS] = now_ns()
            words[_STEPS] = steps
        words[PYTHON_BEAT_NS] = now_ns()

    def _quiet_s(self, now: int) -> float:
        if self._steps() == self.words[_STEPS]:
            return max((now - self.words[_STEPS_NS]) / 1e9, 0)
        # Progress runs Python, which would have let a beat that was due have the GIL.
        return max((now - self.words[PYTHON_BEAT_NS]) / 1e9 - PYTHON_BEAT_S, 0)

    def report(self, done: int) -> WorkerReport:
        # Before the counts of progress, by which the monitor dates these.
        link_bytes = self.link_bytes.tolist() if self.words[HAS_LINKS] else []
        words, now = self.words, now_ns()
        # Next: a worker that leaves `busy` counts that as progress before it lowers this.
        busy = words[BUSY_UNTIL_NS] > now
        return WorkerReport(
            self.rank,
            done,
            bool(words[IDLE]),
            words[PROGRESS],
            (now - words[BEAT_NS]) / 1e9,
            now - words[PYTHON_BEAT_NS] > 2e9 * PYTHON_BEAT_S,
            busy,
            self.entered(),
            Tally(words[ENTERED_IN], self.pairs_entered_in.tolist() if words[IN_GROUPS] else []),
            _read_note(self._wait, _WAIT) if words[WAITING] else None,
            self.sent.tolist() if words[HAS_SENT] else [],
            self._quiet_s(now),
            max(now - (words[WAITING] or now), 0) / 1e9,
            link_bytes[::2],
            link_bytes[1::2],
        )


class Board:
    """Maps the board of `part` from `fd`, which stays the caller's. Unused pages cost nothing."""

    def __init__(self, fd: int, part: Part, size: int) -> None:
        replied_bytes = -(-8 * part.count // 128) * 128
        self._row_bytes = row_bytes = 4096 + -(-72 * size // 128) * 128
        rows_at = _HEAD_BYTES + _CAUSE_BYTES + replied_bytes
        rings_at = rows_at + part.count * row_bytes
        total_bytes = rings_at + _COMMAND_RING_BYTES + part.count * _REPLY_RING_BYTES
        os.ftruncate(fd, total_bytes)
        self._mapping, self._rings_at = mmap.mmap(fd, total_bytes), rings_at
        memory = memoryview(self._mapping)
        self.part = part
        self.head = memory[:_HEAD_BYTES].cast("q")
        self._cause = memory[_HEAD_BYTES : _HEAD_BYTES + _CAUSE_BYTES]
        self.replied_bytes = memory[rows_at - replied_bytes : rows_at].cast("q")[: part.count]
        """How much each worker has written to its reply stream."""
        self._rows, self._rings = memory[rows_at:rings_at], memory[rings_at:]
        self.rows = [
            Row(rank, self._rows[index * row_bytes :][:row_bytes], size)
            for index, rank in enumerate(part.ranks)
        ]

    def done(self, index: int = 0) -> Counters:
        """Each worker's last finished command, as seen by the worker at `index`."""
        return Counters(self._rows, self._row_bytes, self.part.count, index, self.head[LEASE_NS:])

    def reports(self) -> list[WorkerReport]:
        # `done` is read before the counts: a collective that they lack was then really skipped. It is read
        # natively, because ARM lets later loads overtake a plain one.
        return [row.report(done) for row, done in zip(self.rows, self.done().values(), strict=True)]

    def command_ring(self) -> RingStream:
        """Read by every worker. The controller's window, which is no larger, keeps it from overflowing."""
        return RingStream(self._rings[:_COMMAND_RING_BYTES], bounded=False)

    def warm_command_ring(self) -> None:
        populate(memoryview(self._mapping)[self._rings_at :][:_COMMAND_RING_BYTES])

    def reply_ring(self, index: int) -> RingStream:
        start = _COMMAND_RING_BYTES + index * _REPLY_RING_BYTES
        return RingStream(self._rings[start : start + _REPLY_RING_BYTES], bounded=True)

    def renew(self, until_ns: int) -> None:
        if not self.head[ENDED]:
            self.head[LEASE_NS] = max(self.head[LEASE_NS], until_ns)

    def end(self, cause: Cause) -> None:
        _write_note(self._cause, cause)
        self.head[ENDED] = 1
        self.head[LEASE_NS] = 0

    def cause(self) -> Cause | None:
        return _read_note(self._cause, _CAUSE) if self.head[ENDED] else None
