"""The demo's greedy tokens equal those of the transformers library."""

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from examples.gpt2 import text
from examples.gpt2.__main__ import open_session
from examples.gpt2.checkpoint import DEFAULT_MODEL, Checkpoint
from examples.gpt2.engine import Engine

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


@pytest.mark.parametrize(("workers", "hosts"), [(1, None), (8, None), (12, None), (8, "2")])
def test_greedy_tokens_equal_those_of_transformers(expected, workers, hosts):
    checkpoint = Checkpoint()
    with open_session(workers, hosts, "auto") as session:
        engine = Engine(session, checkpoint, checkpoint.shards(workers))
        generated = {
            prompt: list(engine.generate(text.encode(checkpoint, prompt, NEW_TOKENS), NEW_TOKENS))
            for prompt in PROMPTS
        }
    assert generated == expected
