"""`torch.compile` breaks its graph at what it cannot trace, and leaves Oarlock's own code alone."""

import pytest
import torch
import torch.distributed as dist

import oarlock


def overlap(x):
    work = dist.all_reduce(y := x * 2, async_op=True)
    later = work.get_future().then(lambda future: future.value()[0] + 1)
    work.wait()
    return y + later.wait()


def broadcast(x):
    dist.broadcast(y := x * 2, 1)
    return y + 1


def swap(x):
    peer, y = dist.get_rank() ^ 1, torch.empty_like(x)
    for work in dist.batch_isend_irecv(
        [dist.P2POp(dist.isend, x * 2, peer), dist.P2POp(dist.irecv, y, peer)]
    ):
        work.wait()
    return y + 1


def own_calls(x):
    oarlock.send(x * 2, oarlock.rank() ^ 1)
    return oarlock.group(range(4)).allreduce(oarlock.recv(oarlock.rank() ^ 1) + 1) * 2


def compare(function):
    files = []

    def backend(graph, _):
        files.extend(node.meta.get("stack_trace") or "" for node in graph.graph.nodes)
        return graph.forward

    compiled = torch.compile(function, backend=backend)
    for size in (2, 2, 3):
        assert compiled(x := torch.arange(size) + 10.0 * dist.get_rank()).equal(function(x))
    return bool(files) and not any(oarlock.__path__[0] in each for each in files)


@pytest.mark.parametrize("function", [overlap, broadcast, swap, own_calls])
def test_a_graph_breaks_at_a_collective(torch_session, function):
    assert torch_session.call(compare, function).gather() == [True] * 4


def train():
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 1))
    compiled = torch.compile(model, backend="aot_eager")
    for _ in range(3):
        compiled(torch.full((2,), dist.get_rank() + 0.0)).sum().backward()
    return model.module.weight.grad.tolist()


def test_a_data_parallel_model_compiles(torch_session):
    assert torch_session.call(train).gather() == [[[4.5, 4.5]]] * 4
