"""A supervisor recovers in the background, switches to standbys, and moves with no failed step."""

import asyncio
import atexit
import concurrent.futures
import contextlib
import itertools
import os
import signal
import sys
import threading
import time

import numpy as np
import pytest

import oarlock
from tests.support.fleet import (
    agent,
    check_serves,
    cli,
    host_paused,
    hosts_of,
    kept_address,
    leased,
    replaced,
    state_of,
    until,
)


def step(weights, number):
    return int(oarlock.allreduce(np.array([weights + number]))[0])


class Model:
    """A `set_up` whose weights can be changed, and that remembers its sessions."""

    def __init__(self):
        self.weights, self.sessions = 1, []

    def __call__(self, session):
        served = session, session.put(self.weights), self.weights
        session.sync()
        self.sessions.append(session)
        return served


def served_weights(supervisor):
    with supervisor.use() as (session, weights, _):
        return session.call(step, weights, 0).get() // len(session.members)


def await_standby(supervisor):
    return until(lambda: list(supervisor._roster.standbys), 30)[0].session


@contextlib.contextmanager
def traffic(supervisor):
    """Checked steps beside small commands, from another thread. Any failed step fails the block."""
    stop, generations = threading.Event(), []

    def run():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            with supervisor.use() as (session, weights, value):
                for _ in range(20):
                    session.send(abs, number)
                assert session.call(step, weights, number).get() == (value + number) * len(session.members)
            generations.append(session.generation)
            time.sleep(0.005)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        running = pool.submit(run)
        try:
            until(lambda: generations or running.done(), 30)
            yield generations
            count = len(generations)
            until(lambda: len(generations) > count + 5 or running.done(), 30)
        finally:
            stop.set()
        running.result()


def drain(host):
    result = cli("drain", host, "--wait", "--timeout", "60")
    assert result.returncode == 0, result.stderr


def test_a_restart_begins_without_a_request():
    with oarlock.Supervisor(model := Model(), 2) as supervisor:
        os.kill(state_of(supervisor)[0].members[1].pid, signal.SIGKILL)
        until(lambda: len(model.sessions) == 2, 30)
        assert state_of(supervisor)[0] is model.sessions[1]


def test_a_session_that_the_program_closed_is_not_restarted_until_it_is_wanted():
    with oarlock.Supervisor(model := Model(), 1) as supervisor:
        state_of(supervisor)[0].close()
        time.sleep(0.5)
        assert len(model.sessions) == 1
        assert served_weights(supervisor) == 1


def test_a_standby_is_on_other_hosts_takes_over_and_is_itself_replaced():
    with (
        oarlock.local_fleet(2, 4) as fleet,
        oarlock.Supervisor(Model(), 2, hosts=fleet.hosts, standby=1) as sup,
    ):
        for _ in range(3):
            serving, standby = state_of(sup)[0], await_standby(sup)
            assert set(hosts_of(serving)).isdisjoint(hosts_of(standby))
            os.kill(serving.members[0].pid, signal.SIGKILL)
            until(lambda serving=serving: serving.ending)
            assert state_of(sup)[0] is standby
            check_serves(standby)
        sup.close()
        assert leased(fleet.hosts) == [0, 0]


def test_a_standby_shares_hosts_only_where_there_are_no_others(caplog):
    with (
        oarlock.local_fleet(1, 4) as fleet,
        oarlock.Supervisor(Model(), 2, hosts=fleet.hosts, standby=1) as sup,
    ):
        assert hosts_of(state_of(sup)[0]) == hosts_of(await_standby(sup))
    assert "too small for a standby on other hosts" in caplog.text


@pytest.mark.usefixtures("patient_placement")
def test_a_silent_host_gives_way_to_the_standby_before_the_verdict():
    failures = []
    with (
        oarlock.local_fleet(3, 2) as fleet,
        oarlock.Supervisor(Model(), 2, hosts=fleet.hosts, standby=1, on_failure=failures.append) as sup,
    ):
        (serving, weights, _), standby = state_of(sup), await_standby(sup)
        with host_paused(fleet.pids[fleet.hosts.index(hosts_of(serving)[0])]):
            in_flight = serving.call(step, weights, 0).fetch()
            until(lambda: state_of(sup)[0] is standby)
            assert not serving.ending
            assert served_weights(sup) == 1
            assert isinstance(in_flight.exception(15), oarlock.SessionEnded)
            assert hosts_of(await_standby(sup)) == [fleet.hosts[2]] * 2
        assert until(lambda: failures)[0].generation == serving.generation


def test_close_does_not_raise_the_fault_that_a_standby_has_covered(caplog):
    with oarlock.Supervisor(Model(), 2, standby=1) as sup:
        (serving, weights, _), standby = state_of(sup), await_standby(sup)
        os.kill(serving.members[1].pid, signal.SIGSTOP)
        serving.send(step, weights, 0)
        until(lambda: state_of(sup)[0] is standby)
    assert "frozen" in caplog.text


