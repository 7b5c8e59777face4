"""`oarlock bench`: options and output. A wrong answer or a failure exits with status 1."""

from __future__ import annotations

import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from functools import partial
from typing import Annotated, cast

import msgspec
import numpy as np
import typer

import oarlock
from oarlock.controller.hosts import hosts_in_setting

from . import links, measures, variants
from .collectives import measure_us
from .layout import Layout, TransportName
from .meters import Figures
from .recover import recover as run_recover
from .serve import serve as run_serve
from .serving import Load
from .system import SessionSystem
from .workload import WrongAnswer

app = typer.Typer(
    help="Measure Oarlock here or on your own hosts, checking every answer.", no_args_is_help=True
)


Transport = StrEnum("Transport", "auto pipe tcp")
Op = StrEnum("Op", "sum max avg min")
Target = StrEnum("Target", "one each all named")
Dtype = StrEnum("Dtype", "float16 bfloat16 float32 float64 int8 int16 int32 int64 uint8 uint16 uint32 uint64")
_UNITS = {None: 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}


Workers = Annotated[int, typer.Option(min=1, help="Worker processes.")]
Hosts = Annotated[
    str, typer.Option(help="host:port,host:port, a hosts file, or a number of hosts to simulate here.")
]
Via = Annotated[Transport, typer.Option(help="How processes on one host reach each other.")]
Duration = Annotated[float, typer.Option(min=0.01, max=86_400, help="Seconds to measure for.")]
Each = Annotated[float, typer.Option(min=0.01, max=300, help="Seconds to measure each figure for.")]
Link = Annotated[
    bool, typer.Option("--link", help="Also measure the network with plain sockets, and compare.")
]
Seed = Annotated[int | None, typer.Option(min=0, help="Fixes the data. By default, new each run.")]
Json = Annotated[bool, typer.Option("--json", help="Print one JSON object. An infinite wait is null.")]


def _layout(workers: int, hosts: str, transport: Transport) -> Layout:
    name = cast(TransportName, transport.value)
    if not hosts.isdecimal():
        return Layout(workers, hosts_in_setting(hosts, "--hosts"), name)
    if not 1 <= int(hosts) <= workers:
        raise typer.BadParameter(f"{workers} workers can fill 1 to {workers} hosts", param_hint="--hosts")
    return Layout(workers, int(hosts), name)


def _size_bytes(text: str, option: str) -> int:
    if not (match := re.fullmatch(r"([1-9][0-9]*)([KMG]iB)?", text.strip())):
        raise typer.BadParameter(f"{text!r} is not a size such as 4096, 16KiB or 2GiB", param_hint=option)
    return int(match[1]) * _UNITS[match[2]]


def _sizes_bytes(sizes: str) -> dict[str, int]:
    return {size.strip(): _size_bytes(size, "--sizes") for size in sizes.split(",")}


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
    except (oarlock.OarlockError, WrongAnswer, ValueError, OSError, MemoryError) as error:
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


@contextmanager
def _measuring(layout: Layout, as_json: bool, **settings: object) -> Iterator[tuple[SessionSystem, Figures]]:
    with _report(as_json, **settings) as figures, layout.system() as system:
        figures |= layout.labels(system.session)
        yield system, figures


@app.command()
def serve(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Duration = 10,
    seed: Seed = None,
    as_json: Json = False,
    rate: Annotated[int, typer.Option(min=0, max=10**7, help="Small commands a second.")] = Load.rate,
    step_ms: Annotated[float, typer.Option(min=0.1, help="Time between steps.")] = Load.step_ms,
    push_mib: Annotated[int, typer.Option(min=0, help="Keep pushing shards of this size meanwhile.")] = 0,
) -> None:
    """Serve steps of 64 chained sums beside a stream of small commands, and report how long steps waited."""
    layout, load = _layout(workers, hosts, transport), Load(duration, _seed(seed), rate, step_ms)
    with _measuring(layout, as_json, benchmark="serve", push_mib=push_mib, **vars(load)) as (system, figures):
        figures |= run_serve(system, load, push_mib)


