"""A supervisor leaves a host that is called slow, make before break, and only for somewhere better.

tests/health/test_slow_hosts.py checks the verdicts. Here they are given.
"""

import itertools
import os
from functools import partial
from types import SimpleNamespace

import pytest

import oarlock
from oarlock._controller.placement.suspects import Suspects
from oarlock._controller.supervision import moves
from oarlock._controller.supervision.blame import Blame
from oarlock._controller.supervision.replica import Replica
from oarlock._protocol.pace import Pace, Slow
from oarlock._protocol.spec import Node
from tests.fleet.test_update import Held, Model, await_standby, serving, traffic
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, hosts_of, status_of, until

pytestmark = pytest.mark.usefixtures("patient_placement")


@pytest.fixture
def slow(monkeypatch):
    """Hosts that every session's monitor calls slow, each with the kind."""
    kinds = {}

    def pace(replica):
        own = [
            Slow((host,), kinds[host], f"{host} crawls") for host in sorted(replica.hosts) if host in kinds
        ]
        return Pace(tuple(own), not own, 5 * len(own))

    monkeypatch.setattr(Replica, "pace", property(pace))
    return kinds


def test_a_standby_takes_over_with_no_request_lost_and_the_reason_is_told(slow, caplog):
    with (
        rig.fleet_of(*[1] * 6) as hosts,
        oarlock.Supervisor(Model, 2, hosts=hosts, standby=1) as supervisor,
        traffic(supervisor),
    ):
        standby, old = await_standby(supervisor), serving(supervisor)
        slow[victim := hosts_of(old.session)[0]] = "link"
        until(lambda: old.session.ending, 60)
        assert serving(supervisor) is standby
        assert standby.session._generation.meter.switch == "slow"
        assert f"{victim} crawls" in caplog.text
        assert f"{victim} crawls" in until(lambda: status_of(victim).endings, 60)[0].cause
        assert victim not in hosts_of(await_standby(supervisor).session)


def test_with_no_room_a_session_stays_and_then_serves_until_its_successor_is_set_up(slow):
    set_up, failures = Held(Model, 1), []
    with rig.fleet_of(2, 2) as hosts:
        cli("drain", hosts[1])
        with oarlock.Supervisor(set_up, 1, hosts=hosts, on_failure=failures.append) as supervisor:
            old = serving(supervisor)
            with traffic(supervisor):
                slow[hosts[0]] = "loss"
                until(lambda: supervisor._roster.moves._tries > 2, 60)
                assert not set_up.reached.is_set()
                cli("drain", hosts[1], "--undo")
                assert set_up.reached.wait(60)
                assert serving(supervisor) is old and old.answer() == 0
                set_up.go.set()
                until(lambda: old.session.ending, 60)
            assert hosts_of(serving(supervisor).session) == hosts[1:]
    assert not failures


@pytest.mark.parametrize("standby", [0, 1])
def test_a_host_that_was_slow_beats_one_that_is_when_no_other_has_room(slow, monkeypatch, standby):
    monkeypatch.setattr(moves, "FIRST_WAIT_S", 0)
    with (
        rig.fleet_of(*[1] * 4) as hosts,
        oarlock.Supervisor(Model, 2, hosts=hosts, standby=standby) as supervisor,
    ):
        for _ in range(2):
            with supervisor.use() as old:
                slow[victim := hosts_of(old.session)[0]] = "link"
            until(lambda old=old: old.session.ending, 60)
            assert victim not in hosts_of(serving(supervisor).session)
            slow.clear()


def test_a_session_that_is_no_better_off_is_given_back(slow, monkeypatch, caplog):
    def set_up(session):
        sessions.append(session)
        slow[hosts_of(session)[0]] = "link"
        return Model(session)

    sessions = []
    monkeypatch.setattr(moves, "CALL_OFF_S", 0.2)
    monkeypatch.setattr(moves, "FIRST_WAIT_S", 600)
    with rig.fleet_of(1, 1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts) as supervisor:
        first = serving(supervisor)
        until(lambda: sessions[1:] and sessions[1].ending, 60)
        assert serving(supervisor) is first and len(sessions) == 2
    assert "others are no better" in caplog.text


