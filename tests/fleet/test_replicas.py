"""Replicas keep apart, share the requests, and are lost, updated and replaced one at a time."""

import atexit
import contextlib
import itertools
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.fleet.test_update import Model, ask, await_standby, held_update, load, serving, traffic
from tests.support import sessions as rig
from tests.support.fleet import cli, hosts_of, leased, paused, until

pytestmark = pytest.mark.usefixtures("patient_placement")


@contextlib.contextmanager
def replicated(replicas, set_up=Model, workers=1, **options):
    with oarlock.Supervisor(
        set_up, workers, replicas=replicas, retire_timeout_s=600, **options
    ) as supervisor:
        until(lambda: supervisor.serving == replicas, 60)
        yield supervisor


def models(supervisor):
    return {serving(supervisor, key) for key in range(100)}


def host_of(model):
    return hosts_of(model.session)[0]


def places(supervisor):
    return sorted(map(host_of, models(supervisor)))


def test_replicas_spread_evenly_and_move_apart_once_there_is_room():
    with rig.fleet_of(8, 8) as hosts:
        cli("drain", hosts[1])
        with replicated(2, hosts=hosts) as supervisor, traffic(supervisor):
            cli("drain", hosts[1], "--undo")
            until(lambda: leased(hosts) == [1, 1], 30)
            supervisor.resize(4)
            until(lambda: supervisor.serving == 4, 30)
            assert leased(hosts) == [2, 2]


def test_a_replica_shares_a_host_rather_than_keep_failing_on_another():
    def set_up(session):
        session.call(divmod, 1, hosts_of(session) != hosts[1:]).get()
        return Model(session)

    with rig.fleet_of(2, 2) as hosts, replicated(2, set_up, hosts=hosts) as supervisor:
        assert places(supervisor) == [hosts[0]] * 2


def test_a_key_stays_on_its_replica_until_that_is_much_busier_and_others_go_to_the_idlest():
    with replicated(3) as supervisor, contextlib.ExitStack() as blocks:
        assert len({serving(supervisor) for _ in range(3)}) == len(models(supervisor)) == 3
        home = serving(supervisor, "key")
        counts = Counter(blocks.enter_context(supervisor.use("key")) for _ in range(10))
        assert counts[home] == 8
        counts.update(blocks.enter_context(supervisor.use()) for _ in range(14))
        assert list(counts.values()) == [8, 8, 8] and serving(supervisor, "key") is home


def test_a_lost_replica_costs_only_its_own_requests_and_the_standby_takes_its_keys():
    with rig.fleet_of(2, 2, 2) as hosts, replicated(2, hosts=hosts, standby=1) as supervisor:
        standby = await_standby(supervisor)
        before = [serving(supervisor, key) for key in range(50)]
        with supervisor.use() as lost, supervisor.use() as other:
            lost.kill()
            assert other.answer() == ask(supervisor) == ask(supervisor) == 0
        until(lambda: standby in models(supervisor))
        assert [serving(supervisor, key) for key in range(50)] == [
            standby if m is lost else m for m in before
        ]


def test_requests_avoid_a_silent_replica_before_the_verdict():
    with replicated(2) as supervisor, paused((silent := serving(supervisor)).session.members[0].pid):
        until(lambda: silent not in models(supervisor))
        assert not silent.session.ending and ask(supervisor) == 0


def test_a_long_request_can_tell_when_to_leave_its_replica():
    with replicated(2) as supervisor:
        until(lambda: len(models(supervisor)) == 2)
        with supervisor.use() as model:
            with paused(model.session.members[0].pid):
                until(lambda: not supervisor.is_serving(model))
            until(lambda: supervisor.is_serving(model))
            supervisor.replace()
            assert not supervisor.is_serving(model) and model.answer() == 0
        last = serving(supervisor)
    assert not supervisor.is_serving(last)


def test_a_replica_that_goes_lives_as_long_as_its_block_whoever_else_refers_to_it():
    with rig.fleet_of(2) as hosts, replicated(2, hosts=hosts) as supervisor:
        with supervisor.use() as first, supervisor.use() as second:
            supervisor.resize(1)
            until(lambda: supervisor.serving == 1)
            with pytest.raises(AssertionError):
                until(lambda: leased(hosts) == [1], 1.5)
            assert [each.session.store.add("count", 1) for each in (first, second)] == [1, 1]
        until(lambda: leased(hosts) == [1], 30)


def test_other_replicas_serve_during_an_update_and_never_an_older_version():
    with replicated(3) as supervisor, traffic(supervisor):
        for held in range(3):
            with held_update(supervisor, load(held + 1), held) as update:
                others = models(supervisor)
                assert update.argument not in others and supervisor.serving == 3
                assert {each.answer() for each in others} == {held + (held == 2)}
            update.outcome.result()
            assert [each.answer() for each in models(supervisor)] == [held + 1] * 3


