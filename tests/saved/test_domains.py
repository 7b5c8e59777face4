"""A value's copies go to hosts that do not fail together."""

import contextlib
import signal
import time

import pytest

import oarlock
from oarlock._controller.saved import placing
from oarlock._controller.saved.client import holds_client
from oarlock._controller.saved.fleet import farthest_first
from tests.saved.agents import PATIENCE_S, await_values, check_on, has_confirmed, held
from tests.saved.values import SMALL, save
from tests.support.fleet import cli, paused, until


def start(agents, tmp_path, names, named_by="agents"):
    """Returns the hosts, and their file."""
    hosts = [agents.add(1, arguments=["--domain", name] * (named_by == "agents"))[0] for name in names]
    lines = (
        f"{host} {f'domain={name}' * (named_by == 'file')}\n" for host, name in zip(hosts, names, strict=True)
    )
    (path := tmp_path / "hosts").write_text("".join(lines))
    return hosts, path


def save_on_the_first(hosts, path):
    """Its session has yet to meet the other hosts."""
    whole = path.read_text()
    path.write_text(whole.partition("\n")[0])
    with oarlock.Session(1, hosts=path) as session:
        path.write_text(whole)
        return save(session, 1)


@pytest.mark.parametrize(("taken", "first"), [([0], 4), ([6], 2), ([0, 4], 2), ([0, 1], 4)])
def test_every_position_comes_once_and_the_farthest_first(taken, first):
    order = [*farthest_first(taken, 8)]
    assert order[0] == first and sorted(order) == [*range(8)]


def test_a_save_goes_elsewhere_if_a_host_falls_silent_with_its_copy(agents, tmp_path, monkeypatch):
    def note_and_freeze(self, host, parts, note=placing.Placing._note):
        note(self, host, parts)
        if host != hosts[0] and not frozen:
            frozen.append(host)
            undo.enter_context(paused(agents.processes[host].pid))

    (hosts, path), frozen = start(agents, tmp_path, "abc"), []
    monkeypatch.setattr(placing.Placing, "_note", note_and_freeze)
    with contextlib.ExitStack() as undo:
        saved = save_on_the_first(hosts, path)
    assert len(frozen) == 1 and {*saved.hosts} == {*hosts} - {*frozen}


def test_a_save_that_meets_a_silent_host_does_not_try_its_neighbours(agents, tmp_path):
    hosts, path = start(agents, tmp_path, "a" * 8, named_by="nobody")
    began_s = time.monotonic()  # An earlier test's host may have failed at one of these addresses.
    with paused(*(agents.processes[host].pid for host in hosts[3:6])):
        saved = save_on_the_first(hosts, path)
    assert {*saved.hosts} in ({hosts[0], hosts[2]}, {hosts[0], hosts[6]})
    assert [host for host in hosts[3:6] if holds_client().hosts.failed_at_s(host) > began_s] == [hosts[4]]


def test_one_hosts_parts_go_to_one_other_host(agents, tmp_path):
    hosts = [
        agents.add(1, arguments=["--domain", name, "--slots", slots])[0] for name, slots in ("a3", "b1", "b1")
    ]
    with oarlock.Session(3, hosts=hosts) as session:
        assert len(save(session, 3).hosts) == 2


def test_with_no_domains_copies_and_repairs_go_far_away_in_the_list(agents, tmp_path):
    hosts, path = start(agents, tmp_path, "aaaaaa", named_by="nobody")
    assert {*save_on_the_first(hosts, path).hosts} == {hosts[0], hosts[3]}
    agents.stop(hosts[0])
    until(lambda: sum(held(host).values for host in hosts[1:]) == 2, PATIENCE_S)
    assert held(hosts[1]).values or held(hosts[5]).values


@pytest.mark.parametrize("named_by", ["agents", "file"])
def test_copies_moves_and_repairs_keep_a_value_in_two_domains(agents, tmp_path, named_by):
    hosts, path = start(agents, tmp_path, "abaab", named_by)
    saved = save_on_the_first(hosts, path)
    (holder,), (other,) = {*saved.hosts} - {hosts[0]}, {hosts[1], hosts[4]} - {*saved.hosts}
    cli("drain", holder, "--wait", check=True)
    await_values([hosts[0], other, hosts[2], hosts[3]], [1, 1, 0, 0])
    agents.stop(hosts[0])
    until(lambda: held(hosts[2]).values + held(hosts[3]).values == 1, PATIENCE_S)
    agents.stop(hosts[2]), agents.stop(hosts[3])
    check_on(other, {SMALL: saved})


@pytest.mark.parametrize("named_by", ["agents", "file"])
def test_a_save_outlasts_a_silent_domain_and_gets_a_copy_there_later(agents, tmp_path, named_by):
    hosts, path = start(agents, tmp_path, "aab", named_by)
    with paused(agents.processes[hosts[2]].pid):
        saved = save_on_the_first(hosts, path)
    assert {*saved.hosts} == {*hosts[:2]}
    until(lambda: has_confirmed(hosts[2], saved), PATIENCE_S)
    for host in hosts[:2]:
        agents.stop(host, signal.SIGKILL)
    check_on(hosts[2], {SMALL: saved})


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_a_domain_that_is_back_gets_the_next_copy(agents, tmp_path, fault, patient_placement):
    hosts, path = start(agents, tmp_path, "aabb", "file")
    with oarlock.Session(1, hosts=path) as session:
        assert session.members[0].host == hosts[0]
        with contextlib.ExitStack() as back:
            if fault == "restart":
                agents.kill(*hosts[2:])
                back.callback(agents.start, *hosts[2:])
            for host in hosts[2:] * (fault == "pause"):
                back.enter_context(paused(agents.processes[host].pid))
            assert {*save(session, 1).hosts} == {*hosts[:2]}
        fleet = session._queue.streams.pusher.saves.fleet()
        until(lambda: not fleet._greeted, PATIENCE_S)
        assert {*save(session, 2).hosts} & {*hosts[2:]}


def test_silent_hosts_do_not_keep_copies_from_the_rest_of_their_domain(agents, tmp_path):
    hosts, path = start(agents, tmp_path, "aabbb", "file")
    with paused(agents.processes[hosts[2]].pid), paused(agents.processes[hosts[3]].pid):
        assert {*save_on_the_first(hosts, path).hosts} == {hosts[0], hosts[4]}
