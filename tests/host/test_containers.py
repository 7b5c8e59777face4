"""Sessions start with no home folder, with only IPv6, and between hosts of either address family."""

import pytest

from tests.host.test_environments import permitted
from tests.support import sessions as rig


def network(*commands):
    return permitted(
        "unshare", "-Urn", "sh", "-c", " && ".join(["ip link set lo up", *commands, 'exec "$@"']), "sh"
    )


@pytest.mark.parametrize("home", [None, "/proc/nowhere"], ids=["no home", "unwritable home"])
def test_a_local_session_needs_no_home_and_no_passwd_entry(home):
    nobody = permitted("unshare", "--map-user=48213", "--map-group=48213")
    env = rig.environment(HOME=home, XDG_CONFIG_HOME=None, XDG_CACHE_HOME=None, OARLOCK_TOKEN=None)
    source = """
        import oarlock, pytest
        with pytest.raises(oarlock.Refused, match="set OARLOCK_TOKEN"):
            oarlock.Session(1, hosts=["127.0.0.1:1"])
        with oarlock.Session(2) as session:
            print(session.call(len, session.put(bytes(4 << 20), keep=True)).get())
    """
    assert rig.run(source, under=nobody, env=env) == f"{4 << 20}\n"


def test_a_local_session_needs_no_ipv4():
    only_ipv6 = network("ip address del 127.0.0.1/8 dev lo", "ip -6 address show lo | grep -q ::1")
    source = """
        from tests.support import sessions as rig
        for layout in "auto", "tcp", "hosts":
            with rig.open_session(2, layout) as session:
                rig.works(session)
    """
    assert rig.run(source, under=only_ipv6) == ""


def test_agents_on_every_interface_work_together_by_any_form_of_address():
    source = """
        import subprocess, sys, numpy, oarlock, tests.support.sessions as rig
        agent = [sys.executable, "-m", "oarlock", "agent", "--slots", 1, "--listen"]
        everywhere = [*agent, "[::]:7420"]
        with rig.Program(*everywhere) as near, rig.Program("unshare", "-n", *everywhere) as far:
            near.line(), far.line()
            subprocess.run(f"ip link add near type veth peer name far netns {far.pid}".split(), check=True)
            for number, device, ip in (1, "near", "ip"), (2, "far", f"nsenter -t {far.pid} -n ip"):
                for command in (
                    "link set lo up",
                    f"link set {device} addrgenmode none",
                    f"address add 10.1.0.{number}/24 dev {device}",
                    f"address add fd00::{number}/64 dev {device} nodad",
                    f"address add fe80::{number}/64 dev {device} nodad",
                    f"link set {device} up",
                ):
                    subprocess.run(f"{ip} {command}".split(), check=True)
            with rig.Program(*agent, "[fe80::1%near]:7421") as scoped:
                scoped.line()
                for hosts in (
                    ["10.1.0.2", "[::ffff:127.0.0.1]"],
                    ["10.1.0.1", "FD00:0:0:0:0:0:0:2"],
                    ["[fe80::1%near]:7421", "fe80::2"],
                ):
                    with oarlock.Session(2, hosts=hosts, placement_timeout_s=60) as session:
                        assert session.allreduce(session.put(numpy.ones(500_000))).get(1).min() == 2
    """
    under = network("ip -6 address show lo | grep -q ::1")
    permitted(*under, "sh", "-c", "ip link add type veth && nsenter --version", "sh")
    assert rig.run(source, under=under, env=rig.environment(OARLOCK_PLAINTEXT="1")) == ""
