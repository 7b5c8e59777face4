"""What workers record for a trace. Each copies it to a memory file of its host's, which outlasts a fault.

There a stream has one slot for the command that it began last, and then a ring of slots for what has ended.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import struct
import time
from collections import deque
from collections.abc import Iterable, Iterator
from typing import TypeAlias

from oarlock._os.memfd import free_range, memory_file
from oarlock._protocol.commands import MAX_STREAMS
from oarlock._protocol.spec import Node
from oarlock._protocol.timing import now_ns

MAX_SPANS = 100_000
"""A trace keeps the latest so many, for each stream of each worker."""
Span: TypeAlias = tuple[str, str, int, int]
"""A kind, a name, a start and an end."""
Recorded: TypeAlias = tuple[int, dict[int, list[Span]]]
"""What to add to a host's times to get the time of day, and a worker's spans by stream."""
UNFINISHED = "unfinished"
_SLOT, _TIMES = struct.Struct("11p101pqq"), struct.Struct("qq")
_STREAM_BYTES, _PIECE_BYTES = (1 + MAX_SPANS) * _SLOT.size, 1 << 18


class SpanFile:
    def __init__(self, node: Node) -> None:
        self.fd, self._node = memory_file("oarlock-spans"), node

    def start_of(self, rank: int, stream: int) -> int:
        return (stream * self._node.count + rank - self._node.first) * _STREAM_BYTES

    def clear(self, rank: int, stream: int) -> None:
        free_range(self.fd, self.start_of(rank, stream), _STREAM_BYTES)

    def pieces(self) -> Iterator[tuple[int, int, bytes]]:
        """All that it holds, for `unpack`, with each piece's rank and stream."""
        if not os.fstat(self.fd).st_size:
            return
        times = _TIMES.pack(time.time_ns() - now_ns(), now_ns())
        for rank, stream in itertools.product(self._node.ranks, range(MAX_STREAMS)):
            for at in range(0, _STREAM_BYTES, _PIECE_BYTES):
                piece = os.pread(
                    self.fd, min(_PIECE_BYTES, _STREAM_BYTES - at), self.start_of(rank, stream) + at
                )
                if not any(piece[: 2 * _SLOT.size]):
                    break
                yield rank, stream, times + piece


class SpanLog:
    """One stream's."""

    def __init__(self, file: SpanFile, rank: int, stream: int) -> None:
        self.latest: deque[Span] = deque(maxlen=MAX_SPANS)
        self._fd, self._start, self._counts = file.fd, file.start_of(rank, stream), itertools.count()

    def begin(self, name: str, start_ns: int) -> None:
        self._copy(0, UNFINISHED, name, start_ns, 0)

    def append(self, span: Span) -> None:
        self.latest.append(span)
        self._copy(1 + next(self._counts) % MAX_SPANS, *span)

    def _copy(self, slot: int, kind: str, name: str, start_ns: int, end_ns: int) -> None:
        packed = _SLOT.pack(kind.encode(), name.encode(errors="replace"), start_ns, end_ns)
        with contextlib.suppress(OSError):  # A limit on memory or file size must not fail the command.
            os.pwrite(self._fd, packed, self._start + slot * _SLOT.size)


def unpack(pieces: Iterable[tuple[int, int, bytes]]) -> dict[int, Recorded]:
    """By rank. An unfinished command lasts until its host saw the end."""
    ranks: dict[int, Recorded] = {}
    for rank, stream, piece in pieces:
        shift_ns, ended_ns = _TIMES.unpack_from(piece)
        ranks.setdefault(rank, (shift_ns, {}))[1].setdefault(stream, []).extend(
            (kind.decode(), name.decode(errors="ignore"), start_ns, end_ns or ended_ns)
            for kind, name, start_ns, end_ns in _SLOT.iter_unpack(
                piece[_TIMES.size :][: len(piece) & -_SLOT.size]
            )
            if start_ns
        )
    for spans in (each for _, streams in ranks.values() for each in streams.values()):
        if any(each[0] == "command" and each[2] == spans[0][2] for each in spans[1:]):
            del spans[0]
    return ranks
