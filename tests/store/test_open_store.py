"""Known bugs of the store."""

import contextlib
import time

import pytest

from oarlock import Refused
from tests.support.proxy import Proxy
from tests.support.store import StoreProcess


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="it looks like a key that went before the wait")
def test_a_wait_sees_a_key_that_came_and_went_within_one_trip_of_a_slow_link():
    def delay(piece, direction, _):
        if direction == "in" and b"brief" in piece:
            if other.add("trips", 1) == 1:
                other.set("brief", b"")
                other.delete("brief")
                trip_s.append(time.monotonic() - began + 0.1)
            time.sleep(trip_s[0])
        return piece

    with StoreProcess() as server, Proxy(server.address) as proxy, contextlib.suppress(Refused):
        other, store = server.client(timeout_s=60), server.client(proxy.address, timeout_s=60)
        proxy.filter, trip_s, began = delay, [], time.monotonic()
        store.wait(["brief"], 0.5)
