"""Other threads cannot hide a hung command, and do not get a working one blamed."""

import asyncio
import contextlib
import importlib
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import pytest

import oarlock
from tests.health.test_thread_waits import leave_to_the_executor
from tests.support import sessions as rig
from tests.support import work

STALL_S = 2
LONG_S = 2.5 * STALL_S


@contextlib.contextmanager
def three_workers(**settings):
    with oarlock.Session(3, **settings) as session:
        with session.busy(60):  # Importing this module may take longer than the limits here.
            session.call(lambda: importlib.import_module(__name__) and None).get()
        yield session


def start(target, *arguments):
    def quietly():
        with contextlib.suppress(oarlock.SessionEnded):
            target(*arguments)

    (thread := threading.Thread(target=quietly, daemon=True)).start()
    return thread


def report(to, seconds=600):
    for _ in range(int(seconds * 10)):
        oarlock.send("alive", to)
        time.sleep(0.1)


def work_and_send(to, seconds):
    with oarlock.busy(600):
        time.sleep(seconds)
    oarlock.send("done", to)


def keep_working():
    while True:
        oarlock.group([oarlock.rank()]).barrier()
        time.sleep(0.1)


ASIDES = {
    "sends": lambda: start(report, 2),
    "listens": lambda: start(oarlock.recv, 2),
    "a job that nobody awaits sends": lambda: ThreadPoolExecutor(1).submit(report, 2),
    "a job that another thread awaits sends": lambda: start(ThreadPoolExecutor(1).submit(report, 2).result),
    "does collectives": lambda: start(keep_working),
}
NEEDS = {
    "a sum": lambda: oarlock.group([0, 1]).allreduce(1),
    "a recv": lambda: oarlock.recv(1),
    "a send": lambda: oarlock.send(work.pattern(8 * rig.MB), 1),
}


@pytest.mark.parametrize("need", NEEDS)
@pytest.mark.parametrize("aside", ASIDES)
def test_another_threads_messages_do_not_hide_a_hang(aside, need):
    def hang_or_wait():
        if oarlock.rank() == 0:
            return NEEDS[need]()
        ASIDES[aside]()
        work.block_forever()

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(2).send(keep_working)
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.on([0, 1]).call(hang_or_wait).get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1 and "Another thread's messages count only" in caught.value.cause


@pytest.mark.parametrize("aside", ASIDES)
def test_another_threads_messages_do_not_hide_a_deadlock(aside):
    def deadlock():
        ASIDES[aside]()
        oarlock.recv(1 - oarlock.rank())

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.on(2).send(keep_working)
        with pytest.raises(oarlock.WorkerStuck, match="cycle of waits"):
            session.on([0, 1]).call(deadlock).get(timeout_s=rig.PROMISE_S)


def test_a_job_whose_future_an_event_loop_holds_does_not_hide_a_hang():
    async def hang():
        asyncio.get_running_loop().run_in_executor(None, report, 2)
        await asyncio.Event().wait()

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        ref = session.on([0, 1]).call(lambda: asyncio.run(hang()) if oarlock.rank() else NEEDS["a sum"]())
        ref.get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1


def meet(ranks, seconds=600):
    """The last member is slow, so that the others mostly wait."""
    for _ in range(int(seconds * 2)):
        time.sleep(0.5 * (oarlock.rank() == ranks[-1]))
        oarlock.group(ranks).barrier()


