"""Bugs planted in a real run, by patching the public API in each of its processes, to prove each check.

`python -m chaos --plant NAME` must fail, and under the promise named here.
"""

import contextlib
import copy
import itertools
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np

import oarlock
from chaos import late, pairs, processes
from chaos.plan import LINK_KINDS, fault, plan
from chaos.work import VERBS

BUGS = {}


class Bug(NamedTuple):
    promise: str
    evidence: str
    faults: list
    plant: Callable


def bug(promise, evidence, owner, name, *faults):
    """Declares a function that takes the place of `owner.name`, and is passed the real one first."""

    def declare(wrong):
        def plant():
            real = getattr(owner, name)
            setattr(owner, name, lambda *args, **kwargs: wrong(real, *args, **kwargs))

        BUGS[wrong.__name__] = Bug(promise, evidence, list(faults), plant)
        return wrong

    return declare


def planted(name):
    faults, tls = BUGS[name].faults, BUGS[name].promise == "secrecy"
    layout = (3, 1) if any(each["kind"] in LINK_KINDS for each in faults) else (int(tls), 3)
    return plan(0, *layout, "pipe", faults, bug=name, duration_s=1, tls=tls)


_calls = itertools.count(1)
_memory = {}
KILL_IN_A_SUM = fault("kill", "worker", "phase", rank=2, place="small", fraction=0, after_s=0.1)
STUCK = fault("stuck", "worker", "user", place="before-sum")
PAUSE = fault("pause", "worker", "user", place="before-sum", length_s=3, expect="survives")


@bug("arrays", "was sent", oarlock.Session, "put")
def torn_array(put, session, value, keep):
    return put(session, np.concatenate([value[:-100], np.zeros_like(value[-100:])]), keep=keep)


@bug("arrays", "an old fetched array changed", oarlock.Ref, "get")
def reply_buffer_reused(get, ref, *args):
    value = get(ref, *args)
    if isinstance(value, np.ndarray):
        _memory.get(threading.get_ident(), np.empty(0)).fill(0)
        _memory[threading.get_ident()] = value
    return value


@bug("store", "outside", oarlock.Store, "add")
def add_counted_twice(add, store, key, amount):
    if key.startswith("chaos/") and next(_calls) % 5 == 0:
        add(store, key, amount)
    return add(store, key, amount)


@bug("store", "register", oarlock.Store, "set")
def lost_write(write, store, key, value):
    if not key.startswith("chaos/register") or next(_calls) % 3:
        write(store, key, value)


@bug("order", "ran command", oarlock.Session, "send")
def command_run_twice(send, session, *args):
    for _ in range(1 + (next(_calls) == 5)):
        send(session, *args)


@bug("order", "ran command", oarlock.Session, "send")
def commands_swapped(send, session, *args):
    if next(_calls) == 5:
        _memory["held"] = args
        return
    send(session, *args)
    if "held" in _memory:
        send(session, *_memory.pop("held"))


@bug("reductions", "wrong result", oarlock, "allreduce")
def one_wrong_bit(allreduce, x, op="sum", out=None):
    result = allreduce(x, op, out=out)
    if oarlock.rank() == 1 and next(_calls) == 3:
        result.view(np.uint8)[-2] ^= 1
    return result


@bug("reductions", "{'dtype'", oarlock, "allreduce")
def folded_backwards(allreduce, x, op="sum", out=None):
    """Only in 16-bit sums, where rounding hides the order unless values cancel."""
    if op != "sum" or x.itemsize != 2 or x.dtype.kind in "iu" or len(x) % 4096 == 0:
        return allreduce(x, op, out=out)
    out = np.empty_like(x) if out is None else out
    out[:] = np.add.accumulate(oarlock.allgather(x)[::-1].astype(np.float32))[-1]
    return out


@bug("reductions", "wrong result", oarlock, "allreduce", KILL_IN_A_SUM)
def partial_result(allreduce, x, op="sum", out=None):
    with contextlib.suppress(oarlock.SessionEnded):
        return allreduce(x, op, out=out)
    return x


@bug("collectives", "wrong result", oarlock, "group")
def rows_reversed(group, ranks):
    def reverse(call):
        return lambda *args: None if (result := call(*args)) is None else result[::-1]

    real = group(ranks)
    return SimpleNamespace(**{verb: reverse(getattr(real, verb, None)) for verb in VERBS})


