"""Ctrl-C lands at each place in a public call in turn: as a function starts, or a native one returns."""

import textwrap

import pytest

from tests.support import sessions as rig

SWEEP = """
import concurrent.futures, contextlib, itertools, os, sys, tempfile, threading, time, oarlock
from tests.support.processes import until

def interrupted(nth, call):
    '''Whether `call` got as far as its nth place.'''
    places = itertools.count(1)
    def interrupt(frame, event, _):
        if event in ("call", "c_return") and frame is not here and next(places) == nth:
            raise KeyboardInterrupt
    here, sys.unraisablehook = sys._getframe(), id
    try:
        sys.setprofile(interrupt)
        call()
    except KeyboardInterrupt:
        pass
    finally:
        sys.setprofile(None)
    return next(places) > nth
"""


def sweep(source, *arguments):
    assert int(rig.run(SWEEP + textwrap.dedent(source), *arguments)) > 3


def test_sends_still_run_after_an_interrupted_send():
    sweep("""
        session = oarlock.Session(1, transport="tcp")
        with tempfile.TemporaryDirectory() as folder:
            for nth in itertools.count(1):
                session.call(abs, 1).get()
                until(lambda: not session._generation.links.batching)
                if not interrupted(nth, lambda: session.send(abs, 1)):
                    break
                session.send(os.mkdir, mark := f"{folder}/{nth}")
                until(lambda: os.path.exists(mark), 20)
        session.close()
        print(nth)
    """)


@pytest.mark.parametrize("layout", ["auto", "tcp", "hosts"])
@pytest.mark.parametrize("size_bytes", [10, 900_000])
def test_an_interrupted_call_is_issued_or_not_and_the_session_lives(layout, size_bytes):
    source = """
        from tests.support import sessions, work
        def add_and_echo(log, nth, array):
            log.add(nth)
            return array
        size_bytes, issued = int(sys.argv[2]), []
        with sessions.open_session(2, sys.argv[1]) as session:
            log, array = session.call(work.Log), work.pattern(size_bytes)
            for nth in itertools.count(1):
                def use():
                    assert (session.call(add_and_echo, log, nth, array).get(1) == array).all()
                if not interrupted(nth, use):
                    break
                logs = session.call(work.Log.read, log).gather(20)
                assert logs in ([issued] * 2, [[*issued, nth]] * 2), nth
                issued = logs[0]
        print(nth)
    """
    sweep(source, layout, size_bytes)


def test_an_interrupt_among_replies_loses_no_value_and_no_error():
    sweep("""
        from tests.support import work
        session, array = oarlock.Session(1, on_error=id), work.pattern(600_000)
        links, stored = session._generation.links, session.put(array)
        for nth in itertools.count(1):
            # While the loop is held, this thread reads the replies for the futures too.
            with (paused := threading.Lock()):
                session._generation.soon(lambda paused=paused: paused.acquire(True, 2))
                until(lambda: not session._generation._callbacks)
                failed, large = session.call(int, "bad").fetch(), stored.fetch()
                until(lambda: links._streams[0].done.values()[0] == session._sequencer.number)
                was_reached = interrupted(nth, links._collect)
            assert (large.result(20) == array).all()
            assert isinstance(failed.exception(20), oarlock.CommandError)
            if not was_reached:
                break
        session.close()
        print(nth)
    """)


def test_an_interrupt_among_frees_frees_each_shared_result_once():
    sweep("""
        from tests.support.work import Tracked
        with oarlock.Session(1) as session:
            other = session.stream()
            for nth in itertools.count(1):
                ref = session.call(Tracked)
                other.call(id, ref).get()
                del ref
                was_reached = interrupted(nth, lambda: session.send(int))
                until(lambda: other.call(Tracked.count).get() + session.call(Tracked.count).get() == 0, 10)
                if not was_reached:
                    break
        print(nth)
    """)


def test_futures_still_settle_after_an_interrupted_wait_for_one():
    sweep("""
        session = oarlock.Session(1)
        for nth in itertools.count(1):
            future = session.call(time.sleep, 0.02).fetch()
            if not interrupted(nth, lambda: (future.done(), future.add_done_callback(id), future.result())):
                break
            assert session.call(abs, -2).fetch().result(20) == 2
        session.close()
        print(nth)
    """)


@pytest.mark.parametrize("call", ["close()", "__exit__(None, ValueError(), None)"])
def test_an_interrupted_close_is_finished_by_the_next(call):
    sweep(f"""
        with oarlock.local_fleet(1, 1) as fleet:
            for nth in itertools.count(1):
                session = oarlock.Session(1, hosts=fleet.hosts, placement_timeout_s=1)
                was_reached = interrupted(nth, lambda: session.{call})
                session.close()
                assert session.ending and not os.path.exists("/proc/%d" % session.members[0].pid), nth
                if not was_reached:
                    break
        print(nth)
    """)
