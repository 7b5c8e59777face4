"""Neither a `set_up` that hangs nor a signal handler holds a supervisor up, and no request is cut short."""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import oarlock
from oarlock._controller.supervision import jobs
from tests.support import sessions as rig
from tests.support.fleet import agent, check_serves, cli, hosts_of, leased, replaced, state_of
from tests.support.processes import Process, until


class Hanging:
    """A `set_up` whose call with this index does not return until the block ends."""

    def __init__(self, index):
        self._calls, self._index = itertools.count(), index
        self.has_begun, self._released = threading.Event(), threading.Event()

    def __call__(self, session):
        if next(self._calls) == self._index:
            self.has_begun.set()
            self._released.wait(90)
            self.has_returned = True
        return session

    def __enter__(self):
        self.has_returned = False
        return self

    def __exit__(self, *_):
        self._released.set()


@pytest.mark.long
def test_a_standbys_set_up_that_hangs_stops_neither_recovery_nor_close():
    failures = []
    with rig.fleet_of(1, 1) as hosts, Hanging(1) as set_up:
        with oarlock.Supervisor(set_up, 1, hosts=hosts, standby=1, on_failure=failures.append) as supervisor:
            first = state_of(supervisor)
            assert set_up.has_begun.wait(60)
            os.kill(first.members[0].pid, signal.SIGKILL)
            until(lambda: first.ending)
            with supervisor.use() as session:
                check_serves(session)
            assert isinstance(failures[0], oarlock.WorkerLost)
        assert not set_up.has_returned
        assert leased(hosts) == [0, 0]


async def state_of_async(supervisor):
    async with supervisor.use() as state:
        return state


CALLS = {"use": state_of, "async use": lambda sup: asyncio.run(state_of_async(sup)), "replace": replaced}


@pytest.mark.long
@pytest.mark.parametrize("call", CALLS)
def test_patience_holds_while_set_up_hangs_and_the_next_call_tries_again(call):
    with Hanging(call == "replace") as set_up, oarlock.Supervisor(set_up, 1, patience_s=15) as supervisor:
        if call == "replace":
            state_of(supervisor)
        with pytest.raises(TimeoutError, match="patience_s") as caught:
            CALLS[call](supervisor)
        assert isinstance(caught.value, oarlock.OarlockError)
        check_serves(CALLS[call](supervisor))
        assert not set_up.has_returned
        set_up.__exit__()


@pytest.mark.long
@pytest.mark.parametrize("hangs", [False, True], ids=["slow", "hung"])
def test_a_restarts_set_up_runs_alone_while_its_callers_have_time_for_another(hangs, monkeypatch):
    monkeypatch.setattr(jobs, "_HUNG_S", 0.1)
    with (
        Hanging(1) as set_up,
        ThreadPoolExecutor(1) as others,
        oarlock.Supervisor(set_up, 1, patience_s=30) as supervisor,
    ):
        first = state_of(supervisor)
        os.kill(first.members[0].pid, signal.SIGKILL)
        until(lambda: first.ending)
        waiting = others.submit(state_of, supervisor)
        assert set_up.has_begun.wait(60)
        if not hangs:
            time.sleep(8)
            assert not waiting.done()
            set_up.__exit__()
        check_serves(waiting.result())
        assert set_up.has_returned != hangs
        set_up.__exit__()


@pytest.mark.parametrize("switch", ["replace", "drain"])
def test_a_request_may_pause_after_a_switch(switch):
    with (
        rig.fleet_of(1, 1) as hosts,
        oarlock.Supervisor(lambda session: session, 1, hosts=hosts) as supervisor,
        supervisor.use() as old,
    ):
        supervisor.replace() if switch == "replace" else cli("drain", hosts_of(old)[0])
        until(lambda: state_of(supervisor) is not old)
        time.sleep(2.5)
        check_serves(old)


@pytest.mark.parametrize("where", ["auto", (2,)], ids=["local", "fleet"])
def test_an_idle_retiring_session_makes_way_for_the_next_replacement(where):
    with (
        rig.settings_for(1, where) as settings,
        oarlock.Supervisor(lambda session: session, 1, retire_timeout_s=600, **settings) as supervisor,
    ):
        first, _, third = state_of(supervisor), supervisor.replace(), replaced(supervisor)
        assert isinstance(until(lambda: first.ending), oarlock.SessionClosed)
        check_serves(third)


def test_a_standby_is_set_up_while_the_old_session_retires():
    sessions = []
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        oarlock.Supervisor(sessions.append, 1, hosts=hosts, standby=1, retire_timeout_s=600) as supervisor,
        supervisor.use(),
    ):
        until(lambda: supervisor._roster.standbys)
        supervisor.replace()
        until(lambda: len(sessions) == 4)
        assert not sessions[0].ending


