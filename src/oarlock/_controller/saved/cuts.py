"""Records how a saved value's arrays are divided among its parts, and divides them anew. No I/O.

A *leaf* is whatever dicts, lists and tuples hold, at any depth. `describe` and `join` run on workers.
"""

from __future__ import annotations

import copy
import sys
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from oarlock._codec.tensors import is_tensor
from oarlock._codec.values import Serialized
from oarlock._controller.transfer.checkpoint_rules import Range, Rule, Split, apply_rule, ranges_of
from oarlock._protocol.shard_cache import digest_of

Axis: TypeAlias = int | Split | Rule
Piece: TypeAlias = tuple[int, int, int]
"""A part, and where a run starts and stops along the axis of its own array."""


class Leaf(NamedTuple):
    name: str
    split: Split
    length: int
    """Along the axis, in one part."""
    likeness: tuple[object, ...]
    """What all parts must agree on: the dtype and the other lengths, or the digest of a whole leaf."""


class Cut(NamedTuple):
    split: Split
    ranges: tuple[tuple[Range, ...], ...]
    """What each part has of the axis, in order."""


class Layout(NamedTuple):
    cuts: tuple[Cut, ...]
    """Each distinct one, once."""
    of_leaves: tuple[int, ...]
    """For each leaf, the index of its cut, or -1 if every part has all of it."""


def _is_array(value: object) -> bool:
    return type(value) in (np.ndarray, np.memmap) or is_tensor(value)


def _items(value: Any) -> list[tuple[Any, Any]] | None:
    if isinstance(value, dict):
        return list(value.items())
    return list(enumerate(value)) if isinstance(value, list | tuple) else None


def _leaves(value: Any, name: str = "") -> Iterator[tuple[str, Any]]:
    if (items := _items(value)) is None:
        yield name, value
    for key, item in items or ():
        yield from _leaves(item, f"{name}.{key}" if name else str(key))


def _with_leaves(value: Any, next_leaf: Callable[[], Any]) -> Any:
    if (items := _items(value)) is None:
        return next_leaf()
    made = [_with_leaves(item, next_leaf) for _, item in items]
    if isinstance(value, tuple):
        return getattr(type(value), "_make", type(value))(made)
    value = copy.copy(value)
    for (key, _), item in zip(items, made, strict=True):
        value[key] = item
    return value


def describe(value: Any, axis: Split | Rule) -> list[Leaf]:
    """Raises `ValueError` or `TypeError` if `axis` does not fit the value."""
    leaves = list(_leaves(value))
    if not (names := {name for name, leaf in leaves if _is_array(leaf) and leaf.ndim}):
        raise ValueError(
            f"axis needs arrays or tensors, alone or in dicts or lists, not {type(value).__name__}"
        )
    splits = dict.fromkeys(names, axis) if isinstance(axis, Split) else apply_rule(axis, names)
    if len(splits) < len(names) or any(each.ranks is not None or each.dtype for each in splits.values()):
        raise ValueError("save's axis takes no SKIP, and no Split with ranks or dtype")
    described = []
    for name, leaf in leaves:
        split = splits[name] if _is_array(leaf) and leaf.ndim else Split()
        if split.axis is None:
            whole = Serialized(leaf.detach().clone() if is_tensor(leaf) else leaf, canonical=True)
            described.append(Leaf(name, split, 0, (digest_of([whole.whole()]),)))
            continue
        if not -leaf.ndim <= split.axis < leaf.ndim:
            raise ValueError(f"{_called(name)} has the shape {tuple(leaf.shape)}, so no axis {split.axis}")
        shape: list[int | None] = list(leaf.shape)
        shape[split.axis] = None
        described.append(Leaf(name, split, leaf.shape[split.axis], (str(leaf.dtype), *shape)))
    return described


def _called(name: str) -> str:
    return repr(name) if name else "the value"


