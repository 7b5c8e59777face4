"""Known bugs of the store."""

import pytest

from tests.support.store import Proxy, StoreProcess, cut


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="it looks like a key that went before the wait")
def test_a_wait_sees_a_key_that_came_and_went_while_its_first_request_was_lost():
    def lose(*delivery):
        other.set("go", b"")
        other.delete("go")
        cut(*delivery)

    with StoreProcess() as server, Proxy(server.address) as proxy:
        other, store = server.client(timeout_s=60), server.client(proxy.address, timeout_s=60)
        proxy.on_request = lose
        store.wait(["go"], 0.5)
