"""`oarlock bench`: options and output. A wrong answer or a failure exits with status 1."""

from __future__ import annotations

import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from typing import Annotated

import msgspec
import typer

import oarlock

from .layout import Layout
from .meters import Figures
from .serve import serve as run_serve
from .serving import Load
from .workload import WrongAnswer

app = typer.Typer(
    help="Measure Oarlock here or on your own hosts, checking every answer.", no_args_is_help=True
)


class Transport(StrEnum):
    AUTO = "auto"
    PIPE = "pipe"
    TCP = "tcp"


Workers = Annotated[int, typer.Option(min=1, help="Worker processes.")]
Hosts = Annotated[
    str, typer.Option(help="Agents as host:port,host:port, or a number of hosts to simulate on this machine.")
]
Via = Annotated[Transport, typer.Option(help="How processes on one host reach each other.")]
Duration = Annotated[float, typer.Option(min=0.01, max=86_400, help="Seconds to measure for.")]
Seed = Annotated[int | None, typer.Option(min=0, help="Fixes the data. By default, new each run.")]
Json = Annotated[bool, typer.Option("--json", help="Print one JSON object. An infinite wait is null.")]


def _layout(workers: int, hosts: str, transport: Transport) -> Layout:
    if not hosts.isdecimal():
        return Layout(workers, [host.strip() for host in hosts.split(",")], transport.value)
    if not 1 <= int(hosts) <= workers:
        raise typer.BadParameter(f"{workers} workers can fill 1 to {workers} hosts", param_hint="--hosts")
    return Layout(workers, int(hosts), transport.value)


def _seed(given: int | None) -> int:
    return secrets.randbits(32) if given is None else given


def _text(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"
    return str(value)


@contextmanager
def _report(as_json: bool, **settings: object) -> Iterator[Figures]:
    """Prints what the block adds to the figures, even if it then fails."""
    figures: Figures = dict(settings)
    try:
        yield figures
    except (oarlock.OarlockError, WrongAnswer, ValueError, OSError) as error:
        figures["error"] = f"{type(error).__name__}: {error}"
    error_text = figures.pop("error", None)
    if as_json:
        typer.echo(msgspec.json.encode(figures | {"error": error_text}))
    else:
        width = max(map(len, figures))
        for name, value in figures.items():
            typer.echo(f"{name:{width}}  {_text(value)}")
    if error_text:
        typer.echo(error_text, err=True)
    if error_text or figures.get("failed_steps"):
        raise typer.Exit(1)


@app.command()
def serve(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.AUTO,
    duration: Duration = 10,
    seed: Seed = None,
    as_json: Json = False,
    rate: Annotated[int, typer.Option(min=0, max=10**7, help="Small commands a second.")] = Load.rate,
    step_ms: Annotated[float, typer.Option(min=0.1, help="Time between steps.")] = Load.step_ms,
    push_mib: Annotated[int, typer.Option(min=0, help="Keep pushing shards of this size meanwhile.")] = 0,
) -> None:
    """Serve steps of 64 chained sums beside a stream of small commands, and report how long steps waited."""
    layout, load = _layout(workers, hosts, transport), Load(duration, _seed(seed), rate, step_ms)
    with (
        _report(as_json, benchmark="serve", push_mib=push_mib, **vars(load)) as figures,
        layout.session() as session,
    ):
        figures |= layout.labels(session)
        figures |= run_serve(session, load, given_agents=isinstance(layout.hosts, list), push_mib=push_mib)


@app.callback()
def _group() -> None:
    """Keeps `serve` a subcommand."""