def layout_of(parts: Sequence[list[Leaf]], ranks: Sequence[int]) -> Layout:
    """Raises `ValueError` unless the parts are slices of the same arrays."""
    for rank, leaves in zip(ranks, parts, strict=True):
        if [each[:2] for each in leaves] != [each[:2] for each in parts[0]]:
            raise ValueError(f"with axis, ranks {ranks[0]} and {rank} must hold the same items, in one order")
    indexes: dict[tuple[Split, tuple[int, ...]], int] = {}
    cuts, of_leaves = list[Cut](), []
    for same in zip(*parts, strict=True):
        name, split, _, likeness = same[0]
        for rank, leaf in zip(ranks, same, strict=True):
            if leaf.likeness != likeness:
                how = "is not split" if split.axis is None else f"is {likeness} and {leaf.likeness}"
                raise ValueError(f"{_called(name)} differs between ranks {ranks[0]} and {rank}, and {how}")
        key = split, tuple(leaf.length for leaf in same)
        if split.axis is not None and indexes.setdefault(key, len(cuts)) == len(cuts):
            cuts.append(_cut(name, *key))
        of_leaves.append(indexes.get(key, -1))
    return Layout(tuple(cuts), tuple(of_leaves))


def _size(ranges: Sequence[Range]) -> int:
    return sum(stop - start for start, stop in ranges)


def _cut(name: str, split: Split, lengths: tuple[int, ...]) -> Cut:
    length = sum(lengths)
    if not split.heads and split.parts == 1:
        return Cut(split, tuple(((sum(lengths[:at]), sum(lengths[: at + 1])),) for at in range(len(lengths))))
    if heads := split.heads:  # Several parts may have the same key-value head, so the sum may be too much.
        units = split.parts * sum(
            heads if kind == "q" else split.kv_heads or heads for kind in split.layout or "q"
        )
        length = units * (lengths[0] // _size(ranges_of(split, units, len(lengths))[0]))
    ranges = tuple(ranges_of(split, length, len(lengths)))
    if tuple(map(_size, ranges)) != lengths:
        raise ValueError(
            f"the ranks' lengths of {_called(name)} are {list(lengths)}, which do not fit {split}"
        )
    return Cut(split, ranges)


def pieces_for(layout: Layout, workers: int) -> list[list[list[Piece]]]:
    """For each of so many workers, what makes up its share of each cut. Raises `ValueError`."""
    shares: list[list[list[Piece]]] = [[] for _ in range(workers)]
    for split, old in layout.cuts:
        runs = [
            (p, *each, _size(ranges[:at])) for p, ranges in enumerate(old) for at, each in enumerate(ranges)
        ]
        length = max(stop for _, _, stop, _ in runs)
        for share, wanted in zip(shares, ranges_of(split, length, workers), strict=True):
            share.append(pieces := list[Piece]())
            for at, end in wanted:
                while at < end:
                    part, start, stop, offset = next(run for run in runs if run[1] <= at < run[2])
                    pieces.append((part, offset + at - start, offset + min(stop, end) - start))
                    at = min(stop, end)
    return shares


def join(layout: Layout, plan: tuple[list[int], list[list[Piece]]], *values: Any) -> Any:
    """One worker's new value. `plan` has the part that each of `values` is, and its share."""
    parts, share = plan
    leaves = {part: [leaf for _, leaf in _leaves(value)] for part, value in zip(parts, values, strict=False)}

    def made(at: int, cut: int) -> Any:
        first = leaves[parts[0]][at]
        if cut < 0:  # A view would keep the whole of its part in memory.
            return copy.deepcopy(first) if _is_array(first) else first
        axis = (layout.cuts[cut].split.axis or 0) % first.ndim
        before, pieces = (slice(None),) * axis, share[cut] or [(parts[0], 0, 0)]
        runs = [leaves[part][at][(*before, slice(start, stop))] for part, start, stop in pieces]
        if not is_tensor(first):
            return np.concatenate(runs, axis, dtype=first.dtype)
        torch = sys.modules["torch"]
        tensor = torch.cat([each.detach() for each in runs], axis)
        if isinstance(first, torch.nn.Parameter):
            return torch.nn.Parameter(tensor, first.requires_grad)
        return tensor.requires_grad_(first.requires_grad)

    return _with_leaves(values[0], (made(*each) for each in enumerate(layout.of_leaves)).__next__)
