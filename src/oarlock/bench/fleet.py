"""`oarlock bench fleet`: many sessions at once, with a controller process for each service.

The sessions' sizes follow from the seed and the options alone, so machines that each run a share of the
controllers agree on them without talking.
"""

from __future__ import annotations

import contextlib
import multiprocessing
import os
import random
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

import oarlock
from oarlock._controller.placement.host_list import ListedHost, hosts_in_setting
from oarlock._controller.placement.local_fleet import Fleet
from oarlock._controller.session import MAX_WORKERS
from oarlock._io import tls

from .fleet_driver import drive
from .fleet_records import Load, Record
from .fleet_summary import Fault, Look, Results, summarize
from .meters import Figures, process_tree
from .options import Hosts

SMALLEST, WIDEST = 8, 64
_STATUS_AT = 0.4, 0.9
"""Shares of the run: before a fault at its middle, and after."""
_LISTS = "move_reasons", "slowest_steps", "unexplained_errors"


def session_sizes(sessions: int, workers: int, seed: int, widest: int = WIDEST) -> list[int]:
    """Multiples of 8 that add up to `workers`, rounded up. The wider they may be, the fewer grow at all."""
    if widest % SMALLEST:
        raise ValueError(f"--widest must be a multiple of {SMALLEST}, not {widest}")
    if not sessions * SMALLEST <= workers + SMALLEST - 1 < (sessions * widest + SMALLEST):
        raise ValueError(f"{sessions} sessions of {SMALLEST} to {widest} workers cannot fill {workers} slots")
    draw, sizes = random.Random(seed), [SMALLEST] * sessions
    appetites = [draw.uniform(0.01, 1) ** (2 * (widest / WIDEST) ** 2) for _ in sizes]
    while sum(sizes) < workers:
        growing = [index for index, size in enumerate(sizes) if size < widest]
        sizes[draw.choices(growing, [appetites[index] for index in growing])[0]] += SMALLEST
    return sizes


def services_of(sizes: Sequence[int], count: int, replicas: int) -> list[list[int]]:
    """Sessions' indexes, by controller. `count` have `replicas` of one size, the widest that can, and the
    rest have one."""
    alike = {size: [at for at, each in enumerate(sizes) if each == size] for size in sorted(set(sizes))}
    services = []
    for _ in range(count):
        if not (enough := [each for each in alike.values() if len(each) >= replicas]):
            raise ValueError(f"too few sessions are of one size for {count} services of {replicas} replicas")
        services.append(enough[-1][:replicas])
        del enough[-1][:replicas]
    services += [[at] for each in alike.values() for at in each]
    return sorted(services)


def shares_of(services: Sequence[list[int]], machines: int) -> list[list[list[int]]]:
    """Each machine's services, with about as many sessions on each. The first has session 0."""
    shares: list[list[list[int]]] = [[] for _ in range(machines)]
    for service in sorted(services, key=len, reverse=True):
        min(shares, key=lambda share: sum(map(len, share))).append(service)
    return sorted(shares, key=lambda share: not any(0 in service for service in share))


def _in_racks(fleet: Fleet, size: int) -> Fleet:
    hosts = [ListedHost(host) for host in fleet.hosts]
    for at, host in enumerate(hosts):
        host.domain = f"rack{at // size}"
    return Fleet([*hosts], fleet.pids)


@contextlib.contextmanager
def _frozen(fleet: Fleet, count: int, at: float, seed: int) -> Iterator[Fault]:
    """Stops every process of some simulated hosts at a Unix time, as a loss of power would, by racks."""
    racks = defaultdict[object, list[int]](list)
    for index, host in enumerate(fleet.hosts):
        racks[getattr(host, "domain", index)].append(index)
    chosen = random.Random(seed).sample(list(racks.values()), min(count, len(racks)))
    lost = [index for rack in chosen for index in rack][:count]
    time.sleep(max(0, at - time.time()))
    pids = [pid for index in lost for pid in process_tree(fleet.pids[index])]

    def signal_all(number: int) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    try:
        fault = Fault(time.time(), [str(fleet.hosts[index]) for index in lost])
        signal_all(signal.SIGSTOP)
        yield fault
    finally:
        signal_all(signal.SIGCONT)


def _time_status(load: Load, hosts: list[str], shares: Sequence[float]) -> list[Look]:
    """Runs `oarlock status` as an operator would, after each of those shares of the run."""
    looks = []
    with tempfile.NamedTemporaryFile("w") as file:
        print(*hosts, file=file, flush=True)
        for share in shares:
            time.sleep(max(0, load.start_at + share * load.duration_s - time.time()))
            at, command = time.time(), [sys.executable, "-m", "oarlock", "status", "--hosts", file.name]
            text = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
            totals = re.search(r"^hosts up: (\d+) .* sessions: (\d+)$", text, re.MULTILINE)
            looks.append(look := Look(at, time.time() - at, *map(int, totals.groups() if totals else ())))
            look.short_values = sum(map(int, re.findall(r": (\d+) saved values lack a copy", text)))
    return looks


def _run(
    load: Load, fleet: Fleet, share: list[list[int]], sizes: list[int], lose: int
) -> tuple[list[Record], Fault | None, list[Look]]:
    """`share` has the services to run here. Whoever runs the first session also times `status`."""
    with ProcessPoolExecutor(len(share) + 1, multiprocessing.get_context("fork")) as pool:
        futures = [pool.submit(drive, load, fleet.hosts, service, sizes[service[0]]) for service in share]
        shares = _STATUS_AT if any(0 in service for service in share) else ()
        looks = pool.submit(_time_status, load, fleet.hosts, shares)
        halfway = load.start_at + load.duration_s / 2
        with _frozen(fleet, lose, halfway, load.seed) if lose else contextlib.nullcontext() as fault:
            return [record for future in futures for record in future.result()], fault, looks.result()


