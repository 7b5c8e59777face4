"""A signal's handler finds every `out` whole, whoever fills it, and a late peer costs it no save."""

import os
import signal
import threading
import time

import numpy as np
import pytest

import oarlock
from oarlock._collectives.context import current_health
from oarlock._collectives.fills import between_handlers
from tests.host.test_run_scripts import RUN, finish, notes
from tests.support.processes import until


def hand_over(x, value):
    peer = 1 - oarlock.rank()
    for sender in range(2):
        oarlock.recv(peer, out=x) if sender == peer else oarlock.send(np.full_like(x, 2 * value), peer)


FILLS = {
    "a sum": lambda x, value: oarlock.allreduce(np.full_like(x, value), out=x),
    "a sum in place": lambda x, value: oarlock.allreduce(x, out=x),
    "an allgather": lambda x, value: oarlock.allgather(
        np.full(len(x) // 2, 2.0 * value), out=x.reshape(2, -1)
    ),
    "a recv": hand_over,
}


@pytest.mark.parametrize("name", FILLS)
def test_a_handler_sees_no_half_of_another_streams_sum(name):
    def look_often(x):
        def look(*_):
            signal.signal(signal.SIGUSR1, signal.SIG_IGN)  # As one does that must not be interrupted.
            first = set(x[::100_000])
            time.sleep(0.002)
            seen.append(first | set(x[::100_000]))
            signal.signal(signal.SIGUSR1, look)

        seen = []
        signal.signal(signal.SIGUSR1, look)
        oarlock.store().set(f"looks {oarlock.rank()}", b"")
        while not oarlock.store().check([f"filled {oarlock.rank()}"]):
            signal.raise_signal(signal.SIGUSR1)
        return max(map(len, seen)), set(x[::100_000])

    def fill_often(x):
        oarlock.store().wait([f"looks {oarlock.rank()}"], 60)
        for value in range(11):
            FILLS[name](x, value)
        oarlock.store().set(f"filled {oarlock.rank()}", b"")

    with oarlock.Session(2) as session:
        x, stream = session.call(np.ones, 4_000_000), session.stream()
        with session.step():
            looking = session.call(look_often, x)
        with stream.step():
            stream.send(fill_often, x)
        assert looking.gather() == [(1, {2048 if name == "a sum in place" else 20})] * 2


@pytest.mark.parametrize("way", ["lock", "join", "event", "a thread of its own"])
def test_a_handler_may_wait_for_another_threads_step(way):
    def train():
        def step():
            with stepping:
                in_step.set()
                in_handler.wait()
                for _ in range(3):
                    oarlock.allreduce(x, out=x)
            stepped.set()

        def save(*_):
            in_handler.set()
            if way == "a thread of its own":
                (waiter := threading.Thread(target=stepped.wait)).start()
                waiter.join()
            else:
                {"lock": stepping.acquire, "join": trainer.join, "event": lambda: stepped.wait(600)}[way]()
            saved.append(x.tolist())

        x, saved, stepping = np.ones(2), [], threading.Lock()
        in_step, in_handler, stepped = (threading.Event() for _ in range(3))
        signal.signal(signal.SIGUSR1, save)
        (trainer := threading.Thread(target=step)).start()
        in_step.wait()
        signal.raise_signal(signal.SIGUSR1)
        trainer.join()
        return saved

    with oarlock.Session(2) as session:
        assert session.call(train).gather() == [[[8, 8]]] * 2


def test_nothing_is_filled_while_a_handlers_own_thread_writes_its_save():
    def train():
        def write():
            in_handler.set()
            time.sleep(0.5)
            saved.append(x.tolist())

        def save(*_):
            (writer := threading.Thread(target=write)).start()
            writer.join()

        x, saved, in_handler = np.ones(2), [], threading.Event()
        signal.signal(signal.SIGUSR1, save)
        (trainer := threading.Thread(target=lambda: (in_handler.wait(), oarlock.allreduce(x, out=x)))).start()
        signal.raise_signal(signal.SIGUSR1)
        trainer.join()
        return [*saved, x.tolist()]

    with oarlock.Session(2) as session:
        assert session.call(train).gather() == [[[1, 1], [2, 2]]] * 2


@pytest.mark.parametrize("is_busy", [False, True])
def test_a_long_handler_that_holds_up_another_stream_needs_busy(is_busy):
    def save(*_):
        with oarlock.busy(60 if is_busy else 0.01):
            oarlock.store().set("saving", b"")
            time.sleep(5)

    def add_twice():
        oarlock.store().wait(["saving"], 60)
        return oarlock.allreduce(oarlock.allreduce(x := np.ones(1), out=x)).item()

    def run():
        with oarlock.Session(2, stall_timeout_s=3) as session:
            stream = session.stream()
            session.on(0).call(lambda: bool(signal.signal(signal.SIGUSR1, save))).get()
            os.kill(session.members[0].pid, signal.SIGUSR1)
            return stream.call(add_twice).get()

    if is_busy:
        assert run() == 4
    else:
        with pytest.raises(oarlock.WorkerStuck, match="between_handlers"):
            run()


def test_a_broadcast_never_writes_to_its_roots_array(tmp_path):
    def step():
        signal.signal(signal.SIGUSR1, print)
        x = np.memmap(path := tmp_path / str(oarlock.rank()), np.int64, "w+", shape=2)
        os.utime(path, (0, 0))
        oarlock.broadcast(x, 0, out=x)
        return path.stat().st_mtime > 0

    with oarlock.Session(2) as session:
        assert session.call(step).gather() == [False, True]


def test_a_fork_may_run_its_handler_though_its_parent_was_filling():
    def fork_during_a_fill():
        def stay():
            with between_handlers(current_health()):
                is_filling.set()
                has_forked.wait()

        is_filling, has_forked = threading.Event(), threading.Event()
        signal.signal(signal.SIGUSR1, lambda *_: os._exit(7))
        threading.Thread(target=stay).start()
        is_filling.wait()
        if not (child := os.fork()):
            signal.raise_signal(signal.SIGUSR1)
        has_forked.set()
        return os.waitstatus_to_exitcode(until(lambda: os.waitpid(child, os.WNOHANG)[1]))

    with oarlock.Session(1) as session:
        assert session.call(fork_during_a_fill).get() == 7


def behind_a_late_peer(folder, handler, call):
    """Rank 0 gets SIGTERM in a call whose last rank comes only after the handler, and runs none itself."""
    source = f"""
        import numpy as np, oarlock
        x = np.ones(4_000_000)
        def stop(*_):
            signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The generation's end sends another.
            note(f"saw {{x.mean()}} ")
            try:
                {handler}
            finally:
                note("handled")
        def signal_in_the_call():
            while not oarlock._collectives.context.current().health.is_waiting():
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGTERM)
        if rank == 0:
            signal.signal(signal.SIGTERM, stop)
            threading.Thread(target=signal_in_the_call).start()
        rank == 2 and await_notes("handled0")
        try:
            note(f"got {{np.mean({call})}} ")
        except SystemExit:
            note("left")
    """
    status, _, errors = finish(folder, source, *RUN, "-n", "3")
    assert notes(folder, "saw") == ["saw 1.0 0"]
    return status, notes(folder, "got"), errors


SUM = "oarlock.allreduce(x, out=x)"


@pytest.mark.long
def test_a_handler_that_calls_a_helper_keeps_its_save_behind_a_long_native_call(tmp_path):
    source = """
        import ctypes, oarlock
        signal.signal(signal.SIGTERM, lambda *_: note("stop"))
        def signal_in_the_call():
            while not oarlock._collectives.context.current().health.is_waiting():
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGTERM)
        ctypes.CDLL(None).sleep(25) if rank else threading.Thread(target=signal_in_the_call).start()
        oarlock.barrier()
        note("saved")
    """
    finish(tmp_path, source, *RUN, "-n", "2")
    assert notes(tmp_path, "saved")


@pytest.mark.long
def test_a_sum_goes_on_after_an_overdue_handler_that_sees_only_its_input(tmp_path):
    assert behind_a_late_peer(tmp_path, "pass", SUM)[:2] == (0, [f"got 3.0 {rank}" for rank in range(3)])


@pytest.mark.long
@pytest.mark.parametrize(
    ("handler", "why"),
    [("x.fill(0)", "changed an array"), ("oarlock.barrier()", "needed them too"), ("sys.exit()", "raised")],
)
def test_an_overdue_handler_that_disturbs_its_call_ends_the_generation(tmp_path, handler, why):
    status, results, errors = behind_a_late_peer(tmp_path, handler, SUM)
    assert status and f"after it got SIGTERM, and its handler {why}" in errors
    assert not results and bool(notes(tmp_path, "left")) == (why == "raised")


@pytest.mark.long
def test_an_overdue_handler_cannot_change_part_of_a_value_that_is_being_sent(tmp_path):
    call = "oarlock.recv(0)['x'] if rank == 2 else rank or oarlock.send({'x': x}, 2) or 0"
    status, results, errors = behind_a_late_peer(tmp_path, "x.fill(0)", call)
    assert status and "changed an array" in errors and results == ["got 1.0 1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the runtime takes no part in such a write")
def test_a_handler_sees_no_half_of_what_the_programs_own_thread_writes():
    def train():
        def step():
            x[0] += 1
            signal.raise_signal(signal.SIGUSR1)
            until(lambda: saved)
            x[1] += 1

        x, saved = np.zeros(2), []
        signal.signal(signal.SIGUSR1, lambda *_: saved.append(x.tolist()))
        (trainer := threading.Thread(target=step)).start()
        until(lambda: not trainer.is_alive())
        return saved[0]

    with oarlock.Session(1) as session:
        assert session.call(train).get() in ([0, 0], [1, 1])
