"""Under `oarlock run`, hangs inside torch's native waits are reported within 10 s, and no work is."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.health.test_script_hangs import CYCLE, FINISHED, outcome
from tests.support import sessions as rig

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("script waits")]

HEAD = """\
import torch, torch.distributed as dist
dist.init_process_group("oarlock")
x, model = torch.ones(1), torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
torch.set_num_threads(2)
(big := torch.ones(1 << 22)).sum()
def future():
    return dist.all_reduce(x, async_op=True).get_future()
def backward():
    model(x).sum().backward()
backward(), backward()  # The first takes a second, and the second rebuilds DDP's buckets.
dist.barrier()
rank or pathlib.Path("began").write_text(str(time.monotonic()))
"""
HANGS = {
    "a future": ("future().wait() if rank else dist.recv(x, 1)", CYCLE),
    "all of some futures": (
        "torch.futures.wait_all([future(), future()]) if rank else dist.recv(x, 1)",
        CYCLE,
    ),
    "callbacks on each other's groups": (
        """
groups, both = [dist.new_group(), dist.new_group()], threading.Barrier(2)
rank and dist.barrier()
for group, other in zip(groups, groups[::-1]):
    started = dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future()
    rank or started.then(lambda _, other=other: (both.wait(), dist.all_reduce(x, group=other)))
rank or dist.barrier()
time.sleep(600)
""",
        "callbacks that waited for each other",
    ),
    "a backward pass": ("backward() if rank else dist.recv(x, 1)", CYCLE),
    "a sum, after an isend": ("dist.isend(big, 0) if rank == 1 else dist.all_reduce(x)", "had finished its"),
    "a backward pass, after an isend": (
        "dist.isend(big, 0) if rank == 1 else backward()",
        "had finished its",
    ),
    "a second recv, after an isend": (
        "dist.isend(big, 2) if rank == 1 else time.sleep(600) if rank else dist.recv(x, 1)",
        FINISHED,
    ),
}
HEALTHY = {
    "a slow rank": "rank or time.sleep(11); future().wait(); backward()",
    "a late reader": "dist.isend(big, 0) if rank == 1 else rank or later(dist.recv, big, 1)",
    "a timer that settles a future": "work = dist.all_reduce(x, async_op=True) if rank else dist.recv(x, 1); "
    "rank == 1 and (threading.Timer(11, (own := torch.futures.Future()).set_result, [1]).start(), "
    "own.wait(), dist.send(torch.ones(1), 0)); (work if rank else future()).wait()",
    "a native thread that works": """
if rank == 1:
    pathlib.Path("stop").write_bytes(bytes(1))
    stop = torch.from_file("stop", True, 1, dtype=torch.uint8)
    child = subprocess.Popen("sleep 11; printf x 1<> stop", shell=True)
    first = future()
    spinning = torch.jit.CompilationUnit('''
def spin(stop: Tensor) -> int:
    while not bool(stop):
        pass
    return 0
def start(stop: Tensor) -> int:
    return torch.jit.wait(torch.jit.fork(spin, stop))
''')
    import warnings
    warnings.filterwarnings("ignore", "`torch.jit.(fork|wait)` is deprecated")
    torch.jit._async.wait(torch.jit._async.fork(spinning.start, stop))
    dist.send(torch.ones(1), 0), child.wait(), first.wait()
else:
    rank or dist.recv(torch.ones(1), 1)
    future().wait()
""",
}


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    sources = {name: source for name, (source, _) in HANGS.items()} | HEALTHY
    with ThreadPoolExecutor(2) as pool:
        return {
            name: pool.submit(outcome, tmp_path_factory.mktemp("job"), HEAD + each, "--preload", "torch")
            for name, each in sources.items()
        }


@pytest.mark.parametrize("name", HANGS)
def test_a_hang_in_torchs_native_code_is_reported(outcomes, name):
    status, errors, took_s = outcomes[name].result()
    assert status == 1 and re.search(HANGS[name][1], errors) and took_s < rig.PROMISE_S, (errors, took_s)


@pytest.mark.parametrize("name", HEALTHY)
def test_a_script_that_waits_there_for_work_goes_on(outcomes, name):
    assert outcomes[name].result()[:2] == (0, "")
