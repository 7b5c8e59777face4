"""`oarlock bench experts`."""

from __future__ import annotations

from typing import Annotated

import typer

from .expert_layer import Layer, time_steps
from .measures import slowest_s
from .options import Hosts, Json, Seed, Transport, Via, Workers, choose_seed, measuring, parse_layout

_USUAL = Layer()


def experts(
    workers: Workers = 8,
    hosts: Hosts = "1",
    transport: Via = Transport.auto,
    seed: Seed = None,
    as_json: Json = False,
    tokens: Annotated[int, typer.Option(min=1, help="Tokens of each worker in a step.")] = _USUAL.tokens,
    picks: Annotated[int, typer.Option(min=1, help="Experts for each token.")] = _USUAL.picks,
    token_bytes: Annotated[int, typer.Option(min=1, help="A token's size.")] = _USUAL.token_bytes,
    skew: Annotated[float, typer.Option(min=0, max=10, help="Zipf's exponent. 0 is even.")] = _USUAL.skew,
    blocks: Annotated[int, typer.Option(min=1, help="Blocks of four steps to time.")] = 10,
) -> None:
    """The median time of a step of an expert layer with skewed routing: an all-to-all there, and one back."""
    layout, seed = parse_layout(workers, hosts, transport), choose_seed(seed)
    layer = Layer(tokens, min(picks, workers), token_bytes, skew)
    with measuring(layout, as_json, benchmark="experts", seed=seed, **layer._asdict()) as (system, figures):
        times_s = system.gather(time_steps, layer, seed, blocks + 1)
        figures["step_ms"] = slowest_s([each[1:] for each in times_s]) * 1e3