@pytest.mark.parametrize("need", [*NEEDS, "the end of the command"])
def test_another_threads_collectives_with_a_third_rank_do_not_hide_a_hang(need):
    def step():
        oarlock.barrier()
        if oarlock.rank() == 0:
            return NEEDS.get(need, int)()
        if oarlock.rank() == 2:
            return meet([1, 2])
        start(meet, [1, 2])
        work.block_forever()

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.call(step).gather(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1


def chat(peer):
    while True:
        oarlock.send("ping", peer)
        oarlock.recv(peer)
        time.sleep(0.5 * (oarlock.rank() == 2))


@pytest.mark.parametrize("command", ["hangs", "waits for the first rank"])
@pytest.mark.parametrize("threads", ["one", "two"])
def test_a_threads_messages_to_one_rank_hide_no_hang_from_another(threads, command):
    def step():
        if oarlock.rank() == 0:
            return oarlock.recv(1), oarlock.recv(1)
        if oarlock.rank() == 2:
            return chat(1)
        start(lambda: (oarlock.send("settings", 0), chat(2) if threads == "one" else start(chat, 2)))
        return work.block_forever() if command == "hangs" else oarlock.recv(0)

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.call(step).get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1 if command == "hangs" else "cycle of waits" in caught.value.cause


def on_an_engine(function, *arguments):
    """The command cannot be seen to wait for that thread."""
    results = queue.SimpleQueue()
    start(lambda: results.put(function(*arguments)))
    return results.get()


@pytest.mark.parametrize("fault", ["hangs", "deadlocks"])
def test_a_third_threads_messages_hide_no_fault_of_threads_that_do_collectives(fault):
    def engine():
        if fault == "hangs" and oarlock.rank() == 1:
            work.block_forever()
        oarlock.group(sorted([oarlock.rank(), (oarlock.rank() + 1) % 3])).barrier()

    def step():
        start(report, (oarlock.rank() + 1) % 3)
        on_an_engine(engine)

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.call(step).get(timeout_s=rig.PROMISE_S)
    assert caught.value.rank == 1 if fault == "hangs" else "cycle of waits" in caught.value.cause


def test_threads_that_do_collectives_may_wait_for_each_other_and_put_off_the_command_timeout():
    def engine():
        if oarlock.rank():
            meet([1, 2], LONG_S)
        return int(oarlock.allreduce(1))

    def step():
        with oarlock.busy(600) if oarlock.rank() == 0 else contextlib.nullcontext():
            return on_an_engine(engine)

    with three_workers(stall_timeout_s=STALL_S, command_timeout_s=STALL_S + 1) as session:
        assert session.call(step).gather() == [3] * 3


@pytest.mark.parametrize("collective", [oarlock.allreduce, oarlock.broadcast], ids=lambda each: each.__name__)
def test_a_thread_that_shares_a_collective_with_a_command_answers_to_it(collective):
    def step():
        if oarlock.rank() == 2:
            with oarlock.busy(600):
                time.sleep(LONG_S)
        value = work.pattern(8 * rig.MB) // 4
        return len(on_an_engine(collective, value) if oarlock.rank() == 1 else collective(value))

    with three_workers(stall_timeout_s=STALL_S, transport="tcp") as session:
        assert len(set(session.call(step).gather())) == 1


def test_a_command_that_waits_for_a_pools_last_send_is_not_stuck():
    def step(count):
        if oarlock.rank() == 0:
            with ThreadPoolExecutor(1) as pool:
                [pool.submit(oarlock.send, bytes(4 * rig.MB), 1) for _ in range(count)][-1].result()
        for _ in range(count * (oarlock.rank() == 1)):
            oarlock.recv(0)
            time.sleep(0.25)
        oarlock.barrier()

    with three_workers(stall_timeout_s=STALL_S) as session:
        assert session.call(step, int(4 * LONG_S)).gather() == [None] * 3


def test_an_endless_job_does_not_hide_that_the_one_behind_it_never_starts():
    def step():
        if oarlock.rank():
            (pool := ThreadPoolExecutor(1)).submit(report, 2)
            pool.submit(int).result()
        NEEDS["a sum"]()

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck):
        session.on([0, 1]).call(step).get(timeout_s=rig.PROMISE_S)


@pytest.mark.parametrize("where", ["initializer", "callback"])
def test_a_command_that_waits_for_a_pool_waits_for_what_its_thread_does_between_jobs(where):
    def step():
        if oarlock.rank() == 2:
            meet([1, 2], LONG_S)
        elif oarlock.rank() == 1:
            pool = ThreadPoolExecutor(1, initializer=lambda: where == "initializer" and meet([1, 2], LONG_S))
            first = pool.submit((added := threading.Event()).wait)
            first.add_done_callback(lambda _: where == "callback" and meet([1, 2], LONG_S))
            added.set()
            pool.submit(int).result()
        return int(oarlock.allreduce(1))

    with three_workers(stall_timeout_s=STALL_S) as session:
        assert session.call(step).gather() == [3] * 3


def test_sums_of_every_ranks_thread_hide_no_hang_from_a_recv():
    def step():
        start(meet, [0, 1, 2])
        return work.block_forever() if oarlock.rank() == 1 else oarlock.recv(1)

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck):
        session.call(step).get(timeout_s=rig.PROMISE_S)


def test_a_thread_that_deals_values_out_may_wait_for_one_rank_while_another_waits_for_it():
    def deal():
        for rank in (0, 2, 0, 2, 0):
            oarlock.send(bytes(8 * rig.MB), rank)

    def step():
        if oarlock.rank() == 1:
            return on_an_engine(deal)
        oarlock.recv(1)
        with oarlock.busy(600):
            time.sleep(LONG_S * (oarlock.rank() == 2))
        return len([oarlock.recv(1) for _ in range(1 + (oarlock.rank() == 0))])

    with three_workers(stall_timeout_s=STALL_S) as session:
        assert session.call(step).gather() == [2, None, 1]


def test_a_busy_command_may_be_waited_for_by_the_rank_that_its_thread_listens_to():
    def step():
        if oarlock.rank() == 0:
            return oarlock.send(oarlock.recv(1), 1)
        listener = start(oarlock.recv, 0)
        work_and_send(0, LONG_S)
        return listener.join()

    with three_workers(stall_timeout_s=STALL_S) as session:
        assert session.on([0, 1]).call(step).gather() == [None] * 2


