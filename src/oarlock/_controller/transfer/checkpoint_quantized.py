"""Refuses a rule unless each rank's share of a quantized layer stands for one slice of the logical weight."""

from __future__ import annotations

import contextlib
import dataclasses
import math
from collections.abc import Collection, Mapping
from fractions import Fraction
from typing import NamedTuple

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._codec.tensors import dtype_named
from oarlock._controller.transfer.checkpoint_config import Config
from oarlock._controller.transfer.checkpoint_formats import SCALES, Axis, Evidence, Layout
from oarlock._controller.transfer.checkpoint_layers import Layer, is_narrow
from oarlock._controller.transfer.checkpoint_rules import Cut, Range, Split, cut_of, ranges_of, refusing

_LOAD_WHOLE = "give it to each rank whole, with None or Split(ranks=...)"


def converted_dtype(
    layer: Layer, role: str, tensor: TensorSlice, asked: str | None, default: str | None
) -> str:
    """A scale's error is that of its whole block, so only its own `Split` may ask to round it."""
    stored, dtype = tensor.stored_dtype, asked or default or tensor.stored_dtype
    if role == layer.weight and "absmax" in layer.names:
        if asked not in (None, stored):
            raise ValueError(f"its {stored} only holds packed 4-bit values, so give its Split no dtype")
        return stored
    if dtype == stored or role == "bias" or (role == layer.weight and not is_narrow(tensor)):
        return dtype
    is_wider = dtype_named(dtype).itemsize > dtype_named(stored).itemsize
    if asked == "float16" and not is_wider:
        raise ValueError("a small scale would become zero in float16, so use bfloat16 or leave it as it is")
    return dtype if asked or (is_wider and (stored, dtype) != ("float8_e8m0fnu", "float16")) else stored


class CutLayer(NamedTuple):
    layer: Layer
    layout: Layout
    is_reordered: bool


@dataclasses.dataclass
class LayerCheck:
    wholes: Mapping[str, TensorSlice]
    splits: Mapping[str, Split]
    parts: Mapping[str, Mapping[int, TensorSlice]]
    """By name and rank."""
    config: Config
    _passed: set[object] = dataclasses.field(default_factory=set)
    """A model has thousands of layers, but only a few kinds."""

    def cut_layer(self, layer: Layer, cut_names: Collection[str]) -> CutLayer | None:
        """None unless the layer is loaded and cut. Reads files. Raises `ValueError`."""
        name = layer.names[layer.weight]
        if not (holders := self.parts.get(name)):
            return None
        loaded = {role: parts for role, each in layer.names.items() if (parts := self.parts.get(each))}
        for role, parts in loaded.items():
            if role != "bias" and (lacking := sorted(holders.keys() - parts.keys())):
                with self._refusing(layer.names[role]):
                    raise ValueError(f"ranks {lacking} get {name!r} without it. Give both the same ranks")
        if not (cut := {role for role in loaded if layer.names[role] in cut_names}):
            return None
        with self._refusing(name):
            return CutLayer(layer, *self._layout(layer, cut))

    def check_cuts(self, found: CutLayer) -> None:
        """Raises `ValueError`."""
        layer, layout, is_reordered = found
        choices = [(self.splits.get(each), self.wholes[each].stored_shape) for each in layer.names.values()]
        kind = (*layout.axes.items(), *layout.lengths.items(), *choices, is_reordered)
        if kind not in self._passed:
            self._check_cuts(layer, layout, is_reordered)
            self._passed.add(kind)

    def _refusing(self, name: str) -> contextlib.AbstractContextManager[None]:
        return refusing(name, self.wholes[name].stored_shape)

    def _layout(self, layer: Layer, cut: set[str]) -> tuple[Layout, bool]:
        if self.config.error:
            raise ValueError(f"it is quantized, so {_LOAD_WHOLE}, or mend this: {self.config.error}")
        settings = self.config.quantization
        if isinstance(own := settings.get(layer.names[layer.weight].rpartition(".")[0]), dict):
            settings = settings | own
        tensors = {role: self.wholes[name] for role, name in layer.names.items()}
        evidence = Evidence(tensors, layer.weight, settings)
        by_index = evidence.is_reordered or ("g_idx" in cut and cut.isdisjoint(SCALES))
        if layout := evidence.layout(by_index):
            return layout, evidence.is_reordered
        found = ", ".join(f"{name} {self.wholes[name].stored_shape}" for name in layer.names.values())
        why = (
            f"no known format has quant_method {settings.get('quant_method')!r} with its options, and {found}"
        )
        if "absmax" in tensors:
            why = "bitsandbytes flattens a 4-bit weight, and its state describes only the whole"
        raise ValueError(f"its layer is quantized and cannot be cut: {why}. For each tensor, {_LOAD_WHOLE}")

    def _check_cuts(self, layer: Layer, layout: Layout, is_reordered: bool) -> None:
        weight = layer.names[layer.weight]
        split, holders = self.splits[weight], self.parts[weight]
        with self._refusing(weight):
            if split.axis is not None:
                _step_of(layer, layout, next(iter(holders.values())).axis)
            slices = {rank: _logical(cut_in(part), layout, layer, split) for rank, part in holders.items()}
        for role, name in layer.names.items():
            shape, parts, axes = self.wholes[name].stored_shape, self.parts.get(name, {}), layout.axes[role]
            needed = {rank: _stored(each, axes, shape) for rank, each in slices.items()}
            if not parts:
                # Another call could load it, cut in any way.
                is_spare = role == "bias" or (role == "g_idx" and not is_reordered)
                is_right = is_spare or (role != "g_idx" and not any(needed.values()))
            else:
                # A whole bias may be on one rank only, to enter a sum once.
                is_right = all(cut == (cut_in(parts[r]) if r in parts else None) for r, cut in needed.items())
            if not is_right:
                why = " Its groups are in act-order, so g_idx must find them." * is_reordered
                with self._refusing(name):
                    raise ValueError(
                        f"ranks would not get the part of it that belongs to their part of {weight!r}.{why}"
                        f" {_remedy(needed, shape, split)}"
                    )


