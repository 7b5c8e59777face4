"""The backend under what PyTorch builds on it, and where it does more than gloo."""

import threading
import time
from datetime import timedelta
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.testing import assert_close

import oarlock

LARGE = 4 << 20
"""Elements. More than any link buffers."""
CHECKS = {}


def check(function):
    """Registers a function that every worker runs, with its rank."""
    CHECKS[function.__name__] = function
    return function


def run_check(name):
    CHECKS[name](dist.get_rank())
    return name


def mlp():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 16), nn.ReLU(), nn.Linear(16, 8))


def batch(rank):
    return torch.randn(5, 8, generator=torch.Generator().manual_seed(rank))


@check
def the_default_group_is_the_session(rank):
    assert (rank, dist.get_world_size(), dist.get_backend()) == (oarlock.rank(), 4, "oarlock")


@check
def the_short_way_to_a_sum_keeps_what_torch_does_before_one(rank):
    class Spy(torch.overrides.TorchFunctionMode):
        def __torch_function__(self, function, types, args=(), kwargs=None):
            seen.append(function)
            return function(*args, **kwargs or {})

    seen, x = [], torch.ones(3)
    with Spy():
        dist.all_reduce(x)
    assert seen[0] is dist.all_reduce and x[0] == 4
    with dist._coalescing_manager():
        dist.all_reduce(x)
        assert x[0] == 4
    assert x[0] == 16
    with mock.patch.object(dist.distributed_c10d, "AllreduceOptions", side_effect=AssertionError):
        assert dist.all_reduce(tensor=x, group=dist.group.WORLD) is None and x[0] == 64


@check
def any_layout_is_filled_in_place(rank):
    for view in (lambda x: x.T, lambda x: x[::2, 1:], lambda x: x[:, 0], lambda x: x[1, 1]):
        whole, expected = torch.full((4, 6), rank + 1.0), torch.full((4, 6), rank + 1.0)
        dist.all_reduce(view(whole))
        view(expected).fill_(10)
        assert whole.equal(expected)
        dist.broadcast(view(whole.fill_(rank)), 2)
        assert (view(whole) == 2).all()
        dist.recv(view(whole), rank - 1) if rank % 2 else dist.send(view(whole).fill_(7), rank + 1)
        assert (view(whole) == 7).all()
    gathered = torch.zeros(2, 8).T
    dist.all_gather_into_tensor(gathered, torch.full((2, 1), rank + 0.0).expand(2, 2))
    assert gathered[:, 0].tolist() == [0, 0, 1, 1, 2, 2, 3, 3]


@check
def tensors_stay_as_they_were(rank):
    dist.all_reduce(parameter := nn.Parameter(torch.ones(3)))
    assert parameter.tolist() == [4] * 3 and parameter.requires_grad
    assert parameter.untyped_storage().resizable()
    with torch.inference_mode():
        dist.all_reduce(x := torch.ones(3, 2).T, async_op=True).get_future().wait()
    assert (x == 4).all()


@check
def an_output_may_hold_its_input(rank):
    whole = torch.arange(8.0) * (rank + 1)
    dist.reduce_scatter_tensor(mine := whole[2 * rank : 2 * rank + 2], whole)
    dist.all_gather_into_tensor(whole, mine)
    assert whole.equal(torch.arange(8.0) * 10)


@check
def parts_may_be_unequal_and_integers_of_any_width(rank):
    parts = [torch.empty(count, dtype=torch.int16) for count in range(4)]
    dist.all_gather(parts, torch.full((rank,), 20_000, dtype=torch.int16))
    dist.reduce_scatter(mine := torch.empty(rank, dtype=torch.int16), parts)
    assert mine.tolist() == [80_000 - 2**16] * rank
    dist.all_to_all(parts, [torch.full((rank,), peer, dtype=torch.int16) for peer in range(4)])
    assert [part.tolist() for part in parts] == [[rank] * count for count in range(4)]


@check
def a_collective_finishes_while_its_caller_does_something_else(rank):
    for size in (1, 1, 1, LARGE):  # Prompt waits come first, since the helper thread then starts lazily.
        dist.all_reduce(torch.ones(1), async_op=True).wait()
        x = torch.ones(size)
        if rank == 0:
            work = dist.all_reduce(x, async_op=True)
            assert not work._finished
            oarlock.send(None, 1)
            oarlock.recv(1)  # Rank 1 answers only once the collective is over.
            work.wait()
        else:
            rank == 1 and oarlock.recv(0)
            dist.all_reduce(x)
            rank == 1 and oarlock.send(None, 0)
        assert (x == 4).all()


