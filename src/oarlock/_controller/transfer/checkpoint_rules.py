"""Checkpoint rules: which part of each tensor each worker gets. Nothing here reads a file.

An attention head is never cut, and a worker always has the key-value heads of its query heads.
"""

from __future__ import annotations

import contextlib
import enum
import fnmatch
import itertools
import operator
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from oarlock._codec.tensors import dtype_named

Range: TypeAlias = tuple[int, int]
_CONVERTIBLE = "bfloat16", "float16", "float32", "float64"


class _Skip(enum.Enum):
    SKIP = "SKIP"


SKIP = _Skip.SKIP
"""In a checkpoint rule: no worker gets the tensor."""


@dataclass(frozen=True)
class Split:
    """How `load_checkpoint` divides one tensor among workers. Raises `ValueError` or `TypeError`.

    A known projection needs `heads` if `config.json` is absent, unreadable or does not account for its shape.
    Convolutions count too: only a name with `expert`, `moe` or `switch` in it makes a leading axis a stack of
    experts, which can be split as well. Give the tensors of one attention or feed-forward block the same
    `heads`, `kv_heads` and `ranks`. BLOOM, Falcon, GPT-NeoX, InternLM2, CodeGen, MiniMax and gpt-oss are
    known to interleave their fused tensors, so a `layout` or `parts` that would part those is refused.

    In a quantized layer:

    - A bias is split on axis 0 with the outputs. A scale for the whole tensor and `weight_shape` stay whole,
      and so does a scale for each output when the inputs are split.
    - A scale cannot be cut if its weight is in a file that the call does not load.
    - `heads=N` deals out N whole blocks that do not divide evenly among the ranks. Heads that share a block
      of FP8 each get its scale.
    - The call's `dtype` converts a scale only to a wider type that holds it exactly, in any format. This
      `dtype` can round a scale, but not to float16, and not an E8M0 scale to zero.
    - Bits and block sizes come from the tensors and `config.json`, or else from `hf_quant_config.json`,
      `quantize_config.json` or `quant_config.json`.
    """

    axis: int | None = None
    """None gives each worker the whole tensor."""
    _: KW_ONLY
    heads: int | None = None
    """The model's number of query heads. The axis is then cut only between heads."""
    kv_heads: int | None = None
    """Its number of key-value heads, if that is smaller. They are replicated if there are more workers."""
    layout: str | None = None
    """Which heads lie along the axis, in order: "q" (the default), "k", "v", or a fusion such as "qkv"."""
    parts: int = 1
    """How many equal tensors are fused along the axis, as 2 are in `gate_up_proj`. Each is split alone."""
    ranks: Sequence[int] | None = None
    """The workers that share the tensor. The others do not get it."""
    dtype: Any = None
    """The floating-point type to convert to, in place of `load_checkpoint`'s."""

    def __post_init__(self) -> None:
        for name in ("axis", "heads", "kv_heads", "parts"):
            if (number := getattr(self, name)) is not None:
                if not _is_integer(number):
                    raise TypeError(f"{name} must be an integer, not {number!r}")
                object.__setattr__(self, name, operator.index(number))
                if name != "axis" and number < 1:
                    raise ValueError(f"{name} must be at least 1, not {number}")
        if self.axis is None and (self.heads or self.parts != 1):
            raise ValueError("heads and parts need an axis to split along")
        if not self.heads and (self.kv_heads or self.layout is not None):
            raise ValueError("kv_heads and layout need heads, the number of query heads")
        if self.heads and self.kv_heads:
            if self.heads % self.kv_heads:
                raise ValueError(f"{self.heads} heads do not divide among {self.kv_heads} key-value heads")
            if self.layout is None:
                raise ValueError('with kv_heads, give the layout: "q", "k", "v" or a fusion such as "qkv"')
        if self.layout is not None and not (self.layout and set(self.layout) <= set("qkv")):
            raise ValueError(f"a layout is made of the letters q, k and v, not {self.layout!r}")
        if self.ranks is not None:
            object.__setattr__(self, "ranks", ranks := tuple(map(operator.index, self.ranks)))
            if len(set(ranks)) < len(ranks):
                raise ValueError(f"a rank appears twice in {list(ranks)}")
        object.__setattr__(self, "dtype", float_dtype_name(self.dtype))


Choice: TypeAlias = int | Split | _Skip | None
Rule: TypeAlias = Mapping[str, Choice] | Callable[[str], Choice]
"""For a tensor's name: an axis, None to give every worker all of it, a `Split`, or `SKIP`."""


def _is_integer(value: object) -> bool:
    return hasattr(value, "__index__") and not isinstance(value, bool)


