"""Under `oarlock run`, a hang that can be told from work is reported within 10 s, and no work is."""

import re
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import sessions as rig

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("script hangs")]

HEAD = """\
import os, pathlib, signal, subprocess, threading, time, numpy, oarlock
from concurrent.futures import ThreadPoolExecutor
rank, large = oarlock.rank(), numpy.ones(1 << 22)
def later(function, *arguments):
    time.sleep(11)
    function(*arguments)
def thread(function, *arguments, daemon=False):
    threading.Thread(target=function, args=arguments, daemon=daemon).start()
def submit(collective):
    oarlock._collectives.context.current().queue.submit(collective)
oarlock.barrier()
rank or pathlib.Path("began").write_text(str(time.monotonic()))
"""
FINISHED, CYCLE = "rank 1 .* had finished its script while rank 0 waited", "cycle of waits"
SKIPPED = "without entering its barrier"
HANGS = {
    "recv": ("rank or oarlock.recv(1)", FINISHED),
    "send": ("rank or oarlock.send(large, 1)", FINISHED),
    "after os._exit": ("os._exit(0) if rank else oarlock.recv(1)", FINISHED),
    "beside a thread": ("thread(time.sleep, 600, daemon=True); rank or oarlock.recv(1)", FINISHED),
    "in a pool": ("rank or ThreadPoolExecutor().submit(oarlock.recv, 1).result()", FINISHED),
    "a daemon's sum that is joined": (
        "thread(time.sleep, 600, daemon=True); "
        "rank or ((own := threading.Thread(target=oarlock.barrier, daemon=True)).start(), own.join())",
        SKIPPED,
    ),
    "a daemon's sum that an event follows": (
        "thread(time.sleep, 600, daemon=True); (idle := ThreadPoolExecutor()).submit(int); "
        "rank or (thread(oarlock.barrier, daemon=True), threading.Event().wait())",
        SKIPPED,
    ),
    "a daemon's nonblocking sum that is finished": (
        "thread(time.sleep, 600, daemon=True); "
        "rank or (thread(submit, oarlock.barrier, daemon=True), time.sleep(2))",
        SKIPPED,
    ),
    "two receives": ("time.sleep(600) if rank == 2 else oarlock.recv(1 - rank)", CYCLE),
    "two sends": ("rank == 2 or oarlock.send(large, 1 - rank)", CYCLE),
    "a receive and a barrier": ("oarlock.barrier() if rank else oarlock.recv(1)", CYCLE),
}
HEALTHY = {
    "a slow sender": "later(oarlock.send, 1, 0) if rank == 1 else rank or oarlock.recv(1)",
    "a listener": "rank or (thread(oarlock.recv, 1, daemon=True), time.sleep(11))",
    "a daemon's sum": "rank or (thread(oarlock.barrier, daemon=True), time.sleep(11))",
    "a daemon's sum, while another thread saves": "rank or (thread(oarlock.barrier, daemon=True), "
    "ThreadPoolExecutor().submit(time.sleep, 5).result())",
    "a daemon's sum, while another daemon saves": "rank or (thread(oarlock.barrier, daemon=True), "
    "(own := threading.Thread(target=time.sleep, args=[5], daemon=True)).start(), own.join())",
    "a daemon's sum that is given up": "rank == 1 or ("
    "(own := threading.Thread(target=oarlock.barrier, daemon=True)).start(), own.join(4 + 3 * rank))",
    "two listeners": "rank == 2 or (thread(oarlock.recv, 1 - rank), later(oarlock.send, 1, 1 - rank))",
    "a timer": "rank == 2 or (threading.Timer(11, oarlock.send, [1, 1 - rank]).start(), "
    "oarlock.recv(1 - rank))",
    "any thread": "rank == 2 or (thread(later, oarlock.send, 1, 1 - rank), oarlock.recv(1 - rank))",
    "an alarm": "rank == 2 or (signal.signal(signal.SIGALRM, lambda *_: rank or oarlock.send(1, 1)), "
    "signal.alarm(11), rank and (oarlock.recv(0), oarlock.send(1, 0)), rank or thread(oarlock.recv, 1))",
    "a request to stop": "stop = threading.Event(); signal.signal(signal.SIGTERM, lambda *_: stop.set()); "
    "rank == 2 or (child := subprocess.Popen(f'sleep 11; kill {os.getpid()}', shell=True), "
    "thread(oarlock.recv, 1 - rank), stop.wait(), oarlock.send(1, 1 - rank), child.wait())",
    "a late reader": "pid = oarlock.broadcast_object(os.getpid()); "
    "rank == 1 and thread(later, lambda: (os.kill(pid, signal.SIGSTOP), oarlock.send(1, 0), time.sleep(1), "
    "os.kill(pid, signal.SIGCONT))); rank == 2 or oarlock.recv(1 - rank); rank or oarlock.send(1, 1)",
    "keys": "later(oarlock.store().set, 'go', b'') if rank == 2 else ("
    "thread(lambda: (oarlock.store().wait(['go'], 60), oarlock.send(1, 1 - rank))), oarlock.recv(1 - rank))",
}


def outcome(folder, source, *options):
    (folder / "s.py").write_text(HEAD + source)
    command = sys.executable, "-m", "oarlock", "run", "-n", "3", *options, "s.py"
    with rig.Program(*command, cwd=folder) as program:
        has_spoken = select.select([program.process.stderr], [], [], 60)[0]
        spoke_at = time.monotonic()
        assert has_spoken, "it hangs"
        errors = program.process.communicate(timeout=60)[1].decode()
    return program.process.returncode, errors, spoke_at - float((folder / "began").read_text())


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    """The cases mostly sleep, so some run at once."""
    sources = {name: source for name, (source, _) in HANGS.items()} | HEALTHY
    with ThreadPoolExecutor(5) as pool:
        return {
            name: pool.submit(outcome, tmp_path_factory.mktemp("job"), each) for name, each in sources.items()
        }


@pytest.mark.parametrize("name", HANGS)
def test_a_hang_that_can_be_known_is_reported(outcomes, name):
    status, errors, took_s = outcomes[name].result()
    assert status == 1 and re.search(HANGS[name][1], errors) and took_s < rig.PROMISE_S, (errors, took_s)


@pytest.mark.parametrize("name", HEALTHY)
def test_a_script_that_can_go_on_does(outcomes, name):
    assert outcomes[name].result()[:2] == (0, "")


def test_a_daemons_nonblocking_sum_lets_its_script_finish_its_work(tmp_path):
    saves = "time.sleep(4), pathlib.Path('saved').touch()"
    outcome(tmp_path, f"rank or (thread(submit, oarlock.barrier, daemon=True), {saves})")
    assert (tmp_path / "saved").exists()


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a native wait looks like a long save")
def test_a_native_wait_for_a_daemons_sum_with_a_finished_rank_is_reported(tmp_path):
    waits = "thread(later, (box := queue.SimpleQueue()).put, 1, daemon=True), box.get()"
    source = f"import queue; rank or (thread(oarlock.barrier, daemon=True), {waits})"
    status, _, took_s = outcome(tmp_path, source)
    assert status == 1 and took_s < rig.PROMISE_S
