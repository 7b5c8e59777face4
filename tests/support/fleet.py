"""Agents and controllers as real processes, and ways to look at them and break them."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time

import numpy as np

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS
from oarlock.bench.meters import process_tree

COMMAND = [sys.executable, "-m", "oarlock"]


def status_of(host):
    return Connector(host, load_secret()).query(Hello("status"), HOST_STATUS, 30)


def leased(hosts):
    return [status_of(host).leased for host in hosts]


def hosts_of(session):
    return [member.host for member in session.members]


def until(condition, timeout_s=10):
    overdue = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < overdue, f"not true within {timeout_s} s"
        time.sleep(0.02)
    return result


def check_serves(session):
    total = session.call(lambda: oarlock.allreduce(np.array([oarlock.rank() + 1])))
    count = len(session.members)
    assert [int(each[0]) for each in total.gather()] == [count * (count + 1) // 2] * count


def state_of(supervisor):
    """What a request would get now. Nothing holds its session afterwards."""
    with supervisor.use() as state:
        return state


def replaced(supervisor):
    supervisor.replace()
    return state_of(supervisor)


def cli(*arguments, **options):
    return subprocess.run([*COMMAND, *arguments], capture_output=True, text=True, timeout=120, **options)


def signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def paused(*pids):
    signal_all(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(pids, signal.SIGCONT)


def host_paused(*agent_pids):
    return paused(*[pid for agent in agent_pids for pid in process_tree(agent)])


@contextlib.contextmanager
def silent_hosts(count):
    """Addresses that take connections and say nothing."""
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        yield [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]


@contextlib.contextmanager
def dead_host():
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{unlistening.getsockname()[1]}"


@contextlib.contextmanager
def kept_address():
    """For a server that is restarted. In between, the kernel gives its port to no other test."""
    with socket.socket() as unlistening:
        unlistening.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        unlistening.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{unlistening.getsockname()[1]}"


@contextlib.contextmanager
def running(arguments, **options):
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def agent(*options, listen="127.0.0.1:0", **popen):
    """`oarlock agent`, as a process that has `host`, and `http` if that was asked for."""
    with running([*COMMAND, "agent", "--listen", listen, *options], **popen) as process:
        process.host = process.stdout.readline().split()[-1]
        if "--http" in options:
            process.http = process.stdout.readline().split()[-1]
        if "env" not in popen:
            status_of(process.host)
        yield process