@app.command()
def commands(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 1,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Pipelined commands a second (sent, chained on refs, and to half the workers), and the round trip."""
    layout, seed = _layout(workers, hosts, transport), _seed(seed)
    with _measuring(layout, as_json, benchmark="commands", seed=seed) as (system, figures):
        figures |= measures.commands(system, duration, seed)
        figures |= variants.calls(system, duration)
        figures |= variants.subset(system, duration, seed)


@app.command()
def allreduce(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 1,
    seed: Seed = None,
    as_json: Json = False,
    sizes: Annotated[str, typer.Option(help="Array sizes in bytes, KiB, MiB or GiB.")] = "16KiB,1MiB,16MiB",
    dtype: Annotated[Dtype, typer.Option(help="The element type.")] = Dtype.float32,
    op: Annotated[Op, typer.Option(help="The reduction.")] = Op.sum,
    ordered: Annotated[bool, typer.Option("--ordered", help="Order each one from the controller.")] = False,
    link: Link = False,
) -> None:
    """The median time of an allreduce at each size: in place inside a command, unless --ordered."""
    layout, seed = _layout(workers, hosts, transport), _seed(seed)
    sizes_bytes = _sizes_bytes(sizes)
    if any(size_bytes % np.dtype(dtype.value).itemsize for size_bytes in sizes_bytes.values()):
        raise typer.BadParameter(
            f"each size must be a whole number of {dtype} elements", param_hint="--sizes"
        )
    measure = variants.ordered_allreduce_s if ordered else measures.allreduce_s
    settings = {"seed": seed, "dtype": dtype.value, "op": op.value, "ordered": ordered}
    with _measuring(layout, as_json, benchmark="allreduce", **settings) as (system, figures):
        if link:
            figures["link_gb_per_s"] = links.between_hosts_gb_per_s(system.session)
            figures["both_ways_gb_per_s"] = links.both_ways_gb_per_s(system.session)
        for name, size_bytes in sizes_bytes.items():
            elapsed_s = measure(system, size_bytes, dtype.value, op.value, duration, seed)
            figures[f"{name}_us"] = elapsed_s * 1e6
            if link:
                # The least that any allreduce must send from each host.
                least_gb = 2 * (1 - 1 / figures["hosts"]) * size_bytes / 1e9
                figures[f"{name}_of_link"] = least_gb / elapsed_s / figures["link_gb_per_s"]
                figures[f"{name}_of_both_ways"] = least_gb / elapsed_s / figures["both_ways_gb_per_s"]


@app.command()
def collectives(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 0.3,
    seed: Seed = None,
    as_json: Json = False,
    sizes: Annotated[str, typer.Option(help="Of the largest array on any worker.")] = "16KiB,64MiB",
) -> None:
    """The median time of each other collective, and of a send and recv there and back, at each size."""
    layout, seed = _layout(workers, hosts, transport), _seed(seed)
    sizes_bytes = _sizes_bytes(sizes)
    with _measuring(layout, as_json, benchmark="collectives", seed=seed) as (system, figures):
        for name, elapsed_us in measure_us(system, sizes_bytes, duration, seed):
            figures[f"{name.replace(' ', '_')}_us"] = elapsed_us


@app.command()
def push(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 1,
    seed: Seed = None,
    as_json: Json = False,
    size: Annotated[str, typer.Option(help="Of one shard, in bytes, KiB, MiB or GiB.")] = "256MiB",
    to: Annotated[
        list[Target] | None,
        typer.Option(
            help="One worker, a shard each, one shard to all, or named arrays to one. Default: every way."
        ),
    ] = None,
    arrays: Annotated[int, typer.Option(min=1, help="How many named arrays a shard is cut into.")] = 37_000,
    link: Link = False,
) -> None:
    """Gigabytes a second from the controller into workers' memory, after one push that is not timed."""
    layout, seed, size_bytes = _layout(workers, hosts, transport), _seed(seed), _size_bytes(size, "--size")
    with _measuring(layout, as_json, benchmark="push", seed=seed, size_bytes=size_bytes) as (system, figures):
        ways = {
            Target.one: partial(measures.push_gb_per_s, system, 1),
            Target.each: partial(measures.push_gb_per_s, system, workers),
            Target.all: partial(variants.put_gb_per_s, system),
            Target.named: partial(variants.named_gb_per_s, system, arrays),
        }
        if link:
            figures["link_gb_per_s"] = links.to_last_worker_gb_per_s(system.session)
        for way in to or Target:
            figures[f"{way}_gb_per_s"] = ways[way](size_bytes, duration, seed)
        if link and "one_gb_per_s" in figures:
            figures["one_of_link"] = figures["one_gb_per_s"] / figures["link_gb_per_s"]


@app.command()
def recover(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    seed: Seed = None,
    as_json: Json = False,
    size: Annotated[str, typer.Option(help="Of one shard, in bytes, KiB, MiB or GiB.")] = "512MiB",
    kills: Annotated[int, typer.Option(min=1, help="Recoveries to take the median of.")] = 3,
) -> None:
    """Seconds to a correct step from the first push and from a kill, with and without kept shards."""
    layout, seed, size_bytes = _layout(workers, hosts, transport), _seed(seed), _size_bytes(size, "--size")
    with _report(as_json, benchmark="recover", workers=workers, seed=seed, size_bytes=size_bytes) as figures:
        figures |= run_recover(layout, size_bytes, kills, seed)


@app.command()
def store(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 1,
    seed: Seed = None,
    as_json: Json = False,
) -> None:
    """Gets and adds a second on the session's store, with every worker as a client."""
    layout, seed = _layout(workers, hosts, transport), _seed(seed)
    with _measuring(layout, as_json, benchmark="store", seed=seed) as (system, figures):
        figures |= measures.store(system, duration, seed)


@app.command()
def start(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Each = 1,
    as_json: Json = False,
) -> None:
    """The median time from `Session(...)` to every worker's first answer."""
    layout = _layout(workers, hosts, transport)
    with _report(as_json, benchmark="start") as figures:
        figures |= variants.start(layout, duration)


@app.command()
def idle(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Duration = 3,
    as_json: Json = False,
) -> None:
    """The CPU and resident memory of the costliest worker, while no commands arrive."""
    with _measuring(_layout(workers, hosts, transport), as_json, benchmark="idle") as (system, figures):
        figures |= measures.idle(system, duration)
