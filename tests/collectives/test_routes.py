"""A message that moves in one native call obeys every rule that the others do."""

import os
import threading

import ml_dtypes
import numpy as np
import pytest

import oarlock
from oarlock._codec.values import Serialized
from oarlock._collectives.context import current
from tests.support.steps import slow_step


def link():
    """A link has routes from its second message on."""
    peer = 1 - oarlock.rank()
    for _ in range(2):
        oarlock.send(np.zeros(3), peer)
        oarlock.recv(peer)


@pytest.fixture
def session():
    with oarlock.Session(2) as session:
        session.call(link).gather()
        yield session


def arrays(seed):
    random = np.random.default_rng(seed)
    for dtype in ("f4", ">i2", "?", "U3", "M8[s]", ml_dtypes.bfloat16):
        for shape in ((), (0, 3), (1,) * 9, *random.integers(1, 150, (8, 2))):
            yield np.asarray(random.integers(100, size=shape).astype(dtype))


def assert_same(got, due):
    assert (type(got), got.dtype, got.shape, got.tobytes()) == (
        type(due),
        due.dtype,
        due.shape,
        due.tobytes(),
    )


def swap_natively():
    p2p, rank, peer = current().p2p, oarlock.rank(), 1 - oarlock.rank()
    p2p.send = p2p.receive = None
    for tag, (x, due) in enumerate(zip(arrays(rank), arrays(peer), strict=True)):
        oarlock.send(x, peer, tag=tag)
        oarlock.barrier()
        out = np.empty_like(due) if tag % 2 else None
        assert_same(got := oarlock.recv(peer, tag=tag, out=out), due)
        assert out is None or got is out


def test_plain_arrays_need_no_general_path_on_any_stream(session):
    (stream := session.stream()).call(link).gather()
    for each in (session, stream):
        each.call(swap_natively).gather()


def test_values_keep_their_order_whichever_way_they_go(session):
    def values():
        noted = np.dtype("f8", metadata={"unit": "m"})
        for index, x in enumerate(arrays(0)):
            odd = [np.ones(2, noted), np.ones(2, "i1,f4"), np.eye(3)[::-1], np.full(70_000, index)]
            yield from (x, np.full(2, float(index)), odd[index % 4])

    def pass_on():
        for due in values():
            if oarlock.rank():
                assert_same(got := oarlock.recv(0), due)
                assert got.dtype.metadata == due.dtype.metadata
            else:
                oarlock.send(due, 1)

    session.call(pass_on).gather()


def test_threads_that_share_a_link_lose_and_repeat_nothing(session):
    def share():
        got = []

        def work(first):
            for number in range(first, first + 300):
                if oarlock.rank():
                    got.append(set(oarlock.recv(0).tolist()))
                else:
                    oarlock.send(np.full(2000, number), 1)

        (thread := threading.Thread(target=work, args=(300,))).start()
        work(0)
        thread.join()
        return sorted(got, key=min)

    assert session.call(share).gather()[1] == [{number} for number in range(600)]


@pytest.mark.parametrize(
    "options", [{"tag": 1}, {"out": np.zeros(6)}, {"out": np.zeros((3, 2))}, {"out": np.zeros((2, 3), "i8")}]
)
def test_a_recv_that_differs_is_a_mismatch(session, options):
    with slow_step():
        session.on(0).call(oarlock.send, np.ones((2, 3)), 1).gather()
        with pytest.raises(oarlock.CollectiveMismatch, match="but rank 0 sent"):
            session.on(1).call(lambda: oarlock.recv(0, **options)).gather()


def test_a_pickle_is_not_taken_for_an_array_of_its_bytes(session):
    with slow_step():
        session.on(0).call(oarlock.send, "text", 1).gather()
        out = np.empty(Serialized("text").size_bytes, "u1")
        with pytest.raises(oarlock.CollectiveMismatch, match="not a plain array"):
            session.on(1).call(lambda: oarlock.recv(0, out=out)).gather()