@check
def blocking_collectives_queue_behind_nonblocking_ones(rank):
    tensors = [torch.full((1000 * n + 1,), float(n)) for n in range(20)]
    works = [dist.all_reduce(x, async_op=True) for x in tensors]
    assert oarlock.allreduce(1) == 4
    assert all(work.is_completed() for work in works)
    assert [x[-1].item() for x in tensors] == [4 * n for n in range(20)]


@check
def large_messages_cross_while_a_collective_runs(rank):
    received = torch.empty(LARGE)
    operations = [(dist.isend, torch.full((LARGE,), rank + 0.0)), (dist.irecv, received)]
    works = dist.batch_isend_irecv([dist.P2POp(op, x, rank ^ 2) for op, x in operations])
    dist.barrier()
    while not all(work.is_completed() for work in works):
        time.sleep(0.001)
    assert (received == rank ^ 2).all()


@check
def a_receive_from_any_source_says_who_sent(rank):
    x = torch.tensor([rank])
    if rank:
        dist.send(x + 10, 0, tag=2)
        dist.send(x, 0, tag=1)
        oarlock.send("own", 0)
    else:
        assert sorted((dist.recv(x, tag=1), x.item()) for _ in range(3)) == [(1, 1), (2, 2), (3, 3)]
        assert [oarlock.recv(peer) for peer in (1, 2, 3)] == ["own"] * 3
        assert sorted((dist.recv(x, tag=2), x.item()) for _ in range(3)) == [(1, 11), (2, 12), (3, 13)]


@check
def groups_keep_their_messages_apart(rank):
    other, x = dist.new_group(), torch.zeros(1)
    if rank == 0:
        dist.send(torch.ones(1), 3, other)
        dist.send(torch.ones(1) * 2, 3)
    elif rank == 3:
        assert [(dist.recv(x, 0, group), x.item()) for group in (None, other)] == [(0, 2), (0, 1)]


@check
def a_wait_can_time_out_and_be_repeated(rank):
    x = torch.ones(1)
    if rank == 0:
        works = [dist.irecv(x, 1), dist.barrier(async_op=True)]
        for work in works:
            with pytest.raises(RuntimeError, match="timed out"):
                work.wait(timedelta(seconds=0.02))
        oarlock.send(None, 1)
        assert all(work.wait() for work in works) and x.item() == 5
    else:
        if rank == 1:
            oarlock.recv(0)
            dist.send(x * 5, 0)
        dist.barrier()


@check
def another_thread_may_call(rank):
    thread = threading.Thread(target=dist.all_reduce, args=[x := torch.ones(2)])
    thread.start()
    thread.join()
    assert x.tolist() == [4, 4]


@check
def what_cannot_be_done_is_refused_before_it_starts(rank):
    ones, mesh = torch.ones(4), init_device_mesh("cpu", (4,))
    for call, message in [
        (lambda: dist.all_gather([torch.ones(2)] * 4, torch.ones(2, device="meta")), "on the CPU"),
        (lambda: dist.broadcast(torch.eye(2).to_sparse(), 0), "dense tensors"),
        (lambda: dist.all_reduce(torch.eye(2).to_sparse(), dist.ReduceOp.MAX), "only sum"),
        (lambda: dist.all_reduce(distribute_tensor(ones, mesh)), "to_local"),
        (lambda: dist.all_reduce(ones, dist._make_nccl_premul_sum(2.0)), "PREMUL_SUM"),
        (lambda: dist.all_gather([ones], ones), "each of the group's 4 ranks"),
        (lambda: dist.all_gather_into_tensor(torch.ones(5), ones), "16 elements"),
        (lambda: dist.all_to_all_single(ones, ones, [1] * 4, [2] * 4), "cannot split"),
        (lambda: dist.isend(ones, rank), "itself"),
    ]:
        with pytest.raises((RuntimeError, ValueError), match=message):
            call()


@check
def functional_collectives_work(rank):
    world, x = dist.group.WORLD, torch.arange(4.0) + rank
    total = torch.arange(4.0) * 4 + 6
    assert functional.all_reduce(x, "sum", world).equal(total)
    assert functional.all_reduce(x, "avg", world).equal(total / 4)
    assert functional.broadcast(x, 3, world).equal(torch.arange(4.0) + 3)
    assert functional.all_gather_tensor(x[:1], 0, world).equal(torch.arange(4.0))
    assert functional.reduce_scatter_tensor(x, "sum", 0, world).equal(total[rank : rank + 1])
    assert functional.all_to_all_single(x, None, None, world).equal(x)
    assert functional.permute_tensor(x, [1, 2, 3, 0], world)[0] == (rank - 1) % 4
    assert [each.tolist() for each in functional.all_reduce_coalesced([x, x[:1]], "max", world)] == [
        [3, 4, 5, 6],
        [3],
    ]
    dist.all_reduce(unwaited := functional.all_reduce(x, "sum", world))
    assert unwaited.equal(total * 4)


