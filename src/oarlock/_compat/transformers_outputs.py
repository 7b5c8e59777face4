"""Which of its layers' outputs, such as hidden states, a model of transformers can return."""

from __future__ import annotations

from typing import Any

CAPTURING_MODULE = "transformers.utils.output_capturing"


def register_unpickled_models(capturing: Any) -> None:
    """Only a class's `__init__` enters it in this table, so a model that was sent would return none."""
    if table := getattr(capturing, "_CanRecordRegistry", None):
        look_up = table.get
        table.get = lambda self, model: look_up(self, model) or getattr(model, "_can_record_outputs", 0) or {}
