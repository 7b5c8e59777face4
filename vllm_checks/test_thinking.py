"""However often a request leaves the batch, its budget forces what vLLM's would if it had stayed."""

import random
from types import SimpleNamespace

import torch
from vllm.v1.sample.logits_processor import MoveDirectionality
from vllm.v1.sample.thinking_budget_state import ThinkingBudgetStateHolder

from oarlock.vllm._thinking import replay_thinking

PHRASES = SimpleNamespace(reasoning_start_token_ids=[1, 2], reasoning_end_token_ids=[3, 4, 5])
PIECES = [[0]] * 8 + [[1, 2], [3, 4, 5], [3], [1]]


def answer(seed, is_disturbed):
    rng, faults = random.Random(seed), random.Random(-seed)
    prompt, wishes = ([token for each in rng.choices(PIECES, k=count) for token in each] for count in (9, 60))
    params, tokens = SimpleNamespace(thinking_token_budget=rng.randrange(9)), []
    joining = SimpleNamespace(removed=[], moved=[], added=[(0, params, prompt, tokens)])
    holder = ThinkingBudgetStateHolder(PHRASES, 1, 0, torch.device("cpu"), False)
    if is_disturbed:
        replay_thinking(SimpleNamespace(thinking_budget_state_holder=holder))
    holder.sync_batch(joining)
    for wish in wishes:
        if is_disturbed and faults.random() < 0.3:
            holder.sync_batch(joining)
            for _ in range(faults.randrange(3)):  # Its cache is computed again in pieces.
                holder.update_state([tokens], None)
        holder.update_state([tokens], None)
        tokens.append(holder.apply_to_logits(torch.eye(6)[[wish]], False, None).argmax().item())
    return tokens, wishes


def test_the_same_tokens_are_forced():
    forced = 0
    for seed in range(500):
        tokens, wishes = answer(seed, False)
        assert answer(seed, True)[0] == tokens, f"seed {seed}"
        forced += tokens != wishes
    assert forced > 250


def test_a_request_that_moves_into_a_finished_ones_row_gets_none_of_its_budget():
    holder = ThinkingBudgetStateHolder(PHRASES, 2, 0, torch.device("cpu"), False)
    replay_thinking(SimpleNamespace(thinking_budget_state_holder=holder))
    added = [
        (row, SimpleNamespace(thinking_token_budget=each), [1, 2], []) for row, each in enumerate([0, None])
    ]
    holder.sync_batch(SimpleNamespace(removed=[], added=added, moved=[]))
    holder.sync_batch(
        SimpleNamespace(removed=[], added=[], moved=[(1, 0, MoveDirectionality.UNIDIRECTIONAL)])
    )
    holder.update_state([[]], None)
    assert holder.apply_to_logits(torch.eye(6)[[0]], False, None).argmax().item() == 0
