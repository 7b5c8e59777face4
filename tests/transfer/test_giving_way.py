"""Bulk traffic lets steps pass, and is never starved by them. These count bytes, and time nothing real."""

import contextlib
import os
import threading
import time
from types import SimpleNamespace

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._controller.transfer import routes, serving_detector
from oarlock._controller.transfer.sender import Exchange
from oarlock._health import bulk_work
from oarlock._health.status_table import ENTERED_IN, MOVED_NS, STREAMS, StatusTable
from oarlock._io.frames import FrameDecoder
from oarlock._queues.memory import QueueMemory, create_queue_file
from oarlock._queues.replies import RingReplies
from tests.support.processes import until
from tests.support.proxy import Proxy
from tests.support.work import digest, pattern


def test_a_reply_waits_behind_little_of_another_streams_large_value():
    passed, size_bytes, is_slow = [], 8 << 20, True

    def crawl(piece, direction, _):
        if direction == "out":
            time.sleep(is_slow * len(piece) / 4e6)
            passed.append(len(piece))
        return piece

    with (
        oarlock.local_fleet(1, 4) as fleet,
        Proxy(fleet.hosts[0]) as proxy,
        oarlock.Session(4, hosts=[proxy.address]) as session,
    ):
        large = session.stream().call(pattern, size_bytes)
        session.sync()
        assert session.call(int).get() == 0
        proxy.filter = crawl
        futures = [large.fetch(rank) for rank in range(4)]
        until(lambda: sum(passed) > 1 << 19)
        before = sum(passed)
        assert session.call(int).get() == 0
        waited_bytes, is_slow = sum(passed) - before, False
        assert [digest(future.result(60)) for future in futures] == [digest(pattern(size_bytes))] * 4
    assert waited_bytes < 4 << 20


def test_large_values_and_steps_all_get_through_together(session):
    stream, stop, steps, array = session.stream(), threading.Event(), [], pattern(9 << 20)

    def step():
        return sum(oarlock.allreduce(np.ones(1)).item() for _ in range(8))

    def serve():
        while not stop.is_set():
            steps.append(session.call(step).get(timeout_s=60))

    (server := threading.Thread(target=serve)).start()
    try:
        until(lambda: steps)
        for ref in stream.scatter([array] * 4), stream.call(np.copy, array):
            assert [*map(digest, ref.gather(timeout_s=60))] == [digest(array)] * 4
        assert server.is_alive()
    finally:
        stop.set()
        server.join()
    assert set(steps) == {32}


def test_replies_that_are_cut_short_starve_no_worker_and_precede_their_acknowledgement():
    memory, done, heard = QueueMemory(fd := create_queue_file(2), 2), [0, 0], [0, 0]
    os.close(fd)
    writers = [memory.reply_ring(rank).ring for rank in range(2)]
    replies = RingReplies(memory)
    for _ in range(100):
        for rank, writer in enumerate(writers):
            done[rank] += 1
            assert writer.write_frame(1, rank, done[rank], b"")
        views, acknowledged = replies.peek(done.copy(), 1)
        [(_, rank, number, _)] = FrameDecoder().feed(b"".join(views))
        replies.release()
        heard[rank] += 1
        assert number == heard[rank]
        assert max(acknowledged) <= min(heard)
    assert min(acknowledged) >= 25


@pytest.fixture
def worker(monkeypatch):
    """Its clock moves only in `work` and in sleeps. A stream makes collectives until `step_ends_s`."""
    fd = os.memfd_create("table")
    table = StatusTable(fd, SimpleNamespace(count=1, first=0, ranks=[0]), 1)
    os.close(fd)
    table.row(0, 0).words[STREAMS], words, bulk = 3, table.row(0, 1).words, bulk_work.BulkWork(table, 0)
    words[ENTERED_IN] = 1

    def pass_time(seconds):
        worker.now_s += seconds
        words[0] = worker.now_s >= worker.step_ends_s
        words[MOVED_NS] = int(min(worker.now_s, worker.stalls_at_s) * 1e9)

    def work(seconds):
        with bulk.piece():
            pass_time(seconds)

    worker = SimpleNamespace(now_s=0.0, step_ends_s=1e6, stalls_at_s=1e6, work=work)
    monkeypatch.setattr(bulk_work, "now_s", lambda: worker.now_s)
    monkeypatch.setattr(bulk_work, "time", SimpleNamespace(sleep=pass_time))
    return worker


@pytest.mark.parametrize(("event", "resumes_s"), [("step_ends_s", 0.05), ("stalls_at_s", 0.08)])
def test_a_transfer_waits_until_a_step_ends_or_stalls(worker, event, resumes_s):
    setattr(worker, event, 0.05)
    worker.work(0.002)
    assert worker.now_s == pytest.approx(resumes_s, abs=0.0011)
    before_s = worker.now_s
    worker.work(0.002)
    assert worker.now_s == before_s + 0.002


def test_a_transfer_has_an_eighth_of_the_time_beside_endless_steps(worker):
    for _ in range(1000):
        worker.work(0.002)
    assert worker.now_s == pytest.approx(16, abs=0.16)
    before_s = worker.now_s
    worker.work(5)
    assert worker.now_s < before_s + 5.16


@pytest.mark.parametrize("beside_steps", [False, True])
def test_a_push_between_hosts_gives_way_only_beside_another_stream(monkeypatch, beside_steps):
    start, array, seen = Exchange.start, pattern(63 << 20), []

    def noting(exchange, request, pieces=None):
        seen.append((threading.get_ident(), len(request.chunks), request.gives_way))
        start(exchange, request, pieces)

    monkeypatch.setattr(routes, "is_far", lambda _: True)
    monkeypatch.setattr(serving_detector.Serving, "tick", lambda _: None)
    monkeypatch.setattr(Exchange, "start", noting)
    with oarlock.Session(1) as session:
        stream = session.stream() if beside_steps else session
        for _ in range(3):
            stream.send(int)
        assert session.call(digest, session.put(array)).get() == digest(array)
    threads, chunks, gives_way = map(set, zip(*seen, strict=True))
    assert (chunks, gives_way) == ({1 if beside_steps else 2}, {beside_steps})
    assert len(threads) <= (2 if beside_steps else 16)


def test_a_steps_own_argument_and_result_do_not_wait_for_other_streams(monkeypatch):
    def count_pieces():
        bulk, pieces = current().health.worker.bulk, []
        bulk.piece = lambda: pieces.append(None) or contextlib.nullcontext()
        return pieces

    def gives_way(transfer, *args):
        stream.call(list.clear, pieces).gather()
        transfer(*args)
        return any(stream.call(bool, pieces).gather())

    def echo(size_bytes):
        assert digest(stream.call(np.copy, array := pattern(size_bytes)).get()) == digest(array)

    monkeypatch.setattr(serving_detector.Serving, "beside", lambda *_: True)
    with oarlock.Session(2) as session:
        pieces = (stream := session.stream()).call(count_pieces)
        session.call(oarlock.barrier).get()
        assert gives_way(stream.call, len, pattern(9 << 20))
        assert gives_way(stream.call(pattern, 9 << 20).get)
        stream.call(oarlock.barrier).gather()
        assert not gives_way(echo, 9 << 20)
        stream.call(oarlock.barrier).gather()
        assert gives_way(stream.put, pattern(9 << 20))
        stream.call(oarlock.barrier).gather()
        assert gives_way(stream.call(np.zeros, 65 << 20, "u1").get)
        for _ in range(32):
            stream.send(int)
        assert gives_way(echo, 9 << 20)