@check
def dtensors_redistribute_on_a_mesh(rank):
    mesh, whole = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp")), torch.arange(35.0).view(5, 7)
    x = distribute_tensor(whole * (rank == 0), mesh, [Shard(0), Shard(1)])
    for placements in ([Shard(1), Shard(0)], [Replicate(), Shard(1)], [Shard(0), Shard(0)]):
        assert (x := x.redistribute(mesh, placements)).full_tensor().equal(whole)
    left, right = (
        distribute_tensor(each, mesh["tp"], [Shard(axis)]) for each, axis in ((whole, 1), (whole.T, 0))
    )
    assert (product := left @ right).placements == (Partial(),)
    assert product.redistribute(placements=[Shard(0)]).full_tensor().equal(whole @ whole.T)


@check
def a_tensor_parallel_model_compiles_as_one_graph(rank):
    plan = {"0": ColwiseParallel(), "2": RowwiseParallel()}
    model = parallelize_module(mlp(), init_device_mesh("cpu", (4,)), plan)

    def step(x):
        dist.all_reduce(y := model(x) * 2)
        return y + 1

    with torch.no_grad():
        for function in (step, torch.compile(step, fullgraph=True)):
            assert_close(function(batch(0)), mlp()(batch(0)) * 8 + 1)


@check
def data_parallel_training_matches_one_process(rank):
    expected, sharded = mlp(), fully_shard(mlp(), mesh=init_device_mesh("cpu", (4,)))
    replicated = nn.parallel.DistributedDataParallel(mlp(), bucket_cap_mb=1e-4, find_unused_parameters=True)
    for _ in range(3):
        expected(torch.cat([batch(each) for each in range(4)])).square().mean().backward()
        for model in (sharded, replicated):
            model(batch(rank)).square().mean().backward()
    gradients = [parameter.grad for parameter in expected.parameters()]
    assert_close([parameter.grad for parameter in replicated.parameters()], gradients)
    assert_close([parameter.grad.full_tensor() for parameter in sharded.parameters()], gradients)


@check
def a_futures_callback_may_start_and_wait_for_a_collective(rank):
    model = nn.parallel.DistributedDataParallel(mlp(), bucket_cap_mb=1e-4)
    state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=0.5)
    model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
    for _ in range(5):
        model.zero_grad()
        model(batch(rank)).square().mean().backward()
    gradients = oarlock.allgather(model.module[0].weight.grad)
    assert gradients.any() and (gradients == gradients[0]).all()


@pytest.mark.parametrize("name", CHECKS)
def test_on_every_rank(torch_session, name):
    assert torch_session.call(run_check, name).gather() == [name] * 4


def start_sum():
    time.sleep(0.02 * oarlock.rank())
    dist.all_reduce(x := torch.ones(LARGE), async_op=True)
    return x


def test_a_command_ends_only_when_its_collectives_have(torch_session):
    assert torch_session.call(lambda x: x.min().item(), torch_session.call(start_sum)).gather() == [4] * 4


def sum_after(key, waiting_rank):
    if oarlock.rank() == waiting_rank:
        oarlock.store().wait([key], 60)
    dist.all_reduce(x := torch.ones(2))
    oarlock.store().set(key, b"")
    return functional.all_reduce(x, "sum", dist.group.WORLD).tolist()


def test_one_group_serves_two_streams_at_once(torch_session):
    stream = torch_session.stream()
    held_up = torch_session.call(sum_after, "second stream done", 1)
    overtaking = stream.call(sum_after, "second stream done", None)
    assert held_up.gather() == overtaking.gather() == [[16, 16]] * 4


def restart_process_group():
    results = []
    for backend in ("oarlock", "gloo", "gloo", "oarlock"):
        dist.init_process_group(backend)
        dist.all_reduce(x := torch.ones(1))
        results.append(x.item())
        dist.destroy_process_group()
    with pytest.raises(ValueError, match="uses the session's ranks"):
        dist.init_process_group("oarlock", rank=0, world_size=1)
    return results


def test_a_preloaded_torch_can_make_its_default_group_again():
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        assert session.call(restart_process_group).gather() == [[2] * 4] * 2
