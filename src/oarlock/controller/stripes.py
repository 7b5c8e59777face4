"""The sending end of a lane: one request at a time, and the shared memory that same-host stripes go through.

Time in which either end could not run Python is not held against the link.
"""

from __future__ import annotations

import errno
import itertools
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable

import msgspec
import numpy as np

from oarlock import _native
from oarlock.controller.generation import Generation
from oarlock.errors import ChannelError, ChannelTimeout
from oarlock.membership.cargo import BAYS, CHUNK_BYTES, NOTE, SLOT_BYTES, SLOTS, WHOLE, Offer, Request
from oarlock.membership.commands import CHUNK
from oarlock.membership.timing import LINK_SILENCE_S, now_s
from oarlock.wire.frames import MESSAGE, checksum
from oarlock.wire.pages import Pages
from oarlock.wire.streams import SLICE_S, Inbound, Stream, Watch, write_frame
from oarlock.wire.values import Parcel

_MAX_BUFFERS = os.sysconf("SC_IOV_MAX")


class Bay:
    def __init__(self, number: int) -> None:
        self.number, size_bytes = number, SLOTS * SLOT_BYTES
        pages = Pages(size_bytes)
        self.fd = os.memfd_create("oarlock-bay")
        os.ftruncate(self.fd, size_bytes)
        pages.share(self.fd)
        pages.enlarge(0, size_bytes)
        self._memory = pages.view()

    def load(self, at: int, size_bytes: int, pieces: list[memoryview]) -> int:
        """Copies `pieces` to offset `at`, and returns their checksum."""
        slot = self._memory[at : at + size_bytes]
        if len(pieces) == 1:
            return _native.copy(slot, pieces[0])
        # The kernel gathers many small arrays in one call, where Python would take the GIL for each.
        end = at + size_bytes
        for first in range(0, len(pieces), _MAX_BUFFERS):
            at += os.pwritev(self.fd, pieces[first : first + _MAX_BUFFERS], at)
        if at != end:
            raise MemoryError("could not write to shared memory")
        return checksum(slot)

    def close(self) -> None:
        os.close(self.fd)
        self._memory = memoryview(b"")


class Bays:
    """At most `BAYS` bays, made when first needed and then reused, because new shared memory is slow."""

    def __init__(self) -> None:
        self._lock, self._numbers = threading.Lock(), itertools.count(1)
        self._free: list[Bay] = []
        self._room, self._closed = threading.Semaphore(BAYS), False

    def take(self) -> Bay | None:
        """None if all are in use, perhaps by a push that is stalled, which no other push should wait for."""
        if not self._room.acquire(False):
            return None
        with self._lock:
            if self._free:
                return self._free.pop()
        try:
            return Bay(next(self._numbers))
        except BaseException:
            self._room.release()
            raise

    def give_back(self, bay: Bay, finished: bool) -> None:
        """A bay from an unfinished stripe is not reused: its worker may still be reading it."""
        with self._lock:
            if finished and not self._closed:
                self._free.append(bay)
            else:
                bay.close()
        self._room.release()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            while self._free:
                self._free.pop().close()


class Exchange:
    """One request on a lane, up to its verdict. `check` raises once the push should stop."""

    def __init__(self, generation: Generation, check: Watch) -> None:
        self._generation, self.check = generation, check
        self._answer: Inbound | None = None
        self._verdict, self._signs = b"", 0
        self._moved()

    def ask(self, lane: Stream, request: Request) -> None:
        self._answer = Inbound(lane, limit_bytes=len(WHOLE))
        write_frame(lane, MESSAGE, 0, msgspec.msgpack.encode(request), self.watch)

    def verdict(self, lane: Stream) -> bytes:
        while not self._verdict:
            self._await_answer(lane)
        return self._verdict

    def stream(self, lane: Stream, parcel: Parcel, offer: Offer, sent: Callable[[int], None]) -> None:
        for start in range(offer.start, offer.stop, CHUNK_BYTES):
            self.check()
            chunk = parcel.read(start, min(start + CHUNK_BYTES, offer.stop))
            write_frame(lane, CHUNK, start, chunk, self.watch)
            self._moved()
            sent(len(chunk))

    def ferry(
        self, lane: Stream, parcel: Parcel, offer: Offer, bay: Bay, sent: Callable[[int], None]
    ) -> None:
        self._send_descriptor(lane, bay.fd)
        for count, start in enumerate(range(offer.start, offer.stop, SLOT_BYTES)):
            self.check()
            at, size_bytes = count % SLOTS * SLOT_BYTES, min(SLOT_BYTES, offer.stop - start)
            pieces = parcel.pieces(start, start + size_bytes)
            while count - self._signs >= SLOTS:
                self._await_answer(lane)
            write_frame(lane, CHUNK, start, NOTE.pack(at, bay.load(at, size_bytes, pieces)), self.watch)
            sent(size_bytes)

    def point(self, lane: Stream, parcel: Parcel, offer: Offer, sent: Callable[[int], None]) -> None:
        """Has the worker read each piece from this process's memory."""
        self._unread: deque[memoryview] = deque(maxlen=SLOTS)
        for count, start in enumerate(range(offer.start, offer.stop, SLOT_BYTES)):
            self.check()
            while count - self._signs >= SLOTS:
                self._await_answer(lane)
            self._unread.append(piece := parcel.read(start, min(start + SLOT_BYTES, offer.stop)))
            address = np.frombuffer(piece, np.uint8).__array_interface__["data"][0]
            write_frame(lane, CHUNK, start, NOTE.pack(address, checksum(piece)), self.watch)
            sent(len(piece))

    def _send_descriptor(self, lane: Stream, fd: int) -> None:
        with socket.socket(fileno=os.dup(lane.write_fd)) as sock:
            while True:
                try:
                    socket.send_fds(sock, [b"\0"], [fd])
                    return
                except OSError as error:
                    if error.errno not in (errno.EAGAIN, errno.ETOOMANYREFS):
                        raise ChannelError(f"the connection broke: {error.strerror}") from None
                time.sleep(SLICE_S / 10)
                self._judge()

    def _await_answer(self, lane: Stream) -> None:
        lane.wait_readable(self._judge)
        self._hear()

    def _hear(self) -> bool:
        """Reads one of the receiver's signs of progress, or its verdict."""
        if not self._answer or not self._answer.advance():
            return False
        self._verdict = bytes(self._answer.payload)
        self._answer = None if self._verdict else Inbound(self._answer.stream, limit_bytes=len(WHOLE))
        self._signs += 1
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
        if not self._generation.python_stalled:
            self._silent_s += min(now - self._looked_at, 5 * SLICE_S)
        self._looked_at = now
        if self._silent_s >= LINK_SILENCE_S or now - self._moved_at > self._generation.spec.command_timeout_s:
            raise ChannelTimeout(f"no bytes got through for {now - self._moved_at:.1f} s")
