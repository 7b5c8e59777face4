"""Nothing leaves loopback in the clear unless the operator says so. Each test has a network of its own."""

import pytest

from tests.host.test_containers import network
from tests.io.test_tls import folders  # noqa: F401 (a fixture)
from tests.support import sessions as rig

OWN = "10.1.0.1"
BOTH_WAYS_OUT = "OARLOCK_TLS.*OARLOCK_PLAINTEXT=1"


def run(source, **variables):
    under = network(f"ip address add {OWN}/32 dev lo")
    return rig.run(source, OWN, BOTH_WAYS_OUT, under=under, env=rig.environment(**variables))


@pytest.mark.parametrize("setting", [None, "0"])
def test_no_agent_or_store_listens_beyond_loopback(setting):
    source = """
        import re, sys, tests.support.sessions as rig
        for command in (
            ["agent"],
            ["agent", "--listen", "127.0.0.1:0", "--http", "0.0.0.0:0"],
            ["store", "--listen", f"{sys.argv[1]}:0"],
        ):
            with rig.command_line(*command) as program:
                status, out, err = program.finish(30)
            print(status, out, bool(re.search(sys.argv[2], err)))
    """
    assert run(source, OARLOCK_PLAINTEXT=setting).split() == ["1", "True"] * 3


def test_no_controller_or_client_connects_beyond_loopback():
    source = """
        import select, socket, sys, oarlock, pytest
        with socket.create_server((sys.argv[1], 7420)) as listener:
            address = f"{sys.argv[1]}:7420"
            for connect in lambda: oarlock.Session(1, hosts=[address]), lambda: oarlock.Store(address):
                with pytest.raises(oarlock.Refused, match=sys.argv[2]):
                    connect()
            print(select.select([listener], [], [], 0)[0])
    """
    assert run(source) == "[]\n"


@pytest.mark.parametrize("way", ["OARLOCK_TLS", "OARLOCK_PLAINTEXT"])
def test_either_way_out_gives_a_working_fleet(way, folders):  # noqa: F811
    source = """
        import sys, oarlock, tests.support.sessions as rig
        hosts = [f"{sys.argv[1]}:{port}" for port in (7420, 7422)]
        with (
            rig.command_line("agent", "--slots", 1) as first,
            rig.command_line("agent", "--slots", 1, "--listen", hosts[1]) as second,
        ):
            first.line(), second.line()
            with oarlock.Session(2, hosts=hosts, placement_timeout_s=60) as session:
                rig.works(session)
                print(session.store.add("n", 1))
    """
    assert run(source, **{way: folders["good"] if way == "OARLOCK_TLS" else "1"}) == "1\n"
