"""The `oarlock` command: agents, local fleets, their status, a store, and benchmarks."""

from __future__ import annotations

import contextlib
import os
import platform
import signal
import socket
import sys
from pathlib import Path
from typing import Annotated

import typer

from oarlock._controller.placement.connectors import agent_command
from oarlock._controller.placement.local_fleet import local_fleet
from oarlock._io import tls
from oarlock._io.handshake import announce, listen, split_address
from oarlock._io.secret import load_secret
from oarlock._os.reserves import raise_descriptor_limit
from oarlock._protocol.agent import DEFAULT_PORT
from oarlock._protocol.domains import checked_domain
from oarlock._store.server import serve
from oarlock._version import VERSION
from oarlock.bench.cold_start import cold_start
from oarlock.bench.fleet import fleet
from oarlock.bench.saves import save
from oarlock.bench.subcommands import app as bench
from oarlock.bench.swap_tail import swap_tail
from oarlock.bench.transfer_subcommands import beside, load, swap
from oarlock.cli.drain import drain
from oarlock.cli.logs import logs
from oarlock.cli.release import release
from oarlock.cli.run import SETTINGS, run
from oarlock.cli.status import status
from oarlock.errors import OarlockError

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False, help=__doc__)
for benchmark in (load, cold_start, save, swap, swap_tail, beside, fleet):
    bench.command()(benchmark)
app.add_typer(bench, name="bench")
app.command(context_settings=SETTINGS)(run)
app.command()(status)
app.command()(logs)
app.command()(drain)
app.command()(release)


def _listen(address: str) -> socket.socket:
    load_secret()
    tls.check_files()
    try:
        return listen(*split_address(address))
    except OSError as error:
        raise OSError(f"cannot listen on {address}: {error.strerror}") from None


@app.command()
def agent(
    address: Annotated[
        str, typer.Option("--listen", help="Where controllers and other hosts connect, as host:port.")
    ] = f"0.0.0.0:{DEFAULT_PORT}",
    slots: Annotated[int | None, typer.Option(min=1, help="Workers to allow. Default: one a core.")] = None,
    keep_mib: Annotated[
        int | None, typer.Option(min=0, help="MiB for kept shards. Default: a quarter of memory.")
    ] = None,
    save_mib: Annotated[
        int | None, typer.Option(min=0, help="MiB for saved values. Default: a quarter of memory.")
    ] = None,
    http: Annotated[
        str | None, typer.Option(help="Serve /metrics, /healthz and /readyz here, as host:port.")
    ] = None,
    state_dir: Annotated[
        Path | None, typer.Option(help="For what outlasts the agent. Default: one in ~/.local/state/oarlock.")
    ] = None,
    domain: Annotated[str, typer.Option(help="Names the hosts that fail together, such as a rack.")] = "",
) -> None:
    """Offers this host to controllers that have the secret."""
    domain = domain and checked_domain(domain)
    listener = _listen(address)
    listener.set_inheritable(True)
    http_fd = _listen(http).detach() if http else -1
    if http:
        os.set_inheritable(http_fd, True)
    command, environment = agent_command(
        listener,
        slots or 0,
        slots or 0,
        http_fd=http_fd,
        domain=domain,
        state_dir=str(state_dir.absolute() if state_dir else ""),
    )
    quotas_mib = {"OARLOCK_KEEP_MIB": keep_mib, "OARLOCK_SAVE_MIB": save_mib}
    environment |= {name: str(mib) for name, mib in quotas_mib.items() if mib is not None}
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])  # Until the new program has its handler.
    os.execve(command[0], command, environment)


@app.command()
def up(
    hosts: Annotated[int, typer.Option(min=1, help="Agents to start.")] = 2,
    slots: Annotated[int, typer.Option(min=1, help="Workers to allow on each.")] = 8,
) -> None:
    """Runs a fleet on this machine until interrupted, and prints its hosts."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), local_fleet(hosts, slots) as fleet:
        print(",".join(fleet.hosts), flush=True)
        if sys.stderr.isatty():
            print(f"{hosts} agents are ready. Ctrl-C stops them.", file=sys.stderr)
        while True:
            signal.pause()


@app.command()
def store(
    address: Annotated[str, typer.Option("--listen", help="Where clients connect.")] = "127.0.0.1:7421",
) -> None:
    """Runs a store by itself, for programs that need only to rendezvous."""
    raise_descriptor_limit()
    with contextlib.suppress(KeyboardInterrupt):
        listener = _listen(address)
        announce("store", listener)
        serve(listener, load_secret())


@app.command()
def version() -> None:
    """Prints the versions of Oarlock and Python. All hosts need the same, but for Python's patch version."""
    print(f"Oarlock {VERSION}, Python {platform.python_version()}")


def _exit_with_version(is_asked: bool) -> None:
    if is_asked:
        version()
        raise typer.Exit


@app.callback()
def _options(
    _: Annotated[
        bool, typer.Option("--version", callback=_exit_with_version, help="Print the versions, and exit.")
    ] = False,
) -> None:
    pass


def main() -> None:
    try:
        app(prog_name="oarlock")
    except (OarlockError, OSError, ValueError) as error:
        sys.exit(f"oarlock: {error}")
