"""Dialling by name: a lookup's answer is shared, and its thread's start can be interrupted."""

import socket
import threading

import pytest

import oarlock
from oarlock._io import addresses
from oarlock.errors import ChannelError
from tests.support.fleet import until
from tests.support.resolver import resolve_names


def test_connecting_leaves_a_names_last_answer_for_when_dns_is_silent(monkeypatch):
    monkeypatch.setenv("OARLOCK_PLAINTEXT", "1")
    monkeypatch.setattr(addresses, "_slow_lookups", slow := {})
    answers = threading.Event()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        resolve_names(monkeypatch, remembered=[addresses.join_address(*closed.getsockname())])
        try:
            for _ in range(3):
                with pytest.raises(ChannelError, match="refused"):
                    addresses.connect("remembered:1", lambda: None)
                monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: answers.wait() and [])
        finally:
            answers.set()
            for thread, _ in slow.values():
                thread.join()


def test_a_session_starts_on_a_named_host_while_its_nameserver_is_down(monkeypatch):
    def fail(host, *arguments, **options):
        if host == b"outlasting":
            raise socket.gaierror(code, "no answer")
        return real(host, *arguments, **options)

    real, code = socket.getaddrinfo, socket.EAI_AGAIN
    with oarlock.local_fleet(1, 1) as fleet:
        resolve_names(monkeypatch, outlasting=fleet.hosts)
        port = addresses.split_address(fleet.hosts[0])[1]
        for _ in range(2):
            with oarlock.Session(1, hosts=[f"outlasting:{port}"], placement_timeout_s=20) as session:
                assert session.call(abs, -1).get() == 1
            monkeypatch.setattr(socket, "getaddrinfo", fail)
    for code in socket.EAI_NONAME, socket.EAI_AGAIN:  # noqa: B007 (a name that was withdrawn stays so)
        with pytest.raises(socket.gaierror):
            addresses.resolve("outlasting", port, lambda: None)


def test_a_handlers_error_during_a_lookups_start_reaches_the_caller(monkeypatch):
    def start_and_be_interrupted(bootstrap, *arguments, **options):
        monkeypatch.setattr(threading, name, start)
        start(bootstrap, *arguments, **options)
        until(lambda: bootstrap.__self__ not in threading._limbo, 60)
        raise ZeroDivisionError

    name = "_start_new_thread" if hasattr(threading, "_start_new_thread") else "_start_joinable_thread"
    start = getattr(threading, name)
    monkeypatch.setattr(threading, name, start_and_be_interrupted)
    with pytest.raises(ZeroDivisionError):
        addresses.resolve("localhost", 1, lambda: None)
