"""Records how a saved value's arrays are divided among its parts, and divides them anew. No I/O.

`divide` and the functions that join run on workers. A pickled `Saved` stores a `Layout` and its `Cut`s.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from oarlock._codec.arrays import allocate
from oarlock._codec.attributes import state_of
from oarlock._codec.blocks import Progress
from oarlock._codec.regions import Region
from oarlock._codec.stored import Reader, Writer, class_name
from oarlock._codec.tensors import is_tensor
from oarlock._controller.saved.model_checks import Tensor, check_model, sample_of, without_layers_in_step
from oarlock._controller.saved.slices import Likeness, Slices, called, is_array, is_plain, joined, leaves_of
from oarlock._controller.transfer.checkpoint_rules import Range, Rule, Split, apply_rule, ranges_of

Axis: TypeAlias = int | Split | Rule
Piece: TypeAlias = tuple[int, int, int]
"""A part, and where a run starts and stops along the axis of its own array."""
Plan: TypeAlias = tuple[list[int], list[list[Piece]]]
"""The parts that one worker reads, and what makes up its share of each cut."""
_WHOLE = Split()
_STRUCTURE = "<structure>"


class Leaf(NamedTuple):
    """As one part has it."""

    name: str
    split: Split
    dtype: str
    """Empty unless it is a plain array."""
    shape: tuple[int, ...]
    likeness: tuple[object, ...]
    """What all parts must agree on: the dtype and the other lengths, or the digest of a whole leaf."""
    heads: Mapping[Range, bytes] = {}
    """The digests of the key-value heads that other parts have too."""


class Cut(NamedTuple):
    split: Split
    ranges: tuple[tuple[Range, ...], ...]
    """What each part has of the axis, in order."""


class Layout(NamedTuple):
    cuts: tuple[Cut, ...]
    """Each distinct one, once."""
    of_leaves: tuple[int, ...]
    """For each leaf, the index of its cut, or -1 if every part has all of it."""
    sample: tuple[Tensor, ...] = ()
    """The arrays that may not be cut for just any number of workers."""


def divide(
    value: Any, axis: Split | Rule, place: Range, on_progress: Progress = bool
) -> tuple[list[Leaf], Slices]:
    """`place` has this part's index, and the number of parts. A last leaf stands for all between the others.

    Raises `ValueError` or `TypeError` if `axis` does not fit the value.
    """
    leaves = list(leaves_of(value))
    digests, with_arrays, uncut = dict[int, bytes](), set[int](), list[Region]()

    def likeness_of(leaf: Any) -> Likeness:
        uncut.extend((likeness := Likeness(leaf, on_progress)).regions)
        return likeness

    for _, leaf in leaves:
        if is_array(leaf):
            with_arrays |= {id(leaf)} if leaf.ndim else set()
        elif id(leaf) not in digests:
            digests[id(leaf)] = (likeness := likeness_of(leaf)).digest
            with_arrays |= {id(leaf)} if likeness.arrays else set()
    ruled = [id(leaf) in with_arrays and not _is_generator(leaf) for _, leaf in leaves]
    if not (names := {name for name, _ in itertools.compress(leaves, ruled)}):
        raise ValueError(
            f"axis needs arrays or tensors, alone or in dicts or lists, not {type(value).__name__}"
        )
    by_name = dict.fromkeys(names, axis) if isinstance(axis, Split) else apply_rule(axis, names)
    if len(by_name) < len(names) or any(each.ranks is not None or each.dtype for each in by_name.values()):
        raise ValueError("save's axis takes no SKIP, and no Split with ranks or dtype")
    splits = [
        by_name[name] if is_ruled else _WHOLE for (name, _), is_ruled in zip(leaves, ruled, strict=True)
    ]
    slices, described = Slices(leaves, splits), []
    for (name, leaf), split in zip(leaves, splits, strict=True):
        dtype, shape = _dtype_and_shape(leaf)
        if split.axis is None:
            digest = digests.get(id(leaf)) or likeness_of(leaf).digest
            described.append(Leaf(name, split, dtype, shape, (digest,)))
            continue
        others = [None if at == split.axis % len(shape) else length for at, length in enumerate(shape)]
        heads = _shared_heads(slices.arrays[slices.numbers[id(leaf)]], split, place, on_progress)
        described.append(Leaf(name, split, dtype, shape, (str(leaf.dtype), *others), heads))
    rest = Likeness(value, on_progress, slices.numbers, with_arrays - slices.numbers.keys())
    if rest.arrays != slices.numbers.keys():
        raise ValueError(
            "axis cannot cut an array that is an attribute of a container or a tensor, or that a container"
            " copies as it is pickled. Save the arrays in a plain dict"
        )
    slices.refuse_overlaps(uncut)
    return [*described, Leaf(_STRUCTURE, _WHOLE, "", (), (rest.digest,))], slices


def _is_generator(leaf: Any) -> bool:
    """Its arrays are its own state."""
    return class_name(type(leaf)).startswith(("numpy.random", "torch._C:Generator"))


def _dtype_and_shape(leaf: Any, of_format1: bool = False) -> tuple[str, tuple[int, ...]]:
    if not is_plain(leaf, of_format1):
        return "", ()
    return str(leaf.dtype if is_tensor(leaf) else leaf.dtype.name).removeprefix("torch."), tuple(leaf.shape)


def _along(array: Any, split: Split, start: int, stop: int) -> Any:
    return array[(*[slice(None)] * ((split.axis or 0) % array.ndim), slice(start, stop))]


def _units(split: Split) -> int:
    """How many heads lie along the whole axis."""
    heads = split.heads or 0
    return split.parts * sum(
        heads if kind == "q" else split.kv_heads or heads for kind in split.layout or "q"
    )


def _shared_heads(array: Any, split: Split, place: Range, on_progress: Progress) -> dict[Range, bytes]:
    if not split.kv_heads or place[1] <= split.kv_heads:
        return {}
    runs = ranges_of(split, _units(split), place[1])[place[0]]
    width, digests = array.shape[split.axis] // _size(runs), {}
    for at, kind in enumerate(str(split.layout) * split.parts):
        if kind != "q":
            head = _along(array, split, width * _size(runs[:at]), width * _size(runs[: at + 1]))
            head = head.contiguous().view(-1) if is_tensor(head) else np.ascontiguousarray(head)
            digests[runs[at]] = Likeness(head, on_progress).digest
    return digests


def layout_of(parts: Sequence[list[Leaf]], ranks: Sequence[int]) -> Layout:
    """Raises `ValueError` unless the parts are slices of the same arrays, and equal in all else."""
    for rank, leaves in zip(ranks, parts, strict=True):
        if [each[:2] for each in leaves] != [each[:2] for each in parts[0]]:
            raise ValueError(f"with axis, ranks {ranks[0]} and {rank} must hold the same items, in one order")
    indexes: dict[tuple[Split, tuple[int, ...]], int] = {}
    cuts, of_leaves = list[Cut](), []
    for same in zip(*parts, strict=True):
        _refuse_differences(same, ranks)
        split, index = same[0].split, -1
        if split.axis is not None:
            key = split, tuple(leaf.shape[split.axis] for leaf in same)
            if (index := indexes.setdefault(key, len(cuts))) == len(cuts):
                cuts.append(_cut(same[0].name, *key))
        of_leaves.append(index)
    layout = Layout(tuple(cuts), tuple(of_leaves[:-1]))
    check_model(sample := _sample(layout, ((each.name, each.dtype, each.shape) for each in parts[0])), cuts)
    return layout._replace(sample=sample)


def _refuse_differences(same: Sequence[Leaf], ranks: Sequence[int]) -> None:
    first, heads = same[0], dict[Range, tuple[int, bytes]]()
    for rank, leaf in zip(ranks, same, strict=True):
        between = f"between ranks {ranks[0]} and {rank}"
        if leaf.likeness != first.likeness and leaf.name == _STRUCTURE:
            raise ValueError(f"the value's containers, attributes or tied arrays differ {between}")
        if leaf.likeness != first.likeness:
            how = "is not split" if leaf.split.axis is None else f"is {first.likeness} and {leaf.likeness}"
            raise ValueError(f"{called(leaf.name)} differs {between}, and {how}")
        for head, digest in leaf.heads.items():
            if (earlier := heads.setdefault(head, (rank, digest)))[1] != digest:
                raise ValueError(
                    f"{called(leaf.name)} differs between ranks {earlier[0]} and {rank}, though with "
                    f"kv_heads={leaf.split.kv_heads} they share a key-value head"
                )


def _length(cut: Cut) -> int:
    return cut.ranges[-1][-1][1]


def _size(ranges: Sequence[Range]) -> int:
    return sum(stop - start for start, stop in ranges)


def _cut(name: str, split: Split, lengths: tuple[int, ...]) -> Cut:
    length = sum(lengths)
    is_one_run = split.parts == len(split.layout or "q") == 1 and (split.layout == "q" or not split.kv_heads)
    if is_one_run and not length % (split.heads or 1):
        return Cut(split, tuple(((sum(lengths[:at]), sum(lengths[: at + 1])),) for at in range(len(lengths))))
    if units := _units(split):  # Several parts may have the same key-value head, so the sum may be too much.
        length = units * (lengths[0] // _size(ranges_of(split, units, len(lengths))[0]))
    ranges = tuple(ranges_of(split, length, len(lengths)))
    if tuple(map(_size, ranges)) != lengths:
        raise ValueError(
            f"the ranks' lengths of {called(name)} are {list(lengths)}, which do not fit {split}"
        )
    return Cut(split, ranges)


def _cuts_for(layout: Layout, workers: int) -> list[Cut]:
    return [Cut(cut.split, tuple(ranges_of(cut.split, _length(cut), workers))) for cut in layout.cuts]


def _sample(layout: Layout, leaves: Iterable[tuple[str, str, tuple[int, ...]]]) -> tuple[Tensor, ...]:
    """From the name, dtype and shape of each leaf of any one part."""
    tensors = []
    for (name, dtype, [*shape]), index in zip(leaves, layout.of_leaves, strict=False):
        if index >= 0:
            shape[layout.cuts[index].split.axis or 0] = _length(layout.cuts[index])
        tensors += [(name, dtype, tuple(shape), index)] if dtype else []
    return sample_of(tensors, [_length(cut) for cut in layout.cuts])


def pieces_for(layout: Layout, workers: int) -> list[list[list[Piece]]]:
    """For each of so many workers, what makes up its share of each cut. Raises `ValueError`."""
    shares: list[list[list[Piece]]] = [[] for _ in range(workers)]
    check_model(layout.sample, new := _cuts_for(layout, workers))
    for (_, old), (_, needs) in zip(layout.cuts, new, strict=True):
        runs = [
            (p, *each, _size(ranges[:at])) for p, ranges in enumerate(old) for at, each in enumerate(ranges)
        ]
        for share, wanted in zip(shares, needs, strict=True):
            share.append(pieces := list[Piece]())
            for at, end in wanted:
                while at < end:
                    part, start, stop, offset = next(run for run in runs if run[1] <= at < run[2])
                    pieces.append((part, offset + at - start, offset + min(stop, end) - start))
                    at = min(stop, end)
    return shares


def around_new_slices(
    reader: Reader, rest: Any, layout: Layout, plan: Plan, slices: Sequence[Mapping[int, Any]]
) -> Any:
    """One worker's new value, from the rest of any part, and the slices of each part that it reads."""
    (parts, share), made = plan, {}
    by_part = dict(zip(parts, slices, strict=True))
    for at, first in slices[0].items():
        split, pieces = layout.cuts[cut := layout.of_leaves[at]].split, share[cut] or [(parts[0], 0, 0)]
        runs = [_along(by_part[part][at], split, start, stop) for part, start, stop in pieces]
        made[at] = joined(runs, (split.axis or 0) % first.ndim, [each[at] for each in slices])
    own = allocate(len(rest))  # A view would keep the whole of its part in memory.
    own[:] = rest
    return reader._replace(slices=made).read(own)


