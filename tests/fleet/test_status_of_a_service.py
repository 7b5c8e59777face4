"""`oarlock status NAME` for a supervisor's sessions."""

import json
import threading

import oarlock
from tests.support.fleet import cli, dead_host, hosts_of, state_of, until


def test_each_session_is_shown_with_its_role_version_and_hosts(no_switch_on_silence, monkeypatch):
    monkeypatch.setattr("oarlock._controller.supervision.jobs._HUNG_S", 600)  # Or a third session starts.
    may_finish, made = threading.Event(), []

    def set_up(session):
        made.append(session)
        assert len(made) == 1 or may_finish.wait(120)
        return session

    def status(*more, hosts=()):
        return cli("status", "[svc]", "--hosts", ",".join([*fleet.hosts, *hosts]), *more)

    def shown():
        rows = json.loads(status("--json").stdout)["sessions"]
        return [(row["generation"], row["role"], row["version"], list(row["ranks"])) for row in rows]

    def row(session, role, version=""):
        return session.generation, role, version, hosts_of(session)

    with (
        oarlock.local_fleet(3, slots=1) as fleet,
        oarlock.Supervisor(set_up, 1, hosts=fleet.hosts, name="[svc]", standby=1) as supervisor,
    ):
        first = state_of(supervisor)
        until(lambda: made[1:], 60)
        until(lambda: shown() == [row(first, "serving"), row(made[1], "starting")], 60)
        may_finish.set()
        supervisor.update(bool, version="v\x1b[2J\n\udc80")
        version = "v\x1b[2J\n\\udc80"
        until(lambda: shown() == [row(first, "serving", version), row(made[1], "standby", version)], 60)
        with dead_host() as dead:
            _, serving, standby, doubt = status(hosts=[dead]).stdout.splitlines()
        assert serving.split()[2:] == ["serving", "v\\x1b[2J\\n\\udc80", "1", *hosts_of(first)]
        assert standby.split()[2:] == ["standby", serving.split()[3], "1", *hosts_of(made[1])]
        assert doubt.startswith(f"{dead} may have more")
        refusal = status("--stack", "0")
        assert refusal.returncode
        assert first.generation in refusal.stderr
        with supervisor.use():
            supervisor.replace()
            until(lambda: row(first, "retiring", version) in shown(), 60)
