"""Agents that a test can stop and start again, and what they hold."""

import contextlib
import os
import signal
import subprocess
import sys

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io import handshake
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS
from tests.saved.values import LARGE, SMALL, check, save
from tests.support.fleet import kept_address, until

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

    def stop(self, host, number=signal.SIGKILL):
        self.processes[host].send_signal(number)
        self.processes[host].wait(PATIENCE_S)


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
