"""Keeps the state of a request's own logits processor through a change of workers, or any other preemption.

vLLM makes it anew whenever a request joins the batch. So it is first shown each earlier length of the output.
"""

from __future__ import annotations

from typing import Any

import torch
from vllm.v1.sample.logits_processor import AdapterLogitsProcessor


def adapters_of(input_batch: Any) -> list[Any]:
    return [each for each in input_batch.logitsprocs.all if isinstance(each, AdapterLogitsProcessor)]


def replay_requests(adapter: Any, vocabulary_size: int) -> None:
    new_state = adapter._new_state

    def new_and_replayed(params: Any, prompt: list[int] | None, output: list[int]) -> Any:
        if state := new_state(params, prompt, output):
            shown: list[int] = []
            for token in output:
                logits = torch.zeros(vocabulary_size)  # The real ones went with the workers.
                logits[token] = 1
                state.func(*state.args[:-1], shown, logits, **state.keywords)
                shown.append(token)
        return state

    adapter._new_state = new_and_replayed
