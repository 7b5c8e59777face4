"""The quantized formats: which values of the logical weight each stored index stands for.

A format gives each tensor's shape, in terms of the weight's outputs `o` and inputs `i`:

    i      an index for each value
    i/8    an index for every 8 values
    i/w    32-bit words, packed with values of the layer's number of bits
    i/g    equal groups, so the shapes give their size
    i/b    blocks, of which the last may be short, so the shapes do not give their size
    i/?    an order that cannot be cut
    16     an axis of that length, which every rank needs whole

`|` separates alternatives. Stacked experts add axes in front. A tensor with one value, or one for each
expert, needs no entry. Any other tensor without one means that the format does not fit.
"""

from __future__ import annotations

import math
import re
from collections.abc import Mapping
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from oarlock._codec.tensor_slices import SliceReader, TensorSlice
from oarlock._controller.transfer.checkpoint_config import Section, as_count, count_in, sections_of


class _Format(NamedTuple):
    method: str
    """A pattern for `_method_of`, which must match if the configuration names a method."""
    dtypes: str
    """A pattern for the weight's dtype."""
    shapes: dict[str, str]
    """By role. The weight comes first."""


SCALES = "scale", "scales", "scale_inv", "SCB"
_GRID = "o/b i/b | o | o/b 1 i/b 1"
_FORMATS = {
    "GPTQ": _Format(
        r"gptq( gptq(_v2)?)*|(intel/)?auto.round.*",
        "int32",
        {"qweight": "i/w o", "scales": "i/b o", "qzeros": "i/b o/w", "g_idx": "i"},
    ),
    "AWQ": _Format(
        r"awq( gemm)*|(intel/)?auto.round.*",
        "int32",
        {"qweight": "i o/8", "scales": "1 o | i/g o", "qzeros": "1 o/8 | i/g o/8"},
    ),
    "AWQ for GEMV": _Format(
        r"awq( gemv)+", "int32", {"qweight": "o i/8", "scales": "o i/?", "qzeros": "o i/?"}
    ),
    "compressed-tensors, integers": _Format(
        r"compressed.tensors( pack-quantized| mixed-precision)?",
        "int32",
        {"packed": "o i/w", "scale": "o/b i/b", "zero_point": "o i/b | o/w i/b", "g_idx": "i"},
    ),
    "compressed-tensors, FP4": _Format(
        r"compressed.tensors( ..fp4-pack-quantized| mixed-precision)?",
        "uint8",
        {"packed": "o i/2", "scale": "o i/16 | o i/32"},
    ),
    "ModelOpt, INT4": _Format(r"modelopt.* (w4a\d+_awq|mixed.*)", "uint8", {"": "o/2 i", "scale": "o i/g"}),
    "NVFP4 and MXFP4": _Format(
        r"modelopt(.*fp4.*|.*mixed.*)?|mxfp4|quark", "uint8", {"": "o i/2", "scale": "o i/16 | o i/32"}
    ),
    "MXFP4 in blocks": _Format("mxfp4", "uint8", {"blocks": "o i/32 16", "scales": "o i/32"}),
    "MLX": _Format("mlx", "uint32", {"": "o i/w", "scales": "o i/g", "biases": "o i/g"}),
    "bitsandbytes, 8 bits": _Format("bitsandbytes", "int8", {"": "o i", "SCB": "o"}),
    "FP8 and INT8": _Format(
        r"(fbgemm_|mx)?fp8|modelopt.*|quark|compressed.tensors( \w+-quantized| dense| mixed-precision)?",
        r"b?float.*|int8",
        {"": "o i", "scale": _GRID, "scale_inv": _GRID, "zero_point": _GRID},
    ),
}
_IN_ANY_FORMAT = {"bias": "o", "pre_quant_scale": "i"}


class Axis(NamedTuple):
    """A stored axis of one of a layer's tensors."""

    along: int | None = None
    """The weight's axis that it follows. None if every rank needs all of it."""
    step: Fraction | None = None
    """How many logical values an index stands for. None if that is unknown."""
    is_block: bool = False
    """Whether ranks that divide those values can each use a copy of the index."""


