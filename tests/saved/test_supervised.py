"""Saved values under a supervisor."""

import os
import signal
import subprocess
import time

import pytest

import oarlock
from tests.saved.values import LARGE, SMALL, check, save, stored_bytes
from tests.support.fleet import cli, replaced, state_of, until


def after_a_fault(supervisor, session):
    os.kill(session.members[0].pid, signal.SIGKILL)
    until(lambda: session.ending, 30)
    return state_of(supervisor)


def test_a_local_supervisors_values_outlive_its_sessions():
    with oarlock.Supervisor(lambda session: session, 2, standby=1, on_failure=bool) as supervisor:
        saves = {size_bytes: save(state_of(supervisor), 1, size_bytes) for size_bytes in (SMALL, LARGE)}
        for switch in (lambda: after_a_fault(supervisor, state_of(supervisor)), lambda: replaced(supervisor)):
            session = switch()
            for size_bytes, saved in saves.items():
                check(session.restore(saved), 1, size_bytes)


def restore_as(state, name, saved):
    state[name] = state["session"].restore(saved)


def test_each_kept_update_keeps_its_value_until_it_is_replaced():
    with (
        oarlock.local_fleet(1, 2) as fleet,
        oarlock.Session(1, hosts=fleet.hosts) as trainer,
        oarlock.Supervisor(lambda each: {"session": each}, 1, hosts=fleet.hosts, on_failure=bool) as server,
    ):
        versions = {"base": 1, "weights": 2, "adapter": 3}
        sizes = {"base": SMALL, "weights": LARGE, "adapter": SMALL}
        saves = {name: save(trainer, version, sizes[name]) for name, version in versions.items()}
        for name, saved in saves.items():
            server.update(restore_as, name, saved, key=None if name == "base" else name)
            saved.release().result(60)
        after_a_fault(server, state_of(server)["session"])
        with server.use() as state:
            for name, version in versions.items():
                check(state[name], version, sizes[name])
        server.update(id, key="weights")
        until(lambda: stored_bytes(*fleet.pids) < LARGE, 30)
        after_a_fault(server, state_of(server)["session"])
        with server.use() as state:
            check(state["base"], 1)
            check(state["adapter"], 3)


def test_what_the_latest_update_restores_outlives_its_time_to_live_and_its_release():
    with (
        oarlock.local_fleet(2, 1) as fleet,
        oarlock.Session(1, hosts=fleet.hosts[:1]) as trainer,
        oarlock.Supervisor(
            lambda each: {"session": each}, 1, hosts=fleet.hosts[1:], on_failure=bool
        ) as server,
    ):
        state_of(server)
        first = save(trainer, 1, LARGE, ttl_s=4)
        server.update(restore_as, "weights", first, key="weights")
        first.release()
        time.sleep(5)
        check(after_a_fault(server, state_of(server)["session"])["weights"], 1, LARGE)
        second = save(trainer, 2)
        server.update(restore_as, "weights", second, key="weights")
        until(lambda: stored_bytes(*fleet.pids) < LARGE)
        with pytest.raises(oarlock.Unavailable):
            server.update(restore_as, "weights", first, key="weights")
        second.release()
        check(state_of(server)["weights"], 2)
        server.close()
        until(lambda: not stored_bytes(*fleet.pids))


def test_an_updates_value_is_kept_alive_on_a_host_that_was_listed_later(tmp_path):
    with oarlock.local_fleet(3, 1) as fleet:
        old, serving, new = fleet.hosts
        (hosts := tmp_path / "hosts.txt").write_text(serving)
        with oarlock.Supervisor(lambda each: {"session": each}, 1, hosts=hosts, on_failure=bool) as server:
            state_of(server)
            hosts.write_text(f"{serving}\n{new}")
            with oarlock.Session(1, hosts=[old]) as trainer:
                saved = save(trainer, 1, ttl_s=5)
                server.update(lambda state: state.update(weights=state["session"].restore(saved)))
            assert not cli("drain", old, "--wait", "--to", new).returncode
            os.kill(fleet.pids[0], signal.SIGKILL)
            time.sleep(6)
            check(after_a_fault(server, state_of(server)["session"])["weights"], 1)


def test_updates_share_their_connections_to_a_holder():
    with oarlock.Supervisor(lambda each: each, 1) as supervisor:
        saved, before = save(state_of(supervisor), 1), len(os.listdir("/proc/self/fd"))
        for _ in range(30):
            supervisor.update(lambda session: session.restore(saved))
        assert len(os.listdir("/proc/self/fd")) < before + 15


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="they have the last copies")
def test_all_agents_can_stop_at_once_while_a_supervisor_keeps_released_weights(agents):
    with oarlock.Supervisor(lambda session: session, 1, hosts=agents.add(2)) as supervisor:
        saved = save(state_of(supervisor), 1)
        supervisor.update(lambda session: session.restore(saved))
        saved.release().result(60)
        for agent in agents.processes.values():
            agent.terminate()
        for agent in agents.processes.values():
            agent.wait(6)


def test_set_up_can_restore_a_released_value_that_the_latest_update_keeps():
    def set_up(session):
        for saved in latest:
            try:
                session.restore(saved)
            except oarlock.Unavailable as error:
                errors.append(error)
        return session

    latest, errors = [], []
    with oarlock.Supervisor(set_up, 1) as supervisor:
        latest.append(saved := save(state_of(supervisor), 1))
        supervisor.update(lambda session: session.restore(saved))
        saved.release().result(60)
        after_a_fault(supervisor, state_of(supervisor))
    assert not errors
