"""No transfer stands still for want of a receipt, or crawls where a quicker way is open."""

import asyncio
import heapq
import threading
import time

import pytest

import oarlock
from oarlock._controller.transfer import connection_budget, push
from oarlock._host.reply_window import ReplyWindow
from oarlock._protocol.commands import TURN_BYTES
from tests.support import sessions as rig
from tests.support.proxy import Proxy
from tests.support.work import digest, pattern


def test_a_fetch_beside_queued_steps_arrives_though_its_receipts_are_held_up(tmp_path):
    def lose_receipts(piece, direction, _):
        if direction == "out":
            passed.append(len(piece))
        elif sum(passed) > 1 << 20:
            is_over.wait()
        return piece

    with (
        rig.fleet_of(1) as [host],
        Proxy(host) as proxy,
        oarlock.Session(1, hosts=[proxy.address]) as session,
    ):
        steps, large, passed = session.stream(), session.call(pattern, 16 << 20), []
        for _ in range(600):
            steps.send(lambda: (tmp_path / "fetched").exists() or time.sleep(0.1))
        time.sleep(0.5)
        is_over, proxy.filter = threading.Event(), lose_receipts
        try:
            assert digest(large.fetch().result(30)) == digest(pattern(16 << 20))
        finally:
            is_over.set()
            (tmp_path / "fetched").touch()


def simulate_fetch(round_trip_s, bytes_per_s, size_bytes):
    """Returns how long it takes, and the most that was ever queued on the link."""
    window, now, free_at, sent_bytes, most_bytes, receipts = ReplyWindow(10), 0.0, 0.0, 0, 0, []
    while sent_bytes < size_bytes:
        if window.room_for(0, now):
            window.note_replies(0, TURN_BYTES, now)
            sent_bytes, free_at = sent_bytes + TURN_BYTES, max(free_at, now) + TURN_BYTES / bytes_per_s
            most_bytes = max(most_bytes, (free_at - now) * bytes_per_s)
            heapq.heappush(receipts, (free_at + round_trip_s, sent_bytes))
        else:
            now, read_bytes = heapq.heappop(receipts)
            window.take_receipt(read_bytes, now)
    return free_at, most_bytes


def test_the_window_fills_a_long_tunnel_and_keeps_a_short_links_queue_short():
    assert simulate_fetch(0.03, 100e6, 200e6)[0] < 2.2
    assert simulate_fetch(0.0001, 100e6, 200e6)[1] < 1 << 20
    assert simulate_fetch(0.0001, 4e6, 200e6)[1] < 1 << 20


@pytest.mark.parametrize("slow_hosts", [1, 2])
def test_the_controller_takes_over_from_hosts_that_pass_a_put_on_slowly(slow_hosts, monkeypatch):
    def crawl(piece, direction, _):
        if direction == "out":
            passed.append(len(piece))
            time.sleep(len(piece) / 1e6)
        return piece

    time_sending, passed, weights = push._Push._time_sending, [], pattern(96 << 20)
    monkeypatch.setattr(push, "_FIRST_REVIEW_S", 0.5)
    monkeypatch.setattr(push._Push, "_time_sending", lambda *args: time_sending(*args) and 1e9)
    with (
        rig.fleet_of(1, 1) as hosts,
        Proxy(hosts[0]) as first,
        Proxy(hosts[1]) as second,
        oarlock.Session(2, hosts=[first.address, second.address]) as session,
    ):
        for proxy in (first, second)[:slow_hosts]:
            proxy.filter = crawl
        assert session.call(digest, session.put(weights)).gather() == [digest(weights)] * 2
    assert sum(passed) < slow_hosts * weights.nbytes / 4


def test_a_push_can_be_cancelled_while_it_waits_for_others(local, monkeypatch):
    async def main():
        pushing = asyncio.ensure_future(local.aio.put(pattern(8 << 20)))
        assert await asyncio.to_thread(is_waiting.wait, 60)
        pushing.cancel()
        await asyncio.wait([pushing], timeout=15)
        monkeypatch.undo()
        assert pushing.cancelled()

    is_waiting = threading.Event()
    monkeypatch.setattr(connection_budget.ConnectionPool, "_grant", lambda *_: is_waiting.set())
    asyncio.run(main())
    rig.works(local)
