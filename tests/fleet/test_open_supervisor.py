"""Known faults of supervisors. The README describes each."""

import contextlib
import os

import pytest

import oarlock
from tests.fleet.test_supervisor_hosts import drained_towards_one_spare
from tests.fleet.test_update import Model
from tests.support.fleet import check_serves
from tests.support.processes import until

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("patient_placement")]


def test_a_drain_ends_no_service_for_a_host_on_which_set_up_fails():
    def set_up(session):
        session.call(lambda: 1 / ("IS_SPARE" not in os.environ)).gather()
        return session

    with drained_towards_one_spare(set_up, patience_s=15) as (supervisor, _, _):
        with contextlib.suppress(AssertionError):
            until(lambda: not supervisor._roster.serving, 30)
        try:
            with supervisor.use() as session:
                check_serves(session)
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
