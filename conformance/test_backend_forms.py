"""The less usual ways to call a process group, which gloo allows."""

import contextvars
import dataclasses
import threading
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from torch._subclasses import FakeTensorMode
from torch.distributed import _functional_collectives as functional
from torch.fx.experimental.proxy_tensor import make_fx

import oarlock


def test_destroying_a_group_waits_for_its_collectives(torch_session):
    def run():
        group = dist.new_group()
        threading.Event().wait(0.3 * bool(dist.get_rank()))
        dist.all_reduce(total := torch.ones(1), group=group, async_op=True)
        dist.destroy_process_group(group)
        return total.item()

    assert torch_session.call(run).gather() == [4] * 4


def test_a_groups_methods_take_torchs_keywords(torch_session):
    def run():
        group, limit = dist.group.WORLD, timedelta(minutes=1)
        a, b, c, d = (torch.tensor([float(dist.get_rank())]) for _ in range(4))
        parts = [torch.zeros(1) for _ in range(4)]
        group.broadcast(root=2, tensor=a, timeout=limit).wait()
        group.broadcast(b, 1, limit).wait()
        group.allreduce(c, op=dist.ReduceOp.MAX, timeout=limit).wait()
        group.allgather(input_tensor=d, output_tensors=parts).wait()
        group.reduce(d, op=dist.ReduceOp.MIN, root=3).wait()
        group.barrier(timeout=limit).wait()
        with pytest.raises(TypeError, match="source"):
            group.broadcast(a, source=1)
        return torch.cat([a, b, c, *parts, d]).tolist()

    assert torch_session.call(run).gather()[3] == [2, 1, 3, 0, 1, 2, 3, 0]


@pytest.mark.parametrize("kind", ["meta", "fake"])
def test_tensors_without_elements_move_nothing(torch_session, kind):
    def run():
        with torch.device("meta") if kind == "meta" else FakeTensorMode():
            dist.all_reduce(x := torch.ones(4))
            dist.broadcast(x, 0, async_op=True).wait()
            dist.all_gather([torch.ones(4) for _ in range(4)], x)
            dist.all_to_all_single(torch.ones(4), x)
            dist.send(x, oarlock.rank() ^ 1) if oarlock.rank() % 2 else dist.recv(x, oarlock.rank() ^ 1)

    torch_session.call(run).gather()


def test_a_collective_works_inside_torch_funcs_grad(torch_session):
    def loss(x):
        dist.all_reduce(total := x.detach().clone())
        dist.all_gather_into_tensor(parts := x.new_zeros(8), total)
        return (x * parts[-2:]).sum()

    for gradient in torch_session.call(lambda: torch.func.grad(loss)(torch.ones(2))).gather():
        assert gradient.tolist() == [4, 4]


def test_the_native_fp16_hook_averages_gradients(torch_session):
    def run():
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
        model._register_builtin_comm_hook(dist.BuiltinCommHookType.FP16_COMPRESS)
        model(torch.tensor([dist.get_rank() + 1e-5])).sum().backward()
        return model.module.weight.grad.item()

    assert torch_session.call(run).gather() == [1.5] * 4


def test_torchs_object_collectives_take_a_scripts_class(torch_session):
    @dataclasses.dataclass
    class Report:
        rank: int
        loss: torch.Tensor

    def run():
        dist.all_gather_object(reports := [None] * 4, Report(dist.get_rank(), torch.ones(1)))
        return [(type(each) is Report, each.rank, each.loss.item()) for each in reports]

    assert torch_session.call(run).gather() == [[(True, rank, 1) for rank in range(4)]] * 4


def test_only_some_ranks_need_give_all_to_alls_sizes(torch_session):
    def run():
        sizes = [[1] * 4] * 2 if dist.get_rank() % 2 else []
        dist.all_to_all_single(got := torch.zeros(4), torch.full([4], float(dist.get_rank())), *sizes)
        return got.tolist()

    assert torch_session.call(run).gather() == [[0, 1, 2, 3]] * 4


