"""Ctrl-C lands at each place in a public call in turn: as a function starts, or a native one returns."""

import textwrap

import pytest

from tests.support import sessions as rig

SWEEP = """
import concurrent.futures, contextlib, itertools, os, sys, tempfile, threading, time, oarlock
from tests.support.processes import until

nth, misses, stride = 0, 0, 1

def rounds():
    '''Counts rounds. The first only warms up. A call's length varies, so the last place is tried thrice.'''
    return itertools.takewhile(lambda _: misses < 3, itertools.count())

def ctrl_c():
    raise KeyboardInterrupt

def interrupted(call, handler=ctrl_c):
    global nth, misses
    places = itertools.count(1)
    def interrupt(frame, event, _):
        if event in ("call", "c_return") and frame is not here and next(places) == nth:
            handler()
    here, sys.unraisablehook = sys._getframe(), id
    try:
        sys.setprofile(interrupt)
        call()
    except KeyboardInterrupt:
        pass
    finally:
        sys.setprofile(None)
    nth, misses = (nth + stride, 0) if next(places) > nth else (nth, misses + 1)
"""


def sweep(source, *arguments):
    assert int(rig.run(SWEEP + textwrap.dedent(source) + "print(nth)", *arguments)) > 10


@pytest.mark.parametrize("is_held", [False, True])
def test_sends_still_run_after_an_interrupted_send(is_held):
    """A lone send leaves at once or is held for a flush, and a second one joins it."""
    source = """
        session = oarlock.Session(1, transport="tcp")
        links = session._generation.links
        def send():
            session.send(abs, 1)
            if sys.argv[1] == "True":
                session.send(abs, 1)
                links.flush()
        with tempfile.TemporaryDirectory() as folder:
            for turn in rounds():
                session.call(abs, 1).get()
                until(lambda: not links.batching)
                links._was_followed, links._follow_by_s = sys.argv[1] == "True", 0
                interrupted(send)
                session.send(os.mkdir, mark := f"{folder}/{turn}")
                until(lambda: os.path.exists(mark), 20)
        session.close()
    """
    sweep(source, str(is_held))


@pytest.mark.parametrize("layout", ["auto", "tcp", "hosts"])
@pytest.mark.parametrize("size_bytes", [10, 900_000])
def test_an_interrupted_call_is_issued_or_not_and_the_session_lives(layout, size_bytes):
    source = """
        from tests.support import sessions, work
        def add_and_echo(log, turn, array):
            log.add(turn)
            return array
        size_bytes, issued = int(sys.argv[2]), []
        with sessions.open_session(2, sys.argv[1]) as session:
            log, array = session.call(work.Log), work.pattern(size_bytes)
            for turn in rounds():
                def use():
                    assert (session.call(add_and_echo, log, turn, array).get(1) == array).all()
                interrupted(use)
                logs = session.call(work.Log.read, log).gather(20)
                assert logs in ([issued] * 2, [[*issued, turn]] * 2), turn
                issued = logs[0]
    """
    sweep(source, layout, size_bytes)


def test_an_interrupt_among_replies_loses_no_value_and_no_error():
    sweep("""
        from tests.support import work
        session, array = oarlock.Session(1, on_error=id), work.pattern(600_000)
        links, stored = session._generation.links, session.put(array)
        for turn in rounds():
            # While the loop is held, this thread reads the replies for the futures too.
            with (paused := threading.Lock()):
                session._generation.soon(lambda paused=paused: paused.acquire(True, 2))
                until(lambda: not session._generation._callbacks)
                failed, large = session.call(int, "bad").fetch(), stored.fetch()
                until(lambda: links._streams[0].done.values()[0] == session._sequencer.number)
                interrupted(links._collect)
            assert (large.result(20) == array).all()
            assert isinstance(failed.exception(20), oarlock.CommandError)
        session.close()
    """)


def test_an_interrupt_among_frees_frees_each_shared_result_once():
    sweep("""
        from tests.support.work import Tracked
        with oarlock.Session(1) as session:
            other = session.stream()
            for turn in rounds():
                ref = session.call(Tracked)
                other.call(id, ref).get()
                del ref
                interrupted(lambda: session.send(int))
                until(lambda: other.call(Tracked.count).get() + session.call(Tracked.count).get() == 0, 10)
    """)


