"""Reads the Python stacks of a worker's streams. A signal handler in C writes them, so that needs no GIL.

Each stream's thread gets the signal and writes only its own, since another thread's could change meanwhile.
"""

from __future__ import annotations

import os
from collections import deque
from collections.abc import Callable
from typing import TypeAlias

from oarlock._health.status_table import STREAMS, THREAD, StatusTable
from oarlock._io.byte_stream import ByteStream
from oarlock._io.loop import Loop

_POLL_S, _POLLS = 0.1, 10
_NO_ANSWER = "The worker is frozen, or has not started."
_Answer: TypeAlias = Callable[[str], object]


class StackReader:
    """Workers share one pipe, so threads are asked one at a time. `signal` gets a rank and a thread's id."""

    def __init__(self, loop: Loop, table: StatusTable, signal: Callable[[int, int], object]) -> None:
        self._loop, self._table, self._signal = loop, table, signal
        readable, self.write_fd = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._pipe = ByteStream([readable])
        self._requests: deque[tuple[int, int, _Answer]] = deque()

    def read(self, rank: int, stream: int, answer: _Answer) -> None:
        """A stream without a thread is part of a script, which runs on stream 0."""

        def present(frames: str) -> None:
            answer(f"Its stack, most recent call first:\n{frames}" if frames else _NO_ANSWER)

        self._request(rank, stream if self._thread(rank, stream) else 0, present)

    def read_all(self, rank: int, answer: _Answer) -> None:
        used = self._table.row(rank, 0).words[STREAMS]
        others = [
            each for each in range(1, used.bit_length()) if used >> each & 1 and self._thread(rank, each)
        ]
        streams, parts = deque([0, *others]), list[str]()

        def collect(frames: str) -> None:
            parts.append(f"Stream {streams.popleft()}, most recent call first:\n{frames or _NO_ANSWER}\n")
            if frames and streams:
                self._request(rank, streams[0], collect)
            else:
                answer("\n".join(parts))

        self._request(rank, 0, collect)

    def _thread(self, rank: int, stream: int) -> int:
        return self._table.row(rank, stream).words[THREAD]

    def _request(self, rank: int, stream: int, answer: _Answer) -> None:
        self._requests.append((rank, stream, answer))
        if len(self._requests) == 1:
            self._ask()

    def _ask(self) -> None:
        self._pipe.read()
        rank, stream, _ = self._requests[0]
        self._signal(rank, self._thread(rank, stream))
        self._loop.after(_POLL_S, lambda: self._answer(b"", _POLLS))

    def _answer(self, dump: bytes, polls: int) -> None:
        """Waits for a worker that is short of processor time to begin, and then to stop writing."""
        if polls and ((more := self._pipe.read() or b"") or not dump):
            return self._loop.after(_POLL_S, lambda: self._answer(dump + more, polls - 1))
        answer = self._requests.popleft()[2]
        if self._requests:
            self._ask()
        # Below the executor is only how the process was forked.
        above, executor, below = (
            dump.decode(errors="replace").partition("\n")[2].partition("/_worker/executor.py")
        )
        answer(above + executor + below.partition("\n")[0])
