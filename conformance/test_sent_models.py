"""A model gives the same outputs in the process that it is sent to."""

import torch
from transformers import GPT2Config, GPT2Model, OPTConfig, OPTModel

import oarlock


def test_a_sent_transformers_model_gives_its_hidden_states():
    def hidden_states(model):
        with torch.no_grad():
            return model(torch.tensor([[1, 2, 3]]), output_hidden_states=True).hidden_states

    model = GPT2Model(GPT2Config(n_layer=2, n_head=1, n_embd=4, vocab_size=8)).eval()
    with oarlock.Session(1) as session:
        torch.testing.assert_close(session.call(hidden_states, model).get(), hidden_states(model))


def test_so_does_a_fetched_one():
    config = OPTConfig(num_hidden_layers=2, num_attention_heads=1, hidden_size=4, ffn_dim=4, vocab_size=8)
    with oarlock.Session(1) as session:
        model = session.call(OPTModel, config).get().eval()
    assert len(model(torch.tensor([[1, 2, 3]]), output_hidden_states=True).hidden_states) == 3
