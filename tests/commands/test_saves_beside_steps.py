"""A save on another stream than its value's makes that one wait, which must not strand a step's stages."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock


def first_stage(session):
    session.on(0).send(lambda: oarlock.send(np.ones(1 << 21), 1))


def last_stage(session):
    return session.on(1).call(lambda: len(oarlock.recv(0)))


@pytest.mark.parametrize("is_aio", [False, True])
def test_saves_around_a_sum_come_between_no_stages(is_aio):
    def save():
        return asyncio.run(bulk.aio.save(value)) if is_aio else bulk.save(value)

    with oarlock.Session(2) as session, ThreadPoolExecutor(1) as pool:
        bulk, value = session.stream(), session.put(1)
        with session.step():
            first_stage(session)
            issuing = pool.submit(lambda: (save(), bulk.call(oarlock.barrier), save()))
            issuing.result(60)
            answer = last_stage(session)
        assert answer.get() == 1 << 21
        assert session.restore(issuing.result()[2].result()).gather() == [1, 1]


@pytest.mark.parametrize("is_between", [False, True], ids=["ahead of the stages", "between them"])
def test_a_stage_is_not_stuck_behind_a_save_that_waits_for_declared_work(is_between):
    with oarlock.Session(2) as session, ThreadPoolExecutor(1) as pool:
        bulk, value = session.stream(depth=1), session.put(1)
        with session.busy(60):
            bulk.send(time.sleep, 9)
        with session.step():
            saved = None if is_between else bulk.save(value)
            first_stage(session)
            saved = saved or pool.submit(bulk.save, value).result(60)
            answer = last_stage(session)
        assert answer.get() == 1 << 21 and saved.result()


def test_a_save_that_could_not_follow_a_steps_calls_is_refused():
    with oarlock.Session(1) as session:
        bulk, value = session.stream(), session.put([])
        for stream in session, bulk:
            with stream.step():
                stream.send(list.append, value, 1)
                with pytest.raises(oarlock.Refused, match="after the `step"):
                    bulk.save(value)
            stream.sync()
        with session.step():
            session.send(list.append, value, 2)
            saved = session.save(value)
            session.send(list.append, value, 3)
        assert session.restore(saved.result(60)).get() == [1, 1, 2]
