"""The benchmarks' rack gives Oarlock what separate machines would."""

import json
import os
import subprocess
import sys

import pytest

from benchmarks.rack import Rack
from tests.host.test_environments import permitted

PROGRAM = """
import json, os, socket, oarlock

def place():
    return socket.gethostname(), sorted(os.sched_getaffinity(0))

hosts = os.environ["OARLOCK_HOSTS"].split(",")
with oarlock.Session(2, hosts=hosts) as session:
    places = sorted(session.call(place).gather())
print(json.dumps([hosts, places, bool(os.environ["OARLOCK_TLS"])]))
"""


@pytest.mark.parametrize("agents", ["tls", "plain"])
def test_each_host_of_a_rack_has_its_own_address_name_and_cores(agents):
    rack = Rack(hosts=2, cores=1, slots=1, agents=agents)
    if not rack.fits():
        pytest.skip("needs two cores")
    needs = "ip link add type veth && ip link add type bridge && hash nsenter && hostname probe"
    permitted("unshare", "-Urnmuipf", "--mount-proc", "sh", "-c", needs)
    output = subprocess.check_output([*rack.prefix(), sys.executable, "-c", PROGRAM])
    hosts, places, has_tls = json.loads(output)
    first, second, *_ = sorted(os.sched_getaffinity(0))
    assert hosts == ["198.18.0.2:7420", "198.18.0.3:7420"]
    assert places == [["host0", [first]], ["host1", [second]]]
    assert has_tls == (agents == "tls")
