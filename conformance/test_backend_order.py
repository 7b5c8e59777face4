"""An operation meets only its own counterpart, whatever the ranks' timing and the groups that came before."""

import gc
import time
import weakref
from datetime import timedelta
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from torch.distributed._functional_collectives import allow_inflight_collective_as_graph_input_ctx

import oarlock


def itself(future):
    return future


def derived(future):
    return future.then(lambda _: None)


def collected(future):
    return torch.futures.collect_all([future])


def completed_by_hand(future):
    own = torch.futures.Future()
    future.add_done_callback(lambda _: own.set_result(None))
    return own


def sum_in_callbacks(source):
    """On rank 0 no future is done when its callback is added, and on the others all are."""
    is_early, store = dist.get_rank() == 0, oarlock.store()
    a, b, c, d, e = tensors = [torch.tensor([10.0**power]) for power in range(5)]
    is_early or store.wait([source.__name__], 60)
    first, second = (source(dist.all_reduce(x, async_op=True).get_future()) for x in (a, b))
    is_early or (first.wait(), second.wait())
    results = [second.then(lambda _: dist.all_reduce(c)), first.then(lambda _: dist.all_reduce(d))]
    last = dist.all_reduce(e, async_op=True)
    store.set(source.__name__, b"") if is_early else None
    torch.futures.wait_all(results)
    last.wait()
    return [x.item() for x in tensors]


@pytest.mark.parametrize("source", [itself, derived, collected, completed_by_hand])
def test_a_callbacks_collective_has_one_place_on_every_rank(torch_session, source):
    assert torch_session.call(sum_in_callbacks, source).gather() == [[4, 40, 400, 4000, 40_000]] * 4


def fail_in_a_callback():
    dist.get_rank() and oarlock.store().wait(["added"], 60)
    result = dist.all_reduce(torch.ones(1), async_op=True).get_future().then(lambda _: 1 / 0)
    oarlock.store().set("added", b"")
    with pytest.raises(RuntimeError, match="ZeroDivisionError"):
        result.wait()


def test_a_callbacks_error_reaches_its_future(torch_session):
    torch_session.call(fail_in_a_callback).gather()


def wait_in_a_callback(how):
    dist.get_rank() and oarlock.store().wait([how], 60)
    first, second = (dist.all_reduce(x := torch.ones(1), async_op=True) for _ in range(2))
    awaited = second if how == "work" else second.get_future()
    result = first.get_future().then(lambda _: awaited.wait() and x.item())
    oarlock.store().set(how, b"")
    return result.wait()


@pytest.mark.parametrize("how", ["work", "future"])
def test_a_callback_may_wait_for_a_later_collective(torch_session, how):
    assert torch_session.call(wait_in_a_callback, how).gather(60) == [4] * 4


def wait_during_a_callback():
    dist.get_rank() and oarlock.store().wait(["chained"], 60)
    work, stages = dist.all_reduce(torch.ones(1), async_op=True), []
    work.get_future().then(lambda _: (stages.append("begun"), time.sleep(0.3), stages.append("over")))
    oarlock.store().set("chained", b"")
    while not stages:
        time.sleep(0.001)
    work.wait()
    return list(stages)


def test_a_wait_covers_the_callbacks(torch_session):
    assert torch_session.call(wait_during_a_callback).gather() == [["begun", "over"]] * 4


def start_a_sum():
    dist.all_reduce(torch.ones(2, 2).T, async_op=True)


def test_an_asynchronous_collective_needs_every_member(torch_session):
    with pytest.raises(oarlock.CommandError, match=r"needs ranks \[2, 3\]"):
        torch_session.on([0, 1]).call(start_a_sum).gather()


def ask_as_newer_torch_does():
    world, gathered = dist.group.WORLD, torch.zeros(4, 2)
    world.set_timeout(timedelta(seconds=1))
    world.gather_single(gathered, torch.full((2,), dist.get_rank() + 1.0), 2).wait()
    return world._get_backend(torch.device("cpu")).supports_coalescing, gathered[:, 0].tolist()


def test_the_group_has_what_newer_torch_asks_for(torch_session):
    nothing, everything = (False, [0] * 4), (False, [1, 2, 3, 4])
    assert torch_session.call(ask_as_newer_torch_does).gather() == [nothing, nothing, everything, nothing]


