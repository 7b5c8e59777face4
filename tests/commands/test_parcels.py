"""A busy controller leaves small batches to a thread. Each link still gets every byte once, and in order."""

import asyncio
import contextlib
import itertools
import os
import random
import select
import threading
import time
from types import SimpleNamespace

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import parcels
from oarlock._io.channel import Channel
from oarlock._io.frames import encode
from oarlock._native import BatchWriter, Numbering, Timeline, are_writes_left, open_timer, set_timer
from tests.io.test_link_ends import Commands, read_all, with_and_without_tls
from tests.io.test_tls_streams import pair
from tests.support import sessions as rig
from tests.support.processes import until


def unfinished(count):
    """Keeps so many commands under way, for as long as the result lives."""
    numbering = Numbering()
    numbering.timeline = Timeline()
    for _ in range(count):
        numbering.post(len, 1, 0, b"", SimpleNamespace(mask=b""), 1 << 30)
    return numbering


@contextlib.contextmanager
def new_writer():
    writer = BatchWriter()
    writer.timer = open_timer()
    try:
        yield writer
    finally:
        writer.take_back()
        os.close(writer.timer)


def seem_busy():
    """Returns once the next few small batches would be left to the thread, if they came at once."""
    overdue_s = time.monotonic() + 60
    with new_writer() as writer:
        while time.monotonic() < overdue_s:
            for _ in range(200):
                writer.write({0: [b""]}, ())
            if are_writes_left():
                return
            parcels.start_if_wanted()
    raise TimeoutError


@pytest.fixture
def busy(monkeypatch):
    monkeypatch.setattr(parcels, "usable_cores", lambda: 2)
    _others = unfinished(100)
    yield
    parcels.stop()


@with_and_without_tls
def test_links_that_fill_up_get_all_in_order_whoever_writes(busy, tls):
    chance, numbers, sent, left, stuck = random.Random(1), itertools.count(), [], 0, 0
    with pair(joined=tls) as (near, far), pair(joined=tls) as (other, other_far), new_writer() as writer:
        channels, ends = [Channel(near), Channel(other)], [Commands(64 << 20), Commands(64 << 20)]
        outlets = tuple((each.stream.write_fd, each.stream.tls, each.unsent) for each in channels)

        def post(size):
            sent.append(frame := (1, 0, next(numbers), chance.randbytes(size)))
            pending = {0: [encode(*frame)]}
            seem_busy()
            writer.write(pending, outlets)
            return are_writes_left()

        def catch_up():
            for channel, end, link in zip(channels, ends, (far, other_far), strict=True):
                while end.reader.received_bytes < writer.posted_bytes:
                    writer.write({}, outlets), channel.flush(), link.rest(0.001), read_all(end, link)
                assert end.frames == sent

        while left < 100 or stuck < 2:
            for _ in range(40):
                left += post(chance.choice([0, 9, 700, 30_000, 40_000]))
                if chance.random() < 0.1:
                    writer.take_back()
                elif chance.random() < 0.1:
                    parcels.stop()
            catch_up()
            set_timer(writer.timer, 0)
            while not any(each.unsent for each in channels):  # Only one link is read.
                post(30_000)
                while ends[0].reader.received_bytes < writer.posted_bytes:
                    if select.select([writer.timer], [], [], 0.001)[0] and writer.is_stuck:
                        writer.write({}, outlets)
                    channels[0].flush(), read_all(ends[0], far)
            stuck += bool(select.select([writer.timer], [], [], 0)[0])
            catch_up()


def test_a_caller_that_waits_for_each_answer_writes_by_itself():
    source = """
import threading, oarlock
with oarlock.Session(1, transport="tcp") as session:
    for number in range(3000):
        with session.step():
            refs = [session.call(abs, -number) for _ in range(4)]
        assert refs[-1].get() == number
    print(oarlock._native.has_wanted_deliveries(10**12))
"""
    assert rig.run(source).strip() == "False"


def test_requests_get_their_own_answers_and_a_close_leaves_no_thread(busy):
    async def client(session, seed):
        chance = random.Random(seed)
        for _ in range(20):
            values = np.full(chance.choice([1, 1, 1000, 100_000]), chance.getrandbits(20))
            async with session.step():
                ref = await session.aio.call(np.copy, values)
            seem_busy()
            assert np.array_equal(await ref.aio.get(), values)

    async def clients(sessions):
        await asyncio.gather(*(client(each, seed) for seed, each in enumerate(sessions * 4)))

    with oarlock.Session(1, transport="tcp") as first:
        with oarlock.Session(2, transport="tcp") as second:
            asyncio.run(clients([first, second]))
        asyncio.run(clients([first]))
    assert "oarlock-parcels" not in [each.name for each in threading.enumerate()]


def test_the_thread_wakes_for_a_batch_that_comes_after_a_rest(busy):
    with pair(joined=False) as (near, far), new_writer() as writer:
        end, outlets = Commands(), ((near.write_fd, None, bytearray()),)
        for number in range(20):
            seem_busy()
            time.sleep(0.001)
            writer.write({0: [encode(1, 0, number, b"")]}, outlets)
            until(lambda count=number + 1: (read_all(end, far), len(end.frames))[1] == count)