def cut_in(part: TensorSlice) -> Cut | None:
    return None if part.ranges is None else cut_of(part.axis, part.ranges, part.stored_shape[part.axis])


def _step_of(layer: Layer, layout: Layout, axis: int) -> Fraction:
    """How many values an index of the weight holds. Raises unless the layer can be cut along that axis."""
    if not (step := layout.axes[layer.weight][axis].step) or not layout.is_known(axis):
        raise ValueError(
            f"it is quantized, and no place is known where axis {axis} can be cut. If the checkpoint"
            " lacks its scales, or config.json its bits, group_size or weight_block_size, add that."
            f" Or else cut another axis, or {_LOAD_WHOLE}"
        )
    return step


def _logical(cut: Cut | None, layout: Layout, layer: Layer, split: Split) -> Cut | None:
    """The values that a part of the weight holds. Raises unless all of the layer can be cut there."""
    if cut is None:
        return None
    step, length = _step_of(layer, layout, cut.axis), layout.lengths[cut.axis]
    ranges = [(start * step, min(stop * step, Fraction(length))) for start, stop in cut.ranges]
    edges = {*(edge for each in ranges for edge in each), Fraction(length, split.parts)} - {length}
    units = [(axis.step.numerator, axis.is_block) for axis in layout.following(cut.axis) if axis.step]
    for unit, is_block in units:
        is_in_one_block = is_block and len(ranges) == 1 and ranges[0][0] // unit == (ranges[0][1] - 1) // unit
        if not is_in_one_block and any(edge % unit for edge in edges):
            count, rest = divmod(length, math.lcm(*(unit for unit, _ in units)) * split.parts)
            remedy = "Split it among fewer ranks, with ranks=..."
            if not rest and not split.heads and count > 1:
                whole_blocks = dataclasses.replace(split, heads=count)
                remedy = f"Use {_spelled(whole_blocks)}, which deals whole ones to at most {count} ranks"
            raise ValueError(
                f"its {length} values along axis {cut.axis} are packed or scaled in blocks of {unit}, and the"
                f" rule cuts one. {remedy}, here and in each layer that shares this dimension"
            )
    return Cut(cut.axis, tuple((int(start), int(stop)) for start, stop in ranges))


def _stored(values: Cut | None, axes: tuple[Axis, ...], shape: tuple[int, ...]) -> Cut | None:
    """The part of a tensor that those values of the weight need."""
    for index, (along, step, _) in enumerate(axes):
        if values and along == values.axis and step:
            ranges: list[Range] = [(start // step, math.ceil(stop / step)) for start, stop in values.ranges]
            return cut_of(index, ranges, shape[index])
    return None


def _remedy(needed: dict[int, Cut | None], shape: tuple[int, ...], weights: Split) -> str:
    if not (cut := next(filter(None, needed.values()), None)):
        return "Each needs all of it, so its rule must be None"
    plain = Split(cut.axis, parts=weights.parts, ranks=weights.ranks)
    for split in (
        dataclasses.replace(weights, axis=cut.axis),
        plain,
        dataclasses.replace(plain, heads=len(needed)),
    ):
        with contextlib.suppress(ValueError):
            ranges = ranges_of(split, shape[cut.axis], len(needed), may_share=True)
            if [cut_of(cut.axis, each, shape[cut.axis]) for each in ranges] == list(needed.values()):
                return f"Its rule must be {_spelled(split)}"
    return f"Split it along axis {cut.axis}, and give both heads={shape[cut.axis] // weights.parts}"


def _spelled(split: Split) -> str:
    given = [each.name for each in dataclasses.fields(split) if getattr(split, each.name) != each.default]
    options = [f", {name}={getattr(split, name)!r}" for name in given if name not in ("axis", "dtype")]
    return f"Split({split.axis}{''.join(options)})"
