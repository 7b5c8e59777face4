"""`oarlock bench cold-start`: one model on many empty hosts at once. Every replica's bytes are checked."""

from __future__ import annotations

import secrets
import tempfile
import time
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from safetensors.numpy import save_file
from xxhash import xxh3_64_intdigest

import oarlock

from .oarlock_tasks import hide_files
from .options import Hosts, Json, Transport, parse_layout, parse_size, report
from .workload import Array, require

Source = StrEnum("Source", "controller files saved")
_LIMIT_S = 600.0


def _digest(weights: dict[str, Array]) -> int:
    return xxh3_64_intdigest(weights["w"].data)


def _measure(hosts: list[str] | None, replicas: int, size_bytes: int, source: Source) -> dict[str, float]:
    weights = {"w": np.random.default_rng(secrets.randbits(32)).integers(1, 1 << 62, size_bytes // 8)}
    loads, errors, saved = list[tuple[float, float, oarlock.Session, oarlock.Ref]](), list[Exception](), None

    def set_up(session: oarlock.Session) -> None:
        if source is Source.controller:
            session.call(hide_files).get()
        began_s = time.perf_counter()
        held = session.restore(saved) if saved else session.load_checkpoint(folder, keep=True)
        session.sync()
        loads.append((began_s, time.perf_counter(), session, held))

    with tempfile.TemporaryDirectory(prefix="oarlock-bench-") as folder:
        if source is Source.saved:
            with oarlock.Session(1, hosts=hosts and hosts[-1:]) as trainer:
                saved = trainer.save(trainer.put(weights)).result()
        else:
            save_file(weights, Path(folder, "model.safetensors"))
        start_s, listed = time.perf_counter(), hosts and hosts[:replicas]
        try:
            with oarlock.Supervisor(
                set_up, 1, hosts=listed, replicas=replicas, on_failure=errors.append
            ) as all_:
                while all_.serving < replicas:
                    if errors:
                        raise errors[0]
                    require(time.perf_counter() < start_s + _LIMIT_S, "not every replica came to serve")
                    time.sleep(0.01)
                serving_s, expected = time.perf_counter() - start_s, _digest(weights)
                require(
                    all(s.call(_digest, held).get() == expected for *_, s, held in loads), "wrong weights"
                )
                sent_bytes = sum(s._queue.streams.pusher.connections.sent_bytes for *_, s, _ in loads)
        finally:
            if saved:
                saved.release().result()
    load_s = max(each[1] for each in loads) - min(each[0] for each in loads)
    return {"all_serve_s": serving_s, "load_s": load_s, "copies_sent": sent_bytes / size_bytes}


def cold_start(
    replicas: Annotated[int, typer.Option(min=1, help="Of one worker, each on a host of its own.")] = 16,
    hosts: Hosts = "",
    size: Annotated[str, typer.Option(help="Of the model.")] = "512MiB",
    source: Annotated[
        Source,
        typer.Option(help="A file that only the controller has, or all do, or a save on the last host."),
    ] = Source.controller,
    gbit: Annotated[float, typer.Option(min=0, help="The links' rate, to compare with.")] = 0,
    as_json: Json = False,
) -> None:
    """Starts a supervisor's replicas on hosts that have none of their model."""
    count, size_bytes = replicas + (source is Source.saved), max(parse_size(size, "--size"), 8)
    layout = parse_layout(count, hosts or str(count), Transport.auto)
    with (
        report(as_json, replicas=replicas, size=size, source=source.value) as figures,
        layout.agents() as agents,
    ):
        figures |= (measured := _measure(agents, replicas, size_bytes, source))
        if gbit:
            figures["times_one_link"] = measured["all_serve_s"] * gbit * 1e9 / 8 / size_bytes
