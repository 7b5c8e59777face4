"""A span arrives whole with its true checksum, or its receiver raises, however the lane cuts it up."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from oarlock.errors import ChannelError, TruncatedFrame
from oarlock.wire.frames import checksum
from oarlock.wire.spans import narrow, receive_span, send_span
from oarlock.wire.streams import deadline, pipe_pair, socket_pair, tcp_pair

MIB = 1 << 20


def patient():
    watch = deadline(30, "the span")
    return lambda moved: watch()


@pytest.fixture(params=[pipe_pair, socket_pair, tcp_pair, "lent"])
def lane(request):
    """Both ends, and the lender if there is one."""
    lent = request.param == "lent"
    ends = (socket_pair if lent else request.param)()
    for end in ends:
        narrow(end)
    yield *ends, os.getpid() * lent
    for end in ends:
        end.close()


def test_both_ends_give_the_checksum_of_exactly_the_span(lane):
    near, far, lender = lane
    spans = [
        np.random.default_rng(size).integers(0, 256, size, np.uint8) for size in (1, MIB, 3 * MIB + 7, 5)
    ]
    with ThreadPoolExecutor(1) as pool:
        sent = pool.map(lambda span: send_span(near, span.data, patient(), lender), spans)
        for span in spans:
            into = np.zeros(len(span) + 1, np.uint8)
            assert receive_span(far, into.data[:-1], patient(), lender, span.ctypes.data) == checksum(span)
            assert (into[:-1] == span).all() and not into[-1]
        assert list(sent) == list(map(checksum, spans))


def test_a_hangup_inside_a_span_is_an_error_at_either_end(lane):
    near, far, lender = lane
    span = np.ones(2 * MIB, np.uint8)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: (send_span(near, span.data[:MIB], patient(), lender), near.close()))
        with pytest.raises(TruncatedFrame, match=f"{MIB} bytes into"):
            receive_span(far, np.empty_like(span).data, patient(), lender, span.ctypes.data)
    with pytest.raises(ChannelError):
        send_span(far, span.data, patient(), lender)


def test_a_silent_lane_can_be_given_up(lane):
    near, far, lender = lane

    def give_up(moved):
        if not moved:
            raise TimeoutError

    with pytest.raises(TimeoutError):
        receive_span(far, memoryview(bytearray(9)), give_up, lender)
    with pytest.raises(TimeoutError):
        send_span(near, memoryview(bytes(8 * MIB)), give_up, lender)
