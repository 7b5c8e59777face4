"""`oarlock release` frees values that no program will, and `oarlock status` shows which those are."""

import json
import pickle
import signal

import pytest

import oarlock
from oarlock._protocol.agent import MOST_LISTED, SavedValue
from oarlock.cli import release
from oarlock.cli.status import merged
from tests.saved.agents import PATIENCE_S, await_values, held
from tests.saved.values import check, save
from tests.support.fleet import cli, dead_host, until
from tests.support.sessions import python


def command(name, hosts, *arguments):
    done = cli(name, *arguments, "--hosts", ",".join(hosts))
    return done.returncode, done.stdout + done.stderr


def test_values_are_freed_by_owner_or_id_and_no_others(agents):
    with (
        oarlock.Session(1, hosts=(hosts := agents.add(2)), name="one") as one,
        oarlock.Session(1, hosts=hosts, name="one more") as other,
    ):
        first, second, third = save(one, 1), save(one, 2), save(one, 3)
        kept = save(other, 1)
        status, listed = command("release", hosts, "one", "--dry-run")
        ids = [line.split()[0] for line in listed.splitlines()[1:]]
        assert (status, sorted(ids)) == (0, sorted(each._terms.id for each in (first, second, third)))
        for name in "on", "", ids[0][:7]:
            status, told = command("release", hosts, name)
            assert status == 1 and f"owner or id {name!r}" in told
        assert [held(host).values for host in hosts] == [4, 4]
        short_id = repr(first).split()[1].rstrip(":")
        assert command("release", hosts[:1], short_id) == (0, "freed 1 saved values\n")
        assert [held(host).values for host in hosts] == [3, 3]
        check(one.restore(second), 2)
        with dead_host() as dead:
            status, told = command("release", [*hosts, dead], "one")
        assert status == 1 and "freed 2 saved values" in told and f"{dead} may keep some" in told
        with pytest.raises(oarlock.Unavailable):
            one.restore(third)
        check(other.restore(kept), 1)


def test_more_values_are_freed_than_one_answer_lists(agents):
    with oarlock.Session(1, hosts=(hosts := agents.add(1)), name="many") as session:
        ref = session.put(1)
        saves = [each.result(PATIENCE_S) for each in [session.save(ref) for _ in range(MOST_LISTED + 1)]]
    assert command("release", hosts, "many") == (0, f"freed {len(saves)} saved values\n")
    assert not held(*hosts).values


def test_only_what_a_silent_supervisor_keeps_is_shown_and_freed(agents):
    program = """
        import pickle, sys, time, oarlock
        host, *handles = sys.argv[1:]
        saves = [pickle.loads(bytes.fromhex(each)) for each in handles]
        with oarlock.Supervisor(lambda session: session, 1, hosts=[host]) as supervisor:
            supervisor.update(lambda session: [*map(session.restore, saves)])
            print("updated", flush=True)
            time.sleep(600)
    """
    hosts = agents.add(2)
    with oarlock.Session(1, hosts=hosts, name="trainer") as trainer:
        stranded, shared = save(trainer, 1), save(trainer, 2)
    with (
        python(program, hosts[0], *(pickle.dumps(each).hex() for each in (stranded, shared))) as lost,
        oarlock.Supervisor(lambda session: session, 1, hosts=hosts[1:]) as live,
    ):
        lost.line()
        live.update(lambda session: session.restore(shared))
        status, told = command("release", hosts, "trainer")
        assert status == 1 and "freed 0" in told and told.count("stays until the supervisor") == 2
        assert "silent" not in command("status", hosts)[1]
        lost.process.send_signal(signal.SIGSTOP)
        until(lambda: command("status", hosts)[1].count("(silent)") == 2, PATIENCE_S)
        assert "freed 0" in command("release", hosts, "")[1]
        (line,) = (each for each in command("status", hosts)[1].splitlines() if stranded._terms.id in each)
        assert "trainer" in line and f":{lost.process.pid}#" in line
        assert len(json.loads(command("status", hosts, "--json")[1])["hosts"][0]["saved"]["listed"]) == 2
        assert command("release", hosts, line.split()[0]) == (0, "freed 1 saved values\n")
        assert "freed 0" in command("release", hosts, "trainer")[1]
        await_values(hosts, [1, 1])
        lost.process.kill()
        live.update(lambda session: check(session.restore(shared), 2))
    await_values(hosts, [0, 0])


def test_a_supervisor_that_any_holder_has_heard_is_not_silent():
    views = [SavedValue("id", "owner", 1, [], ["a", "b"])], [SavedValue("id", "owner", 2, ["a"], ["b"])]
    for each in views, views[::-1]:
        assert merged(each) == {"id": SavedValue("id", "owner", 3, ["a"], ["b"])}


def test_the_start_of_two_ids_frees_neither(monkeypatch):
    twins = [SavedValue("01234567" + digit, "owner") for digit in "89"]
    monkeypatch.setattr(release, "_find", lambda *_: {"a:1": twins})
    monkeypatch.setattr(release, "_send", lambda *_: pytest.fail("it was released"))
    with pytest.raises(ValueError, match="give a whole id"):
        release.release(["01234567"], "a")
