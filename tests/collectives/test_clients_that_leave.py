"""A request in `step` whose error nobody can fetch ends nothing, if the program gets that error by `sync`."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.commands import failures
from oarlock._health import ledger, pair_ledger
from tests.collectives.test_pipelines_and_swaps import pass_value, step
from tests.collectives.test_unseen_errors import fail_on, quiet, refused, total
from tests.support.fleet import state_of
from tests.support.processes import until
from tests.support.sessions import PROMISE_S
from tests.support.steps import InSteps, see_errors


def after_sync(session, *call):
    """The request may have left the workers unlike, so nothing short of getting its error allows the call."""
    for _ in range(2):
        assert "`sync` until it returns" in refused(InSteps(session).call(*call))
        session.recover()
    see_errors(session)
    return InSteps(session).call(*call).gather()


def test_a_pipelines_bad_request_whose_client_has_left_ends_no_sum_that_spans_its_stages():
    with quiet(2) as session:
        InSteps(session).send(step, session.put({"weight": 1}), 1, 1, 1)
        assert after_sync(session, total) == [2, 2]


def test_nor_does_one_replicas():
    with quiet(3) as session:
        for rank in range(3):
            InSteps(session).on(rank).send(fail_on, [1])
        assert after_sync(session, total) == [3, 3, 3]


@pytest.mark.parametrize("routes", [[(0, 1), (0, 2)], [(1, 0), (2, 0)]], ids=["fork", "join"])
def test_a_bad_request_where_branches_meet_ends_no_other_branch(routes):
    def route(sender, receiver, bad_ranks=()):
        fail_on(bad_ranks)
        if oarlock.rank() == sender:
            oarlock.send(7, receiver)
        return oarlock.rank() == receiver and oarlock.recv(sender)

    with quiet(3) as session:
        for each in routes:
            InSteps(session).send(route, *each)
        InSteps(session).send(route, *routes[0], [0])
        assert after_sync(session, route, *routes[1])[routes[1][1]] == 7


def test_a_bad_request_that_fails_ahead_of_its_stages_ends_nothing():
    with quiet(2) as session:
        for bad_ranks in ([], [0]):
            with session.step():
                session.send(lambda _: pass_value(), session.call(fail_on, bad_ranks))
        assert after_sync(session, pass_value)[1] == 7


def test_a_quiet_time_after_the_requests_own_refusal_ends_nothing(monkeypatch):
    monkeypatch.setattr(failures, "UNSEEN_S", 0.2)
    with quiet(2) as session:
        with session.step():
            session.send(fail_on, [1])
            session.send(total)
        session.call(int).gather()
        time.sleep(0.3)
        assert after_sync(session, total) == [2, 2]


def leave_an_error(session, monkeypatch, age):
    if age != "new":
        monkeypatch.setattr(failures, "KEPT_ERRORS", 2)
    if age == "unnamed":
        session.send(lambda: [setattr(each, "KEPT_FAILURES", 4) for each in (ledger, pair_ledger)])
    InSteps(session).send(fail_on, [1])
    if age != "new":
        for _ in range(1100):
            InSteps(session).send(fail_on, [0, 1])
        session.call(int).gather()
        until(lambda: len(session._generation.results.failures.unseen) == 2)


@pytest.mark.parametrize("age", ["summed up", "unnamed"])
def test_nor_does_an_old_one(monkeypatch, age):
    with quiet(2) as session:
        leave_an_error(session, monkeypatch, age)
        assert after_sync(session, total) == [2, 2]


@pytest.mark.parametrize("age", ["new", "summed up", "unnamed"])
def test_a_program_that_never_gets_such_an_error_is_not_refused_for_ever(monkeypatch, age):
    monkeypatch.setattr(failures, "UNSEEN_S", 0.2)
    with quiet(2) as session:
        leave_an_error(session, monkeypatch, age)
        with pytest.raises(oarlock.CollectiveMismatch, match=r"nobody can fetch.*`sync` until it returns"):
            until(lambda: not refused(session.call(total)), PROMISE_S)


@pytest.mark.parametrize("shape", [[[0, 1, 2]], [[0], [1], [2]]], ids=["one command", "a command a stage"])
def test_a_supervised_service_goes_on_with_sums_and_updates_on_its_pipelines_stream(shape):
    def load(service):
        session, model = service
        session.send(lambda model: model.update(weight=oarlock.allreduce(1, "max").item()), model)

    def answer(number):
        pick = random.Random(number)
        is_sum, bad_stage = pick.random() < 0.2, pick.randrange(3) if pick.random() < 0.06 else None
        leaves_at = (
            pick.randint(0, len(shape)) if pick.random() < (0.1 if bad_stage is None else 0.5) else None
        )
        if number % 100 == 99:
            supervisor.update(load)
        with supervisor.use() as (session, model):
            call, until_s = (
                (total,) if is_sum else (step, model, 1, bad_stage, pick.randrange(4)),
                time.monotonic() + 60,
            )
            while time.monotonic() < until_s:
                futures = []
                with contextlib.suppress(TimeoutError), session.step():
                    for ranks in [[0, 1, 2]] if is_sum else shape:
                        futures.append(session.on(ranks).call(*call).fetch(ranks[-1]))
                        if len(futures) == leaves_at:
                            raise TimeoutError
                if leaves_at is not None:
                    return "left"
                if not (errors := {error.type_name for each in futures if (error := each.exception(60))}):
                    return futures[-1].result() == (3 if is_sum else [1] * 3)
                session.recover()
                if "CollectiveRefused" in errors:
                    see_errors(session)
                if "ValueError" in errors:
                    return bad_stage is not None

    def set_up(session):
        InSteps(session).call(step, model := session.put({"weight": 1})).gather()
        return session, model

    endings = []
    with oarlock.Supervisor(set_up, 3, on_error=bool, on_failure=endings.append) as supervisor:
        first = state_of(supervisor)[0]
        with ThreadPoolExecutor(6) as clients:
            assert set(clients.map(answer, range(400))) == {True, "left"}
        assert not endings and state_of(supervisor)[0] is first
        see_errors(first)


def test_a_steps_unread_error_refuses_no_update_and_the_update_does_not_clear_it():
    with oarlock.Supervisor(lambda session: session, 2, on_error=bool) as supervisor:
        with supervisor.use() as session:
            failed = InSteps(session).call(fail_on, [1])
        supervisor.update(lambda session: session.call(total).get())
        with supervisor.use() as same:
            assert same is session and f"command {failed.command} failed" in refused(session.call(total))
            see_errors(session)
            assert session.call(total).get() == 2


@pytest.mark.xfail(strict=True, raises=oarlock.CommandError, reason="a request changes state too")
def test_a_sum_that_spans_stages_needs_no_sync_after_a_bad_request_whose_client_has_left():
    with quiet(2) as session:
        (requests := InSteps(session)).send(step, session.put({"weight": 1}), 1, 1, 1)
        session.recover()
        assert requests.call(total).get() == 2
