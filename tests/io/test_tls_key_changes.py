"""Each direction of a TLS link changes its key every 4,096 records, far within TLS 1.3's limit."""

import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._compat.symbols import function_address
from oarlock._io import openssl
from oarlock._io.byte_stream import socket_pair, tcp_pair
from oarlock.errors import ChannelError
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.io.test_tls_streams import pair, read_unevenly, write_unevenly
from tests.support import sessions as rig

RECORDS_A_KEY, RECORD_OF_A_BYTE, KEY_UPDATE = 4096, 23, 27


def pass_on(writer, reader, damage=lambda records: records):
    """Sends a byte. Returns how many were on the wire, and what was read."""
    assert writer.write([b"x"]) == 1
    os.write(writer.write_fd, damage(records := os.read(reader.read_fd, 1000)))
    return len(records), reader.read()


@pytest.mark.parametrize("way", [1, -1], ids=["dialler", "owner"])
def test_a_writer_changes_its_key_and_its_reader_need_not_answer(way):
    with pair(socket_pair) as ends:
        writer, reader = ends[::way]
        first = RECORDS_A_KEY - writer.tls.records
        passed = [pass_on(writer, reader) for _ in range(3 * RECORDS_A_KEY + 1)]
        changes = {at: each for at, each in enumerate(passed) if each != (RECORD_OF_A_BYTE, b"x")}
        due = range(first, len(passed), RECORDS_A_KEY)
        assert changes == dict.fromkeys(due, (KEY_UPDATE + RECORD_OF_A_BYTE, b"x"))
        assert not writer.rest(0) and not reader.rest(0)
        assert pass_on(reader, writer) == (RECORD_OF_A_BYTE, b"x")


def test_the_old_key_does_not_open_what_follows_a_change():
    with pair(socket_pair) as (near, far), pytest.raises(ChannelError):
        near.tls.records = RECORDS_A_KEY
        pass_on(near, far, lambda records: records[KEY_UPDATE:])


def test_a_change_may_arrive_in_two_pieces_at_any_offset():
    with pair(socket_pair) as (near, far):
        for at in range(1, KEY_UPDATE + RECORD_OF_A_BYTE):
            near.tls.records = RECORDS_A_KEY
            near.write([b"x"])
            os.write(near.write_fd, (records := os.read(far.read_fd, 1000))[:at])
            assert far.read() is None and not far.rest(0)
            far.tls.records = RECORDS_A_KEY  # It changes its own meanwhile.
            assert pass_on(far, near) == (len(records), b"x")
            os.write(near.write_fd, records[at:])
            assert far.read() == b"x"


def test_both_ends_change_keys_in_the_middle_of_large_writes():
    data = [random.Random(way).randbytes(70 * rig.MB) for way in range(2)]
    with pair(tcp_pair) as ends, ThreadPoolExecutor(4) as pool:
        writes = [pool.submit(write_unevenly, ends[i], data[i], random.Random(i)) for i in range(2)]
        reads = [pool.submit(read_unevenly, end, len(data[0]), random.Random(0)) for end in ends[::-1]]
        assert [each.result() for each in writes] == [None] * 2
        assert [each.result() == due for each, due in zip(reads, data, strict=True)] == [True] * 2
        assert all(end.tls.records <= RECORDS_A_KEY for end in ends)


def test_every_link_of_a_session_outlives_its_first_keys(encrypted):  # noqa: F811
    def sums():
        return sum(oarlock.allreduce(step) for step in range(RECORDS_A_KEY + 1))

    value = np.arange(70 * rig.MB // 8)
    with rig.fleet_of(1, 1) as hosts, oarlock.Session(2, hosts=hosts) as session:
        assert session.call(sums).gather() == [RECORDS_A_KEY * (RECORDS_A_KEY + 1)] * 2
        assert np.array_equal(session.call(oarlock.allreduce, session.put(value)).get(1), 2 * value)
        for step in range(RECORDS_A_KEY + 1):
            assert session.on(1).call(abs, step).get() == session.store.add("steps", 1) - 1


def test_a_link_that_cannot_change_its_key_fails_within_the_limit():
    source = """
        import oarlock._compat.symbols
        oarlock._compat.symbols.function_address = lambda *_: 0
        from tests.io.test_tls_streams import ChannelError, pair
        with pair() as (near, far):
            near.tls.records = 2**24 - 1
            try:
                while True:
                    print(near.write([b"x"]))
            except ChannelError as error:
                print(error)
    """
    assert rig.run(source).startswith("1\nits TLS key is used up")


def test_only_a_function_of_the_loaded_file_is_found(tmp_path):
    library = openssl._rust.__file__
    assert function_address(library, "SSL_key_update") and function_address(library, "malloc")
    assert not function_address(library, "no_such_function")
    copy = shutil.copy(library, tmp_path)
    assert function_address(copy, "SSL_key_update")
    os.replace(shutil.copy(library, tmp_path / "upgrade"), copy)
    assert not function_address(copy, "SSL_key_update")
