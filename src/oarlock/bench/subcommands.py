"""The subcommands of `oarlock bench`."""

from __future__ import annotations

from functools import partial
from typing import Annotated

import numpy as np
import typer

from . import bare_tcp, measures, oarlock_measures, script_timing
from .burst import burst
from .collectives import measure_us
from .controller_loss import controller_loss
from .experts import experts
from .failover import Fault, Service, scattered
from .failover import failover as run_failover
from .open_loop import Load
from .options import (
    Dtype,
    Duration,
    Each,
    Hosts,
    Json,
    Link,
    Op,
    Rate,
    Rewrite,
    Seed,
    StepMs,
    Streams,
    Target,
    Transport,
    Via,
    Workers,
    choose_seed,
    measuring,
    parse_layout,
    parse_size,
    parse_sizes,
    report,
)
from .recover import recover as run_recover
from .recovery import Case
from .recovery import recovery as run_recovery
from .replicas import replicas
from .requests import requests
from .serve import serve as run_serve

app = typer.Typer(
    help="Measures Oarlock here or on your own hosts, checking every answer.", no_args_is_help=True
)


@app.command()
def serve(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Duration = 10,
    seed: Seed = None,
    as_json: Json = False,
    rate: Rate = Load.rate,
    step_ms: StepMs = Load.step_ms,
    push_mib: Annotated[int, typer.Option(min=0, help="Keep pushing shards of this size meanwhile.")] = 0,
    streams: Streams = 1,
    rewrite: Rewrite = False,
) -> None:
    """Serve steps of 64 chained sums beside a stream of small commands, and report how long steps waited."""
    layout, load = (
        parse_layout(workers, hosts, transport),
        Load(duration, choose_seed(seed), rate, step_ms, streams=streams, rewrite=rewrite),
    )
    with measuring(layout, as_json, benchmark="serve", push_mib=push_mib, **vars(load)) as (system, figures):
        figures |= run_serve(system, load, push_mib)


app.command()(burst)
app.command()(experts)
app.command()(requests)
app.command()(replicas)
app.command()(controller_loss)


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
    layout, seed = parse_layout(workers, hosts, transport), choose_seed(seed)
    with measuring(layout, as_json, benchmark="commands", seed=seed) as (system, figures):
        figures |= measures.commands(system, duration, seed)
        figures |= oarlock_measures.calls(system, duration)
        figures |= oarlock_measures.subset(system, duration, seed)
        figures |= script_timing.sends(system, duration, seed)
        figures |= script_timing.serving(system, duration)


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
    rewrite: Rewrite = False,
    link: Link = False,
) -> None:
    """The median time of an allreduce at each size: in place inside a command, unless --ordered."""
    layout, seed = parse_layout(workers, hosts, transport), choose_seed(seed)
    sizes_bytes = parse_sizes(sizes)
    if any(size_bytes % np.dtype(dtype.value).itemsize for size_bytes in sizes_bytes.values()):
        raise typer.BadParameter(
            f"each size must be a whole number of {dtype} elements", param_hint="--sizes"
        )
    if ordered and rewrite:
        raise typer.BadParameter("an ordered allreduce has no command to rewrite in", param_hint="--rewrite")
    in_command = measures.rewritten_allreduce_s if rewrite else measures.allreduce_s
    measure = oarlock_measures.ordered_allreduce_s if ordered else in_command
    settings = {"seed": seed, "dtype": dtype.value, "op": op.value, "ordered": ordered, "rewrite": rewrite}
    with measuring(layout, as_json, benchmark="allreduce", **settings) as (system, figures):
        if link:
            figures["link_gb_per_s"] = bare_tcp.between_hosts_gb_per_s(system.session)
            figures["both_ways_gb_per_s"] = bare_tcp.both_ways_gb_per_s(system.session)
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
    layout, seed = parse_layout(workers, hosts, transport), choose_seed(seed)
    sizes_bytes = parse_sizes(sizes)
    with measuring(layout, as_json, benchmark="collectives", seed=seed) as (system, figures):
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
    layout, seed, size_bytes = (
        parse_layout(workers, hosts, transport),
        choose_seed(seed),
        parse_size(size, "--size"),
    )
    with measuring(layout, as_json, benchmark="push", seed=seed, size_bytes=size_bytes) as (system, figures):
        ways = {
            Target.one: partial(measures.push_gb_per_s, system, 1),
            Target.each: partial(measures.push_gb_per_s, system, workers),
            Target.all: partial(oarlock_measures.put_gb_per_s, system),
            Target.named: partial(oarlock_measures.named_gb_per_s, system, arrays),
        }
        if link:
            figures["link_gb_per_s"] = bare_tcp.to_last_worker_gb_per_s(system.session)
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
    layout, seed, size_bytes = (
        parse_layout(workers, hosts, transport),
        choose_seed(seed),
        parse_size(size, "--size"),
    )
    with report(as_json, benchmark="recover", workers=workers, seed=seed, size_bytes=size_bytes) as figures:
        figures |= run_recover(layout, size_bytes, kills, seed)


