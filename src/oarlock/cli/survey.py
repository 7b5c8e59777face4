"""Asks every agent of a fleet for its status.

A connection costs milliseconds under the GIL, so a large fleet is shared among processes.
"""

from __future__ import annotations

import contextlib
import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from oarlock._controller.placement.connectors import Connector
from oarlock._io import tls
from oarlock._io.handshake import Hello
from oarlock._os.cpu_limits import usable_cores
from oarlock._os.limits import naming_limits
from oarlock._os.thread_pool import Pool
from oarlock._protocol.agent import HOST_STATUS, HostStatus
from oarlock.errors import OarlockError, ResourceExhausted

Reply = tuple[str, HostStatus | str]
"""The agent's identity and its status, or the host and why it gave none."""
_MAX_AT_ONCE = 256
"""In one process."""
_LEAST_SHARE = 128


def survey(hosts: Sequence[str], secret: bytes, timeout_s: float, saved: Sequence[str] = ()) -> list[Reply]:
    """In the order of `hosts`. It may fork, so it is for a program that has no other threads.

    `saved` has the owners or ids of values to list.
    """
    ask_all = partial(_ask_all, Hello("status", body="\0".join(saved).encode()), secret, timeout_s)
    if (count := min(usable_cores(), len(hosts) // _LEAST_SHARE)) < 2:
        return ask_all(hosts)
    tls.load_library()
    shares = [[*map(str, hosts[first::count])] for first in range(count)]
    with naming_limits(), ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as pool:
        replies = list(pool.map(partial(_ask_on_core, ask_all), shares, os.sched_getaffinity(0)))
    return [replies[at % count][at // count] for at in range(len(hosts))]


def _ask_on_core(ask_all: Callable[..., list[Reply]], hosts: Sequence[str], core: int) -> list[Reply]:
    with contextlib.suppress(OSError):
        os.sched_setaffinity(0, [core])  # Passing the GIL between cores would double the cost.
    return ask_all(hosts)


def _ask_all(hello: Hello, secret: bytes, timeout_s: float, hosts: Sequence[str]) -> list[Reply]:
    def ask(host: str) -> Reply:
        connector = Connector(host, secret)
        try:
            status = connector.query(hello, HOST_STATUS, timeout_s)
        except OarlockError as error:
            if type(error) is ResourceExhausted:  # This process's own limit, not the host's.
                raise
            status = str(error)
        return connector.agent or connector.host, status

    with Pool(_MAX_AT_ONCE, "oarlock-status") as pool:
        return list(pool.map(ask, hosts))