def stand_in(*hosts, fleet=10, address="192.0.2.1:1"):
    nodes = [Node(host, address, rank, 1, machine=hash(host)) for rank, host in enumerate(hosts)]
    generation, placement = (
        SimpleNamespace(spec=SimpleNamespace(nodes=nodes)),
        SimpleNamespace(hosts=[""] * fleet),
    )
    return Replica(SimpleNamespace(members=nodes, _generation=generation, _placement=placement), None, 0, 0)


def test_moves_that_do_not_help_come_ever_more_seldom_until_all_has_been_well_for_a_while(slow):
    decider, names, began_at = moves.Moves(), map(str, itertools.count()), []
    replica = None
    for now in [*range(6000), *range(7000, 7020)]:
        if not replica:
            slow[host := next(names)] = "link"
            replica = stand_in(host, "healthy")
        decider.review([replica], [], False, now)
        if replica.move:
            began_at.append(now)
            replica = None
    waits_s = [after - before for before, after in itertools.pairwise(began_at[:-2])]
    assert waits_s == [15, 30, 60, 120, 240, 480, 960, 1800, 1800]
    assert began_at[-2:] == [7000, 7015]


def test_replicas_on_one_slow_host_leave_together(slow):
    slow["a"] = "link"
    moves.Moves().review(replicas := [stand_in("a", "b"), stand_in("a", "c")], [], False, 0)
    assert all(each.move for each in replicas)


@pytest.mark.parametrize(("fleet", "avoided"), [(10, "de"), (30, "cde")])
def test_a_tenth_of_the_fleet_or_one_sessions_hosts_are_avoided_and_not_for_ever(slow, fleet, avoided):
    decider, blame = moves.Moves(), Blame(suspects := Suspects())
    suspects.add("broken")
    for host, now in zip("abcde", (0, 15, 45, 105, 225), strict=True):
        slow[host] = "cpu"
        decider.review([stand_in(host, "healthy", fleet=fleet)], [], False, now)
        blame.note_slow(decider.avoided)
    assert suspects == {"broken", *avoided}
    decider.review([], [], False, 225 + moves.AVOID_S)
    blame.note_slow(decider.avoided)
    assert suspects == {"broken"}


def test_a_standby_that_shares_the_slow_host_does_not_take_over(slow):
    decider, slow["a"] = moves.Moves(), "cpu"
    decider.review([replica := stand_in("a", "b")], [], False, 0)
    assert not decider.should_switch(replica, stand_in("c", "a"))
    assert decider.should_switch(replica, stand_in("c", "b"))


def test_a_busy_machine_that_simulates_its_hosts_causes_no_set_up(slow):
    slow["a"] = "cpu"
    moves.Moves().review([replica := stand_in("a", address="127.0.0.1:1")], [], False, 0)
    assert not replica.move


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="a machine is known by its cores")
def test_a_move_sets_nothing_up_on_other_agents_of_a_starved_machine(slow, tmp_path):
    sessions, one_core = [], partial(os.sched_setaffinity, 0, [min(os.sched_getaffinity(0))])
    with rig.fleet_of(1, 1, 1, 1) as starved, agent("--slots", "2", preexec_fn=one_core) as sound:
        (hosts := tmp_path / "hosts").write_text("\n".join(starved))
        with oarlock.Supervisor(sessions.append, 2, hosts=hosts) as supervisor:
            serving(supervisor)
            hosts.write_text("\n".join([*starved, sound.host]))
            slow[hosts_of(sessions[0])[0]] = "cpu"
            assert hosts_of(until(lambda: sessions[1:], 60)[0]) == [sound.host] * 2
            until(lambda: sessions[0].ending, 60)


def test_a_move_whose_standby_is_on_the_starved_machine_is_called_off(slow):
    slow["a"] = "cpu"
    decider, replica, standby = moves.Moves(), stand_in("a", "b"), stand_in("c", "d")
    standby.session.members[0] = Node("c", "192.0.2.1:1", 0, 1, machine=hash("a"))
    decider.review([replica], [], False, 0)
    assert replica.move and not decider.should_switch(replica, standby)
    decider.review([replica], [standby], True, moves.CALL_OFF_S + 1)
    assert not replica.move
