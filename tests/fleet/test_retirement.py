"""An old session stays while a `use` block or a command needs it, and no longer."""

import asyncio
import contextlib
import contextvars
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import check_serves, cli, hosts_of, leased, state_of
from tests.support.processes import until

pytestmark = pytest.mark.usefixtures("patient_placement")
PAUSE_S = 2.5


def with_weights(session):
    return session, session.put(7)


def request(session, weights):
    assert session.call(lambda x: x + 1, weights).get() == 8
    assert session.on(0).call(lambda: abs(weights)).fetch().result() == 7


def ask(supervisor):
    with supervisor.use() as state:
        request(*state)


def supervised(set_up, workers, hosts):
    return oarlock.Supervisor(set_up, workers, hosts=hosts, retire_timeout_s=600, placement_timeout_s=0.5)


def test_a_drain_does_not_wait_for_a_session_that_the_program_has_let_go_of():
    with rig.fleet_of(1, 1) as hosts, supervised(with_weights, 1, hosts) as supervisor:
        ask(supervisor)
        for _ in range(2):  # The second has room only once the replaced session has gone.
            host = hosts_of(state_of(supervisor)[0])[0]
            assert cli("drain", host, "--wait", "--timeout", "30").returncode == 0
            cli("drain", host, "--undo")
            supervisor.replace()
            ask(supervisor)


def test_the_error_of_a_failed_move_does_not_keep_the_old_session():
    failures = []
    with (
        rig.fleet_of(1, 1) as hosts,
        oarlock.Supervisor(
            with_weights, 1, hosts=hosts, retire_timeout_s=600, on_failure=failures.append
        ) as sup,
    ):
        cli("drain", hosts[1])
        ask(sup)
        cli("drain", hosts[0])
        until(lambda: failures, 30)
        cli("drain", hosts[1], "--undo")
        assert cli("drain", hosts[0], "--wait", "--timeout", "40").returncode == 0


def seven(workers):
    return workers.call(abs, 7).get()


HOLDINGS = {
    "ref": lambda session, weights: weights.get,
    "result": lambda session, weights: session.call(abs, weights).get,
    "target": lambda session, _: partial(seven, session.on(0)),
    "stream": lambda session, _: partial(seven, session.stream()),
    "store": lambda session, _: partial(lambda store: store.add("count", 7), session.store),
    "aio": lambda _, weights: lambda aio=weights.aio: asyncio.run(aio.get()),
}


@pytest.mark.parametrize("holding", HOLDINGS)
def test_a_session_stays_for_its_block_and_for_nothing_else_that_refers_to_it(holding):
    with rig.fleet_of(2) as hosts, supervised(with_weights, 1, hosts) as supervisor:
        with supervisor.use() as (session, weights):
            use = HOLDINGS[holding](session, weights)
            assert supervisor.replace() is None
            time.sleep(PAUSE_S)
            assert use() == 7
        until(lambda: leased(hosts) == [1], 30)
        with pytest.raises(oarlock.SessionEnded):
            use()


def test_a_session_whose_block_stays_open_goes_when_its_time_is_up():
    with (
        rig.fleet_of(2) as hosts,
        oarlock.Supervisor(with_weights, 1, hosts=hosts, retire_timeout_s=2) as supervisor,
        supervisor.use(),
    ):
        supervisor.replace()
        until(lambda: leased(hosts) == [1], 30)


def test_a_local_supervisor_has_a_standby_soon_after_a_replacement():
    sessions = []
    with oarlock.Supervisor(sessions.append, 1, standby=1, retire_timeout_s=600) as supervisor:
        state_of(supervisor)
        until(lambda: supervisor._roster.standbys, 60)
        supervisor.replace()
        until(lambda: len(sessions) == 4, 10)
        assert sessions[0].ending


def start_a_restart(supervisor, host):
    cli("drain", host)
    until(lambda: not supervisor._roster.serving, 30)


