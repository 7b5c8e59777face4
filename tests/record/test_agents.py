"""Agents keep a lost program's slots for its name, and its weights until the record lets go of them."""

import contextlib
import json
import os
import pickle
import shutil
import time

import pytest

import oarlock
from oarlock._controller.record.calls import saves_of
from oarlock._controller.record.claims import release
from oarlock._host.kept_slots import KeptSlots
from oarlock._protocol.records import GONE_S, KEPT_SLOTS_S, claim_of
from tests.record import service
from tests.record.service import answers, ask, become, checkpoint, load, restore_from_file, supervisor_for
from tests.support.etcd import cluster, needs_etcd
from tests.support.fleet import cli, leased, status_of, until


def record_on(hosts):
    return json.loads(cli("status", "chat", "--json", "--hosts", ",".join(hosts)).stdout)["record"]


def values(hosts):
    return sum(status_of(host).saved.values for host in hosts)


def test_kept_slots_last_a_minute_and_only_a_session_that_runs_uses_them_up():
    kept = KeptSlots()
    kept.keep("a", 4, 0)
    kept.keep("a", 2, 10)
    kept.keep("b", 1, 10)
    assert kept.beside({"a": 5, "c": 1}) == {"a": 1, "b": 1}
    kept.let_go("a", 1)
    kept.expire(KEPT_SLOTS_S - 1)
    assert kept.beside({}) == {"a": 5, "b": 1}
    kept.expire(KEPT_SLOTS_S)
    assert kept.beside({}) == {"a": 2, "b": 1}
    kept.expire(KEPT_SLOTS_S + 10)
    assert not kept


def test_the_next_program_gets_the_slots_and_the_shards_though_another_waits(tmp_path):
    paths = [checkpoint(tmp_path / f"{value}.safetensors", value) for value in (1, 2)]
    with oarlock.local_fleet(2, 2) as fleet:
        options = {"hosts": fleet.hosts, "workers": 2, "replicas": 2, "env": {"FIRST_WEIGHTS": paths[0]}}
        with service.program(tmp_path / "records", **options) as first:
            assert first("[*answers(supervisor, 2)]") == [1]
            assert first(f"supervisor.update(load, {paths[1]!r}, key='weights', version='second')") is None
            until(lambda: all(each.version == "second" for h in fleet.hosts for each in status_of(h).records))
            with oarlock.Supervisor(id, 1, hosts=fleet.hosts, name="rival", on_failure=id) as rival:
                assert rival.serving == 0
                first.kill()
                until(lambda: not any(leased(fleet.hosts)), 60)
                assert record_on(fleet.hosts)["version"] == "second"
                assert record_on(fleet.hosts)["kept_slots"] == 4
                for path in paths:
                    os.unlink(path)
                with service.program(tmp_path / "records", **options) as second:
                    assert second("[*answers(supervisor, 2)]") == [2] and rival.serving == 0
                    assert "second" in cli("status", "chat", "--hosts", ",".join(fleet.hosts)).stdout
                    assert record_on(fleet.hosts)["kept_slots"] == 0
                    assert (
                        "stop that first" in cli("release", "chat", "--hosts", ",".join(fleet.hosts)).stderr
                    )
                until(lambda: rival.serving, 60)
        assert record_on(fleet.hosts)["kept_slots"] == 0


def test_a_program_that_ends_by_an_error_leaves_its_slots_to_its_name(tmp_path):
    with oarlock.local_fleet(1, 2) as fleet:
        options = {"hosts": fleet.hosts, "replicas": 2}
        with pytest.raises(KeyError), supervisor_for(tmp_path, **options) as first:
            assert answers(first, 2) == {0}
            raise KeyError
        until(lambda: not any(leased(fleet.hosts)), 60)
        until(lambda: status_of(fleet.hosts[0]).records, 60)
        for timeout_s in (1e-4, 0.1):  # The first hears only the agent's greeting.
            with pytest.raises(oarlock.FleetFull, match="2 more are set aside for the record of 'chat'"):
                oarlock.Session(1, hosts=fleet.hosts, placement_timeout_s=timeout_s)
        with supervisor_for(tmp_path, **options) as second:
            assert answers(second, 2) == {0}
        assert status_of(fleet.hosts[0]).free == 2


def test_hosts_follow_a_record_that_is_put_back_from_a_backup(tmp_path):
    with oarlock.local_fleet(1, 1) as fleet:
        for folder, versions in [("latest", [1]), ("latest", [2, 3, 4]), ("backup", [5])]:
            with supervisor_for(tmp_path / folder, hosts=fleet.hosts) as supervisor:
                for version in versions:
                    supervisor.update(become, version, key="weights", version=version)
            if versions == [1]:
                shutil.copytree(tmp_path / "latest", tmp_path / "backup")
        until(lambda: record_on(fleet.hosts)["version"] == "5", 60)


