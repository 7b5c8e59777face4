"""A model that the controller has built gives the same outputs on a worker."""

import torch
from transformers import GPT2Config, GPT2Model

import oarlock


def test_a_sent_transformers_model_gives_its_hidden_states():
    def hidden_states(model):
        with torch.no_grad():
            return model(torch.tensor([[1, 2, 3]]), output_hidden_states=True).hidden_states

    model = GPT2Model(GPT2Config(n_layer=2, n_head=1, n_embd=4, vocab_size=8)).eval()
    with oarlock.Session(1) as session:
        torch.testing.assert_close(session.call(hidden_states, model).get(), hidden_states(model))
