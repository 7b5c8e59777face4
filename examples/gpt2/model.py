"""The arithmetic of one worker's part of GPT-2.

- This module needs only NumPy and a function that sums an array over the group, so it runs on any runtime.
- Every member of a group makes the same sums in the same order, even one that holds no head or no token.
- Between sums, every member holds the same hidden state.
- A `Shard` never changes. All that belongs to one text is in its `Cache`, so texts can be interleaved.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np


class Shape(NamedTuple):
    """The sizes of the whole model."""

    layers: int
    heads: int
    head_size: int
    vocabulary: int
    positions: int
    epsilon: float


def share(total: int, rank: int, size: int) -> range:
    """The run of `total` items that belongs to `rank`. Lengths differ by at most one and may be zero."""
    return range(total * rank // size, total * (rank + 1) // size)


class Cache:
    """The keys and values of one text, for one worker's heads. The first `length` positions are filled."""

    def __init__(self, layers: int, heads: int, capacity: int, head_size: int) -> None:
        self.keys, self.values = np.empty((2, layers, heads, capacity, head_size), np.float32)
        self.length = 0


class Shard:
    """Member `rank` of a group of `size` that together hold `layers` of the model, by default all.

    `allreduce` takes a contiguous float32 array, which it may overwrite, and returns the group's sum.
    `embed`, `transform`, `choose` and `step` call it, so they block until every member has called them.
    """

    def __init__(
        self,
        shape: Shape,
        weights: Mapping[str, np.ndarray],
        rank: int,
        size: int,
        allreduce: Callable[[np.ndarray], np.ndarray],
        layers: range | None = None,
    ) -> None:
        self.shape = shape
        self.weights = weights
        self.rank = rank
        self.size = size
        self.allreduce = allreduce
        self.layers = range(shape.layers) if layers is None else layers
        self.heads = len(share(shape.heads, rank, size))
        self.vocabulary = share(shape.vocabulary, rank, size)
        self.positions = share(shape.positions, rank, size)

    def new_cache(self, capacity: int) -> Cache:
        """An empty cache for a text of up to `capacity` tokens."""
        return Cache(len(self.layers), self.heads, capacity, self.shape.head_size)

    def step(self, cache: Cache, tokens: Sequence[int]) -> list[int]:
        """Appends `tokens` to the text. Returns the likeliest next one, in a list to feed the next step."""
        return [self.choose(self.transform(cache, self.embed(tokens, cache.length)))]

    def embed(self, tokens: Sequence[int], start: int) -> np.ndarray:
        """The hidden state of `tokens`, the first of which is at position `start`."""
        by_token, by_position = self.weights["wte.weight"], self.weights["wpe.weight"]
        x = np.zeros((len(tokens), by_token.shape[1]), np.float32)
        for row, token in enumerate(tokens):
            if token in self.vocabulary:
                x[row] += by_token[token - self.vocabulary.start]
            if start + row in self.positions:
                x[row] += by_position[start + row - self.positions.start]
        return self.allreduce(x)

    def transform(self, cache: Cache, x: np.ndarray) -> np.ndarray:
        """Passes the hidden state through this group's layers, and extends the cache."""
        for index, layer in enumerate(self.layers):
            block = f"h.{layer}"
            qkv = self._widen(f"{block}.attn.c_attn", self._norm(f"{block}.ln_1", x))
            x = x + self._narrow(f"{block}.attn.c_proj", self._attend(cache, index, qkv))
            inner = self._widen(f"{block}.mlp.c_fc", self._norm(f"{block}.ln_2", x))
            x = x + self._narrow(f"{block}.mlp.c_proj", _gelu(inner))
        cache.length += len(x)
        return x

    def choose(self, x: np.ndarray) -> int:
        """The likeliest token after the last row of `x`; the lowest of them in a tie."""
        logits = self.weights["wte.weight"] @ self._norm("ln_f", x[-1])
        # Each member fills only its own row, so the sum gathers the candidates exactly, and the
        # logits never travel. float32 holds every token number below 2**24.
        candidates = np.zeros((self.size, 2), np.float32)
        if len(logits):
            best = int(logits.argmax())
            candidates[self.rank] = logits[best], self.vocabulary[best]
        else:
            candidates[self.rank, 0] = -np.inf
        candidates = self.allreduce(candidates)
        return int(candidates[candidates[:, 0].argmax(), 1])

    def _norm(self, name: str, x: np.ndarray) -> np.ndarray:
        width = x.shape[-1]
        centred = x - x.sum(-1, keepdims=True) / width
        deviation = np.sqrt(np.vecdot(centred, centred)[..., None] / width + self.shape.epsilon)
        return centred / deviation * self.weights[f"{name}.weight"] + self.weights[f"{name}.bias"]

    def _widen(self, name: str, x: np.ndarray) -> np.ndarray:
        """This member's columns of a projection."""
        return x @ self.weights[f"{name}.weight"] + self.weights[f"{name}.bias"]

    def _narrow(self, name: str, x: np.ndarray) -> np.ndarray:
        """A whole projection, from each member's rows. The bias comes after the sum, to count once."""
        return self.allreduce(x @ self.weights[f"{name}.weight"]) + self.weights[f"{name}.bias"]

    def _attend(self, cache: Cache, layer: int, qkv: np.ndarray) -> np.ndarray:
        count, head_size = len(qkv), self.shape.head_size
        start, end = cache.length, cache.length + count
        query, key, value = qkv.reshape(count, 3, self.heads, head_size).transpose(1, 2, 0, 3)
        keys, values = cache.keys[layer, :, :end], cache.values[layer, :, :end]
        keys[:, start:] = key
        values[:, start:] = value
        scores = query @ keys.mT / math.sqrt(head_size)
        if count > 1:
            np.copyto(scores, -np.inf, where=np.arange(end) > np.arange(start, end)[:, None])
        odds = np.exp(scores - scores.max(-1, keepdims=True))
        mixed = odds @ values / odds.sum(-1, keepdims=True)
        return mixed.transpose(1, 0, 2).reshape(count, self.heads * head_size)


def _gelu(x: np.ndarray) -> np.ndarray:
    return 0.5 * x * (1 + np.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x * x * x)))
