"""PyTorch's collectives are refused like Oarlock's own, after an error of some ranks that nobody has seen."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

import oarlock
from tests.support.processes import until
from tests.support.work import Gate


def fail_on_rank_1():
    if oarlock.rank() == 1:
        raise ZeroDivisionError("planted")


def start(x):
    return dist.all_reduce(x, async_op=True)


FORMS = {
    "blocking": dist.all_reduce,
    "wait": lambda x: start(x).wait(),
    "future": lambda x: start(x).get_future().wait(),
    "never waited for": start,
    "functional": lambda x: x.copy_(functional.all_reduce(x, "sum", dist.group.WORLD).wait()),
}


def add_up(form):
    FORMS[form](x := torch.ones(1))
    return x


def is_refused():
    try:
        add_up("wait")
    except oarlock.CollectiveRefused:
        return True
    return False


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2, preload=["torch"], on_error=lambda _: None) as session:
        session.call(dist.init_process_group, "oarlock").get()
        yield session


@pytest.mark.parametrize("form", FORMS)
def test_a_refused_collective_fails_its_command_and_the_session_lives(session, form):
    failed = session.call(fail_on_rank_1)
    session.send(add_up, form)
    with pytest.raises(oarlock.CommandError, match=f"command {failed.command} failed on rank 1"):
        session.call(add_up, form).get()
    assert session.call(is_refused).gather() == [True, True]
    for text in ("planted", "is refused"):
        with pytest.raises(oarlock.CommandError, match=text):
            session.sync()
    assert session.call(add_up, form).get() == 2


def layers(wrap=None):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)).double()
    return wrap(model) if wrap else model


def shard(model):
    from torch.distributed.fsdp import fully_shard

    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    for module in *model, model:
        fully_shard(module, mesh=mesh)
    return model


def forward(model):
    model.zero_grad()
    return model(torch.ones(1, 4).double()).square().sum()


def step(model):
    forward(model).backward()
    gradients = [each.grad for each in model.parameters()]
    return [getattr(each, "full_tensor", each.detach)().sum().item() for each in gradients]


@pytest.mark.parametrize("wrap", [torch.nn.parallel.DistributedDataParallel, shard])
def test_a_refused_step_of_a_parallel_model_says_so_and_can_be_issued_again(session, wrap):
    with session.busy(120):
        model = session.call(layers, wrap)
        for _ in range(3):
            failed = session.call(fail_on_rank_1)
            refused = session.call(step, model).fetch().exception()
            assert failed.fetch().exception() and isinstance(refused.exception, oarlock.CollectiveRefused)
            assert session.call(step, model).get() == pytest.approx(step(layers()))


class Summing(torch.autograd.Function):
    """As in tensor parallelism."""

    @staticmethod
    def forward(context, x):
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        dist.all_reduce(gradient.clone())
        return gradient


def shard_with_a_sum(model):
    """By the time of the sum, the last layer has a gradient that has yet to be reduced."""
    from torch.distributed.fsdp import fully_shard

    model[0].register_forward_hook(lambda module, inputs, output: Summing.apply(output))
    return fully_shard(model, mesh=dist.device_mesh.init_device_mesh("cpu", (2,)))


@pytest.mark.parametrize("wrap", [shard, shard_with_a_sum])
def test_a_sharded_model_whose_backward_pass_was_refused_trains_only_after_a_reset(session, wrap):
    with session.busy(120):
        model = session.call(layers, wrap)
        loss, failed = session.call(forward, model), session.call(fail_on_rank_1)
        refused = session.call(torch.Tensor.backward, loss).fetch().exception()
        assert failed.fetch().exception() and isinstance(refused.exception, oarlock.CollectiveRefused)
        with pytest.raises(oarlock.CommandError, match="reset_iter_state"):
            session.call(step, model).get()
        session.send(lambda model: model.reset_iter_state(), model)
        for _ in range(2):
            assert session.call(step, model).get() == pytest.approx(step(layers()))


def test_a_refusal_bars_no_model_that_another_stream_is_training(session, tmp_path):
    def pause_in_backward(model):
        def add_pause(module, inputs, output):
            output.register_hook(lambda _: gates[oarlock.rank()].wait())

        model[0].register_forward_hook(add_pause)
        return shard(model)

    gates, other = [Gate(tmp_path / str(rank)) for rank in range(2)], session.stream()
    with session.busy(120):
        loss = session.call(forward, model := session.call(layers, shard))
        session.sync()
        paused = other.call(step, healthy := other.call(layers, pause_in_backward))
        until(lambda: all(each.reached for each in gates), 120)
        with session.step():
            failed = session.call(fail_on_rank_1)
        refused = session.call(lambda loss, _: loss.backward(), loss, model).fetch().exception()
        assert failed.fetch().exception() and isinstance(refused.exception, oarlock.CollectiveRefused)
        session.call(oarlock.barrier).gather()  # The workers now know that the error was seen.
        for each in gates:
            each.open()
        assert paused.get() == other.call(step, healthy).get() == pytest.approx(step(layers()))
