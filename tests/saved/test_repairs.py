"""Agents keep each saved value's number of copies by themselves, and operators see what they hold."""

import contextlib
import functools
import json
import queue
import signal
import subprocess
import sys
import urllib.request
from types import SimpleNamespace

import pytest
from prometheus_client.parser import text_string_to_metric_families

import oarlock
from oarlock._controller.saved.client import holds_client
from oarlock._host.hold_check import Check
from oarlock._host.hold_server import HoldServer
from oarlock._host.holds import Holds
from oarlock._io.loop import Loop
from oarlock._io.secret import load_secret
from oarlock._protocol.holds import Held, Part, Renew, Share, Terms
from tests.saved.agents import PATIENCE_S, await_values, check_on, held, save_two
from tests.saved.values import LARGE, save, stored_bytes
from tests.support.fleet import paused, until


def cli(*arguments):
    return subprocess.run([sys.executable, "-m", "oarlock", *arguments], capture_output=True, text=True)


def await_repair(survivor, target):
    """The survivor counts a value as short from its loss until the new copy is confirmed."""
    await_values([target, survivor], [2, 2])


def test_a_lost_copy_is_made_again_and_is_found_and_released(agents):
    saves = save_two(hosts := agents.add(3))
    first, second = saves[LARGE].hosts
    (third,) = {*hosts} - {first, second}
    agents.stop(first)
    await_repair(second, third)
    agents.stop(second)
    check_on(*agents.add(1), saves)
    assert all(saved.release().result(PATIENCE_S) for saved in saves.values())
    until(lambda: not stored_bytes(agents.processes[third].pid), PATIENCE_S)


def test_an_agent_that_comes_back_empty_gets_its_copies_again(agents):
    saves = save_two(hosts := agents.add(2))
    agents.stop(hosts[0])
    until(lambda: held(hosts[1]).short_values == 2, PATIENCE_S)
    assert hosts[0] in held(hosts[1]).problem
    agents.start(hosts[0])
    await_repair(hosts[1], hosts[0])
    agents.stop(hosts[1])
    check_on(hosts[0], saves)


def test_stopping_each_agent_in_turn_for_a_new_version_loses_not_even_a_single_copy(agents, tmp_path):
    saves = save_two(hosts := agents.add(2), copies=1)
    upgrade = "from oarlock._io import handshake; handshake.SOFTWARE = 'Oarlock 99'"
    (tmp_path / "sitecustomize.py").write_text(upgrade)
    for host in hosts:
        agents.stop(host, signal.SIGTERM)
        agents.start(host, PYTHONPATH=str(tmp_path))
    assert "Oarlock 99" in cli("status", "--hosts", hosts[0]).stdout
    check_on(*agents.add(1), saves)


def test_a_drain_says_that_there_is_no_room_and_then_moves_all_to_a_new_host(agents):
    hosts = agents.add(2)
    with oarlock.Session(1, hosts=(small := agents.add(1, OARLOCK_SAVE_MIB="1"))):
        saves = save_two(hosts + small)
    refused = cli("drain", hosts[0], "--wait")
    assert refused.returncode
    assert "no room on other hosts" in refused.stderr
    assert "OARLOCK_SAVE_MIB" in refused.stderr
    assert held(hosts[0]).size_bytes > LARGE
    (new,) = agents.add(1)
    assert not cli("drain", hosts[0], "--wait", "--to", new).returncode
    assert not held(hosts[0]).size_bytes
    for host in hosts:
        agents.stop(host)
    check_on(new, saves)
    assert all(saved.release().result(PATIENCE_S) for saved in saves.values())
    await_values([new, *small], [0, 0])


def test_a_host_that_a_drain_named_gets_its_copies_again_after_a_restart(agents):
    saves, (new,) = save_two(hosts := agents.add(2)), agents.add(1)
    cli("drain", hosts[0], "--wait", "--to", new).check_returncode()
    for host in hosts[0], new:
        agents.stop(host, signal.SIGTERM)
    await_values([hosts[1], *agents.start(new)], [2, 2])
    agents.stop(hosts[1])
    check_on(new, saves)


