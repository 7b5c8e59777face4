"""A real store process under lost messages, pauses, death, junk and overload."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from oarlock._io import handshake
from oarlock._io.byte_stream import deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import MESSAGE, encode, encode_header, pack
from oarlock._store import connection
from oarlock._store import protocol as p
from oarlock._store.client import Store
from oarlock._store.unanswered import Unanswered
from oarlock.errors import ChannelError, HostLost, Refused, StoreLost
from tests.support.fleet import kept_address
from tests.support.store import SECRET, Proxy, StoreProcess, cut


@pytest.fixture
def server():
    with StoreProcess() as server:
        yield server


@pytest.fixture
def proxy(server):
    with Proxy(server.address) as proxy:
        yield proxy


def raw_client(server):
    watch = deadline(20, "the welcome")
    channel = Channel(handshake.dial(server.address, SECRET, handshake.Hello(p.ROUTE), watch)[0])
    assert channel.next(watch)[0] == p.WELCOME
    return channel


def swallow(*_):
    pass


def flip_a_bit(piece, _, sink):
    sink.sendall(piece[:-1] + bytes([piece[-1] ^ 1]))


def deliver_half(piece, source, sink):
    sink.sendall(piece[: len(piece) // 2])
    cut(piece, source, sink)


@pytest.mark.parametrize("hook", ["on_request", "on_reply"])
@pytest.mark.parametrize("fault", [cut, flip_a_bit, deliver_half])
def test_every_kind_of_write_counts_once_when_a_message_is_lost(server, proxy, hook, fault):
    store = server.client(proxy.address)
    for call, result in [
        (lambda: store.add("n", 1), 1),
        (lambda: store.append("n", b"0"), None),
        (lambda: store.compare_set("n", b"10", b"20"), (True, b"20")),
        (lambda: store.get("n"), b"20"),
        (lambda: store.delete("n"), True),
    ]:
        setattr(proxy, hook, fault)
        assert call() == result
        assert getattr(proxy, hook) is None


@pytest.mark.parametrize("hook", ["on_request", "on_reply"])
def test_a_damaged_handshake_is_not_taken_for_a_refusal(server, proxy, hook):
    setattr(proxy, hook, flip_a_bit)
    assert (server.client(proxy.address).add("n", 1), getattr(proxy, hook)) == (1, None)


def test_an_add_whose_reply_silently_vanishes_counts_once(server, proxy):
    store = server.client(proxy.address)
    proxy.on_reply = swallow
    assert (store.add("n", 1), store.get("n"), proxy.on_reply) == (1, b"1", None)


def test_a_slow_handshake_leaves_a_wait_the_time_to_be_answered(server, proxy):
    """Connecting takes most of one attempt's time, and the store then holds each request for a second."""
    connections = set()

    def delay_each_hello(piece, source, sink):
        proxy.on_request = delay_each_hello
        time.sleep(1.8 * (source not in connections))
        connections.add(source)
        sink.sendall(piece)

    proxy.on_request = delay_each_hello
    with pytest.raises(TimeoutError):
        Store(proxy.address, generation=server.client().generation, secret=SECRET).wait(["never"], 9)


@pytest.mark.parametrize("abandon", [False, True])
def test_a_request_that_arrives_late_on_an_old_connection_is_not_applied(server, proxy, abandon):
    held, interrupts = [], [KeyboardInterrupt] * abandon

    def watch():
        if held and interrupts:
            raise interrupts.pop()

    def hold(piece, source, sink):
        held.extend((piece, sink))
        cut(piece, source)
        return "stop"

    store = server.client(proxy.address, watch=watch)
    proxy.on_request = hold
    with pytest.raises(KeyboardInterrupt) if abandon else contextlib.nullcontext():
        store.set("k", b"old")
    store.set("k", b"new")
    with contextlib.suppress(OSError):
        held[1].sendall(held[0])
    time.sleep(0.2)
    assert store.get("k") == b"new"


def test_a_retry_is_refused_once_its_record_has_been_dropped():
    with StoreProcess(absent_clients=2) as server, Proxy(server.address) as proxy:
        store = server.client(proxy.address)

        def crowd_out(piece, source, sink):
            cut(piece, source)
            for _ in range(5):
                server.client().close()
            cut(piece, sink)

        proxy.on_reply = crowd_out
        with pytest.raises(Refused, match="once or not at all"):
            store.add("n", 1)
        assert store.add("n", 1) == 2


