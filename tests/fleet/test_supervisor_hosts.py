"""A supervisor gets back to serving whenever enough healthy hosts exist, and on the hosts that it may use."""

import contextlib
import os
import resource
import secrets
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.placement.host_selection import SlotSearch
from tests.support import sessions as rig
from tests.support.fleet import (
    agent,
    check_serves,
    cli,
    dead_host,
    hosts_of,
    kept_address,
    leased,
    paused,
    replaced,
    silent_hosts,
    state_of,
    status_of,
)
from tests.support.processes import Process, descendants, part_of, until
from tests.support.startup import at_startup

pytestmark = pytest.mark.usefixtures("patient_placement")


class SetUps(list):
    """A `set_up` that remembers its sessions."""

    def __call__(self, session):
        self.append(session)
        return session


def drain(host):
    assert cli("drain", host).returncode == 0


def moved_off(supervisor, host):
    until(lambda: leased([host]) == [0], 30, "the host to empty")
    with supervisor.use() as session:
        check_serves(session)
    return hosts_of(session)


def test_a_drain_moves_ranks_to_a_host_that_the_session_already_uses(tmp_path):
    with rig.fleet_of(3, 3, 1) as hosts:
        (path := tmp_path / "hosts").write_text("\n".join(hosts[:2]))
        with oarlock.Supervisor(set_ups := SetUps(), 4, hosts=path) as supervisor:
            (full, _), (other, _) = Counter(hosts_of(state_of(supervisor))).most_common()
            path.write_text("\n".join(hosts))
            drain(full)
            assert moved_off(supervisor, full) == [other] * 3 + [hosts[2]]
            assert len(set_ups) == 2


def test_a_drain_moves_ranks_to_a_host_that_was_once_silent():
    with (
        oarlock.local_fleet(3, 1) as fleet,
        oarlock.Supervisor(set_ups := SetUps(), 2, hosts=fleet.hosts) as supervisor,
    ):
        first = state_of(supervisor)
        with paused(fleet.pids[1]):
            os.kill(first.members[0].pid, signal.SIGKILL)
            until(lambda: first.ending)
            assert hosts_of(state_of(supervisor)) == fleet.hosts[::2]
        until(lambda: leased(fleet.hosts) == [1, 0, 1])
        drain(fleet.hosts[2])
        assert moved_off(supervisor, fleet.hosts[2]) == fleet.hosts[:2]
        assert len(set_ups) == 3


@pytest.mark.parametrize("beside_a_long_search", [False, True])
def test_a_session_with_nowhere_else_to_go_restarts_on_its_draining_host(beside_a_long_search, monkeypatch):
    if beside_a_long_search:
        monkeypatch.setattr("oarlock._controller.supervision.builder.Builder.lacks_slots", True)
    with rig.fleet_of(1) as hosts, silent_hosts(1) as silent:  # noqa: SIM117
        with oarlock.Supervisor(SetUps(), 1, hosts=hosts + silent, on_failure=(failures := []).append) as sup:
            first = state_of(sup)
            drain(hosts[0])
            until(lambda: failures)
            os.kill(first.members[0].pid, signal.SIGKILL)
            until(lambda: first.ending)
            with sup.use() as session:
                check_serves(session)


@pytest.mark.parametrize("failing", ["first", "standby"])
def test_a_set_up_that_fails_does_not_block_a_drain(failing):
    def set_up(session):
        set_ups.append(hosts_of(session)[0])
        if failing == "first" or len(set_ups) > 1:
            raise FileNotFoundError("no checkpoint")

    set_ups = []
    with rig.fleet_of(1, 1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts, standby=1) as supervisor:
        with pytest.raises(FileNotFoundError) if failing == "first" else contextlib.nullcontext():
            state_of(supervisor)
        until(lambda: len(set_ups) > (failing == "standby"))
        drain(host := set_ups[-1])
        until(lambda: leased([host]) == [0], 30, "the host to empty")


