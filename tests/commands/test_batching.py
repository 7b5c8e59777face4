"""Commands that nobody waits for may be held back, but they always leave by themselves."""

import os
import threading
import zlib

import numpy as np
import pytest

from oarlock._controller.commands import links
from tests.support import sessions as rig
from tests.support.processes import until


@pytest.fixture
def relayed():
    with rig.open_session(2, "hosts") as session:
        rig.works(session)
        yield session


def test_a_lone_send_runs_whether_or_not_the_last_call_was_fetched_at_once(relayed, tmp_path):
    for turn in range(6):
        if turn % 3:
            relayed.call(abs, 1).get()
        until(lambda: not relayed._generation.links.batching)
        relayed.on(0).send(os.mkdir, mark := str(tmp_path / str(turn)))
        until(lambda mark=mark: os.path.exists(mark))


def test_a_rank_gets_the_send_that_another_needs_in_order_to_answer_a_fetch(relayed, tmp_path):
    mark = str(tmp_path / "mark")
    answer = relayed.call(wait_on_rank_0, mark).fetch()
    for _ in range(3):
        relayed.send(os.makedirs, mark, 0o700, True)
    assert answer.result(60)


def wait_on_rank_0(mark):
    import oarlock

    return oarlock.rank() or until(lambda: os.path.exists(mark)) or True


@pytest.mark.parametrize("way", ["subset", "call", "stream"])
def test_only_plain_sends_of_its_own_stream_wait_behind_a_fetch(relayed, tmp_path, monkeypatch, way):
    monkeypatch.setattr(links, "_BEHIND_A_FETCH_S", 1000)
    other, mark, own = relayed.stream(), str(tmp_path / "mark"), relayed._generation.links
    monkeypatch.setattr(own, "_go_on", bool)  # The regular flush.
    answer = relayed.call(wait_on_rank_0, mark).fetch()
    for _ in range(3):
        relayed.send(abs, 1)
    assert own._is_all_behind_fetches()
    issue = {"subset": relayed.on(1).send, "call": relayed.call, "stream": other.send}[way]
    issue(os.makedirs, mark, 0o700, True)
    assert answer.result(60)


def writers():
    return {each for each in threading.enumerate() if each.name == "oarlock-write"}


def test_threads_that_write_large_batches_start_on_demand_and_end_with_the_session(monkeypatch):
    monkeypatch.setattr(links, "_cores", lambda: 8)
    others, chance = writers(), np.random.default_rng(1)
    with rig.open_session(2, "hosts") as session:

        def has_helper():
            data = chance.integers(0, 256, 200_000, "u1")
            assert session.call(zlib.crc32, data).gather() == [zlib.crc32(data)] * 2
            return writers() - others

        rig.works(session)
        assert writers() == others
        until(has_helper)
        assert all(len(has_helper()) == 1 for _ in range(30))
    assert writers() == others