@pytest.mark.long
def test_work_that_is_killed_on_a_retiring_session_is_reported():
    failures = []
    with oarlock.Supervisor(
        lambda session: session, 1, retire_timeout_s=0, on_failure=failures.append
    ) as sup:
        (old := state_of(sup)).send(time.sleep, 600)
        sup.replace()
        assert until(lambda: failures, 30)[0].generation == old.generation
    with pytest.raises(oarlock.SessionClosed), oarlock.Supervisor(lambda session: session, 1) as sup:
        with sup.use() as session:
            session.send(time.sleep, 600)
        sup.replace()


def test_an_ending_that_waits_behind_a_set_up_is_reported_at_close():
    failures = []
    with Hanging(2) as set_up, oarlock.Supervisor(set_up, 1, standby=2, on_failure=failures.append) as sup:
        first = state_of(sup)
        assert set_up.has_begun.wait(60)
        os.kill(first.members[0].pid, signal.SIGKILL)
        until(lambda: state_of(sup) is not first)
        releaser = threading.Thread(
            target=lambda: (until(lambda: sup._scheduler.has_stopped), set_up.__exit__())
        )
        releaser.start()
    releaser.join()
    assert [each.generation for each in failures] == [first.generation]


def at_step(number, action, function):
    """Calls `function`, and runs `action` where a signal handler could: at that call or return within it."""
    steps, frame = itertools.count(), sys._getframe()

    def profile(where, event, _):
        is_ours = "supervision" in where.f_code.co_filename and where is not frame
        if is_ours and event in ("call", "return", "c_return") and next(steps) == number:
            sys.setprofile(None)
            action()

    sys.setprofile(profile)
    try:
        function()
    finally:
        sys.setprofile(None)
    return next(steps) > number


@pytest.mark.long
@pytest.mark.parametrize("call", ["use", "replace"])
def test_a_signal_handler_may_close_the_supervisor_at_any_step(call):
    source = """
        import itertools, sys, oarlock
        from tests.fleet.test_supervisor_waits import CALLS, at_step, leased, state_of

        for number in itertools.count():
            with oarlock.Supervisor(id, 1, hosts=sys.argv[2:]) as supervisor:
                state_of(supervisor)
                try:
                    if not at_step(number, supervisor.close, lambda: CALLS[sys.argv[1]](supervisor)):
                        break
                except RuntimeError as error:
                    assert "closed" in str(error)
            assert leased(sys.argv[2:]) == [0]
        print(number)
    """
    with rig.fleet_of(2) as hosts:
        assert int(rig.run(source, call, *hosts)) > 3


@pytest.mark.long
@pytest.mark.parametrize("call", ["use", "replace"])
def test_ctrl_c_at_any_step_of_a_wait_leaves_the_supervisor_working(call):
    def interrupt():
        raise KeyboardInterrupt

    with rig.fleet_of(3) as hosts:
        for number in itertools.count():
            with oarlock.Supervisor(lambda session: session, 1, hosts=hosts) as supervisor:
                try:
                    if not at_step(number, interrupt, partial(CALLS[call], supervisor)):
                        break
                except KeyboardInterrupt:
                    check_serves(replaced(supervisor))
            assert leased(hosts) == [0]
    assert number > 3


def test_a_forked_child_neither_closes_nor_waits_for_its_parents_supervisor():
    source = """
        import faulthandler, os, signal, sys, warnings, oarlock
        from tests.support.fleet import state_of
        warnings.simplefilter("ignore", DeprecationWarning)
        oarlock.Session._is_suspect = lambda _: False  # A stall could cause a switch.
        with oarlock.Supervisor(lambda session: session, 1, standby=1) as supervisor:
            session = state_of(supervisor)
            if not os.fork():
                faulthandler.register(signal.SIGALRM, chain=True)  # A hang then shows its stack.
                signal.alarm(50)
                try:
                    supervisor.replace()
                except RuntimeError as error:
                    print("forked" in str(error))
                sys.exit()
            os.wait()
            print(state_of(supervisor) is session, session.call(oarlock.size).get())
    """
    with rig.python(source) as program:
        assert program.output(60) == "True\nTrue 1\n"


@pytest.mark.long
def test_a_replacement_is_not_charged_with_the_old_standbys_set_up():
    begun = []

    def set_up(session):
        begun.append(session)
        time.sleep(7)

    with oarlock.Supervisor(set_up, 1, standby=1, patience_s=12) as supervisor:
        state_of(supervisor)
        until(lambda: len(begun) == 2, 60)
        supervisor.replace()
        assert len(begun) >= 3


