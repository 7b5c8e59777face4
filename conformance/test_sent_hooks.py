"""A module's hooks travel with it, beside those that another process adds."""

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


def test_a_fetched_handle_makes_no_hooks_collide(monkeypatch):
    def doubled(model, keeps_handle=False):
        handle = model.register_forward_hook(lambda module, inputs, output: 2 * output)
        model.handle = handle if keeps_handle else None
        return model

    monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
    with oarlock.Session(1) as session:
        model = doubled(session.call(doubled, torch.nn.Identity(), True).get())
        assert session.call(doubled, model).get()(1) == 8


def test_a_sent_handle_makes_no_hooks_collide_and_still_removes_its_own():
    def scaled(model, factor):
        model.register_forward_hook(lambda module, inputs, output: factor * output)
        return model

    model = torch.nn.Identity()
    model.handle = model.register_forward_hook(lambda module, inputs, output: 2 * output)
    with oarlock.Session(1) as session:
        model = scaled(session.call(scaled, model, 3).get(), 5)
        assert model(1) == 30
        assert session.call(lambda model: model.handle.remove() or model(1), model).get() == 15