@pytest.mark.parametrize("other", ["drained", "full", "refusing"])
def test_a_standby_shares_the_serving_host_when_the_other_is_of_no_use(other):
    token = {"OARLOCK_TOKEN": "another"} if other == "refusing" else {}
    with contextlib.ExitStack() as stack:
        (good,) = stack.enter_context(rig.fleet_of(2))
        host = stack.enter_context(agent("--slots", "1", env=os.environ | token)).host
        if other == "drained":
            drain(host)
        elif other == "full":
            stack.enter_context(oarlock.Session(1, hosts=[host]))
        state_of(
            stack.enter_context(oarlock.Supervisor(set_ups := SetUps(), 1, hosts=[good, host], standby=1))
        )
        until(lambda: len(set_ups) == 2, 30, "a standby")
        assert hosts_of(set_ups[1]) == [good]


def test_a_refusing_host_is_no_reason_to_stop_waiting_for_one_that_is_down():
    with agent("--slots", "1", env=os.environ | {"OARLOCK_TOKEN": "another"}) as other, dead_host() as down:  # noqa: SIM117
        with pytest.raises(oarlock.FleetFull, match="different secrets"):
            oarlock.Session(1, hosts=[other.host, down], placement_timeout_s=0.5)


def test_an_agent_that_is_shutting_down_is_waited_for_like_one_that_is_down():
    with agent("--slots", "1") as quitting:
        session = oarlock.Session(1, hosts=[quitting.host])
        with paused(part_of(session, "relay").pid):  # The agent stays until its relay has gone.
            quitting.terminate()
            until(lambda: status_of(quitting.host).problem)
            with pytest.raises(oarlock.FleetFull, match="shutting down"):
                oarlock.Session(1, hosts=[quitting.host], placement_timeout_s=0.1)
        until(lambda: session.ending)
        with contextlib.suppress(oarlock.SessionEnded):
            session.close()


def test_a_supervisor_follows_a_change_of_the_secret(monkeypatch):
    with kept_address() as address, oarlock.Supervisor(SetUps(), 1, hosts=[address]) as supervisor:
        for _ in range(2):
            monkeypatch.setenv("OARLOCK_TOKEN", secrets.token_hex(16))
            with agent("--slots", "1", listen=address) as process:
                with supervisor.use() as session:
                    check_serves(session)
                process.terminate()
                process.wait()
                until(lambda session=session: session.ending)
                monkeypatch.setenv("OARLOCK_TOKEN", secrets.token_hex(16))


def test_a_supervisor_follows_a_change_of_the_secret_while_it_waits_for_its_host(monkeypatch):
    is_waiting, run = threading.Event(), SlotSearch.run
    monkeypatch.setattr(SlotSearch, "run", lambda *arguments: (is_waiting.set(), run(*arguments))[1])
    with (
        kept_address() as address,
        ThreadPoolExecutor(1) as others,
        oarlock.Supervisor(SetUps(), 1, hosts=[address]) as supervisor,
    ):
        waiting = others.submit(state_of, supervisor)
        assert is_waiting.wait(30)
        monkeypatch.setenv("OARLOCK_TOKEN", secrets.token_hex(16))
        with agent("--slots", "1", listen=address):
            check_serves(waiting.result())
            supervisor.close()


@pytest.mark.parametrize("how", ["replace", "fault"])
@pytest.mark.parametrize(("text", "counts"), [("{0} slots=1\n{1} slots=1", [1, 1]), ("{1}", [0, 2])])
def test_a_supervisors_next_session_obeys_the_hosts_file_as_it_is_now(how, text, counts, tmp_path):
    with rig.fleet_of(4, 4) as hosts:
        (path := tmp_path / "hosts").write_text(hosts[0])
        with oarlock.Supervisor(SetUps(), 2, hosts=path) as supervisor:
            first = state_of(supervisor)
            path.write_text(text.format(*hosts))
            if how == "fault":
                os.kill(first.members[0].pid, signal.SIGKILL)
                until(lambda: first.ending)
            second = replaced(supervisor) if how == "replace" else state_of(supervisor)
            assert [hosts_of(second).count(host) for host in hosts] == counts


def test_a_restart_leaves_a_host_that_is_no_longer_listed(tmp_path):
    with rig.fleet_of(1, 1) as hosts:
        (path := tmp_path / "hosts").write_text(hosts[0])
        with oarlock.Session(1, hosts=path) as first:
            path.write_text(hosts[1])
            with first.restart() as second:
                assert (hosts_of(second), leased(hosts)) == (hosts[1:], [0, 1])


