"""Ways for user code to meet a fault at a chosen point inside a collective. Each trap springs once."""

import contextlib
import ctypes
import gc
import mmap
import os
import re
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np

import oarlock
from chaos.line import tell

BUSY_S = 8
STRAGGLE_S = 0.4


def stand(fault):
    """Stands still while the conductor strikes, then suffers the fault if it is one of user code."""
    if fault["kind"] == "scribble":
        return _scribble(fault)
    fault["sprung"] = True
    if not tell("point", index=fault["index"]):
        return
    if fault["kind"] == "stuck":
        threading.Event().wait()
    elif fault["kind"] == "raise":
        raise ArithmeticError("planned")
    elif fault["kind"] == "rot":
        _rot(fault)
    elif fault["kind"] == "dawdle":
        time.sleep(fault["slow_s"])
        if busy_s := fault["length_s"] - fault["slow_s"]:
            with oarlock.busy(busy_s + 5):
                time.sleep(busy_s)
    elif fault["kind"] == "busy":
        with oarlock.busy(BUSY_S + 5):
            ctypes.PyDLL(None).sleep(BUSY_S)  # PyDLL keeps the GIL.


def _shared_memory():
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, permissions, *_ = line.split()
        if permissions == "rw-s":
            begin, end = (int(address, 16) for address in span.split("-"))
            yield begin, np.frombuffer((ctypes.c_ubyte * (end - begin)).from_address(begin), np.uint8)


def _scribble(fault, wait_s=0.02, flips=4):
    """Flips bits in what others have just put in shared memory: the bytes that differ from last time."""
    if "before" not in fault:
        fault["before"] = {begin: memory.copy() for begin, memory in _shared_memory()}
        return
    fault["sprung"] = True
    time.sleep(wait_s)
    if tell("point", index=fault["index"]):
        rng = np.random.default_rng(fault["count"])
        for begin, memory in _shared_memory():
            changed = np.flatnonzero(memory != fault["before"].get(begin, memory))
            if len(changed) > 4096:  # Fewer are counters and flags, which are no message.
                memory[rng.choice(changed, flips)] ^= np.uint8(1 << rng.integers(8))


def _scribble_halfway(fault, call):
    """Once this worker has posted and waits for a straggler, lets the others fold, and flips a single bit.

    That can be in a result on its way back. More flips would be found in an input first.
    """
    began = time.monotonic()

    def profile(frame, event, argument):
        if time.monotonic() - began > STRAGGLE_S / 10 and not fault.get("sprung"):
            _scribble(fault)
            _scribble(fault, 2 * STRAGGLE_S, 1)

    sys.setprofile(profile)
    try:
        return call()
    finally:
        sys.setprofile(None)


def _rot(fault):
    """Files each shard that this worker holds again, with one wrong bit. docs/shards.md gives the way."""
    from oarlock.worker.kept import Draft, Keeper

    keeper = next(each for each in gc.get_objects() if type(each) is Keeper)
    mapped = set(re.findall(r"oarlock-shard-(\w+)", Path("/proc/self/maps").read_text()))
    relay = Path(f"/proc/{os.getppid()}/status").read_text()
    agent = re.search(r"PPid:\s*(\d+)", relay)[1]
    for entry in Path(f"/proc/{agent}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            name = os.readlink(entry).removeprefix("/memfd:oarlock-shard-").split()[0]
            if name in mapped:
                data = bytearray(entry.read_bytes())
                data[int(fault["fraction"] * len(data))] ^= 1
                draft = Draft(name, len(data))
                draft.pages.view()[:] = data
                keeper.keep(draft, lambda: None)


def reduce_with(fault, x, op):
    if fault["point"].startswith("torn"):
        return _at_torn_page(fault, x, op)
    if fault["kind"] == "dawdle":
        stand(fault)
        return oarlock.allreduce(x, op)
    if fault["kind"] == "scribble":
        return _scribble_halfway(fault, lambda: oarlock.allreduce(x, op))
    return during(fault, lambda: oarlock.allreduce(x, op))


def during(fault, call):
    """Measures one call, so that `fault["fraction"]` of the next one can be found."""
    return (_at_call if fault["point"] == "phase" else _on_timer)(fault, call)


def _at_call(fault, call):
    """Stops at one of the calls and returns that the runtime makes, in Python or into C."""
    events = 0
    wanted = int(fault["fraction"] * fault["events"]) if "events" in fault else None

    def profile(frame, event, argument):
        nonlocal events
        events += 1
        if events - 1 == wanted:
            stand(fault)

    sys.setprofile(profile)
    try:
        return call()
    finally:
        sys.setprofile(None)
        fault["events"] = events


def _on_timer(fault, call):
    """Has the kernel send SIGKILL or SIGSTOP, which also finds the points inside native code."""
    if "took_s" in fault:
        fault["sprung"] = True
        delay_s = max(fault["fraction"] * min(fault["took_s"], 0.05), 1e-6)
        if tell("point", index=fault["index"], delay_s=delay_s):
            number = signal.SIGKILL if fault["kind"] == "kill" else signal.SIGSTOP
            libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
            libc.timer_create(time.CLOCK_MONOTONIC, (ctypes.c_int * 16)(0, 0, number), ctypes.byref(timer))
            libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, int(delay_s * 1e9)), None)
    began = time.monotonic()
    result = call()
    fault["took_s"] = time.monotonic() - began
    return result


def _at_torn_page(fault, x, op):
    """Takes away a page of the input or the output, so the process dies or hangs halfway through a copy."""
    fault["sprung"] = True
    if not tell("point", index=fault["index"]):
        return oarlock.allreduce(x, op)
    libc = ctypes.CDLL(None)
    torn = np.frombuffer(mmap.mmap(-1, x.nbytes), x.dtype)
    torn[:] = x
    page = int(fault["fraction"] * x.nbytes) // mmap.PAGESIZE * mmap.PAGESIZE
    if fault["kind"] == "stuck":
        libc.signal(signal.SIGSEGV, libc.pause)
    libc.mprotect(ctypes.c_void_p(torn.ctypes.data + page), ctypes.c_size_t(mmap.PAGESIZE), 0)
    if fault["point"] == "torn-input":
        return oarlock.allreduce(torn, op)
    return oarlock.allreduce(x, op, out=torn)
