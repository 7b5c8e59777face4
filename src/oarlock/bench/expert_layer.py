"""A step of an expert layer, on any system: tokens go to their experts, and the answers come back.

Each worker holds one expert. The k-th most popular is picked in proportion to k ** -skew, and both the order
and the tokens' picks are new at every step. An expert only adds its number, so the time is that of the moves.
"""

from __future__ import annotations

import time
from typing import NamedTuple, Protocol

import numpy as np

from .workload import Array, require

_STEPS_A_BLOCK = 4


class Layer(NamedTuple):
    tokens: int = 16
    """Of each worker, in each step."""
    picks: int = 8
    token_bytes: int = 2048
    skew: float = 0.7


class World(Protocol):
    rank: int
    workers: int

    def exchange(self, rows: Array, counts: list[int], due: list[int] | None) -> tuple[Array, list[int]]:
        """As `alltoallv`. On the way back it is told the counts that are `due`, which a system may use."""


def _route(world: World, layer: Layer, seed: list[int]) -> tuple[Array, Array]:
    """This worker's rows in their experts' order, and those experts. No token picks one twice."""
    popularity = np.random.default_rng(seed).permutation(np.arange(1, world.workers + 1) ** -layer.skew)
    random = np.random.default_rng([*seed, world.rank + 1])
    scores = np.log(popularity) + random.gumbel(size=(layer.tokens, world.workers))
    picked = np.argsort(-scores)[:, : layer.picks]
    tokens = random.integers(256, size=(layer.tokens, layer.token_bytes), dtype=np.uint8)
    order = picked.argsort(None)
    return tokens[order // picked.shape[1]], picked.ravel()[order]


def time_steps(world: World, layer: Layer, seed: int, blocks: int) -> list[float]:
    """Seconds for a step in each block. Routing and checks are not timed."""
    times_s, everyone = [], [1] * world.workers

    def meet() -> None:
        world.exchange(np.zeros((world.workers, 1), np.uint8), everyone, everyone)

    for block in range(blocks):
        routes = [_route(world, layer, [seed, block, step]) for step in range(_STEPS_A_BLOCK)]
        counts = [np.bincount(experts, minlength=world.workers).tolist() for _, experts in routes]
        answers = []
        meet()
        began_s = time.perf_counter()
        for (rows, _), sent in zip(routes, counts, strict=True):
            received, came = world.exchange(rows, sent, None)
            received += _mark(world.rank)
            answers.append(world.exchange(received, came, sent)[0])
        times_s.append((time.perf_counter() - began_s) / _STEPS_A_BLOCK)
        meet()
        for (rows, experts), answer in zip(routes, answers, strict=True):
            require(
                np.array_equal(answer, rows + _mark(experts[:, None])), "an expert layer gave a wrong result"
            )
    return times_s


def _mark(expert: int | Array) -> Array:
    return np.asarray(expert % 255 + 1, np.uint8)
