"""What both examples need around their model: hosts to run on, and an HTTP server that stops on a signal."""

import asyncio
import math
import os
import signal
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from aiohttp import web

import oarlock

MAX_BODY_BYTES = 1 << 20
BODY_TIMEOUT_S = 10
SHUTDOWN_TIMEOUT_S = 2.5
"""aiohttp waits this long twice."""
HOSTS_HELP = "host:port,host:port, a hosts file, or a number of hosts to simulate."
REPLICAS_HELP = "How many copies of the model serve at once, each on its own workers."
RETRY_SOON = {"Retry-After": "1"}


class BadInput(ValueError):
    """The model, the layout or the request cannot be used. The message says why."""


@contextmanager
def open_hosts(workers: int, hosts: str | None, sessions: int = 1) -> Iterator[list[str] | str | None]:
    """This machine, a hosts file, a comma-separated list of agents, or simulated hosts for each session."""
    if hosts is None or "/" in hosts or (os.path.isfile(hosts) and not hosts.isdecimal()):
        yield hosts
    elif not hosts.isdecimal():
        yield [address.strip() for address in hosts.split(",")]
    elif 1 <= (simulated := int(hosts)) <= workers:
        with oarlock.local_fleet(simulated * sessions, math.ceil(workers / simulated)) as fleet:
            yield fleet.hosts
    else:
        raise BadInput(f"{workers} workers can run on 1 to {workers} hosts, not {simulated}")


def listen(address: str, port: int) -> socket.socket:
    """A listening socket, which the caller closes. Raises `BadInput`."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    try:
        return socket.create_server((address, port), family=family)
    except OSError as error:
        raise BadInput(f"cannot serve on {address}, port {port}: {error}") from error


def url_of(listener: socket.socket) -> str:
    address, port, *_ = listener.getsockname()
    return f"http://{f'[{address}]' if ':' in address else address}:{port}"


async def read_body(request: web.Request) -> bytes:
    try:
        # Python 3.11's `wait_for` can swallow a cancellation, the only sign that the client has left.
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await request.read()
    except TimeoutError as error:
        raise web.HTTPRequestTimeout(text=f"the body did not arrive within {BODY_TIMEOUT_S} s\n") from error


def add_monitoring(
    app: web.Application, supervisor: oarlock.Supervisor[Any], more_metrics: Callable[[], str] = str
) -> None:
    """Adds `/metrics`, for Prometheus, and `/healthz`, which fails only while no replica serves."""

    async def health(request: web.Request) -> web.Response:
        if serving := supervisor.serving:
            return web.json_response({"replicas_serving": serving})
        return web.json_response({"replicas_serving": 0}, status=503, headers=RETRY_SOON)

    async def metrics(request: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(text=oarlock.metrics() + more_metrics(), headers=headers)

    app.router.add_get("/healthz", health)
    app.router.add_get("/metrics", metrics)


async def serve(app: web.Application, listener: socket.socket, stop: asyncio.Event) -> None:
    """Serves until `stop` is set, then gives open requests 5 s. A client that leaves cancels its handler."""
    runner = web.AppRunner(
        app, handler_cancellation=True, auto_decompress=False, shutdown_timeout=SHUTDOWN_TIMEOUT_S
    )
    await runner.setup()
    try:
        await web.SockSite(runner, listener, backlog=1024).start()
        await stop.wait()
    finally:
        await runner.cleanup()


def run(app: web.Application, listener: socket.socket) -> None:
    """Serves until SIGINT or SIGTERM."""
    stop = asyncio.Event()
    with asyncio.Runner() as runner:
        for number in (signal.SIGINT, signal.SIGTERM):
            runner.get_loop().add_signal_handler(number, stop.set)
        runner.run(serve(app, listener, stop))
