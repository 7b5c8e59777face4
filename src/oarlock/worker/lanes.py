"""Receives pushed parcels, each lane on a thread of its own, so that commands go on meanwhile.

A parcel stays here, invisible to user code, until a command takes it. The controller issues that command
only after every stripe has been verified and acknowledged.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import select
import threading
import time
from collections.abc import Iterator

import msgspec

from oarlock.collectives.links import Links
from oarlock.collectives.loans import read_from
from oarlock.errors import ChannelError, CorruptFrame, SessionEnded
from oarlock.membership import cargo
from oarlock.membership.cargo import WHOLE, Claim, Loan, Offer, Seal
from oarlock.membership.standing import Standing
from oarlock.membership.timing import PING_S
from oarlock.wire.frames import CHUNK, MESSAGE, checksum, unpack
from oarlock.wire.mail import Mailbox
from oarlock.wire.spans import hear, narrow, receive_span, send_span, tell
from oarlock.wire.streams import Inbound, Stream, Watch, read_frame, write_frame
from oarlock.worker.kept import Draft, Keeper
from oarlock.worker.memory import Memory

_ENLARGE_BYTES = 16 << 20


class _Lane:
    """The receiving end of one lane, and the lanes over which it passes stripes on."""

    def __init__(self, stream: Stream, check: Watch) -> None:
        self.stream, self._check = stream, check
        self.onward: dict[int, Stream] = {}
        self._answered_at = 0.0
        narrow(stream)

    def answer(self, verdict: bytes = b"") -> None:
        self._answered_at = time.monotonic()
        write_frame(self.stream, CHUNK, 0, verdict, self._check)

    def reassure(self) -> None:
        """Tells the sender now and then that this end is getting on, so that slow is not taken for silent."""
        if time.monotonic() > self._answered_at + PING_S:
            self.answer()

    def beat(self, moved: bool) -> None:
        self._check()
        if moved:
            self.reassure()

    def next_request(self) -> cargo.Request:
        idle = select.poll()
        idle.register(self.stream.read_fd, select.POLLIN)
        idle.poll()
        request: cargo.Request = unpack(
            read_frame(Inbound(self.stream, limit_bytes=1 << 16), self._check), cargo.REQUEST
        )
        self._answered_at = time.monotonic()
        return request


class Lanes:
    def __init__(self, standing: Standing, links: Links, shelf: Mailbox) -> None:
        self._standing, self._links = standing, links
        threads = len(os.sched_getaffinity(0)) // standing.board.part.count
        self._memory = Memory(standing.rank / standing.size)
        self._keeper = Keeper(shelf, self._memory, min(max(threads, 1), 8))
        self._lock = threading.Lock()
        self._blocks: dict[int, memoryview] = {}
        self._drafts: dict[int, Draft] = {}
        self._discarded: set[int] = set()

    def take(self, transfer: int) -> memoryview:
        return self._blocks.pop(transfer)

    def discard(self, transfer: int) -> None:
        with self._lock:
            self._discarded.add(transfer)
            self._drafts.pop(transfer, None)
            self._blocks.pop(transfer, None)

    def accept(self, stream: Stream) -> None:
        threading.Thread(target=self._serve, args=(stream,), name="oarlock-lane", daemon=True).start()

    def _serve(self, stream: Stream) -> None:
        lane = _Lane(stream, self._standing.check)
        with contextlib.suppress(SessionEnded):
            try:
                while True:
                    lane.answer(self._handle(lane, lane.next_request()))
            except CorruptFrame as error:
                self._standing.fail(f"could not receive a push: {error}")
            except ChannelError:
                pass  # The sender has given the push up or will report the link: only it knows which.
            except (MemoryError, OSError) as error:
                self._standing.fail(f"has no room for a push: {error}")
            finally:
                for each in (stream, *lane.onward.values()):
                    each.close()

    def _handle(self, lane: _Lane, request: cargo.Request) -> bytes:
        if isinstance(request, Claim):
            found = self._keeper.claim(request, lane.reassure)
            if isinstance(found, bytes):
                return found
            with self._unless_discarded(request.transfer):
                self._blocks[request.transfer] = found
        elif isinstance(request, Loan):
            return self._borrow(request)
        elif isinstance(request, Seal):
            with self._unless_discarded(request.transfer):
                draft = self._drafts.pop(request.transfer)
            self._keeper.keep(draft, lane.reassure)
        else:
            with cargo.seated(request.seat):
                return (self._fetch if request.pid else self._receive)(lane, request)
        return WHOLE

    @contextlib.contextmanager
    def _unless_discarded(self, transfer: int) -> Iterator[None]:
        with self._lock:
            if transfer in self._discarded:
                raise ChannelError("the push was given up")
            yield

    def _spans(self, offer: Offer) -> Iterator[tuple[int, memoryview]]:
        """Where each span of a stripe starts, and its destination."""
        with self._unless_discarded(transfer := offer.transfer):
            if transfer not in self._blocks and offer.name:
                self._drafts[transfer] = Draft(offer.name, offer.size_bytes)
                self._blocks[transfer] = self._memory.view(self._drafts[transfer].pages)
            elif transfer not in self._blocks:
                self._blocks[transfer] = self._memory.block(offer.size_bytes)
            block, draft = self._blocks[transfer], self._drafts.get(transfer)
        enlarged = offer.cuts[0]
        for start, stop in itertools.pairwise(offer.cuts):
            if draft and stop > enlarged:
                ahead = min(stop + _ENLARGE_BYTES - stop % _ENLARGE_BYTES, offer.cuts[-1])
                draft.pages.enlarge(enlarged, ahead)
                enlarged = ahead
            yield start, block[start:stop]

    def _borrow(self, loan: Loan) -> bytes:
        rest = block = self._memory.block(sum(length for _, length, _ in loan.pieces))
        for address, length, expected in loan.pieces:
            into, rest = rest[:length], rest[length:]
            if not read_from(loan.pid, address, into) or checksum(into) != expected:
                return cargo.MISSING
        with self._unless_discarded(loan.transfer):
            self._blocks[loan.transfer] = block
        return WHOLE

    def _fetch(self, lane: _Lane, offer: Offer) -> bytes:
        """A bad span is no fault here: this host may forbid the read, or the push may have been given up."""
        stream, check, whole = lane.stream, self._standing.check, True
        for start, span in self._spans(offer):
            address = hear(stream, start, check)
            summed = receive_span(stream, span, lambda _moved: check(), offer.pid, address)
            whole &= hear(stream, start, check) == summed
        return WHOLE if whole else cargo.MISSING

    def _pass_on(self, offer: Offer, onward: dict[int, Stream]) -> list[Stream]:
        """Opens the same stripe to at most two neighbours, which share the rest of `forward`."""
        streams = []
        for ranks in filter(None, (offer.forward[0::2], offer.forward[1::2])):
            if ranks[0] not in onward:
                onward[ranks[0]] = self._links.dial(ranks[0], "lane")
            streams.append(onward[ranks[0]])
            theirs = msgspec.msgpack.encode(msgspec.structs.replace(offer, forward=ranks[1:], seat=None))
            write_frame(streams[-1], MESSAGE, 0, theirs, self._standing.check)
        return streams

    def _receive(self, lane: _Lane, offer: Offer) -> bytes:
        check, followers = self._standing.check, self._pass_on(offer, lane.onward)
        for start, span in self._spans(offer):
            summed = receive_span(lane.stream, span, lane.beat)
            if hear(lane.stream, start, check) != summed:
                raise CorruptFrame("a span fails its checksum")
            for follower in followers:
                send_span(follower, span, lane.beat)
                tell(follower, start, summed, check)
        for follower in followers:
            while read_frame(Inbound(follower, limit_bytes=len(WHOLE)), check) != WHOLE:
                lane.reassure()
        return WHOLE
