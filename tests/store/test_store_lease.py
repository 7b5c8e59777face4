"""Once anybody has been told that a generation has ended, its store answers no new request."""

import atexit
import contextlib
import ctypes
import heapq
import importlib
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import oarlock
from oarlock._collectives.context import current
from oarlock._health.lasting_store import LastingStore
from oarlock._health.store_lease import StoreLease
from oarlock._os.clocks import now_s
from oarlock._protocol.timing import GRANT_S
from oarlock._store.protocol import UNCOUNTED
from oarlock._store.unanswered import Unanswered
from tests.host.test_containers import network
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import Process, part_of, until


class World:
    """A store, and three grantors on links of any delay. One of them gives up, and the store never hears."""

    def __init__(self, chance):
        self.chance, self.now, self.events, self.order = chance, 0.0, [], itertools.count()
        self.lease, self.held, self.answered = StoreLease(self.ask), [], []
        self.longest_s, self.granted_at, self.quitter = chance.choice([0.001, 0.05, 0.7]), {}, "nobody"
        for grantor in "ab":
            self.lease.add(grantor)

    def later(self, action):
        delay_s = self.chance.uniform(0, self.longest_s)
        heapq.heappush(self.events, (self.now + delay_s, next(self.order), action))

    def ask(self, grantor):
        def grant():
            if grantor != self.quitter:
                self.granted_at[grantor] = self.now
                self.later(lambda: self.lease.hear_grant(grantor) or self.answer())

        self.later(grant)
        return True

    def answer(self):
        while self.held and self.lease.covers(self.held[0], self.now):
            self.answered.append(self.held.pop(0))

    def run(self, seconds, gap_s=None):
        """With requests that are up to `gap_s` apart."""
        until = self.now + seconds
        while self.now < until:
            due = self.now + self.chance.uniform(0, gap_s) if gap_s else until
            while self.events and self.events[0][0] < due:
                self.now, _, action = heapq.heappop(self.events)
                action()
            self.now = due
            if gap_s and self.lease.covers(due, due):
                self.answered.append(due)
            elif gap_s:
                self.held.append(due)


def test_on_any_links_each_request_is_answered_until_somebody_is_told_and_none_after():
    for seed in rig.seeds(200):
        world = World(chance := random.Random(seed))
        world.run(2, gap_s := chance.choice([0.002, 0.05, 0.5]))
        world.run(4 * world.longest_s)
        assert world.answered and not world.held, seed
        world.run(1, gap_s)
        world.quitter = chance.choice([None, "a", "b"])
        told_at = max(world.now, world.granted_at[world.quitter] + GRANT_S)
        world.run(3, gap_s)
        assert max(world.answered) < told_at, seed


def test_a_member_that_runs_only_now_and_then_holds_no_request_past_its_next_turn():
    asks = []
    lease = StoreLease(lambda grantor: asks.append(grantor) or True)
    arrivals = [0, 0.5, 0.51, 3.9]
    assert not any(lease.covers(each, each) for each in arrivals)
    for grantor in asks[:]:
        lease.hear_grant(grantor)
    assert all(lease.covers(each, 4) for each in arrivals)
    assert not lease.covers(4, 4)


def write_until_refused(address, generation, folder, name):
    """Notes when the last acknowledged write began."""
    began = 0
    with oarlock.Store(address, generation=generation, timeout_s=1) as client:
        try:
            while True:
                now = time.monotonic()
                client.add("writes", 1)
                began = now
        except oarlock.SessionEnded:
            Path(folder, f"wrote {name}").write_text(str(began))


def note_when_told(folder):
    def watch(health):
        while not health.cause:
            time.sleep(0.001)
        Path(folder, f"told {health.rank}").write_text(str(time.monotonic()))

    threading.Thread(target=watch, args=[current().health]).start()


