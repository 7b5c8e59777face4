"""Agents that a test can stop and start again, and what they hold."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io import handshake
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS
from tests.saved.values import LARGE, SMALL, check, save
from tests.support.fleet import kept_address, until
from tests.support.processes import descendants

PATIENCE_S = 60


class Agents(contextlib.ExitStack):
    """As an operator starts them, so that one can come back at its address."""

    def __init__(self):
        super().__init__()
        self.processes, self.pages = {}, {}

    def start(self, *addresses, python=sys.executable, log=None, arguments=(), **environment):
        command = [
            python,
            "-m",
            "oarlock",
            "agent",
            "--slots",
            "1",
            *arguments,
            "--http",
            "127.0.0.1:0",
            "--listen",
        ]
        options = dict(stdout=subprocess.PIPE, stderr=log, text=True, env=os.environ | environment)
        started, hosts = (
            [self.enter_context(subprocess.Popen([*command, at], **options)) for at in addresses],
            [],
        )
        for process in started:
            self.callback(process.kill)
        for process in started:
            hosts.append(host := process.stdout.readline().split()[-1])
            self.processes[host], self.pages[host] = process, process.stdout.readline().split()[-1]
        return hosts

    def add(self, count, **environment):
        return self.start(*(self.enter_context(kept_address()) for _ in range(count)), **environment)

    def _folders(self, host):
        return [*Path(os.environ["XDG_STATE_HOME"], "oarlock").glob(f"*-{host.replace(':', '-')}-*")]

    def folder(self, host):
        """The default one."""
        (found,) = self._folders(host)
        return found

    def kill(self, *hosts):
        """At one moment, with all that they have started. Their disks stay."""
        pids = [self.processes[host].pid for host in hosts]
        pids += [each.pid for pid in pids for each in descendants(pid)]
        for number, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        for host in hosts:
            self.processes[host].wait(PATIENCE_S)

    def stop(self, host, number=signal.SIGKILL):
        """SIGKILL loses its disk too."""
        self.processes[host].send_signal(number)
        self.processes[host].wait(PATIENCE_S)
        for folder in self._folders(host) if number == signal.SIGKILL else ():
            folder.rename(folder.with_name(f"lost{self.processes[host].pid}"))


def faulty_disk(folder):
    """For `Agents.add`. Its module says what the test can do in that folder."""
    path = os.pathsep.join(
        filter(None, [str(Path(__file__).with_name("faulty_disk")), os.environ.get("PYTHONPATH")])
    )
    return dict(arguments=["--state-dir", folder / "state"], DISK=str(folder), PYTHONPATH=path)


def held(host, route="status"):
    return Connector(host, load_secret()).query(handshake.Hello(route), HOST_STATUS, PATIENCE_S).saved


def has_confirmed(host, saved):
    """`held` also counts a copy that is still being made."""
    hello = handshake.Hello("status", body=saved._terms.id.encode())
    return bool(Connector(host, load_secret()).query(hello, HOST_STATUS, PATIENCE_S).saved.listed)


def await_values(hosts, counts):
    def is_settled():
        return [(each.values, each.short_values) for each in map(held, hosts)] == [(n, 0) for n in counts]

    until(is_settled, PATIENCE_S)


def save_two(hosts, **options):
    with oarlock.Session(1, hosts=hosts) as session:
        return {size_bytes: save(session, 1, size_bytes, **options) for size_bytes in (SMALL, LARGE)}


def check_on(host, saves):
    with oarlock.Session(1, hosts=[host]) as session:
        for size_bytes, saved in saves.items():
            check(session.restore(saved), 1, size_bytes)
