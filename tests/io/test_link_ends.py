"""The native ends of a relay's link give whole frames or an error, wherever its bytes are cut or damaged."""

import contextlib
import itertools
import mmap
import os
import random
from array import array

import pytest

from oarlock._io.byte_stream import socket_pair
from oarlock._io.channel import Channel
from oarlock._io.frames import MAX_PAYLOAD_BYTES, encode
from oarlock._io.ring import RingStream
from oarlock._native import BatchReader, LinkReader, write_batches
from oarlock._protocol.commands import BATCH, MAX_STREAMS, RECEIPT
from oarlock.errors import CorruptFrame
from tests.io.test_tls_streams import pair

SMALL = [(1, 2, 1, b"first"), (3, 0, 2, b""), (0, 0, 3, bytes(range(70)))]
LARGE = [(1, 0, 1, b"a" * 32_710), (2, 0, 2, random.Random(0).randbytes(70_000)), (1, 0, 3, b"last")]
"""The second's header lies across the end of a first read."""
with_and_without_tls = pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])


def wire_of(frames):
    return b"".join(encode(*frame) for frame in frames)


def batch_of(frames, stream=0):
    return encode(BATCH, stream, len(wire := wire_of(frames)), b"") + wire


class Replies:
    """The controller's end."""

    wire_of = staticmethod(wire_of)

    def __init__(self):
        self.frames, self._reader = [], LinkReader(MAX_PAYLOAD_BYTES)

    def read(self, link):
        """Returns whether the link is still open."""
        self.frames += (frames := self._reader.receive(link.read_fd, link.tls)) or []
        return frames is not None


class Commands:
    """A relay's end, and a worker behind it. Its ring wraps within the frames."""

    wire_of = staticmethod(batch_of)

    def __init__(self, ring_bytes=1 << 17):
        memory = memoryview(mmap.mmap(-1, ring_bytes))
        writer, self._worker = (RingStream(memory, bounded=False).ring for _ in range(2))
        writer.write(bytes(ring_bytes // 2)), self._worker.read(ring_bytes)
        self.frames, self.headers, self.sinks = [], [], [writer] + [None] * (MAX_STREAMS - 1)
        self.reader = BatchReader(memoryview(array("q", [0] * MAX_STREAMS)))

    def read(self, link):
        count = self.reader.pass_batches_on(
            link.read_fd, link.tls, self.sinks, lambda *h: self.headers.append(h)
        )
        self.frames += self._worker.frames(1 << 30)
        return count != 0


@contextlib.contextmanager
def intercepted(tls, wire):
    """Gives a link's two ends, and the bytes that carried `wire`, which the far end has not got."""
    with pair(socket_pair, joined=tls) as (near, far):
        assert near.write([wire]) == len(wire)
        yield near, far, os.read(far.read_fd, 1 << 20)


def places(frames, size_bytes):
    if frames is SMALL:
        return range(size_bytes)
    edges = [16_384, 32_742, 32_768, 32_800, size_bytes - 40]
    return [at for edge in edges for at in range(edge - 4, edge + 40, 3)] + [*range(0, size_bytes, 4999)]


def cases(tls, end, frames):
    with intercepted(tls, wire := end.wire_of(frames)) as (_, _, raw):
        size_bytes = len(raw)
    for at in places(frames, size_bytes):
        with intercepted(tls, wire) as (near, far, raw):
            yield near, far, raw, at, end()


def read_all(end, link):
    while link.rest(0):
        if not end.read(link):
            return False
    return True


both_ends = pytest.mark.parametrize("end", [Replies, Commands])
both_sizes = pytest.mark.parametrize("frames", [SMALL, LARGE], ids=["small", "large"])


@with_and_without_tls
@both_ends
@both_sizes
def test_bytes_that_pause_anywhere_give_the_same_frames(tls, end, frames):
    for near, far, raw, at, reader in cases(tls, end, frames):
        for piece in raw[:at], raw[at:]:
            assert os.write(near.write_fd, piece) == len(piece)
            assert read_all(reader, far)
        assert reader.frames == frames


@with_and_without_tls
@both_ends
@both_sizes
def test_a_peer_that_vanishes_anywhere_is_seen_and_leaves_only_whole_frames(tls, end, frames):
    for near, far, raw, at, reader in cases(tls, end, frames):
        assert os.write(near.write_fd, raw[:at]) == at
        near.close()
        with contextlib.suppress(OSError) if tls else contextlib.nullcontext():
            assert not read_all(reader, far)
        assert reader.frames == frames[: len(reader.frames)] != frames
        if not tls:
            ends = [len(end.wire_of(frames[: count + 1])) for count in range(len(frames))]
            assert len(reader.frames) == sum(each <= at for each in ends)


@with_and_without_tls
@both_ends
@both_sizes
def test_a_damaged_byte_anywhere_gives_no_wrong_frame(tls, end, frames):
    for near, far, raw, at, reader in cases(tls, end, frames):
        assert os.write(near.write_fd, raw[:at] + bytes([raw[at] ^ 4]) + raw[at + 1 :]) == len(raw)
        near.close()
        with pytest.raises(OSError if tls else CorruptFrame):
            read_all(reader, far)
        assert reader.frames == frames[: len(reader.frames)] != frames


@with_and_without_tls
def test_batches_reach_their_streams_in_order_through_links_that_fill_up(tls):
    chance, numbers, posted = random.Random(1), itertools.count(), array("q", [0])
    pending, sent, heard = {0: [], 1: []}, [[], []], [bytearray(), bytearray()]
    with pair(joined=tls) as (near, far), pair(joined=tls) as (other_near, other_far):
        channels, ends = [Channel(near), Channel(other_near)], [Commands(16 << 20), Commands(16 << 20)]
        outlets = tuple((each.stream.write_fd, each.stream.tls, each.unsent) for each in channels)
        for end, second_stream in zip(ends, heard, strict=True):
            end.sinks[1] = second_stream.extend
        backed_up = 0
        for _ in range(30):
            for stream, frames in pending.items():
                sizes = chance.choice([[], [9], [40] * 62, [40] * 63, [7] * 2000, [3, 300_000, 5]])
                sent[stream] += (new := [(1, 0, next(numbers), chance.randbytes(size)) for size in sizes])
                frames += [encode(*frame) for frame in new]
            backed_up += write_batches(pending, outlets, posted)
            assert not any(pending.values())
            channels[0].flush(), read_all(ends[0], far)
        for channel, end, link in zip(channels, ends, (far, other_far), strict=True):
            while end.reader.received_bytes < posted[0]:
                channel.flush(), link.rest(0.01), read_all(end, link)
            assert end.frames == sent[0]
    assert backed_up
    assert heard == [wire_of(sent[1])] * 2


def test_a_relay_is_asked_about_any_other_header_and_passes_nothing_to_a_stream_that_is_not_open():
    with pair(socket_pair, joined=False) as (near, far):
        end = Commands()
        near.write([encode(RECEIPT, 0, 77, b""), batch_of(SMALL)])
        assert end.read(far)
        assert (end.headers, end.frames) == ([(RECEIPT, 0, 77)], SMALL)
        near.write([batch_of(SMALL, MAX_STREAMS)])
        with pytest.raises(ValueError, match="MAX_STREAMS"):
            end.read(far)