@pytest.mark.parametrize("call", ["block", "stream", "fetch", "chain"])
def test_an_interrupted_call_holds_up_no_other_thread_and_leaves_no_request(call):
    source = """
        import atexit
        def block():
            with session.exclusive():
                session.send(list.append, layers, turn)
                session.send(list.append, layers, turn)
        def stream():
            session.stream()
        def fetch():
            session.call(int).fetch()
        def chain():
            session.on(0).call(abs, other.call(int))
        def check():
            try:
                with session.exclusive():
                    session.send(int)
            except oarlock.CollectiveMismatch as error:
                assert sys.argv[1] == "block" and "left an `exclusive` block" in str(error)
                return
            assert len(layers.get()) % 2 == 0
            assert [oarlock.Stream(queue).call(int).get(timeout_s=20) for queue in session._streams.queues]
            until(session._is_idle, 20)

        session, thread = None, concurrent.futures.ThreadPoolExecutor(1)
        for turn in rounds():
            if not session or session.ending or len(session._streams.queues) > 8:
                session = session.restart() if session else oarlock.Session(2)
                # Most rounds of `block` end the generation, and a full exit would be most of their time.
                session.call(lambda: bool(atexit.register(os._exit, 0))).gather()
                other, layers = session.stream(), session.call(list)
                block()
            interrupted(globals()[sys.argv[1]])
            checked = thread.submit(check)
            if not concurrent.futures.wait([checked], 60).done:
                session.close()
            checked.result()
        session.close()
    """
    sweep(source, call)


def test_futures_still_settle_after_an_interrupted_wait_for_one():
    sweep("""
        session = oarlock.Session(1)
        for turn in rounds():
            future = session.call(time.sleep, 0.02).fetch()
            interrupted(lambda: (future.done(), future.add_done_callback(id), future.result()))
            assert session.call(abs, -2).fetch().result(20) == 2
        session.close()
    """)


def test_an_interrupted_search_for_slots_keeps_none():
    sweep("""
        from oarlock._controller.placement.placement import FleetPlacement
        with oarlock.local_fleet(1, 1) as fleet:
            for turn in rounds():
                placement, other = (FleetPlacement(1, fleet.hosts, 4) for _ in range(2))
                interrupted(placement.acquire)
                placement.release()
                other.acquire()  # A reservation that is only forgotten lapses after 6.5 s.
                other.release()
    """)


def test_a_handler_can_close_throughout_a_block_that_waits_for_a_result():
    sweep("""
        stride = 5  # Each place costs a session.
        def use():
            with contextlib.suppress(oarlock.SessionClosed), session.exclusive():
                session.call(list).get()
        with oarlock.local_fleet(1, 1) as fleet:
            for turn in rounds():
                with oarlock.Session(1, hosts=fleet.hosts) as session:
                    use()
                    interrupted(use, session.close)
                assert isinstance(session.ending, oarlock.SessionClosed)
    """)


@pytest.mark.parametrize("call", ["close()", "__exit__(None, ValueError(), None)"])
def test_an_interrupted_close_is_finished_by_the_next(call):
    sweep(f"""
        with oarlock.local_fleet(1, 1) as fleet:
            for turn in rounds():
                session = oarlock.Session(1, hosts=fleet.hosts, placement_timeout_s=1)
                interrupted(lambda: session.{call})
                session.close()
                assert session.ending and not os.path.exists("/proc/%d" % session.members[0].pid), turn
    """)


@pytest.mark.parametrize("name", ["owner", "leases", "io", "heartbeat", "output", "callbacks"])
@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_an_interrupted_start_leaves_no_thread(name, transport):
    source = """
        import sys, threading, oarlock
        from tests.support.processes import until
        def start_and_interrupt(thread, start=threading.Thread.start):
            start(thread)
            if thread.name == f"oarlock-{sys.argv[1]}":
                raise KeyboardInterrupt
        threading.Thread.start, threading.excepthook = start_and_interrupt, print
        try:
            oarlock.Session(1, transport=sys.argv[2])
        except KeyboardInterrupt:
            until(lambda: threading.active_count() == 1)
            print("none")
    """
    assert rig.run(source, name, transport) == "none\n"
