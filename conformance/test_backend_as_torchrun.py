"""Rarer uses of torch give what they give in one process, or under torchrun with gloo."""

import pytest
import torch
import torch.distributed as dist
from test_open_backend import status_of

import oarlock


def test_every_rendezvous_of_a_script_gives_the_same_store_and_splits_no_later_group(tmp_path):
    source = """
rank, store = dist.get_rank(), lambda: next(dist.rendezvous("env://"))[0]
for _ in range(rank + 1):
    store().add("count", 1)
dist.barrier()
assert store().add("count", 0) == 3
dist.destroy_process_group()
dist.init_process_group("gloo")
dist.group.WORLD.get_group_store().add("ranks", 1)
dist.barrier()
assert dist.group.WORLD.get_group_store().add("ranks", 0) == 2
"""
    assert status_of(source, tmp_path) == 0


def test_a_coalesced_sum_counts_shared_memory_once(torch_session):
    def run():
        tied, whole = torch.ones(1), torch.ones(4)
        dist.group.WORLD.allreduce_coalesced([tied, whole[:3], tied, whole[::2]]).wait()
        return tied.tolist() + whole.tolist()

    assert torch_session.call(run).gather() == [[4, 4, 4, 4, 1]] * 4


def test_splitting_a_group_is_refused_with_the_remedy():
    with oarlock.Session(1, preload=["torch"]) as session:
        session.send(dist.init_process_group, "oarlock")
        with pytest.raises(oarlock.CommandError, match="new_group"):
            session.call(lambda: dist.group.WORLD.split_group([0])).get()


def test_a_workers_new_hook_replaces_none_that_came_with_the_module(monkeypatch):
    def add_hook(model):
        model.register_forward_hook(lambda module, inputs, output: 2 * output)
        return model

    monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
    with oarlock.Session(1, preload=["torch"]) as session:
        model = session.call(add_hook, add_hook(torch.nn.Identity()))
        assert session.call(model, torch.ones(1)).get() == 4
