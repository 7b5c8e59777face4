"""Sessions that want one shard at the same time pass it among their hosts, so it leaves its source once."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given
from hypothesis import strategies as st
from safetensors.numpy import save_file

import oarlock
from oarlock._controller.transfer import push
from oarlock._controller.transfer.crowds import Member
from oarlock._controller.transfer.sender import Exchange
from tests.support.fleet import until
from tests.support.sessions import works
from tests.transfer.faults import lack_files
from tests.transfer.test_shards_kept import entries
from tests.transfer.test_sources import SHARD, SIZE_MIB, holds, total


@given(st.integers(1, 40), st.integers(1, 30), st.randoms())
def test_each_chunk_has_one_taker_and_reaches_every_member_that_has_not_failed(count, chunks, random):
    key, hosts = object(), [f"host{at}" for at in range(count)]
    members = {host: Member(key) for host in hosts}
    missing = {host: set(range(chunks)) for host in hosts}
    for host, member in members.items():
        assert member.fills(host, missing[host])
        member.line_up(host, chunks)
    takers = [
        [host for host in random.sample(hosts, count) if members[host].take(at)] for at in range(chunks)
    ]
    assert all(len(each) == 1 for each in takers)
    for host in random.sample(hosts, random.randrange(count)):
        members.pop(host).is_over = True
    for at in range(chunks):
        [taker] = [host for host, member in members.items() if member.take(at)]
        missing[taker].remove(at)
    for _ in members:
        for host, member in members.items():
            missing[host].intersection_update(*(missing[each] for each in member.neighbours(host, ())))
    assert not any(missing[host] for host in members)


@pytest.fixture
def together(monkeypatch):
    """Runs `put` on sessions, none of which sends before all have lined up."""

    def put_on(sessions, then=lambda: None):
        def spread_with_the_rest(own, firsts):
            if threading.current_thread() not in have_waited:
                have_waited.add(threading.current_thread())
                barrier.wait(60)
            spread(own, firsts)

        barrier, have_waited, spread = threading.Barrier(len(sessions), then), set(), push._Push._spread
        monkeypatch.setattr(push._Push, "_spread", spread_with_the_rest)
        with ThreadPoolExecutor(len(sessions)) as pool:
            return [pool.submit(lambda each: holds(each, each.put(SHARD, keep=True)), s) for s in sessions]

    return put_on


@contextlib.contextmanager
def on_hosts_of_their_own(count):
    with oarlock.local_fleet(count, 1) as fleet, contextlib.ExitStack() as stack:
        yield [stack.enter_context(oarlock.Session(1, hosts=fleet.hosts)) for _ in range(count)]


def test_a_shard_leaves_the_controller_once_for_all_sessions(sent, together):
    with on_hosts_of_their_own(6) as sessions:
        assert [each.result() for each in together(sessions)] == [True] * 6
    assert total(sent()) == SIZE_MIB


def test_a_session_that_comes_late_and_the_first_read_from_each_other(sent, monkeypatch, tmp_path):
    def start_slowly(exchange, request, pieces=None):
        if pieces and exchange._generation is first._generation:
            has_begun.set()
            assert late_is_done.wait(60)
        start(exchange, request, pieces)

    start, has_begun, late_is_done = Exchange.start, threading.Event(), threading.Event()
    monkeypatch.setattr(Exchange, "start", start_slowly)
    monkeypatch.setattr("oarlock._controller.transfer.courier.usable_cores", lambda: 2)
    with on_hosts_of_their_own(2) as (first, late), ThreadPoolExecutor(2) as pool:
        arrived = [0]
        save_file({"w": SHARD}, tmp_path / "model.safetensors")
        for each in first, late:
            each.call(lack_files).get()
        early = pool.submit(
            first.load_checkpoint, tmp_path, keep=True, progress=lambda n, _: arrived.append(n)
        )
        assert has_begun.wait(60)
        second = pool.submit(late.load_checkpoint, tmp_path, keep=True)
        try:
            until(lambda: max(arrived) >> 20 >= SIZE_MIB // 2, 30)
        finally:
            late_is_done.set()
        assert holds(first, early.result(), {"w": SHARD}) and holds(late, second.result(), {"w": SHARD})
    assert total(sent()) == SIZE_MIB


def test_a_session_that_dies_with_chunks_in_hand_costs_the_others_only_time(together, monkeypatch):
    def start_and_die(exchange, request, pieces=None):
        if pieces and victims.setdefault("first", exchange._generation) is exchange._generation:
            with contextlib.suppress(ProcessLookupError):
                os.kill(exchange._generation.members[0].pid, signal.SIGKILL)
        start(exchange, request, pieces)

    start, victims = Exchange.start, {}
    monkeypatch.setattr(Exchange, "start", start_and_die)
    with on_hosts_of_their_own(3) as sessions:
        for session, outcome in zip(sessions, together(sessions), strict=True):
            if session._generation is victims["first"]:
                assert isinstance(outcome.exception(), oarlock.SessionEnded)
            else:
                assert outcome.result()


@pytest.mark.parametrize("first_is_cancelled", [False, True])
def test_two_sessions_on_one_host_fill_one_copy(sent, monkeypatch, first_is_cancelled):
    def spread_once_both_are_there(own, firsts):
        assert not firsts or is_waiting.wait(60)
        if firsts and first_is_cancelled and not cancelled:
            cancelled.append(own)
            raise InterruptedError
        spread(own, firsts)

    spread, wait, is_waiting, cancelled = push._Push._spread, push._Push._await_fillers, threading.Event(), []
    monkeypatch.setattr(push, "_FILLER_PATIENCE_S", 60)
    monkeypatch.setattr(push._Push, "_spread", spread_once_both_are_there)
    monkeypatch.setattr(push._Push, "_await_fillers", lambda *given: is_waiting.set() or wait(*given))
    with (
        oarlock.local_fleet(1, 2) as fleet,
        oarlock.Session(1, hosts=fleet.hosts) as a,
        oarlock.Session(1, hosts=fleet.hosts) as b,
        ThreadPoolExecutor(2) as pool,
    ):
        puts = {each: pool.submit(each.put, SHARD, keep=True) for each in (a, b)}
        right = [holds(each, put.result()) for each, put in puts.items() if not put.exception()]
        assert right == [True] * (2 - first_is_cancelled)
        assert total(sent()) == SIZE_MIB and len(entries(fleet.pids[0])) == 1
        works(a), works(b)
