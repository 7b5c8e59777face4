"""A close that succeeds has lost nothing, and nothing can leave one half done."""

import atexit
import contextlib
import importlib
import math
import os
import signal
import sys
import threading
import time
import types
import weakref
from concurrent.futures import ThreadPoolExecutor
from traceback import extract_stack

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import Process, until


def test_a_close_that_kills_a_command_raises_once(session, gate):
    with session.busy(600):
        session.stream().on(3).send(gate.wait)
    with pytest.raises(oarlock.SessionClosed, match=r"unfinished commands.*longer timeout_s"):
        session.close(0.2)
    session.close()


def test_a_close_raises_if_a_worker_does_not_exit_cleanly(session):
    session.on(3).call(lambda: bool(atexit.register(os._exit, 9))).get()
    with pytest.raises(oarlock.SessionClosed, match="exited with status 9") as caught:
        session.close(60)
    assert (caught.value.rank, caught.value.host) == (3, session.members[3].host)


@pytest.mark.parametrize("is_read", [False, True])
def test_a_close_raises_the_death_of_an_idle_worker_unless_the_program_knows(local, is_read):
    local.sync()
    Process(local.members[0].pid).kill()
    until(lambda: local.ending if is_read else "WorkerLost" in repr(local))
    with contextlib.nullcontext() if is_read else pytest.raises(oarlock.WorkerLost):
        local.close()


@pytest.mark.parametrize("kind", ["plain", "daemon", "catching"])
def test_a_close_raises_if_it_breaks_off_a_thread_that_it_waits_for(local, kind):
    def wait():
        with contextlib.suppress(oarlock.SessionEnded if kind == "catching" else ()):
            oarlock.store().wait(["never"], timeout_s=600)

    local.on(2).call(lambda: threading.Thread(target=wait, daemon=kind == "daemon").start()).get()
    raises = pytest.raises(oarlock.SessionClosed, match=r"rank 2 .* broke one off")
    with raises if kind == "plain" else contextlib.nullcontext():
        local.close(60)


def _in_a_pool(work):
    (pool := ThreadPoolExecutor(1)).submit(work)
    return pool


def _as_an_initializer(work):
    ThreadPoolExecutor(1, initializer=work).submit(int)


def _as_a_callback(work):
    added = threading.Event()
    ThreadPoolExecutor(1).submit(added.wait).add_done_callback(lambda _: work())
    added.set()


def _in_a_daemons_pool(work):
    (thread := threading.Thread(target=_in_a_pool, args=[work], daemon=True)).start()
    thread.join()


def _under_another_hook(work):
    threading.excepthook = lambda _: None
    threading.Thread(target=work).start()


@pytest.mark.parametrize(
    "start", [_in_a_pool, _as_an_initializer, _as_a_callback, _in_a_daemons_pool, _under_another_hook]
)
@pytest.mark.parametrize("outcome", ["raised", "wrapped", "caught"])
def test_a_close_raises_if_it_breaks_off_a_pools_job(local, start, outcome):
    def wait():
        try:
            oarlock.store().wait(["never"], timeout_s=600)
        except oarlock.SessionClosed:
            if outcome == "raised":
                raise
            if outcome == "wrapped":
                raise OSError("not saved") from None

    local.on(2).call(lambda: bool(start(wait))).get()
    raises = pytest.raises(oarlock.SessionClosed, match=r"rank 2 .* broke one off")
    with contextlib.nullcontext() if outcome == "caught" or start is _in_a_daemons_pool else raises:
        local.close(60)


def _for_weakref(work):
    return weakref.finalize(sys, work)


def _for_multiprocessing(work):
    return importlib.import_module("multiprocessing.util").Finalize(None, work, exitpriority=0)


def _for_a_handlers_thread(work):
    return atexit.register(lambda: ((thread := threading.Thread(target=work)).start(), thread.join()))