@contextlib.contextmanager
def sick_and_healthy():
    with agent("--slots", "1", env=os.environ | {"SICK": "1"}) as sick, rig.fleet_of(1) as healthy:
        yield [sick.host, *healthy]


def die_if_sick():
    return "SICK" in os.environ and os._exit(1)


def leave_no_room_if_sick():
    if "SICK" in os.environ:
        resource.setrlimit(
            resource.RLIMIT_AS, (Process(os.getpid()).memory_bytes("VmSize") + 100 * rig.MB, -1)
        )


@pytest.mark.parametrize("ailment", [die_if_sick, leave_no_room_if_sick])
def test_a_host_on_which_set_up_keeps_failing_is_left(ailment):
    def set_up(session):
        session.call(ailment).get()
        return session, session.put(np.zeros(200 * rig.MB, np.uint8))

    with sick_and_healthy() as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts, patience_s=30) as supervisor:
        assert hosts_of(state_of(supervisor)[0]) == hosts[1:]


def test_a_host_on_which_a_command_of_set_up_keeps_raising_is_left():
    def set_up(session):
        session.call(lambda: "SICK" in os.environ and open("/no/such/model").close()).get()
        return session

    with sick_and_healthy() as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts) as supervisor:
        for _ in range(2):
            with pytest.raises(oarlock.CommandError, match="FileNotFoundError"):
                state_of(supervisor)
        assert hosts_of(state_of(supervisor)) == hosts[1:]


@pytest.mark.long
@pytest.mark.parametrize("ends", [True, False], ids=["slow", "hung"])
def test_a_drain_restarts_no_session_for_the_slots_of_its_own_successor(ends):
    """There is room for one more session, and then only for the drained rank."""

    def set_up(session):
        set_ups.append(session)
        if len(set_ups) == 2:
            until(lambda: set_ups[0].ending or (failures if ends else session.ending), 100)
        served.append(not set_ups[0].ending)
        return session

    set_ups, failures, served = [], [], []
    options = {"on_failure": failures.append, "patience_s": 300 if ends else 20}
    with rig.fleet_of(*[1] * 5) as hosts, oarlock.Supervisor(set_up, 2, hosts=hosts, **options) as supervisor:
        drain(host := hosts_of(state_of(supervisor))[0])
        until(lambda: host not in hosts_of(state_of(supervisor)), 100)
        assert all(served)


def test_a_host_that_ends_one_generation_after_another_is_left():
    with sick_and_healthy() as hosts, oarlock.Supervisor(SetUps(), 1, hosts=hosts) as supervisor:
        for _ in range(3):
            with pytest.raises(oarlock.WorkerLost), supervisor.use() as session:
                session.call(die_if_sick).get()
        assert hosts_of(state_of(supervisor)) == hosts[1:]


def test_a_standby_on_a_second_bad_host_hides_neither():
    sick = {**os.environ, "IS_BAD_HOST": "1"}
    with (
        agent("--slots", "1", env=sick) as first,
        agent("--slots", "1", env=sick) as second,
        rig.fleet_of(1, 1) as healthy,
        oarlock.Supervisor(SetUps(), 1, hosts=[first.host, second.host, *healthy], standby=1) as supervisor,
    ):
        for _ in range(8):
            session = state_of(supervisor)
            until(lambda: supervisor._roster.standbys, 60)
            with contextlib.suppress(oarlock.WorkerLost):
                session.call(lambda: "IS_BAD_HOST" in os.environ and os._exit(1)).get()
                break
        assert hosts_of(session)[0] in healthy


@contextlib.contextmanager
def drained_towards_one_spare(set_up, **options):
    """A session of two, of which one rank must move to a host whose processes have `IS_SPARE`."""
    with (
        rig.fleet_of(1, 1) as hosts,
        agent("--slots", "1", env={**os.environ, "IS_SPARE": "1"}) as spare,
        oarlock.Supervisor(set_up, 2, hosts=[*hosts, spare.host], **options) as supervisor,
    ):
        drain(spare.host)
        first = state_of(supervisor)
        cli("drain", spare.host, "--undo")
        drain(hosts[0])
        yield supervisor, first, hosts[0]


