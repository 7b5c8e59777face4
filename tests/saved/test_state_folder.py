"""Whose a state folder is, what else it keeps, and what happens when its disk fails."""

import contextlib
import os
import pickle
import shutil
import socket
import stat
from pathlib import Path

import pytest

import oarlock
from oarlock._host.state import log
from oarlock._host.state.location import default_folder
from tests.saved.agents import PATIENCE_S, await_values, check_on, faulty_disk, held, save_two
from tests.saved.values import LARGE, SMALL, check, save
from tests.support.fleet import cli, kept_address, paused, status_of, until
from tests.support.processes import descendants

FORMAT_1 = Path(__file__).with_name("folder_of_format_1")
"""What an agent left when it was killed, and the handles of its values. Never change it."""


def keeper_of(pid):
    (keeper,) = (each for each in descendants(pid) if each.name == "oarlock-disk")
    return keeper


def refusal_to_start(folder):
    result = cli("agent", "--listen", "127.0.0.1:0", "--state-dir", str(folder))
    assert result.returncode == 1 and str(folder) in result.stderr and "Traceback" not in result.stderr
    return result.stderr


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_drain_and_the_endings_outlast_a_crash_and_so_does_an_undo(agents):
    (host,) = agents.add(1)
    oarlock.Session(1, hosts=[host], name="before").close()
    for undo in [], ["--undo"]:
        cli("drain", host, *undo, check=True)
        agents.kill(host)
        agents.start(host)
        status = status_of(host)
        assert status.draining != bool(undo) and [each.name for each in status.endings] == ["before"]


def test_a_folder_is_private_and_has_one_agent(agents, tmp_path):
    (folder := tmp_path / "state").mkdir(0o755)
    save_two(hosts := agents.add(1, arguments=["--state-dir", folder]))
    assert "another agent uses it" in refusal_to_start(folder)
    agents.kill(*hosts)
    assert not [path for path in (folder, *folder.rglob("*")) if stat.S_IMODE(path.stat().st_mode) & 0o077]


def test_a_folder_with_other_files_is_left_alone(tmp_path):
    (tmp_path / "thesis.tex").touch()
    tmp_path.chmod(0o755)
    assert "it has other files" in refusal_to_start(tmp_path)
    assert os.listdir(tmp_path) == ["thesis.tex"] and stat.S_IMODE(tmp_path.stat().st_mode) == 0o755


def test_each_machine_address_and_secret_has_its_own_default_folder(monkeypatch, state_home):
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        folders = [
            default_folder(*each) for each in [(first, b"a"), (first, b"a"), (second, b"a"), (first, b"b")]
        ]
        monkeypatch.setattr(socket, "gethostname", lambda: "../other")
        folders.append(default_folder(first, b"a"))
    assert len({*folders}) == 4 and {Path(each).parent for each in folders} == {state_home / "oarlock"}


def test_a_folder_of_format_1_opens(agents, tmp_path):
    shutil.copytree(FORMAT_1 / "state", folder := tmp_path / "state")
    host = agents.enter_context(kept_address())
    (holds := log.Log(str(folder / "holds.log"))).read()
    holds.commit({key: value.replace(b"127.0.0.1:9", host.encode()) for key, value in holds.table.items()})
    agents.start(host, arguments=["--state-dir", folder])
    kept, released = pickle.loads((FORMAT_1 / "handles.pickle").read_bytes())
    for saved in kept, released:
        for hosts in *saved._places.values(), saved._terms.spares:
            hosts[:] = [host]
    status = status_of(host)
    assert status.draining and [each.name for each in status.endings] == ["fixture"]
    cli("drain", host, "--undo", check=True)
    check_on(host, {SMALL: kept})
    assert not released.renew().result(PATIENCE_S)


@pytest.mark.parametrize("name", ["host.log", "holds.log"])
def test_a_later_format_is_refused_and_left_as_it_is(tmp_path, monkeypatch, name):
    shutil.copytree(FORMAT_1 / "state", folder := tmp_path / "state")
    monkeypatch.setattr(log, "FORMAT", 2)
    log.Log(str(folder / name)).commit({"new": b"1"})
    before = contents(folder)
    assert "it has format 2" in refusal_to_start(folder)
    assert contents(folder) == before


def test_damage_to_any_byte_of_a_log_costs_only_the_lines_that_it_touches(tmp_path):
    table, path = {f"key\n{number}": b'"%d"' % number for number in range(5)}, tmp_path / "log"
    written = log.Log(str(path))
    for key, value in table.items():
        written.commit({key: value})
    whole = path.read_bytes()
    for at in range(len(whole)):
        flipped = whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :]
        for damaged, least in (flipped, 3), (whole[:at], whole[:at].count(b"\n") - 1):
            path.write_bytes(damaged)
            (read := log.Log(str(path))).check_format()
            read.read()
            assert read.table.items() <= table.items() and len(read.table) >= least


def test_a_log_does_not_grow_with_changes(tmp_path):
    written = log.Log(str(path := tmp_path / "log"))
    for number in range(40):
        written.commit({"key": (value := b'"%b"' % (b"%05d" % number * 20_000))})
    (read := log.Log(str(path))).read()
    assert read.table == {"key": value} and path.stat().st_size < 1_500_000