@pytest.mark.parametrize(
    "register", [atexit.register, _for_weakref, _for_multiprocessing, _for_a_handlers_thread]
)
@pytest.mark.parametrize("outcome", ["raised", "wrapped", "caught", "another error"])
def test_a_close_raises_if_it_breaks_off_an_exit_handler(local, register, outcome):
    def save():
        try:
            oarlock.barrier() if outcome == "wrapped" else oarlock.store().set("saved", b"")
        except oarlock.SessionClosed:
            if outcome == "raised":
                raise
            if outcome == "wrapped":
                raise OSError("not saved") from None
        if outcome == "another error":
            raise OSError("not tidied")

    local.on(2).call(lambda: bool(register(save))).get()
    raises = pytest.raises(oarlock.SessionClosed, match=r"rank 2 .* exit handler: .* in a command")
    with raises if outcome in ("raised", "wrapped") else contextlib.nullcontext():
        local.close(60)


def _in_a_cycle(owner):
    owner.itself = owner
    return owner


def _in_a_module(owner):
    sys.modules["saver"] = module = types.ModuleType("saver")
    module.owner = owner


def _in_an_older_module(owner):
    work.owner = owner


def _under_another_unraisable_hook(owner):
    sys.unraisablehook = lambda _: None
    return owner


@pytest.mark.parametrize(
    "keep",
    [lambda owner: owner, _in_a_cycle, _in_a_module, _in_an_older_module, _under_another_unraisable_hook],
)
@pytest.mark.parametrize("outcome", ["raised", "wrapped", "caught, and another error"])
def test_a_close_raises_if_it_breaks_off_a_finalizer(keep, outcome):
    class Saver:
        def __init__(self):
            self.store, self.ending = oarlock.store(), oarlock.SessionClosed

        def __del__(self):
            try:
                self.store.set("saved", b"")
            except self.ending:
                if outcome == "raised":
                    raise
                if outcome == "wrapped":
                    raise OSError("not saved") from None
            raise OSError("not tidied")

    with oarlock.Session(1) as session:
        _kept = session.call(lambda: keep(Saver()))
        raises = pytest.raises(oarlock.SessionClosed, match=r"rank 0 .* finalizer .* in a command")
        with raises if outcome in ("raised", "wrapped") else contextlib.nullcontext():
            session.close(60)


@pytest.mark.parametrize(
    ("call", "is_lost"), [("store().add('n', 1)", True), ("barrier()", True), ("rank()", False)]
)
def test_a_globals_finalizer_may_be_the_first_to_name_a_call(tmp_path, call, is_lost):
    source = f"""import oarlock
class Saver:
    def __del__(self, mkdir=__import__("os").mkdir):
        oarlock.{call}
        mkdir({str(tmp_path / "saved")!r})
saver = Saver()"""

    def load():
        exec(source, vars(sys.modules.setdefault("saving", types.ModuleType("saving"))))

    with oarlock.Session(2) as session:
        session.on(0).send(load)
        with pytest.raises(oarlock.SessionClosed, match="finalizer") if is_lost else contextlib.nullcontext():
            session.close(60)
    assert (tmp_path / "saved").exists() != is_lost


def test_a_daemons_clean_up_does_not_fail_a_close(local):
    def batches():
        try:
            yield
        finally:
            oarlock.store().delete("reading")

    def read(has_ended):
        with contextlib.suppress(oarlock.SessionClosed):
            for _ in batches():
                oarlock.store().wait(["never"], timeout_s=600)
        has_ended.set()

    def start():
        atexit.register((has_ended := threading.Event()).wait)
        threading.Thread(target=read, args=[has_ended], daemon=True).start()

    local.on(0).call(start).get()
    local.close(60)


def test_a_jobs_own_error_does_not_fail_a_close(local):
    def fail_at_the_end():
        with contextlib.suppress(oarlock.SessionClosed):
            oarlock.store().wait(["never"], timeout_s=600)
        next(iter(()))

    local.on(0).call(lambda: bool(_in_a_pool(fail_at_the_end))).get()
    local.close(60)


