"""A collective meets only its own counterpart, on any stream or thread, or everybody gets an error."""

import _thread
import asyncio
import collections
import contextvars
import functools
import queue
import signal
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.steps import slow_step


def crosswise(session, step, shared):
    """Runs `step` on two streams. Rank 0 enters the first one's sum first, and rank 1 the second one's."""

    def in_turn(shared, index):
        health = current().health
        if index != oarlock.rank():
            rows = [health.for_stream(stream).row for stream in range(3)]
            until(lambda: sum(row.entered().world for row in rows) > 2)  # Two are the barriers.
        return step(shared, 100**index)

    streams = session.stream(), session.stream()
    for stream in streams:
        stream.call(oarlock.barrier).get()
    refs = [stream.call(in_turn, shared, index) for index, stream in enumerate(streams)]
    return [ref.gather() for ref in refs]


def total(x):
    return int(oarlock.allreduce(x))


def test_a_kept_group_sums_on_the_stream_that_calls_it(layout):
    with rig.open_session(2, layout) as session:
        method = session.call(lambda: oarlock.group([0, 1]).allreduce)
        assert crosswise(session, lambda method, x: int(method(x)), method) == [[2, 2], [200, 200]]


def test_a_kept_group_sends_on_the_stream_that_calls_it():
    with oarlock.Session(2) as session:
        group, first, second = session.call(oarlock.group, [0, 1]), session.stream(), session.stream()
        with slow_step():
            first.on(0).call(lambda group: group.send("first", 1), group).get()
            second.on(0).call(lambda group: group.send("second", 1), group).get()
            received = [each.on(1).call(lambda group: group.recv(0), group).get() for each in (second, first)]
        assert received == ["second", "first"]
        assert session.call(
            lambda g: isinstance(g, oarlock.Group) and g == oarlock.group([1, 0]), group
        ).get()


def warm_executor():
    pool, both = ThreadPoolExecutor(2), threading.Barrier(2)
    list(pool.map(lambda _: both.wait(), range(2)))
    return pool


def running_loop():
    (loop := asyncio.new_event_loop()).set_default_executor(warm_executor())
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


POOLS = {
    "executor": (warm_executor, lambda pool, x: pool.submit(total, x).result()),
    "multiprocessing": (lambda: ThreadPool(2), lambda pool, x: pool.apply(total, (x,))),
    "map by keyword": (lambda: ThreadPool(2), lambda pool, x: pool.map(func=total, iterable=[x])[0]),
    "kept submit": (lambda: warm_executor().submit, lambda submit, x: submit(total, x).result()),
    "kept map": (lambda: ThreadPool(2).map, lambda map_, x: map_(total, [x])[0]),
    "event loop": (
        running_loop,
        lambda loop, x: asyncio.run_coroutine_threadsafe(asyncio.to_thread(total, x), loop).result(),
    ),
}


@pytest.mark.parametrize("kind", POOLS)
def test_a_job_in_a_shared_pool_sums_on_the_stream_that_submitted_it(kind):
    make, step = POOLS[kind]
    with oarlock.Session(2) as session:
        pool = session.call(make)
        session.sync()
        assert crosswise(session, step, pool) == [[2, 2], [200, 200]]


def test_a_pools_callback_works_for_the_stream_that_submitted_it():
    def stream_of_callback(pool):
        seen = queue.Queue()
        pool.apply_async(int, (), {}, lambda _: seen.put(current().health.stream))
        return seen.get()

    with oarlock.Session(1) as session:
        pool = session.call(ThreadPool, 1)
        assert [each.call(stream_of_callback, pool).get() for each in (session.stream(), session)] == [1, 0]


def test_a_thread_that_python_did_not_start_needs_a_commands_context():
    def on_a_raw_thread(has_context):
        outcome, context = queue.Queue(), contextvars.copy_context() if has_context else contextvars.Context()
        _thread.start_new_thread(lambda: outcome.put((oarlock.rank(), context.run(total, 1))), ())
        return outcome.get()

    with oarlock.Session(2) as session:
        assert session.stream().call(on_a_raw_thread, True).gather() == [(0, 2), (1, 2)]
        with pytest.raises(oarlock.CollectiveMismatch, match="that no command started"):
            session.call(on_a_raw_thread, False).gather()