def with_copies(layout: Layout, parts: list[int]) -> list[int]:
    """Those parts, and all that share a head with one. A save of format 1 did not compare the copies."""
    held = [(cut.ranges, {run for part in parts for run in cut.ranges[part]}) for cut in layout.cuts]
    return sorted({*parts, *(at for ranges, runs in held for at, own in enumerate(ranges) if runs & {*own})})


def check_format1(layout: Layout, value: Any, workers: int) -> None:
    """Its layout has no sample, and its save could not be asked for heads. Raises `ValueError`."""
    sample = _sample(
        layout, ((name, *_dtype_and_shape(leaf, of_format1=True)) for name, leaf in leaves_of(value))
    )
    new = _cuts_for(layout, workers)
    check_model(without_layers_in_step(sample, layout.cuts, new), new, checks_projections=False)


def _refuse_attributes_of_a_slice(name: str, leaves: list[Any]) -> None:
    """A subclass's attributes may be what gives its elements their meaning, as a scale does."""
    states = [Likeness(state_of(each), bool) for each in leaves if not is_plain(each)]
    if any(each.arrays or each.digest != states[0].digest for each in states):
        raise ValueError(
            f"the attributes of {called(name)} hold arrays, or differ by rank: restore it on as many workers"
        )


def join(layout: Layout, plan: Plan, *values: Any) -> Any:
    """The same from whole values, as parts of format 1 give. Raises `ValueError` unless they are slices."""
    splits = [layout.cuts[cut].split if cut >= 0 else _WHOLE for cut in layout.of_leaves]
    slices = [Slices(list(leaves_of(value)), splits, of_format1=True) for value in values]
    for part, each in zip(plan[0], slices, strict=True):
        lengths = {at: array.shape[splits[at].axis] for at, array in each.arrays.items()}
        if lengths != {at: _size(layout.cuts[layout.of_leaves[at]].ranges[part]) for at in slices[0].arrays}:
            raise ValueError("the parts are not slices of the same arrays: restore them on as many workers")
    for at, same in enumerate(zip(*map(leaves_of, values), strict=True)):
        if at in slices[0].arrays:
            _refuse_attributes_of_a_slice(name := same[0][0], [leaf for _, leaf in same])
            places = [(part, len(layout.cuts[0].ranges)) for part in plan[0]]
            heads = (
                _shared_heads(s.arrays[at], splits[at], p, bool) for s, p in zip(slices, places, strict=True)
            )
            _refuse_differences([Leaf(name, splits[at], "", (), (), each) for each in heads], plan[0])
    rest = (writer := Writer()).block(values[0], slices[0].numbers).whole()
    reader = Reader({class_name(each): each for each in writer.classes})
    if len(reader.classes) < len(writer.classes):
        raise ValueError("two of the value's classes have one name: restore it on as many workers")
    return around_new_slices(reader, rest, layout, plan, [each.arrays for each in slices])
