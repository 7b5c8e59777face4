"""A second session in a replica's own slots: as a standby, as a successor, and to leave a silent host."""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import statistics
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._host import shadows
from oarlock._os import cpu_limits
from tests.fleet.test_update import Held, Model, ask, load, serving, traffic
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, host_paused, hosts_of, leased, paused, status_of, until

pytestmark = pytest.mark.usefixtures("patient_placement")


def shadow_of(supervisor, model):
    def find():
        roster = supervisor._roster
        pairs = ((each, roster.replica_of(each)) for each in roster.standbys)
        return next(
            (each for each, of in pairs if of and of.value is model and not each.session.ending), None
        )

    return until(find, 60).value


def generations(hosts):
    return [len(status_of(host).leases) for host in hosts]


def standing(model):
    """How soon Linux kills its first worker for memory."""
    return int(Path(f"/proc/{model.session.members[0].pid}/oom_score_adj").read_text())


@contextlib.contextmanager
def agent_with_memory(folder, slots=1):
    """It believes a file about how many MiB are available."""
    (file := folder / "available").write_text(str(1 << 20))
    (folder / "sitecustomize.py").write_text(f"""if True:
        from oarlock._os import cpu_limits
        cpu_limits.available_memory_bytes = lambda: int(open({str(file)!r}).read()) << 20
    """)

    def set_available(mib):
        (folder / "next").write_text(str(mib))
        (folder / "next").replace(file)

    with agent("--slots", str(slots), env=rig.environment(folder)) as process:
        yield [process.host], set_available


def test_a_shadow_takes_no_slots_and_takes_over_again_and_again_with_every_update():
    with rig.fleet_of(2, 2) as hosts:
        with oarlock.Supervisor(Model, 4, hosts=hosts, shadow=True, on_failure=id) as supervisor:
            for value in (1, 2, 3):
                shadow = shadow_of(supervisor, model := serving(supervisor))
                assert leased(hosts) == generations(hosts) == [2, 2]
                assert hosts_of(shadow.session) == hosts_of(model.session)
                supervisor.update(load(value))
                model.kill()
                assert serving(supervisor) is shadow and ask(supervisor) == value
            with pytest.raises(oarlock.FleetFull):
                oarlock.Session(1, hosts=hosts, placement_timeout_s=0.1)
        assert leased(hosts) == generations(hosts) == [0, 0]


def test_a_local_shadow_shares_the_agent_and_its_kept_shards():
    def set_up(session):
        model = Model(session)
        model.shard = session.put(weights, keep=True)
        return model

    weights = np.arange(1 << 20)
    with oarlock.Supervisor(set_up, 2, shadow=True, on_failure=id) as supervisor:
        for _ in range(2):
            shadow = shadow_of(supervisor, model := serving(supervisor))
            assert shadow.session._streams.pusher.connections.sent_bytes < weights.nbytes
            model.kill()
            assert serving(supervisor) is shadow
            assert shadow.session.call(np.sum, shadow.shard).get() == weights.sum()
        agent_process = shadow.session._placement._agent.process
    assert agent_process.poll() is not None


def test_each_replica_has_its_own_shadow_which_never_fills_another_seat():
    with (
        rig.fleet_of(1, 1) as hosts,
        oarlock.Supervisor(Model, 1, hosts=hosts, replicas=2, shadow=True) as sup,
    ):
        until(lambda: sup.serving == 2, 60)
        first, second = (each.value for each in sup._roster.serving)
        kept, lost = shadow_of(sup, first), shadow_of(sup, second)
        sup.resize(3)
        lost.kill(), second.kill()
        until(lambda: sup.serving == 2 and not sup.is_serving(second), 60)
        assert sorted(hosts_of(each.session)[0] for each in sup._roster.serving) == sorted(hosts)
        assert shadow_of(sup, first) is kept and leased(hosts) == [1, 1]
        sup.resize(1)
        until(lambda: sorted(generations(hosts)) == [0, 2], 60)