@pytest.mark.long
def test_the_ending_of_a_set_up_that_seemed_hung_is_reported():
    sessions, failures, has_returned = [], [], threading.Event()

    def set_up(session):
        sessions.append(session)
        if len(sessions) == 2:
            time.sleep(7)
            Process(session.members[0].pid).kill()
            time.sleep(2)
            has_returned.set()

    with oarlock.Supervisor(set_up, 1, on_failure=failures.append) as supervisor:
        state_of(supervisor)
        supervisor.replace()
        has_returned.wait(60)
        until(lambda: failures, 5)
    assert [type(each) for each in failures] == [oarlock.WorkerLost]


@pytest.mark.long
@pytest.mark.parametrize("hanging", ["set_up", "on_failure"])
def test_no_number_of_hung_calls_stops_a_supervisor(hanging, monkeypatch):
    def call(name, result):
        if name == hanging and has_served and next(hangs) < 10:
            released.wait(200)
        return result

    monkeypatch.setattr(jobs, "_HUNG_S", 0.05)
    hangs, released, has_served = itertools.count(), threading.Event(), False
    options = {"patience_s": 10, "on_failure": partial(call, "on_failure")}
    with rig.fleet_of(12) as hosts:  # noqa: SIM117
        with oarlock.Supervisor(partial(call, "set_up"), 1, hosts=hosts, **options) as supervisor:
            try:
                session, has_served = state_of(supervisor), True
                for _ in range(10 if hanging == "on_failure" else 1):
                    session = successor_of(session, supervisor)
            finally:
                released.set()


def successor_of(session, supervisor):
    def ask():
        with contextlib.suppress(oarlock.OarlockError):
            return state_of(supervisor)

    Process(session.members[0].pid).kill()
    until(lambda: session.ending)
    check_serves(successor := until(ask, 80))
    return successor


@pytest.mark.long
def test_a_set_up_that_hangs_does_not_keep_the_only_slots():
    options = {"patience_s": 10, "placement_timeout_s": 0.5, "on_failure": id}
    with rig.fleet_of(1) as hosts, Hanging(1) as set_up:  # noqa: SIM117
        with oarlock.Supervisor(set_up, 1, hosts=hosts, **options) as supervisor:
            successor_of(state_of(supervisor), supervisor)
            set_up.__exit__()


@pytest.mark.long
@pytest.mark.usefixtures("patient_placement")
@pytest.mark.parametrize("standby", [1, 0], ids=["a standby's", "a restart's"])
def test_a_preload_that_hangs_on_one_host_does_not_stop_recovery(standby, tmp_path, monkeypatch):
    (tmp_path / "stalling.py").write_text(
        "import os, time\n"
        "if os.path.exists(stall := os.environ['STALL']):\n"
        "    open(stall + '.begun', 'w').close(), time.sleep(600)"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with contextlib.ExitStack() as stack:
        stalls = tmp_path / "first", tmp_path / "second"
        agents = [agent("--slots", "1", env=os.environ | {"STALL": str(each)}) for each in stalls]
        hosts = [stack.enter_context(each).host for each in agents]
        if standby:
            stalls[1].touch()
        options = {"hosts": hosts, "standby": standby, "preload": ["stalling"], "patience_s": 60}
        supervisor = stack.enter_context(oarlock.Supervisor(lambda session: session, 1, **options))
        first = state_of(supervisor)
        assert hosts_of(first) == hosts[:1]
        until((tmp_path / "second.begun").exists, 60) if standby else stalls[0].touch()
        Process(first.members[0].pid).kill()
        until(lambda: first.ending)
        assert hosts_of(state_of(supervisor)) == [hosts[0 if standby else 1]]


@pytest.mark.long
@pytest.mark.usefixtures("patient_placement")
def test_a_replacements_preload_that_hangs_does_not_stop_a_drain(tmp_path, monkeypatch):
    (tmp_path / "stalling.py").write_text(
        "import os, time\nif 'STALL' in os.environ:\n    open(os.environ['STALL'], 'w'), time.sleep(600)"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with (
        agent("--slots", "1", env=os.environ | {"STALL": str(begun := tmp_path / "begun")}) as stalling,
        rig.fleet_of(1, 1) as (first, last),
        ThreadPoolExecutor(1) as pool,
        oarlock.Supervisor(
            lambda session: session, 1, hosts=[first, stalling.host, last], preload=["stalling"]
        ) as supervisor,
    ):
        state_of(supervisor)
        replacing = pool.submit(replaced, supervisor)
        until(begun.exists, 60)
        cli("drain", first)
        assert hosts_of(replacing.result(60)) == [last]


@pytest.mark.long
def test_a_preload_that_has_become_slow_gets_through(tmp_path, monkeypatch):
    (tmp_path / "slowing.py").write_text(
        "import os, time\ntime.sleep(8 * os.path.exists(__file__ + '.slow'))"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Supervisor(lambda session: session, 1, preload=["slowing"]) as supervisor:
        first = state_of(supervisor)
        (tmp_path / "slowing.py.slow").touch()
        successor_of(first, supervisor)
