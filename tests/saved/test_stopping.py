"""An agent that is drained or stopped keeps a last copy until another host has it."""

import signal
import subprocess
from collections import Counter

import pytest

import oarlock
from tests.saved.agents import PATIENCE_S, check_on, held, save_two
from tests.saved.values import LARGE, SMALL, check, save
from tests.support.fleet import COMMAND, cli, paused, running, status_of, until
from tests.support.proxy import Proxy
from tests.support.resolver import resolve_names

HALF = 1_000_000
"""Of a quota of 2 MiB."""


def await_waiting(log):
    until(lambda: "waiting with the last copies" in log.read_text(), PATIENCE_S)


def test_a_stopping_agent_serves_its_last_copies_until_a_host_takes_them(agents, tmp_path):
    with (log := tmp_path / "log").open("w") as file:
        first, second = hosts = agents.add(2, log=file)
    saves = save_two(hosts, copies=1)
    agents.stop(second)
    agents.processes[first].terminate()
    await_waiting(log)
    check_on(*agents.add(1), saves)
    agents.start(second)
    assert agents.processes[first].wait(PATIENCE_S) == 0
    check_on(second, saves)


def test_holders_that_stop_together_do_not_count_on_each_other(agents, tmp_path):
    with (log := tmp_path / "log").open("w") as file:
        saves = save_two(hosts := agents.add(2, log=file))
    for host in hosts:
        agents.processes[host].terminate()
    await_waiting(log)
    assert all(saved.release().result(PATIENCE_S) for saved in saves.values())
    assert [agents.processes[host].wait(PATIENCE_S) for host in hosts] == [0, 0]


def test_only_a_later_sigint_stops_at_once_and_what_that_loses_is_named(agents, tmp_path):
    with (log := tmp_path / "log").open("w") as file:
        saves = save_two(hosts := agents.add(1, log=file), durable=False)
    agent = agents.processes[hosts[0]]
    with paused(agent.pid):
        agent.send_signal(signal.SIGTERM)
        agent.send_signal(signal.SIGINT)
    await_waiting(log)
    agent.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        agent.wait(1)
    agent.send_signal(signal.SIGINT)
    assert agent.wait(PATIENCE_S) == 1
    assert all(saved._terms.id[:8] in log.read_text().splitlines()[-1] for saved in saves.values())


def test_the_last_room_goes_to_a_last_copy_and_a_second_copy_holds_up_no_stop(agents):
    hosts = agents.add(1, OARLOCK_SAVE_MIB="2") + agents.add(2, OARLOCK_SAVE_MIB="1")
    with oarlock.Session(1, hosts=hosts) as session:
        saves = {copies: save(session, copies, HALF, copies=copies) for copies in (2, 1)}
    agents.stop(hosts[0], signal.SIGTERM)
    with oarlock.Session(1, hosts=hosts[1:]) as session:
        for seed, saved in saves.items():
            check(session.restore(saved), seed, HALF)


def test_a_part_can_move_to_the_first_host_of_any_other_part(agents, monkeypatch):
    monkeypatch.setattr("oarlock._controller.saved.fleet._SPARES", 2)
    hosts = agents.add(2, OARLOCK_SAVE_MIB="1") + agents.add(1)
    with oarlock.Session(3, hosts=hosts) as session:
        saved = save(session, 1, HALF, copies=1)
    agents.stop(hosts[0], signal.SIGTERM)
    assert saved.renew().result(PATIENCE_S)


def test_a_value_moves_though_its_agent_cannot_look_up_the_names_of_the_sessions_hosts(agents, monkeypatch):
    first, second = agents.add(2)
    resolve_names(monkeypatch, **{"x" * 64: [second]})  # A label so long is sent to no nameserver.
    with oarlock.Session(2, hosts=[first, second.replace("127.0.0.1", "x" * 64)]) as session:
        saved = save(session.on(0), 1, copies=1)
    agents.stop(first, signal.SIGTERM)
    assert saved.renew().result(PATIENCE_S)


@pytest.mark.parametrize("size_bytes", [15 << 20, LARGE], ids=["by the agent", "by a forked copier"])
def test_a_copy_resumes_where_its_link_damaged_it(agents, size_bytes):
    (first, second), clean_bytes = agents.add(2), Counter()

    def damage(piece, direction, number):
        clean_bytes[number] += len(piece)
        return bytes(len(piece)) if clean_bytes[number] > 3 << 20 and len(piece) > 4096 else piece

    with Proxy(first) as proxy:
        with oarlock.Session(1, hosts=[proxy.address, second]) as session:
            saved = save(session, 1, size_bytes, copies=1)
        proxy.filter = damage
        agents.stop(first, signal.SIGTERM)
    check_on(second, {size_bytes: saved})


def test_a_drain_waits_for_a_host_that_is_out_of_reach_and_through_its_own_pause(agents):
    first, second = hosts = agents.add(2)
    with oarlock.Session(1, hosts=hosts) as session:
        saved = save(session, 1, copies=1)
    agents.stop(second)
    with running([*COMMAND, "drain", first, "--wait"]) as drain:
        until(lambda: status_of(first).draining and held(first).short_values, PATIENCE_S)
        impatient = cli("drain", first, "--wait", "--timeout", "5").stderr
        assert "has yet to move" in impatient and second in impatient
        with paused(agents.processes[first].pid), pytest.raises(subprocess.TimeoutExpired):
            drain.wait(4)
        agents.start(second)
        assert drain.wait(PATIENCE_S) == 0
    agents.stop(first)
    check_on(second, {SMALL: saved})


def test_a_drain_fails_soon_once_its_agent_has_died(agents):
    save_two(hosts := agents.add(2), copies=1)
    agents.stop(hosts[1])
    with running([*COMMAND, "drain", hosts[0], "--wait"], stderr=subprocess.PIPE) as drain:
        assert "still trying" in drain.stderr.readline()
        agents.stop(hosts[0])
        assert drain.wait(PATIENCE_S) == 1
        assert "could not reach" in drain.stderr.read()
