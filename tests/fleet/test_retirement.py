"""An old session stays while the program may use it, and no longer."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import oarlock
from oarlock._controller.supervision import retirement
from tests.support import sessions as rig
from tests.support.fleet import check_serves, cli, hosts_of, leased
from tests.support.processes import until

pytestmark = pytest.mark.usefixtures("patient_placement")
PAUSE_S = 2.5


def with_weights(session):
    return session, session.put(7)


def request(session, weights):
    assert session.call(lambda x: x + 1, weights).get() == 8
    assert session.on(0).call(lambda: abs(weights)).fetch().result() == 7


def supervised(set_up, workers, hosts):
    return oarlock.Supervisor(set_up, workers, hosts=hosts, retire_timeout_s=600, placement_timeout_s=0.5)


def test_a_drain_does_not_wait_for_a_session_that_the_program_has_let_go_of():
    with rig.fleet_of(1, 1) as hosts, supervised(with_weights, 1, hosts) as supervisor:
        request(*supervisor.current())
        for _ in range(2):  # The second has room only once the replaced session has gone.
            host = hosts_of(supervisor.current()[0])[0]
            assert cli("drain", host, "--wait", "--timeout", "30").returncode == 0
            cli("drain", host, "--undo")
            request(*supervisor.replace())


def test_the_error_of_a_failed_move_does_not_keep_the_old_session():
    failures = []
    with (
        rig.fleet_of(1, 1) as hosts,
        oarlock.Supervisor(
            with_weights, 1, hosts=hosts, retire_timeout_s=600, on_failure=failures.append
        ) as sup,
    ):
        cli("drain", hosts[1])
        request(*sup.current())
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
def test_a_session_stays_until_the_last_way_to_use_it_has_gone(holding):
    with rig.fleet_of(2) as hosts, supervised(with_weights, 1, hosts) as supervisor:
        use = HOLDINGS[holding](*supervisor.current())
        supervisor.replace()
        time.sleep(PAUSE_S)
        assert use() == 7
        del use
        if holding == "store":  # Nothing shows that the program has let go of it.
            time.sleep(PAUSE_S)
            assert leased(hosts) == [2]
        else:
            until(lambda: leased(hosts) == [1], 30)


def test_a_session_whose_store_was_taken_goes_when_its_time_is_up():
    with (
        rig.fleet_of(2) as hosts,
        oarlock.Supervisor(with_weights, 1, hosts=hosts, retire_timeout_s=2) as sup,
    ):
        sup.current()[0].store.add("count", 1)
        sup.replace()
        until(lambda: leased(hosts) == [1], 30)


def test_a_session_that_is_used_by_other_means_stays():
    with rig.fleet_of(2) as hosts, supervised(lambda session: session.members, 1, hosts) as supervisor:
        supervisor.current()
        supervisor.replace()
        time.sleep(PAUSE_S)
        assert leased(hosts) == [2]


def test_a_local_supervisor_has_a_standby_soon_after_a_replacement():
    sessions = []
    with oarlock.Supervisor(sessions.append, 1, standby=1, retire_timeout_s=600) as supervisor:
        supervisor.current()
        until(lambda: supervisor._roster.standbys, 60)
        supervisor.replace()
        until(lambda: len(sessions) == 4, 10)
        check_serves(sessions[0])


def start_a_restart(supervisor, host):
    cli("drain", host)
    until(lambda: not supervisor._roster.serving, 30)


def test_a_request_may_pause_during_a_drain_that_needs_a_restart():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(1) as others,
        supervised(lambda session: session, 2, hosts) as supervisor,
    ):
        session = supervisor.current()
        start_a_restart(supervisor, hosts[0])
        waiting = others.submit(supervisor.current)
        time.sleep(PAUSE_S)
        check_serves(session)
        assert supervisor.current() is waiting.result() is not session


@pytest.mark.long
def test_a_request_that_is_older_than_the_old_sessions_time_may_pause():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        oarlock.Supervisor(lambda session: session, 2, hosts=hosts, retire_timeout_s=10) as supervisor,
    ):
        session = supervisor.current()
        time.sleep(10)
        start_a_restart(supervisor, hosts[0])
        time.sleep(PAUSE_S)
        check_serves(session)


def test_a_task_may_pause_during_a_drain_that_needs_a_restart():
    async def main():
        session = await supervisor.current_async()
        start_a_restart(supervisor, hosts[0])
        waiting = asyncio.create_task(supervisor.current_async())
        await asyncio.sleep(PAUSE_S)
        check_serves(session)
        assert await supervisor.current_async() is await waiting

    with rig.fleet_of(1, 1, 1) as hosts, supervised(lambda session: session, 2, hosts) as supervisor:
        asyncio.run(main())


@pytest.mark.parametrize("helper", ["to_thread", "task"])
def test_a_request_may_pause_with_a_session_that_a_helper_got_for_it(helper):
    async def main():
        asking = (
            asyncio.to_thread(supervisor.current) if helper == "to_thread" else supervisor.current_async()
        )
        session = await asyncio.create_task(asking)
        await asyncio.to_thread(start_a_restart, supervisor, hosts[0])
        waiting = asyncio.create_task(supervisor.current_async())
        await asyncio.sleep(PAUSE_S)
        check_serves(session)
        del session
        assert hosts[0] not in hosts_of(await waiting)

    with rig.fleet_of(1, 1, 1) as hosts, supervised(lambda session: session, 2, hosts) as supervisor:
        asyncio.run(main())


def test_a_loop_that_asks_again_is_not_taken_for_a_paused_request(monkeypatch):
    monkeypatch.setattr(retirement, "_OUTAGE_PAUSE_S", 600)
    with rig.fleet_of(1, 1, 1) as hosts, supervised(lambda session: session, 2, hosts) as supervisor:
        for _ in range(3):
            check_serves(session := supervisor.current())
        start_a_restart(supervisor, hosts[0])
        began = time.monotonic()
        assert supervisor.current() is not session and time.monotonic() - began < 60


def in_a_cycle(session):
    (cycle := [session]).append(cycle)
    return cycle


@pytest.mark.parametrize("over", ["thread has ended", "thread is idle", "only a cycle is left"])
def test_a_restart_waits_for_no_request_that_is_over(over):
    set_up = in_a_cycle if "cycle" in over else with_weights
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(2) as pool,
        supervised(set_up, 2, hosts) as supervisor,
    ):
        kept = []
        if "ended" in over:
            (thread := threading.Thread(target=lambda: kept.append(supervisor.current()))).start()
            thread.join()
        else:
            check_serves(supervisor.current()[0])
        start_a_restart(supervisor, hosts[0])
        assert hosts[0] not in hosts_of(pool.submit(supervisor.current).result(40)[0])


def save_later(path, seconds):
    threading.Thread(target=lambda: (time.sleep(seconds), path.touch()), daemon=False).start()


@pytest.mark.long
@pytest.mark.parametrize(("work_s", "timeout_s"), [(10, 600), (600, 0)], ids=["in time", "too long"])
def test_a_workers_thread_gets_the_old_sessions_time_or_is_reported(work_s, timeout_s, tmp_path):
    failures, saved = [], tmp_path / "saved"
    options = {"retire_timeout_s": timeout_s, "on_failure": failures.append}
    with oarlock.Supervisor(with_weights, 1, **options) as supervisor:
        supervisor.current()[0].call(save_later, saved, work_s).get()
        supervisor.replace()
        until(lambda: saved.exists() or failures, 40)
        assert saved.exists() == (work_s < timeout_s)


@pytest.mark.long
def test_a_request_that_is_older_than_the_callers_patience_may_pause():
    with (
        ThreadPoolExecutor(1) as others,
        oarlock.Supervisor(with_weights, 1, patience_s=24, retire_timeout_s=600) as supervisor,
    ):
        held = supervisor.current()
        time.sleep(12)
        for _ in range(2):
            others.submit(supervisor.replace).result()
        time.sleep(PAUSE_S)
        request(*held)


@pytest.mark.long
def test_an_idle_thread_that_keeps_the_session_delays_a_restart_only_briefly():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(1) as others,
        oarlock.Supervisor(lambda session: session, 2, hosts=hosts, retire_timeout_s=600) as supervisor,
    ):
        check_serves(kept := supervisor.current())
        start_a_restart(supervisor, hosts[0])
        waiting = others.submit(supervisor.current)
        until(lambda: kept.ending, 13)
        waiting.result(10)
