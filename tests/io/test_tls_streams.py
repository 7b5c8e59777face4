"""Under TLS, a stream acts as a plain socket does, and a damaged one gives no wrong byte."""

import contextlib
import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from oarlock._io import openssl, takeover, tls
from oarlock._io.byte_stream import ByteStream, deadline, finish, socket_pair, tcp_pair
from oarlock.errors import ChannelError, CorruptFrame, TruncatedFrame
from tests.io.test_tls import folders  # noqa: F401 (a fixture)
from tests.support import sessions as rig

KEY = bytes(range(32))


def watch():
    return deadline(120, "the test")


def join(dialler, owner, session=None):
    dialler.tls, dialler.key = openssl.session_by_key(KEY, listening=False), KEY
    owner.tls, owner.key = session or openssl.session_by_key(KEY, listening=True), KEY
    with ThreadPoolExecutor(1) as pool:
        taken = pool.submit(lambda: finish(takeover.take_over(owner), owner, watch()))
        finish(takeover.meet_owner(dialler), dialler, watch())
        taken.result()


@contextlib.contextmanager
def pair(make=tcp_pair, *, joined=True):
    near, far = make()
    with contextlib.closing(near), contextlib.closing(far):
        if joined:
            join(near, far)
        yield near, far


def uneven(rng):
    return rng.choice([0, 1, 32, 16383, 16384, 16385, rng.randrange(2000), rng.randrange(700_000)])


def write_unevenly(stream, data, rng):
    view, at, offered = memoryview(data), 0, 0
    while at < len(data):
        cuts = sorted([at, offered, *(at + uneven(rng) for _ in range(rng.randrange(1, 5)))])
        offered = cuts[-1]
        at += stream.write([view[cuts[i] : cuts[i + 1]] for i in range(len(cuts) - 1)])
        if at < len(data):
            stream.wait_writable(watch())


def read_unevenly(stream, size_bytes, rng):
    view, at = memoryview(bytearray(size_bytes)), 0
    while at < size_bytes:
        stream.wait_readable(watch())
        middle = at + uneven(rng)
        at += stream.read_into([view[at:middle], view[middle : middle + 1 + uneven(rng)]]) or 0
    return view.obj


@pytest.mark.parametrize("make", [tcp_pair, socket_pair])
@pytest.mark.parametrize("seed", range(4))
def test_four_threads_that_trust_poll_move_every_byte_both_ways(make, seed):
    data = [random.Random(f"{seed} {way}").randbytes(12 * rig.MB + seed) for way in range(2)]
    with pair(make) as ends, ThreadPoolExecutor(4) as pool:
        writes = [pool.submit(write_unevenly, ends[i], data[i], random.Random(seed + i)) for i in range(2)]
        reads = [pool.submit(read_unevenly, end, len(data[0]), random.Random(-seed)) for end in ends[::-1]]
        assert [each.result() for each in writes] == [None] * 2
        assert [each.result() == due for each, due in zip(reads, data, strict=True)] == [True] * 2
        assert [end.rest(0) for end in ends] == [False] * 2


def test_the_socket_is_readable_for_exactly_as_long_as_bytes_are_left():
    with pair(socket_pair) as (near, far):
        assert not near.rest(0) and not far.rest(0)
        assert [near.write([word]) for word in (b"ab", b"c")] == [2, 1]
        for letter in b"abc":
            assert far.rest(0) and far.read_into([got := bytearray(1)]) == 1 and got[0] == letter
        assert not far.rest(0) and far.read() is None


def test_a_full_link_holds_a_writer_back_and_what_it_took_needs_no_flush():
    block, taken = bytes(range(256)) * 4096, 0
    with pair(socket_pair) as (near, far):
        while count := near.write([memoryview(block)[taken % len(block) :]]):
            taken += count
        assert 0 < taken < 128 * rig.MB
        due, received = -(-(taken + 1) // len(block)) * len(block), bytearray()
        while taken < due:
            received += far.read() or b""
            taken += near.write([memoryview(block)[taken % len(block) :]])
        near.close()
        while piece := far.read():
            received += piece
    assert piece == b"" and received == block * (due // len(block))


WORDS = b"first", b"second word"


def read_after(damage):
    """What is read of `WORDS`, and how it ends, once their records have been through `damage`."""
    with pair(socket_pair) as (near, far):
        for word in WORDS:
            near.write([word])
        records = os.read(far.read_fd, 1000)
        assert len(records) == 60 and not any(word in records for word in WORDS)
        os.write(near.write_fd, damage(records))
        near.close()
        got = b""
        try:
            while piece := far.read():
                got += piece
        except ChannelError as error:
            with pytest.raises(type(error)):
                far.read()
            return got, type(error)
        return got, piece


def test_a_cut_at_any_offset_of_a_record_is_an_error():
    for at in range(60):
        ending = b"" if at in (0, 27) else TruncatedFrame
        assert read_after(lambda records, at=at: records[:at]) == (WORDS[0] * (at >= 27), ending), at


def test_a_flip_at_any_offset_of_a_record_is_an_error():
    for at in range(60):
        got, ending = read_after(lambda data, at=at: data[:at] + bytes([data[at] ^ 4]) + data[at + 1 :])
        assert got == WORDS[0] * (at >= 27) and ending in (CorruptFrame, TruncatedFrame), at


def test_records_cannot_be_dropped_or_repeated():
    assert read_after(lambda records: records[27:]) == (b"", CorruptFrame)
    assert read_after(lambda records: records[:27] + records) == (WORDS[0], CorruptFrame)


@pytest.mark.parametrize("impostor", ["another key", "a certificate"])
def test_only_the_key_lets_a_process_take_a_connection_over(impostor, folders):  # noqa: F811
    session = openssl.session_by_key(bytes(32), listening=True)
    if impostor == "a certificate":
        session = tls.context(folders["good"]).session(listening=True)
    with pair(joined=False) as ends, pytest.raises(CorruptFrame):
        join(*ends, session)


def test_a_stream_between_owners_carries_nothing():
    near, far = socket.socketpair()
    with near, contextlib.closing(takeover.inherit([far.detach()], KEY)) as stream:
        near.send(b"plain")
        for attempt in (stream.read, lambda: stream.write([b"plain"])):
            with pytest.raises(ChannelError):
                attempt()
        assert not ByteStream([near.fileno()]).rest(0)


def test_forked_children_can_all_peek_but_none_can_write():
    source = """
        import os
        from oarlock import ChannelError
        from tests.io.test_tls_streams import pair, watch
        with pair() as (near, far):
            near.write([b"verdict"])
            far.wait_readable(watch())
            for _ in range(2):
                if not (child := os.fork()):
                    try:
                        far.write([b"x"])
                    except ChannelError:
                        print(far.peek(100), far.peek(100), flush=True)
                    os._exit(0)
                os.waitpid(child, 0)
            print(far.read(), near.rest(0))
    """
    assert rig.run(source) == "b'verdict' b'verdict'\n" * 2 + "b'verdict' False\n"
