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
                with contextlib.suppress(oarlock.SessionEnded):
                    session.send(os.mkdir, mark := f"{folder}/{nth}")
                    until(lambda: os.path.exists(mark) or session.ending, 20)
                if session.ending:
                    session = session.restart()
        session.close()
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


def test_an_interrupted_get_leaves_no_other_future_pending():
    sweep("""
        session = oarlock.Session(1)
        for nth in itertools.count(1):
            ref, results, paused = session.call(list), session._generation.results, threading.Lock()
            # While the loop is held, this thread reads the replies for the futures too.
            with paused:
                session._generation.soon(lambda paused=paused: paused.acquire(True, 0.3))
                until(lambda: not session._generation._callbacks)
                futures = [ref.fetch() for _ in range(2)]
                done = session._generation.links._streams[0].done
                until(lambda: done.values()[0] == session._sequencer.number)
                was_reached = interrupted(nth, lambda: session._generation.links.hurry(1, ref.holders))
            assert not concurrent.futures.wait(futures, 20).not_done
            if not was_reached:
                break
            try:
                assert ref.get(timeout_s=20) == []
            except oarlock.SessionEnded:
                session = session.restart()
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
