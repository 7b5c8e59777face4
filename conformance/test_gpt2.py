"""The demo's greedy tokens equal those of the transformers library."""

import os
import signal
from itertools import islice

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from examples.gpt2 import text
from examples.gpt2.checkpoint import DEFAULT_MODEL, Checkpoint
from examples.gpt2.service import open_service
from tests.support.fleet import state_of

NEW_TOKENS = 40
PROMPTS = [
    "The old rowing boat",
    "A",
    "def fibonacci(n):\n    if n < 2:\n",
    "東京は日本の首都です。大阪は",
    "In 1969, after a journey of four days and nearly 240,000 miles, two astronauts climbed down a ladder. "
    "Asked years later what had surprised them most, one of them said:",
]


@pytest.fixture(scope="module")
def expected():
    torch.set_num_threads(1)  # Its threads spin, which is far slower than one thread on a busy machine.
    tokenizer = AutoTokenizer.from_pretrained(DEFAULT_MODEL)
    model = AutoModelForCausalLM.from_pretrained(DEFAULT_MODEL)
    answers = {}
    for prompt in PROMPTS:
        inputs = tokenizer(prompt, return_tensors="pt")
        output = model.generate(
            **inputs, max_new_tokens=NEW_TOKENS, do_sample=False, pad_token_id=tokenizer.eos_token_id
        )
        answers[prompt] = output[0, inputs.input_ids.shape[1] :].tolist()
        assert len(answers[prompt]) == NEW_TOKENS
    return answers


@pytest.mark.parametrize(
    ("workers", "stages", "hosts"),
    [(1, 1, None), (8, 1, None), (12, 1, None), (8, 1, "2"), (8, 2, None), (8, 2, "2")],
)
def test_greedy_tokens_equal_those_of_transformers(expected, workers, stages, hosts):
    checkpoint = Checkpoint()
    with open_service(checkpoint, workers, stages, hosts) as service:
        generated = {
            prompt: list(service.generate(text.encode(checkpoint, prompt, NEW_TOKENS), NEW_TOKENS))
            for prompt in PROMPTS
        }
    assert generated == expected


def test_a_text_that_loses_a_worker_still_equals_that_of_transformers(expected):
    checkpoint = Checkpoint()
    with open_service(checkpoint, 8, 2) as service:
        session = state_of(service.supervisor).session
        tokens = service.generate(text.encode(checkpoint, PROMPTS[0], NEW_TOKENS), NEW_TOKENS)
        before = list(islice(tokens, NEW_TOKENS // 2))
        os.kill(session.members[5].pid, signal.SIGKILL)
        assert [*before, *tokens] == expected[PROMPTS[0]]
        assert state_of(service.supervisor).session.generation != session.generation
