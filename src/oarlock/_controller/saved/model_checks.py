"""Puts a saved value's cuts through `load_checkpoint`'s checks, as if it were a checkpoint with no config."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from fractions import Fraction
from typing import TypeAlias

from msgspec.structs import replace

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.checkpoint_checks import check_splits
from oarlock._controller.transfer.checkpoint_config import Config
from oarlock._controller.transfer.checkpoint_layers import find_layers, lone_scales
from oarlock._controller.transfer.checkpoint_projections import is_projection, may_be_fused
from oarlock._controller.transfer.checkpoint_rules import Range, Split

Tensor: TypeAlias = tuple[str, str, tuple[int, ...], int]
"""An array's name, its dtype, the shape of the whole, and the index of its cut or else -1."""
Cuts: TypeAlias = Sequence[tuple[Split, Sequence[tuple[Range, ...]]]]
"""Each has every worker's ranges."""
_OF_A_MODEL, _A_SCALE = re.compile("weight|proj"), re.compile("(scale|absmax|codebook|SCB)[^.]*$")
_NUMBERED = re.compile(r"(.*(?:^|\.)\d+\.)?(.*)", re.DOTALL)


def sample_of(tensors: Iterable[Tensor], lengths: Sequence[int]) -> tuple[Tensor, ...]:
    """Those that the checks look at. A handle stores these, so one of each kind of layer stands for all.

    `lengths` are those of the cuts' whole axes.
    """
    layers = defaultdict[str, list[Tensor]](list)
    for tensor in tensors:
        layers[_NUMBERED.sub(r"\1", tensor[0], count=1)].append(tensor)
    kinds: dict[object, list[Tensor]] = {}
    for prefix, layer in layers.items():
        kinds.setdefault((*((name.removeprefix(prefix), *rest) for name, *rest in layer),), layer)
    sample = [tensor for layer in kinds.values() for tensor in layer]
    cut, quantized = {name: lengths[index] for name, _, _, index in sample if index >= 0}, set[str]()
    for found in find_layers(_wholes(sample), False):
        weight, names = found.names[found.weight], found.names.values()
        # Most saved values are no models. Other arrays can only part from their scales if the lengths differ.
        may_part = _OF_A_MODEL.search(weight) or len({cut[name] for name in names if name in cut}) > 1
        if may_part and any(_A_SCALE.search(name) for name in names if name != weight):
            quantized.update(names)
    quantized.update(filter(_OF_A_MODEL.search, lone_scales((each[0] for each in sample), False)))
    return tuple(
        each for each in sample if each[0] in quantized or is_projection(each[0]) or may_be_fused(each[0])
    )


def without_layers_in_step(sample: Sequence[Tensor], *cuts: Cuts) -> list[Tensor]:
    """For format 1, whose save could not be refused. Each worker has the same fraction of all that is cut.

    That is right in any format, unless ranks share a block, as they may with FP8's `scale_inv`.
    """
    indexes, left_out = {name: index for name, _, _, index in sample}, set[str]()
    for layer in find_layers(_wholes(sample), False):
        own = {indexes[name] for name in layer.names.values()} - {-1}
        if "scale_inv" not in layer.names and all(
            len({_fractions(c[at][1]) for at in own}) < 2 for c in cuts
        ):
            left_out.update(layer.names.values())
    return [each for each in sample if each[0] not in left_out]


def _fractions(shares: Sequence[tuple[Range, ...]]) -> tuple[Fraction, ...]:
    return tuple(Fraction(edge, shares[-1][-1][1] or 1) for runs in shares for run in runs for edge in run)


def _wholes(tensors: Iterable[Tensor]) -> dict[str, TensorSlice]:
    return {name: TensorSlice(b"", 0, dtype, shape, dtype) for name, dtype, shape, _ in tensors}


def check_model(
    sample: Sequence[Tensor],
    cuts: Cuts,
    checks_projections: bool = True,
) -> None:
    """Raises `ValueError`."""
    if not (sample and cuts):
        return
    wholes, splits, parts = _wholes(sample), {}, {}
    for name, _, shape, index in sample:
        splits[name], parts[name] = Split(), dict.fromkeys(range(len(cuts[0][1])), whole := wholes[name])
        if index >= 0:
            splits[name], shares = cuts[index]
            axis = (splits[name].axis or 0) % len(shape)
            parts[name] = {rank: replace(whole, axis=axis, ranges=each) for rank, each in enumerate(shares)}
    layers = find_layers(wholes, False)
    for layer in layers:
        indexes = [layer.names[role] for role in ("g_idx", "shape") if role in layer.names]
        if indexes and any(splits[name].axis is not None for name in layer.names.values()):
            raise ValueError(
                f"axis cannot cut the quantized layer of {indexes[0]!r}, which describes the whole weight."
                " Save it with no axis, and use load_checkpoint for another number of workers"
            )
    try:
        check_splits(
            wholes,
            splits,
            parts,
            Config({}, {}),
            layers,
            will_be_cut=True,
            checks_projections=checks_projections,
        )
    except ValueError as error:
        raise ValueError(
            f"axis must cut as load_checkpoint would with no config.json, and that {error}"
        ) from None
