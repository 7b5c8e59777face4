"""`oarlock bench load`, `swap` and `beside`."""

from __future__ import annotations

from typing import Annotated

import typer

from .loading import Loading
from .open_loop import Load
from .options import (
    Duration,
    Each,
    Hosts,
    Json,
    Rate,
    Seed,
    StepMs,
    Transport,
    Workers,
    choose_seed,
    measuring,
    parse_layout,
    parse_size,
    report,
)
from .serve import TRAFFIC
from .serve import beside as run_beside
from .swap import swap as run_swap


def load(
    workers: Workers = 8,
    hosts: Hosts = "4",
    size: Annotated[str, typer.Option(help="Of the value and of the checkpoints.")] = "1GiB",
    as_json: Json = False,
) -> None:
    """Times a value and a checkpoint on their way to many hosts, from each kind of source."""
    size_bytes = parse_size(size, "--size")
    with measuring(parse_layout(workers, hosts, Transport.auto), as_json, size=size) as (system, figures):
        figures |= Loading(system.session, size_bytes).run()


def swap(
    workers: Workers = 8,
    hosts: Hosts = "1",
    size: Annotated[str, typer.Option(help="Of each worker's shard. It holds two.")] = "768MiB",
    duration: Duration = 60,
    neighbour: Annotated[bool, typer.Option(help="Also serve in a second session.")] = True,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Serves, first quietly and then while every worker gets new shards in new memory."""
    layout, size_bytes = parse_layout(workers, hosts, Transport.auto), parse_size(size, "--size")
    with report(as_json, workers=workers, size=size, seed=(seed := choose_seed(seed))) as figures:
        figures |= run_swap(layout, Load(duration, seed), size_bytes, neighbour)


def beside(
    workers: Workers = 8,
    hosts: Hosts = "1",
    size: Annotated[str, typer.Option(help="Of each transfer.")] = "384MiB",
    traffic: Annotated[str, typer.Option(help="The kinds to try, with commas.")] = ",".join(TRAFFIC),
    duration: Each = 30,
    rate: Rate = 20_000,
    step_ms: StepMs = 40,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Serves, first quietly and then beside large results, shards and arguments on another stream."""
    layout, size_bytes = parse_layout(workers, hosts, Transport.auto), parse_size(size, "--size")
    if unknown := set(names := traffic.split(",")) - set(TRAFFIC):
        raise typer.BadParameter(f"{min(unknown)!r} is none of {', '.join(TRAFFIC)}", param_hint="--traffic")
    with measuring(layout, as_json, size=size, seed=(seed := choose_seed(seed))) as (system, figures):
        figures |= run_beside(system, Load(duration, seed, rate, step_ms), names, size_bytes)
