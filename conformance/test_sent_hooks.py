"""A module's hooks travel with it, beside those that another process adds."""

import pytest
import torch

import oarlock


def test_a_new_hook_replaces_none_from_another_process(monkeypatch):
    def doubled(model):
        model.register_forward_hook(lambda module, inputs, output: 2 * output)
        return model

    monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
    with oarlock.Session(2) as session:
        model = session.on(0).call(doubled, doubled(torch.nn.Identity())).get()
        model = session.on(1).call(doubled, model).get()
    assert doubled(model)(torch.ones(1)).item() == 16


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="torch's counter follows an unpickled handle")
def test_a_fetched_handle_makes_no_hooks_collide(monkeypatch):
    def doubled(model, keeps_handle=False):
        handle = model.register_forward_hook(lambda module, inputs, output: 2 * output)
        model.handle = handle if keeps_handle else None
        return model

    monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
    with oarlock.Session(1) as session:
        model = doubled(session.call(doubled, torch.nn.Identity(), True).get())
        assert session.call(doubled, model).get()(1) == 8
