"""Known faults of the backend. The known issues list these."""

import subprocess
import sys

import pytest
import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional

import oarlock

SCRIPTS = {
    "more than 15 groups share an order": """
groups = [dist.new_group() for _ in range(16)][:: 1 if dist.get_rank() else -1]
[work.wait() for work in [dist.all_reduce(torch.ones(1), group=each, async_op=True) for each in groups]]
""",
    "a barrier fills no irecv": """
for _ in range(20):
    x = torch.full([1 << 22], float(rank := dist.get_rank()))
    work = dist.isend(x, 0) if rank else dist.irecv(x, 1)
    dist.barrier()
    assert x[-1] == 1
    work.wait()
""",
    "callbacks that use each other's groups deadlock": """
import oarlock, threading
groups, both, done = [dist.new_group(), dist.new_group()], threading.Barrier(2), threading.Semaphore(0)
def start_sums():
    return [dist.all_reduce(torch.ones(1), group=each, async_op=True) for each in groups]
def go_on(other):
    both.wait()
    dist.all_reduce(torch.ones(1), group=other)
    done.release()
if dist.get_rank():
    oarlock.store().wait(["added"], 60)
    [work.wait() for work in start_sums() + start_sums()]
else:
    for work, other in zip(start_sums(), groups[::-1]):
        work.get_future().then(lambda _, other=other: go_on(other))
    oarlock.store().set("added", b"")
    done.acquire(timeout=3) and done.acquire(timeout=3) or os._exit(1)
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
    assert status_of(SCRIPTS[name], tmp_path) == 0


@pytest.mark.xfail(strict=True, reason="a collective cannot be broken off without ending the generation")
@pytest.mark.parametrize("is_async", [False, True])
def test_a_daemon_threads_sum_with_a_finished_rank_fails_only_that_thread(tmp_path, is_async):
    source = f"""
import contextlib, threading
def report():
    with contextlib.suppress(RuntimeError):
        dist.all_reduce(torch.ones(1), async_op={is_async})
if not dist.get_rank():
    (reporter := threading.Thread(target=report, daemon=True)).start()
    reporter.join()
"""
    assert status_of(source, tmp_path) == 0


def status_of(source, tmp_path):
    head = "import datetime, os, torch, torch.distributed as dist\ndist.init_process_group('gloo')\n"
    (script := tmp_path / "s.py").write_text(head + source)
    command = [sys.executable, "-m", "oarlock", "run", "-n", "2", "--preload", "torch", script]
    return subprocess.run(command, capture_output=True, timeout=120).returncode


@pytest.mark.xfail(strict=True, reason="torch frees an operation only in a wait, which may block")
def test_a_gloo_groups_unused_results_are_freed():
    def leave_unused():
        for _ in range(50):
            functional.all_reduce(torch.ones(2), "sum", dist.group.WORLD)
            dist.barrier()
        return torch._C._distributed_c10d._get_work_registry_size()

    with oarlock.Session(2, preload=["torch"], stall_timeout_s=60) as session:
        session.call(dist.init_process_group, "gloo").gather()
        assert max(session.call(leave_unused).gather()) <= 1
