"""Placement without a master, and reservations."""

import contextlib
import os
import random
import socket
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock._controller.placement import host_selection, ranking
from oarlock._controller.placement.host_list import HostList, read_hosts
from oarlock._controller.placement.placement import FleetPlacement
from oarlock._protocol.agent import LAPSE_S
from tests.support.fleet import (
    agent,
    check_serves,
    cli,
    dead_host,
    hosts_of,
    leased,
    paused,
    running,
    silent_hosts,
    until,
)


@pytest.fixture(scope="module")
def wide():
    with oarlock.local_fleet(20, 8) as fleet:
        yield fleet.hosts


@pytest.fixture(scope="module")
def pair():
    with oarlock.local_fleet(2, 2) as fleet:
        yield fleet


@contextlib.contextmanager
def placed(workers, hosts, timeout_s=5):
    placement = FleetPlacement(workers, hosts, timeout_s)
    try:
        placement.acquire()
        yield [(node.host, node.count) for node in placement.nodes]
    finally:
        placement.release()


def test_a_hosts_file_reads_the_same_however_it_was_saved(tmp_path):
    path = tmp_path / "hosts"
    path.write_bytes(
        b"\xef\xbb\xbf# rack 1\r\n\r\n a \r\nb:9000  # spare\r\n[::1]:5000, fe80::2\r\na:7420\r\n10.0.0.1"
    )
    expected = ["a:7420", "b:9000", "[::1]:5000", "[fe80::2]:7420", "10.0.0.1:7420"]
    assert read_hosts(path) == read_hosts(str(path)) == expected


@pytest.mark.parametrize(
    "line", ["a slots=many", "a:0", "a:65536", "a:", ":80", "a,7420", "http://a:1", "[a]:1"]
)
def test_a_bad_line_in_a_hosts_file_is_named(tmp_path, line):
    (tmp_path / "hosts").write_text(f"good\n{line}\n")
    with pytest.raises(ValueError, match="line 2"):
        read_hosts(tmp_path / "hosts")


@pytest.mark.parametrize(("hosts", "text"), [([], "names no host"), ("a:7420", r"pass \['a:7420'\]")])
def test_bad_hosts_are_refused_with_the_remedy(hosts, text):
    with pytest.raises(ValueError, match=text):
        oarlock.Session(1, hosts=hosts)


def test_the_environment_names_a_fleet_only_when_asked(pair, monkeypatch, tmp_path):
    (tmp_path / "hosts").write_text("\n".join(pair.hosts))
    for setting in (",".join(pair.hosts), "\n".join(pair.hosts), str(tmp_path / "hosts")):
        monkeypatch.setenv("OARLOCK_HOSTS", setting)
        assert oarlock.hosts_from_env() == pair.hosts
    with oarlock.Session(1) as session:
        assert hosts_of(session) == ["localhost"]
    monkeypatch.delenv("OARLOCK_HOSTS")
    with pytest.raises(ValueError, match="OARLOCK_HOSTS is not set"):
        oarlock.hosts_from_env()


def test_ranks_follow_the_list_and_slots_are_free_as_soon_as_close_returns(pair):
    for hosts in (pair.hosts, pair.hosts[::-1]) * 2:
        with oarlock.Session(4, hosts=hosts) as session:
            assert hosts_of(session) == [hosts[0]] * 2 + [hosts[1]] * 2
            check_serves(session)
        assert leased(hosts) == [0, 0]


@pytest.mark.parametrize(
    ("rooms", "slots", "shares"),
    [
        ({"a": 4, "b": 4, "c": 8}, 8, {"c": 8}),
        ({"a": 8, "b": 8, "c": 3, "d": 5}, 12, {"a": 8, "d": 4}),
        ({"a": 8, "b": 8}, 9, {"a": 8, "b": 1}),
        ({"a": 2, "b": 2}, 5, {}),
    ],
)
def test_a_session_takes_the_fewest_hosts_and_the_tightest_fit(rooms, slots, shares):
    assert ranking.fewest_hosts(rooms, slots) == shares


@pytest.mark.parametrize("delay_s", [0, 0.7])
def test_a_large_fleet_is_not_contacted_in_full_even_on_a_slow_network(wide, monkeypatch, delay_s):
    # Every name leads to one of the real agents, which have room for far more than is asked.
    asked, resolve = [], socket.getaddrinfo

    def resolve_to_loopback(name, port, **options):
        asked.append(name)
        time.sleep(delay_s)
        return resolve("127.0.0.1", port, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_to_loopback)
    hosts = [f"h{i}:{wide[i % 20].split(':')[1]}" for i in range(900)]
    with placed(16, hosts) as nodes:
        assert [count for _, count in nodes] == [8, 8]
    assert len(asked) < 200


@pytest.mark.usefixtures("patient_placement")
def test_the_same_program_lands_on_the_same_hosts_again(wide):
    with placed(16, wide) as first:
        assert len(first) == 2
    with placed(16, wide) as second:
        assert second == first