def test_a_restarted_store_refuses_the_old_client():
    with kept_address() as address, StoreProcess(port := handshake.split_address(address)[1]) as server:
        store = server.client()
        store.set("k", b"v")
        server.kill()
        with StoreProcess(port) as restarted:
            for call in (lambda: store.get("k"), lambda: store.add("n", 1)):
                with pytest.raises(StoreLost, match=f"{server.generation} ended.*another generation"):
                    call()
            assert restarted.client().num_keys() == 0


def test_a_stall_of_4_s_is_survived_and_each_write_counts_once(server):
    store = server.client()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(store.wait, ["n"], 60)
        time.sleep(0.9)
        server.pause()
        adds = [pool.submit(store.add, "n", 1) for _ in range(3)]
        time.sleep(4)
        server.resume()
        waiting.result(5)
        assert sorted(add.result(5) for add in adds) == [1, 2, 3]
    assert store.get("n") == b"3"


@pytest.mark.parametrize("fault", [StoreProcess.pause, StoreProcess.kill])
def test_a_lost_store_is_reported_within_8_s_and_a_watch_names_the_cause(server, fault):
    def watch():
        if time.monotonic() > start + 7:
            raise HostLost(server.generation, "the agreed cause")

    start = time.monotonic() + 60
    waiter, writer, watched = server.client(), server.client(), server.client(watch=watch)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(waiter.wait, ["never"], 600)
        time.sleep(0.2)
        fault(server)
        start = time.monotonic()
        writing = pool.submit(writer.set, "k", bytes(p.MAX_VALUE_BYTES))
        watching = pool.submit(watched.add, "n", 1)
        assert [type(call.exception(20)) for call in (waiting, writing)] == [StoreLost, StoreLost]
        assert time.monotonic() - start < 8
        assert isinstance(watching.exception(20), HostLost)
    server.resume()
    with pytest.raises(StoreLost, match=server.address):
        waiter.num_keys()


@pytest.mark.parametrize("call", [lambda s: s.wait(["never"], 60), lambda s: s.set("k", bytes(8 << 20))])
def test_ctrl_c_returns_promptly_and_leaves_the_client_usable(server, call):
    store = server.client()
    server.pause()
    previous = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGUSR1)).start()
        start = time.monotonic()
        with pytest.raises(KeyboardInterrupt):
            call(store)
        assert time.monotonic() - start < 1.5
    finally:
        signal.signal(signal.SIGUSR1, previous)
    server.resume()
    store.set("k", b"after")
    time.sleep(0.2)
    assert store.get("k") == b"after"


def test_junk_on_the_port_costs_only_its_own_connection(server):
    store, before_bytes = server.client(), server.peak_memory_bytes()
    huge = bytearray(encode_header(MESSAGE, 0, 1, b""))
    huge[16:24] = (1 << 60).to_bytes(8, "little")
    server.connect().close()
    with server.connect(), server.connect() as half:
        half.sendall(b"OARL")
        for junk in (b"GET / HTTP/1.1\r\n\r\n", huge, b"OARLOCK\n" + b"\xff" * 120):
            with server.connect() as sock, contextlib.suppress(ConnectionError):
                sock.sendall(junk)
                while sock.recv(4096):
                    pass
        stalled = raw_client(server)
        stalled.post(pack(p.Add("n", 100), 1)[:16])
        for junk in (huge, encode(MESSAGE, 0, 1, bytes(17 << 20))[:64], pack(p.NumKeys()) * 2):
            with contextlib.closing(raw_client(server)) as channel, pytest.raises(ChannelError) as caught:
                channel.post(bytes(junk))
                channel.next(deadline(20, "the hangup"))
            assert not isinstance(caught.value, TimeoutError)
        assert store.add("n", 1) == 1
        stalled.close()
    assert server.peak_memory_bytes() - before_bytes < 8 << 20


def test_a_wrong_secret_or_version_is_refused_by_name(server, monkeypatch):
    with pytest.raises(Refused, match="different secrets"):
        Store(server.address, secret=b"wrong")
    theirs = handshake.SOFTWARE
    monkeypatch.setattr(handshake, "SOFTWARE", "Oarlock 99 on Python 4.0")
    with pytest.raises(Refused, match=f"{theirs}.*Oarlock 99 on Python 4.0"):
        server.client()