def test_a_shadow_is_the_first_to_be_killed_until_it_serves():
    with oarlock.Supervisor(Model, 1, shadow=True) as supervisor:
        shadow = shadow_of(supervisor, model := serving(supervisor))
        usual = standing(model)
        until(lambda: standing(shadow) == 1000, 30)
        with paused(model.session.members[0].pid):  # Its generation lives on, so only the switch can tell.
            until(lambda: serving(supervisor) is shadow and standing(shadow) == usual, 30)


def test_an_update_reaches_a_shadow_though_its_replica_leaves_no_core_idle():
    def compute(seconds):
        until_s = time.process_time() + seconds
        while time.process_time() < until_s:
            pass

    def one_core():
        """Other tests crowd the first and the last."""
        os.sched_setaffinity(0, [statistics.median_low(os.sched_getaffinity(0))])

    with (
        agent("--slots", "1", preexec_fn=one_core) as host,
        oarlock.Supervisor(Model, 1, hosts=[host.host], shadow=True, stall_timeout_s=100) as supervisor,
    ):
        shadow = shadow_of(supervisor, model := serving(supervisor))
        model.session.send(lambda: threading.Thread(target=compute, args=[600], daemon=True).start())
        supervisor.update(lambda each: each is shadow and each.session.call(compute, 1).get())
        assert shadow_of(supervisor, model) is shadow


def test_a_shadow_that_dies_is_reported_and_replaced_and_no_request_notices():
    options = {"shadow": True, "on_failure": (failures := []).append}
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(Model, 1, hosts=hosts, **options) as supervisor:
        with traffic(supervisor):
            (shadow := shadow_of(supervisor, model := serving(supervisor))).kill()
            assert shadow_of(supervisor, model) is not shadow and serving(supervisor) is model
        assert until(lambda: list(map(type, failures))) == [oarlock.WorkerLost]
        assert (leased(hosts), generations(hosts)) == ([1], [2])


def test_a_shadow_that_is_still_being_set_up_takes_over_and_stops_giving_way():
    held = Held(Model, 1)
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(held, 1, hosts=hosts, shadow=True) as supervisor:
        usual = standing(model := serving(supervisor))
        assert held.reached.wait(60)
        model.kill()
        until(lambda: generations(hosts) == [1] and standing(Model(held.argument)) == usual, 30)
        held.go.set()
        assert serving(supervisor).session is held.argument and leased(hosts) == [1]


def test_shadows_do_not_keep_a_replica_on_a_host_where_it_keeps_failing():
    with rig.fleet_of(1, 1) as hosts, oarlock.Supervisor(Model, 1, hosts=hosts, shadow=True) as supervisor:
        bad = hosts_of(serving(supervisor).session)
        for _ in range(3):
            shadow_of(supervisor, model := serving(supervisor))
            model.kill()
        until(lambda: hosts_of(serving(supervisor).session) != bad and leased(bad) == [0], 60)
        shadow_of(supervisor, serving(supervisor))


def test_a_set_up_that_cannot_run_twice_on_a_host_costs_only_the_shadow(tmp_path, caplog):
    def lock(path):
        import fcntl

        fcntl.flock(os.open(path, os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)

    def set_up(session):
        session.call(lock, tmp_path / "lock").get()
        return Model(session)

    caplog.set_level(logging.ERROR, "oarlock")
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts, shadow=True) as supervisor:
        model = serving(supervisor)
        until(lambda: "could not set up a shadow" in caplog.text, 60)
        assert serving(supervisor) is model
        model.kill()
        assert ask(supervisor) == 0


def test_too_little_memory_refuses_a_shadow_and_a_replacement_and_the_replica_serves_on(tmp_path):
    def set_up(session):
        model = Model(session)
        model.copy = session.call(np.ones, 64 << 20, "uint8")
        session.sync()
        set_available((shadows._reserve_bytes() >> 20) + 32) if not failures else None
        return model

    options = {"shadow": True, "patience_s": 0, "on_failure": (failures := []).append}
    with (
        agent_with_memory(tmp_path) as (hosts, set_available),
        oarlock.Supervisor(set_up, 1, hosts=hosts, **options) as supervisor,
    ):
        model = serving(supervisor)
        error = until(lambda: failures, 60)[0]
        assert isinstance(error, oarlock.ResourceExhausted) and "too little memory" in str(error)
        with pytest.raises(oarlock.ResourceExhausted, match="too little memory"):
            supervisor.replace()
        assert serving(supervisor) is model and model.answer() == 0
        set_available(1 << 20)
        shadow = shadow_of(supervisor, model)
        set_available(0)
        assert "ended a shadow" in str(until(lambda: shadow.session.ending, 30))
        assert serving(supervisor) is model and model.answer() == 0