@pytest.mark.parametrize("pause_s", [PAUSE_S, pytest.param(30, marks=pytest.mark.long)])
def test_a_request_may_pause_during_a_drain_that_needs_a_restart(pause_s):
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(1) as others,
        supervised(lambda session: session, 2, hosts) as supervisor,
    ):
        with supervisor.use() as session:
            start_a_restart(supervisor, hosts[0])
            waiting = others.submit(contextvars.Context().run, state_of, supervisor)
            time.sleep(pause_s)
            check_serves(session)
        assert state_of(supervisor) is waiting.result() is not session


@pytest.mark.long
def test_a_request_that_is_older_than_the_old_sessions_time_may_pause():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        oarlock.Supervisor(lambda session: session, 2, hosts=hosts, retire_timeout_s=10) as supervisor,
        supervisor.use() as session,
    ):
        time.sleep(10)
        start_a_restart(supervisor, hosts[0])
        time.sleep(PAUSE_S)
        check_serves(session)


def test_a_task_may_pause_during_a_drain_that_needs_a_restart():
    async def next_session():
        async with supervisor.use() as session:
            return session

    async def main():
        async with supervisor.use() as session:
            start_a_restart(supervisor, hosts[0])
            waiting = asyncio.create_task(next_session(), context=contextvars.Context())
            await asyncio.sleep(PAUSE_S)
            check_serves(session)
        assert await next_session() is await waiting is not session

    with rig.fleet_of(1, 1, 1) as hosts, supervised(lambda session: session, 2, hosts) as supervisor:
        asyncio.run(main())


def test_a_request_that_was_handed_on_may_pause_while_others_wait_for_its_slots():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(1) as dispatcher,
        supervised(lambda session: session, 2, hosts) as supervisor,
    ):
        with contextlib.ExitStack() as block:
            session = dispatcher.submit(block.enter_context, supervisor.use()).result()
            start_a_restart(supervisor, hosts[0])
            waiting = dispatcher.submit(contextvars.Context().run, state_of, supervisor)
            time.sleep(PAUSE_S)
            check_serves(session)
        assert hosts[0] not in hosts_of(waiting.result())


def test_a_restart_does_not_wait_for_a_state_that_is_kept_after_its_block():
    with rig.fleet_of(1, 1, 1) as hosts, supervised(with_weights, 2, hosts) as supervisor:
        with supervisor.use() as kept:
            request(*kept)
        cli("drain", hosts[0])
        until(lambda: kept[0].ending, 30)
        assert hosts[0] not in hosts_of(state_of(supervisor)[0])


def test_a_state_that_is_kept_after_its_block_holds_no_slots_from_replace():
    with rig.fleet_of(2) as hosts, supervised(with_weights, 1, hosts) as supervisor:
        kept, _ = state_of(supervisor)
        for _ in range(2):
            supervisor.replace()
        assert kept.ending


def save_later(path, seconds):
    threading.Thread(target=lambda: (time.sleep(seconds), path.touch()), daemon=False).start()


@pytest.mark.long
@pytest.mark.parametrize(("work_s", "timeout_s"), [(10, 600), (600, 0)], ids=["in time", "too long"])
def test_a_workers_thread_gets_the_old_sessions_time_or_is_reported(work_s, timeout_s, tmp_path):
    failures, saved = [], tmp_path / "saved"
    options = {"retire_timeout_s": timeout_s, "on_failure": failures.append}
    with oarlock.Supervisor(with_weights, 1, **options) as supervisor:
        with supervisor.use() as (session, _):
            session.call(save_later, saved, work_s).get()
        supervisor.replace()
        until(lambda: saved.exists() or failures, 40)
        assert saved.exists() == (work_s < timeout_s)


@pytest.mark.long
def test_a_request_that_is_older_than_the_callers_patience_may_pause():
    with (
        ThreadPoolExecutor(1) as others,
        oarlock.Supervisor(with_weights, 1, patience_s=24, retire_timeout_s=600) as supervisor,
        supervisor.use() as held,
    ):
        time.sleep(12)
        for _ in range(2):
            others.submit(supervisor.replace).result()
        time.sleep(PAUSE_S)
        request(*held)