def test_an_update_that_fails_on_the_last_replica_is_undone_on_all():
    divisors = [0, 1]
    with rig.fleet_of(1, 1) as hosts, replicated(2, hosts=hosts) as supervisor:
        with pytest.raises(ZeroDivisionError):
            supervisor.update(lambda model: model.load(1 // divisors.pop()))
        assert ask(supervisor) == 0
        until(lambda: len(models(supervisor)) == 2, 30)
        assert [each.answer() for each in models(supervisor)] == [0, 0]


def test_replace_and_a_drain_need_room_for_only_one_more_session():
    with rig.fleet_of(1, 1, 1, 1) as hosts, replicated(3, hosts=hosts) as supervisor, traffic(supervisor):
        old = models(supervisor)
        supervisor.replace()
        assert len(models(supervisor) - old) == 3
        host = places(supervisor)[0]
        assert cli("drain", host, "--wait", "--timeout", "60").returncode == 0
        assert places(supervisor) == sorted({*hosts} - {host})


def test_a_replica_restarts_to_leave_a_drained_host_while_the_other_serves():
    with rig.fleet_of(*[1] * 5) as hosts, replicated(2, workers=2, hosts=hosts) as sup, traffic(sup):
        assert cli("drain", places(sup)[0], "--wait", "--timeout", "60").returncode == 0
        until(lambda: sup.serving == 2, 30)


def test_sessions_of_one_name_avoid_each_other_even_if_they_start_together():
    def start(name):
        together.wait()
        return sessions.enter_context(oarlock.Session(1, hosts=hosts, name=name))

    together = threading.Barrier(3)
    with rig.fleet_of(8, 8, 8) as hosts, contextlib.ExitStack() as sessions, ThreadPoolExecutor(3) as pool:
        for count in (1, 2):
            list(pool.map(start, ["chat"] * 3))
            assert leased(hosts) == [count] * 3
        list(pool.map(start, ["other", None, None]))
        assert leased(hosts) == [5, 2, 2]


@pytest.mark.parametrize("is_local", [False, True])
def test_missing_replicas_are_set_up_side_by_side_on_hosts_of_their_own(is_local):
    def set_up(session):
        together.wait(60)
        return Model(session)

    together = threading.Barrier(3)
    with rig.fleet_of(2, 2, 2) as hosts, replicated(3, set_up, hosts=None if is_local else hosts) as sup:
        assert is_local or leased(hosts) == [1, 1, 1]
        for model in (lost := models(sup)):
            model.kill()
        until(lambda: sup.serving == 3 and not lost & models(sup), 60)


def test_a_replica_that_finds_no_room_fails_no_request_while_another_is_being_set_up():
    def set_up(session):
        until(lambda: len(failures) > 1, 60)
        return Model(session)

    options = {"replicas": 2, "patience_s": 0, "on_failure": (failures := []).append}
    with rig.fleet_of(1) as hosts, oarlock.Supervisor(set_up, 1, hosts=hosts, **options) as supervisor:
        assert ask(supervisor) == 0 and isinstance(failures[0], oarlock.FleetFull)


def test_on_failure_runs_one_call_at_a_time_though_set_ups_fail_together():
    def set_up(session):
        if next(set_ups) < 3:
            together.wait(60)
            session.call(os._exit, 1).get()
        return Model(session)

    def on_failure(_):
        calls.append(alone.acquire(blocking=False))
        time.sleep(0.1)
        alone.release()

    together, alone, calls, set_ups = threading.Barrier(3), threading.Lock(), [], itertools.count()
    with replicated(3, set_up, on_failure=on_failure):
        assert until(lambda: calls[2:] and calls, 60) == [True] * 3


def test_a_supervisor_needs_a_replica():
    with pytest.raises(ValueError, match="at least one replica"):
        oarlock.Supervisor(Model, 1, replicas=0)
    with oarlock.Supervisor(Model, 1) as supervisor, pytest.raises(ValueError, match="close it"):
        supervisor.resize(0)
    assert supervisor.serving == 0


def test_replicas_close_at_the_same_time(tmp_path):
    def meet_at_exit(folder):
        (folder / f"began-{os.getpid()}").touch()
        while len(list(folder.glob("began-*"))) < 3:
            time.sleep(0.01)
        (folder / f"met-{os.getpid()}").touch()

    with replicated(3, lambda session: session.send(atexit.register, meet_at_exit, tmp_path)):
        pass
    assert len(list(tmp_path.glob("met-*"))) == 3
