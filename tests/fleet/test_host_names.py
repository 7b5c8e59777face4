"""Host files as other launchers have them, and agents with several names and addresses."""

import pytest

import oarlock
from oarlock._controller.placement import connectors, host_probe
from oarlock._controller.placement.host_list import HostList, read_hosts
from oarlock._controller.placement.placement import FleetPlacement, SupervisedHosts
from oarlock._io import handshake
from oarlock._io.addresses import split_address
from oarlock._io.secret import load_secret
from oarlock.cli.status import query_fleet
from oarlock.errors import ResourceExhausted
from tests.support.fleet import check_serves, hosts_of
from tests.support.resolver import dropping_host, resolve_names


@pytest.fixture(scope="module")
def hosts():
    with oarlock.local_fleet(2, 3) as fleet:
        yield fleet.hosts


@pytest.fixture
def hosts_file(tmp_path):
    def write(*lines):
        (tmp_path / "hosts").write_text("\n".join(lines))
        return tmp_path / "hosts"

    return write


def named(name, host):
    return f"{name}:{split_address(host)[1]}"


def test_the_host_files_of_open_mpi_and_deepspeed_load(hosts_file):
    path = hosts_file("a slots=8", "me@b\tslots = 2 max_slots=4 # spare", "c max-slots=3, d e:7500", "d")
    found = {host: getattr(host, "slots", None) for host in read_hosts(read_hosts(path))}
    assert found == {"a:7420": 8, "b:7420": 2, "c:7420": 3, "d:7420": None, "e:7500": None}


@pytest.mark.parametrize(
    "text", ["a 8", "a slots=", "a slots=-1", "a slots=2x", "a gpus=2", "slots=2", "a, slots=2"]
)
def test_what_is_not_a_count_of_slots_is_refused(hosts_file, text):
    with pytest.raises(ValueError, match="line 1"):
        read_hosts(hosts_file(text))


def test_two_counts_for_one_host_are_refused(hosts_file):
    with pytest.raises(ValueError, match="twice with different slots"):
        read_hosts(hosts_file("a slots=1", "a:7420 slots=2"))


def test_slots_cap_a_sessions_workers_on_each_host(hosts, hosts_file):
    path = hosts_file(f"{hosts[0]} slots=1", f"{hosts[1]} slots=2")
    with oarlock.Session(3, hosts=path, placement_timeout_s=60) as session:
        assert hosts_of(session) == [hosts[0], hosts[1], hosts[1]]
        check_serves(session)
    with pytest.raises(oarlock.FleetFull, match=r"(?s)3 of 3 are free.*listed with slots=1"):
        oarlock.Session(4, hosts=path, placement_timeout_s=60)


def test_ranks_that_move_respect_the_cap_of_their_new_host(hosts, hosts_file):
    path = hosts_file(*(f"{host} slots=1" for host in hosts))
    with oarlock.Session(2, hosts=path, placement_timeout_s=60) as session:
        hosts_file(f"{hosts[0]} slots=1")
        session._placement.reservations[1].close()
        with pytest.raises(oarlock.FleetFull, match="slots=1"):
            session.restart()


def test_a_capped_host_outside_the_session_serves_its_kept_shards(hosts, hosts_file):
    data = bytes(range(256)) * (1 << 14)
    for lines in ([f"{hosts[0]} slots=1"], [f"{hosts[0]} slots=0", hosts[1]]):
        with oarlock.Session(1, hosts=hosts_file(*lines), placement_timeout_s=60) as session:
            assert session.call(len, session.put(data, keep=True)).get() == len(data)


def test_an_agent_under_two_names_counts_once(hosts, hosts_file, monkeypatch):
    resolve_names(monkeypatch, alias=[hosts[0]])
    both = [hosts[0], named("alias", hosts[0])]
    monkeypatch.setattr("oarlock.cli.status.ANSWER_S", 60)
    assert [row.host for row in query_fleet(both, load_secret()).hosts] == both[:1]
    with pytest.raises(oarlock.FleetFull, match=r"(?s)3 of 3 are free.*is the same agent as"):
        oarlock.Session(4, hosts=both, placement_timeout_s=60)
    with pytest.raises(oarlock.FleetFull, match="1 of 1 are free"):
        oarlock.Session(2, hosts=hosts_file(*(f"{host} slots=1" for host in both)), placement_timeout_s=60)


@pytest.mark.parametrize("keeps_layout", [False, True])
def test_a_standby_avoids_a_host_under_its_other_name_too(hosts, monkeypatch, keeps_layout):
    resolve_names(monkeypatch, alias=[hosts[0]])
    listed = HostList([hosts[0], named("alias", hosts[0]), hosts[1]])
    with oarlock.Session(1, hosts=hosts[:1], placement_timeout_s=60) as serving:
        layout = serving._placement.nodes if keeps_layout else ()
        standby = FleetPlacement(1, SupervisedHosts(listed, {hosts[0]: 1}, layout), 60)
        try:
            standby.acquire()
            assert [node.host for node in standby.nodes] == hosts[1:]
        finally:
            standby.release()


def test_a_session_stays_with_the_address_that_answered(hosts, monkeypatch):
    with dropping_host() as dropping:
        resolve_names(monkeypatch, node=(addresses := [dropping, hosts[0]]))
        with oarlock.Session(1, hosts=[named("node", hosts[0])], placement_timeout_s=60) as session:
            addresses[:] = [hosts[1]]
            with session.restart() as second:
                check_serves(second)


def test_a_host_that_is_at_a_limit_is_only_that_hosts_problem(hosts, monkeypatch):
    def dial(address, *args, **options):
        if address == hosts[0]:
            raise handshake.PeerExhausted("see its RLIMIT_NPROC")
        return handshake.dial(address, *args, **options)

    monkeypatch.setattr(connectors, "dial", dial)
    with pytest.raises(oarlock.FleetFull, match=f"{hosts[0]}: see its RLIMIT_NPROC"):
        oarlock.Session(1, hosts=hosts[:1], placement_timeout_s=0.1)
    assert "RLIMIT_NPROC" in query_fleet(hosts, load_secret()).hosts[0].problem


def test_a_probe_that_cannot_start_is_not_a_full_fleet(hosts, monkeypatch):
    def refuse(*_):
        raise ResourceExhausted("out of threads")

    monkeypatch.setattr(host_probe, "start_thread", refuse)
    with pytest.raises(ResourceExhausted, match="out of threads"):
        oarlock.Session(1, hosts=hosts)
