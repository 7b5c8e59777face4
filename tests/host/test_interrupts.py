"""A signal may interrupt the controller anywhere."""

import pytest

from tests.support import sessions as rig


@pytest.mark.parametrize("transport", rig.TRANSPORTS)
def test_a_session_that_catches_ctrl_c_goes_on_correctly(transport):
    """As in a notebook. The interrupts land anywhere: in a command, a push, a fetch or a store request."""
    source = """
        import random, signal, sys, time, numpy, oarlock, tests.support.work as work
        signal.signal(signal.SIGALRM, signal.default_int_handler)

        def resend(lost):  # Python drops an interrupt that lands in a finalizer.
            if lost.exc_type is KeyboardInterrupt:
                signal.setitimer(signal.ITIMER_REAL, 0.001)

        sys.unraisablehook = resend
        session, chance = oarlock.Session(2, transport=sys.argv[1]), random.Random(0)
        arrays = [work.pattern(size) for size in (10, 300_000, 3_000_000)]
        for attempt in range(150):
            array, log = arrays[attempt % 3], session.call(work.Log)
            try:
                signal.setitimer(signal.ITIMER_REAL, chance.uniform(0.0001, 0.01))
                for number in range(1 << 30):
                    session.send(work.Log.add, log, number)
                    session.put(array).get(1)
                    session.store.add("count", 1)
            except KeyboardInterrupt:
                pass
            seen = session.call(work.Log.read, log).gather(20)
            assert seen == [list(range(len(seen[0])))] * 2, seen
            assert (session.put(array).get(1, 20) == array).all()
            session.store.add("count", 1)
        session.close()
    """
    assert rig.run(source, transport) == ""


def test_ctrl_c_leaves_no_lock_held_against_other_threads():
    source = """
        import concurrent.futures, contextlib, random, signal, oarlock
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        session, chance = oarlock.Session(1), random.Random(0)
        sequencer, other = session._queue.sequencer, concurrent.futures.ThreadPoolExecutor(1)
        locks = [sequencer._lock, session._streams.exclusive.lock, session._generation.results.lock]

        def is_free(lock):
            return lock.acquire(True, 5) and not lock.release()

        for attempt in range(1000):
            with contextlib.suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, chance.uniform(0.0001, 0.0002))
                while True:
                    session.send(int)
                    sequencer.stop()  # Sends the next command down the path that takes the locks.
                    sequencer.issue(oarlock._protocol.commands.SYNC, 0, b"", sequencer.everyone)
                    session._queue.fetches.raise_unseen()
            assert all(other.map(is_free, locks)), attempt
        session.close()
    """
    assert rig.run(source) == ""


@pytest.mark.parametrize("where", ["local", "fleet"])
def test_a_signal_handler_can_close_the_session_wherever_it_interrupts(where):
    source = """
        import signal, sys, oarlock
        with oarlock.local_fleet(1, 1) as fleet:
            for attempt in range(12):
                session = oarlock.Session(1, hosts=fleet.hosts if sys.argv[1] == "fleet" else None)
                signal.signal(signal.SIGALRM, lambda *_: session.close())
                signal.setitimer(signal.ITIMER_REAL, 0.02 + attempt / 1000)
                try:
                    while True:
                        session.call(int).get()
                except oarlock.SessionClosed:
                    session.close()
        print("closed")
    """
    assert rig.run(source, where).strip() == "closed"


@pytest.mark.parametrize("lock", ["connection_budget._lock", "session._streams.pusher.threads._lock"])
def test_a_signal_handler_can_close_the_session_in_the_middle_of_a_push(lock):
    source = f"""
        import signal, numpy, oarlock
        from oarlock._controller.transfer import connection_budget

        def interrupt(*_):
            with {lock}:
                signal.raise_signal(signal.SIGTERM)

        session = oarlock.Session(1)
        signal.signal(signal.SIGTERM, lambda *_: session.close())
        connection_budget.ConnectionPool.reuse = interrupt
        try:
            while True:
                session.put(numpy.ones(1 << 20))
        except oarlock.SessionClosed:
            print("closed")
    """
    assert rig.run(source).strip() == "closed"


@pytest.mark.parametrize("wait", ["session.call(int).get()", "while True: session.send(len, bytes(500_000))"])
def test_ctrl_c_that_the_kernel_gives_to_another_thread_still_ends_a_wait(wait):
    source = f"""
        import signal, threading, time, oarlock
        session = oarlock.Session(1)
        session.send(time.sleep, 600)
        try:
            threading.Timer(1, signal.raise_signal, [signal.SIGINT]).start()
            {wait}
        except KeyboardInterrupt:
            session.restart().close()
    """
    with rig.python(source) as program:
        assert program.output(60) == ""


@pytest.mark.parametrize("call", ["scatter", "push", "trace"])
def test_one_ctrl_c_ends_a_wait_for_a_full_queue_and_its_clean_up_follows(tmp_path, call):
    source = """
        import contextlib, gc, os, signal, sys, numpy, oarlock
        from oarlock._collectives.context import current
        from oarlock._controller.commands.tickets import WouldBlock, may_block
        from oarlock._worker.receiver import Receiver
        from tests.support.work import Gate

        def left_over():
            receivers = [each for each in gc.get_objects() if type(each) is Receiver]
            return [len(each._staged) for each in receivers], current().health.spans

        call, gate = sys.argv[1], Gate(sys.argv[2])
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with oarlock.Session(1) as session:
            try:
                with session.trace(os.devnull) if call == "trace" else contextlib.nullcontext():
                    session.send(gate.wait)
                    for size_bytes in (900_000, 30_000, 1000, 0):
                        token = may_block.set(False)
                        with contextlib.suppress(WouldBlock):
                            while True:
                                session.send(len, bytes(size_bytes))
                        may_block.reset(token)
                    signal.setitimer(signal.ITIMER_REAL, 1)
                    if call == "push":
                        session.put(numpy.ones(1 << 20))
                    session.scatter([0]) if call == "scatter" else session.send(int)
            except KeyboardInterrupt:
                gate.open()
            print(session.call(left_over).get())
    """
    with rig.python(source, call, tmp_path / "gate") as program:
        assert program.finish(40)[:2] == (0, "([0], None)\n")