def test_a_timeout_may_be_none_or_a_number_and_coalesced_lists_may_be_named(torch_session):
    def run():
        group, parts = dist.group.WORLD, [[torch.zeros(1)] for _ in range(4)]
        a, b, c = (torch.tensor([float(dist.get_rank())]) for _ in range(3))
        group.allgather_coalesced(output_lists=parts, input_list=[a]).wait()
        group.broadcast(a, 1, None).wait()
        group.broadcast(b, 2, 60.0).wait()
        group.reduce(c, 0, dist.ReduceOp.MAX, None).wait()
        return torch.cat([a, b, c, *parts[3]]).tolist()

    assert torch_session.call(run).get() == [1, 2, 3, 3]


def test_the_work_of_a_blocking_operation_has_its_results(torch_session):
    def run():
        (options := dist.AllreduceOptions()).asyncOp = False
        work = dist.group.WORLD.allreduce([torch.ones(1)], options)
        return [each.item() for each in work.get_future().wait()], [each.item() for each in work.result()]

    assert torch_session.call(run).gather() == [([4], [4])] * 4


def test_an_irecv_whose_message_came_early_has_it_without_a_wait(torch_session):
    def run():
        if dist.get_rank() == 3:
            dist.send(torch.ones(2), 0, tag=1)
            dist.send(torch.ones(1), 0, tag=2)
        elif not dist.get_rank():
            dist.recv(torch.zeros(1), 3, tag=2)
            work = dist.irecv(early := torch.zeros(2), 3, tag=1)
            seen = early.tolist()
            early += 1
            work.wait()
            return seen, early.tolist()

    assert torch_session.call(run).gather()[0] == ([1, 1], [2, 2])


def test_the_profiler_sees_each_operation(torch_session):
    def run():
        with torch.profiler.profile() as profile:
            dist.all_reduce(total := torch.ones(1))
            dist.broadcast(total, 0, async_op=True).wait()
        return total.item(), [each.name for each in profile.events() if each.name.startswith("oarlock")]

    assert torch_session.call(run).gather() == [(4, ["oarlock:allreduce", "oarlock:broadcast"])] * 4


def test_a_coalescing_block_waits_for_its_messages(torch_session):
    def run():
        peer, got = dist.get_rank() ^ 1, torch.zeros(1)
        threading.Event().wait(0.3 * (dist.get_rank() % 2))
        with dist._coalescing_manager(dist.group.WORLD, torch.device("cpu"), async_ops=True) as block:
            dist.irecv(got, peer)
            dist.isend(torch.tensor([dist.get_rank() + 1.0]), peer)
        block.wait()
        return got.item()

    assert torch_session.call(run).gather() == [2, 1, 4, 3]


def record(how, function):
    class Model(torch.nn.Module):
        def forward(self, x):
            return function(x)

    model, inputs = Model(), (torch.ones(1),)
    if how == "export":
        return torch.export.export(model, inputs).module()
    if how == "jit":
        return torch.jit.trace(model, inputs)
    return make_fx(model, pre_dispatch=how == "before dispatch")(*inputs)


@pytest.mark.parametrize("how", ["export", "jit", "make_fx", "before dispatch"])
def test_a_recorded_graph_never_lacks_a_collective(torch_session, how):
    def run():
        refused = [lambda x: dist.broadcast(x, 1), lambda x: dist.send(x, dist.get_rank() ^ 1)]
        for call in refused + [dist.all_reduce] * (how != "export"):  # Export makes that one functional.
            with pytest.raises(RuntimeError, match="_functional_collectives"):
                record(how, lambda x: (call(y := x + 1), y)[1])  # noqa: B023
        if how != "jit":
            graph = record(how, lambda x: functional.all_reduce(x, "sum", dist.group.WORLD) + 1)
            assert graph(torch.tensor([5.0])).item() == 21
        dist.all_reduce(total := torch.ones(1))
        return total.item()

    assert torch_session.call(run).gather() == [4] * 4


def test_a_thread_may_sum_while_another_records_a_graph(torch_session):
    def run():
        call = dist.all_reduce, (total := torch.ones(1))
        thread = threading.Thread(target=contextvars.copy_context().run, args=call, daemon=True)
        record("before dispatch", lambda x: thread.start() or thread.join() or x + 1)
        return total.item()

    assert torch_session.call(run).gather() == [4] * 4


