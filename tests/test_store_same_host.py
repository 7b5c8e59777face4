"""Store clients on the store's own host. They are given a proxy's address, so any use of TCP shows."""

import os
import threading

import pytest
from store_rig import Proxy, StoreProcess, cut

from oarlock.errors import StoreLost


@pytest.fixture
def proxied():
    with StoreProcess() as server, Proxy(server.address) as proxy:
        yield server, proxy


def test_a_client_on_the_same_host_needs_no_tcp_and_its_retried_write_counts_once(proxied):
    server, proxy = proxied
    store = server.client(proxy.address, same_host=True)
    proxy.on_request = cut
    assert store.add("n", 1) == 1
    server.pause()
    resume = threading.Timer(3.5, server.resume)  # Long enough for the connection to be replaced.
    resume.start()
    assert store.add("n", 1) == 2
    resume.join()
    assert store.get("n") == b"2"
    assert proxy.on_request is cut, "a request went over TCP"
    server.kill()
    with pytest.raises(StoreLost):
        store.get("n")


def test_a_client_falls_back_to_tcp_when_the_unix_socket_is_another_users(proxied, monkeypatch):
    server, proxy = proxied
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    proxy.on_request = lambda piece, _, sink: sink.sendall(piece)
    with server.client(proxy.address, generation=server.generation, same_host=True) as store:
        assert store.add("n", 1) == 1
    assert proxy.on_request is None
