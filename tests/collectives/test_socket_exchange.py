"""An exchange delivers whole frames, however a link cuts them, or says what went wrong."""

import contextlib
import errno
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from oarlock._collectives.communicator import _Outcome
from oarlock._collectives.regions import RESULT, SOURCE
from oarlock._io import frames
from oarlock._io.byte_stream import pipe_pair, socket_pair, tcp_pair
from oarlock._native import exchange_steps, run_steps
from tests.io.test_tls_streams import pair as tls_pair

TAG, PAYLOAD = 42, b"twelve bytes"
FRAME = bytes(frames.encode(frames.CHUNK, 0, TAG, PAYLOAD))


class Stopped(Exception):
    pass


class End:
    """A socket as the link to peer 0."""

    def __init__(self, sock):
        sock.setblocking(False)
        self.links, self.totals = np.array([[sock.fileno()] * 2 + [0, 0, 0, 0]]), np.zeros(2, np.int64)

    def steps(self, sends=(), receives=(), packed=False):
        on_link = (tuple((0, region) for region in regions) for regions in (sends, receives))
        return exchange_steps(self.links, self.totals, *on_link, packed)


@pytest.fixture
def pair():
    near, far = socket.socketpair()
    with near, far:
        yield End(near), far


def run(steps, source, result, on_wait=lambda: None):
    def report(outcome, culprit, detail):
        if outcome == _Outcome.LINK_WAITING:
            on_wait()
        elif outcome != _Outcome.MOVED:
            raise Stopped(_Outcome(outcome).name, detail)

    return run_steps(tuple(steps), source, result, bytearray(), TAG, 0, report)


def receive(end, on_wait=lambda: None, room=0):
    result = bytearray(room or len(PAYLOAD))
    run(end.steps(receives=[(RESULT, 0, len(result))], packed=bool(room)), b"", result, on_wait)
    return result


@pytest.mark.parametrize("room", [0, 100])
@pytest.mark.parametrize("cut", [1, 31, 32, 33, len(FRAME) - 1])
def test_a_frame_arrives_in_pieces_and_the_next_stays_on_the_link(pair, cut, room):
    end, far = pair
    far.sendall(FRAME[:cut])
    assert receive(end, lambda: far.sendall(FRAME[cut:] + FRAME), room).rstrip(b"\0") == PAYLOAD
    assert end.totals.tolist() == [len(FRAME), 0]
    assert receive(end) == PAYLOAD


@pytest.mark.parametrize("cut", range(len(FRAME)))
def test_a_hangup_at_any_byte_is_a_fault(pair, cut):
    end, far = pair
    far.sendall(FRAME[:cut])
    far.close()
    with pytest.raises(Stopped) as caught:
        receive(end)
    assert caught.value.args == ("LINK_CLOSED", cut)


@pytest.mark.parametrize("room", [0, 100])
@pytest.mark.parametrize("at", range(len(FRAME)))
def test_damage_to_any_byte_is_a_fault(pair, at, room):
    end, far = pair
    far.sendall(FRAME[:at] + bytes([FRAME[at] ^ 4]) + FRAME[at + 1 :])
    with pytest.raises(Stopped, match="LINK_CORRUPT"):
        receive(end, room=room)


@pytest.mark.parametrize(
    ("tag", "payload", "room"), [(TAG + 2, PAYLOAD, 0), (TAG, PAYLOAD[1:], 0), (TAG, PAYLOAD, 11)]
)
def test_a_frame_of_another_collective_is_a_mismatch(pair, tag, payload, room):
    end, far = pair
    far.sendall(frames.encode(frames.CHUNK, 0, tag, payload))
    with pytest.raises(Stopped, match="LINK_MISMATCH"):
        receive(end, room=room)


@pytest.mark.parametrize("kind", ["socket", "pipe"])
def test_writing_to_a_closed_link_is_a_fault_and_raises_no_signal(pair, kind):
    (end, far), signals = pair, []
    read_fd, write_fd = os.pipe()
    if kind == "pipe":
        end.links[0, 1] = write_fd
    far.close()
    os.close(read_fd)
    handler = signal.signal(signal.SIGPIPE, lambda number, _: signals.append(number))
    try:
        with pytest.raises(Stopped) as caught:
            run(end.steps(sends=[(SOURCE, 0, 1)]), b"x", bytearray())
    finally:
        signal.signal(signal.SIGPIPE, handler)
        os.close(write_fd)
    assert (caught.value.args, signals) == (("LINK_BROKEN", errno.EPIPE), [])