def float_dtype_name(dtype: Any) -> str | None:
    """Takes a name, or a dtype of NumPy's or PyTorch's. None stays None."""
    if dtype is None:
        return None
    text = str(dtype).removeprefix("torch.")
    name = text if text in _CONVERTIBLE else _numpy_name(dtype)
    if name not in _CONVERTIBLE:
        raise ValueError(f"a checkpoint can be converted to {', '.join(_CONVERTIBLE)}, not to {dtype!r}")
    return dtype_named(name).name


def _numpy_name(dtype: Any) -> str:
    try:
        return str(np.dtype(dtype).name)
    except TypeError:
        return ""


def apply_rule(rule: Rule, names: Collection[str]) -> dict[str, Split]:
    """The split of each tensor that is not skipped."""
    choices: dict[str, Choice] = dict.fromkeys(names)
    if isinstance(rule, Mapping):
        for pattern, choice in reversed(list(rule.items())):
            if not (matches := [pattern] if pattern in names else fnmatch.filter(names, pattern)):
                raise ValueError(f"the rule's pattern {pattern!r} matches no tensor")
            choices |= dict.fromkeys(matches, choice)
    elif callable(rule):
        choices = {name: rule(name) for name in names}
    else:
        raise TypeError(f"a rule is a mapping or a function, not {type(rule).__name__}")
    splits = {}
    for name, choice in choices.items():
        if isinstance(choice, Split):
            splits[name] = choice
        elif choice is not SKIP:
            if choice is not None and not _is_integer(choice):
                raise TypeError(
                    f"the rule must give an axis, None, a Split or SKIP for {name!r}, not {choice!r}"
                )
            splits[name] = Split(choice)
    return splits


@contextlib.contextmanager
def refusing(name: str, shape: tuple[int, ...]) -> Iterator[None]:
    """Has a `ValueError` from the block name its tensor."""
    try:
        yield
    except ValueError as error:
        raise ValueError(f"cannot load {name!r} of shape {shape}: {error}") from None


class Cut(NamedTuple):
    """Less than all of a tensor. No range is empty or touches the next, so equal parts compare equal."""

    axis: int
    ranges: tuple[Range, ...]


def cut_of(axis: int, ranges: Iterable[Range], length: int) -> Cut | None:
    """None if the ranges are all of the axis."""
    joined: list[Range] = []
    for start, stop in ranges:
        if start < stop:
            joined.append((joined.pop()[0] if joined and joined[-1][1] == start else start, stop))
    return None if joined == [(0, length)] or not length else Cut(axis, tuple(joined))


def ranges_of(split: Split, length: int, workers: int, may_share: bool = False) -> list[tuple[Range, ...]]:
    """For each worker, the ranges that it gets of an axis of `length`.

    With `may_share`, an index may serve several heads, as a block's scale does. It goes to all their workers.
    """
    # A section is a run of equal units along the axis: its size, and each worker's units.
    sections = [(length // split.parts, _deal(length // split.parts, workers))]
    if heads := split.heads:
        kv_heads = split.kv_heads or heads
        queries, keys = _deal_heads(heads, kv_heads, workers)
        sections = [(heads, queries) if kind == "q" else (kv_heads, keys) for kind in split.layout or "q"]
    sections *= split.parts
    units = sum(size for size, _ in sections)
    if length % (units if heads else split.parts) and not (heads and may_share):
        what = f"{units} heads" if heads else f"{split.parts} parts"
        raise ValueError(f"an axis of {length} does not hold {what} of equal size")
    units, offset = max(units, 1), 0
    ranges: list[tuple[Range, ...]] = [()] * workers
    for size, shares in sections:
        for index, (start, stop) in enumerate(shares):
            ranges[index] += (((offset + start) * length // units, -(-(offset + stop) * length // units)),)
        offset += size
    return ranges


def _deal(count: int, takers: int) -> list[Range]:
    """Runs of the sizes that `numpy.array_split` gives."""
    each, extra = divmod(count, takers)
    edges = [index * each + min(index, extra) for index in range(takers + 1)]
    return list(itertools.pairwise(edges))


def _deal_heads(heads: int, kv_heads: int, workers: int) -> tuple[list[Range], list[Range]]:
    """Each worker's query heads and key-value heads: whole groups, or else part of one group."""
    if workers > heads:
        raise ValueError(f"{heads} heads are too few for {workers} workers")
    group = heads // kv_heads
    if workers <= kv_heads:
        keys = _deal(kv_heads, workers)
        return [(start * group, stop * group) for start, stop in keys], keys
    queries, keys = [], []
    for key, (first, last) in enumerate(_deal(workers, kv_heads)):
        queries += [(key * group + start, key * group + stop) for start, stop in _deal(group, last - first)]
        keys += [(key, key + 1)] * (last - first)
    return queries, keys
