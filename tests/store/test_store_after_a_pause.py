"""A generation's store answers only while it knows that the generation lives."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.support import sessions as rig
from tests.support.processes import descendants, part_of, until


@pytest.mark.long
def test_a_store_that_resumes_after_its_generations_end_acknowledges_nothing():
    with (
        rig.fleet_of(1, 1) as hosts,
        ThreadPoolExecutor() as pool,
        pytest.raises(oarlock.SessionEnded),
        oarlock.Session(2, hosts=hosts) as session,
        oarlock.Store(session.store.address) as connected,
        oarlock.Store(session.store.address, generation=session.generation) as new,
    ):
        host = [agent := part_of(session, "agent"), *descendants(agent.pid)]
        try:
            for each in host:
                each.pause()
            until(lambda: session.ending)
            writes = [pool.submit(client.add, "arrived", 1) for client in (connected, new)]
            time.sleep(0.3)  # So that they are the first things that the store sees.
            part_of(session, "store").resume()
            errors = [each.exception(30) for each in writes]
        finally:
            for each in host:
                each.resume()
        assert all(isinstance(each, oarlock.SessionEnded) for each in errors), errors
        session.sync()
