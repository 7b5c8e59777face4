"""Sends large parcels to workers over lanes of their own, so that commands never queue behind them.

A parcel is cut into stripes that travel side by side. One that several workers need crosses to each host
once, and the workers there pass it on. A push returns only when every target has verified every byte.
"""

from __future__ import annotations

import itertools
import threading
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from oarlock.controller.generation import Generation
from oarlock.errors import Cause, ChannelError, ChannelTimeout, LinkFailed, Refused
from oarlock.membership.commands import CHUNK, LANE_CHUNK_BYTES, WHOLE, Offer
from oarlock.membership.timing import LINK_SILENCE_S, now_s
from oarlock.wire.frames import MESSAGE
from oarlock.wire.handshake import Hello
from oarlock.wire.streams import SLICE_S, Inbound, Stream, write_frame
from oarlock.wire.values import Parcel

_LANES = 16
_IDLE_LANES = 32
_MIN_STRIPE_BYTES = 16 << 20


class _Abandoned(Exception):
    """The push that this stripe belongs to has been given up."""


class _Stripe:
    """Sends one stripe. Time in which either end could not run Python is not held against the link."""

    def __init__(self, generation: Generation, abandoned: threading.Event) -> None:
        self._generation, self._abandoned = generation, abandoned
        self._answer: Inbound | None = None
        self._moved()

    def send(self, lane: Stream, parcel: Parcel, offer: Offer) -> None:
        self._answer = Inbound(lane, limit_bytes=len(WHOLE))
        write_frame(lane, MESSAGE, 0, msgspec.msgpack.encode(offer), self.watch)
        for start in range(offer.start, offer.stop, LANE_CHUNK_BYTES):
            self.check()
            chunk = parcel.read(start, min(start + LANE_CHUNK_BYTES, offer.stop))
            write_frame(lane, CHUNK, start, chunk, self.watch)
            self._moved()
        while self._answer:
            lane.wait_readable(self._judge)
            self._listen()

    def _listen(self) -> None:
        """Reads the receiver's signs of progress, which show that a slow link is not a silent one."""
        while self._answer and self._answer.advance():
            whole = self._answer.payload == WHOLE
            self._answer = None if whole else Inbound(self._answer.stream, limit_bytes=len(WHOLE))
            self._moved()

    def check(self) -> None:
        self._generation.check()
        if self._abandoned.is_set():
            raise _Abandoned

    def _moved(self) -> None:
        self._silent_s = 0.0
        self._moved_at = self._looked_at = now_s()

    def watch(self) -> None:
        self._listen()
        self._judge()

    def _judge(self) -> None:
        self.check()
        now = now_s()
        if not self._generation.python_stalled:
            self._silent_s += min(now - self._looked_at, 5 * SLICE_S)
        self._looked_at = now
        if self._silent_s >= LINK_SILENCE_S or now - self._moved_at > self._generation.spec.command_timeout_s:
            raise ChannelTimeout(f"no bytes got through for {now - self._moved_at:.1f} s")


class Pusher:
    def __init__(self, generation: Generation) -> None:
        self._generation = generation
        self._idle: list[tuple[int, Stream]] = []
        self._lock = threading.Lock()
        self.transfers = itertools.count(1)

    def push(self, transfer: int, parcels: Iterable[tuple[Parcel, list[int]]]) -> None:
        """Stages each parcel on its ranks. Raises `SessionEnded` if any byte cannot be delivered."""
        routes = []
        for parcel, ranks in parcels:
            by_host = defaultdict(list)
            for rank in ranks:
                by_host[self._generation.spec.part_of(rank)].append(rank)
            routes += [(parcel, local) for local in by_host.values()]
        stripes = []
        for parcel, (rank, *forward) in routes:
            size_bytes = parcel.size_bytes
            count = max(1, min(_LANES // len(routes), size_bytes // _MIN_STRIPE_BYTES))
            step = -(-size_bytes // count // LANE_CHUNK_BYTES) * LANE_CHUNK_BYTES
            for start in range(0, size_bytes, step):
                stripes.append(
                    (parcel, rank, Offer(transfer, size_bytes, start, min(start + step, size_bytes), forward))
                )
        abandoned = threading.Event()
        with ThreadPoolExecutor(_LANES, "oarlock-push") as pool:
            try:
                for sent in [pool.submit(self._send, *stripe, abandoned) for stripe in stripes]:
                    sent.result()
            finally:
                abandoned.set()

    def _send(self, parcel: Parcel, rank: int, offer: Offer, abandoned: threading.Event) -> None:
        generation, stripe, lane = self._generation, _Stripe(self._generation, abandoned), None
        try:
            stripe.check()
            hello = Hello("lane", generation.spec.generation, rank)
            lane = self._reuse(rank) or generation.door_of(rank).open(hello, stripe.watch)
            stripe.send(lane, parcel, offer)
            self._keep(rank, lane)
            lane = None
        except (ChannelError, Refused) as error:
            text = f"a push to {generation.spec.name(rank)} failed: {error}"
            generation.fail(Cause.of(LinkFailed, text, rank=rank, host=generation.spec.part_of(rank).host))
        finally:
            # A lane that stopped part-way is never used again.
            if lane:
                lane.close()

    def _reuse(self, rank: int) -> Stream | None:
        with self._lock:
            found = next((i for i, (owner, _) in enumerate(self._idle) if owner == rank), None)
            return None if found is None else self._idle.pop(found)[1]

    def _keep(self, rank: int, lane: Stream) -> None:
        with self._lock:
            self._idle.append((rank, lane))
            if len(self._idle) > _IDLE_LANES or self._generation.cause:
                self._idle.pop(0)[1].close()

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop()[1].close()
