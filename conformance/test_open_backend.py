"""Known faults of the backend. The known issues list these."""

import subprocess
import sys
import threading

import pytest
import torch
import torch.distributed as dist

import oarlock

SCRIPTS = {
    "more than 15 groups share an order": """
groups = [dist.new_group() for _ in range(16)][:: 1 if dist.get_rank() else -1]
[work.wait() for work in [dist.all_reduce(torch.ones(1), group=each, async_op=True) for each in groups]]
""",
    "the native FP16 hook needs a typed future": """
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 1))
model._register_builtin_comm_hook(dist.BuiltinCommHookType.FP16_COMPRESS)
model(torch.ones(2)).sum().backward()
""",
    "a meta tensor has no memory": "dist.all_reduce(torch.ones(2, device='meta'))",
    "torch.func's tensors hide their memory": """
torch.func.grad(lambda x: (dist.all_reduce(x.detach().clone()), x.sum())[1])(torch.ones(2))
""",
    "nothing listens on MASTER_PORT": """
address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
dist.TCPStore(*address, timeout=datetime.timedelta(seconds=1))
""",
}


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=pytest.mark.xfail(strict=True, reason=name)) for name in SCRIPTS]
)
def test_a_script_that_runs_under_torchrun(tmp_path, name):
    head = "import datetime, os, torch, torch.distributed as dist\ndist.init_process_group('gloo')\n"
    (script := tmp_path / "s.py").write_text(head + SCRIPTS[name])
    command = [sys.executable, "-m", "oarlock", "run", "-n", "2", "--preload", "torch", script]
    assert subprocess.run(command, capture_output=True, timeout=120).returncode == 0


def start_sum_in_background():
    group, total = dist.new_group(), torch.ones(1)

    def add():
        oarlock.store().wait([f"go {oarlock.rank()}"], 60)
        oarlock.store().set(f"went {oarlock.rank()}", b"")
        dist.all_reduce(total, group=group)

    (thread := threading.Thread(target=add)).start()
    return thread, total


@pytest.mark.xfail(strict=True, reason="a collective belongs to the command that its stream is in")
def test_a_thread_may_use_its_own_group_across_commands_as_async_save_does():
    with oarlock.Session(2, preload=["torch"], stall_timeout_s=60) as session:
        session.send(dist.init_process_group, "oarlock")
        started = session.call(start_sum_in_background)
        for rank in range(2):
            session.sync()
            session.store.set(f"go {rank}", b"")
            session.store.wait([f"went {rank}"], 60)
            session.call(lambda: threading.Event().wait(1)).gather()
        assert session.call(lambda pair: pair[0].join() or pair[1].item(), started).gather() == [2, 2]
