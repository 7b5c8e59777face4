"""Reads what the files beside a checkpoint say about its model."""

from __future__ import annotations

import json
import os
import re
from pathlib import Path
from typing import Any, NamedTuple

from oarlock._controller.transfer.safetensors_headers import parsing
from oarlock._os.limits import exhaustion

Section = dict[str, Any]
_QUANTIZERS_FILES = {
    "hf_quant_config.json": "modelopt",
    "quantize_config.json": "gptq",
    "quant_config.json": "awq",
}
_TOWERS = {"vision_config": re.compile("vision|visual|image"), "audio_config": re.compile("audio|speech")}
"""By the section that describes each, its tensors' names."""


class Config(NamedTuple):
    model: Section
    quantization: Section
    error: str = ""
    """What kept it from being read. Only some rules need it, and other programs have a config.json too."""


class Towers:
    """A model's parts for images and sound have sizes and heads of their own."""

    def __init__(self, model: Section) -> None:
        self._text = find_section(model, "text_config", "llm_config", "language_config") or model
        self._others = {
            names: find_section(model, key) or (model if names.search(str(model.get("model_type"))) else {})
            for key, names in _TOWERS.items()
        }

    def section_for(self, tensor: str) -> Section:
        return next((each for names, each in self._others.items() if names.search(tensor)), self._text)


def read_config(checkpoint: Path) -> Config:
    folder = checkpoint if checkpoint.is_dir() else checkpoint.parent
    try:
        model = _read(folder / "config.json")
        quantization = find_section(model, "quantization", "quantization_config", "compression_config")
        for name, method in _QUANTIZERS_FILES.items():
            if not quantization and (found := _read(folder / name)):
                quantization = {"quant_method": method} | (find_section(found, "quantization") or found)
    except (OSError, ValueError) as error:
        if exhaustion(error):
            raise
        return Config({}, {}, str(error))
    return Config(model, quantization)


def _read(path: Path) -> Section:
    if not os.path.lexists(path):
        return {}
    with parsing(path, "a model's configuration") as file:
        return found if isinstance(found := json.load(file), dict) else {}


def sections_of(top: object) -> list[Section]:
    """It and all that it holds, outermost first."""
    sections = [top] if isinstance(top, dict) else []
    for section in sections:
        sections += [each for each in section.values() if isinstance(each, dict)]
    return sections


def find_section(top: Section, *keys: str) -> Section:
    found = (section.get(key) for section in sections_of(top) for key in keys)
    return next((each for each in found if each and isinstance(each, dict)), {})


def as_count(value: Any) -> int:
    """0 for whatever is no positive number."""
    try:
        return max(int(value), 0)
    except (ValueError, TypeError, OverflowError):
        return 0


def count_in(section: Section, *keys: str) -> int:
    """Under the first of these keys that has one, or else 0."""
    return next(filter(None, (as_count(section[key]) for key in keys if key in section)), 0)


def hidden_size(section: Section) -> int:
    return count_in(section, "embed_dim", "hidden_size", "d_model", "n_embd", "dim")
