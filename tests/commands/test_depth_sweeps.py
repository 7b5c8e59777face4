"""Ctrl-C, `close` or a fault comes at each place in turn in the calls that queue or withdraw commands."""

import textwrap

import pytest

from tests.commands.test_interrupt_sweeps import sweep

SCENE = """
from concurrent.futures import CancelledError
from tests.support.work import Gate, Log, Tracked

folder, made = tempfile.TemporaryDirectory(), {}
stride = int(os.environ.get("OARLOCK_STRIDE", sys.argv[2]))

def add(log, name, *_):
    log.add(name)
    return Tracked()

def issue(name, *inputs, on=None):
    made[name] = None
    ref = (on or stream).call(add, log, name, *inputs)
    made[name] = ref.fetch()
    return ref

def at_once():
    issue("new")

def wait():
    with stream.step(), stream.deadline(600):
        new = issue("new")
    issue("needs new", new, on=session)

def cancel():
    made["first"].cancel()

def expire():
    with stream.deadline(0), contextlib.suppress(oarlock.Expired):
        issue("new").get()
    stream.backlog()

def set_up(turn):
    '''Returns a gate that holds a step, and a command on another stream that needs its result.'''
    made.clear()
    gate = Gate(f"{folder.name}/{turn}")
    if sys.argv[1] != "at_once":
        stream.send(gate.wait)
        with stream.step():
            first = issue("first")
            issue("second")
        issue("needs first", first, on=session)
    return gate
"""
CALLS = ["at_once", "wait", "cancel", "expire"]


@pytest.mark.parametrize("call", CALLS)
def test_after_ctrl_c_each_command_has_run_everywhere_or_nowhere_as_its_future_says(call):
    source = """
        with oarlock.Session(2) as session:
            stream = session.stream(depth=1)
            for turn in rounds():
                log = session.call(Log)
                session.sync()
                gate = set_up(turn)
                interrupted(globals()[sys.argv[1]])
                gate.open()
                session.sync(20)
                assert not concurrent.futures.wait(filter(None, made.values()), 20).not_done, turn
                ran, other = map(sorted, session.call(Log.read, log).gather(20))
                assert ran == other == sorted(set(ran)), turn
                assert ("first" in ran) == ("second" in ran) == ("needs first" in ran), turn
                for name, future in made.items():
                    assert not future or (name in ran) != bool(future.cancelled() or future.exception()), turn
                until(session._is_idle, 20)
                assert session.backlog().commands == stream._queue.gate.line.size_bytes == 0, turn
            made.clear()
            import gc
            if sys.argv[1] != "at_once":  # There Ctrl-C can come between a command's number and its ref.
                until(lambda: [gc.collect()] and not session.call(Tracked.count).get(), 20)
    """
    sweep(SCENE + textwrap.dedent(source), call, 1 if call == "cancel" else 3)


@pytest.mark.parametrize("ending", ["close", "fault"])
@pytest.mark.parametrize("call", CALLS)
def test_an_ending_meanwhile_settles_every_future_and_leaves_no_thread(call, ending):
    source = """
        def end():
            if sys.argv[3] == "fault":
                os.kill(session.members[0].pid, 9)
                until(lambda: session.ending)
            with contextlib.suppress(oarlock.SessionEnded):
                session.close(0)

        def meanwhile():
            rivals.append(pool.submit(end))
            concurrent.futures.wait(rivals, 0.2)  # It may need a lock that the stopped thread holds.

        def use():
            with contextlib.suppress(oarlock.SessionEnded):
                globals()[sys.argv[1]]()

        with oarlock.local_fleet(1, 1) as fleet, concurrent.futures.ThreadPoolExecutor(1) as pool:
            for turn in rounds():
                session, rivals = oarlock.Session(1, hosts=fleet.hosts, placement_timeout_s=60), []
                stream, log = session.stream(depth=1), session.call(Log)
                Gate = lambda _: types.SimpleNamespace(wait=lambda: oarlock.store().wait(["never"], 600))
                set_up(turn)
                interrupted(use, meanwhile)
                (rivals[0] if rivals else pool.submit(end)).result(60)
                assert not concurrent.futures.wait(filter(None, made.values()), 20).not_done, turn
                assert not [each for each in threading.enumerate() if each.name == "oarlock-line"], turn
                assert session.backlog().commands == 0
    """
    sweep("import types\n" + SCENE + textwrap.dedent(source), call, 97, ending)  # Each place costs a session.
