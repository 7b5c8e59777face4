"""A swap beside steps whose first stages wait for the rest deadlocks no stream."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.collectives.test_unseen_errors import quiet


def after_a_swap(session):
    with session.step():
        received = session.on(1).call(oarlock.recv, 0)
        with ThreadPoolExecutor(1) as other:
            other.submit(swap, session).result(60)
        session.on(0).send(oarlock.send, 7, 1)
    return received


def swap(session, call=True):
    with session.exclusive():
        if call:
            session.send(int)


def send_much():
    oarlock.send(bytes(8 << 20), 1)


@pytest.mark.parametrize("depth", [None, 2])
def test_it_splits_no_step_that_has_fetches_values_and_definitions(depth):
    with quiet(2) as session, ThreadPoolExecutor(1) as other:
        with (stream := session.stream(depth=depth)).step():
            sent = stream.on(0).call(send_much)
            received = other.submit(after_a_swap, session).result()
            values = sent.fetch(), stream.on(1).put([1]).fetch(), stream.scatter([1, 2]).fetch(1)
            last = stream.on(1).call(lambda: len(oarlock.recv(0)))
        assert (received.get(), last.get()) == (7, 8 << 20)
        assert [each.result(60) for each in values] == [None, [1], 2]


def test_earlier_commands_of_a_full_stream_do_not_wait_for_its_first_stage(gate):
    with quiet(2) as session:
        (stream := session.stream(depth=1)).send(gate.wait)
        with stream.step():
            stream.on(0).send(send_much)
            earlier = stream.on(1).call(lambda: len(oarlock.recv(0)))
        received = after_a_swap(session)
        gate.open()
        assert (received.get(), earlier.get()) == (7, 8 << 20)


def test_a_command_that_waits_through_a_block_still_follows_one_from_before_any_depth():
    with quiet(2) as session:
        log, stream = session.put([]), session.stream()
        stream.call(len, log).gather()
        with session.exclusive():
            session.send(lambda log: (oarlock.store().wait(["go"], 60), log.append(1)), log)
        (full := session.stream(depth=1)).send(int)
        waiting = full.call(int)
        stream.send(id, waiting)
        seen = stream.call(len, log)
        with session.exclusive():
            pass
        assert waiting.fetch().cancel()
        with pytest.raises(TimeoutError):
            seen.get(timeout_s=0.2)
        session.store.set("go", b"")
        assert seen.gather() == [1, 1]


@pytest.mark.parametrize("between", ["a plain command", "an empty block"])
def test_no_block_deadlocks_the_open_steps_of_two_streams(between):
    def open_block():
        with session.step():
            received = session.on(1).call(oarlock.recv, 0)
            pool.submit(swap, session, between == "a plain command").result(60)
            if between == "a plain command":
                stream.send(int)
            session.on(0).send(oarlock.send, 7, 1)
        return received

    with oarlock.Session(2) as session, ThreadPoolExecutor(2) as pool:
        with (stream := session.stream()).step():
            stream.on(0).send(send_much)
            received = pool.submit(open_block).result()
            stream.on(1).send(oarlock.recv, 0)
        assert received.get() == 7 and not session.sync()


def test_a_step_may_begin_before_a_change_to_a_class_has_run_on_all_ranks(gate):
    class Model:
        weight = 1

    with oarlock.Session(2, stall_timeout_s=3) as session:
        session.call(Model).gather()
        Model.weight = 100
        session.on(0).send(gate.wait)
        session.send(Model)
        stream = session.stream()
        with session.step():
            session.on(0).send(send_much)
            summed = stream.call(oarlock.allreduce, 1)
            session.on(1).send(oarlock.recv, 0)
        gate.open()
        assert summed.get() == 2