def test_an_agent_that_cannot_write_refuses_only_durable_saves_until_it_can(agents, tmp_path):
    (tmp_path / "home").touch()
    (host,) = agents.add(1, XDG_STATE_HOME=str(tmp_path / "home"))
    with oarlock.Session(1, hosts=[host]) as session:
        with pytest.raises(oarlock.Refused, match=r"Not a directory.*--state-dir.*durable=False"):
            save(session, 1)
        check(session.restore(save(session, 1, durable=False)), 1)
        assert "Not a directory" in cli("status", "--hosts", host).stdout
        (tmp_path / "home").unlink()
        until(lambda: not held(host).disk_problem, PATIENCE_S)
        check(session.restore(save(session, 1)), 1)


@pytest.mark.parametrize("role", ["saver", "copier"])
def test_a_full_disk_fails_only_durable_saves(agents, tmp_path, role):
    hosts = [*agents.add(1, **faulty_disk(tmp_path)), *agents.add(1)][:: 1 if role == "saver" else -1]
    with oarlock.Session(1, hosts=hosts) as session:
        earlier = save(session, 1)
        (tmp_path / "full").touch()
        for seed, size_bytes in (2, SMALL), (2, LARGE), (1, SMALL):
            with pytest.raises(oarlock.Refused, match="No space left on device"):
                save(session, seed, size_bytes)
        check(session.restore(earlier), 1)
        assert save(session, 3, durable=False).release().result(PATIENCE_S)
        assert earlier.release().result(PATIENCE_S)
        await_values(hosts, [0, 0])
        until(lambda: not os.listdir(tmp_path / "state" / "parts"), PATIENCE_S)
        (tmp_path / "full").unlink()
        check(session.restore(save(session, 2, LARGE)), 2, LARGE)


def test_a_copy_passes_over_a_full_disk(agents, tmp_path):
    (tmp_path / "full").touch()
    hosts = [*agents.add(1), *agents.add(1, **faulty_disk(tmp_path)), *agents.add(1)]
    with oarlock.Session(1, hosts=hosts) as session:
        assert {*save(session, 1).hosts} == {hosts[0], hosts[2]}


def test_a_stalled_disk_fails_only_durable_saves(agents):
    (host,) = agents.add(1)
    with oarlock.Session(1, hosts=[host]) as session:
        earlier = save(session, 1)
        with paused(keeper_of(agents.processes[host].pid).pid):
            stalled = session.save(session.put(2))
            check(session.restore(earlier), 1)
            check(session.restore(save(session, 3, durable=False)), 3)
            cli("drain", host, "--undo", check=True)
            with pytest.raises(oarlock.Unavailable, match="its disk has stalled"):
                stalled.result(PATIENCE_S)
        until(lambda: not held(host).disk_problem, PATIENCE_S)
        check(session.restore(save(session, 4)), 4)
    until(lambda: len(os.listdir(agents.folder(host) / "parts")) == 2, PATIENCE_S)


@pytest.mark.parametrize("loss", ["keeper", "folder"])
def test_a_running_agent_makes_good_the_loss_of_its_keeper_or_folder(agents, loss):
    saves = save_two(hosts := agents.add(1))
    keeper_of(agents.processes[hosts[0]].pid).kill() if loss == "keeper" else shutil.rmtree(
        agents.folder(*hosts)
    )
    with oarlock.Session(1, hosts=hosts) as session:

        def saves_again():
            with contextlib.suppress(oarlock.Refused):
                return saves.setdefault(3 * SMALL, save(session, 1, 3 * SMALL))

        until(saves_again, PATIENCE_S)

    def is_recorded():
        (read := log.Log(str(agents.folder(*hosts) / "holds.log"))).read()
        return all(b"files" in read.table.get(saved._terms.id, b"") for saved in saves.values())

    until(is_recorded, PATIENCE_S)
    agents.kill(*hosts)
    agents.start(*hosts)
    check_on(*hosts, saves)


@pytest.mark.parametrize("end", ["closes", "is killed"])
def test_a_local_fleets_folder_is_temporary_and_a_local_session_has_none(
    tmp_path, monkeypatch, state_home, end
):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with oarlock.Session(1) as session:
        check(session.restore(save(session, 1)), 1)
    with oarlock.local_fleet(1, 1) as fleet:
        assert not os.listdir(tmp_path)
        save_two(fleet.hosts)
        assert len([*tmp_path.glob("*/parts/*")]) == 2
        if end == "is killed":
            os.kill(fleet.pids[0], 9)
            until(lambda: not os.listdir(tmp_path), PATIENCE_S)
    assert not os.listdir(tmp_path) and not state_home.exists()


def test_durable_must_be_a_bool(local):
    with pytest.raises(TypeError, match="durable must be True or False"):
        local.save(local.put(1), durable="no")


def test_a_read_only_folder_is_served_and_one_that_cannot_be_read_is_not_taken_for_empty(agents, tmp_path):
    saves = save_two(hosts := agents.add(1, **faulty_disk(tmp_path)))
    agents.kill(*hosts)
    (tmp_path / "unreadable").touch()
    (tmp_path / "read-only").touch()
    agents.start(*hosts, **faulty_disk(tmp_path))
    with pytest.raises(oarlock.Unavailable, match="Input/output error"):
        saves[SMALL].renew().result(PATIENCE_S)
    (tmp_path / "unreadable").unlink()
    until(lambda: held(*hosts).values == 2, PATIENCE_S)
    check_on(*hosts, saves)
    with oarlock.Session(1, hosts=hosts) as session, pytest.raises(oarlock.Refused, match="Read-only"):
        save(session, 2)
    assert "Read-only" in held(*hosts).disk_problem
