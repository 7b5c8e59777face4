"""A TLS tunnel that has frozen costs the connections that it has, and no later ones."""

import pytest

from tests.io.test_tls import encrypted, folders, tunnels_of  # noqa: F401
from tests.support import sessions as rig
from tests.support.processes import Process


@pytest.mark.long
@pytest.mark.usefixtures("encrypted")
def test_a_session_starts_though_the_controllers_tunnel_is_frozen():
    source = """
        import sys, oarlock
        oarlock.Session(1, hosts=sys.argv[1:]).close()
        print("started"), input()
        with oarlock.Session(1, hosts=sys.argv[1:], placement_timeout_s=30) as session:
            print(session.call(oarlock.size).get())
    """
    with rig.fleet_of(1) as hosts, rig.python(source, *hosts) as program:
        program.line()
        tunnels = tunnels_of(Process(program.pid))
        assert tunnels
        try:
            for tunnel in tunnels:
                tunnel.pause()
            program.process.stdin.write(b"\n")
            assert program.line() == "1"
        finally:
            for tunnel in tunnels:
                tunnel.kill()
        assert program.output() == ""
