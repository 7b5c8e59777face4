"""Refuses a rule that cuts an attention head in two, where the model's config.json shows that."""

from __future__ import annotations

import contextlib
import json
import re
from collections.abc import Iterable
from pathlib import Path

from oarlock._codec.tensor_slices import TensorSlice

_HEADS_ALONG = (
    re.compile(r"(?:^|\.)(?:[qkv]_proj|qkv_proj|w[qkv])\.(?:weight|bias)$"),
    re.compile(r"(?:^|\.)(?:o_proj|attention\.wo)\.weight$"),
)
"""By axis, the usual names of the tensors that have heads along it."""


def head_width(checkpoint: Path) -> int | None:
    folder = checkpoint if checkpoint.is_dir() else checkpoint.parent
    # Other programs have a config.json too. Latent attention's heads have several widths.
    with contextlib.suppress(OSError, ValueError, LookupError, TypeError, AttributeError, ZeroDivisionError):
        if (path := folder / "config.json").is_file() and "kv_lora_rank" not in (
            config := json.loads(path.read_bytes())
        ):
            return int(config.get("head_dim") or config["hidden_size"] // config["num_attention_heads"])
    return None


def refuse_cut_heads(name: str, parts: Iterable[TensorSlice], width: int) -> None:
    for part in parts:
        if part.ranges is None or part.axis > 1 or not _HEADS_ALONG[part.axis].search(name):
            return
        length = part.stored_shape[part.axis]
        if not length % width and any(edge % width for edges in part.ranges for edge in edges):
            raise ValueError(
                f"by config.json it has {length // width} heads along axis {part.axis}, and the rule cuts"
                f" one. Use Split({part.axis}, heads=...), with heads={length} if you mean to cut anywhere"
            )
