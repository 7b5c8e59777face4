"""In a session, `async_save` goes on beside later commands, and through a close."""

import contextlib
import os
import signal
import time

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Shard

import oarlock

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def start_save(folder, group=None, padding_bytes=0, failing_rank=None, **options):
    """Rank 1 makes no plan until it is told to."""

    class Planner(checkpoint.DefaultSavePlanner):
        def create_local_plan(self):
            if oarlock.rank() == 1:
                oarlock.store().wait([str(folder)], 120)
            if oarlock.rank() == failing_rank:
                raise ValueError("no plan")
            return super().create_local_plan()

    mesh = DeviceMesh.from_group(group or dist.group.WORLD, "cpu")
    state = {"w": DTensor.from_local(torch.tensor([oarlock.rank()]), mesh, [Shard(0)], run_check=False)}
    state["n" * padding_bytes or "n"] = 7
    return checkpoint.async_save(
        state, checkpoint_id=folder, planner=Planner(), process_group=group, **options
    )


def load(folder, size):
    checkpoint.load(state := {"w": torch.zeros(size, dtype=torch.long)}, checkpoint_id=folder, no_dist=True)
    return state["w"].tolist()


def step():
    dist.all_reduce(total := torch.ones(1))
    return total.item()


@pytest.mark.parametrize("padding_bytes", [0, 9 << 20], ids=["small", "larger than a store's value"])
def test_a_save_goes_on_beside_other_commands(torch_session, tmp_path, padding_bytes):
    keys = torch_session.store.num_keys()
    saving = torch_session.call(start_save, tmp_path, padding_bytes=padding_bytes)
    for _ in range(3):
        assert torch_session.call(step).gather() == [4] * 4
    torch_session.store.set(str(tmp_path), b"")
    torch_session.call(lambda future: bool(future.result()), saving).gather()
    assert load(tmp_path, 4) == [0, 1, 2, 3]
    assert torch_session.store.num_keys() == keys + 1


def test_so_does_one_by_some_of_the_ranks(torch_session, tmp_path):
    group = torch_session.call(dist.new_group, [1, 3])
    saving = (members := torch_session.on([1, 3])).call(start_save, tmp_path, group)
    assert torch_session.call(step).gather() == [4] * 4
    torch_session.store.set(str(tmp_path), b"")
    members.call(lambda future: bool(future.result()), saving).gather()
    assert load(tmp_path, 2) == [1, 3]


@pytest.mark.parametrize("how", ["in a step", "outside the steps"])
def test_a_save_that_fails_on_one_rank_fails_on_all(torch_session, tmp_path, how):
    class Writer(checkpoint.FileSystemWriter):
        def reset(self, checkpoint_id=None):
            if oarlock.rank() == 2:
                raise OSError("no folder")

    options = {"failing_rank": 2} if how == "in a step" else {"storage_writer": Writer(tmp_path)}
    saving = torch_session.call(start_save, tmp_path, **options)
    torch_session.store.set(str(tmp_path), b"")
    assert all(torch_session.call(lambda future: future.exception() is not None, saving).gather())
    assert not (tmp_path / ".metadata").exists()
    assert torch_session.call(step).gather() == [4] * 4


def start_save_after_the_close(folder, last_rank_first):
    class Writer(checkpoint.FileSystemWriter):
        def reset(self, checkpoint_id=None):
            with contextlib.suppress(oarlock.SessionClosed):
                oarlock.store().wait(["never"], 120)
            if oarlock.rank() == oarlock.size() - 1:
                last_rank_first()

    dist.init_process_group("oarlock")
    state = {"w": torch.ones(1, dtype=torch.long)}
    checkpoint.async_save(state, checkpoint_id=folder, storage_writer=Writer(folder))


@pytest.mark.parametrize("hosts", [0, 2])
def test_close_lets_an_async_save_finish(tmp_path, hosts):
    """On two hosts, it outlasts every wait of the store's for a silent member."""
    with contextlib.ExitStack() as stack:
        addresses = stack.enter_context(oarlock.local_fleet(hosts, 1)).hosts if hosts else None
        session = stack.enter_context(
            oarlock.Session(2, hosts=addresses, preload=["torch"], stall_timeout_s=120)
        )
        session.call(start_save_after_the_close, tmp_path, lambda: time.sleep(4 * hosts)).gather()
        session.close(60)
    assert load(tmp_path, 1) == [1]


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_rank_that_is_lost_in_such_a_save_does_not_hang_the_close(tmp_path, number):
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=120) as session:
        session.call(start_save_after_the_close, tmp_path, lambda: os.kill(os.getpid(), number)).gather()
        began = time.monotonic()
        with pytest.raises(oarlock.SessionClosed, match=r"rank 0 .* broke one off"):
            session.close(120)
    assert time.monotonic() - began < 60
    assert not (tmp_path / ".metadata").exists()