@app.command()
def failover(
    workers: Workers = 8,
    hosts: Hosts = "2",
    transport: Via = Transport.auto,
    duration: Duration = 16,
    seed: Seed = None,
    as_json: Json = False,
    fault: Annotated[
        Fault,
        typer.Option(
            help="What happens to the last rank or its host. cpu leaves a third of its cores' time, link a "
            "tenth of its link's rate, and loss drops 2% of packets: those need a host of benchmarks/rack.py."
        ),
    ] = Fault.kill,
    fault_at: Annotated[
        float | None, typer.Option(min=0, help="Seconds until then. By default, a quarter of the run.")
    ] = None,
    standby: Annotated[int, typer.Option(min=0, help="Further sessions to keep set up.")] = 1,
    size: Annotated[str, typer.Option(help="Of one shard, in bytes, KiB, MiB or GiB.")] = "64MiB",
    rate: Rate = Load.rate,
    step_ms: StepMs = Load.step_ms,
    streams: Streams = 1,
) -> None:
    """The longest gap between correct steps, and the steps lost, when a supervised `serve` meets a fault."""
    layout, size_bytes = parse_layout(workers, hosts, transport), parse_size(size, "--size")
    load = Load(duration, choose_seed(seed), rate, step_ms, streams=streams)
    with report(as_json, benchmark="failover", fault=fault.value, standby=standby, **vars(load)) as figures:
        fault_at_s = duration / 4 if fault_at is None else fault_at
        service = Service(partial(scattered, size_bytes, load.seed), standby)
        figures |= run_failover(layout, load, fault, fault_at_s, service)


@app.command()
def recovery(
    workers: Workers = 8,
    hosts: Hosts = "2",
    duration: Duration = 30,
    seed: Seed = None,
    as_json: Json = False,
    case: Annotated[
        list[Case] | None,
        typer.Option(
            help="shadow and kill kill a worker, with and without a shadow. silence cuts a host off, and "
            "needs a spare one. By default, all three."
        ),
    ] = None,
    size: Annotated[str, typer.Option(help="Of one shard, in bytes, KiB, MiB or GiB.")] = "64MiB",
    warm_up: Annotated[float, typer.Option(min=0, help="Seconds that a set-up takes after its load.")] = 3,
    computes: Annotated[bool, typer.Option(help="The warm-up keeps every worker busy.")] = False,
    rate: Rate = Load.rate,
    step_ms: StepMs = Load.step_ms,
) -> None:
    """Seconds from a fault to the next correct step of a supervised `serve` that has no standby."""
    layout, size_bytes = parse_layout(workers, hosts, Transport.auto), parse_size(size, "--size")
    load = Load(duration, choose_seed(seed), rate, step_ms)
    with report(
        as_json, benchmark="recovery", workers=workers, size_bytes=size_bytes, **vars(load)
    ) as figures:
        figures |= run_recovery(layout, load, case or Case, size_bytes, warm_up, computes)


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
    layout, seed = parse_layout(workers, hosts, transport), choose_seed(seed)
    with measuring(layout, as_json, benchmark="store", seed=seed) as (system, figures):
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
    layout = parse_layout(workers, hosts, transport)
    with report(as_json, benchmark="start") as figures:
        figures |= oarlock_measures.start(layout, duration)


@app.command()
def idle(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    duration: Duration = 3,
    as_json: Json = False,
) -> None:
    """The CPU and resident memory of the costliest worker, while no commands arrive."""
    with measuring(parse_layout(workers, hosts, transport), as_json, benchmark="idle") as (system, figures):
        figures |= measures.idle(system, duration)
