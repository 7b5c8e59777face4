"""Knows a transformer's projections by their usual names, and which of their axes ranks must divide alike.

A *block* is an attention or a feed-forward network. Its *inner* axis is the outputs of its first projections,
and the inputs of its last. Names can only add refusals.
"""

from __future__ import annotations

import re
from collections.abc import Mapping
from typing import NamedTuple

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.checkpoint_config import Section, hidden_size
from oarlock._controller.transfer.checkpoint_rules import Range, Split, cut_of

_IN_ATTENTION = r"(?:(?<=attn\.)|(?<=[aA]ttention\.))"
_NAME = re.compile(
    rf"""(?:^|(?<=\.))(?:
        (?P<q>q_proj|q_lin|wq|(?:q|kv)_b_proj|{_IN_ATTENTION}(?:self\.)?(?:query|q))
      | (?P<kv>[kv]_proj|[kv]_lin|w[kv]|{_IN_ATTENTION}(?:self\.)?(?:key|value|[kv]))
      | (?P<qkv>qkv_proj|[wW]?qkv|query_key_value|W_pack|c_attn|in_proj(?=_))
      | (?P<o>o_proj|out_lin|{_IN_ATTENTION}(?:[wW]?o|out_proj|c_proj|(?:output\.)?dense))
      | (?P<up>(?:gate|up)_proj|w[13]|fc1|c_fc|dense_h_to_4h|[wW]i(?:_[01])?|intermediate\.dense)
      | (?P<gate_up>gate_up_proj|w1[23])
      | (?P<down>down_proj|w2|fc2|c_proj|dense_4h_to_h|[wW]o|output\.dense)
    )(?:\.base_layer|\.linear)?(?:[._](?:q?weight|weight_packed|(?:weight[._])?blocks|bias))?$""",
    re.VERBOSE,
)
_MAY_BE_FUSED = re.compile(
    r"""(?:^|\.)(?:
        \w*(?:qkv|gate_?up|up_?gate|key_value)\w* | (?:\w+_|w)?(?:qk|kv)(?:_proj|_linear)?
      | in_proj | input_linear | att_proj | linear_fc1
    )(?:\.base_layer|\.linear)?[._](?:q?weight|weight_packed|bias)$""",
    re.VERBOSE | re.IGNORECASE,
)
ATTENTION = "q", "kv", "qkv", "o"


class Projection(NamedTuple):
    """A weight or a bias that a rule splits along its block's inner axis."""

    name: str
    block: str
    kind: str
    """The name of a group in `_NAME`."""
    split: Split
    axis: int
    stored: int
    """The length of that axis in the file, which may pack several values at each index."""
    length: int | None
    across: int | None
    """The logical lengths of the inner axis and the other, if they are known."""
    ranges: dict[int, tuple[Range, ...]]
    """By rank, one for each tensor that `split` takes to be fused."""
    is_certain: bool
    """Otherwise the axis only may be the inner one."""

    def edges(self) -> set[int]:
        cuts = filter(None, (cut_of(self.axis, each, self.stored) for each in self.ranges.values()))
        return {edge for cut in cuts for each in cut.ranges for edge in each}


def is_projection(name: str) -> bool:
    """Stacked experts have no suffix such as `.weight`."""
    match = _NAME.search(name)
    return bool(match and (match.end(str(match.lastgroup)) < len(name) or "experts" in name))


def is_of_experts(name: str) -> bool:
    return any(word in name.lower() for word in ("expert", "moe", "switch"))


def may_be_fused(name: str) -> bool:
    """Whether it is no known projection, but is named as if it held several."""
    return bool(_MAY_BE_FUSED.search(name)) and not is_projection(name)


def projection_of(
    name: str,
    split: Split,
    parts: Mapping[int, TensorSlice],
    wholes: Mapping[str, TensorSlice],
    model: Section,
    quantized: tuple[dict[int, int], dict[str, int]] | None,
) -> Projection | None:
    """`quantized` has a weight's logical lengths, and says which of its axes are "o" and "i"."""
    if not (match := _NAME.search(name)):
        return None
    shape, axis = wholes[name].stored_shape, next(iter(parts.values())).axis
    block, kind, last = name[: match.start()], str(match.lastgroup), len(shape) - 1
    lengths, letters = quantized or (dict(enumerate(shape)), {"o": last - 1, "i": last})
    if name.endswith("bias") or not last:
        letters = {"o": last}
    elif not quantized and match[0].startswith("c_") and _is_transposed(block, wholes, model):
        letters = {"o": last, "i": last - 1}
    inner, outer = (letters.get(each, -1) for each in ("io" if kind in ("o", "down") else "oi"))
    is_certain = True
    if len(shape) == 3 and axis and kind not in ATTENTION:  # Models stack their experts either way round.
        inners = [each for each in (1, 2) if lengths.get(each) != hidden_size(model)] or [1, 2]
        inner, outer, is_certain = axis if axis in inners else -1, 3 - axis, len(inners) == 1
    may_be_convolution = len(shape) > 2 and kind not in ("up", "down") and not is_of_experts(name)
    if may_be_convolution and axis != inner and axis == int(kind == "o"):  # Outputs come first, then inputs.
        inner, outer, is_certain = axis, 1 - axis, False
    if axis != inner:
        return None
    sizes = shape[axis], lengths.get(axis), lengths.get(outer)
    ranges = {rank: part.ranges or () for rank, part in parts.items()}
    return Projection(name, block, kind, split, axis, *sizes, ranges, is_certain)


def _is_transposed(block: str, wholes: Mapping[str, TensorSlice], model: Section) -> bool:
    """GPT-2 stores inputs by outputs. Other models use its names, and do not."""
    if first := wholes.get(f"{block}c_attn.weight") or wholes.get(f"{block}c_fc.weight"):
        return first.stored_shape[:1] < first.stored_shape[1:]
    return model.get("model_type") == "gpt2"