def test_hosts_that_drain_together_do_not_count_on_each_other(agents):
    saves = save_two(hosts := agents.add(4))
    for host in (old := saves[LARGE].hosts):
        held(host, "drain")
    await_values(hosts, [0 if host in old else 2 for host in hosts])


def test_a_save_uses_a_draining_host_only_if_it_must(agents):
    with oarlock.Session(1, hosts=(hosts := agents.add(3))) as session:
        drained = next(host for host in save(session, 1).hosts if host != session.members[0].host)
        held(drained, "drain")
        assert drained not in save(session, 2).hosts
        assert save(session, 3, copies=3).hosts == sorted(hosts)


def test_a_host_that_missed_a_release_learns_of_it_and_revives_nothing(agents):
    saves = save_two(hosts := agents.add(2))
    with paused(agents.processes[hosts[0]].pid):
        until(lambda: held(hosts[1]).short_values == 2, PATIENCE_S)
        saves[LARGE].release().result(PATIENCE_S)
    await_values(hosts, [1, 1])


def test_status_and_metrics_show_saved_bytes_and_their_owners(agents):
    (host,), name = agents.add(1), 'a "[red]" \\ chat'
    with oarlock.Session(1, hosts=[host], name=name) as session:
        size_bytes = save(session, 1, LARGE).size_bytes
    (row,) = json.loads(cli("status", "--hosts", host, "--json").stdout)["hosts"]
    assert row["saved"]["owners_bytes"] == {name: size_bytes}
    lines = cli("status", "--hosts", host).stdout.splitlines()
    assert all(
        any(line.startswith(first) and f"{size_bytes / 1e6:.1f} MB" in line for line in lines)
        for first in (host, name)
    )
    with urllib.request.urlopen(f"http://{agents.pages[host]}/metrics") as page:
        samples = {s.name: s for f in text_string_to_metric_families(page.read().decode()) for s in f.samples}
    assert samples["oarlock_saved_owner_bytes"][1:3] == ({"owner": name}, size_bytes)
    assert size_bytes <= samples["oarlock_saved_bytes"].value < samples["oarlock_saved_capacity_bytes"].value


def test_any_number_of_owners_is_shown_as_33():
    with contextlib.closing(Loop()) as loop:
        server = HoldServer(loop, b"", 1 << 30, set)
    for number in range(1, 101):
        server.holds.add(Terms(str(number), f"owner {number}", 60, 2, []), [Part(number, bytes([number]))])
    owners = server.status().owners_bytes
    assert (len(owners), sum(owners.values()), owners["owner 100"]) == (33, 5050, 100)


def test_a_new_copy_has_only_the_time_that_was_left_and_a_later_renewal_reaches_it():
    holds = Holds(1 << 30, 8)

    def hear(left_s, now_s):
        holds.share(Share("save", "b:1", "a:1", 2, {}, {"": left_s}, ()), now_s)

    holds.add(Terms("save", "owner", 600, 2, []), [Part(1, b"x")])
    hear(10, now_s=0)
    hear(20, now_s=5)
    hear(1, now_s=6)
    holds.expire(24)
    assert holds.by_id
    holds.expire(25)
    assert not holds.by_id
    assert not holds.owners_bytes


def confirmed(holds, save, part, *spares):
    hold = holds.add(Terms(save, "owner", 600, 2, [*spares]), [part])
    hold.parts[part.name].entry = "its bytes"
    holds.confirm(save, {part.name: ["a:1", "b:1"]}, "a:1", 0)
    return hold


