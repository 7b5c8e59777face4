"""Errors that are heard late, or stay unseen for long, leave no service hanging, refused or slow."""

import json
import time

import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._controller.commands import failures
from oarlock._health import ledger
from tests.collectives.test_unseen_errors import Unloadable, fail_on, quiet, refused, see, total
from tests.support.fleet import state_of
from tests.support.processes import until
from tests.support.sessions import PROMISE_S, works
from tests.transfer.test_unloaded_values import forget_errors

KEPT = 20


def test_a_block_that_fails_on_one_host_after_another_has_finished_it_ends_the_generation(gate):
    with quiet(2, (1, 1)) as session:
        with session.exclusive():
            session.send(lambda: oarlock.rank() and (gate.wait(), fail_on([1])))
        later = (ref := session.call(int)).fetch()
        until(lambda: session._generation.results.done[0][0] > ref.command)
        gate.open()
        assert isinstance(later.exception(PROMISE_S), oarlock.CollectiveMismatch)


def test_a_supervisor_replaces_only_a_session_that_keeps_refusing_for_an_unseen_error(gate, monkeypatch):
    monkeypatch.setattr(failures, "UNSEEN_S", 0.2, raising=False)
    endings = []
    with oarlock.Supervisor(lambda each: each, 2, on_error=bool, on_failure=endings.append) as supervisor:
        session = state_of(supervisor)
        failed = session.call(fail_on, [1]).fetch()
        refused(session.call(total))
        session.send(gate.wait)
        queued = session.call(total)
        time.sleep(0.3)
        assert failed.exception(60)
        gate.open()
        refused(queued)

        kept = session.call(fail_on, [1])
        with pytest.raises(oarlock.CollectiveMismatch, match=rf"(?s)command {kept.command},.*a bad request"):
            until(lambda: not refused(session.call(total)), PROMISE_S)
        until(lambda: endings)
        works(state_of(supervisor))


@pytest.fixture
def forgetful(monkeypatch):
    """A session that sums up all but its last two errors, and whose workers can name `KEPT`."""
    monkeypatch.setattr(failures, "KEPT_ERRORS", 2)
    with quiet() as session:
        session.send(setattr, ledger, "KEPT_FAILURES", KEPT)
        yield session


def until_folded(session):
    session.call(int).get()
    until(lambda: len(session._generation.results.failures.unseen) == 2)


@pytest.mark.parametrize("count", [KEPT // 2, 2 * KEPT])
def test_a_sync_that_returns_has_cleared_every_earlier_error_and_no_later_one(forgetful, count):
    for _ in range(count):
        forgetful.send(fail_on, [1])
    until_folded(forgetful)
    forget_errors(forgetful)
    later = forgetful.call(fail_on, [2])
    assert f"command {later.command} failed" in refused(forgetful.call(total))
    see(later)
    works(forgetful)


def test_the_news_of_a_sync_spares_the_failures_that_came_between_the_two(monkeypatch):
    monkeypatch.setattr(ledger, "KEPT_FAILURES", 2)

    def digests(keys, synced=0):
        each = ledger.Ledger(2)
        for key in keys:
            each.add(key, key, ledger.EVERYONE)
        each.clear_up_to(synced)
        return each.digests

    assert digests([1, 2, 3, 4], 3) == digests([4]) != {}
    assert digests([1, 2, 3, 4], 1) != digests([3, 4])


def test_a_sync_makes_no_difference_of_old_bad_requests_that_failed_alike(forgetful):
    pair = forgetful.on([0, 1])
    for _ in range(KEPT - 1):
        pair.send(fail_on, [0, 1])
        forgetful.on(0).send(fail_on, [0])
    until_folded(forgetful)
    with pytest.raises(oarlock.CommandError, match="Nobody has seen"):
        forgetful.sync()
    assert pair.call(total, [0, 1]).get() == 2


def test_a_refusal_names_an_error_behind_many_that_failed_alike():
    with quiet() as session:
        for _ in range(100):
            session.send(fail_on, range(3))
        failed = session.call(fail_on, [1])
        assert f"command {failed.command} failed on rank 1" in refused(session.call(total))


def test_a_replicas_dropped_error_is_not_compared_again_at_every_step(tmp_path):
    def step():
        assert [session.on(ranks).call(total, ranks).get() for ranks in ([0, 1], [2, 3])] == [2, 2]

    def has_compared():
        with session.trace(path := tmp_path / "trace"):
            step()
        return any("comparison" in each["name"] for each in json.loads(path.read_text())["traceEvents"])

    with quiet(4) as session:
        step()
        session.on([0, 1]).send(fail_on, [0, 1])
        assert [has_compared(), has_compared()] == [True, False]


def test_commands_that_nobody_could_load_are_settled_ahead_of_a_long_queue(gate):
    """Until then every message and every group's collective lists them all."""

    def unsettled():
        time.sleep(0.02 * bool(count := len(current().health.misses.known)))
        return count

    with quiet() as session:
        session.send(gate.wait)
        for _ in range(10):
            session.send(id, Unloadable())
        last = [session.call(unsettled) for _ in range(1000)][-1]
        gate.open()
        assert last.gather() == [0] * 3


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="it looks like part of a swap")
def test_a_request_that_one_replica_cannot_load_ends_no_sum_of_all_on_its_stream():
    with quiet() as session:
        for rank in range(3):
            session.on(rank).send(id, Unloadable() if rank == 1 else 0)
        works(session)


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="the group skips the wider sum")
def test_a_refusal_of_a_groups_sum_ends_no_step_that_goes_on_to_a_wider_one():
    with quiet() as session:
        failed = session.call(fail_on, [1])
        step = session.call(lambda: (total([0, 1]), total()))
        see(failed)
        refused(step)
        works(session)
