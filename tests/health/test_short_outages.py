"""An outage that TCP's back-off would stretch to 6.5 s ends no session. Each has a network of its own."""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

import oarlock
from oarlock import _native
from oarlock._io.byte_stream import tcp_pair
from tests.host.test_environments import permitted, private_network
from tests.support import sessions as rig
from tests.support.processes import until

_NEEDS = "ip link add type veth && ip link add type bridge && hash nsenter && nft add table bridge probe"


@pytest.mark.parametrize(
    "options",
    [
        "--faults loss --pairs controller-host0",
        "--faults loss --pairs host0-host1 host1-host2 --old-kernel",
        "--faults no-route --pairs host0-host2 --old-kernel",
    ],
)
def test_no_session_ends_whether_it_is_busy_dialling_or_idle(options):
    permitted("unshare", "-Urnmuipf", "--mount-proc", "sh", "-c", _NEEDS)
    command = sys.executable, "-m", "benchmarks.flap", "--seconds", 3.6, "--sessions", 3, *options.split()
    with rig.Program(*command, cwd=Path(__file__).parents[2]) as program:
        status, out, err = program.finish(240)
    assert status == 0, err
    assert {json.loads(row)["ended"] for row in out.splitlines()} == {0}, err


def lose_packets(seconds):
    rules = f"""table inet cut {{
        set out {{ type inet_proto; flags timeout; elements = {{ tcp timeout {seconds * 1000:.0f}ms }}; }}
        chain in {{ type filter hook input priority 0; meta l4proto @out drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def timeout_ms(fd):
    with socket.fromfd(fd, socket.AF_INET, socket.SOCK_STREAM) as sock:
        return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)


def tend_until(condition):
    until(lambda: _native.tend_links(125) and condition())


def a_pause_in_a_shorter_outage_costs_no_link():
    near, far = tcp_pair()
    lose_packets(2.5)
    near.write([b"x"])
    tend_until(lambda: timeout_ms(near.write_fd))
    time.sleep(4)
    assert until(far.read) == b"x"
    tend_until(lambda: not timeout_ms(near.write_fd))


def the_programs_own_sockets_are_left_alone():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near, gone = tcp_pair()[0], tcp_pair()[0]
        with socket.create_connection(listener.getsockname()) as own:
            fd = os.dup2(own.fileno(), gone.write_fd)
            lose_packets(60)
            own.send(b"x")
            time.sleep(0.5)
            near.write([b"x"])
            tend_until(lambda: timeout_ms(near.write_fd))
            assert not timeout_ms(fd)


def a_lasting_outage_ends_a_session_in_time():
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.call(oarlock.allreduce, 1.0).get()
        lose_packets(60)
        with pytest.raises(oarlock.StoreLost, match="frozen or cut off"):
            session.call(oarlock.allreduce, 1.0).get(timeout_s=rig.PROMISE_S)


@pytest.mark.parametrize(
    "scenario",
    [
        "a_pause_in_a_shorter_outage_costs_no_link",
        "the_programs_own_sockets_are_left_alone",
        "a_lasting_outage_ends_a_session_in_time",
    ],
)
def test_hastening_a_link_does_no_harm(scenario, tmp_path):
    network = private_network(tmp_path, "127.0.0.1 localhost\n")
    permitted(*network, "sh", "-c", "nft add table inet probe", "sh")
    with rig.python(f"from {__name__} import *; {scenario}()", under=network) as program:
        status, _, err = program.finish(120)
    assert status == 0, err
