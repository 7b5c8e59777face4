"""Which of its layers' outputs, such as hidden states, a model of transformers can return."""

from __future__ import annotations

import functools
from typing import Any

from oarlock._compat.imports import when_imported


@functools.cache
def register_unpickled_models() -> None:
    """Only a class's `__init__` enters it in the table of those, so a model that was sent would have none."""
    when_imported(_ask_the_model, "transformers.utils.output_capturing")


def _ask_the_model(capturing: Any) -> None:
    if table := getattr(capturing, "_CanRecordRegistry", None):
        look_up = table.get
        table.get = lambda self, model: look_up(self, model) or getattr(model, "_can_record_outputs", 0) or {}