def test_a_command_on_a_suspect_session_still_finishes_if_the_host_wakes():
    with (
        oarlock.local_fleet(2, 2) as fleet,
        oarlock.Supervisor(Model(), 2, hosts=fleet.hosts, standby=1, retire_timeout_s=20) as sup,
    ):
        (serving, weights, _), standby = state_of(sup), await_standby(sup)
        with host_paused(fleet.pids[fleet.hosts.index(hosts_of(serving)[0])]):
            in_flight = serving.call(step, weights, 4).fetch()
            until(lambda: state_of(sup)[0] is standby)
        assert in_flight.result(30) == 10
        assert isinstance(until(lambda: serving.ending, 30), oarlock.SessionClosed)


def test_a_standby_never_brings_back_old_weights():
    with oarlock.Supervisor(model := Model(), 2, standby=1, retire_timeout_s=10) as supervisor:
        with traffic(supervisor):
            await_standby(supervisor)
            model.weights = 2
            assert replaced(supervisor)[2] == 2
        for _ in range(2):
            session = state_of(supervisor)[0]
            os.kill(session.members[0].pid, signal.SIGKILL)
            until(lambda session=session: session.ending)
            assert served_weights(supervisor) == 2
            await_standby(supervisor)


def test_a_standby_that_was_loading_the_old_weights_is_discarded():
    model, loading, go_on = Model(), threading.Event(), threading.Event()

    def set_up(session):
        served = model(session)
        if len(model.sessions) == 2:
            loading.set()
            go_on.wait(30)
        return served

    with (
        oarlock.Supervisor(set_up, 1, standby=1) as supervisor,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        state_of(supervisor)
        assert loading.wait(30)
        model.weights = 2
        replacing = pool.submit(replaced, supervisor)
        until(lambda: supervisor._roster.version)
        os.kill(model.sessions[0].members[0].pid, signal.SIGKILL)
        until(lambda: model.sessions[0].ending)
        go_on.set()
        assert served_weights(supervisor) == replacing.result()[2] == 2


def test_the_old_session_goes_on_serving_if_its_replacement_cannot_be_set_up():
    divisors = [1, 0, 1]
    with oarlock.Supervisor(lambda session: (session, 1 / divisors.pop()), 1) as supervisor:
        first = state_of(supervisor)
        with pytest.raises(ZeroDivisionError):
            supervisor.replace()
        time.sleep(0.5)
        assert state_of(supervisor) is first
        check_serves(first[0])


def test_replace_does_not_raise_the_error_of_a_standby_that_was_loading_the_old_weights():
    attempts, loading = itertools.count(), threading.Event()

    def set_up(session):
        if (attempt := next(attempts)) == 1:
            loading.set()
            until(lambda: supervisor._roster.replacements, 30)
            raise FileNotFoundError("the old weights have been removed")
        return attempt

    with oarlock.Supervisor(set_up, 1, standby=1) as supervisor:
        state_of(supervisor)
        assert loading.wait(30)
        assert replaced(supervisor) == 2


def test_a_standby_that_finds_no_room_does_not_delay_a_restart():
    failures = []
    options = {"standby": 1, "placement_timeout_s": 600, "on_failure": failures.append}
    with (
        oarlock.local_fleet(1, 2) as fleet,
        oarlock.Supervisor(model := Model(), 2, hosts=fleet.hosts, **options) as supervisor,
    ):
        first = state_of(supervisor)[0]
        assert isinstance(until(lambda: list(failures), 30)[0], oarlock.FleetFull)
        os.kill(first.members[0].pid, signal.SIGKILL)
        until(lambda: len(model.sessions) == 2, 30)


def test_set_up_does_not_begin_after_close():
    supervisor = oarlock.Supervisor(model := Model(), 2)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        waiting = pool.submit(state_of, supervisor)
        until(lambda: supervisor._scheduler.waiters)
        supervisor.close()
        assert "closed" in str(waiting.exception())
    assert not model.sessions


def test_recovery_goes_on_though_on_failure_exits():
    with oarlock.Supervisor(model := Model(), 1, on_failure=sys.exit) as supervisor:
        os.kill(state_of(supervisor)[0].members[0].pid, signal.SIGKILL)
        until(lambda: len(model.sessions) == 2, 30)


def test_on_failure_gives_up_for_a_waiting_caller_by_raising():
    def give_up(error):
        raise error

    def set_up(session):
        if not attempts.pop():
            raise oarlock.ChannelError("not yet")
        return "ready"

    attempts = [True, False]
    with oarlock.Supervisor(set_up, 1, on_failure=give_up) as supervisor:
        with pytest.raises(oarlock.ChannelError, match="not yet"):
            state_of(supervisor)
        assert state_of(supervisor) == "ready"


def test_a_session_that_the_program_restarted_becomes_the_programs_own():
    with oarlock.Supervisor(Model(), 1) as supervisor, state_of(supervisor)[0].restart() as own:
        assert served_weights(supervisor) == 1
        supervisor.close()
        check_serves(own)


def test_a_discarded_standbys_workers_exit_cleanly(tmp_path):
    def start_log():
        (log := (tmp_path / str(os.getpid())).open("w")).write("loaded")
        return log

    with oarlock.Supervisor(lambda session: session.call(start_log), 1, standby=1) as supervisor:
        state_of(supervisor)
        pid = await_standby(supervisor).members[0].pid
        supervisor.replace()
        assert (tmp_path / str(pid)).read_text() == "loaded"


def test_a_request_for_the_next_session_does_not_cut_a_close_short(tmp_path):
    """As when a health check's thread goes on while the program exits."""

    def save():
        time.sleep(3)
        (tmp_path / "saved").touch()

    with oarlock.Supervisor(Model(), 1) as supervisor, concurrent.futures.ThreadPoolExecutor() as pool:
        old = state_of(supervisor)[0]
        old.call(lambda: atexit.register(save) and None).get()
        closing = pool.submit(old.close, 60)
        until(lambda: old.ending, 30)
        assert served_weights(supervisor) == 1
        closing.result()
        assert (tmp_path / "saved").exists()


def test_a_retiring_session_stays_while_it_is_used_but_not_for_ever():
    with oarlock.Supervisor(Model(), 1, retire_timeout_s=4) as supervisor, supervisor.use() as (old, _, _):
        supervisor.replace()
        assert old.call(lambda: time.sleep(2) or "finished").get() == "finished"
        with pytest.raises(oarlock.SessionClosed):
            for _ in range(300):
                old.call(time.sleep, 0.1).get()


@pytest.mark.usefixtures("patient_placement")
def test_two_small_hosts_stand_in_for_a_large_one(caplog):
    with contextlib.ExitStack() as stack:
        large, *small = (stack.enter_context(agent("--slots", slots)) for slots in "422")
        hosts = [each.host for each in (large, *small)]
        supervisor = stack.enter_context(oarlock.Supervisor(Model(), 4, hosts=hosts))
        first = state_of(supervisor)[0]
        large.kill()
        until(lambda: first.ending)
        assert hosts_of(state_of(supervisor)[0]) == [hosts[1]] * 2 + [hosts[2]] * 2
        assert served_weights(supervisor) == 1
    assert "floating-point sums may change" in caplog.text


@pytest.mark.parametrize("added", [1, 2], ids=["room for its ranks", "room for a second session"])
def test_a_drain_moves_a_session_to_hosts_that_were_added_to_the_file(tmp_path, added):
    with oarlock.local_fleet(2 + added, 2) as fleet:
        (path := tmp_path / "hosts").write_text("\n".join(fleet.hosts[:2]))
        options = {"placement_timeout_s": 0.5, "retire_timeout_s": 10}
        with oarlock.Supervisor(Model(), 4, hosts=path, **options) as supervisor:
            with traffic(supervisor) as generations:
                path.write_text("\n".join(fleet.hosts))
                drain(fleet.hosts[0])
            assert len(set(generations)) == 2
            assert fleet.hosts[0] not in hosts_of(state_of(supervisor)[0])


def test_a_session_with_nowhere_to_go_keeps_serving_on_a_draining_host():
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Supervisor(Model(), 2, hosts=fleet.hosts) as supervisor:
        with traffic(supervisor) as generations:
            result = cli("drain", fleet.hosts[0], "--wait", "--timeout", "2")
        assert result.returncode == 1
        assert "still" in result.stderr
        assert len(set(generations)) == 1


@pytest.mark.long
@pytest.mark.usefixtures("patient_placement")
def test_the_maintenance_runbook_fails_no_step(tmp_path):
    """The steps of docs/fleet.md, in order."""
    path = tmp_path / "hosts"
    with contextlib.ExitStack() as stack:
        addresses = [stack.enter_context(kept_address()) for _ in range(2)]
        agents = [stack.enter_context(agent("--slots", "4", listen=each)) for each in addresses]
        path.write_text("\n".join(each.host for each in agents))
        old = stack.enter_context(oarlock.Supervisor(Model(), 2, hosts=path, standby=1, retire_timeout_s=10))
        with traffic(old):
            await_standby(old)
            agents.append(stack.enter_context(agent("--slots", "4")))
            path.write_text("\n".join(each.host for each in agents))
            retired = agents[0]
            assert retired.host in hosts_of(state_of(old)[0])
            drain(retired.host)
            retired.terminate()
            retired.wait()
            stack.enter_context(agent("--slots", "4", listen=retired.host))
            new = stack.enter_context(oarlock.Supervisor(Model(), 2, hosts=path, standby=1))
            state_of(new)
        with traffic(new):
            old.close()
            await_standby(new)
        until(lambda: sum(leased([each.host for each in agents])) == 4)


def test_waiting_for_a_session_does_not_block_an_event_loop():
    loop_ran = threading.Event()

    async def ask(supervisor):
        async with supervisor.use() as state:
            return state

    async def main(supervisor):
        impatient = asyncio.ensure_future(ask(supervisor))
        patient = asyncio.ensure_future(ask(supervisor))
        await asyncio.sleep(0.01)
        impatient.cancel()
        await asyncio.sleep(0)
        loop_ran.set()
        return await patient

    with oarlock.Supervisor(lambda session: loop_ran.wait(30), 1) as supervisor:
        assert asyncio.run(main(supervisor)) is True