@pytest.mark.parametrize("keep", [False, True])
def test_too_little_memory_refuses_an_update_and_the_replica_serves_on(tmp_path, keep):
    def update():
        supervisor.update(
            lambda model, _: model.load(1),
            prepare=lambda model: model.session.put(np.arange(8 << 20), keep=keep),
        )

    with (
        agent_with_memory(tmp_path, 2) as (hosts, set_available),
        oarlock.Supervisor(Model, 2, hosts=hosts) as supervisor,
    ):
        model = serving(supervisor)
        set_available(16)
        with traffic(supervisor), pytest.raises(oarlock.ResourceExhausted, match="memory"):
            update()
        assert serving(supervisor) is model and ask(supervisor) == 0
        set_available(1 << 20)
        update()
        assert serving(supervisor) is model and ask(supervisor) == 1


def test_available_memory_is_the_least_that_the_machine_and_each_group_have_left(tmp_path, monkeypatch):
    files = {
        "proc/meminfo": "MemTotal: 9000 kB\nMemAvailable: 8000 kB\n",
        "proc/self/cgroup": "0::/pod\n",
        "sys/fs/cgroup/pod/memory.max": "max\n",
        "sys/fs/cgroup/pod/memory.current": "700\n",
        "sys/fs/cgroup/pod/memory.stat": "shmem 300\nactive_file 10\ninactive_file 40\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(cpu_limits, "_ROOT", tmp_path)
    assert cpu_limits.available_memory_bytes() == 8000 << 10
    (tmp_path / "sys/fs/cgroup/pod/memory.max").write_text("1000\n")
    assert cpu_limits.available_memory_bytes() == 350


@pytest.mark.parametrize("shadow", [False, True])
def test_replace_needs_no_spare_slots_and_a_long_request_finishes_on_the_old_session(shadow):
    options = {"replicas": 2, "shadow": shadow, "on_failure": (failures := []).append}
    with rig.fleet_of(1, 1) as hosts, oarlock.Supervisor(Model, 1, hosts=hosts, **options) as supervisor:
        until(lambda: supervisor.serving == 2, 60)
        with traffic(supervisor), supervisor.use() as old:
            before = {each.value for each in supervisor._roster.serving}
            supervisor.replace()
            assert not any(map(supervisor.is_serving, before)) and supervisor.serving == 2
            assert old.answer() == 0 and leased(hosts) == [1, 1]
        until(lambda: old.session.ending and generations(hosts) == [1 + shadow] * 2, 60)
        assert not failures


@pytest.mark.parametrize("then", ["is cancelled", "loses its replica", "is closed"])
def test_a_replace_in_borrowed_slots_leaves_none_taken_whatever_happens_meanwhile(then):
    def set_up(session):
        if next(calls) == 1:
            began.set()
            until(lambda: session.ending or go.is_set(), 60)
        return Model(session)

    async def main():
        replacing = asyncio.create_task(supervisor.replace_async())
        assert await asyncio.to_thread(began.wait, 60)
        if then == "is cancelled":
            replacing.cancel()
        elif then == "is closed":
            supervisor.close()
        else:
            model.kill(), go.set()
        return type((await asyncio.gather(replacing, return_exceptions=True))[0])

    calls, began, go = itertools.count(), threading.Event(), threading.Event()
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts) as supervisor:
        model = serving(supervisor)
        outcome = asyncio.run(main())
        assert outcome is {"is cancelled": asyncio.CancelledError, "is closed": RuntimeError}.get(
            then, type(None)
        )
        until(lambda: leased(hosts) == generations(hosts) == [then != "is closed"], 30)
        if then != "is closed":
            assert ask(supervisor) == 0 and (serving(supervisor) is model) == (then == "is cancelled")