def test_every_thread_that_closes_hears_of_lost_work_once(local, gate):
    local.send(gate.wait)
    with ThreadPoolExecutor(1) as thread:
        assert isinstance(thread.submit(local.close, 0.1).exception(60), oarlock.SessionClosed)
    with pytest.raises(oarlock.SessionClosed, match="unfinished"):
        local.close()
    local.close()


@pytest.mark.parametrize("timeout_s", [math.inf, 1e300])
def test_a_close_may_have_no_limit(session, tmp_path, timeout_s):
    session.on(3).send(atexit.register, (tmp_path / "saved").touch)
    session.close(timeout_s)
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("timeout_s", [None, math.nan, "7"])
def test_a_close_with_a_bad_limit_leaves_the_session_open(local, timeout_s):
    with pytest.raises(ValueError, match="number of seconds"):
        local.close(timeout_s)
    rig.works(local)


@pytest.mark.parametrize(
    ("command", "leave", "status", "said"),
    [
        ("int", "", 0, ""),
        ("int, 'bad'", "", 1, "CommandError"),
        ("os._exit, 1", "", 1, "WorkerLost"),
        ("time.sleep, 600", "", 1, "unfinished commands"),
        ("int, 'bad'", "sys.exit(3)", 3, "CommandError"),
    ],
)
def test_a_program_that_never_closes_does_not_succeed_over_lost_work(command, leave, status, said):
    source = f"""
        import atexit, os, sys, time, oarlock
        atexit.register(print, "later handlers ran")
        oarlock.Session(1).send({command})
        {leave}
    """
    with rig.python(source) as program:
        code, out, err = program.finish()
    assert (code, out) == (status, "later handlers ran\n")
    assert said in err


def test_a_close_that_is_itself_an_exit_handler_fails_the_program():
    source = """
        import atexit, oarlock
        atexit.register((session := oarlock.Session(1)).close)
        session.send(int, "bad")
    """
    with rig.python(source) as program:
        assert program.finish()[0] == 1


@pytest.mark.parametrize(
    ("closing", "status"),
    [
        ("Closing()", 1),
        ("weakref.finalize(Owner(), session.close)", 1),
        ("weakref.finalize(session, session.close)", 1),
        ("atexit.register(lambda: session.close())", 1),
        ("Catching()", 0),
        ("catching(weakref.finalize(session, session.close))", 0),
    ],
)
def test_a_close_whose_error_python_only_prints_fails_the_program(closing, status):
    source = f"""
        import atexit, contextlib, weakref, oarlock
        class Owner: ...
        class Closing:
            def __del__(self):
                session.close()
        class Catching:
            def __del__(self):
                catching(session.close)
        def catching(close):
            with contextlib.suppress(oarlock.CommandError):
                close()
        (session := oarlock.Session(1)).send(int, "bad")
        {closing}
    """
    with rig.python(source) as program:
        assert program.finish()[0] == status


def test_a_multiprocessing_child_that_never_closes_loses_no_work(tmp_path):
    source = """
        import multiprocessing, os, sys, time, oarlock
        def main(path):
            session = oarlock.Session(1)
            session.send(time.sleep, 0.5)
            session.send(os.mkdir, path)
        for _ in range(2):  # The second fails, since the folder exists.
            (child := multiprocessing.get_context("fork").Process(target=main, args=sys.argv[1:])).start()
            child.join()
            print(child.exitcode, os.path.exists(sys.argv[1]))
    """
    with rig.python(source, tmp_path / "saved") as program:
        assert program.finish()[:2] == (0, "0 True\n1 True\n")


def test_an_exit_that_reports_success_from_inside_the_block_waits_for_commands(tmp_path):
    with pytest.raises(SystemExit), oarlock.Session(1) as session:
        session.send(time.sleep, 1.5)
        session.send((tmp_path / "saved").touch)
        sys.exit()
    assert (tmp_path / "saved").exists()


def test_a_close_by_a_handler_leaves_its_verdict_to_the_next():
    session = oarlock.Session(1)
    session.send(work.fail_on, [0])
    with session._generation.results.lock:
        session.close()
    until(lambda: session.ending)
    with pytest.raises(oarlock.CommandError, match="planned failure"):
        session.close()