def test_a_holder_that_is_out_of_reach_stays_known_to_the_old_copy_and_the_new():
    hold = confirmed(holds := Holds(1 << 30, 8), "save", part := Part(1, b"x"), "c:1")
    rounds = Check(holds, hold, {"b:1": (float("-inf"), "silent")}, {}).rounds
    has_it = [(SimpleNamespace(address="c:1", identity="c"), Held([part.name]))]
    next(rounds)
    ((host, share),) = rounds.send(has_it)
    with pytest.raises(StopIteration):
        rounds.send(has_it)
    assert (host, share.places, hold.peers) == ("c:1", {part.name: ["b:1"]}, {"b:1", "c:1"})


def test_a_released_claim_is_not_revived_by_a_holder_that_missed_the_release():
    hold = confirmed(holds := Holds(1 << 30, 8), "save", Part(1, b"x"))
    holds.renew("save", "update", 1)
    holds.release("save", "", 2)
    assert holds.share(Share("save", "a:1", "b:1", 2, {}, {"": 900}, ()), 3).released == ("",)
    assert hold.claims == {"update": 601, "update/0": float("inf")}


def test_equal_parts_take_room_once_until_the_last_save_of_them_goes():
    holds, part = Holds(1 << 20, 8), Part(1 << 20, b"x")
    for name in "ab":
        assert not holds.refusal(name, [part])
        confirmed(holds, name, part)
    for name in "aab":
        assert "no room" in holds.refusal("c", [Part(1, b"y")])
        holds.release(name, "", 0)
    assert not (holds.saved_bytes or holds.by_name or holds.by_peer)


def test_status_shows_a_value_that_has_lost_every_copy_of_a_part(agents):
    with oarlock.Session(2, hosts=(hosts := agents.add(2))) as session:
        saved = save(session, 1, copies=1)
    agents.stop(hosts[0])
    until(lambda: held(hosts[1]).broken_values == 1, 8)
    assert "1 saved values lack a copy" in cli("status", "--hosts", hosts[1]).stdout
    with urllib.request.urlopen(f"http://{agents.pages[hosts[1]]}/metrics") as page:
        assert b"oarlock_saved_values_short 1" in page.read()
    saved.release().result(PATIENCE_S)
    assert not held(hosts[1]).broken_values


def test_a_part_is_missed_after_both_have_moved_but_not_for_moving(agents):
    hosts = agents.add(4, OARLOCK_SAVE_MIB="1")  # Each has room for one part.
    old, new = hosts[:2], hosts[2:]
    with oarlock.Session(2, hosts=old) as session:
        save(session, 1, 600_000, copies=1)
    for source, target in zip(old, new, strict=True):
        cli("drain", source, "--to", target, "--wait").check_returncode()
    with paused(agents.processes[new[0]].pid):
        until(lambda: held(new[1]).broken_values, PATIENCE_S)
    until(lambda: not any(held(host).broken_values for host in new), PATIENCE_S)
    for host in old:  # Nothing else now leads to that part.
        agents.stop(host)
    with paused(agents.processes[new[0]].pid):
        until(lambda: held(new[1]).broken_values, PATIENCE_S)
    until(lambda: not held(new[1]).broken_values, PATIENCE_S)


def test_holders_of_a_part_that_is_equal_on_all_ranks_keep_in_touch_with_only_a_few(agents):
    with oarlock.Session(8, hosts=(hosts := agents.add(8))) as session:
        saved = session.save(session.put("the same")).result(PATIENCE_S)
    answers = queue.Queue()
    for host in hosts:
        request = host, load_secret(), Renew(saved._terms.id), answers.put
        holds_client().soon(functools.partial(holds_client().hosts.ask, *request))
    peers = [answers.get(timeout=PATIENCE_S).hosts for _ in hosts]
    assert [*map(len, peers)] == [3] * 8
    for host in hosts[1:]:
        agents.processes[host].terminate()
    assert [agents.processes[host].wait(PATIENCE_S) for host in hosts[1:]] == [0] * 7
    with oarlock.Session(1, hosts=hosts[:1]):
        assert saved.release().result(PATIENCE_S)
    await_values(hosts[:1], [0])