def test_exchanges_that_overfill_a_link_both_ways_finish_in_order(pair):
    size, count = 1 << 20, 3

    def swap(end, seed):
        source, result = np.random.default_rng(seed).bytes(size * count), bytearray(size * count)
        edges = [(index * size, (index + 1) * size) for index in range(count)]
        starts, waits = zip(*(end.steps([(SOURCE, *each)], [(RESULT, *each)]) for each in edges), strict=True)
        run(starts + waits, source, result)
        return source, result

    with ThreadPoolExecutor(2) as pool:
        near, far = pool.map(swap, [pair[0], End(pair[1])], [1, 2])
    assert near == far[::-1]


def test_a_call_that_was_given_up_never_touches_its_buffer_again(pair):
    def give_up():
        raise Stopped

    (end, far), first, second = pair, bytearray(len(PAYLOAD)), bytearray(len(PAYLOAD))
    start, wait = end.steps(receives=[(RESULT, 0, len(PAYLOAD))])
    with pytest.raises(Stopped):
        run([start, wait], b"", first, give_up)
    far.sendall(FRAME)
    run([wait], b"", first)
    run([start, wait], b"", second)
    assert (first, second) == (bytes(len(PAYLOAD)), PAYLOAD)


@pytest.mark.parametrize("kind", ["socket", "pipe", "tcp"])
def test_a_call_that_was_given_up_never_reads_its_source_again(pair, kind):
    def give_up():
        raise Stopped

    end, source = pair[0], bytearray(b"a" * (32 << 20))
    near, far = {"socket": socket_pair, "pipe": pipe_pair, "tcp": tcp_pair}[kind]()
    with contextlib.closing(near), contextlib.closing(far):
        end.links[0, :2] = near.read_fd, near.write_fd
        frame = bytes(frames.encode(frames.CHUNK, 0, TAG, source))
        start, wait = end.steps(sends=[(SOURCE, 0, len(source))])
        with pytest.raises(Stopped):
            run([start, wait], source, bytearray(), give_up)
        source[:] = b"b" * len(source)
        sent_bytes, arrived = int(end.totals[1]), bytearray()
        while len(arrived) < sent_bytes:
            arrived += far.read() or b""
        run([wait], source, bytearray(), give_up)  # The link has room now.
        assert far.read() is None
    assert 0 < len(arrived) == sent_bytes < len(frame)
    assert frame.startswith(arrived)


def test_steps_refuse_memory_that_is_not_theirs(pair):
    end, _ = pair
    with pytest.raises(ValueError, match="out of range"):
        run(end.steps(receives=[(RESULT, 0, 13)]), b"", bytearray(12))
    with pytest.raises(ValueError, match="read-only"):
        end.steps(receives=[(SOURCE, 0, 1)])
    with pytest.raises(ValueError, match="no link"):
        exchange_steps(end.links, end.totals, ((1, (SOURCE, 0, 1)),), (), False)


@pytest.mark.parametrize("packed", [False, True])
@pytest.mark.parametrize("peeked", [0, 1], ids=["from the start", "after a peek"])
def test_frames_that_tls_has_taken_from_the_socket_need_no_wait(packed, peeked):
    payloads = [os.urandom(size_bytes) for size_bytes in (7, 0, 5, 16_352, 16_384, 20_000, 3, 1)]
    with tls_pair(socket_pair) as (near, far):
        for payload in payloads:
            frame = bytes(frames.encode(frames.CHUNK, 0, TAG, payload))
            assert near.write([frame]) == len(frame)
        row, is_readable = np.array([[far.read_fd, far.write_fd, 0, 0, id(far.tls), 0]]), []
        for index, payload in enumerate(payloads):
            far.tls.takes_input, result = index >= peeked, bytearray(len(payload))
            steps = exchange_steps(row, np.zeros(2, np.int64), (), ((0, (RESULT, 0, len(result))),), packed)
            run(steps, b"", result, lambda: pytest.fail("it waited"))
            assert result == payload
            is_readable.append(far.rest(0))
        assert not is_readable[-2]