BYTES = np.zeros(4, np.uint8)
LOOK_ALIKES = {
    "allgather_object": ((1,), "allgatherv", (BYTES,)),
    "gather_object": ((1, 1), "gatherv", (BYTES, 1)),
    "scatter_object": (([1, 2],), "scatterv", (BYTES, None)),
    "alltoall_object": (([1, 2],), "alltoallv", (BYTES, [2, 2])),
}


@pytest.mark.parametrize("name", LOOK_ALIKES)
def test_a_collective_of_values_does_not_match_one_of_bytes(name):
    def call():
        arguments, other, others = LOOK_ALIKES[name]
        return getattr(oarlock, other)(*others) if oarlock.rank() else getattr(oarlock, name)(*arguments)

    with oarlock.Session(2) as session, pytest.raises(oarlock.CollectiveMismatch, match=f"0: {name}"):
        session.call(call).get(1)


class Wrapper:
    def __init__(self, values):
        self.values = values

    def __array__(self, dtype=None, copy=None):
        return self.values


@pytest.mark.parametrize(
    "wrap",
    [
        lambda x: collections.deque([x]),
        lambda x: [collections.UserList([x])],
        Wrapper,
        lambda x: [Wrapper(x)],
    ],
)
def test_a_mask_is_refused_in_any_container(local, wrap):
    with pytest.raises(oarlock.CommandError, match="would drop this array's mask"):
        local.call(lambda: oarlock.allreduce(wrap(np.ma.masked_equal([1, -9], -9)))).get()
    assert local.call(lambda: oarlock.allreduce(wrap(np.array([1, -9]))).ravel().tolist()).get() == [4, -36]


@pytest.mark.parametrize("name", ["allreduce", "reduce_scatter"])
def test_a_result_has_only_its_own_inputs_metadata(local, name):
    def metadata():
        dtypes = [
            np.dtype("f4", metadata={"unit": "m"}),
            np.dtype("f4"),
            np.dtype("f4", metadata={"unit": "s"}),
        ]
        results = [getattr(oarlock, name)(np.ones((4, 2), dtype)) for dtype in dtypes]
        return [dict(each.dtype.metadata or {}) for each in results]

    assert local.call(metadata).get() == [{"unit": "m"}, {}, {"unit": "s"}]


def test_an_array_of_the_other_byte_order_can_be_summed_in_place(local):
    def sum_in_place():
        x = np.arange(3, dtype=np.dtype("i4").newbyteorder())
        return oarlock.allreduce(x, out=x) is x, x.tolist()

    assert local.call(sum_in_place).get() == (True, [0, 4, 8])


def test_alltoall_may_write_into_the_array_that_its_input_wraps():
    def swap():
        x = np.repeat(3 * oarlock.rank() + np.arange(3), 1 << 20).reshape(3, -1)
        oarlock.alltoall(Wrapper(x), out=x)
        return [np.unique(row).tolist() for row in x]

    with oarlock.Session(3, transport="pipe") as session:
        assert session.call(swap).gather() == [[[rank], [rank + 3], [rank + 6]] for rank in range(3)]


def test_a_tag_may_be_a_numpy_integer(session):
    session.on(0).send(oarlock.send, "x", 1, tag=np.int64(3))
    assert session.on(1).call(oarlock.recv, 0, tag=np.uint8(3)).get() == "x"


def test_one_worker_can_sum_in_more_pairs_than_it_has_slots():
    def rounds():
        totals, rows = set(), current().health.table.rows
        for step in range(1, 5):
            for other in [oarlock.rank()] if oarlock.rank() else range(1, oarlock.size()):
                totals.add(int(oarlock.group([0, other]).allreduce(1)))
                while not oarlock.rank() and step < 4 and rows[other].pairs_entered[0] == step:
                    time.sleep(0.001)  # Until that partner waits in its next sum.
        return totals

    with oarlock.Session(18) as session:
        assert session.call(rounds).gather() == [{2}] * 18


class Alarm(Exception):
    pass