def test_recorded_shards_are_not_evicted_until_they_are_released(tmp_path, monkeypatch):
    def crowd():
        with oarlock.Session(1, hosts=fleet.hosts, name="chat") as session:
            for value in range(5):
                session.put(os.urandom(300_000), keep=True)
                session.sync()
                assert session.call(int, value).get() == value

    monkeypatch.setenv("OARLOCK_KEEP_MIB", "1")
    with oarlock.local_fleet(1, 1) as fleet:
        with service.program(tmp_path / "records", hosts=fleet.hosts) as first:
            for value in (1, 2):
                path = checkpoint(tmp_path / f"{value}.safetensors", value)
                assert first(f"supervisor.update(load, {path!r}, key='weights', version={value})") is None
            until(lambda: record_on(fleet.hosts)["version"] == "2")
            first.kill()
        crowd()
        assert 1 << 18 < record_on(fleet.hosts)["kept_bytes"] < 1 << 19
        os.unlink(path)
        with service.program(tmp_path / "records", hosts=fleet.hosts) as second:
            assert second("ask(supervisor)") == 2
            second.kill()
        until(lambda: not any(leased(fleet.hosts)), 60)
        until(lambda: not status_of(fleet.hosts[0]).records[0].is_heard, 120)
        assert cli("release", "chat", "--hosts", fleet.hosts[0]).returncode == 0
        assert not status_of(fleet.hosts[0]).records
        oarlock.Session(1, hosts=fleet.hosts).close()
        crowd()
        with supervisor_for(tmp_path / "records", hosts=fleet.hosts) as third, pytest.raises(OSError):
            ask(third)


@pytest.mark.long
def test_saved_weights_outlast_their_saver_and_the_program_until_the_record_lets_go(tmp_path):
    with oarlock.local_fleet(2, 2) as fleet:
        handles = [service.save(fleet.hosts, value) for value in (1, 2, 3)]
        with service.program(tmp_path / "records", hosts=fleet.hosts) as first:
            assert (
                first(f"supervisor.update(load, pickle.loads({pickle.dumps(handles[0])}), key='w')") is None
            )
            handles[0].release().result()
            first.kill()
        time.sleep(22)  # A claim of a program that has died lasts 20 s.
        with supervisor_for(tmp_path / "records", hosts=fleet.hosts, replicas=2) as second:
            assert answers(second, 2) == {1}
            (tmp_path / "handle").write_bytes(pickle.dumps(handles[1]))
            second.update(restore_from_file, str(tmp_path / "handle"), key="w")
            handles[1].release().result()
            until(lambda: values(fleet.hosts) == 4)
        with supervisor_for(tmp_path / "records", hosts=fleet.hosts) as third:
            assert ask(third) == 2
            with pytest.raises(TypeError):
                third.update(become, handles[2], "too many")
            handles[2].release().result()
            until(lambda: values(fleet.hosts) == 2)
            with pytest.raises(oarlock.Unavailable, match="released"):
                third.update(load, handles[2])
            with pytest.raises(oarlock.Refused, match="only durable saves"):
                third.update(load, in_memory := service.save(fleet.hosts, 4, durable=False))
            in_memory.release().result()
        until(lambda: cli("release", "chat", "--hosts", ",".join(fleet.hosts)).returncode == 0, 90)
        until(lambda: values(fleet.hosts) == 0)


def try_release(hosts):
    return cli("release", "chat", "--hosts", ",".join(hosts))


@pytest.mark.long
@pytest.mark.parametrize("store", ["folder", pytest.param("etcd", marks=needs_etcd)])
def test_release_frees_nothing_beside_a_program_that_has_had_no_session(tmp_path, store):
    def is_heard():
        has_claim = any(each.supervisors for each in status_of(holder).saved.listed)
        return has_claim and status_of(server).records[0].is_heard

    with oarlock.local_fleet(2, 1) as fleet, contextlib.ExitStack() as stack:
        where = stack.enter_context(cluster(tmp_path / "etcd", 1)).url if store == "etcd" else tmp_path
        holder, server = fleet.hosts
        with supervisor_for(where, hosts=[server]) as first:
            first.update(load, saved := service.save([holder], 7), key="w")
            saved.release().result()
            until(lambda: first._recorder._book.latest.hosts, 60)
        with supervisor_for(where, hosts=[server]) as second:
            time.sleep(GONE_S + 2)  # By now hosts count the first as gone.
            until(is_heard, 60)
            for hosts in ([holder], [server]):
                refused = try_release(hosts)
                assert refused.returncode and "nothing was freed" in refused.stderr and not refused.stdout
            assert not any(leased(fleet.hosts)) and ask(second) == 7


@pytest.mark.long
def test_release_waits_from_a_programs_end_and_not_from_its_last_change(tmp_path):
    with oarlock.local_fleet(1, 1) as fleet:
        with service.program(tmp_path, hosts=fleet.hosts) as program:
            assert program("ask(supervisor)") == 0
            time.sleep(GONE_S / 2)
            alive_at = time.monotonic()
            program.kill()
        while try_release(fleet.hosts).returncode:
            assert time.monotonic() < alive_at + 120
            time.sleep(2)
        assert time.monotonic() - alive_at > GONE_S * 0.75 and not status_of(fleet.hosts[0]).records


def test_updates_that_have_lost_their_saves_are_mended_in_turn(tmp_path, monkeypatch):
    # With no patience, a set-up would otherwise seem hung after 10 s.
    monkeypatch.setattr("oarlock._controller.supervision.supervisor._LEAST_WAIT_S", 300)
    with oarlock.local_fleet(1, 2) as fleet:
        with supervisor_for(tmp_path, hosts=fleet.hosts) as first:
            for value, key in enumerate("ab"):
                first.update(load, saved := service.save(fleet.hosts, value, copies=1), key=key)
                saved.release().result()
            entries = first._recorder._book.latest.updates
        for each in entries:
            release(claim_of("chat", each.id), saves_of(each))
        until(lambda: not values(fleet.hosts), 60)
        with (
            supervisor_for(tmp_path, hosts=fleet.hosts, patience_s=0) as second,
            pytest.raises(oarlock.Refused, match=r"lost its files or saves.*key='b'"),
        ):
            second.update(become, 4, key="a")
        with supervisor_for(tmp_path, hosts=fleet.hosts) as third:
            third.update(become, 5, key="b")
            assert ask(third) == 5
