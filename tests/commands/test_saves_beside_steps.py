"""A save on another stream than its value's makes that one wait, which must not strand a step's stages."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands import two_streams
from tests.support.processes import until

KEEPS_ITS_PLACE = pytest.mark.xfail(strict=True, raises=oarlock.WorkerStuck, reason="it cannot await a turn")


def first_stage(session):
    session.on(0).send(lambda: oarlock.send(np.ones(1 << 21), 1))


def last_stage(session):
    return session.on(1).call(lambda: len(oarlock.recv(0)))


@pytest.mark.parametrize("is_aio", [False, pytest.param(True, marks=KEEPS_ITS_PLACE)])
def test_saves_around_a_sum_wait_for_a_half_issued_step(is_aio, monkeypatch):
    def save():
        return asyncio.run(bulk.aio.save(value)) if is_aio else bulk.save(value)

    monkeypatch.setattr(two_streams, "STEP_PATIENCE_S", 60, raising=False)
    with oarlock.Session(2) as session, ThreadPoolExecutor(1) as pool:
        bulk, value = session.stream(), session.put(1)
        with (step := session.step()):
            first_stage(session)
            issuing = pool.submit(lambda: (save(), bulk.call(oarlock.barrier), save()))
            until(lambda: issuing.done() or step.steps.last is not step)
            answer = last_stage(session)
        assert answer.get() == 1 << 21
        assert session.restore(issuing.result()[2].result()).gather() == [1, 1]


def test_a_stage_is_not_stuck_behind_a_save_that_waits_for_declared_work():
    with oarlock.Session(2) as session:
        bulk, value = session.stream(depth=1), session.put(1)
        with session.busy(60):
            bulk.send(time.sleep, 9)
        with session.step():
            first_stage(session)
            saved, answer = bulk.save(value), last_stage(session)
        assert answer.get() == 1 << 21 and saved.result()


def test_a_save_does_not_wait_for_a_step_that_waits_for_the_savers(monkeypatch):
    def request():
        with session.step(), bulk.step():
            pass

    monkeypatch.setattr(two_streams, "STEP_PATIENCE_S", 3600)
    with oarlock.Session(1) as session, ThreadPoolExecutor(1) as pool:
        bulk, value = session.stream(), session.put(1)
        with (step := bulk.step()):
            pool.submit(request)
            until(lambda: step.steps.last is not step)
            saved = bulk.save(value)
        assert session.restore(saved.result()).get() == 1