def cut_off(who, how, then, folder):
    """Breaks only one end of the links between a process and the store. It needs a network of its own."""
    with (
        rig.fleet_of(1, 1) as hosts,
        pytest.raises(oarlock.SessionEnded),
        oarlock.Session(2, hosts=hosts) as session,
    ):
        session.call(note_when_told, folder).gather()
        port = int(session.store.address.rpartition(":")[2])
        process = Process(os.getpid()) if who == "controller" else part_of(session, "relay", 1)
        own = ", ".join(map(str, process.ports_connected_to(port)))
        how_to_write = session.store.address, session.generation, folder, "outsider"
        (writer := threading.Thread(target=write_until_refused, args=how_to_write)).start()
        until(lambda: session.store.check(["writes"]))
        rule = f"tcp dport {port} tcp sport {{ {own} }} {how}"
        table = f"table inet t {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        if then == "close":
            threading.Thread(target=session._end, args=["closed"], kwargs={"keep_slots": False}).start()
        elif then == "death":
            process.kill()
        while not session.ending:
            time.sleep(0.001)
        Path(folder, "told controller").write_text(str(time.monotonic()))
        writer.join()
        until(lambda: len(list(Path(folder).glob("told *"))) == 3)
        session.sync()


@pytest.mark.long
@pytest.mark.parametrize(
    ("who", "how", "then"),
    [
        ("controller", "reject with tcp reset", ""),
        ("controller", "drop", ""),
        ("controller", "drop", "close"),
        ("relay", "reject with tcp reset", ""),
        ("relay", "drop", ""),
        ("relay", "drop", "death"),
    ],
)
def test_a_store_that_has_not_heard_of_the_end_takes_no_write_after_it(who, how, then, tmp_path):
    source = f"import sys, {__name__} as here; here.cut_off(*sys.argv[1:])"
    rig.run(source, who, how, then, tmp_path, under=network("nft list ruleset"))
    told_at = min(float(each.read_text()) for each in tmp_path.glob("told *"))
    assert 0 < float((tmp_path / "wrote outsider").read_text()) < told_at


def save_through_the_close(folder):
    def save(store):
        with store:
            until(Path(folder, "go on").exists)
            Path(folder, "saved").write_text(str(store.add("own", 1)))

    threading.Thread(target=save, args=[LastingStore(current().store)]).start()


def test_a_close_ends_the_store_though_a_background_save_goes_on(tmp_path):
    with oarlock.Session(1) as session, oarlock.Store(session.store.address) as connected:
        session.call(save_through_the_close, tmp_path).get()
        (closer := threading.Thread(target=session.close, args=[60])).start()
        try:
            until(lambda: session.ending)
            with oarlock.Store(connected.address, generation=session.generation) as new:
                for client in connected, new:
                    with pytest.raises(oarlock.SessionClosed):
                        client.add("late", 1)
        finally:
            (tmp_path / "go on").touch()
            closer.join()
    assert (tmp_path / "saved").read_text() == "1"


def test_the_store_answers_while_the_controller_keeps_its_gil(tmp_path):
    def count(folder):
        until((folder / "go").exists)
        time.sleep(0.5)
        (folder / "part").write_text(str(oarlock.store().add("writes", 1)))
        (folder / "part").rename(folder / "done")

    with oarlock.Session(1) as session:
        session.call(time.sleep, 0).get()
        ref = session.call(count, tmp_path)
        until(lambda: session.status()[0].command == ref.command)
        ctypes.PyDLL(None).system(
            f"cd {tmp_path}; touch go; timeout 60 sh -c 'until [ -e done ]; do sleep .1; done'".encode()
        )
        assert (tmp_path / "done").read_text() == "1"


