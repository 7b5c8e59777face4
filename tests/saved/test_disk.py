"""A confirmed save outlasts all its agents, and what they missed while down is not undone."""

import contextlib
import shutil
import signal
import time

import pytest

import oarlock
from tests.saved.agents import PATIENCE_S, await_values, check_on, has_confirmed, save_two
from tests.saved.values import LARGE, SMALL, check, save
from tests.support.fleet import cli, until


def parts_in(folder):
    return sorted(folder.glob("parts/*"))


def is_gone(saved):
    return not saved.renew().result(PATIENCE_S)


def test_values_outlast_the_death_of_all_agents_and_those_in_memory_do_not(agents):
    hosts = agents.add(3)
    with contextlib.suppress(oarlock.SessionEnded), oarlock.Session(2, hosts=hosts) as session:
        cached = save(session, 2, durable=False)
        assert not any(parts_in(agents.folder(host)) for host in hosts)
        sizes = SMALL, (2 << 20) + 1, 2 * LARGE + 5
        saves = {size_bytes: save(session, 1, size_bytes) for size_bytes in sizes}
        agents.kill(*hosts)
    for _ in range(2):
        agents.start(*hosts)
        with oarlock.Session(2, hosts=hosts) as session:
            for size_bytes, saved in saves.items():
                check(session.restore(saved), 1, size_bytes)
        agents.kill(*hosts)
    agents.start(*hosts)
    assert is_gone(cached) and all(saved.release().result(PATIENCE_S) for saved in saves.values())
    until(lambda: not any(parts_in(agents.folder(host)) for host in hosts), PATIENCE_S)


def test_a_lone_holder_serves_its_values_and_gives_an_empty_one_its_copies(agents):
    saves = save_two(hosts := agents.add(2))
    agents.kill(*hosts)
    shutil.rmtree(agents.folder(hosts[1]))
    agents.start(hosts[0])
    check_on(hosts[0], saves)
    agents.start(hosts[1])
    until(lambda: all(has_confirmed(hosts[1], saved) for saved in saves.values()), PATIENCE_S)
    agents.kill(*hosts)
    shutil.rmtree(agents.folder(hosts[0]))
    agents.start(*hosts)
    check_on(hosts[1], saves)


def test_saves_with_equal_bytes_share_a_file_and_each_keeps_it(agents):
    with oarlock.Session(1, hosts=(hosts := agents.add(1))) as session:
        first, second, third = (save(session, 1) for _ in range(3))
    assert len(parts_in(agents.folder(*hosts))) == 1
    for saved in first, second:
        assert saved.release().result(PATIENCE_S)
        agents.kill(*hosts)
        agents.start(*hosts)
        assert is_gone(saved)
        check_on(*hosts, {SMALL: third})


@pytest.mark.parametrize("teller", ["holder", "spare"])
def test_an_old_folder_brings_back_no_released_value(agents, tmp_path, teller):
    saves = save_two(hosts := agents.add(2), copies=2 if teller == "holder" else 1)
    agents.kill(hosts[0])
    saves[LARGE].release().result(PATIENCE_S)
    agents.kill(hosts[1])
    shutil.copytree(folder := agents.folder(hosts[0]), tmp_path / "old")
    for _ in range(2):
        agents.start(*hosts)
        assert is_gone(saves[LARGE])
        check_on(hosts[0], {SMALL: saves[SMALL]})
        until(lambda: len(parts_in(folder)) == 1, PATIENCE_S)
        agents.kill(*hosts)
        shutil.copytree(tmp_path / "old", folder, dirs_exist_ok=True)


def test_a_release_reaches_a_holder_that_came_back_alone(agents):
    with oarlock.Session(1, hosts=(hosts := agents.add(2))) as session:
        saved = save(session, 1, copies=1)
    agents.kill(hosts[0])
    saved.release().result(PATIENCE_S)
    agents.kill(hosts[1])
    agents.start(hosts[0])
    until(lambda: has_confirmed(hosts[0], saved), PATIENCE_S)
    agents.start(hosts[1])
    await_values(hosts, [0, 0])


