"""Receives pushed parcels, each lane on a thread of its own, so that commands go on meanwhile.

A parcel stays here, invisible to user code, until a command takes it. The controller issues that command
only after every stripe has been verified and acknowledged.
"""

from __future__ import annotations

import contextlib
import select
import threading
import time

import msgspec

from oarlock.collectives.links import Links
from oarlock.errors import ChannelError, CorruptFrame, SessionEnded
from oarlock.membership.commands import CHUNK, LANE_CHUNK_BYTES, OFFER, WHOLE, Offer
from oarlock.membership.standing import Standing
from oarlock.membership.timing import PING_S
from oarlock.wire.frames import MESSAGE, unpack
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import Inbound, Outbound, Stream, read_frame, write_frame
from oarlock.wire.values import allocate


class Lanes:
    def __init__(self, standing: Standing, links: Links, shelf: Mailbox) -> None:
        self._standing, self._links, self._shelf = standing, links, shelf
        self._lock = threading.Lock()
        self._blocks: dict[int, memoryview] = {}
        self._discarded: set[int] = set()

    def take(self, transfer: int) -> memoryview:
        return self._blocks.pop(transfer)

    def discard(self, transfer: int) -> None:
        with self._lock:
            self._discarded.add(transfer)
            self._blocks.pop(transfer, None)

    def accept(self, stream: Stream) -> None:
        threading.Thread(target=self._serve, args=(stream,), name="oarlock-lane", daemon=True).start()

    def _serve(self, stream: Stream) -> None:
        onward: dict[int, Stream] = {}
        idle = select.poll()
        idle.register(stream.read_fd, select.POLLIN)
        with contextlib.suppress(SessionEnded):
            try:
                while idle.poll():
                    offer = read_frame(Inbound(stream, limit_bytes=1 << 16), self._standing.check)
                    self._receive(stream, unpack(offer, OFFER), onward)
            except (CorruptFrame, MemoryError) as error:
                self._standing.fail(f"could not receive a push: {error}")
            except ChannelError:
                pass  # The sender has given the push up or will report the link: only it knows which.
            finally:
                for each in (stream, *onward.values()):
                    each.close()

    def _block(self, offer: Offer) -> memoryview:
        with self._lock:
            if offer.transfer in self._discarded:
                raise ChannelError("the push was given up")
            if offer.transfer not in self._blocks:
                self._blocks[offer.transfer] = allocate(offer.size_bytes)
            return self._blocks[offer.transfer]

    def _pass_on(self, offer: Offer, onward: dict[int, Stream]) -> list[Stream]:
        """Opens the same stripe to at most two neighbours, which share the rest of `forward`."""
        streams = []
        for ranks in filter(None, (offer.forward[0::2], offer.forward[1::2])):
            if ranks[0] not in onward:
                onward[ranks[0]] = self._links.dial(ranks[0], "lane")
            streams.append(onward[ranks[0]])
            theirs = msgspec.msgpack.encode(msgspec.structs.replace(offer, forward=ranks[1:]))
            write_frame(streams[-1], MESSAGE, 0, theirs, self._standing.check)
        return streams

    def _receive(self, stream: Stream, offer: Offer, onward: dict[int, Stream]) -> None:
        block, check = self._block(offer), self._standing.check
        followers = self._pass_on(offer, onward)
        reassure_at = time.monotonic() + PING_S
        for start in range(offer.start, offer.stop, LANE_CHUNK_BYTES):
            frame = Inbound(stream, block[start : min(start + LANE_CHUNK_BYTES, offer.stop)], start)
            while not frame.advance():
                if time.monotonic() > reassure_at:
                    reassure_at = time.monotonic() + PING_S
                    write_frame(stream, CHUNK, offer.transfer, b"", check)
                stream.wait_readable(check)
            for follower in followers:
                copy = Outbound(follower, bytes(frame.header), frame.payload)
                while not copy.advance():
                    follower.wait_writable(check)
        for follower in followers:
            while read_frame(Inbound(follower, limit_bytes=len(WHOLE)), check) != WHOLE:
                pass
        write_frame(stream, CHUNK, offer.transfer, WHOLE, check)
