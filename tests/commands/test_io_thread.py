"""All of a program's sessions share one thread for I/O, and none can hold the others up for long."""

import asyncio
import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller import io_thread
from oarlock._protocol.commands import identity
from tests.support import sessions as rig
from tests.support.processes import until


@pytest.fixture
def pair(monkeypatch):
    """Only the thread for I/O reads their replies."""
    monkeypatch.setattr(io_thread, "LATE_S", 3600)
    with oarlock.Session(1, transport="tcp") as first, oarlock.Session(1, transport="tcp") as second:
        yield first, second


def test_sessions_share_it_and_the_last_leaves_nothing():
    source = """
import os, threading, oarlock
from oarlock._controller import io_thread
io_thread.LATE_S = 3600
def own():
    return sorted(each.name for each in threading.enumerate() if each.name.startswith("oarlock-io"))
oarlock.Session(1).close()
descriptors = len(os.listdir("/proc/self/fd"))
for _ in range(2):
    sessions = [oarlock.Session(1) for _ in range(3)]
    assert own() == ["oarlock-io", "oarlock-io-watch"]
    while sessions:
        assert {each.call(abs, -1).get() for each in sessions} == {1}
        sessions.pop(0).close()
    assert not own() and len(os.listdir("/proc/self/fd")) == descriptors
print("done")
"""
    assert rig.run(source).strip() == "done"


def test_one_that_blocks_it_holds_up_no_other_and_goes_on_afterwards(pair):
    before = sum(each.name == "oarlock-io" for each in threading.enumerate())
    for blocked, other in pair, pair[::-1], pair:
        is_blocked, may_go_on = threading.Event(), threading.Event()
        blocked._generation.soon(lambda a=is_blocked, b=may_go_on: (a.set(), b.wait(60)))
        assert is_blocked.wait(60)
        late = blocked.call(abs, -2).fetch()
        assert other.call(abs, -1).get(timeout_s=60) == 1 and not late.done()
        may_go_on.set()
        assert late.result(60) == 2
    until(lambda: sum(each.name == "oarlock-io" for each in threading.enumerate()) <= before)


def test_one_that_keeps_being_late_is_split_and_loses_no_reply_and_no_timer(monkeypatch):
    def serve(session):
        while len({each._generation.loop_ident for each in sessions}) < len(sessions):
            assert session.call(abs, -1).get(timeout_s=60) == 1
        reports = session._generation.health._words[0]
        until(lambda: session._generation.health._words[0] > reports + 1)

    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(oarlock.Session(1, transport="tcp")) for _ in range(4)]
        monkeypatch.setattr(io_thread, "LATE_S", -1)
        list(stack.enter_context(ThreadPoolExecutor(4)).map(serve, sessions))
    hosts = [each._generation._tenant._host for each in sessions]
    until(lambda: not any(thread.is_alive() for host in hosts if not host.tenants for thread in host.threads))


def test_a_signal_handler_that_has_interrupted_one_session_may_close_another(pair):
    first, second = pair
    with first._generation.results.lock:
        late = first.call(abs, -1).fetch()
        until(lambda: first._generation._tenant.missed is not None)
        second.close()
    assert late.result(60) == 1


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_an_error_on_it_ends_only_its_own_generation(pair):
    first, second = pair
    first._generation.soon(lambda: 1 / 0)
    with pytest.raises(oarlock.SessionEnded, match="could not go on"):
        until(lambda: first.call(int).get())
    assert second.call(abs, -1).get() == 1


def test_a_fault_ends_only_its_own_generation(pair):
    first, second = pair
    os.kill(first.members[0].pid, signal.SIGKILL)
    with pytest.raises(oarlock.WorkerLost):
        until(lambda: first.call(int).get())
    assert second.call(abs, -1).get() == 1


def test_a_forked_child_gets_its_own():
    source = """
import os, oarlock
with oarlock.Session(1) as parents:
    if not (child := os.fork()):
        with oarlock.Session(1, transport="tcp") as own:
            answer = own.call(abs, -7).get()
        os._exit(answer)
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), parents.call(abs, -1).get())
"""
    assert rig.run(source).split() == ["7", "1"]


def test_loops_on_several_threads_each_get_their_own_values_and_errors(pair):
    async def ask(session, number):
        value = [number, np.full(3, number), {"pickled": number}, "x"][number % 4]
        async with session.step():
            ref = await session.aio.call(int if number % 4 == 3 else identity, value)
        with pytest.raises(oarlock.CommandError) if number % 4 == 3 else contextlib.nullcontext():
            assert repr(await ref.aio.get()) == repr(value)

    async def serve(first):
        await asyncio.gather(*(ask(pair[each // 4 % 2], each) for each in range(first, first + 200)))

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(asyncio.run, map(serve, (0, 1000, 2000))))


def test_a_value_that_comes_after_its_loop_has_closed_harms_nothing(pair, gate):
    async def begin():
        task = asyncio.create_task(session.call(gate.wait).aio.get())
        await asyncio.sleep(0)
        return task

    session, loop = pair[0], asyncio.new_event_loop()
    task = loop.run_until_complete(begin())
    loop.close()
    task._log_destroy_pending = False
    gate.open()
    assert session.call(abs, -1).get() == 1
