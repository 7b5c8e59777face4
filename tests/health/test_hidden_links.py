"""Nothing else that two workers do hides a silent link between them, or gets a live one blamed."""

import ctypes
import time

import numpy as np
import pytest

import oarlock
from tests.health.test_other_threads import start
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.proxy import proxied_session

pytestmark = pytest.mark.long
HOLD_S = 1.6


def hog(seconds, hold_s=HOLD_S):
    with oarlock.busy(600):
        for _ in range(int(seconds / hold_s)):
            ctypes.PyDLL(None).usleep(int(hold_s * 1e6))
            time.sleep(0.3)


def message(size_bytes):
    return oarlock.recv(0).size if oarlock.rank() else oarlock.send(np.ones(size_bytes, np.uint8), 2)


def a_sum(size_bytes):
    return oarlock.group([0, 2]).allreduce(np.ones(size_bytes, np.uint8)).size


def test_a_readers_commands_hide_no_silent_link_of_its_thread():
    with proxied_session() as (session, proxy), pytest.raises(oarlock.LinkFailed):
        session.on([0, 2]).call(message, 1).gather()
        session.on(2).call(lambda: start(oarlock.recv, 0) and None).get()
        struck = proxy.strike("silence", "in", rig.MB)
        session.on(0).send(message, 32 * rig.MB)
        while not struck or time.monotonic() < struck[0] + rig.PROMISE_S:
            session.on(2).call(time.sleep, 0.05).get()


def expect_a_link_error_in_time(
    exchange, size_bytes, holder, is_silent_first=False, hold_s=HOLD_S, limit_s=rig.PROMISE_S
):
    with proxied_session() as (session, proxy), pytest.raises(oarlock.LinkFailed):
        (other := session.stream()).call(oarlock.barrier).get()
        session.on([0, 2]).call(exchange, 1).gather()
        struck = proxy.strike("silence", "in", size_bytes // 4)
        ref = session.on([0, 2]).call(exchange, size_bytes)
        until(lambda: struck or not is_silent_first)
        other.on(holder).send(lambda: (time.sleep(0.5), hog(60, hold_s)))
        while not struck or time.monotonic() < struck[0] + limit_s:
            session.ending and ref.gather()
            time.sleep(0.05)


@pytest.mark.parametrize("holder", [0, 2], ids=["the writer", "the reader"])
@pytest.mark.parametrize("size_bytes", [20_000, 32 * rig.MB])
@pytest.mark.parametrize("exchange", [message, a_sum])
@pytest.mark.parametrize("hold_s", [1.2, HOLD_S])
def test_a_gil_that_is_taken_again_and_again_hides_no_silent_link(exchange, size_bytes, holder, hold_s):
    expect_a_link_error_in_time(exchange, size_bytes, holder, is_silent_first=holder == 2, hold_s=hold_s)


@pytest.mark.parametrize("size_bytes", [20_000, 32 * rig.MB])
@pytest.mark.parametrize("exchange", [message, a_sum])
def test_a_readers_holds_that_race_with_a_silence_do_not_hide_it(exchange, size_bytes):
    """The error comes long before the holds end. test_open_detection.py has the 10 s."""
    expect_a_link_error_in_time(exchange, size_bytes, holder=2, limit_s=2 * rig.PROMISE_S)


@pytest.mark.parametrize("holder", [0, 2], ids=["the writer", "the reader"])
@pytest.mark.parametrize("exchange", [message, a_sum])
def test_a_long_hold_in_the_middle_of_a_transfer_gets_no_link_blamed(exchange, holder):
    with proxied_session() as (session, proxy):
        (other := session.stream()).call(oarlock.barrier).get()
        session.on([0, 2]).call(exchange, 1).gather()
        proxy.crawl(3)
        ref = session.on([0, 2]).call(exchange, 64 * rig.MB)
        other.on(holder).send(lambda: (time.sleep(1), hog(11, 11)))
        assert ref.get(2) == 64 * rig.MB