def test_a_malformed_request_is_refused_and_the_connection_lives(server):
    with contextlib.closing(raw_client(server)) as channel:
        for message, kind in [(["junk"], p.REFUSED), ([1, [""] * 5000], p.REFUSED), (p.NumKeys(), p.OK)]:
            channel.post(pack(message, 1))
            assert channel.next(deadline(20, "the reply"))[0] == kind


def test_each_size_limit_is_reached_and_refused_just_past(server):
    store, largest = server.client(), bytes(p.MAX_VALUE_BYTES)
    store.set("k" * p.MAX_KEY_CHARS, b"")
    store.set("large", largest)
    assert store.check(["large"] * p.MAX_KEYS)
    for call, limit in [
        (lambda: store.set("k" * (p.MAX_KEY_CHARS + 1), b""), p.MAX_KEY_CHARS),
        (lambda: store.append("large", b"!"), p.MAX_VALUE_BYTES),
        (lambda: store.multi_set({"small": b"", "large": largest + b"!"}), p.MAX_VALUE_BYTES),
        (lambda: store.wait(["large"] * (p.MAX_KEYS + 1), 1), p.MAX_KEYS),
        (lambda: store.multi_set({"a": largest, "b": largest}), 16 << 20),
        (lambda: store.multi_get(["large"] * p.MAX_KEYS), 16 << 20),
    ]:
        with pytest.raises(Refused, match=f"limit of {limit}"):
            call()
    assert (store.num_keys(), store.get("large")) == (2, largest)


def test_a_full_store_refuses_more_until_room_is_made():
    with StoreProcess(stored_bytes=10_000, connections=2) as server:
        store = server.client()
        store.set("a", bytes(6000))
        with pytest.raises(Refused, match="full"):
            store.set("b", bytes(6000))
        store.delete("a")
        store.set("b", bytes(6000))
        with server.client(), pytest.raises(Refused, match="limit of 2 connections"):
            server.client()
        assert server.client().num_keys() == 1


@pytest.mark.parametrize("stall", ["reading", "writing", "writing unasked"])
def test_stalled_clients_hold_bounded_memory_and_block_nobody(stall):
    value = os.urandom(p.MAX_VALUE_BYTES)
    unfinished = encode(MESSAGE, 0, 1, msgspec.msgpack.encode(p.Set({"k": value})))[:-1]
    with StoreProcess(buffered_bytes=24 << 20) as server, contextlib.ExitStack() as stack:
        store = server.client()
        store.set("k", value)
        before_bytes = server.peak_memory_bytes()
        for _ in range(40):
            channel = stack.enter_context(contextlib.closing(raw_client(server)))
            watch = deadline(20, "sending")
            if stall == "reading":
                channel.send(pack(p.Get("k"), 1), watch)
                continue
            if stall == "writing":
                channel.send(encode(p.RESERVE, len(unfinished) + 1, 1, b""), watch)
                channel.next(watch)
            with contextlib.suppress(ChannelError):  # Without room, it is hung up on.
                channel.send(unfinished, watch)
        assert store.get("k") == value
        store.set("k", value)
        assert server.peak_memory_bytes() - before_bytes < 100 << 20


@pytest.mark.parametrize("may_hold", [False, True])
def test_pauses_that_leases_show_cause_no_new_connection_and_are_left_to_the_monitor(
    server, monkeypatch, may_hold
):
    """Time passes only while the store is stopped, a quarter of a second at each look."""
    now, silences_s = [0.0], []

    def watch():
        if is_stopped and now[0] < 8.5:
            now[0] += 0.25
        elif is_stopped:
            server.resume()

    monkeypatch.setattr(connection, "now_s", lambda: now[0])
    unanswered = Unanswered(lambda: (now[0], 0), lambda silence: silences_s.append(now[0] - silence.since))
    client = connection.StoreConnection(server.address, SECRET, "", 6.5, watch, False, lambda: 0, unanswered)
    request, is_stopped = msgspec.msgpack.encode(p.NumKeys()), False
    client.exchange(request, False)
    monkeypatch.setattr(connection, "dial", lambda *_: pytest.fail("it dialled again"))
    server.pause()
    is_stopped = True
    assert client.exchange(request, False, may_hold)[0] == p.OK
    assert max(silences_s) == 8.5 - p.MAX_HOLD_S * may_hold
    client.close()
