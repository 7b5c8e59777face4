"""A worker that runs out of something between its peers names the limit, and never blames a link."""

import contextlib
import os
import resource
import select
import threading

import numpy as np
import pytest

import oarlock
from oarlock._collectives import context
from oarlock._io.chunks import send_chunks
from tests.support.sessions import MB, PROMISE_S, open_session, raises_within, works

LIMITS = {
    "descriptors": "RLIMIT_NOFILE",
    "memory": "RLIMIT_AS",
    "threads": "RLIMIT_NPROC",
    "files": "RLIMIT_FSIZE",
}


def lower(limit, soft):
    resource.setrlimit(limit, (soft, resource.getrlimit(limit)[1]))


def use_up(what):
    if what == "descriptors":
        lower(resource.RLIMIT_NOFILE, max(map(int, os.listdir("/proc/self/fd"))) + 1)
        with pytest.raises(OSError):
            while True:
                os.dup(1)
    elif what == "memory":
        with open("/proc/self/statm") as statm:
            lower(resource.RLIMIT_AS, int(statm.read().split()[0]) * resource.getpagesize() + 4 * MB)
    elif what == "threads":
        threading.stack_size(1 << 60)  # Root has no limit on threads, but no system can map such a stack.
    else:
        lower(resource.RLIMIT_FSIZE, 0)


def add_up():
    return oarlock.allreduce(np.ones(4))


def add_up_in_a_group():
    return oarlock.group([0, 1]).allreduce(np.ones(4)) if oarlock.rank() < 2 else None


def pass_a_message():
    if oarlock.rank() < 2:
        return oarlock.recv(0) if oarlock.rank() else oarlock.send(np.ones(4), 1)


def start_a_send():
    if oarlock.rank() == 0:
        context.current().p2p.isend(np.ones(4), 1, "", 0)


@pytest.mark.parametrize(
    ("what", "layout", "rank", "command"),
    [
        ("descriptors", "tcp", 0, add_up),
        ("descriptors", "pipe", 0, add_up),
        ("descriptors", "auto", 0, pass_a_message),
        ("files", "auto", 0, pass_a_message),
        ("memory", "auto", 1, add_up_in_a_group),
        ("threads", "auto", 0, start_a_send),
        ("descriptors", "auto", 0, start_a_send),
    ],
)
def test_what_peers_wait_for_ends_the_session_by_the_name_of_the_limit(what, layout, rank, command):
    with open_session(3, layout) as session:
        session.on(rank).call(use_up, what).get()
        with raises_within(PROMISE_S, oarlock.OutOfResources) as caught:
            with contextlib.suppress(oarlock.CommandError):  # The command's own error may come first.
                session.call(command).gather()
            session.call(int).gather()
        assert LIMITS[what] in str(caught.value) and caught.value.rank == rank
        with contextlib.suppress(oarlock.CommandError):  # Or here, if the end came first.
            session.close()


@pytest.mark.parametrize("transport", ["tcp", "pipe"])
def test_a_worker_without_descriptors_still_accepts_a_link(transport):
    with open_session(2, transport) as session:
        session.on(1).call(use_up, "descriptors").get()
        works(session)


def test_a_connection_that_not_even_the_reserve_has_room_for_is_no_lost_link():
    with open_session(2, "auto") as session:
        session.on(1).call(lower, resource.RLIMIT_NOFILE, 3).get()
        with raises_within(PROMISE_S, oarlock.OutOfResources) as caught:
            session.put(np.ones(8 * MB, "u1"))
        assert "RLIMIT_NOFILE" in str(caught.value)


@pytest.mark.parametrize("what", ["descriptors", "threads"])
@pytest.mark.parametrize("transport", ["auto", "tcp", "pipe"])
def test_refused_pushes_cost_the_session_nothing(what, transport):
    with open_session(2, transport) as session:
        works(session)
        session.on(1).call(use_up, what).get()
        for size_bytes in (4 * MB, 48 * MB, 4 * MB):
            with pytest.raises(oarlock.ResourceExhausted, match=f"rank 1 .*{LIMITS[what]}"):
                session.scatter([np.ones(size_bytes, "u1")] * 2)
        works(session)


def test_a_shard_that_cannot_be_shared_still_arrives():
    with open_session(2, "auto") as session:
        session.call(use_up, "files").gather()
        assert session.call(np.sum, session.put(np.ones(2 * MB), keep=True)).gather() == [2 * MB] * 2


def test_a_stream_needs_no_descriptor():
    with open_session(2, "auto") as session:
        session.call(use_up, "descriptors").gather()
        assert session.stream().call(oarlock.rank).gather() == [0, 1]


def test_memory_that_runs_out_between_two_chunks_of_a_result_fails_only_that_fetch():
    def fail_the_second_chunk():
        from oarlock._codec.values import Serialized

        read = Serialized.read

        def read_one(self, start, stop):
            if start:
                Serialized.read = read
                raise MemoryError
            return read(self, start, stop)

        Serialized.read = read_one

    with open_session(1, "auto") as session:
        ref = session.call(np.ones, MB)
        session.call(fail_the_second_chunk).get()
        with pytest.raises(oarlock.CommandError, match="RLIMIT_AS"):
            ref.get()
        assert ref.get().sum() == MB


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_a_refusal_is_heard_although_the_worker_hung_up_before_the_bytes_were_sent(transport, monkeypatch):
    def send_late(stream, buffers, *_):
        hangup = select.poll()
        hangup.register(stream.read_fd, select.POLLRDHUP)
        assert hangup.poll(60_000)
        return send_chunks(stream, buffers, bool)

    with open_session(2, transport) as session:
        session.on(1).call(use_up, "threads").get()
        monkeypatch.setattr("oarlock._controller.transfer.sender.send_chunks", send_late)
        with pytest.raises(oarlock.ResourceExhausted, match="RLIMIT_NPROC"):
            session.on(1).put(np.ones(20 * MB, "u1"))
        works(session)


def test_a_worker_with_no_descriptors_left_can_be_traced(tmp_path):
    with open_session(2, "auto") as session:
        session.on(1).call(use_up, "descriptors").get()
        with session.trace(tmp_path / "trace.json"):
            works(session)