def test_a_drain_restarts_no_session_for_a_host_that_cannot_load_its_preload(tmp_path, monkeypatch, caplog):
    (tmp_path / "picky.py").write_text(
        "import fcntl, os\n"
        "if 'IS_SPARE' in os.environ:\n"
        f"    fcntl.flock(held := open({str(tmp_path / 'made later')!r}), fcntl.LOCK_EX | fcntl.LOCK_NB)\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with drained_towards_one_spare(SetUps(), preload=["picky"]) as (supervisor, first, drained):
        until(lambda: "made later" in caplog.text, 30)
        assert not first.ending and state_of(supervisor) is first
        check_serves(first)
        (tmp_path / "made later").touch()
        until(lambda: drained not in hosts_of(state_of(supervisor)), 60)


def test_a_second_drain_during_a_move_causes_no_outage():
    def set_up(session):
        set_ups.append(session)
        if len(set_ups) == 2:
            drain(hosts[1])
            until(lambda: session._placement.is_draining)
        assert not set_ups[0].ending
        return session

    set_ups = []
    with rig.fleet_of(1, 1, 1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts) as supervisor:
        state_of(supervisor)
        drain(hosts[0])
        until(lambda: hosts_of(state_of(supervisor)) == hosts[2:], 30)


_CUT = """
import os, socket

def connect_ex(sock, target, real=socket.socket.connect_ex):
    if target[0] in os.environ["CUT_FROM"].split():
        target = "127.0.0.1", int(os.environ["SILENT_PORT"])
    return real(sock, target)

socket.socket.connect_ex = connect_ex
"""


@pytest.mark.long
@pytest.mark.parametrize(
    ("workers", "cuts"), [(2, ["2 3 4", "1", "1", "1"]), (3, ["", "3", "2", ""])], ids=["first host", "pair"]
)
def test_hosts_that_cannot_reach_each_other_give_way_to_spare_ones(workers, cuts, tmp_path):
    """Host n is 127.0.1.n, and what it dials of its `cuts` is never answered."""

    def serves():
        with contextlib.suppress(oarlock.SessionEnded), supervisor.use() as session:
            total = session.call(lambda: oarlock.allreduce(np.ones(1 << 20))[0])
            return total.gather() == [workers] * workers

    cutting = at_startup(tmp_path, _CUT)
    with contextlib.ExitStack() as stack:
        hosts, port = [], stack.enter_context(silent_hosts(1))[0].split(":")[1]
        for number, cut in enumerate(cuts, 1):
            env = {"CUT_FROM": " ".join(f"127.0.1.{each}" for each in cut.split()), "SILENT_PORT": port}
            process = agent("--slots", "1", listen=f"127.0.1.{number}:0", env=os.environ | env)
            hosts.append(stack.enter_context(process).host)
        supervisor = oarlock.Supervisor(SetUps(), workers, hosts=hosts, env=cutting, patience_s=90)
        with supervisor:
            assert any(serves() for _ in range(6))


def test_a_local_agent_that_dies_as_it_loads_is_a_lost_host(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import os; os.kill(os.getpid(), 9)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    before = {each.pid for each in descendants()}
    with pytest.raises(oarlock.HostLost, match="local agent"):
        oarlock.Session(1)
    assert {each.pid for each in descendants()} <= before


def test_a_standby_returns_to_its_own_host_after_a_drain_is_undone():
    sessions = SetUps()
    with (
        oarlock.local_fleet(2, 2) as fleet,
        oarlock.Supervisor(sessions, 1, hosts=fleet.hosts, standby=1, on_failure=id) as supervisor,
    ):
        state_of(supervisor)
        until(lambda: len(sessions) == 2, 60)
        cli("drain", other := hosts_of(sessions[1])[0])
        until(lambda: len(sessions) == 3, 60)
        cli("drain", other, "--undo")
        until(lambda: any(hosts_of(each) == [other] and not each.ending for each in sessions[2:]), 10)
        until(lambda: sessions[2].ending, 30, "the standby that shared a host to be closed")
        until(lambda: leased(fleet.hosts) == [1, 1], 30)
        assert len(sessions) == 4