def test_another_threads_messages_do_not_put_off_the_command_timeout():
    with three_workers(command_timeout_s=STALL_S) as session:
        ref = session.on(1).call(lambda: (start(report, 2), work.block_forever()))
        with pytest.raises(oarlock.WorkerStuck, match="command_timeout_s"):
            ref.get(timeout_s=rig.PROMISE_S)


async def in_a_loop(*call):
    await asyncio.to_thread(*call)


WAYS = {
    "join": lambda *call: start(*call).join(),
    "two joins": lambda *call: start(lambda: start(*call).join()).join(),
    "future": lambda *call: ThreadPoolExecutor(1).submit(*call).result(),
    "to_thread": lambda *call: asyncio.run(in_a_loop(*call)),
}


@pytest.mark.parametrize("sends", [True, False], ids=["sends", "receives"])
@pytest.mark.parametrize("way", WAYS)
def test_the_messages_of_a_thread_that_the_command_waits_for_are_its_own(way, sends):
    def step():
        if oarlock.rank() == 1:
            WAYS[way](*((report, 2, LONG_S) if sends else (oarlock.recv, 2)))
        return int(oarlock.group([0, 1]).allreduce(1))

    with three_workers(stall_timeout_s=STALL_S) as session:
        with session.step():
            if not sends:
                session.on(2).send(work_and_send, 1, LONG_S)
            answer = session.on([0, 1]).call(step)
        assert answer.gather() == [2, 2]


@pytest.mark.parametrize("command", ["computes", "waits for the receiver"])
def test_a_thread_that_passes_values_on_answers_to_its_own_peer(command, gate):
    def forward():
        oarlock.send("ready", 0)
        oarlock.send(oarlock.recv(2), 0)

    def receive():
        values = oarlock.recv(1), oarlock.recv(1)
        oarlock.send("thanks", 1)
        gate.open()
        return values

    def run():
        start(forward)
        {"computes": gate.wait, "waits for the receiver": lambda: oarlock.recv(0)}[command]()

    with three_workers(stall_timeout_s=STALL_S) as session:
        with session.step():
            session.on(2).send(work_and_send, 1, LONG_S)
            session.on(1).send(run)
            answer = session.on(0).call(receive)
        assert answer.get() == ("ready", "done")


FURTHER_WAITS = {
    "ThreadPool": lambda function, *arguments: ThreadPool(1).apply(function, arguments),
    "the end of asyncio.run": lambda *call: asyncio.run(leave_to_the_executor(*call)),
}


@pytest.mark.parametrize("way", FURTHER_WAITS)
def test_a_command_that_waits_for_its_threads_collectives_is_not_stuck(way):
    def step():
        if oarlock.rank() == 1:
            FURTHER_WAITS[way](meet, [1, 2], 2 * LONG_S)
        elif oarlock.rank() == 2:
            meet([1, 2], 2 * LONG_S)
        oarlock.barrier()

    with three_workers(stall_timeout_s=STALL_S) as session:
        session.call(step).gather()


def test_a_thread_pools_job_that_loops_hides_no_job_that_hangs():
    def step():
        if oarlock.rank() == 1:
            (pool := ThreadPool(2)).apply_async(report, [2])
            pool.apply(time.sleep, [600])
        elif oarlock.rank() == 0:
            oarlock.recv(1)

    with (
        three_workers(stall_timeout_s=STALL_S) as session,
        pytest.raises(oarlock.WorkerStuck, match="rank 1"),
    ):
        session.call(step).get(timeout_s=rig.PROMISE_S)


def test_sums_of_every_ranks_thread_hide_no_cycle():
    def step():
        start(meet, [0, 1, 2])
        oarlock.recv((oarlock.rank() + 1) % 3)

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.call(step).get(timeout_s=rig.PROMISE_S)
    assert "cycle of waits" in caught.value.cause and "barrier" not in caught.value.cause


def test_a_thread_that_serves_a_third_rank_hides_no_cycle():
    def step():
        while oarlock.rank() == 2:
            oarlock.recv(1)
        if oarlock.rank() == 1:
            start(report, 2)
        oarlock.recv(1 - oarlock.rank())

    with three_workers(stall_timeout_s=STALL_S) as session, pytest.raises(oarlock.WorkerStuck) as caught:
        session.call(step).get(timeout_s=rig.PROMISE_S)
    assert "cycle of waits" in caught.value.cause


def test_commands_may_wait_for_each_other_while_a_thread_of_one_deals_values_out():
    def deal():
        oarlock.send("first", 0)
        report(2, 0.1)
        oarlock.send(oarlock.recv(2), 0)

    def step():
        if oarlock.rank() == 2:
            oarlock.recv(1)
            return work_and_send(1, LONG_S)
        if oarlock.rank() == 1:
            start(deal)
            return oarlock.recv(0)
        return oarlock.send([oarlock.recv(1), oarlock.recv(1)], 1)

    with three_workers(stall_timeout_s=STALL_S) as session:
        assert session.call(step).get(1) == ["first", "done"]
