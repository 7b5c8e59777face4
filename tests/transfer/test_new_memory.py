"""Pushes beside steps take turns, and no worker's address space is held while huge pages are found."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._controller.transfer import courier, serving_detector, turns
from oarlock._controller.transfer.sender import Exchange
from oarlock._host import part_files
from oarlock._os import cpu_limits
from oarlock._os.pages import Pages
from oarlock._worker import staging
from oarlock._worker.shard_memory import Headroom
from tests.support.fleet import until
from tests.support.work import digest, pattern

ARRAY = pattern(32 << 20)


@pytest.fixture
def beside_steps(monkeypatch):
    monkeypatch.setattr(serving_detector.Serving, "beside", lambda *_: True)


def test_many_pushes_beside_steps_send_no_more_at_once_than_one(beside_steps, monkeypatch):
    def start_counted(exchange, request, pieces=None):
        under_way.add(exchange)
        counts.append(len(under_way))
        start(exchange, request, pieces)

    def finish_counted(exchange):
        finish(exchange)
        under_way.remove(exchange)

    under_way, counts, start, finish = set(), [], Exchange.start, Exchange.finish
    monkeypatch.setattr(courier, "usable_cores", lambda: 16)
    monkeypatch.setattr(turns, "_STUCK_S", 600)
    monkeypatch.setattr(Exchange, "start", start_counted)
    monkeypatch.setattr(Exchange, "finish", finish_counted)
    with oarlock.Session(4) as session, ThreadPoolExecutor(4) as pool:
        held = [*pool.map(lambda rank: session.on(rank).put(ARRAY), range(4))]
        assert [session.on(at).call(digest, each).get() for at, each in enumerate(held)] == [
            digest(ARRAY)
        ] * 4
    assert max(counts) <= 2


def test_a_turn_that_is_stuck_holds_nobody_up_and_a_wait_can_be_given_up():
    def give_up():
        raise InterruptedError

    line = turns.Turns()
    with line.one_of(1, bool), line.one_of(1, bool), pytest.MonkeyPatch.context() as patch:
        patch.setattr(turns, "_STUCK_S", 600)
        with pytest.raises(InterruptedError), line.one_of(2, give_up):
            pass
    assert not line._line


def enlargers_of(agent_pid):
    found = []
    for pid in Path(f"/proc/{agent_pid}/task/{agent_pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            found += [int(pid)] * (Path(f"/proc/{pid}/comm").read_text() == "oarlock-pages\n")
    return found


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP])
def test_beside_steps_another_process_finds_the_huge_pages_and_is_not_needed(
    beside_steps, monkeypatch, fault
):
    def finish_and_strike(exchange):
        finish(exchange)
        with lock:
            for pid in {*enlargers_of(fleet.pids[0])} - seen:
                seen.add(pid)
                fault and os.kill(pid, fault)

    finish, seen, lock = Exchange.finish, set(), threading.Lock()
    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        session.call(lambda: setattr(Pages, "enlarge", None)).get()
        monkeypatch.setattr(Exchange, "finish", finish_and_strike)
        held = session.put(ARRAY, keep=True)
        if fault == signal.SIGSTOP:
            [os.kill(pid, signal.SIGCONT) for pid in seen]
        until(lambda: not enlargers_of(fleet.pids[0]))
        assert len(seen) == 1 and session.call(digest, held).get() == digest(ARRAY)


@pytest.mark.parametrize("source", ["controller", "files", "save"])
def test_a_push_that_runs_short_of_memory_is_refused_and_the_session_lives(tmp_path, source):
    def have_room(mib):
        """Less by what the worker takes from now on."""

        def resident_bytes():
            return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

        limit_bytes = resident_bytes() + (mib << 20)
        cpu_limits.usable_memory_bytes = lambda: 0
        cpu_limits.available_memory_bytes = lambda: limit_bytes - resident_bytes()
        staging._headroom = Headroom()

    save_file({"w": ARRAY}, tmp_path / "model.safetensors")
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts[:1]) as session:
        with oarlock.Session(1, hosts=fleet.hosts[1:]) as trainer:
            saved = trainer.save(trainer.put({"w": ARRAY})).result()
        load = {
            "controller": partial(session.put, {"w": ARRAY}),
            "files": partial(session.load_checkpoint, tmp_path, keep=True),
            "save": partial(session.restore, saved),
        }[source]
        session.call(have_room, 12).get()
        with pytest.raises(oarlock.ResourceExhausted, match="memory"):
            load()
        session.call(have_room, 1000).get()
        assert session.call(lambda held: digest(held["w"]), load()).get() == digest(ARRAY)


def test_no_process_asks_for_huge_pages_for_a_small_push_or_save(monkeypatch):
    """Each request may wait for a starved stranger's."""

    def count_requests():
        Pages.requests, Pages.enlarge = [], lambda pages, *_: Pages.requests.append(pages.size_bytes)

    def requests_for(array):
        session.call(count_requests).get()
        held = session.put(array, keep=True)
        assert session.call(digest, session.restore(session.save(held).result())).get() == digest(array)
        return session.call(lambda: Pages.requests).get()

    with oarlock.Session(1) as session:
        assert not requests_for(ARRAY[: 15 << 20]) and requests_for(ARRAY)
    monkeypatch.setattr(Pages, "enlarge", None)
    part_files.PartFiles().draft("", 15 << 20).write(0, memoryview(bytes(2 << 20)))