def test_an_update_can_ask_for_a_second_session_and_switch_to_it():
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(Model, 1, hosts=hosts) as supervisor:
        model, roster = serving(supervisor), supervisor._roster
        roster.wants_second = roster.serving[0]
        second = shadow_of(supervisor, model)
        assert serving(supervisor) is model and (leased(hosts), generations(hosts)) == ([1], [2])
        roster.wants_second = None
        until(lambda: second.session.ending and generations(hosts) == [1], 30)


@pytest.mark.parametrize("shadow", [False, True])
@pytest.mark.parametrize("rank", [0, 1])
def test_the_next_session_starts_beside_one_whose_host_is_silent(rank, shadow):
    with (
        oarlock.local_fleet(3, 1) as fleet,
        oarlock.Supervisor(Model, 2, hosts=fleet.hosts, shadow=shadow, on_failure=id) as supervisor,
    ):
        old = serving(supervisor)
        if shadow:
            shadow_of(supervisor, old)
        silent = hosts_of(old.session)[rank]
        others = [host for host in fleet.hosts if host != silent]
        with host_paused(fleet.pids[fleet.hosts.index(silent)]):
            until(lambda: serving(supervisor) is not old and not serving(supervisor).session.ending, 60)
            new = serving(supervisor)
            assert new.session._placement.family == old.session._placement.family and new.answer() == 0
            assert hosts_of(new.session)[1 - rank] == hosts_of(old.session)[1 - rank]
            assert silent not in hosts_of(new.session) and leased(others) == [1, 1]
        until(lambda: generations(others) == [1 + shadow] * 2 and leased([silent]) == [0], 60)


def test_a_silence_that_passes_costs_no_session_and_leaves_no_slots_taken():
    def set_up(session):
        if next(calls):
            began.set()
            until(lambda: session.ending, 60)
        return Model(session)

    calls, began = itertools.count(), threading.Event()
    with oarlock.local_fleet(3, 1) as fleet, oarlock.Supervisor(set_up, 2, hosts=fleet.hosts) as supervisor:
        model, before = serving(supervisor), leased(fleet.hosts)
        with host_paused(fleet.pids[fleet.hosts.index(hosts_of(model.session)[1])]):
            assert began.wait(60)
        if not model.session.ending:  # On a crowded machine, the verdict may have come first.
            until(lambda: leased(fleet.hosts) == generations(fleet.hosts) == before, 60)
            assert serving(supervisor) is model and model.answer() == 0


def test_with_shadows_a_drain_needs_room_only_for_the_drained_ranks_and_stops_nothing():
    with rig.fleet_of(1, 1, 1) as hosts, oarlock.Supervisor(Model, 2, hosts=hosts, shadow=True) as supervisor:
        shadow_of(supervisor, old := serving(supervisor))
        drained = hosts_of(old.session)[0]
        with supervisor.use():
            cli("drain", drained)
            until(lambda: serving(supervisor) is not old, 60)
            assert ask(supervisor) == old.answer() == 0
        assert cli("drain", drained, "--wait", "--timeout", "60").returncode == 0
        shadow_of(supervisor, serving(supervisor))
        assert sorted(leased(hosts)) == [0, 1, 1]


def test_a_controller_that_is_killed_leaves_no_slots_taken():
    source = """if True:
        import oarlock, sys, time
        with oarlock.Supervisor(id, 2, hosts=sys.argv[1:], shadow=True) as supervisor, supervisor.use():
            time.sleep(600)
    """
    with rig.fleet_of(2) as hosts, rig.python(source, *hosts) as program:
        until(lambda: any(each.label.role == "shadow" for each in status_of(hosts[0]).leases), 60)
        os.kill(program.pid, signal.SIGKILL)
        until(lambda: leased(hosts) == generations(hosts) == [0], 30)


def test_shadow_must_be_true_or_false():
    with pytest.raises(TypeError, match="True or False"):
        oarlock.Supervisor(Model, 1, shadow=2)
