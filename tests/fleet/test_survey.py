"""`oarlock status` shares a large fleet among processes, and shows the same."""

import json
import socket

import oarlock
from tests.support import sessions as rig
from tests.support.fleet import cli


def test_status_is_the_same_from_several_processes():
    source = """
        from oarlock.cli import survey
        from oarlock.cli.main import main
        survey._LEAST_SHARE = 2
        main()
    """
    with oarlock.local_fleet(3, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts), socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        hosts = [
            *fleet.hosts,
            f"127.0.0.1:{dead.getsockname()[1]}",
            fleet.hosts[1].replace("127.0.0.1", "localhost"),
        ]
        command = "status", "--json", "--hosts", ",".join(hosts)
        with rig.python(source, *command) as program:
            shared = json.loads(program.finish()[1])
        assert shared == json.loads(cli(*command).stdout)
    assert [row["state"] for row in shared["hosts"]] == ["up", "up", "up", "unreachable"]
    assert [session["slots"] for session in shared["sessions"]] == [2]