def test_time_counts_only_while_a_holder_is_up(agents):
    with oarlock.Session(1, hosts=(hosts := agents.add(1))) as session:
        saved = save(session, 1, ttl_s=12)
    agents.kill(*hosts)
    time.sleep(12)
    agents.start(*hosts)
    until(lambda: has_confirmed(*hosts, saved), PATIENCE_S)
    await_values(hosts, [0])
    until(lambda: not parts_in(agents.folder(*hosts)), PATIENCE_S)


def test_a_supervisors_claim_outlasts_its_holders(agents):
    serving, holder = agents.add(2)
    with oarlock.Session(1, hosts=[holder]) as trainer:
        saved = save(trainer, 1)
    with oarlock.Supervisor(lambda session: {"session": session}, 1, hosts=[serving]) as supervisor:
        supervisor.update(lambda state: state.update(weights=state["session"].restore(saved)))
        saved.release().result(PATIENCE_S)
        agents.kill(serving, holder)
        agents.start(serving, holder)

        def serves_them():
            with contextlib.suppress(oarlock.SessionEnded), supervisor.use() as state:
                check(state["weights"], 1)
                return True

        until(serves_them, PATIENCE_S)
    await_values([holder], [0])


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 4
    path.write_bytes(data)


DAMAGE = {
    "flipped parts": lambda folder: [flip(path, -1) for path in parts_in(folder)],
    "truncated parts": lambda folder: [path.write_bytes(path.read_bytes()[:-1]) for path in parts_in(folder)],
    "missing parts": lambda folder: shutil.rmtree(folder / "parts"),
    "truncated log": lambda folder: (folder / "holds.log").write_bytes(
        (folder / "holds.log").read_bytes()[:99]
    ),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_folder_serves_no_wrong_byte_and_is_mended(agents, damage):
    with oarlock.Session(1, hosts=(hosts := agents.add(2))) as session:
        lone = save(session, 2, copies=1)
    saves = save_two(hosts)
    agents.kill(*hosts)
    DAMAGE[damage](agents.folder(hosts[0]))
    agents.start(*hosts)
    until(lambda: all(has_confirmed(hosts[0], saved) for saved in saves.values()), PATIENCE_S)
    assert is_gone(lone)
    agents.kill(*hosts)
    shutil.rmtree(agents.folder(hosts[1]))
    agents.start(*hosts)
    check_on(hosts[0], saves)


def test_a_drained_value_is_on_its_new_hosts_disk(agents):
    saves = save_two(hosts := agents.add(2), copies=1)
    cli("drain", hosts[0], "--wait", check=True)
    agents.kill(*hosts)
    agents.start(hosts[1])
    check_on(hosts[1], saves)


def test_a_holder_that_returns_at_another_address_can_still_be_drained(agents, tmp_path):
    (old,), (other,) = agents.add(1, arguments=["--state-dir", tmp_path / "state"]), agents.add(1)
    with oarlock.Session(1, hosts=[old, other]) as session:
        saved = save(session, 1, copies=1)
    agents.kill(old)
    (new,) = agents.start(
        old.replace("127.0.0.1", "127.0.0.2"), arguments=["--state-dir", tmp_path / "state"]
    )
    cli("drain", new, "--wait", "--timeout", str(PATIENCE_S), check=True)
    agents.kill(new)
    check_on(other, {SMALL: saved})


def test_a_hurried_stop_leaves_last_copies_on_disk(agents, tmp_path):
    with (log := tmp_path / "log").open("w") as file:
        saves = save_two(hosts := agents.add(1, log=file))
    agents.processes[hosts[0]].terminate()
    until(lambda: "waiting with the last copies" in log.read_text(), PATIENCE_S)
    agents.stop(*hosts, signal.SIGINT)
    assert agents.processes[hosts[0]].returncode == 0 and "stopping with 2 saved values in" in log.read_text()
    agents.start(*hosts)
    check_on(*hosts, saves)


def test_a_stopping_agent_keeps_on_disk_a_copy_that_found_no_place(agents):
    saves = save_two(hosts := agents.add(2))
    agents.stop(hosts[0], signal.SIGTERM)
    agents.stop(hosts[1])
    agents.start(*hosts)
    check_on(hosts[0], saves)
