"""A socket reads an outbox's pages long after the send. No frame changes before its peer has read it."""

import contextlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from oarlock._collectives import links
from oarlock._collectives.communicator import _Outcome
from oarlock._collectives.regions import RESULT, SOURCE
from oarlock._io.byte_stream import tcp_pair
from oarlock._native import Outbox, exchange_steps, run_steps
from oarlock._os.memfd import sparse_file
from oarlock._os.pages import map_file
from tests.io.test_tls_streams import pair

ROOM, SIZE = 128 << 10, 8 << 10


class End:
    def __init__(self, stream, file):
        self.stream, self.memory = stream, map_file(file, ROOM)
        self.outbox = Outbox(self.memory, file, 0)
        self.row = np.array([[stream.read_fd, stream.write_fd, 0, 0, id(stream.tls), id(self.outbox)]])

    def exchange(self, tag, data=None, size_bytes=None):
        def report(outcome, _culprit, _detail):
            if outcome not in (_Outcome.MOVED, _Outcome.LINK_WAITING):
                raise ConnectionError(_Outcome(outcome).name)

        result = bytearray(size_bytes or 0)
        sends = () if data is None else ((0, (SOURCE, 0, len(data))),)
        receives = () if size_bytes is None else ((0, (RESULT, 0, size_bytes)),)
        steps = exchange_steps(self.row, np.zeros(2, np.int64), sends, receives, False)
        run_steps(steps, data or b"", result, bytearray(), tag, 0, report)
        return result


@pytest.fixture
def ends():
    with pair() as streams, contextlib.ExitStack() as stack:
        files = [sparse_file("outbox", ROOM) for _ in streams]
        for file in files:
            stack.callback(os.close, file)
        yield [*map(End, streams, files)]


def frame(number, size_bytes=SIZE):
    return np.random.default_rng(number).bytes(size_bytes)


def test_unread_frames_outlast_the_collectives_that_follow(ends):
    near, far = ends
    for tag in range(1, 6):
        near.exchange(tag, frame(tag))
    assert [far.exchange(tag, None, SIZE) for tag in range(1, 6)] == [*map(frame, range(1, 6))]


def test_a_frame_of_the_same_collective_frees_nothing(ends):
    near, far = ends
    near.exchange(1, frame(0))
    far.exchange(1, b"not a receipt")
    near.exchange(1, None, 13)
    near.exchange(1, frame(1))
    near.exchange(2, frame(2))
    assert [far.exchange(tag, None, SIZE) for tag in (1, 1, 2)] == [*map(frame, range(3))]


def test_every_collective_in_a_chain_is_sent_from_the_same_few_pages(ends):
    near, far = ends
    for tag in range(1, 40):
        before = bytes(near.memory)
        near.exchange(tag, frame(tag))
        assert bytes(near.memory) != before
        assert far.exchange(tag, b"x", SIZE) == frame(tag)
        near.exchange(tag, None, 1)
    assert np.count_nonzero(np.asarray(near.memory)) < 2.1 * SIZE


def test_frames_of_any_size_cross_both_ways_at_once(ends):
    sizes = np.random.default_rng(0).choice([0, 6000, 6200, ROOM // 2 - 200, ROOM // 2, 3 << 20], 60).tolist()

    def chain(side):
        for tag, size_bytes in enumerate(sizes):
            got = ends[side].exchange(tag, frame(2 * tag + side, size_bytes), size_bytes)
            assert got == frame(2 * tag + 1 - side, size_bytes)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(chain, range(2)))


def test_a_closed_link_is_a_fault_and_raises_no_signal(ends):
    (near, _), signals = ends, []
    with socket.socket(fileno=os.dup(near.stream.write_fd)) as sock:
        sock.shutdown(socket.SHUT_WR)
    handler = signal.signal(signal.SIGPIPE, lambda number, _: signals.append(number))
    try:
        with pytest.raises(ConnectionError, match="LINK_BROKEN"):
            near.exchange(1, frame(1))
    finally:
        signal.signal(signal.SIGPIPE, handler)
    assert not signals
    assert any(near.memory)


@pytest.mark.parametrize(("least_round_trip_us", "is_paced"), [(30, False), (500, True)])
def test_only_a_short_link_stops_pacing(monkeypatch, least_round_trip_us, is_paced):
    near, far = tcp_pair()
    info = links.tcp_info(near.read_fd)._replace(least_round_trip_us=least_round_trip_us)
    monkeypatch.setattr(links, "tcp_info", lambda _: info)
    option = socket.IPPROTO_TCP, socket.TCP_CONGESTION
    with (
        contextlib.closing(near),
        contextlib.closing(far),
        socket.socket(fileno=os.dup(near.read_fd)) as sock,
    ):
        with contextlib.suppress(OSError):
            sock.setsockopt(*option, b"bbr")
        before = sock.getsockopt(*option, 16)
        links._stop_pacing_if_near(near)
        changes = before.startswith(b"bbr") and not is_paced
        assert sock.getsockopt(*option, 16) == (b"reno".ljust(16, b"\0") if changes else before)