def test_dead_and_silent_hosts_are_not_waited_for(pair):
    with silent_hosts(40) as silent, dead_host() as dead:
        start = time.monotonic()
        with placed(4, [*silent, dead, *pair.hosts]) as nodes:
            assert time.monotonic() - start < host_selection.ANSWER_S
            assert nodes == [(host, 2) for host in pair.hosts]


@pytest.mark.parametrize("total", [150, 160])
def test_controllers_that_start_together_all_fit_without_overbooking(wide, total):
    draw, sizes = random.Random(total), []
    while left := total - sum(sizes):
        sizes.append(min(left, draw.choice([1, 3, 8, 8, 12, 32])))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(sizes)) as pool:
        layouts = list(pool.map(lambda size: stack.enter_context(placed(size, wide, 30)), sizes))
        used = Counter()
        for size, layout in zip(sizes, layouts, strict=True):
            assert sum(count for _, count in layout) == size
            used.update(dict(layout))
        assert leased(wide) == [used[host] for host in wide]
        assert max(used.values()) <= 8
    assert not any(leased(wide))


def test_rivals_for_most_of_a_fleet_take_turns(wide):
    def take_a_turn(_):
        with placed(100, wide, 60) as nodes:
            time.sleep(0.05)
            return sum(count for _, count in nodes)

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(take_a_turn, range(6))) == [100] * 6


def test_a_full_fleet_is_an_error_that_holds_nothing(pair):
    with placed(2, pair.hosts), dead_host() as dead:
        with pytest.raises(oarlock.FleetFull, match=f"(?s)3 slots are needed, but 2 of 4 are free.*{dead}"):
            oarlock.Session(3, hosts=[*pair.hosts, dead], placement_timeout_s=0.5)
        until(lambda: sum(leased(pair.hosts)) == 2)


def test_a_fleet_that_is_too_small_is_not_waited_for(pair):
    with pytest.raises(oarlock.FleetFull, match="5 slots are needed, but 4 of 4"):
        oarlock.Session(5, hosts=pair.hosts, placement_timeout_s=3600)


def test_a_host_with_another_secret_is_skipped_or_named(pair):
    with agent("--slots", "4", env=os.environ | {"OARLOCK_TOKEN": "another"}) as other:
        with placed(4, [other.host, *pair.hosts]) as nodes:
            assert [host for host, _ in nodes] == pair.hosts
        with pytest.raises(oarlock.Refused, match=f"{other.host}.*different secrets") as refusal:
            oarlock.Session(1, hosts=[other.host], placement_timeout_s=30)
        assert not isinstance(refusal.value, oarlock.FleetFull)


@pytest.mark.usefixtures("patient_placement")
def test_a_drained_host_keeps_its_sessions_and_gives_no_new_lease(pair):
    first, second = pair.hosts
    with oarlock.Session(1, hosts=pair.hosts) as session:
        assert "is draining; 1 of its 2 slots are leased" in cli("drain", first).stdout
        with placed(1, pair.hosts) as nodes:
            assert nodes == [(second, 1)]
        with session.restart() as session:
            assert hosts_of(session) == [first]
    assert cli("drain", first, "--undo").returncode == 0
    with placed(4, pair.hosts) as nodes:
        assert len(nodes) == 2


@pytest.mark.parametrize("fate", ["killed", "frozen"])
def test_a_lease_ends_with_its_controller(pair, fate):
    program = (
        f"import oarlock, time; oarlock.Session(4, hosts={pair.hosts}); print(flush=True); time.sleep(99)"
    )
    with running([sys.executable, "-c", program]) as controller:
        controller.stdout.readline()
        assert leased(pair.hosts) == [2, 2]
        with paused(controller.pid):
            if fate == "killed":
                controller.kill()
            until(lambda: not any(leased(pair.hosts)), 10)


def test_a_living_controller_keeps_its_slots_between_generations_and_through_a_frozen_agent(pair):
    with placed(2, pair.hosts[:1]), oarlock.Session(2, hosts=pair.hosts[1:]) as session:
        with paused(pair.pids[1]):
            time.sleep(LAPSE_S + 2)
            check_serves(session)
        time.sleep(1)
        check_serves(session)
        assert leased(pair.hosts) == [2, 2]


def test_a_line_of_an_mpich_host_file_is_refused_with_the_remedy(tmp_path):
    (tmp_path / "hosts").write_text("n1:8\n")
    with pytest.raises(ValueError, match=r"line 1: .*MPI.*Write n1 slots=8"):
        read_hosts(tmp_path / "hosts")


def test_a_low_port_can_be_named(monkeypatch):
    monkeypatch.setenv("OARLOCK_HOSTS", "tcp://n1:443")
    assert oarlock.hosts_from_env() == read_hosts(["n1:443"]) == ["n1:443"]


def test_a_hosts_file_is_followed_except_while_it_is_broken(tmp_path, monkeypatch):
    (path := tmp_path / "hosts").write_text("a")
    monkeypatch.setenv("OARLOCK_HOSTS", str(path))
    lists = HostList(path), HostList(oarlock.hosts_from_env())
    for text in ("a\nb", "", "a\nb c:"):
        path.write_text(text)
        assert [each.read() for each in lists] == [["a:7420", "b:7420"]] * 2