@pytest.mark.parametrize("from_end", [1, 8000 + 9, 8000 + 40])
def test_a_damaged_message_ends_the_generation(session, from_end):
    def send_and_damage():
        oarlock.send(np.ones(1000), 1)
        ring = current().p2p._peers[1].writer.stream
        ring._mapping[ring._mapping.find(np.ones(1000).tobytes()) + 8000 - from_end] ^= 1

    session.on(0).call(send_and_damage).gather()
    with pytest.raises(oarlock.LinkFailed, match="checksum"):
        session.on(1).call(oarlock.recv, 0).gather()


@pytest.mark.parametrize("failing", [0, 1])
def test_a_failure_at_either_end_shifts_no_value(session, failing):
    def step(value, fails_on=None):
        def stage():
            if oarlock.rank() == fails_on:
                raise ValueError("a bad request")
            return (
                oarlock.recv(0, tag=value).item()
                if oarlock.rank()
                else oarlock.send(np.array(value), 1, tag=value)
            )

        session.on(0).call(stage).fetch().exception()
        return session.on(1).call(stage).fetch()

    assert step(1).result() == 1
    assert step(2, failing).exception()
    assert "is refused" in str(step(3).exception())
    session.recover()
    assert step(4).result() == 4


def test_a_value_does_not_span_an_unseen_error(session):
    def step():
        if not oarlock.rank():
            oarlock.send(np.ones(1), 1)
            return oarlock.store().set("sent", b"")
        oarlock.store().wait(["sent"], 60)
        with pytest.raises(oarlock.CollectiveRefused):
            oarlock.recv(0)
        return "refused"

    unseen = session.call(lambda: 1 / (1 - oarlock.rank()))
    with session.step():
        answer = session.call(step)
    assert answer.gather()[1] == "refused"
    with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
        unseen.gather()


def isend(value, tag=0):
    (p2p := current().p2p).wait(p2p.isend(np.full(3, value), 1, "a group", tag))


def irecv(tag=0):
    return current().p2p.irecv(np.zeros(3, int), [0], "a group", tag)


def awaited(transfer):
    assert current().p2p.wait(transfer)
    return transfer.buffer[0]


def leave_receives_to_their_waits():
    driver = current().p2p._peers[0].reading
    driver.start = driver.wake = lambda: None


@pytest.mark.parametrize("tags", [(0, 1, 0, 1), (1, 1, 0, 0)])
def test_posted_receives_are_filled_in_order_whichever_is_awaited(session, tags):
    def receive():
        leave_receives_to_their_waits()
        if not tags[0]:
            current().p2p._dispatch = None
        return [awaited(each) for each in [irecv(tag) for tag in tags][::-1]][::-1]

    with slow_step():
        session.call(lambda: oarlock.rank() or [isend(value, value % 2) for value in range(2, 6)]).gather()
        assert session.on(1).call(receive).gather() == [[3, 5, 2, 4] if tags[0] else [2, 3, 4, 5]]


def test_no_posted_receive_spans_an_unseen_error(session):
    def step():
        if not oarlock.rank():
            return isend(1), isend(2), oarlock.store().set("sent", b"")
        oarlock.store().wait(["sent"], 60)
        leave_receives_to_their_waits()
        current().p2p._dispatch = None
        for transfer in [irecv(), irecv()][::-1] * 2:
            with pytest.raises(oarlock.CollectiveRefused):
                awaited(transfer)
        return "refused"

    unseen = session.call(lambda: 1 / (1 - oarlock.rank()))
    session.recover()  # Until then, no route takes anything.
    assert session.call(step).gather()[1] == "refused"
    with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
        unseen.gather()


def test_a_forked_child_cannot_send(session):
    def fork():
        if not (child := os.fork()):
            try:
                oarlock.send(np.ones(1), 1)
            except RuntimeError:
                os._exit(7)
            os._exit(0)
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    assert session.on(0).call(fork).gather() == [7]