class Layout(NamedTuple):
    axes: dict[str, tuple[Axis, ...]]
    """By role."""
    lengths: dict[int, int]
    """The logical lengths of the weight's axes, where they are known."""
    letters: dict[str, int]
    """Which of the weight's axes are "o" and "i"."""

    def following(self, along: int) -> list[Axis]:
        return [axis for axes in self.axes.values() for axis in axes if axis.along == along]

    def is_known(self, along: int) -> bool:
        return all(axis.step for axis in self.following(along))


class Evidence:
    """What a layer's tensors and the configuration show of its format. Reads its small indexes."""

    def __init__(self, tensors: Mapping[str, TensorSlice], weight: str, settings: Section) -> None:
        self._tensors, self._weight, self._method = tensors, weight, _method_of(settings)
        self._shape = tensors[weight].stored_shape
        groups = (group.get("weights") for group in sections_of(settings.get("config_groups")))
        self._schemes = [settings, *(each for each in groups if isinstance(each, dict))]
        self._inputs = as_count(shape[0, -1]) if (shape := self._rows("shape")).size else 0
        index = self._rows("g_idx")
        self._group = int(np.count_nonzero(index[:1] == 0))
        in_order = np.arange(index.shape[1]) // self._group if self._group else -1  # -1 stands for no index.
        self.is_reordered = bool((index != in_order).any())
        """Whether a group's inputs lie apart, as after GPTQ's act-order."""

    def layout(self, by_index: bool) -> Layout | None:
        """None if it is unknown. `by_index` is whether ranks find an input's group through `g_idx`."""
        dtype = self._tensors[self._weight].stored_dtype
        formats = [
            each.shapes | _IN_ANY_FORMAT
            for each in _FORMATS.values()
            if next(iter(each.shapes)) == self._weight
            and re.fullmatch(each.dtypes, dtype)
            and (not self._method or re.fullmatch(each.method, self._method))
        ]
        # Some models stack their experts as (inputs, outputs).
        orders = (1, -1) if len(self._shape) > 2 and not self._weight else (1,)
        fits = [fit for each in formats for order in orders if (fit := self._fit(each, order, by_index))]
        fits = [fit for fit in fits if all(map(fit.is_known, range(len(self._shape))))] or fits
        if fits and all(fit.axes == fits[0].axes for fit in fits):
            if self._tensors.keys().isdisjoint(SCALES):
                # They may be in another file, or under another name.
                letters = "io" if any(map(_block_shape, self._schemes)) else "i"
                fits[0].axes["absent scales"] = tuple(Axis(fits[0].letters[each]) for each in letters)
            return fits[0]
        return self._whole_experts() if formats else None

    def _whole_experts(self) -> Layout | None:
        axes = {}
        for role, tensor in self._tensors.items():
            axes[role] = (Axis(),) * len(shape := tensor.stored_shape)
            if not _is_for_all(role, shape):
                if len(self._shape) < 3 + (self._weight == "blocks") or shape[0] != self._shape[0]:
                    return None
                axes[role] = (Axis(0, Fraction(1)), *axes[role][1:])
        return Layout(axes, {0: self._shape[0]}, {})

    def _fit(self, shapes: dict[str, str], order: int, by_index: bool) -> Layout | None:
        terms = shapes[self._weight].split()[::order]
        if (stacked := len(self._shape) - len(terms)) < 0:
            return None
        layout = Layout({}, dict(enumerate(self._shape[:stacked])), {})
        for axis, term in enumerate(terms, stacked):
            if not term.isdigit():
                layout.letters[term[0]] = axis
                if step := self._fixed_step(term[2:]):
                    layout.lengths[axis] = (term[0] == "i" and self._inputs) or int(self._shape[axis] * step)
        experts = tuple(Axis(axis, Fraction(1)) for axis in range(stacked))
        for role, tensor in self._tensors.items():
            shape = tensor.stored_shape
            if _is_for_all(role, shape):
                layout.axes[role] = (Axis(),) * len(shape)
                continue
            sizes = shape[stacked:]
            options = [each.split()[::order] for each in shapes.get(role, "2" * (role == "shape")).split("|")]
            for option in (*options, ["1"] * len(sizes)):
                if shape[:stacked] == self._shape[:stacked] and len(option) == len(sizes):
                    axes = [
                        self._axis(*each, tensor, layout, by_index)
                        for each in zip(option, sizes, strict=True)
                    ]
                    if all(axes):
                        layout.axes[role] = (*experts, *filter(None, axes))
                        break
            else:
                return None
        return layout

    def _axis(self, term: str, size: int, tensor: TensorSlice, layout: Layout, by_index: bool) -> Axis | None:
        """None if the term does not fit an axis of this size."""
        if term.isdigit():
            return Axis() if size == int(term) else None
        along, divisor = layout.letters[term[0]], term[2:]
        if divisor == "b" and (size == 1 or (by_index and term[0] == "i")):
            return Axis()
        if not (length := layout.lengths.get(along)) or not size:
            return Axis(along)
        if divisor == "b":
            # Readers accept part of a two-dimensional block, but not part of a group.
            has_groups = self._group or any(count_in(each, "group_size") for each in self._schemes)
            step = self._block(term[0], length, size, tensor)
            return Axis(along, step, not (self._weight or has_groups)) if size <= length else None
        if divisor == "g":
            return None if length % size else Axis(along, Fraction(length, size))
        step = self._fixed_step(divisor)
        return None if step and math.ceil(length / step) != size else Axis(along, step)

    def _fixed_step(self, divisor: str) -> Fraction | None:
        if divisor != "w":
            return None if divisor == "?" else Fraction(int(divisor or 1))
        # A layer's own tensors come first, since a model may mix widths.
        stated, shown = {count_in(each, "bits", "num_bits") for each in self._schemes} - {0}, set()
        values, words = self._inputs, self._shape[-1:]
        if zeros := self._tensors.get("qzeros"):
            values, words = self._shape[-1], zeros.stored_shape[-1:]
        if values:
            shown = {bits for bits in range(1, 9) if (math.ceil(values * bits / 32),) == words}
            stated &= shown
        widths = stated or shown
        return Fraction(32, widths.pop()) if len(widths) == 1 else None

    def _block(self, letter: str, length: int, count: int, scale: TensorSlice) -> Fraction | None:
        if count == length:
            return Fraction(1)
        stated = set()
        for scheme in self._schemes:
            if block := _block_shape(scheme):
                stated.add(as_count(block[letter == "i"]))
            elif letter == "i":
                stated.add(self._group or count_in(scheme, "group_size"))
        sizes = {size for size in stated if size and math.ceil(length / size) == count}
        # A scale of one byte is for 32 values, which may be packed in 16 bytes. Other blocks default to 128.
        usual = (16, 32, 128) if scale.stored_dtype in ("uint8", "float8_e8m0fnu") else (128,)
        sizes = sizes or {size for size in usual if size * count == length}
        return Fraction(sizes.pop()) if len(sizes) == 1 else None

    def _rows(self, role: str) -> np.ndarray:
        if not (tensor := self._tensors.get(role)) or not (count := math.prod(tensor.stored_shape)):
            return np.empty((0, 0), int)
        reader = SliceReader(tensor)
        values = np.frombuffer(reader.read(0, count * reader.dtype.itemsize), reader.dtype)
        return values.reshape(math.prod(tensor.stored_shape[:-1]), -1)


def _is_for_all(role: str, shape: tuple[int, ...]) -> bool:
    return math.prod(shape) <= 1 or (role == "shape" and len(shape) == 1)


def _block_shape(scheme: Section) -> list[object]:
    block = scheme.get("weight_block_size") or scheme.get("block_structure")
    return block if isinstance(block, list) and len(block) == 2 else []


def _method_of(settings: Section) -> str:
    """The method and its variants, such as "awq gemm". One that orders its bytes anew may keep the shapes."""
    if not (method := str(settings.get("quant_method") or "").lower()):
        return ""
    keys = ["version"] * (method == "awq") + ["checkpoint_format", "format", "quant_algo"]
    return " ".join([method, *(str(settings[key]).lower() for key in keys if settings.get(key))])
