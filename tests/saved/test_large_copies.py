"""Forked processes copy a large part in ranges. Whatever befalls one, a confirmed copy is whole."""

import os
import signal
import threading
from pathlib import Path

import pytest

import oarlock
from tests.saved.values import check, noise, stored_bytes
from tests.support.fleet import paused, process_tree, until
from tests.support.proxy import Proxy

TWO_RANGES = 33 << 20


def copiers(agent_pid):
    def is_copier(pid):
        try:
            return Path(f"/proc/{pid}/comm").read_text() == "oarlock-copier\n"
        except OSError:
            return False

    return list(filter(is_copier, process_tree(agent_pid)))


@pytest.fixture
def held_save(patient_placement):
    """A save whose second copy has begun, and gets no chunk until the event is set."""
    resumed = threading.Event()

    def hold(piece, direction, number):
        if len(piece) > 8192:
            resumed.wait(60)
        return piece

    with (
        oarlock.local_fleet(2, 1) as fleet,
        Proxy(fleet.hosts[0]) as proxy,
        oarlock.Session(1, hosts=fleet.hosts[1:]) as reader,
        oarlock.Session(1, hosts=[proxy.address, fleet.hosts[1]]) as saver,
    ):
        ref = saver.call(noise, 1, TWO_RANGES)
        saver.sync()
        proxy.filter = hold
        try:
            future = saver.save(ref)
            yield fleet, reader, future, until(lambda: copiers(fleet.pids[1]), 60)[0], resumed, proxy
        finally:
            resumed.set()


def test_the_range_of_a_killed_copier_is_read_again(held_save):
    fleet, reader, future, copier, resumed, proxy = held_save
    os.kill(copier, signal.SIGKILL)
    resumed.set()
    saved = future.result(60)
    proxy.filter = lambda piece, *_: piece * (len(piece) <= 8192)  # Only the second copy can be read.
    check(reader.restore(saved), 1, TWO_RANGES)
    until(lambda: not copiers(fleet.pids[1]))


def test_a_frozen_copier_fails_the_save_and_leaves_nothing(held_save):
    fleet, _, future, copier, resumed, _ = held_save
    with paused(copier):
        resumed.set()
        with pytest.raises(oarlock.Unavailable, match="silent"):
            future.result(60)
        until(lambda: not stored_bytes(*fleet.pids))
    until(lambda: not copiers(fleet.pids[1]))
