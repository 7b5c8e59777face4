"""A functional collective, and so a tensor-parallel layer, returns its result before that is complete."""

import contextlib
import gc
import pickle
import sys
import threading
import uuid
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Replicate

import oarlock


@pytest.fixture(scope="module", params=["oarlock", "gloo"])
def session(request):
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        session.call(dist.init_process_group, request.param).gather()
        yield session


def early_sum():
    """Rank 0 has it well before rank 1 takes part. It is 3."""
    dist.barrier()
    threading.Event().wait(0.3 * dist.get_rank())
    return functional.all_reduce(torch.tensor([1.0 + dist.get_rank()]), "sum", dist.group.WORLD)


def by_send(total):
    return oarlock.recv(0) if oarlock.rank() else oarlock.send(total, 1) or total


def by_torchs_objects(total):
    dist.all_gather_object(totals := [None, None], total)
    return totals[0]


ROUTES = {
    "fetch": lambda total: total,
    "a view": lambda total: total.view(1, 1),
    "send": by_send,
    "an object collective": lambda total: oarlock.allgather_object({"total": total})[0]["total"],
    "torch's object collective": by_torchs_objects,
    "pickle": lambda total: pickle.loads(pickle.dumps(total)),
    "a reduction": lambda total: oarlock.allreduce(total, "min"),
    "a reduction in place": lambda total: oarlock.allreduce(total, "min", out=total),
    "a broadcast": lambda total: oarlock.broadcast(total, 0),
}


@pytest.mark.parametrize("route", ROUTES)
def test_a_lazy_result_leaves_its_worker_only_when_complete(session, route):
    totals = session.call(lambda leave: leave(early_sum()), ROUTES[route]).gather()
    assert [total.item() for total in totals] == [3, 3]


def test_so_does_one_inside_a_dtensor(session):
    def run():
        mesh = DeviceMesh.from_group(dist.group.WORLD, "cpu")
        whole = DTensor.from_local(early_sum(), mesh, [Replicate()], run_check=False)
        return by_send(whole).to_local().item()

    assert session.call(run).gather() == [3, 3]


def test_a_lazy_result_still_requires_its_gradient(session):
    ref = session.call(lambda: functional.all_reduce(torch.ones(1).requires_grad_(), "sum", dist.group.WORLD))
    assert ref.get().requires_grad


def test_a_lazy_result_keeps_its_attributes(session):
    def run():
        (weight := torch.nn.Parameter(early_sum())).scale = 0.5
        return weight

    weight = session.call(run).get()
    assert isinstance(weight, torch.nn.Parameter) and (weight.item(), weight.scale) == (3, 0.5)


def test_a_lazy_result_that_has_failed_is_never_handed_over():
    def run():
        group = dist.new_group()
        group._get_backend(torch.device("cpu"))._set_default_timeout(timedelta(seconds=0.2))
        return None if dist.get_rank() else functional.all_reduce(torch.ones(1), "sum", group)

    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120, on_error=lambda _: None) as session:
        session.call(dist.init_process_group, "gloo").gather()
        total = session.call(run)
        for ref in (total, total, session.on(0).call(lambda x: x.view(1, 1), total)):
            with pytest.raises(oarlock.CommandError, match="Timed out"):
                ref.get()


def test_a_start_does_not_wait_for_a_collective_on_memory_that_an_unused_result_shares(torch_session):
    def run(key):
        buffer, name = torch.ones(2), dist.group.WORLD.group_name
        dist.get_rank() and threading.Event().wait(0.2)
        torch.ops._c10d_functional.all_reduce_(buffer[:1], "sum", name)
        dist.get_rank() and oarlock.store().wait([key], 20)
        torch.ops._c10d_functional.all_reduce_(buffer[1:], "sum", name)
        dist.get_rank() or threading.Event().wait(1)
        last = dist.all_reduce(torch.ones(1), async_op=True)
        oarlock.store().set(key, b"")
        last.wait()
        return functional.wait_tensor(buffer).tolist()

    assert torch_session.call(run, uuid.uuid4().hex).gather() == [[4, 4]] * 4


def test_lazy_results_that_nobody_uses_are_freed(torch_session):
    def count():
        gc.collect()
        return sum(type(each).__name__ == "CollectiveWork" for each in gc.get_objects())

    before = torch_session.call(count).gather()
    for _ in range(50):
        torch_session.call(lambda: functional.all_reduce(torch.ones(2), "sum", dist.group.WORLD)).get()
    assert all(now <= then + 1 for now, then in zip(torch_session.call(count).gather(), before, strict=True))


@pytest.mark.parametrize("backend", ["oarlock", "gloo"])
def test_freeing_unused_results_takes_no_wait_from_another_stream(backend):
    """Compiled code reuses a buffer for its next sum. Rank 0's other stream is held as it frees results."""

    def meet(key, timeout_s):
        with contextlib.suppress(TimeoutError):
            dist.get_rank() or oarlock.store().wait([key], timeout_s)

    def leave_unused(group):
        torch.ops._c10d_functional.all_reduce_(buffer := torch.ones(1), "sum", group.group_name)
        oarlock.barrier()
        return buffer

    def free_slowly(group):
        def hold(frame, event, _):
            if event == "call" and frame.f_code.co_name == "remove" and not dist.get_rank():
                oarlock.store().set("freeing", b"")
                meet("started", 1)

        sys.setprofile(hold)
        work = dist.barrier(group, async_op=True)
        sys.setprofile(None)
        work.wait()

    def reuse(buffer, group):
        meet("freeing", 2)
        functional.wait_tensor(buffer)
        dist.get_rank() and (oarlock.store().wait(["started"], 60), threading.Event().wait(1))
        torch.ops._c10d_functional.all_reduce_(buffer, "sum", group.group_name)
        dist.get_rank() or oarlock.store().set("started", b"") or threading.Event().wait(0.3)
        return functional.wait_tensor(buffer).item()

    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        session.call(dist.init_process_group, "oarlock").gather()
        ours, second = session.call(dist.new_group), session.call(dist.new_group, backend=backend)
        other = session.stream()
        (buffer := other.call(leave_unused, ours)).gather()
        if backend == "gloo":  # Its operations are not seen, so this is about the thread's own last sum.
            (buffer := session.call(leave_unused, ours)).gather()
        other.send(free_slowly, ours)
        assert session.call(reuse, buffer, second).gather() == [4, 4]
