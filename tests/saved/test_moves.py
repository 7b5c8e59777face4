"""A value that moves off a host is neither lost on the way, nor kept past its time."""

import contextlib
import signal
from types import SimpleNamespace

import pytest

import oarlock
from oarlock._host import hold_check, repairs
from oarlock._host.holds import Holds
from oarlock._io import callers
from oarlock._io.loop import Loop
from oarlock._protocol.holds import Held, Keep, Part, Share, Terms
from tests.saved.agents import PATIENCE_S, Agents, check_on, held, save_two
from tests.saved.values import save, stored_bytes
from tests.support.fleet import until


class Leaver:
    """Stops with the last copies of two values. The test plays the only other host, and the clock."""

    def __init__(self, loop, monkeypatch):
        self.now_s, self.asked, self.kept, holds = 0, [], {}, Holds(1 << 30, 8)
        for module in repairs, hold_check:
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        for name in "xy":
            hold = holds.add(Terms(name, "owner", 600, 2, ["alias-of-b:1"]), [part := Part(1, name.encode())])
            hold.parts[part.name].entry = "its bytes"
            holds.confirm(name, {part.name: ["a:1", "b:1"]}, "a:1", 0)
        self.repairs, holds.is_closing = repairs.Repairs(loop, self, b"", holds), True
        self.repairs.leave()
        for _ in range(3):
            self.wait(0.25)
            self.answer("xy", has_room=False)

    def ask(self, host, secret, request, on_answer):
        self.asked.append((request.terms.id if isinstance(request, Keep) else request.id, request, on_answer))
        return SimpleNamespace(address="b:1", identity="b", domain="", watchers=set())

    def wait(self, seconds):
        self.now_s += seconds
        self.repairs._retry()
        self.repairs._tick()

    def answer(self, saves, has_room=True):
        while asked := next((each for each in self.asked if each[0] in [*saves]), None):
            self.asked.remove(asked)
            name, request, on_answer = asked
            if isinstance(request, Keep) and has_room:
                self.kept[name] = [request.parts[0].name]
            is_refused = isinstance(request, Keep) and not has_room
            on_answer(Held(problem="no room", is_full=True) if is_refused else Held(self.kept.get(name, [])))


@pytest.fixture
def leaver(monkeypatch):
    with contextlib.closing(Loop()) as loop:
        yield Leaver(loop, monkeypatch)


def test_an_agent_gives_up_only_once_its_copying_has_ended(leaver):
    leaver.wait(1)
    for name in "xy":
        leaver.wait(60)
        assert not leaver.repairs.is_stuck
        assert name in [hold.terms.id for hold in leaver.repairs.last_copies]
        leaver.answer(name)
        assert not (leaver.repairs.is_stuck or leaver.repairs.is_done)
    for _ in range(9):
        leaver.wait(1)
        leaver.answer("xy")
        if leaver.repairs.is_done:
            return
    pytest.fail("it did not settle for one copy of each")


def test_a_copy_of_a_value_that_expired_on_the_way_is_freed():
    holds = Holds(1 << 30, 8)
    holds.add(Terms("save", "owner", 600, 2, []), [Part(1, b"x")])
    holds.share(Share("save", "b:1", "a:1", 2, {}, {}, ()), 0)
    assert not (holds.by_id or holds.saved_bytes)


def test_a_copy_that_is_not_confirmed_does_not_end_the_search_of_a_release():
    holds, part = Holds(1 << 30, 8), Part(1, b"x")
    holds.add(Terms("save", "owner", 600, 2, []), [part]).parts[part.name].entry = "its bytes"
    assert not holds.release("save", "", 0).names
    assert not holds.by_id


def test_a_save_that_failed_while_its_agent_was_out_of_reach_keeps_nothing(patient_placement, monkeypatch):
    dialled = []

    def fail(loop, address, secret, hello, on_done, **_):
        dialled.append(address)
        loop.after(0, lambda: on_done(oarlock.errors.ChannelTimeout("it was silent")))

    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        with monkeypatch.context() as patch:
            patch.setattr(callers, "dial_from", fail)
            with pytest.raises(oarlock.Unavailable):
                save(session, 1)
            until(lambda: len(dialled) > 1 and stored_bytes(*fleet.pids), PATIENCE_S)
        until(lambda: not stored_bytes(*fleet.pids), PATIENCE_S)
        assert not session.ending


def test_holders_that_stop_together_leave_a_copy_on_a_draining_host(patient_placement):
    with Agents() as agents:
        saves = save_two(hosts := agents.add(3))
        (third,) = {*hosts} - {*(holders := next(iter(saves.values())).hosts)}
        held(third, "drain")
        for host in holders:
            agents.processes[host].send_signal(signal.SIGTERM)
        for host in holders:
            agents.processes[host].wait(PATIENCE_S)
        held(third, "undrain")
        check_on(third, saves)
