"""A signal's handler never takes an unfinished operation's tensor for its result."""

import signal
import subprocess
import sys
import threading
import time

import pytest
import torch
import torch.distributed as dist

from tests.collectives.test_signals import kinds_seen_after_a_cut

SCRIPT = """
import signal, sys, threading, time, traceback, oarlock, torch, torch.distributed as dist
from oarlock._collectives.context import current
from oarlock._health.status_table import WAITING
dist.init_process_group("gloo")
words = current().health.words
rank, store, main = dist.get_rank(), oarlock.store(), threading.main_thread().ident

def is_in_the_call():
    if name not in ("asynchronous", "recv"):
        return words[WAITING]
    frames = traceback.walk_stack(sys._current_frames()[main])
    return any(frame.f_globals["__name__"].startswith("oarlock._collectives.") for frame, _ in frames)

def signal_in_the_call(key, numbers):
    while not is_in_the_call():
        time.sleep(0.01)
    for number in numbers:
        signal.pthread_kill(main, number)
    time.sleep(0.5)
    store.set(key, b"")

def meet(key, *numbers):
    if rank:
        store.wait([key], 60)
    else:
        threading.Thread(target=signal_in_the_call, args=(key, numbers)).start()

def save(number, frame):
    print(name, x.item())

assert signal.signal(signal.SIGTERM, save) is signal.SIG_DFL and signal.getsignal(signal.SIGTERM) is save
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
for name, call in {
    "sum": lambda: dist.all_reduce(x),
    "max": lambda: dist.all_reduce(x, dist.ReduceOp.MAX),
    "broadcast": lambda: dist.broadcast(x, 1),
}.items():
    x = torch.tensor([rank + 1.0])
    meet(name, signal.SIGTERM)
    call()

for name, start in {
    "asynchronous": lambda: dist.all_reduce(x, async_op=True),
    "recv": lambda: dist.isend(x, 0) if rank else dist.irecv(x, 1),
}.items():
    x = torch.tensor([rank + 1.0])
    work = rank or start()
    meet(name, signal.SIGTERM)
    (start() if rank else work).wait()

name, x = "beside Ctrl-C", torch.tensor([rank + 1.0])
try:
    meet(name, signal.SIGINT, signal.SIGTERM)
    dist.all_reduce(x)
except KeyboardInterrupt:
    print("Ctrl-C", x.item())
dist.barrier()
"""


def test_a_scripts_handler_runs_once_the_call_has_finished(tmp_path):
    (script := tmp_path / "s.py").write_text(SCRIPT)
    command = [sys.executable, "-m", "oarlock", "run", "-n", "2", "--preload", "torch", script]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    seen = "sum 3", "max 2", "broadcast 2", "asynchronous 3", "recv 2", "beside Ctrl-C 3", "Ctrl-C 3"
    assert (done.returncode, done.stdout) == (0, "".join(f"[rank 0] {each}.0\n" for each in seen)), (
        done.stderr
    )


def test_a_commands_handler_gets_the_sum_that_it_waits_for(torch_session):
    def run():
        seen = []

        def save(*_):
            seen.append(work.wait() and x.item())

        previous = signal.signal(signal.SIGUSR1, save)
        for is_late in [False] * 5 + [True]:  # After prompt waits, the caller runs the collective itself.
            time.sleep(is_late and bool(dist.get_rank()))
            timer = threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1])
            work = dist.all_reduce(x := torch.ones(1), async_op=True)
            if is_late:
                timer.start()
            work.wait()
        timer.join()
        while not seen:
            time.sleep(0.01)
        signal.signal(signal.SIGUSR1, previous)
        return seen[0]

    assert set(torch_session.call(run).gather()) == {4}


