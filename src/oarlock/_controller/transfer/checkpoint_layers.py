"""Finds a checkpoint's quantized layers: each a weight, with its scales, zeros, indexes and bias.

This goes by names and dtypes, and errs towards finding one. A layer may be cut only if a format fits it.
"""

from __future__ import annotations

import math
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from oarlock._codec.tensor_slices import TensorSlice

_WEIGHT = re.compile(r"(?:^|[._])(qweight|weight_packed|(?:weight[._])?blocks|weight)$")
_ROLE = re.compile(r"weight(?:[._](.+))?|([^.]+)")
_SCALES = "_scale", "_scales", "_scale_inv", "_weight_scale", ".absmax"
_LIKE_A_SCALE = re.compile(r"(?:^|\.)_?(?:[qw]_?|weight_)?(?:scales?|zeros?|codebooks?|absmax)$")


class Layer(NamedTuple):
    weight: str
    """The role of its weight."""
    names: dict[str, str]
    """By role, which is the end of a name less any "weight": "scale" for `up.weight_scale`."""


def is_narrow(tensor: TensorSlice) -> bool:
    """Whether it has a dtype that quantized values are stored in."""
    return tensor.stored_dtype.startswith(("float8", "int", "uint")) and tensor.stored_dtype != "int64"


def find_layers(tensors: Mapping[str, TensorSlice], is_quantized: bool) -> list[Layer]:
    """`is_quantized` is what the configuration says."""
    by_prefix: dict[str, Layer] = {}
    matrices = {name: tensor for name, tensor in tensors.items() if len(tensor.stored_shape) > 1}
    for name, tensor in matrices.items():
        has_scale, match = any(name + suffix in tensors for suffix in _SCALES), _WEIGHT.search(name)
        if match and (is_narrow(tensor) or has_scale):
            role = match[1].removeprefix("weight").lstrip("._")
            by_prefix[name[: match.start(1)]] = Layer(role, {role: name})
        elif is_narrow(tensor) and has_scale:
            by_prefix[name + "_"] = Layer("", {"": name})
    for name in tensors if by_prefix else ():
        for prefix, role in _readings(name):
            if prefix in by_prefix:
                names = by_prefix[prefix].names
                # A second tensor in one role gets a role that no format has.
                names[role if names.get(role, name) == name else f"/{name}"] = name
                break
    layers = [
        layer
        for layer in by_prefix.values()
        if is_quantized or layer.weight in ("qweight", "packed") or set(layer.names) - {layer.weight, "bias"}
    ]
    # What is left of the narrow matrices may be weights under names that no format here has.
    taken = {name for layer in layers for name in layer.names.values()}
    strays = [name for name, tensor in matrices.items() if is_narrow(tensor) and name not in taken]
    scales: dict[str, dict[str, str]] = defaultdict(dict)
    for name in tensors if strays else ():
        if name not in taken and _LIKE_A_SCALE.search(name) and math.prod(tensors[name].stored_shape) > 1:
            scales[name.rpartition(".")[0]][name] = name
    for name in strays:
        beside = scales[name.rpartition(".")[0]]
        if name not in beside and (beside or is_quantized):
            layers.append(Layer("?", {"?": name} | beside))
    return layers


def _readings(name: str) -> Iterator[tuple[str, str]]:
    """Each way to read a name as a layer's prefix and a role, longest prefix first."""
    for start in reversed([0, *(separator.end() for separator in re.finditer("[._]", name))]):
        if match := _ROLE.fullmatch(name, start):
            yield name[:start], match[1] or match[2] or ""
