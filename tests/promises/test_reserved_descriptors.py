"""A worker with no descriptors to spare survives pushes whose handshakes overlap."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._io import takeover
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.promises.exhaustion import lowered
from tests.support.sessions import works

PUSHES = 4


@pytest.mark.usefixtures("encrypted")
def test_more_handshakes_than_a_worker_has_room_for_fail_only_their_pushes():
    def hold_handshakes():
        take_over = takeover.take_over

        def slowly(stream):
            until_s = time.monotonic() + 0.3
            while time.monotonic() < until_s:
                yield
            yield from take_over(stream)

        takeover.take_over = slowly
        return os.getpid()

    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        works(session)
        first, value = session.on(0), np.ones(8 << 20, "u1")
        with (
            lowered([first.call(hold_handshakes).get()], "RLIMIT_NOFILE", 0),
            ThreadPoolExecutor(PUSHES) as pool,
        ):
            pushes = [pool.submit(first.put, value) for _ in range(PUSHES)]
        assert [type(push.exception()) for push in pushes] == [oarlock.ResourceExhausted] * PUSHES
        works(session)
