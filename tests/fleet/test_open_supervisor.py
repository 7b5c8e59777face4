"""Known faults of supervisors. The README describes each."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.fleet.test_retirement import start_a_restart
from tests.fleet.test_supervisor_hosts import drained_towards_one_spare
from tests.fleet.test_update import Model, load
from tests.support import sessions as rig
from tests.support.fleet import check_serves
from tests.support.processes import until

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("patient_placement")]


@pytest.mark.xfail(
    strict=True, raises=oarlock.SessionClosed, reason="a thread that asks again seems done with the session"
)
def test_a_request_that_was_handed_on_may_pause_while_others_wait_for_its_slots():
    with (
        rig.fleet_of(1, 1, 1) as hosts,
        ThreadPoolExecutor(1) as dispatcher,
        oarlock.Supervisor(lambda session: session, 2, hosts=hosts) as supervisor,
    ):
        session = dispatcher.submit(supervisor.current).result()
        start_a_restart(supervisor, hosts[0])
        dispatcher.submit(supervisor.current)
        with contextlib.suppress(AssertionError):
            until(lambda: session.ending, 30)
        check_serves(session)


@pytest.mark.xfail(
    strict=True, raises=oarlock.SessionClosed, reason="a long pause cannot be told from an idle thread"
)
def test_a_request_may_pause_for_long_during_a_drain_that_needs_a_restart():
    with rig.fleet_of(1, 1, 1) as hosts, oarlock.Supervisor(lambda session: session, 2, hosts=hosts) as sup:
        session = sup.current()
        start_a_restart(sup, hosts[0])
        with contextlib.suppress(AssertionError):
            until(lambda: session.ending, 30)
        check_serves(session)


def test_a_drain_ends_no_service_for_a_host_on_which_set_up_fails():
    def set_up(session):
        session.call(lambda: 1 / ("IS_SPARE" not in os.environ)).gather()
        return session

    with drained_towards_one_spare(set_up, patience_s=15) as (supervisor, _, _):
        with contextlib.suppress(AssertionError):
            until(lambda: not supervisor._roster.serving, 30)
        try:
            check_serves(supervisor.current())
        except oarlock.CommandError as error:
            raise AssertionError("nothing serves") from error


@pytest.mark.xfail(strict=True, raises=oarlock.CommandError, reason="the update's collective is refused")
def test_a_requests_unread_error_on_one_rank_fails_no_update_that_has_a_collective():
    with oarlock.Supervisor(Model, 2, on_error=id) as supervisor:
        with supervisor.use() as model:
            failed = model.session.call(lambda: 1 / oarlock.rank())
        supervisor.update(Model.answer)
        with pytest.raises(oarlock.CommandError):
            failed.get()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the pool's thread is taken for a request's")
def test_an_update_may_use_a_thread_pool_after_replace(monkeypatch):
    with ThreadPoolExecutor(1) as pool, oarlock.Supervisor(Model, 1) as supervisor:
        monkeypatch.setattr(supervisor._scheduler.updater, "_limits_s", (60, 1))
        supervisor.replace()
        supervisor.update(lambda model: pool.submit(load(1), model).result())
