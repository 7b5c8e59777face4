"""A session stays inside one domain, and related sessions go to different ones."""

import contextlib

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.host_domains import HostDomains
from oarlock._controller.placement.host_list import read_hosts
from oarlock._controller.placement.ranking import Candidate, Doubts, Ranking
from tests.support.fleet import agent, cli, status_of, until
from tests.support.simulated_fleet import Controller, SimulatedFleet


def candidates(**rooms):
    """A host's first letter is its domain."""
    return {host: Candidate(room, Doubts(), host[0]) for host, room in rooms.items()}


@pytest.mark.parametrize(
    ("rooms", "slots", "options", "shares"),
    [
        (dict(a1=4, b1=4, b2=2, b3=2), 8, {}, dict(b1=4, b2=2, b3=2)),
        (dict(a1=2, a2=2, b1=4), 4, {}, dict(b1=4)),
        (dict(a1=2, b1=3, c1=2, c2=2), 7, {}, dict(b1=3, c1=2, c2=2)),
        (dict(a1=2, b1=4), 2, dict(homes={"b"}), dict(b1=2)),
        (dict(a1=2, b1=3, b2=3), 2, dict(unplaced=4), dict(b1=2)),
        (dict(a1=2, b1=2), 2, dict(homes={"a"}, replacing="b1"), dict(b1=2)),
        (dict(a1=2, b1=2), 5, {}, {}),
    ],
)
def test_fewer_domains_come_before_fewer_hosts(rooms, slots, options, shares):
    assert Ranking(candidates(**rooms), slots, **options).plan().shares == shares


def test_each_doubt_outweighs_all_that_follow_it():
    doubts = [Doubts(), Doubts(in_domain=9), Doubts(on_host=1), Doubts(blame=1), Doubts(is_draining=True)]
    left = {f"host{at}": Candidate(1, each, f"domain{at}") for at, each in reversed([*enumerate(doubts)])}
    for at in range(len(doubts)):
        assert Ranking(left, 1).plan().shares == {f"host{at}": 1}
        del left[f"host{at}"]


def test_a_hosts_file_names_domains(tmp_path):
    (path := tmp_path / "hosts").write_text("a domain=r1 slots=2\nb slots=3 domain = eu/r-2, c\n")
    a, b, c = read_hosts(path)
    assert (a.domain, a.slots, b.domain, b.slots, c) == ("r1", 2, "eu/r-2", 3, "c:7420")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("a domain=", "is no domain"),
        ("a domain=r$1", "is no domain"),
        ("a domain=r1 domain=r2", "has 2 domains"),
        ("a domain=r1\na domain=r2", "twice with different domains"),
    ],
)
def test_a_bad_domain_is_refused(tmp_path, text, complaint):
    (path := tmp_path / "hosts").write_text(text)
    with pytest.raises(ValueError, match=complaint):
        read_hosts(path)


def test_an_agent_refuses_a_bad_domain():
    assert "is no domain" in cli("agent", "--listen", "127.0.0.1:0", "--domain", "rack 1").stderr


@pytest.mark.parametrize("named_by", ["agents", "file"])
def test_a_replica_and_its_standby_each_have_a_domain(named_by, tmp_path, patient_placement):
    with contextlib.ExitStack() as stack:
        domains, sessions = {}, []
        for name in "ababab":
            given = name if named_by == "agents" else "overridden"
            host = stack.enter_context(agent("--slots", "1", "--domain", given)).host
            domains[host] = name
            assert status_of(host).domain == given
        lines = (f"{host} {f'domain={name}' * (named_by == 'file')}\n" for host, name in domains.items())
        (path := tmp_path / "hosts").write_text("".join(lines))
        with oarlock.Supervisor(sessions.append, 2, hosts=path, standby=1) as supervisor, supervisor.use():
            until(lambda: len(sessions) == 2, 60)
            assert sorted("".join(domains[m.host] for m in each.members) for each in sessions) == ["aa", "bb"]


def test_a_push_to_a_hosts_workers_leaves_its_domain_known(patient_placement):
    with (
        agent("--slots", "1", "--domain", "a") as started,
        oarlock.Session(1, hosts=[started.host]) as session,
    ):
        assert session.call(len, session.scatter([np.ones(1 << 20)])).get(0) == 1 << 20
        assert HostDomains([started.host]).of(started.host) == "a"


@pytest.mark.parametrize("named_by", ["agents", "file"])
def test_sessions_find_whole_racks_in_a_large_fleet(monkeypatch, tmp_path, named_by):
    fleet, spans = SimulatedFleet(monkeypatch, 0, hosts=1000, rack=8 * (named_by == "agents")), []
    racks = {host: f"rack{at // 8}" for at, host in enumerate(fleet.hosts)}
    if named_by == "file":
        (path := tmp_path / "hosts").write_text("".join(f"{host} domain={racks[host]}\n" for host in racks))
        fleet._names = read_hosts(path)

    def place():
        for workers in (32, 16, 8) * 4:
            dials = controller.dials
            (placement := fleet.placement(workers)).acquire()
            spans.append(
                (len({racks[node.host] for node in placement.nodes}), controller.dials - dials < 100)
            )

    fleet.start(controller := Controller(), place)
    fleet.run()
    assert spans == [(1, True)] * 12