@pytest.mark.parametrize("where", ["Judge.check", "read_body", "leave_exchange", "load"])
def test_a_recv_that_a_signal_handler_breaks_off_never_drops_its_message(where):
    def receive():
        def profile(frame, event, _):
            if event == "call" and where in (frame.f_code.co_name, frame.f_code.co_qualname):
                signal.raise_signal(signal.SIGUSR1)

        signal.signal(signal.SIGUSR1, raise_alarm)
        sys.setprofile(profile)
        try:
            return oarlock.recv(0)
        except Alarm:
            return oarlock.recv(0)

    with oarlock.Session(2, transport="tcp") as session:
        with session.step():
            session.on(0).send(lambda: [oarlock.send(word, 1) for word in ("first", "second")])
            answer = session.on(1).call(receive)
        with pytest.raises(oarlock.CollectiveMismatch, match=r"broke off .*recv"):
            answer.get()


def test_an_error_from_code_that_looks_at_its_caller_is_not_taken_for_a_signal(local):
    class Nosy:
        def __array__(self, dtype=None, copy=None):
            caller = sys._getframe(1)
            raise ValueError(f"not for {caller.f_code.co_name}")

    with pytest.raises(oarlock.CommandError, match="not for"):
        local.call(lambda: oarlock.allreduce(Nosy())).get()
    rig.works(local)


def raise_alarm(*_):
    raise Alarm


def without_arguments(_, number, frame):
    del number, frame
    raise Alarm


def only_once(number, _):
    signal.signal(number, signal.SIG_IGN)
    raise Alarm


@pytest.mark.parametrize("handler", [raise_alarm, functools.partial(without_arguments, 0), only_once])
@pytest.mark.parametrize("kept", [False, True], ids=["function", "group"])
def test_a_sum_that_took_effect_is_not_tried_again_after_a_signal(kept, handler):
    def two_sums():
        def profile(frame, event, function):
            if event == "c_return" and function.__name__ == "run":
                signal.raise_signal(signal.SIGUSR1)

        allreduce = (oarlock.group([0, 1]) if kept else oarlock).allreduce
        signal.signal(signal.SIGUSR1, handler)
        if not oarlock.rank():
            return int(allreduce(1)), int(allreduce(100))
        sys.setprofile(profile)
        try:
            return int(allreduce(1))
        except Alarm:
            return int(allreduce(1))

    with oarlock.Session(2) as session, pytest.raises(oarlock.CollectiveMismatch, match="signal handler"):
        session.call(two_sums).gather()


def test_a_thread_that_a_later_stream_starts_is_waited_for_at_close(tmp_path):
    def save_at_the_end():
        threading.main_thread().join()
        (tmp_path / str(oarlock.rank())).write_text(str(threading.current_thread().daemon))

    with oarlock.Session(2) as session:
        session.stream().call(lambda: threading.Thread(target=save_at_the_end).start()).get()
    assert [path.read_text() for path in tmp_path.iterdir()] == ["False"] * 2


def crosswise_in_a_home_made_pool(session, job, threads):
    """The pool's threads come from the session's own stream, which stays in one command meanwhile."""

    def serve(jobs):
        def run():
            for context, x, future in (jobs.get() for _ in range(2 // threads)):
                future.set_result(job(context, x))

        pool = [threading.Thread(target=run) for _ in range(threads)]
        for act in (threading.Thread.start, threading.Thread.join):
            list(map(act, pool))

    def step(jobs, x):
        jobs.put((contextvars.copy_context(), x, future := Future()))
        return future.result()

    jobs = session.call(queue.SimpleQueue)
    session.send(serve, jobs)
    return crosswise(session, step, jobs)


def test_a_home_made_pool_that_two_streams_share_never_pairs_their_sums():
    with oarlock.Session(2) as session, pytest.raises(oarlock.CollectiveMismatch, match="several streams"):
        crosswise_in_a_home_made_pool(session, lambda _, x: total(x), threads=1)


def test_a_home_made_pool_sums_on_the_stream_whose_context_it_is_given():
    with oarlock.Session(2) as session:
        sums = crosswise_in_a_home_made_pool(session, lambda context, x: context.run(total, x), threads=2)
        assert sums == [[2, 2], [200, 200]]
