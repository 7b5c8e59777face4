"""One worker's share of a Llama-family model. This module runs on the workers, and needs only PyTorch.

- A worker holds whole attention heads, a run of the feed-forward units and a run of the vocabulary.
- Keys and values live in pages of `PAGE_TOKENS` positions. The controller decides which text has which pages.
- Steps run at once, each on its own thread and group. They share the weights and the cache, but never a page.
- Only rank 0 learns a step's tokens. By then every worker has finished with that step's pages.
"""

import mmap
from collections.abc import Callable, Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch.nn import functional

PAGE_TOKENS = 32


class Shape(NamedTuple):
    layers: int
    head_size: int
    vocabulary: int
    epsilon: float
    rotary_frequencies: list[float]
    rotary_scale: float


class Sampling(NamedTuple):
    temperature: float = 0
    top_p: float = 1
    seed: int = 0


class Row(NamedTuple):
    """One text's part in a step: `tokens` follow the `start` tokens that its `pages` already hold."""

    tokens: Sequence[int]
    start: int
    pages: Sequence[int]
    sampling: Sampling
    restored: Sequence[tuple[int, Tensor, int]] = ()
    """Pages to fill before the step: each with an earlier step's copy, and its place in that."""
    to_copy: Sequence[int] = ()
    """Pages to copy after the step."""

    @property
    def end(self) -> int:
        return self.start + len(self.tokens)


class Outcome(NamedTuple):
    tokens: list[int] | None
    """The one that follows each row."""
    copies: list[Tensor | None]
    """For each row that asked: [page, layer, key or value, key-value head, position, size]."""

    def get_tokens(self) -> list[int] | None:
        return self.tokens

    def get_copy(self, row: int) -> Tensor:
        return self.copies[row]


