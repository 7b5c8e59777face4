"""`oarlock run` runs scripts that were written for `torchrun`."""

import re
import subprocess
import sys
import textwrap

import pytest

import oarlock

SUM = """
import atexit, os, sys, torch, torch.distributed as dist
from helper import GREETING

if __name__ == "__main__":
    os.environ["MASTER_ADDR"] = "127.0.0.1"
    dist.init_process_group("gloo", rank=int(os.environ["RANK"]), world_size=int(os.environ["WORLD_SIZE"]))
    dist.all_reduce(x := torch.ones(1), group=dist.new_group(backend="gloo"))
    dist.monitored_barrier()
    atexit.register(lambda: (dist.barrier(), print("at exit")))
    ours = "oarlock" in type(dist.group.WORLD).__module__
    print(GREETING, x.item(), dist.get_backend(), ours, os.environ["LOCAL_RANK"], *sys.argv[1:])
"""


@pytest.fixture
def run(tmp_path):
    def run(source, *options, arguments=()):
        (tmp_path / "helper.py").write_text("GREETING = 'hello'")
        (script := tmp_path / "my script.py").write_text(textwrap.dedent(source))
        command = [sys.executable, "-m", "oarlock", "run", "--workers", "2", *options, script, *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    return run


def test_a_gloo_script_runs_unchanged_on_a_fleet(run):
    with oarlock.local_fleet(2, 1) as fleet:
        done = run(SUM, "--hosts", ",".join(fleet.hosts), arguments=["--workers", "a b"])
    assert done.returncode == 0, done.stderr
    lines = ("at exit", "hello 2.0 gloo True 0 --workers a b")
    assert sorted(done.stdout.splitlines()) == [f"[rank {rank}] {line}" for rank in (0, 1) for line in lines]
    assert done.stderr.count("in place of gloo") == 1


def test_an_option_keeps_gloo(run):
    done = run(SUM, "--gloo")
    assert done.returncode == 0 and "[rank 1] hello 2.0 gloo False 1" in done.stdout, done.stderr
    assert "in place of gloo" not in done.stderr


@pytest.mark.parametrize(
    ("statement", "status", "shown"),
    [
        ("sys.exit(3)", 3, "rank 1 .* status 3"),
        ("sys.exit('no data')", 1, r"\[rank 1\] no data"),
        ("1 / 0", 1, r'\[rank 1\] Traceback.*\n.*my script.py", line 4(.|\n)*ZeroDivisionError'),
        ("os.kill(os.getpid(), 9)", 137, "rank 1 .* SIGKILL"),
        ("os.kill(os.getpid(), 40)", 168, "rank 1 .* signal 40"),
    ],
)
def test_the_first_failure_ends_everybody_with_its_status(run, statement, status, shown):
    done = run(f"import os, sys, time\nif os.environ['RANK'] == '0':\n    time.sleep(1000)\n{statement}")
    assert done.returncode == status and re.search(shown, done.stderr), done.stderr


def test_a_failed_script_is_restarted(run):
    source = """
        import os, sys
        if os.environ["RANK"] == "0":
            print("attempt", count := os.environ["TORCHELASTIC_RESTART_COUNT"])
            sys.exit(5 * (count != "2"))
    """
    for restarts, status in (("1", 5), ("3", 0)):
        done = run(source, "--max-restarts", restarts)
        assert (done.returncode, done.stdout.count("attempt")) == (status, min(int(restarts) + 1, 3))


def test_a_finished_rank_waits_for_nobody(run, tmp_path):
    source = """
        import os, sys, time, oarlock
        oarlock.barrier()
        if oarlock.rank():
            os._exit(0)
        time.sleep(4)
        open(sys.argv[1], "w").write("saved")
    """
    done = run(source, "--stall-timeout-s", "2", arguments=[tmp_path / "checkpoint"])
    assert (done.returncode, (tmp_path / "checkpoint").read_text()) == (0, "saved"), done.stderr


def test_the_stall_limit_names_a_rank_that_hangs(run):
    done = run(
        "import time, oarlock\ntime.sleep(1000 * oarlock.rank())\noarlock.barrier()", "--stall-timeout-s", "2"
    )
    assert done.returncode == 1 and re.search("rank 1 .* no progress", done.stderr), done.stderr


def test_a_frozen_rank_does_not_get_the_stall_limit(run):
    done = run("import os, signal, oarlock\noarlock.rank() and os.kill(os.getpid(), signal.SIGSTOP)")
    assert done.returncode == 1 and "oarlock: rank 1" in done.stderr, done.stderr


GROUPS = """
import sys, threading, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
rank, x = dist.get_rank(), torch.ones(3)
"""


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_checkpoint_is_saved_in_the_background_during_training(run, tmp_path, hosts):
    source = """
        import torch.distributed.checkpoint as checkpoint
        from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

        saving, mesh = dist.new_group(backend="gloo"), init_device_mesh("cpu", (2,))
        for step in range(3):
            whole, where = torch.arange(1000.0) + step, {"checkpoint_id": f"{sys.argv[1]}/{step}"}
            state = {"weight": distribute_tensor(whole, mesh, [Shard(0)])}
            saved, going = checkpoint.async_save(state, process_group=saving, **where), 2
            while going:
                dist.all_reduce(total := torch.tensor([rank + 1, not saved.done()]))
                assert total[0] == 3
                going = total[1]
            saved.result()
            checkpoint.load(state := {"weight": torch.zeros(1000)}, process_group=saving, **where)
            print(torch.equal(state["weight"], whole))
    """
    with oarlock.local_fleet(hosts, 2 // hosts) as fleet:
        source = GROUPS + textwrap.dedent(source)
        done = run(source, "--hosts", ",".join(fleet.hosts), arguments=[tmp_path])
    assert (done.returncode, done.stdout.count("True")) == (0, 6), done.stderr


def test_each_group_has_its_own_order_whichever_thread_uses_it(run):
    source = """
        dist.destroy_process_group()
        dist.init_process_group("gloo")
        for _ in range(20):  # More than there are streams.
            dist.destroy_process_group(dist.new_group([0, 1]))
        dist.new_group([1])  # So that the ranks differ in the streams that they have free.
        groups = [None, *(dist.new_group() for _ in range(14))]
        sums = [torch.full((5,), index + rank) for index in range(len(groups))]
        threads = [threading.Thread(target=dist.all_reduce, args=[total], kwargs={"group": group})
                   for total, group in zip(sums, groups)]
        for thread in threads[:: 1 if rank else -1]:
            thread.start()
        for thread in threads:
            thread.join()
        print([total[0].item() for total in sums])
        dist.all_reduce(x, group=groups[1], async_op=True)  # Nobody waits for it, and yet it must happen.
    """
    done = run(GROUPS + textwrap.dedent(source))
    assert (done.returncode, done.stdout.count(str([*range(1, 30, 2)]))) == (0, 2), done.stderr


@pytest.mark.parametrize(
    ("third", "shown"),
    [
        ("time.sleep(1000)", "oarlock: rank 2 .* no progress"),
        ("pass", "oarlock: rank 2 .* without entering"),
        ("dist.all_reduce(x[:2], group=last)", r"differs from the others(.|\n)*rank 2: .*\(2,\)"),
    ],
)
def test_a_fault_is_traced_from_one_group_to_another(run, third, shown):
    source = f"""
        first, last = dist.new_group([0, 1]), dist.new_group([1, 2])
        dist.barrier()
        if rank == 2:
            {third}
        elif rank == 1:
            time.sleep(0.5)  # Rank 0 has then waited for this one the longest.
            dist.all_reduce(x, group=last)
        dist.all_reduce(x, group=first)
    """
    done = run(
        GROUPS + textwrap.dedent(source), "--workers", "3", "--stall-timeout-s", "7", "--preload", "torch"
    )
    assert done.returncode == 1 and re.search(shown, done.stderr), done.stderr


def test_init_process_group_waits_for_every_rank(run, tmp_path):
    source = """
        import os, pathlib, sys, time, oarlock, torch.distributed as dist
        for attempt in "12":
            ready = pathlib.Path(sys.argv[1], attempt)
            oarlock.barrier()
            if os.environ["RANK"] == "0":
                time.sleep(1)  # Ample for rank 1 to run ahead, if it can.
                ready.touch()
            dist.init_process_group("gloo")
            print(ready.exists())
            dist.destroy_process_group()
    """
    done = run(source, "--preload", "torch", arguments=[tmp_path])
    assert (done.returncode, done.stdout.count("True")) == (0, 4), done.stderr


def test_a_rank_that_skips_to_the_next_default_group_is_a_mismatch(run):
    source = """
        rank or dist.all_reduce(x)
        rank or print("summed")
        dist.destroy_process_group()
        dist.init_process_group("gloo")
        dist.all_reduce(x)
    """
    done = run(GROUPS + textwrap.dedent(source))
    assert done.returncode == 1 and "the start of default process group 2" in done.stderr, done.stderr
    assert "summed" not in done.stdout


def test_groups_of_other_ranks_can_follow_a_new_default_group(run):
    source = """
        for ranks in ([0, 1], [1, 2], [0, 1, 2], [0, 1]):
            group = dist.new_group(ranks, timeout=__import__("datetime").timedelta(seconds=30))
            if rank in ranks:
                dist.all_reduce(total := torch.ones(1), group=group)
                assert total == len(ranks)
            dist.destroy_process_group()
            dist.init_process_group("gloo", f"file://{sys.argv[0]}.{ranks}.{x[0]}", rank=rank, world_size=3)
            x += 1
    """
    done = run(GROUPS + textwrap.dedent(source), "--workers", "3", "--preload", "torch")
    assert done.returncode == 0, done.stderr


WORLDS = """
import os, sys, torch, torch.distributed as dist
rank, size = int(os.environ["RANK"]), int(sys.argv[1])
os.environ.update(RANK=str(rank % size), WORLD_SIZE=str(size), MASTER_PORT=str(29500 + rank // size))
dist.init_process_group("gloo")
dist.all_reduce(x := torch.tensor(10**rank), group=dist.new_group())
print(x.item())
"""


@pytest.mark.parametrize(
    ("size", "options", "sums"), [(1, [], [1, 10, 100, 1000]), (2, ["--gloo"], [11, 11, 1100, 1100])]
)
def test_a_script_may_set_its_own_rank_and_world_size(run, size, options, sums):
    done = run(WORLDS, "--workers", "4", "--preload", "torch", *options, arguments=[str(size)])
    expected = [f"[rank {rank}] {total}" for rank, total in enumerate(sums)]
    assert (done.returncode, sorted(done.stdout.splitlines())) == (0, expected), done.stderr


def test_a_world_of_some_ranks_is_refused_with_the_remedy(run):
    done = run(WORLDS, "--workers", "4", "--preload", "torch", arguments=["2"])
    assert (done.returncode, done.stdout) == (1, "") and "keep gloo with --gloo" in done.stderr


def test_a_later_group_does_not_shorten_the_stall_limit(run):
    source = """
        from datetime import timedelta
        from oarlock._collectives.context import current
        dist.new_group(timeout=timedelta(hours=2))
        dist.new_group()
        print(current().health.row.report(0).stall_ns // 10**9)
    """
    done = run(GROUPS + textwrap.dedent(source))
    assert (done.returncode, done.stdout.count("7200")) == (0, 2), done.stderr


def test_a_monitored_barrier_that_times_out_names_the_rank(run):
    source = """
        import datetime, oarlock
        if rank:
            oarlock.store().wait(["timed out"], 60)
        try:
            dist.monitored_barrier(timeout=datetime.timedelta(seconds=60 if rank else 3))
        except RuntimeError as error:
            print(error)
            oarlock.store().set("timed out", b"")
    """
    done = run(GROUPS + textwrap.dedent(source))
    assert done.returncode == 0 and "waited for ranks [1]" in done.stdout, done.stdout + done.stderr


@pytest.mark.parametrize(
    ("statement", "shown"),
    [
        ("[dist.all_reduce(x, group=group) for group in groups[:: 1 if rank else -1]]", "cycle of waits"),
        ("dist.barrier() if rank else dist.new_group()", "cycle of waits"),
        ("rank or dist.new_group()", "finished its script while rank 0 waited for it in the start of"),
        ("rank or dist.recv(x)", "finished its script while rank 0 waited"),
    ],
)
def test_groups_that_wait_for_each_other_are_found(run, statement, shown):
    done = run(f"{GROUPS}groups = dist.new_group(), dist.new_group()\n{statement}", "--preload", "torch")
    assert done.returncode == 1 and shown in done.stderr, done.stderr


def test_a_wait_with_a_timeout_is_no_hang(run):
    source = """
        import datetime
        work = dist.irecv(x, 1 - rank)
        try:
            work.wait(datetime.timedelta(seconds=11))
        except RuntimeError:
            pass
        dist.send(torch.ones(3), 1 - rank)
        work.wait()
    """
    done = run(GROUPS + textwrap.dedent(source), "--preload", "torch")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_finished_rank_leaves_its_sends_and_breaks_no_link(run, hosts):
    source = """
        if rank == 1:
            dist.isend(x, 0)  # Nobody waits for it.
        elif rank:
            dist.send(x * 2, 0)
            time.sleep(5)
            dist.send(x * 3, 0)
        else:
            time.sleep(1)
            print(sorted((dist.recv(x), x[0].item()) for _ in range(3)))
    """
    with oarlock.local_fleet(hosts, 4 - hosts) as fleet:
        done = run(GROUPS + textwrap.dedent(source), "--workers", "3", "--hosts", ",".join(fleet.hosts))
    assert done.returncode == 0 and "[(1, 1.0), (2, 2.0), (2, 3.0)]" in done.stdout, done.stderr


@pytest.mark.parametrize(
    ("handler", "shown"),
    [
        ("signal.default_int_handler", "KeyboardInterrupt()"),
        ("lambda *_: sys.exit(143)", "SystemExit(143)"),
        ("lambda *_: sys.exit()", "SystemExit()"),
        ("lambda *_: sys.exit('preempted')", "SystemExit('preempted')"),
    ],
)
def test_an_interrupt_in_the_reducer_under_backward_reaches_the_script(run, handler, shown):
    source = f"""
        import signal
        signal.signal(signal.SIGINT, {handler})
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(3, 1))
        loss = model(x).sum()
        def extract(value, real=torch._jit_internal._extract_tensors):
            if sys._getframe().f_back and sys._getframe(1).f_code.co_name == "_engine_run_backward":
                signal.raise_signal(signal.SIGINT)
            return real(value)
        torch._jit_internal._extract_tensors = extract
        try:
            loss.backward()
        except BaseException as error:
            print(repr(error)[:60])
    """
    done = run(GROUPS + textwrap.dedent(source), "--workers", "1", "--preload", "torch")
    assert (done.returncode, done.stdout) == (0, f"[rank 0] {shown}\n"), done.stderr


@pytest.mark.parametrize(
    "ending", ["time.sleep(9); dist.recv(large, 1); print(large[-1])", "pass", "os._exit(0)"]
)
def test_a_send_that_nobody_waits_for_lasts_as_long_as_its_peers_script(run, ending):
    source = f"""
        import os
        dist.isend(large := torch.full((1 << 22,), rank), 1 - rank)
        if not rank:
            large = large.clone()
            {ending}
    """
    done = run(GROUPS + textwrap.dedent(source), "--preload", "torch")
    assert done.returncode == 0 and ("tensor(1)" in done.stdout) == ("recv" in ending), done.stderr


@pytest.mark.parametrize(
    "call", ["dist.all_reduce(x)", "dist.recv(x, 1)", "dist.barrier(async_op=True).wait()"]
)
def test_a_script_catches_a_lost_rank_as_it_does_with_gloo(run, call):
    source = f"""
        import os, signal, torch, torch.distributed as dist
        signal.signal(signal.SIGTERM, lambda *_: None)
        try:
            dist.init_process_group("gloo")
            x = torch.ones(1)
            dist.get_rank() and os._exit(3)
            {call}
        except RuntimeError as error:
            print("saved after", type(error).__name__)
    """
    done = run(source, "--preload", "torch")
    assert done.returncode == 3 and done.stdout == "[rank 0] saved after WorkerLost\n", done.stderr
