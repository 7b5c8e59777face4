"""An acknowledged write lasts, and an error never calls undone a write that was done."""

import contextlib
import copy
import multiprocessing
import pickle
import signal
import threading
import time

import pytest

import oarlock
from oarlock._io import byte_stream
from oarlock._store import connection
from oarlock.errors import Refused, ResourceExhausted
from tests.support.store import SECRET, Proxy, StoreProcess, cut


@pytest.fixture
def server():
    with StoreProcess() as server:
        yield server


@pytest.fixture
def proxy(server):
    with Proxy(server.address) as proxy:
        yield proxy


@pytest.mark.parametrize("duplicate", [pickle.dumps, copy.copy, copy.deepcopy])
def test_a_client_refuses_to_be_copied(server, duplicate):
    with pytest.raises(TypeError, match=r"Store\(address\)"):
        duplicate(server.client())


def test_a_command_that_captures_a_client_is_refused_and_the_remedy_counts_every_add(server, local):
    store, address, secret = server.client(), server.address, SECRET
    with pytest.raises(TypeError, match="cannot be pickled"):
        local.call(lambda: store.add("n", 1))
    totals = local.call(lambda: oarlock.Store(address, secret=secret).add("n", 1)).gather()
    assert (sorted(totals), store.add("n", 1)) == ([1, 2, 3, 4], 5)


@pytest.mark.parametrize("next_call", ["set", "check"])
def test_an_interrupted_write_cannot_land_after_a_call_on_another_connection(server, proxy, next_call):
    held, may_interrupt, interrupted = [], threading.Event(), threading.Event()
    others_wait = threading.Barrier(13)
    main = threading.current_thread()

    def watch():
        if threading.current_thread() is main and may_interrupt.is_set() and not interrupted.is_set():
            interrupted.set()
            raise KeyboardInterrupt

    def hold(piece, source, sink):
        held.extend((piece, sink))
        others = [threading.Thread(target=use_a_connection) for _ in range(12)]
        [each.start() for each in others]
        others_wait.wait(30)
        server.client().set("go", b"")
        [each.join() for each in others]
        may_interrupt.set()
        return "stop"

    def use_a_connection():
        threading.Timer(0.3, others_wait.wait, [30]).start()
        store.wait(["go"], 30)

    store = server.client(proxy.address, watch=watch, timeout_s=60)
    proxy.on_request = hold
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(connection, "_OVERDUE_S", 60)
        store.set("k", b"old")
    if next_call == "set":
        store.set("k", b"new")
    else:
        assert not store.check(["k"])
    with contextlib.suppress(OSError):
        held[1].sendall(held[0])
    time.sleep(0.3)
    assert store.compare_set("k", b"other", b"")[1] == (b"new" if next_call == "set" else None)


@pytest.mark.parametrize("error", [ResourceExhausted, Refused])
def test_a_write_in_doubt_outlasts_a_refused_connection(server, proxy, monkeypatch, error):
    store, dial, refusals = server.client(proxy.address), connection.dial, [error("no room")] * 4

    def refuse_at_first(*how):
        if refusals:
            raise refusals.pop()
        return dial(*how)

    monkeypatch.setattr(connection, "dial", refuse_at_first)
    proxy.on_reply = cut
    assert (store.add("n", 1), store.get("n"), refusals) == (1, b"1", [])


def test_a_long_reply_that_is_lost_is_never_refused(server, proxy):
    value, store = bytes(8 << 20), server.client(proxy.address, timeout_s=60)
    store.set("k", value)
    others = [server.client() for _ in range(9)]

    def crowd_out(piece, source, sink):
        assert [other.compare_set("k", None, b"")[0] for other in others] == [False] * 9
        cut(piece, source, sink)

    proxy.on_reply = crowd_out
    assert store.compare_set("k", None, b"") == (False, value)


def away_from_the_store(server, meanwhile):
    """Waits for a key, and calls `meanwhile` when its connection has gone, some requests into the wait."""
    with Proxy(server.address) as proxy:
        requests = []

        def count(piece, source, sink):
            requests.append(piece)
            if len(requests) < 3:
                proxy.on_request = count
                return sink.sendall(piece)
            meanwhile(server.client())
            return cut(piece, source, sink)

        store = server.client(proxy.address, timeout_s=60)
        proxy.on_request = count
        store.wait(["go"], 5)


def test_a_wait_sees_a_key_that_came_and_went_while_it_was_away(server):
    away_from_the_store(server, lambda other: (other.set("go", b""), other.delete("go")))
    with pytest.raises(TimeoutError):
        server.client().wait(["go"], 0.2)


def test_a_wait_whose_first_request_was_lost_never_says_that_its_key_did_not_come(server):
    def lose(*delivery):
        other.multi_set({"gone": b"", "kept": b""})
        other.delete("gone")
        cut(*delivery)

    with Proxy(server.address) as proxy:
        other, store = server.client(timeout_s=60), server.client(proxy.address, timeout_s=60)
        proxy.on_request = lose
        store.wait(["kept"], 30)
        other.delete("kept")
        proxy.on_request = lose
        with pytest.raises(Refused, match="'gone' may have been deleted while this wait was on its way"):
            store.wait(["gone"], 0.5)
        proxy.on_request = cut
        with pytest.raises(TimeoutError):
            store.wait(["never set"], 0.5)
        with pytest.raises(TimeoutError):
            store.wait(["gone"], 0.5)
        other.wait(["kept"], 30)


def test_a_wait_that_may_have_missed_its_key_says_so():
    def churn(other):
        for key in ["go", *"abcdefgh"]:
            other.set(key, b"")
            other.delete(key)

    with StoreProcess(deleted_bytes=1000) as server, pytest.raises(Refused, match="9 keys were deleted"):
        away_from_the_store(server, churn)


@pytest.mark.parametrize("call", ["read_bytes", "write_buffers"])
def test_a_signal_handlers_timeout_reaches_the_caller(server, monkeypatch, call):
    store = server.client()
    real = getattr(byte_stream, call)

    def time_is_up(*_):
        raise TimeoutError("the caller's own limit")

    def signalled(*arguments):
        monkeypatch.setattr(byte_stream, call, real)
        signal.raise_signal(signal.SIGUSR1)
        return real(*arguments)

    previous = signal.signal(signal.SIGUSR1, time_is_up)
    try:
        monkeypatch.setattr(byte_stream, call, signalled)
        with pytest.raises(TimeoutError, match="own limit"):
            store.add("n", 1)
    finally:
        signal.signal(signal.SIGUSR1, previous)
    assert store.add("n", 0) == (1 if call == "read_bytes" else 0)


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_controllers_child_learns_that_the_sessions_store_has_gone():
    context = multiprocessing.get_context("fork")
    has_written, has_ended = context.Event(), context.Event()

    def child(store):
        store.add("n", 1)
        has_written.set()
        has_ended.wait(60)
        with pytest.raises(oarlock.SessionEnded):
            store.wait(["never"], 30)

    with oarlock.Session(1) as session:
        (process := context.Process(target=child, args=(session.store,))).start()
        assert has_written.wait(30) and session.store.get("n") == b"1"
    has_ended.set()
    process.join(25)
    status = process.exitcode
    process.kill()
    process.join()
    assert status == 0