def test_a_signal_breaks_no_compiled_graph(tmp_path):
    source = """
import signal, torch
double = torch.compile(lambda x: x * 2, backend="eager", fullgraph=True)
double(x := torch.ones(1))
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
for _ in range(5000):
    double(x)
signal.setitimer(signal.ITIMER_REAL, 0)
"""
    (script := tmp_path / "s.py").write_text(source)
    done = subprocess.run([sys.executable, "-m", "oarlock", "run", script], capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr


def run_script(folder, source):
    head = "import os, signal, threading, time, oarlock, torch, torch.distributed as dist\n"
    (script := folder / "s.py").write_text(head + "dist.init_process_group('gloo')\n" + source)
    command = [sys.executable, "-m", "oarlock", "run", "-n", "2", "--preload", "torch", script]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
    return done.stdout


def test_a_handler_can_itself_be_interrupted(tmp_path):
    source = """
seen, calls = [], []
def outer(*_):
    before = len(calls)
    signal.raise_signal(signal.SIGUSR2)
    seen.append(len(calls) > before)
signal.signal(signal.SIGUSR1, outer)
signal.signal(signal.SIGUSR2, lambda *_: calls.append(1))
x = torch.zeros(100_000)
for count in range(20):
    dist.get_rank() or threading.Timer(0.005, os.kill, [os.getpid(), signal.SIGUSR1]).start()
    x.zero_()
    while not x[0]:
        dist.all_reduce(x.fill_(len(seen) > count))
dist.get_rank() or print(all(seen))
"""
    assert run_script(tmp_path, source) == "[rank 0] True\n"


LATE_PEER = """
def save(*_):
    print("failed" if oarlock._collectives.context.current().health.cause else x.item())
    saved.set()
def signal_and_tell():
    while not oarlock._collectives.context.current().health.is_waiting():
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGTERM)
    saved.wait(late_s) or oarlock.store().set("go", b"")
saved, x = threading.Event(), torch.ones(1)
dist.get_rank() or signal.signal(signal.SIGTERM, save)
oarlock.store().wait(["go"], 60) if dist.get_rank() else threading.Thread(target=signal_and_tell).start()
dist.all_reduce(x)
"""


def test_a_stuck_peer_keeps_no_handler_from_running(tmp_path):
    with pytest.raises(subprocess.CalledProcessError) as caught:
        run_script(tmp_path, "late_s = 20" + LATE_PEER.replace("saved.set()", "saved.set(), exit(1)"))
    # The generation's end sends a SIGTERM of its own, which may come too late to merge with the held one.
    assert caught.value.stdout in ("[rank 0] 1.0\n", "[rank 0] 1.0\n[rank 0] failed\n")
    assert "after it got SIGTERM" in caught.value.stderr


@pytest.mark.parametrize("call", ["dist.all_reduce(x)", "dist.all_reduce(x, async_op=True).wait()"])
def test_an_overdue_handler_that_changes_its_calls_input_ends_the_generation(tmp_path, call):
    source = LATE_PEER.replace("saved.set()", "saved.set(), x.zero_()").replace("dist.all_reduce(x)", call)
    with pytest.raises(subprocess.CalledProcessError) as caught:
        run_script(tmp_path, "late_s = 20" + source)
    assert "after it got SIGTERM, and its handler changed an array" in caught.value.stderr


STARTS = {
    "sum": "dist.all_reduce(x, async_op=True)",
    "sum of columns": "dist.all_reduce(x := torch.full((2, 4), rank + 1.0)[:, ::2], async_op=True)",
    "coalesced": "dist.group.WORLD.allreduce_coalesced([x[:2], x[2:]])",
    "reduce": "dist.reduce(x, 0, async_op=True)",
    "broadcast": "dist.broadcast(x, 1, async_op=True)",
    "scatter": "dist.scatter(x, [x + 1, x + 2] if rank else None, 1, async_op=True)",
    "gather": "dist.gather(x[:2] + 1, None if rank else list(x.chunk(2)), 0, async_op=True)",
    "all_gather": "dist.all_gather_into_tensor(x, x[:2] + 1, async_op=True)",
    "reduce_scatter": "dist.reduce_scatter_tensor(x, x.repeat(2), async_op=True)",
    "all_to_all": "dist.all_to_all_single(x, x + 1, async_op=True)",
    "recv": "dist.isend(x, 0) if rank else dist.irecv(x, 1)",
}


@pytest.mark.parametrize(
    "wait",
    [
        "work.wait()",
        "future.wait() if future else work.wait()",
        "while not work.is_completed(): time.sleep(0.01)",
    ],
    ids=["wait", "future", "poll"],
)
def test_an_asynchronous_operation_fills_nothing_until_a_handler_waits_for_it(tmp_path, wait):
    source = f"""
def save(*_):
    store.set(name, b"")
    store.wait([name + " has left"], 60)
    time.sleep(0.2)
    seen.append(x.tolist() == before)
    {wait}
    seen.append(x.tolist() == whole)
rank, store, seen, results = dist.get_rank(), oarlock.store(), [], {{}}
for name, start in {STARTS}.items():
    x = torch.full([4], rank + 1.0)
    eval(start).wait()
    results[name] = x.tolist()
rank or signal.signal(signal.SIGUSR1, save)
for name, start in {STARTS}.items():
    x, whole = torch.full([4], rank + 1.0), results[name]
    rank and store.wait([name], 60)
    work = eval(start)
    before, future = x.tolist(), name != "recv" and work.get_future()
    (work.wait(), store.set(name + " has left", b"")) if rank else signal.raise_signal(signal.SIGUSR1)
    assert rank or (before != whole and seen[-2:] == [True, True]), (name, seen)
rank or print(len(seen))
"""
    assert run_script(tmp_path, source) == f"[rank 0] {2 * len(STARTS)}\n"


def test_a_handler_sees_no_unfinished_result_of_a_long_call(tmp_path):
    assert run_script(tmp_path, "late_s = 7" + LATE_PEER) == "[rank 0] 2.0\n"


def test_a_script_that_sets_a_flag_may_finish_a_long_step_and_save(tmp_path):
    source = """
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(True))
def signal_in_the_call():
    while not oarlock._collectives.context.current().health.is_waiting():
        time.sleep(0.01)
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
dist.all_gather_object(pids := [0, 0], os.getpid())
if dist.get_rank():
    while not stop:
        time.sleep(0.01)
    time.sleep(18)
else:
    threading.Thread(target=signal_in_the_call).start()
dist.all_reduce(x := torch.ones(1))
dist.get_rank() or print(stop, x.item())
"""
    assert run_script(tmp_path, source) == "[rank 0] [True] 2.0\n"


def test_a_native_event_loop_counts_a_signal_once_in_a_long_call(tmp_path):
    """As in uvloop, the handler does nothing, and the loop reads the signals from the wake-up pipe."""
    source = """
def ignore(*_): pass
ignore.__module__ = "uvloop.loop"
signals, waking = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(waking)
signal.signal(signal.SIGUSR1, ignore)
dist.barrier()
time.sleep(8) if dist.get_rank() else threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()
dist.all_reduce(torch.ones(1))
dist.get_rank() or print(len(os.read(signals, 10)))
"""
    assert run_script(tmp_path, source) == "[rank 0] 1\n"


NATIVE_CALL = """
import ctypes
stop = []
def note(*_):
    stop.append(True)
signal.signal(signal.SIGTERM, note)
dist.barrier()
def signal_in_the_call():
    while not oarlock._collectives.context.current().health.is_waiting():
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGTERM)
ctypes.CDLL(None).sleep(19) if dist.get_rank() else threading.Thread(target=signal_in_the_call).start()
dist.all_reduce(x := torch.ones(1))
dist.get_rank() or print(stop, x.item())
"""


def test_a_script_that_sets_a_flag_saves_though_no_rank_could_run_its_handler(tmp_path):
    assert run_script(tmp_path, NATIVE_CALL) == "[rank 0] [True] 2.0\n"


@pytest.mark.parametrize("call", ["dist.all_reduce(x)", "dist.all_reduce(x, async_op=True).wait()"])
def test_after_a_peers_death_a_handler_finds_the_tensor_as_it_was_or_whole(tmp_path, call):
    source = f"""
x = torch.ones(32_000_000)
def save(*_):
    print(bool(x.min() == x.max()), flush=True)
    os._exit(0)
def die_half_way(values):
    while values[::100_000].sum() < 400:
        pass
    os.kill(os.getpid(), signal.SIGKILL)
if dist.get_rank():
    threading.Thread(target=die_half_way, args=[x.numpy()]).start()
else:
    signal.signal(signal.SIGTERM, save)
{call}
time.sleep(60)
"""
    with pytest.raises(subprocess.CalledProcessError) as caught:
        run_script(tmp_path, source)
    assert caught.value.stdout == "[rank 0] True\n"


@pytest.mark.parametrize("is_message", [False, True])
def test_in_a_session_a_handler_finds_no_half_of_a_failed_operation(tmp_path, is_message):
    def fill(weights):
        dist.init_process_group("oarlock")
        if not is_message:
            return dist.broadcast(torch.from_numpy(weights), 0)
        return (dist.recv if dist.get_rank() else dist.send)(torch.from_numpy(weights), 1 - dist.get_rank())

    assert kinds_seen_after_a_cut(tmp_path, fill, preload=["torch"]) == "1"


def test_a_failed_irecv_that_got_nothing_leaves_its_tensor_alone(tmp_path):
    source = """
signal.signal(signal.SIGTERM, lambda *_: None)
x = torch.zeros(1)
if dist.get_rank():
    dist.recv(x, 0)
    os.kill(os.getpid(), signal.SIGKILL)
reply = dist.irecv(x, 1)
dist.send(x.add_(7), 1)
try:
    reply.wait()
finally:
    print(x.item())
"""
    with pytest.raises(subprocess.CalledProcessError) as caught:
        run_script(tmp_path, source)
    assert caught.value.stdout == "[rank 0] 7.0\n"