def told_late(name, delay_s, limit_s, *faults):
    """Declares a bug that holds the error back for `delay_s`."""

    def make_late(make, *args, **kwargs):
        time.sleep(max(_memory.setdefault("due", time.monotonic() + delay_s) - time.monotonic(), 0))
        make(*args, **kwargs)

    make_late.__name__ = name
    caught = ("bound", "0-controller") if limit_s == 10 else ("times", f"the docs say {limit_s} s")
    bug(*caught, oarlock.SessionEnded, "__init__", *faults)(make_late)


told_late("late_error", 10.2, 10, KILL_IN_A_SUM)
told_late("death_told_slowly", 1.2, 1, KILL_IN_A_SUM)
told_late("second_death_told_slowly", 1.2, 1, KILL_IN_A_SUM, fault("kill", "worker", "together", index=1))
told_late("damage_told_slowly", 1.2, 1, fault("corrupt", "link", "push-bytes", count=1 << 19))
told_late("late_after_a_paused_waiter", 1.6, 8, *pairs.PAIRS[60])
told_late(
    "late_after_three_faults", 3, 8, STUCK, late.passing("store", 1), late.passing("relay", 1) | {"index": 2}
)


@bug("times", "the docs say 8 s", oarlock.Session, "__init__", STUCK)
def patience_past_8_s(start, session, *args, **kwargs):
    start(session, *args, stall_timeout_s=8.2, **kwargs)


@bug("bound", "had the error after", oarlock.Session, "__init__", STUCK, PAUSE | {"index": 1, "rank": 1})
def patience_behind_a_pause(start, session, *args, **kwargs):
    """Rank 2 waits for rank 0 all along, so rank 1's pause excuses nothing."""
    start(session, *args, stall_timeout_s=10.1, **kwargs)


@bug("bound", "had the error after", oarlock.Session, "__init__", STUCK, late.passing("store", 5))
def error_put_off_by_a_paused_store(start, session, *args, **kwargs):
    """A pause at the same instant as the first fault would be over in time, and hide this."""
    start(session, *args, **kwargs)
    store = next(p.pid for p in processes.descendants(os.getpid()) if p.name == "oarlock-store")
    make = oarlock.SessionEnded.__init__

    def make_late(*args, **kwargs):
        with contextlib.suppress(*processes.GONE):
            if ") T " in Path(f"/proc/{store}/stat").read_text():
                _memory.setdefault("due", time.monotonic() + late.PAUSE_S)
        time.sleep(max(_memory.get("due", 0) - time.monotonic(), 0))
        make(*args, **kwargs)

    oarlock.SessionEnded.__init__ = make_late


@bug("alarms", "WorkerStuck", oarlock, "busy", late.dawdle("before-sum", 5, 4), late.passing("agent", 4))
def busy_ignored(busy, timeout_s):
    return contextlib.nullcontext()


@bug("alarms", "WorkerStuck", oarlock.Session, "__init__", PAUSE, late.passing("agent", 2))
def impatience_in_two_pauses(start, session, *args, **kwargs):
    """Together they span over 5 s, but they make no one silence."""
    start(session, *args, stall_timeout_s=2.5, **kwargs)


@bug("cause", "was named StoreLost", oarlock.Ref, "get", STUCK, late.passing("store", 1))
def store_blamed_after_it_woke(get, ref, *args):
    try:
        return get(ref, *args)
    except oarlock.SessionEnded as error:
        wrong = copy.copy(error)
        wrong.__class__ = oarlock.StoreLost
        raise wrong from None


@bug("cause", "different first causes", oarlock.Ref, "get", KILL_IN_A_SUM)
def wrong_blame(get, ref, *args):
    try:
        return get(ref, *args)
    except oarlock.SessionEnded as error:
        wrong = copy.copy(error)
        wrong.rank = 0
        raise wrong from None


@bug("fencing", "was not refused", oarlock.Session, "send", KILL_IN_A_SUM)
def command_after_the_end(send, session, *args):
    with contextlib.suppress(oarlock.SessionEnded):
        send(session, *args)


@bug("alarms", "WorkerStuck", oarlock.Session, "__init__", PAUSE)
def impatience(start, session, *args, **kwargs):
    start(session, *args, stall_timeout_s=1, **kwargs)


@bug("secrecy", "plain text", os.environ, "get")
def tls_setting_ignored(get, name, *default):
    return "" if name == "OARLOCK_TLS" else get(name, *default)


@bug("leftovers", "process sleep", oarlock.Session, "close")
def leaked_process(close, session):
    subprocess.Popen(["sleep", "60"], start_new_session=True)
    close(session)


@bug("leftovers", "file", oarlock.Session, "close")
def leaked_file(close, session):
    os.mknod(f"{os.environ['TMPDIR']}/{session.generation}")
    close(session)
