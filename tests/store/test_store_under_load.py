"""Load and slowness within the store's limits cost time, and nothing else."""

import contextlib
import os
import resource
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._os.linux import prlimit
from oarlock._store import client, connection, dial_window, protocol
from tests.support import proxy
from tests.support.processes import until
from tests.support.store import StoreProcess


@pytest.fixture
def dials(monkeypatch):
    made, dial = [], connection.dial
    monkeypatch.setattr(connection, "dial", lambda *how: made.append(how) or dial(*how))
    return made


@pytest.mark.parametrize("direction", ["get", "set"])
def test_transfers_past_the_budget_take_turns_and_none_is_cut_off(direction, dials, monkeypatch):
    monkeypatch.setattr(connection, "_OVERDUE_S", 60)
    value, together = os.urandom(8 << 20), threading.Barrier(16)

    def transfer(store):
        together.wait(60)
        return store.get("k") == value if direction == "get" else store.set("k", value) is None

    with StoreProcess(buffered_bytes=17 << 20) as server, ThreadPoolExecutor(16) as pool:
        stores = [server.client(timeout_s=60) for _ in range(16)]
        stores[0].set("k", value)
        dials.clear()
        assert all(pool.map(transfer, stores))
    assert len(dials) < 4  # A client that gets no processor time for seconds does lose its turn.


def test_threads_that_meet_again_and_again_keep_their_connections_until_they_stop(dials, monkeypatch):
    def meet(step):
        if store.add(f"count/{step}", 1) == 24:
            store.set(f"all/{step}", b"")
        store.wait([f"all/{step}"], 60)

    monkeypatch.setattr(client, "_IDLE_S", 600)
    with StoreProcess() as server, server.client(timeout_s=60) as store, ThreadPoolExecutor(24) as pool:
        dials.clear()
        for step in range(20):
            list(pool.map(meet, [step] * 24))
        assert len(dials) < 48
        monkeypatch.setattr(client, "_IDLE_S", 0)
        store.num_keys()
        assert len(store._idle) == 8


@pytest.mark.parametrize("quick_s", [0, 600], ids=["slow dials", "quick dials"])
def test_a_burst_of_threads_dials_in_turn_only_while_dials_are_slow(monkeypatch, quick_s):
    dial, under_way, counts = connection.dial, [], []

    def slow_dial(*how):
        under_way.append(None)
        counts.append(len(under_way))
        time.sleep(0.3 if quick_s else 0.05)
        under_way.pop()
        return dial(*how)

    def meet(_):
        if store.add("count", 1) == 40:
            store.set("go", b"")
        store.wait(["go"], 120)

    with StoreProcess() as server, server.client(timeout_s=60) as store, ThreadPoolExecutor(40) as pool:
        monkeypatch.setattr(connection, "dial", slow_dial)
        monkeypatch.setattr(dial_window, "_QUICK_S", quick_s)
        list(pool.map(meet, range(40)))
    assert len(counts) >= 39
    assert max(counts) > 2 if quick_s else sorted(counts)[len(counts) // 2] <= 4


def test_a_crowd_may_each_wait_for_the_most_keys():
    keys = [f"{index:01000}" for index in range(4096)]
    with StoreProcess() as server, server.client(timeout_s=60) as store, ThreadPoolExecutor(32) as pool:
        waits = [pool.submit(store.wait, keys, 120) for _ in range(32)]
        time.sleep(1.5)
        assert not any(each.done() for each in waits)
        store.multi_set(dict.fromkeys(keys, b""))
        assert [each.result() for each in waits] == [None] * 32


def test_the_store_holds_a_wait_for_less_than_its_client_will_bear(monkeypatch):
    holds_s = []
    with StoreProcess() as server:
        store = server.client(generation=server.generation, timeout_s=0.4)
        exchange = server.client()._exchange
        monkeypatch.setattr(store, "_exchange", lambda wait: holds_s.append(wait.hold_s) or exchange(wait))
        with pytest.raises(TimeoutError):
            store.wait(["never"], 2)
    assert max(holds_s) == 0.1


@pytest.mark.long
def test_a_write_lands_over_a_link_that_is_slow_and_steady():
    value = os.urandom(2 << 20)
    with StoreProcess() as server, proxy.Proxy(server.address) as link:
        store = server.client(link.address)
        link.piece_bytes = lambda: 10_000
        link.crawl(120, 250_000)
        store.set("k", value)
        assert server.client().get("k") == value


@pytest.mark.long
@pytest.mark.parametrize("way", ["in", "out"])
def test_a_slow_transfer_that_is_cut_near_its_end_finishes_on_the_next_connection(way):
    value, passed_bytes = os.urandom(1 << 20), Counter()

    def crawl_and_cut_once(piece, direction, number):
        passed_bytes[number] += len(piece) * (direction == way)
        time.sleep(len(piece) / 200_000)
        return None if number == 0 and passed_bytes[number] > 900_000 else piece

    with StoreProcess() as server, proxy.Proxy(server.address) as link:
        store, direct = server.client(link.address), server.client()
        link.piece_bytes, link.filter = lambda: 10_000, crawl_and_cut_once
        writer, reader = (store, direct) if way == "in" else (direct, store)
        writer.set("k", value)
        assert reader.get("k") == value and link.connections > 1


@pytest.mark.long
def test_a_slow_reader_keeps_its_room_while_others_wait_for_it():
    value = os.urandom(8 << 20)
    with (
        StoreProcess(buffered_bytes=9 << 20) as server,
        proxy.Proxy(server.address) as link,
        ThreadPoolExecutor() as pool,
    ):
        slow, other = server.client(link.address, timeout_s=60), server.client(timeout_s=60)
        other.set("k", value)
        pieces = []
        link.piece_bytes = lambda: pieces.append(None) or 5_000
        link.crawl(8)
        reading = pool.submit(slow.get, "k")
        until(lambda: len(pieces) > 10)
        assert other.get("k") == reading.result() == value
        assert link.connections == 1


@pytest.mark.long
def test_an_idle_connection_gives_way_and_its_client_goes_on():
    with StoreProcess(connections=2, absent_clients=1) as server:
        first, second = server.client(), server.client()
        assert (first.add("n", 1), second.add("n", 1)) == (1, 2)
        full = server.descriptors()
        time.sleep(protocol.IDLE_S + 0.1)
        with server.client() as third, server.client() as fourth:
            assert (third.add("n", 1), fourth.add("n", 1)) == (3, 4)
        until(lambda: server.descriptors() == full - 2)
        assert first.add("n", 1) == 5


def test_a_standalone_store_under_a_hard_descriptor_limit_names_it():
    command = ["sh", "-c", 'ulimit -n 64; exec "$0" -m oarlock store --listen 127.0.0.1:0', sys.executable]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(server.kill)
        first = stack.enter_context(oarlock.Store(address := server.stdout.readline().split()[-1]))
        with pytest.raises(oarlock.ResourceExhausted, match="RLIMIT_NOFILE"):
            for _ in range(64):
                stack.enter_context(oarlock.Store(address))
        assert first.add("n", 1) == 1


def test_a_store_whose_hard_limit_is_lowered_to_what_it_uses_names_the_limit():
    with StoreProcess() as server, server.client() as first:
        used = set(map(int, os.listdir(f"/proc/{server.process.pid}/fd")))
        prlimit(server.process.pid, resource.RLIMIT_NOFILE, (min(set(range(1000)) - used),) * 2)
        for _ in range(3):
            with pytest.raises(oarlock.ResourceExhausted, match="RLIMIT_NOFILE"):
                server.client()
        assert first.add("n", 1) == 1