def test_a_handler_can_close_a_session_whose_full_queue_it_interrupted():
    source = """
        import signal, time, oarlock
        def close(*_):
            try:
                session.close(0.2)
            except oarlock.SessionClosed:
                print("closed")
        session = oarlock.Session(1)
        session.send(time.sleep, 600)
        signal.signal(signal.SIGALRM, close)
        signal.setitimer(signal.ITIMER_REAL, 1)
        try:
            while True:
                session.send(len, bytes(900_000))
        except oarlock.SessionClosed:
            close()
    """
    assert rig.run(source) == "closed\n"


def test_ctrl_c_cuts_a_long_close_short():
    source = """
        import atexit, math, os, signal, sys, time, oarlock
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        for command in ([time.sleep, 600], [atexit.register, time.sleep, 600]):
            session = oarlock.Session(1)
            session.send(*command)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.5)
                session.close(math.inf)
            except KeyboardInterrupt:
                print(os.path.exists(f"/proc/{session.members[0].pid}"))
            try:
                session.close()
            except oarlock.SessionClosed:
                print("lost")
    """
    with rig.python(source) as program:
        assert program.finish(60)[:2] == (0, "False\nlost\n" * 2)


@pytest.mark.parametrize("name", ["output", "leases", "push"])
def test_a_finalizer_on_a_runtime_thread_can_close(name, monkeypatch):
    from oarlock._controller.output import Output
    from oarlock._controller.placement.reservation import Reservation
    from oarlock._io.task_group import TaskGroup

    owner, method = {
        "output": (Output, "_hear"),
        "leases": (Reservation, "poll"),
        "push": (TaskGroup, "_run"),
    }[name]
    session, outcomes, original = oarlock.Session(2), [], getattr(owner, method)

    def close_first(*arguments):
        if threading.current_thread().name == f"oarlock-{name}" and not outcomes:
            try:
                outcomes.append(session.close())
            except BaseException as error:
                outcomes.append(error)
        return original(*arguments)

    monkeypatch.setattr(owner, method, close_first)
    with contextlib.suppress(oarlock.SessionClosed):
        session.put(np.ones(8 << 20)) if name == "push" else session.call(print).get()
    until(lambda: outcomes and session.ending)
    session.close()
    assert set(outcomes) == {None}  # Several threads may push.
    assert not any(os.path.exists(f"/proc/{member.pid}") for member in session.members)


def test_a_thread_that_has_the_loops_old_id_gets_the_ending(local):
    local.close()
    local._queue.sequencer.numbering.barred = threading.get_ident()
    with pytest.raises(oarlock.SessionClosed):
        local.send(int)


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_a_restart_straight_after_a_fault_lets_every_survivor_have_the_error(layout, tmp_path):
    def serve():
        try:
            while True:
                oarlock.allreduce(1)
                (tmp_path / "serving").touch()
        except oarlock.SessionEnded:
            time.sleep(0.1)  # As if the cores were crowded.
            raise

    with rig.open_session(4, layout) as session:
        ref = session.call(work.witness_together, tmp_path, range(4), serve)
        until((tmp_path / "serving").exists)
        Process(session.members[1].pid).kill()
        with pytest.raises(oarlock.WorkerLost):
            ref.get()
        session.restart().close()
    assert [b"WorkerLost" in (tmp_path / f"saw{rank}").read_bytes() for rank in (0, 2, 3)] == [True] * 3


def test_close_raises_a_fault_that_only_an_unread_future_has(gate):
    session = oarlock.Session(2)
    ref = session.call(gate.wait)
    with ThreadPoolExecutor(1) as pool, session.exclusive():
        thread = pool.submit(threading.get_ident).result()
        fetching = pool.submit(ref.fetch)
        until(
            lambda: any(each.name == "_post_slowly" for each in extract_stack(sys._current_frames()[thread]))
        )
        os.kill(session.members[0].pid, signal.SIGKILL)
        fetching.result()
    with pytest.raises(oarlock.WorkerLost):
        session.close()