@pytest.mark.long
def test_a_close_that_is_held_up_behind_its_fence_is_not_taken_for_a_fault(tmp_path, monkeypatch):
    """After a fault the worker would have one second, and not the time that `close` gives."""

    def save():
        time.sleep(2)
        (tmp_path / "saved").touch()

    with oarlock.Session(1) as session:
        session.call(lambda: bool(atexit.register(save))).get()
        fence = (health := session._generation.health).fence_store
        monkeypatch.setattr(health, "fence_store", lambda: (fence(), work.hold_the_gil(7)))
        session.close(60)
    assert (tmp_path / "saved").exists()


def test_an_ending_that_is_interrupted_behind_its_fence_still_ends_the_generation(monkeypatch):
    with oarlock.Session(1) as session, oarlock.Store(session.store.address) as outsider:
        outsider.add("writes", 1)
        fence = (health := session._generation.health).fence_store

        def interrupt():
            monkeypatch.undo(), fence()
            raise KeyboardInterrupt

        monkeypatch.setattr(health, "fence_store", interrupt)
        with pytest.raises(KeyboardInterrupt):
            session._generation.leave("planned")
        with pytest.raises(oarlock.SessionClosed, match="planned"):
            outsider.add("writes", 1)
        assert "planned" in str(session.ending)


@pytest.mark.long
@pytest.mark.parametrize("is_member", [True, False])
def test_a_wait_for_the_lease_counts_against_the_store_only_if_nothing_else_bounds_it(is_member):
    source = """
        import secrets, socket, sys
        from oarlock._io.secret import load_secret
        from oarlock._io.loop import Loop
        from oarlock._store.server import StoreServer

        def covers(arrived_at, now):
            arrivals.add(arrived_at)
            return sys.argv[1] == "True" and now > min(arrivals) + 8

        arrivals, loop, listener = set(), Loop(), socket.create_server(("127.0.0.1", 0))
        (server := StoreServer(loop, secrets.token_hex(16), covers=covers)).listen(listener, load_secret())
        loop.every(0.125, lambda: (server.reassure_held(), server.answer_held()))
        print(f"127.0.0.1:{listener.getsockname()[1]}", server.generation, sep="\\n")
        loop.run()
    """
    with rig.python(source, is_member) as program:
        store = oarlock.Store(program.line(), generation=program.line())
        if is_member:
            store._unanswered = Unanswered(lambda: (now_s(), 0))
        with store, contextlib.nullcontext() if is_member else pytest.raises(oarlock.StoreLost, match="6 s"):
            assert store.add("writes", 1) == 1


def test_only_the_records_of_imports_do_without_the_lease(tmp_path):
    def use_the_store():
        sys.path.insert(0, str(tmp_path))
        (tmp_path / "imported").write_text(importlib.import_module("late_module").TEXT)
        with contextlib.suppress(oarlock.SessionClosed):
            oarlock.store().set(f"{UNCOUNTED}by the program", b"")
            (tmp_path / "written").touch()

    (tmp_path / "late_module.py").write_text("TEXT = 'whole'")
    with oarlock.Session(2) as session:
        session._generation.health.fence_store()
        session.on(0).call(use_the_store)
        until((tmp_path / "imported").exists, 60)
        time.sleep(0.3)
        session._end("closed", keep_slots=False, grace_s=60)
    assert not (tmp_path / "written").exists()


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Python tells the store of an ending")
def test_no_request_waits_for_a_gil_that_is_taken_as_the_session_ends(tmp_path, monkeypatch):
    def count(store):
        with contextlib.suppress(oarlock.SessionClosed):
            while True:
                store.add("writes", 1)
        (tmp_path / "told").touch()

    def fence_and_hold():
        monkeypatch.undo(), fence()
        statuses.append(ctypes.PyDLL(None).system(f"sleep 3; test -e {tmp_path}/told".encode()))

    with oarlock.Session(1) as session:
        session.call(lambda: threading.Thread(target=count, args=[oarlock.store()]).start()).get()
        statuses, fence = [], (health := session._generation.health).fence_store
        monkeypatch.setattr(health, "fence_store", fence_and_hold)
    assert statuses == [0]