@pytest.mark.parametrize("backend", ["oarlock", "gloo"])
def test_a_graphs_batch_of_messages_arrives(torch_session, backend):
    def run():
        ops, peer, group = torch.ops._c10d_functional, dist.get_rank() ^ 1, dist.new_group(backend=backend)
        threading.Event().wait(0.3 * (dist.get_rank() % 2))
        tensors = [torch.zeros(1), torch.tensor([dist.get_rank() + 1.0])]
        started = ops.batch_p2p_ops(["irecv", "isend"], [peer] * 2, [7] * 2, tensors, group.group_name)
        return [ops.wait_tensor(each).tolist() for each in started]

    assert torch_session.call(run).gather() == [[[value], []] for value in (2, 1, 4, 3)]


@pytest.mark.parametrize("how", ["export", "jit", "make_fx", "before dispatch"])
def test_a_recorded_graph_holds_oarlocks_own_sum_or_refuses_it(torch_session, how):
    def run():
        class Sum(torch.autograd.Function):
            forward = staticmethod(lambda context, x: oarlock.allreduce(x))

        with pytest.raises(RuntimeError, match="custom_op"):
            record(how, oarlock.allreduce)
        custom = torch.library.custom_op("tests::sum", mutates_args=(), schema="(Tensor x) -> Tensor")
        (total := custom(lambda x: oarlock.allreduce(x))).register_fake(torch.empty_like)
        return {
            record(how, each)(torch.tensor([5.0])).item() for each in [total, Sum.apply][: 1 + (how == "jit")]
        }

    assert torch_session.call(run).gather() == [{20}] * 4


@pytest.mark.parametrize("form", ["tensor", "list", "functional", "reversed group"])
def test_an_asynchronous_reduce_scatter_has_read_its_input(torch_session, form):
    def run():
        group = dist.new_group([3, 2, 1, 0], sort_ranks=False) if "group" in form else dist.group.WORLD
        x, part, store, key = torch.ones(8), torch.zeros(2), oarlock.store(), f"zeroed {form}"
        if dist.get_rank():
            store.wait([key], 60)
        ahead = dist.all_reduce(torch.ones(1), async_op=True)
        if form == "functional":
            work = part = functional.reduce_scatter_tensor(x, "sum", 0, group)
        elif form == "list":
            work = dist.reduce_scatter(part, list(x.chunk(4)), async_op=True)
        else:
            work = dist.reduce_scatter_single(part, x, group=group, async_op=True)
        x.zero_()
        store.set(key, b"")
        ahead.wait(), work.wait()
        return part.tolist()

    assert torch_session.call(run).gather() == [[4, 4]] * 4


def test_a_reduce_scatter_follows_the_collective_that_fills_its_input(torch_session):
    def run():
        x, part = torch.ones(9), torch.zeros(2)
        if dist.get_rank():
            oarlock.store().wait(["both started"], 60)
        dist.all_reduce(x, async_op=True)
        work = dist.reduce_scatter_single(part, x[1:], async_op=True)
        oarlock.store().set("both started", b"")
        work.wait()
        return part.tolist()

    assert torch_session.call(run).gather() == [[16, 16]] * 4


@pytest.mark.parametrize(
    ("kind", "expected"), [("another slice", 4), ("columns around it", 4), ("another storage", 16)]
)
def test_only_an_overlap_has_a_reduce_scatter_read_in_its_turn(torch_session, kind, expected):
    def run():
        whole, part = torch.ones(3, 10), torch.zeros(2)
        x = whole[1, 2:]
        earlier = {
            "another slice": whole[0],
            "columns around it": whole[:, :2],
            "another storage": torch.from_numpy(x.numpy()),
        }[kind]
        if dist.get_rank():
            oarlock.store().wait([kind], 60)
        dist.all_reduce(earlier, async_op=True)
        work = dist.reduce_scatter_single(part, x, async_op=True)
        if kind != "another storage":
            x.zero_()
        oarlock.store().set(kind, b"")
        work.wait()
        return part.tolist()

    assert torch_session.call(run).gather() == [[expected] * 2] * 4
