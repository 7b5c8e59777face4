"""Refuses a rule that cuts an attention head in two, where the model's config.json shows that."""

from __future__ import annotations

import contextlib
import json
import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from oarlock._codec.tensor_slices import TensorSlice
from oarlock._controller.transfer.safetensors_headers import parsing
from oarlock._os.limits import exhaustion

_HEADS_ALONG = (
    re.compile(r"(?:^|\.)(?:[qkv]_proj|qkv_proj|w[qkv])\.(?:weight|bias)$"),
    re.compile(r"(?:^|\.)(?:o_proj|attention\.wo)\.weight$"),
)
"""By axis, the usual names of the tensors that have heads along it."""
_TOWERS = {"vision_config": re.compile("vision|visual|image"), "audio_config": re.compile("audio|speech")}
"""A model's other towers have heads of their own. By the section that describes each, its tensors' names."""


def read_config(checkpoint: Path) -> Any:
    """None if there is none, or the error that kept it from being read. Only some rules need it."""
    path = (checkpoint if checkpoint.is_dir() else checkpoint.parent) / "config.json"
    if not os.path.lexists(path):
        return None
    try:
        with parsing(path, "a model's configuration") as file:
            return json.load(file)
    except (OSError, ValueError) as error:
        if exhaustion(error):
            raise
        return error


def _widths(config: Any, name: str) -> tuple[int, int] | None:
    """Of the tower that has this tensor, and of one of its heads."""
    # Other programs have a config.json too. Latent attention's heads have several widths.
    with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError, ZeroDivisionError):
        tower = next((key for key, names in _TOWERS.items() if names.search(name)), None)
        section = config[tower] if tower else config.get("text_config") or config
        hidden = int(section["hidden_size"])
        if "kv_lora_rank" not in section:
            return hidden, int(section.get("head_dim") or hidden // int(section["num_attention_heads"]))
    return None


def refuse_cut_heads(name: str, parts: Iterable[TensorSlice], config: Any) -> None:
    for part in parts:
        if part.ranges is None or part.axis > 1 or not _HEADS_ALONG[part.axis].search(name):
            return
        if isinstance(config, Exception):
            raise ValueError(
                f"its heads are unknown, so use Split({part.axis}, heads=...), or mend this: {config}"
            )
        hidden, width = _widths(config, name) or (0, 0)
        shape, length = part.stored_shape, part.stored_shape[part.axis]
        if not width or length % width or (len(shape) == 2 and shape[1 - part.axis] != hidden):
            return  # The config does not describe this tensor.
        if any(edge % width for edges in part.ranges for edge in edges):
            raise ValueError(
                f"by config.json it has {length // width} heads along axis {part.axis}, and the rule cuts"
                f" one. Use Split({part.axis}, heads=...), with heads={length} if you mean to cut anywhere"
            )