def pages_for(tokens: int) -> int:
    return -(-tokens // PAGE_TOKENS)


Attention = Callable[[Tensor, Tensor, Tensor], Tensor]
"""Takes queries [token, head, size], and a layer's keys and values [page, key-value head, position, size]."""


class Shard:
    """`weights` are this worker's slices, in float32. The default process group must exist."""

    def __init__(self, shape: Shape, weights: Mapping[str, object], pages: int) -> None:
        self._shape = shape
        self._weights = {name: torch.from_numpy(array) for name, array in weights.items()}
        self._frequencies = torch.tensor(shape.rotary_frequencies)
        self._embedding = self._weights["model.embed_tokens.weight"]
        each, extra = divmod(shape.vocabulary, dist.get_world_size())
        self._vocabulary_sizes = [each + (rank < extra) for rank in range(dist.get_world_size())]
        self._first_token = sum(self._vocabulary_sizes[: dist.get_rank()])

        kv_heads = len(self._weights["model.layers.0.self_attn.k_proj.weight"]) // shape.head_size
        size = torch.Size([shape.layers, 2, pages, kv_heads, PAGE_TOKENS, shape.head_size])
        # Mapped memory starts as zeros, and takes no room until it is written.
        memory = mmap.mmap(-1, size.numel() * torch.float32.itemsize, mmap.MAP_PRIVATE)
        cache = torch.frombuffer(memory, dtype=torch.float32).view(size)
        self._cache, self._pages = [tuple(layer) for layer in cache], cache.movedim(2, 0)

    def prefill(self, rows: Sequence[Row], group: dist.ProcessGroup) -> Outcome:
        """Rows may have any length."""
        return self._step(rows, _prefill_attention(rows), group)

    def decode(self, rows: Sequence[Row], group: dist.ProcessGroup) -> Outcome:
        """The same for rows of one token each, which is faster for many rows."""
        return self._step(rows, _decode_attention(rows), group)

    def _step(self, rows: Sequence[Row], attend: Attention, group: dist.ProcessGroup) -> Outcome:
        with torch.inference_mode():
            for row in rows:
                for page, copy, place in row.restored:
                    self._pages[page] = copy[place]
            x = self._transform(rows, attend, group)
            copies = [self._copy(row.to_copy) if row.to_copy else None for row in rows]
            last = [end - 1 for end in accumulate(len(row.tokens) for row in rows)]
            logits = self._gather_logits(self._norm("model.norm", x[last]), group)
            if logits is None:
                return Outcome(None, copies)
            return Outcome([_sample(each, row) for each, row in zip(logits, rows, strict=True)], copies)

    def _copy(self, pages: Sequence[int]) -> Tensor:
        return torch.stack([self._pages[page] for page in pages])

    def _transform(self, rows: Sequence[Row], attend: Attention, group: dist.ProcessGroup) -> Tensor:
        """The last layer's output for all rows' tokens, end to end."""
        places = [(row.pages[at // PAGE_TOKENS], at) for row in rows for at in range(row.start, row.end)]
        pages, positions = torch.tensor(places).T
        offsets, rotate = positions % PAGE_TOKENS, self._rotation(positions)
        by_head = (len(places), -1, self._shape.head_size)

        x = self._embed(torch.tensor([token for row in rows for token in row.tokens]), group)
        for number, (keys, values) in enumerate(self._cache):
            layer = f"model.layers.{number}"
            h = self._norm(f"{layer}.input_layernorm", x)
            q, k, v = (self._linear(f"{layer}.self_attn.{name}_proj", h).view(by_head) for name in "qkv")
            keys[pages, :, offsets], values[pages, :, offsets] = rotate(k), v
            h = attend(rotate(q), keys, values).reshape(len(x), -1)
            x += self._summed_linear(f"{layer}.self_attn.o_proj", h, group)

            h = self._norm(f"{layer}.post_attention_layernorm", x)
            gate, up = self._linear(f"{layer}.mlp.gate_proj", h), self._linear(f"{layer}.mlp.up_proj", h)
            x += self._summed_linear(f"{layer}.mlp.down_proj", functional.silu(gate).mul_(up), group)
        return x

    def _embed(self, tokens: Tensor, group: dist.ProcessGroup) -> Tensor:
        index = tokens - self._first_token
        is_mine = (index >= 0) & (index < len(self._embedding))
        dist.all_reduce(x := self._embedding[index * is_mine] * is_mine[:, None], group=group)
        return x

    def _rotation(self, positions: Tensor) -> Callable[[Tensor], Tensor]:
        angles = positions[:, None, None] * self._frequencies
        cos, sin = angles.cos() * self._shape.rotary_scale, angles.sin() * self._shape.rotary_scale
        cos, sin = torch.cat([cos, cos], -1), torch.cat([-sin, sin], -1)
        return lambda x: (x * cos).addcmul_(x.roll(x.shape[-1] // 2, -1), sin)

    def _norm(self, name: str, x: Tensor) -> Tensor:
        return torch.rms_norm(x, x.shape[-1:], self._weights[f"{name}.weight"], self._shape.epsilon)

    def _linear(self, name: str, x: Tensor) -> Tensor:
        return functional.linear(x, self._weights[f"{name}.weight"], self._weights.get(f"{name}.bias"))

    def _summed_linear(self, name: str, x: Tensor, group: dist.ProcessGroup) -> Tensor:
        """For a layer that is split by its inputs. Only rank 0 has its bias."""
        dist.all_reduce(y := self._linear(name, x), group=group)
        return y

    def _gather_logits(self, x: Tensor, group: dist.ProcessGroup) -> Tensor | None:
        sizes = self._vocabulary_sizes
        mine = functional.linear(x, self._weights.get("lm_head.weight", self._embedding))
        mine = functional.pad(mine, (0, sizes[0] - mine.shape[1]))  # Gloo gathers only equal parts.
        parts = [torch.empty_like(mine) for _ in sizes] if dist.get_rank() == 0 else None
        dist.gather(mine, parts, dst=0, group=group)
        return parts and torch.cat([part[:, :size] for part, size in zip(parts, sizes, strict=True)], 1)


def _prefill_attention(rows: Sequence[Row]) -> Attention:
    """Attends row by row."""
    lengths = [len(row.tokens) for row in rows]
    tables = [torch.tensor(row.pages[: pages_for(row.end)]) for row in rows]
    masks = [torch.full((len(row.tokens), row.end), -torch.inf).triu(row.start + 1) for row in rows]

    def attend(queries: Tensor, keys: Tensor, values: Tensor) -> Tensor:
        outputs = []
        for q, pages, mask in zip(queries.split(lengths), tables, masks, strict=True):
            k, v = (
                cache.index_select(0, pages).transpose(0, 1).flatten(1, 2)[None, :, : mask.shape[1]]
                for cache in (keys, values)
            )
            q = q.transpose(0, 1)[None]
            outputs.append(functional.scaled_dot_product_attention(q, k, v, mask, enable_gqa=True)[0])
        return torch.cat(outputs, 1).transpose(0, 1)

    return attend


def _decode_attention(rows: Sequence[Row]) -> Attention:
    """Attends to all rows' pages at once. Nothing is padded, so a long text costs the others no more."""
    table = [
        (number, row.pages[index], row.end - index * PAGE_TOKENS)
        for number, row in enumerate(rows)
        for index in range(pages_for(row.end))
    ]
    owners, pages, filled = torch.tensor(table).T.contiguous()
    mask = torch.where(torch.arange(PAGE_TOKENS) < filled[:, None, None, None], 0, -torch.inf)

    def attend(queries: Tensor, keys: Tensor, values: Tensor) -> Tensor:
        q = queries.unflatten(1, (keys.shape[1], -1)) * queries.shape[-1] ** -0.5
        scores = (q.index_select(0, owners) @ keys.index_select(0, pages).mT).add_(mask)
        # A softmax over each row's pages: subtract the row's peak, and divide by the row's total.
        peaks = scores.amax(-1, keepdim=True)
        index = owners.view(-1, 1, 1, 1).expand_as(peaks)
        peaks = torch.full_like(q[..., :1], -torch.inf).scatter_reduce_(0, index, peaks, "amax")
        weights = scores.sub_(peaks.index_select(0, owners)).exp_()
        totals = torch.zeros_like(peaks).scatter_add_(0, index, weights.sum(-1, keepdim=True))
        return torch.zeros_like(q).index_add_(0, owners, weights @ values.index_select(0, pages)).div_(totals)

    return attend


def _sample(logits: Tensor, row: Row) -> int:
    """The random draw depends only on the seed and the position, so a restart does not change it."""
    temperature, top_p, seed = row.sampling
    if temperature < 1e-5:  # Dividing by less could overflow.
        return int(logits.numpy().argmax())
    chances, tokens = (logits / temperature).softmax(0), torch.arange(len(logits))
    if top_p < 1:
        # Tokens below this chance add up to less than 1 - top_p, so they need not be sorted.
        tokens = tokens[chances >= min((1 - top_p) / len(chances), chances.max())]
        chances, order = chances[tokens].sort(descending=True, stable=True)
        count = int(torch.searchsorted(chances.cumsum(0), top_p)) + 1
        chances, tokens = chances[:count], tokens[order[:count]]
    # Each token waits a random time, at a rate of its chance, and the first wins. Another batch rounds the
    # logits differently, which seldom changes the winner, but would shift a draw from their running total.
    waits = np.random.default_rng([seed % 2**64, row.end]).standard_exponential(len(logits))
    return int(tokens[(chances.numpy() / waits[tokens.numpy()]).argmax()])
