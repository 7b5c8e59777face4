"""An update costs requests no more than it must, also when it fails or meets a fault."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.supervision import jobs, scheduler
from tests.fleet.test_replicas import replicated
from tests.fleet.test_update import Held, Model, ask, held_update, load, serving
from tests.support.fleet import paused, until

pytestmark = pytest.mark.usefixtures("patient_placement")


def test_a_thread_with_the_id_of_an_ended_io_thread_may_restart_its_session(monkeypatch):
    """After a failed update, the thread that restarts a session begins while another still ends it."""
    session = oarlock.Session(1)
    io_thread = session._generation._tenant._host.threads[0]
    joined = Held(io_thread.join)
    monkeypatch.setattr(io_thread, "join", lambda: joined(None))
    with contextlib.ExitStack() as stack:
        stack.enter_context(ThreadPoolExecutor(1)).submit(session.close)
        stack.callback(joined.go.set)
        assert joined.reached.wait(60)
        for _ in range(50):
            heir = stack.enter_context(ThreadPoolExecutor(1))
            if heir.submit(threading.get_ident).result() == io_thread.ident:
                break
        monkeypatch.setattr(session, "_hurry", lambda why: joined.go.set())
        with heir.submit(session.restart).result() as successor:
            assert successor.call(oarlock.rank).get() == 0


def test_a_requests_sync_cannot_take_an_updates_error():
    def fail(model):
        failed = model.session.call(divmod, 1, 0)
        until(lambda: failed.key in model.session._generation.results.failures.unseen)
        synced.go.set()
        request.exception()

    with oarlock.Supervisor(Model, 2, on_error=id) as supervisor, ThreadPoolExecutor(1) as pool:
        session, synced = serving(supervisor).session, Held(lambda stream: stream)
        raise_unseen = (fetches := session._streams.fetches).raise_unseen
        fetches.raise_unseen = lambda stream=None: raise_unseen(synced(stream))
        request = pool.submit(lambda: serving(supervisor).session.sync())
        assert synced.reached.wait(60)
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            supervisor.update(fail)
        request.result()


def fail_on_rank_0():
    return 1 / oarlock.rank()


def test_a_bad_request_that_waits_for_an_update_is_no_part_of_it():
    def bad_request():
        with supervisor.use() as model:
            model.session.call(fail_on_rank_0).get()

    with oarlock.Supervisor(Model, 2) as supervisor, ThreadPoolExecutor(2) as pool:
        updating = pool.submit(supervisor.update, update := Held(load(1)))
        assert update.reached.wait(60)
        request = pool.submit(bad_request)
        until(lambda: len(supervisor._scheduler.waiters) == 2)
        update.go.set()
        with pytest.raises(oarlock.CommandError, match="ZeroDivisionError"):
            request.result()
        updating.result()
        with supervisor.use() as model:
            assert model is update.argument and model.session.call(oarlock.allreduce, 1).get() == 2


def test_an_update_that_fails_on_one_rank_mixes_nothing():
    def fail_and_go_on(model):
        with contextlib.suppress(oarlock.CommandError):
            model.session.call(fail_on_rank_0).get()

    with oarlock.Supervisor(Model, 2, on_failure=id) as supervisor:
        serving(supervisor)
        with pytest.raises(oarlock.CollectiveMismatch, match="ZeroDivisionError"):
            supervisor.update(fail_and_go_on)


def test_no_request_gets_an_update_once_it_has_been_cancelled(monkeypatch):
    async def cancel_and_ask():
        updating = asyncio.create_task(supervisor.update_async(on_the_last))
        assert await asyncio.to_thread(on_the_last.reached.wait, 60) and ask(supervisor) == 1
        monkeypatch.setattr(scheduler, "POLL_S", 1)
        await asyncio.sleep(0.1)
        updating.cancel()
        await asyncio.wait([updating])
        return ask(supervisor)

    with replicated(2) as supervisor, contextlib.ExitStack() as stack:
        stack.callback((on_the_last := Held(load(1), 1)).go.set)
        assert asyncio.run(cancel_and_ask()) == 0


def test_an_updated_replica_takes_over_from_a_silent_one_before_half_way():
    with replicated(3, on_failure=id) as supervisor, held_update(supervisor, load(1), 1):
        silent = serving(supervisor)
        with paused(silent.session.members[0].pid):
            until(lambda: serving(supervisor) is not silent)
            assert not silent.session.ending and ask(supervisor) == 1


def test_requests_that_wait_for_a_session_get_it_before_an_update_that_does():
    set_up, order = Held(Model), []

    def request():
        with supervisor.use():
            order.append("request")

    with oarlock.Supervisor(set_up, 1) as supervisor, ThreadPoolExecutor(2) as pool:
        calls = [pool.submit(request), pool.submit(supervisor.update, lambda _: order.append("update"))]
        until(lambda: len(supervisor._scheduler.waiters) == 2)
        set_up.go.set()
        assert [each.result() for each in calls] and order == ["request", "update"]


def test_a_slow_update_is_not_taken_for_a_hang_when_a_later_session_runs_it(monkeypatch):
    ran_on = []

    def slow(model):
        ran_on.append(model)
        time.sleep(2)

    monkeypatch.setattr(jobs, "_HUNG_S", 0.5)
    with replicated(1) as supervisor:
        supervisor.update(slow)
        supervisor.resize(2)
        until(lambda: supervisor.serving == 2, 60)
        assert len(ran_on) == 2


def test_a_service_that_only_gets_probes_comes_back_after_an_error_of_set_up():
    divisors = [1, 0, 1]
    with replicated(1, lambda session: 1 / divisors.pop() and Model(session), on_failure=id) as supervisor:
        serving(supervisor).kill()
        until(lambda: supervisor.serving, 30)
        assert not divisors and ask(supervisor) == 0
