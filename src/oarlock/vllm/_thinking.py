"""Keeps a request's thinking budget through a change of workers, or any other preemption.

vLLM starts that state from the prompt whenever a request joins the batch, and moves it on once for each step.
So it is shown each earlier length of the output here, exactly once.
"""

from __future__ import annotations

from types import SimpleNamespace
from typing import Any

from vllm.v1.sample.logits_processor import MoveDirectionality
from vllm.v1.sample.thinking_budget_state import ThinkingBudgetStateHolder


class _Replaying(ThinkingBudgetStateHolder):  # type: ignore[misc]
    def sync_batch(self, update: Any) -> None:
        """vLLM leaves a finished request's state to one without a budget that moves into its row."""
        if update:
            super().sync_batch(SimpleNamespace(removed=update.removed, added=update.added, moved=()))
            for move in update.moved:
                replaced = () if move[2] == MoveDirectionality.SWAP else [move[1]]
                super().sync_batch(SimpleNamespace(removed=replaced, added=(), moved=[move]))

    def _update_think_state(self, state: dict[str, Any]) -> None:
        tokens = state["output_tok_ids"]
        self._find_last_sequence_index = _find_at_end
        try:
            for length in range(state.get("next_length", 0), len(tokens) + 1):
                state.update(output_tok_ids=tokens[:length], force_index=[])
                super()._update_think_state(state)
                state.update(next_length=length + 1, last_force_index=state["force_index"])
        finally:
            del self._find_last_sequence_index
        state.update(output_tok_ids=tokens, force_index=state["last_force_index"])


def _find_at_end(tokens: list[int], phrase: list[int]) -> int:
    """The rest was searched at earlier lengths. Searching it again would take a long answer minutes."""
    return len(tokens) - len(phrase) if phrase and tokens[-len(phrase) :] == phrase else -1


def replay_thinking(input_batch: Any) -> None:
    if holder := input_batch.thinking_budget_state_holder:
        holder.__class__ = _Replaying
