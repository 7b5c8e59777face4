"""Refuses a rule that cuts an attention head in two, or may do so, by the model's config.json."""

from __future__ import annotations

import re
from collections.abc import Collection, Mapping

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.checkpoint_config import (
    Config,
    Section,
    count_in,
    find_section,
    sections_of,
)
from oarlock._controller.transfer.checkpoint_rules import Split, cut_of

_ATTENTION = r"\w*(?:attn|attention)\."
_PROJECTION = re.compile(
    rf"""(?:^|\.)(?:
        (?P<q>q_proj|wq|(?:q|kv)_b_proj|{_ATTENTION}(?:self\.)?query)
      | (?P<kv>[kv]_proj|w[kv]|{_ATTENTION}(?:self\.)?(?:key|value))
      | (?P<qkv>qkv_proj|[wW]?qkv|query_key_value|W_pack)
      | (?P<o>o_proj|{_ATTENTION}(?:wo|out_proj|(?:output\.)?dense))
    )(?:\.base_layer|\.linear)?\.(?:q?weight|weight_packed|(?:weight[._])?blocks|bias)$""",
    re.VERBOSE,
)
"""The usual names of the tensors that have heads: "o" along its inputs, and the rest along their outputs."""
_TOWERS = {"vision_config": re.compile("vision|visual|image"), "audio_config": re.compile("audio|speech")}
"""A model's other towers have heads of their own. By the section that describes each, its tensors' names."""
_HEADS = "num_attention_heads", "num_heads", "n_heads", "n_head", "attention_heads"


class Heads:
    def __init__(self, config: Config) -> None:
        model, self._error = config.model, config.error
        self._are_stated = any(key.endswith(_HEADS) for section in sections_of(model) for key in section)
        self._text = find_section(model, "text_config", "llm_config", "language_config") or model
        self._towers = {
            names: find_section(model, key) or (model if names.search(str(model.get("model_type"))) else {})
            for key, names in _TOWERS.items()
        }

    def refuse_cut(
        self,
        name: str,
        split: Split,
        parts: Collection[TensorSlice],
        lengths: Mapping[int, int],
        letters: Mapping[str, int],
    ) -> None:
        """`lengths` are those of the logical axes, and `letters` says which are outputs and inputs."""
        if split.axis is None or not parts or not (self._are_stated or self._error):
            return
        if not (match := _PROJECTION.search(name)):
            return
        first, (along, across) = next(iter(parts)), ("i", "o") if match["o"] else ("o", "i")
        axis, stored = first.axis, first.stored_shape[first.axis]
        cuts = filter(None, (cut_of(axis, part.ranges or (), stored) for part in parts))
        edges = {edge for cut in cuts for each in cut.ranges for edge in each}
        if axis != letters.get(along) or not edges:
            return
        section = next((each for names, each in self._towers.items() if names.search(name)), self._text)
        heads = count_in(section, f"{'decoder' if 'decoder' in name else 'encoder'}_attention_heads", *_HEADS)
        # That asks to cut anywhere, unless a packed axis happens to have a word for each query head.
        if split.heads == stored != heads:
            return
        count = _count(section, heads, str(match.lastgroup), lengths.get(axis), lengths.get(letters[across]))
        if not count and not split.heads:
            why = f", or mend this: {self._error}" if self._error else ". Those in config.json do not fit it"
            raise ValueError(f"its heads are unknown, so use Split({axis}, heads=...){why}")
        if any(edge * count % stored for edge in edges):
            more = ", kv_heads=..., layout=..." if match["kv"] or match["qkv"] else ""
            raise ValueError(
                f"by config.json it has {count} heads along axis {axis}, and the rule cuts one."
                f" Use Split({axis}, heads=...{more}), or only heads={stored} if you mean to cut anywhere"
            )


def _count(section: Section, heads: int, kind: str, length: int | None, across: int | None) -> int:
    """A tensor's heads, or 0 unless the configuration accounts for its shape."""
    hidden = count_in(section, "embed_dim", "hidden_size", "d_model", "n_embd", "dim")
    sources = None, hidden, count_in(section, "q_lora_rank"), count_in(section, "kv_lora_rank")
    if not heads or (hidden and across not in sources):
        return 0
    kv_heads = count_in(section, "num_key_value_heads", "num_kv_heads", "n_kv_heads") or heads
    count = {"kv": kv_heads, "qkv": heads + 2 * kv_heads}.get(kind, heads)
    width = count_in(section, "head_dim", "kv_channels") or hidden // heads
    # A query's head may have a gate beside it, and latent attention's heads have several widths.
    plain, rotary, value = (count_in(section, f"{key}_head_dim") for key in ("qk_nope", "qk_rope", "v"))
    widths = width, 2 * width * (kind == "q"), plain + rotary, plain + value, value
    return count if length in [count * each for each in widths] else 0