def _read(path: Path) -> list[Results]:
    try:
        return msgspec.json.Decoder(Results).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is not the output of a run with --index: {error}") from None


def _show(figures: Figures, as_json: bool) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(figures))
    else:
        figures.pop("records", None)
        errors = [line for name in _LISTS for line in figures.pop(name)]
        for name, value in figures.items():
            typer.echo(f"{name:28}{round(value, 3) if isinstance(value, float) else value}")
        for error in errors:
            typer.echo(error, err=True)
    raise typer.Exit(0 if figures["passed"] else 1)


def fleet(
    files: Annotated[
        list[Path] | None, typer.Argument(help="With --summarize: the machines' output.")
    ] = None,
    hosts: Hosts = "8",
    slots: Annotated[int, typer.Option(min=1, help="Slots on each host.")] = 8,
    sessions: Annotated[int, typer.Option(min=1, max=10_000, help="Sessions, of 8 workers or more.")] = 3,
    widest: Annotated[
        int, typer.Option(min=SMALLEST, max=MAX_WORKERS, help="The most workers in a session.")
    ] = WIDEST,
    fill: Annotated[float, typer.Option(min=0, max=1, help="The share of all slots that they take.")] = 0.85,
    duration: Annotated[float, typer.Option(min=1, max=86_400, help="Seconds from start to end.")] = 30,
    rate: Annotated[int, typer.Option(min=0, max=10**7, help="Small commands a second, each.")] = 20_000,
    step_ms: Annotated[float, typer.Option(min=1, help="Time between checked reductions.")] = 200,
    step_kib: Annotated[int, typer.Option(min=1, help="Size of a reduction.")] = 16,
    shard_mib: Annotated[int, typer.Option(min=1, help="Size of each worker's kept shard.")] = 8,
    models: Annotated[int, typer.Option(min=1, help="How many models the sessions share.")] = 4,
    seed: Annotated[int | None, typer.Option(min=0, help="Fixes sizes and data. By default, new.")] = None,
    services: Annotated[int, typer.Option(min=0, help="Controllers that have --replicas sessions.")] = 0,
    replicas: Annotated[int, typer.Option(min=1, help="Sessions in each of those.")] = 8,
    save_kib: Annotated[int, typer.Option(min=0, help="Size of each worker's saved value, if any.")] = 64,
    save_every: Annotated[float, typer.Option(min=0, help="Seconds between a session's saves.")] = 10,
    rack: Annotated[int, typer.Option(min=0, help="Simulated hosts in each domain, if any.")] = 0,
    lose: Annotated[
        int, typer.Option(min=0, help="Simulated hosts to freeze halfway through, rack by rack.")
    ] = 0,
    index: Annotated[
        int | None, typer.Option(min=0, help="Run only this machine's share, and print its records.")
    ] = None,
    machines: Annotated[
        int | None, typer.Option(min=1, help="How many values --index takes. Default: one a session.")
    ] = None,
    start_at: Annotated[float | None, typer.Option(help="The Unix time at which sessions start.")] = None,
    merge: Annotated[bool, typer.Option("--summarize", help="Merge FILES instead of running.")] = False,
    lost: Annotated[str | None, typer.Option(help="With --summarize: the hosts that were lost.")] = None,
    fault_at: Annotated[float | None, typer.Option(help="With --summarize: when, as a Unix time.")] = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one JSON object, with every record.")
    ] = False,
) -> None:
    """Start many sessions together on a fleet, hold a load on each, and report the median and the worst."""
    if merge != bool(files) or (lost is None) != (fault_at is None) or (lost and not merge):
        raise ValueError("--summarize takes files, and optionally both --lost and --fault-at")
    if files:
        if not (parts := [part for path in files for part in _read(path)]):
            raise ValueError("the files hold no results")
        given = Fault(fault_at, hosts_in_setting(lost, "--lost")) if lost and fault_at else None
        return _show(summarize(parts, given), as_json)
    simulated, machines = hosts.isdecimal(), machines or sessions
    if index is not None and (simulated or seed is None or start_at is None or index >= machines):
        raise ValueError(
            f"--index must be below {machines}, and needs running --hosts, --seed and --start-at"
        )
    if lose and not (simulated and lose < int(hosts)):
        raise ValueError("--lose needs simulated hosts, and must leave some")
    if rack and not simulated:
        raise ValueError("--rack needs simulated hosts: give running agents their --domain")
    if step_kib > shard_mib << 10:
        raise ValueError("a reduction reads a window of the shard, so --step-kib must fit in --shard-mib")
    addresses = [] if simulated else hosts_in_setting(hosts, "--hosts")
    count, seed = len(addresses) or int(hosts), secrets.randbits(32) if seed is None else seed
    sizes = session_sizes(sessions, round(fill * count * slots), seed, widest)
    share = services_of(sizes, services, replicas)
    share = share if index is None else shares_of(share, machines)[index]
    with (
        oarlock.local_fleet(count, slots) if simulated else contextlib.nullcontext(Fleet(addresses, [])) as on
    ):
        start_at = start_at or time.time() + 0.01 * len(share)
        traffic = rate, step_ms, step_kib << 10, shard_mib << 20
        load = Load(
            seed, start_at, duration, *traffic, models, bool(tls.folder()), save_kib << 10, save_every
        )
        named = _in_racks(on, rack) if rack else on
        results = Results(load, count, count * slots, sizes, *_run(load, named, share, sizes, lose))
    if index is not None:
        return typer.echo(msgspec.json.encode(results))
    _show(summarize([results], None) | {"records": results.records}, as_json)
