"""A swap in the middle of a step, whose first stage waits for the rest, deadlocks no other stream."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.collectives.test_unseen_errors import quiet


def around_a_swap(session, in_the_middle=bool):
    with session.step():
        received = session.on(1).call(oarlock.recv, 0)
        with session.exclusive():
            session.send(int)
        in_the_middle()
        session.on(0).send(oarlock.send, 7, 1)
    return received


def send_much():
    oarlock.send(bytes(8 << 20), 1)


@pytest.mark.parametrize("depth", [None, 2])
def test_the_step_that_it_splits_is_revoked_even_behind_fetches_values_and_definitions(depth):
    with quiet(2) as session, ThreadPoolExecutor(1) as other:
        with (stream := session.stream(depth=depth)).step():
            sent = stream.on(0).call(send_much)
            received = other.submit(around_a_swap, session).result()
            sent.fetch()
            stream.on(1).put([1])
            stream.scatter([1, 2])
            with pytest.raises(oarlock.Refused, match="whole step again"):
                stream.on(1).call(lambda: oarlock.recv(0))
        assert received.get() == 7


def test_earlier_commands_of_a_full_stream_do_not_wait_for_its_first_stage(gate):
    with quiet(2) as session:
        (stream := session.stream(depth=1)).send(gate.wait)
        with stream.step():
            stream.on(0).send(send_much)
            earlier = stream.on(1).call(lambda: len(oarlock.recv(0)))
        received = around_a_swap(session)
        gate.open()
        assert (received.get(), earlier.get()) == (7, 8 << 20)


def test_the_steps_rest_does_not_wait_for_room_that_its_first_stage_holds_up():
    def fill_and_swap():
        for _ in range(2):
            stream.send(int)
        with session.exclusive():
            session.send(int)

    with quiet(2) as session:
        stream = session.stream(depth=1)
        assert around_a_swap(session, fill_and_swap).get() == 7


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


@pytest.mark.xfail(
    strict=True, raises=oarlock.WorkerStuck, reason="a barrier lies between the stages of both"
)
@pytest.mark.parametrize("between", ["a plain command", "an empty block"])
def test_no_block_in_a_step_deadlocks_another_streams_half_issued_step(between):
    def open_block():
        with session.step():
            received = session.on(1).call(oarlock.recv, 0)
            with session.exclusive():
                if between == "a plain command":
                    session.send(int)
            if between == "a plain command":
                stream.send(int)
            session.on(0).send(oarlock.send, 7, 1)
        return received

    with oarlock.Session(2, stall_timeout_s=2) as session, ThreadPoolExecutor(1) as other:
        with contextlib.suppress(oarlock.Refused), (stream := session.stream()).step():
            stream.on(0).send(send_much)
            received = other.submit(open_block).result()
            stream.on(1).send(oarlock.recv, 0)
        assert received.get() == 7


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
