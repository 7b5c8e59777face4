"""Saves on hosts that are listed by name, while DNS is wrong or slow."""

import dataclasses
import queue
import socket
import threading
import time

import pytest

import oarlock
from oarlock._controller.saved.client import holds_client
from oarlock._io.callers import SILENCE_S
from oarlock._io.secret import load_secret
from oarlock._protocol.holds import Renew
from tests.saved.agents import PATIENCE_S
from tests.support.fleet import until
from tests.support.resolver import resolve_names


def test_a_name_that_once_led_to_the_wrong_host_gets_later_copies(agents, monkeypatch):
    own, other = agents.add(2)
    resolve_names(monkeypatch, recycled=(record := [other]))
    with oarlock.Session(1, hosts=[own, f"recycled:{other.split(':')[1]}"]) as session:
        record[:] = [own]
        assert len(session.save(session.put(1)).result(PATIENCE_S).hosts) == 1
        record[:] = [other]
        until(lambda: not any("recycled" in host for host, _ in [*holds_client().hosts._callers]), PATIENCE_S)
        assert session.save(session.put(2)).result(PATIENCE_S).hosts == sorted([own, other])


def test_a_slow_lookup_does_not_count_as_a_holders_silence(agents, monkeypatch):
    def slowly(host, *arguments, **options):
        time.sleep(delays.pop() if host == b"sluggish" and delays else 0)
        return look_up(host, *arguments, **options)

    with oarlock.Session(1, hosts=(hosts := agents.add(1))) as session:
        saved = session.save(session.put(1)).result(PATIENCE_S)
    resolve_names(monkeypatch, sluggish=hosts)
    look_up, delays, answers = socket.getaddrinfo, [SILENCE_S + 0.5], queue.Queue()
    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    request = "sluggish:1", load_secret(), Renew(saved._terms.id), answers.put
    holds_client().soon(lambda: holds_client().hosts.ask(*request))
    assert answers.get(timeout=PATIENCE_S).names == [*saved._places]


def test_a_restore_does_not_wait_as_long_as_a_lookup_may_take(local, monkeypatch):
    def never(host, *arguments, **options):
        is_over.wait(PATIENCE_S * (host == b"unanswered"))
        return look_up(host, *arguments, **options)

    (saved := local.save(local.put(1)).result(PATIENCE_S)).release().result(PATIENCE_S)
    resolve_names(monkeypatch, unanswered=saved.hosts)
    look_up, is_over = socket.getaddrinfo, threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", never)
    saved = dataclasses.replace(saved, _places={name: ["unanswered:1"] for name in saved._places})
    try:
        with pytest.raises(oarlock.Unavailable, match="not be looked up and reached within 7 s"):
            local.restore(saved)
    finally:
        is_over.set()
