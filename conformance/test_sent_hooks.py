"""A module's hooks travel with it, beside those that another process adds."""

import torch

import oarlock


def test_a_new_hook_replaces_none_from_another_process(monkeypatch):
    def doubled(model):
        model.register_forward_hook(lambda module, inputs, output: 2 * output)
        return model

    monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
    with oarlock.Session(1) as session:
        model = session.call(doubled, doubled(torch.nn.Identity())).get()
    assert doubled(model)(torch.ones(1)).item() == 8
