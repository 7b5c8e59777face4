"""The native ends of a relay's link give whole frames or an error, wherever its bytes are cut or damaged."""

import contextlib
import itertools
import mmap
import os
import random
import struct
import threading
from array import array

import pytest

from oarlock._io.byte_stream import socket_pair
from oarlock._io.channel import Channel
from oarlock._io.frames import MAX_PAYLOAD_BYTES, encode
from oarlock._io.ring import RingStream
from oarlock._native import BatchReader, BatchWriter, Counters, LinkReader, answer
from oarlock._protocol.commands import ACK, BATCH, MAX_STREAMS, RECEIPT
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
    chance, numbers, writer = random.Random(1), itertools.count(), BatchWriter()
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
            backed_up += writer.write(pending, outlets)
            assert not any(pending.values())
            channels[0].flush(), read_all(ends[0], far)
        for channel, end, link in zip(channels, ends, (far, other_far), strict=True):
            while end.reader.received_bytes < writer.posted_bytes:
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


@with_and_without_tls
@pytest.mark.parametrize("helpers", [1, 7])
def test_helpers_write_large_batches_whole_and_in_order_through_links_that_fill_up(tls, helpers):
    writer, frames, chance = BatchWriter(), [], random.Random(helpers)
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(pair(socket_pair, joined=tls)) for _ in range(5)]
        channels, ends = [Channel(near) for near, _ in links], [Commands(1 << 20) for _ in links]
        outlets = tuple((each.stream.write_fd, each.stream.tls, each.unsent) for each in channels)
        for thread in [threading.Thread(target=writer.help) for _ in range(helpers)]:
            thread.start()
            stack.callback(thread.join)
        stack.callback(writer.dismiss)
        for number in range(60):
            frames.append((1, 0, number, chance.randbytes([60_000, 9, 400_000][number % 3])))
            if number == 50:
                writer.dismiss()
            writer.write({0: [encode(*frames[-1])]}, outlets)
            for channel, end, (_, far) in zip(channels, ends, links, strict=True):
                while end.reader.received_bytes < writer.posted_bytes:
                    channel.flush(), read_all(end, far)
    assert writer.shared_writes == 40
    assert all(end.frames == frames for end in ends)


class Host:
    """Two workers on each of two streams, and what their relay gives `answer`."""

    def __init__(self, link):
        self.channel, self.streams, self.writers, self.counters = Channel(link), [], [], []
        lease = memoryview(array("q", [1 << 62]))
        for stream in range(2):
            rows, rings = (
                memoryview(mmap.mmap(-1, 256)),
                [memoryview(mmap.mmap(-1, 1 << 20)) for _ in range(2)],
            )
            self.counters += [Counters(rows, 128, 2, worker, lease) for worker in range(2)]
            self.writers += [RingStream(each, bounded=True).ring for each in rings]
            readers = tuple(RingStream(each, bounded=True).ring for each in rings)
            self.streams.append((self.counters[-1], readers, array("q", [stream, 0, 0])))

    def answer(self, room_bytes=1 << 30):
        link = self.channel.stream
        return answer(-1, (link.write_fd, link.tls, self.channel.unsent), self.streams, room_bytes, 0, 0)


@with_and_without_tls
def test_an_answer_has_every_whole_reply_once_and_ahead_of_its_acknowledgement(tls):
    chance, done, end, sent = random.Random(2), [0] * 4, Replies(), []
    with pair(joined=tls) as (near, far):
        host = Host(near)
        for _ in range(60):
            for index in chance.sample(range(4), chance.randrange(5)):
                done[index] += 1
                sent.append(frame := (1, index, done[index], chance.randbytes(chance.choice([9, 400_000]))))
                assert host.writers[index].write_frame(*frame)
                assert host.counters[index].finish(done[index])
            assert host.answer()
            assert not host.channel.unsent or host.answer() is None
            while not host.channel.flush():
                read_all(end, far)
        near.write([encode(1, 9, 0, b"")])
        while not end.frames or end.frames[-1][1] != 9:
            far.rest(0.01), read_all(end, far)
    heard, acknowledged = [0] * 4, [0] * 4
    for kind, index, number, payload in end.frames[:-1]:
        if kind != ACK:
            heard[index] = number
            continue
        for stream, *last in struct.iter_unpack("3q", payload):
            acknowledged[2 * stream : 2 * stream + 2] = last
        assert acknowledged == heard
    assert acknowledged == done
    assert sorted(frame for frame in end.frames[:-1] if frame[0] != ACK) == sorted(sent)


def test_an_answer_leaves_a_reply_that_is_half_written_and_declines_what_does_not_fit():
    with pair(socket_pair, joined=False) as (near, far):
        host, end, wire = Host(near), Replies(), wire_of(SMALL)
        host.writers[1].write(wire[:-1])
        host.counters[1].finish(2)
        assert host.answer(1) is None
        assert not far.rest(0)
        assert host.answer() == ([(0, len(wire_of(SMALL[:2])), True)], 56)
        host.writers[1].write(wire[-1:])
        assert host.answer() == ([(0, len(wire_of(SMALL[2:])), False)], 32)
        read_all(end, far)
        assert end.frames == [*SMALL[:2], (ACK, 0, 0, struct.pack("3q", 0, 0, 2)), SMALL[2], (ACK, 0, 0, b"")]
