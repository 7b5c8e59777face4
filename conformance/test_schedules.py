"""A schedule of `torch.distributed.pipelining` outlives a bad step, and keeps nothing of it."""

import pytest
import torch
import torch.distributed as dist
from torch.distributed import pipelining

import oarlock


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2, preload=["torch", "torch.distributed.pipelining"], stall_timeout_s=60) as started:
        started.send(dist.init_process_group, "oarlock")
        yield started


@pytest.mark.parametrize("kind", ["GPipe", "1F1B", "Interleaved1F1B", "InterleavedZeroBubble"])
def test_the_step_after_a_bad_one_has_its_own_losses_and_gradients(session, kind):
    def build():
        count, stages = 4 if "Interleaved" in kind else 2, []
        for index in range(dist.get_rank(), count, 2):
            layer = torch.nn.Linear(4, 4) if index else torch.nn.Embedding(10, 4)
            stages.append(pipelining.PipelineStage(layer, index, count, torch.device("cpu")))
        make = getattr(pipelining, f"Schedule{kind}")
        schedule = make(stages if count > 2 else stages[0], 4, loss_fn=lambda y, _: y.square().sum())
        return schedule, torch.nn.ModuleList(each.submod for each in stages)

    def train(pipeline, x):
        (schedule, layers), losses = pipeline, []
        layers.zero_grad()
        schedule.step(target=x, losses=losses) if dist.get_rank() else schedule.step(x)
        return [each.item() for each in losses], [each.grad.tolist() for each in layers.parameters()]

    def step(tokens):
        with session.step():
            result = session.call(train, pipeline, torch.tensor(tokens))
        return result.gather()

    pipeline = session.call(build)
    expected = step(range(8))
    with pytest.raises(oarlock.CommandError, match="failed to run forward"):
        step([9, 9, 9, 9, 9, 9, 9, 10])
    assert step(range(8)) == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="torch adds each microbatch's gradients in place"
)
def test_a_bad_step_leaves_no_gradients(session):
    def build():
        layer = torch.nn.Linear(4, 4) if dist.get_rank() else torch.nn.Embedding(10, 4)
        stage = pipelining.PipelineStage(layer, dist.get_rank(), 2, torch.device("cpu"))
        schedule = pipelining.Schedule1F1B(stage, 4, loss_fn=lambda y, _: y.square().sum())
        return schedule, layer

    def step(pipeline, x):
        pipeline[0].step(target=x) if dist.get_rank() else pipeline[0].step(x)

    pipeline = session.call(build)
    with session.step():
        result = session.call(step, pipeline, torch.tensor([9] * 7 + [10]))
    with pytest.raises(oarlock.CommandError, match="failed to run forward"):
        result.gather()
    assert session.call(lambda each: each[1].weight.grad is None, pipeline).get()
