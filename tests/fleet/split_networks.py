"""Supervisors whose hosts each have a network of their own. Each scenario runs in a private namespace."""

import contextlib
import os
import subprocess
import sys

import oarlock
from tests.support.fleet import hosts_of, state_of, until
from tests.support.sessions import Program

CONTROLLER = "10.1.0.254"


def ip(*steps, under=()):
    subprocess.run([*under, "ip", "-batch", "-"], input="\n".join(steps), text=True, check=True)


@contextlib.contextmanager
def wired_hosts(count):
    """Gives, by each host's address, a function that runs `ip` there."""
    ip("link add br0 up address 02:00:00:00:00:01 type bridge", f"address add {CONTROLLER}/24 dev br0")
    with contextlib.ExitStack() as stack:
        command, hosts = ["unshare", "-n", sys.executable, "-m", "oarlock", "agent", "--slots", 1], {}
        for number, agent in enumerate([stack.enter_context(Program(*command)) for _ in range(count)], 1):
            agent.line()
            ip(f"link add link{number} master br0 up type veth peer name eth0 netns {agent.pid}")
            under = ["nsenter", "-t", str(agent.pid), "-n"]
            there = hosts[f"10.1.0.{number}:7420"] = lambda *steps, under=under: ip(*steps, under=under)
            there("link set lo up", "link set eth0 up", f"address add 10.1.0.{number}/24 dev eth0")
        yield hosts


def comes_true(condition, timeout_s):
    with contextlib.suppress(AssertionError):
        return bool(until(condition, timeout_s))
    return False


def supervise(workers, hosts, set_up=lambda session: session, **options):
    return oarlock.Supervisor(set_up, workers, hosts=list(hosts), **{"on_failure": bool} | options)


def leaves_a_firewalled_store():
    with wired_hosts(3) as hosts, supervise(2, hosts) as supervisor:
        first = state_of(supervisor)
        hosts[hosts_of(first)[0]](
            "rule add pref 1 sport 7420 lookup main", "rule add pref 2 ipproto tcp blackhole"
        )
        until(lambda: first.ending, 30)
        return comes_true(lambda: supervisor.serving, 60)


def finds_room_within_one_rack():
    failures = []
    with wired_hosts(8) as hosts, supervise(4, hosts, on_failure=failures.append) as supervisor:
        own = hosts_of(first := state_of(supervisor))
        order = own + [each for each in hosts if each not in own]
        for at, host in enumerate(order):
            hosts[host](*(f"route add unreachable {each.split(':')[0]}" for each in order[1 - at % 2 :: 2]))
        first.on(1).send(os._exit, 1)
        until(lambda: failures, 30)
        until(lambda: supervisor.serving or len(failures) > 3, 120)
        return bool(supervisor.serving)


def switches_before_the_ending():
    with wired_hosts(4) as hosts, supervise(2, hosts, standby=1) as supervisor:
        first = state_of(supervisor)
        until(lambda: supervisor._roster.standbys, 60)
        hosts[hosts_of(first)[1]](f"route add blackhole {CONTROLLER}")
        has_switched = comes_true(lambda: not supervisor.is_serving(first), 4)
        until(lambda: first.ending, 30)
        return has_switched
