"""Finds a checkpoint's quantized layers: each a weight, with its scales, zeros, indexes and bias.

This goes by names and dtypes, and errs towards finding one. A layer may be cut only if a format fits it.
"""

from __future__ import annotations

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from oarlock._codec.tensor_slices import TensorSlice

_WEIGHT = re.compile(r"(?:^|[._])(qweight|weight_packed|(?:weight[._])?blocks|weight)$")
_ROLE = re.compile(r"weight(?:[._](.+))?|([^.]+)")
_SCALES = "_scale", "_scales", "_scale_inv", "_weight_scale", ".absmax"
_LIKE_A_SCALE = re.compile(r"(?:^|\.)_?(?:[qw]_?|weight_)?(?:scales?|zeros?|codebooks?|absmax)$")
_OF_A_QUANTIZER = re.compile(
    r"(?:^|[._])(?:(?:weight|input)[._]+(?:global_)?(?:scale|zero_point|shift)|scale_inv|absmax|quant_map|SCB)"
    r"(?:s|_inv|_2)?$"
)
_MAY_BE_A_SCALE = re.compile(
    r"^(?!.*(?:norm|\bln)[^.]*\.scale$|.*(?:layer|logit|norm)_scale$)"
    r".*(?:scales?|zeros?|zero_point|codebooks?|absmax|biases)$"
)
_MODULE = re.compile(r"(.*?)(?:(?:^|\.)weight\..*|\.?[^.]*)")
"""Some formats keep a layer's tensors below its weight's name, such as `up.weight._data._data`."""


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
    taken = {name for layer in layers for name in layer.names.values()}
    return layers + _unknown_layers({n: t for n, t in tensors.items() if n not in taken}, is_quantized)


def _unknown_layers(tensors: Mapping[str, TensorSlice], is_quantized: bool) -> list[Layer]:
    """Any narrow matrix that is left may be a weight, under a name that no format here has."""
    least_axes = 1 if is_quantized else 2
    strays = [
        name for name, each in tensors.items() if len(each.stored_shape) >= least_axes and is_narrow(each)
    ]
    modules = defaultdict(list)
    for name in tensors if strays else ():
        modules[_module_of(name)].append(name)
    layers = []
    for name in strays:
        module = _module_of(name)
        beside = [each for each in modules[module] if each != name]
        scales = list(filter(_LIKE_A_SCALE.search, beside))
        # One number beside a mask or an index is more likely the model's own.
        has_scale = any(
            "weight" in name + each or math.prod(tensors[each].stored_shape) > 1 for each in scales
        )
        if (has_scale or is_quantized) and not _LIKE_A_SCALE.search(name):
            own = [
                each
                for each in beside
                if (module and each != f"{module}.bias") or _MAY_BE_A_SCALE.search(each)
            ]
            layers.append(Layer("?", {"?": name} | {each: each for each in own}))
    return layers


def _module_of(name: str) -> str:
    return match[1] if (match := _MODULE.fullmatch(name)) else ""


def lone_scales(names: Iterable[str], may_be_quantized: bool) -> list[str]:
    """Of tensors that are in no layer, the scales. Their weights may be in another file."""
    return [
        name
        for name in names
        if _OF_A_QUANTIZER.search(name) or (may_be_quantized and _MAY_BE_A_SCALE.search(name))
    ]


def _readings(name: str) -> Iterator[tuple[str, str]]:
    """Each way to read a name as a layer's prefix and a role, longest prefix first."""
    for start in reversed([0, *(separator.end() for separator in re.finditer("[._]", name))]):
        if match := _ROLE.fullmatch(name, start):
            yield name[:start], match[1] or match[2] or ""