def wait_as_a_graph_does():
    rank, x, received = dist.get_rank(), torch.ones(2), torch.zeros(2)
    registered = torch._C._distributed_c10d._get_work_registry_size
    before = registered()  # Other files share this session.
    rank and oarlock.store().wait(["started"], 60)
    with allow_inflight_collective_as_graph_input_ctx():
        works = [dist.all_reduce(x, async_op=True), dist.irecv(received, rank ^ 1)]
        oarlock.store().set("started", b"")
        total = torch.ops.c10d_functional.wait_tensor(x).tolist()
        is_over = works[0].is_completed()
        dist.send(x + 1, rank ^ 1)
        message = torch.ops.c10d_functional.wait_tensor(received).tolist()
        dist.all_reduce(waited := torch.ones(2), async_op=True).wait()
        dist.barrier()
    kept = weakref.ref(waited)
    del waited
    gc.collect()
    return total, is_over, message, kept(), registered() - before


def test_wait_tensor_waits_for_an_eager_operation(torch_session):
    assert torch_session.call(wait_as_a_graph_does).gather() == [([4, 4], True, [5, 5], None, 0)] * 4


@pytest.fixture
def session():
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        session.call(dist.init_process_group, "oarlock").gather()
        yield session


def fail_unseen():
    with mock.patch("oarlock._torch.operations.distribute", side_effect=ZeroDivisionError):
        start_a_sum()
        oarlock.barrier()


def test_an_asynchronous_error_that_nobody_sees_ends_the_generation(session):
    with pytest.raises(oarlock.CollectiveMismatch, match="ZeroDivisionError"):
        session.call(fail_unseen).gather()


def start_again():
    dist.destroy_process_group()
    dist.init_process_group("oarlock")


def new_group_of_the_same_name(old):
    dist.destroy_process_group(old)
    return dist.new_group([0, 1], use_local_synchronization=True)


def sum_across_groups(kind):
    group = None if kind == "default" else dist.new_group([0, 1], use_local_synchronization=kind == "local")
    if dist.get_rank() and kind == "local":
        group = new_group_of_the_same_name(group)
    elif dist.get_rank():
        start_again()
        group = group and dist.new_group([0, 1])
    dist.all_reduce(torch.ones(1), group=group)


@pytest.mark.parametrize("kind", ["default", "subgroup", "local"])
def test_a_destroyed_groups_sum_never_meets_its_successors(session, kind):
    with pytest.raises(oarlock.CollectiveMismatch, match="process group"):
        session.call(sum_across_groups, kind).gather()


def leave_operations_behind():
    peer, stale = 1 - dist.get_rank(), torch.zeros(1)
    dist.send(torch.tensor([1.0]), peer, tag=1)
    dist.irecv(stale, peer, tag=2)
    start_again()
    received = [torch.zeros(1), torch.zeros(1)]
    for tag in (1, 2):
        dist.send(torch.tensor([10.0 * tag]), peer, tag=tag)
    dist.recv(received[0], peer, tag=1)
    if received[0] == 10:
        dist.recv(received[1], peer, tag=2)
    return [x.item() for x in (*received, stale)]


def test_a_new_group_starts_with_no_messages_and_no_receives(session):
    assert session.call(leave_operations_behind).gather() == [[10, 20, 0]] * 2


def scatter_in_other_parts():
    parts = [torch.ones(size) for size in ([2, 5], [5, 2])[dist.get_rank()]]
    dist.reduce_scatter(torch.empty(2), parts)


def test_ranks_must_agree_on_the_parts_of_a_reduce_scatter(session):
    with pytest.raises(oarlock.CollectiveMismatch, match="reduce_scatter in parts"):
        session.call(scatter_in_other_parts).gather()


def sum_behind_a_future_that_a_callback_completes():
    first, second, third = (torch.full((4,), value) for value in (1.0, 10.0, 100.0))
    dist.all_reduce(torch.ones(1), async_op=True).get_future().wait()
    last = (ready := torch.futures.Future()).then(lambda _: dist.all_reduce(third))
    if is_late := dist.get_rank() == 1:
        oarlock.store().wait(["callback added"], 60)
    works = [dist.all_reduce(each, async_op=True) for each in (first, second)]
    if is_late:
        works[0].wait()
    works[0].get_future().then(lambda _: ready.set_result(None))
    oarlock.store().set("callback added", b"")
    works[1].wait(), last.wait()
    return [int(each[0]) for each in (first, second, third)]


def test_a_callback_that_another_sets_off_runs_behind_that_ones_collectives():
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        session.send(dist.init_process_group, "oarlock")
        assert session.call(sum_behind_a_future_that_a_callback_completes).gather() == [[2, 20, 200]] * 2
