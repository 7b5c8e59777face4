"""The sending end of a lane: one request at a time.

Time in which this end did not run, or the other held its GIL, is not held against the link.
"""

from __future__ import annotations

import contextlib
import fcntl
import itertools
import os
from collections.abc import Callable, Generator
from functools import partial
from typing import Any

import msgspec
import numpy as np

from oarlock.controller.generation import Generation
from oarlock.controller.liaison import SILENT
from oarlock.errors import Cause, ChannelTimeout, LinkFailed
from oarlock.membership.cargo import WHOLE, Loan, Offer, Request
from oarlock.membership.timing import LINK_SILENCE_S, now_s
from oarlock.wire.frames import MESSAGE, checksum
from oarlock.wire.memory_files import memory_file
from oarlock.wire.pages import Pages
from oarlock.wire.spans import send_span, tell
from oarlock.wire.streams import SLICE_S, Inbound, Stream, Watch, write_frame
from oarlock.wire.values import SPAN_BYTES, Parcel

JOINED_SPAN_BYTES = 4 << 20
"""For a fragmented parcel."""
_GATHER_PIECES, _GATHER_SPANS = 4, 5
_WIDE_PIPE_BYTES, _IDLE_PIPE_BYTES = 1 << 20, 1 << 16
_MAX_BUFFERS = os.sysconf("SC_IOV_MAX")


def _size_pipe(lane: Stream, size_bytes: int) -> None:
    """A user's pipes share a quota, so a lane's is wide only while in use. A refusal costs only speed."""
    if lane.read_fd != lane.write_fd:
        with contextlib.suppress(OSError):
            fcntl.fcntl(lane.write_fd, fcntl.F_SETPIPE_SZ, size_bytes)


def _spans(parcel: Parcel, cuts: list[int]) -> Generator[tuple[int, memoryview]]:
    """Where each span starts, and its bytes, which last until the next span is asked for."""
    fd, scratch = -1, memoryview(b"")
    slot_bytes = JOINED_SPAN_BYTES if parcel.fragmented else SPAN_BYTES
    try:
        for start, stop in itertools.pairwise(cuts):
            pieces = parcel.pieces(start, stop)
            if len(pieces) < _GATHER_PIECES or len(cuts) < _GATHER_SPANS:
                span = memoryview(pieces[0] if len(pieces) == 1 else b"".join(pieces))
            else:
                # Writing to a memory file is the one way to join many small arrays without holding the GIL.
                if fd < 0:
                    fd, pages = memory_file("oarlock-scratch"), Pages(slot_bytes)
                    os.ftruncate(fd, len(scratch := pages.view()))
                    pages.share(fd)
                    pages.enlarge(0, len(scratch))
                end = 0
                for first in range(0, len(pieces), _MAX_BUFFERS):
                    end += os.pwritev(fd, pieces[first : first + _MAX_BUFFERS], end)
                if len(span := scratch[:end]) != stop - start:
                    raise MemoryError("there is no memory in which to join arrays")
            del pieces
            yield start, span
    finally:
        if fd >= 0:
            os.close(fd)


def _address(buffer: Any) -> int:
    return int(np.frombuffer(buffer, np.uint8).__array_interface__["data"][0])


def loan_of(parcel: Parcel, transfer: int) -> Loan:
    """The parcel must not be lazy. The addresses last as long as it does."""
    pieces = [np.frombuffer(piece, np.uint8) for piece in parcel.pieces(0, parcel.size_bytes)]
    return Loan(transfer, os.getpid(), [(_address(p), len(p), checksum(p)) for p in pieces if len(p)])


class Exchange:
    """One request on a lane, up to its verdict. `check` raises once the push should stop."""

    def __init__(self, generation: Generation, check: Watch, ranks: list[int]) -> None:
        """`ranks` are the workers that the answer depends on."""
        self._generation, self.check, self._ranks = generation, check, ranks
        self._answer: Inbound | None = None
        self._verdict = b""
        self._moved()

    def failure(self, problem: str) -> Cause:
        spec, rank = self._generation.spec, self._ranks[0]
        text = f"a push to {spec.name(rank)} failed: {problem}"
        return Cause.of(LinkFailed, text, rank=rank, host=spec.part_of(rank).host)

    def ask(self, lane: Stream, request: Request) -> None:
        self._answer, self._verdict = Inbound(lane, limit_bytes=len(WHOLE)), b""
        write_frame(lane, MESSAGE, 0, msgspec.msgpack.encode(request), self.watch)

    def verdict(self, lane: Stream) -> bytes:
        while not self._verdict:
            self._await_answer(lane)
        return self._verdict

    def stream(self, lane: Stream, parcel: Parcel, offer: Offer, sent: Callable[[int], None]) -> None:
        _size_pipe(lane, _WIDE_PIPE_BYTES)
        self.ask(lane, offer)
        with contextlib.closing(_spans(parcel, offer.cuts)) as spans:
            for start, span in spans:
                tell(lane, start, send_span(lane, span, partial(self._beat, self.watch)), self.watch)
                sent(len(span))
        self.verdict(lane)
        _size_pipe(lane, _IDLE_PIPE_BYTES)

    def lend(self, lane: Stream, parcel: Parcel, offer: Offer) -> bool:
        """Has the worker read the stripe from this process's memory. Returns whether it could."""
        self.ask(lane, msgspec.structs.replace(offer, pid=(pid := os.getpid())))
        with contextlib.closing(_spans(parcel, offer.cuts)) as spans:
            for start, span in spans:
                # No answer comes before the verdict, and to listen for one would take a piece's byte.
                tell(lane, start, _address(span), self._judge)
                tell(lane, start, send_span(lane, span, partial(self._beat, self._judge), pid), self._judge)
        return self.verdict(lane) == WHOLE

    def _beat(self, watch: Watch, moved: bool) -> None:
        if moved:
            self._moved()
            self.check()
        else:
            watch()

    def _await_answer(self, lane: Stream) -> None:
        lane.wait_readable(self._judge)
        self._hear()

    def _hear(self) -> bool:
        """Reads one of the receiver's signs of progress, or its verdict."""
        if not self._answer or not self._answer.advance():
            return False
        self._verdict = bytes(self._answer.payload)
        self._answer = None if self._verdict else Inbound(self._answer.stream, limit_bytes=len(WHOLE))
        self._moved()
        return True

    def _moved(self) -> None:
        self._silent_s = 0.0
        self._moved_at = self._looked_at = now_s()

    def watch(self) -> None:
        while self._hear():
            pass
        self._judge()

    def _judge(self) -> None:
        self.check()
        now = now_s()
        if self._generation.stalled_ranks.isdisjoint(self._ranks):
            self._silent_s += min(now - self._looked_at, 5 * SLICE_S)
            self._generation.liaison.doubt(self.failure(SILENT), self._silent_s)
        self._looked_at = now
        if self._silent_s >= LINK_SILENCE_S:
            raise ChannelTimeout(SILENT)
        if now - self._moved_at > self._generation.spec.command_timeout_s:
            raise ChannelTimeout(f"no bytes got through for {now - self._moved_at:.1f} s")
