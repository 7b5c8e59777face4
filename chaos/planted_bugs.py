"""Bugs to plant around the public API, one or more for each check, to show that it can fail."""

import functools
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from typing import NamedTuple

import oarlock
from chaos import plan as plans

BUGS = {}


class Bug(NamedTuple):
    check: str
    plan: dict
    plant: object


def plant(name):
    """Call it in the controller and in each worker."""
    if name:
        BUGS[name].plant()


def _bug(check, owner, attribute, *fault, settings=(), **details):
    """Declares a function that replaces `owner.attribute`, and gets the real one as its first argument."""

    def declare(wrapper):
        def install():
            target = getattr(oarlock, owner) if owner else oarlock
            real = getattr(target, attribute)
            setattr(target, attribute, lambda *args, **kwargs: wrapper(real, *args, **kwargs))

        plan = plans.blank(bug=wrapper.__name__, workers=3, commands_per_s=2000) | dict(settings)
        BUGS[wrapper.__name__] = Bug(
            check, plans.add_fault(plan, *fault, **details) if fault else plan, install
        )

    return declare


@functools.cache
def _counter(name):
    return itertools.count(1)


def _is_call(number):
    return next(_counter("calls")) == number


_KILL = "kill", "worker", "ends"
_HANG = dict(point="command", how="lock")


@_bug("arrays", "Stream", "put")
def truncated_array(real, stream, value, **options):
    value = value.copy()
    value[-100:] = 0
    return real(stream, value, **options)


@_bug("store", "Store", "add")
def add_counted_twice(real, store, key, amount):
    return real(store, key, amount) and real(store, key, amount)


@_bug("store", "Store", "set")
def write_lost(real, store, key, value):
    if random.random() < 0.5:
        real(store, key, value)


@_bug("order", "Stream", "send")
def command_run_twice(real, stream, *args):
    for _ in range(1 + _is_call(20)):
        real(stream, *args)


@_bug("withdrawals", "Stream", "step", settings=dict(depth=1))
def step_withdrawn_in_part(real, stream):
    return threading.Lock()


@_bug("reductions", "", "allreduce")
def one_wrong_bit(real, x, *args, **options):
    result = real(x, *args, **options)
    result[-1:].view("uint8")[0] ^= oarlock.rank() == 1 and _is_call(3)
    return result


@_bug("reductions", "", "allreduce", settings=dict(workers=4))
def combined_backwards(real, x, op, **options):
    if x.dtype.name != "bfloat16" or op != "sum":
        return real(x, op, **options)
    return sum(oarlock.allgather(x)[::-1].astype("float32")).astype(x.dtype)


@_bug("reductions", "", "allreduce", *_KILL, point="command")
def partial_result(real, x, *args, **options):
    try:
        return real(x, *args, **options)
    except oarlock.SessionEnded:
        return x


@_bug("collectives", "", "group", settings=dict(workers=8, duration_s=2))
def rows_reversed(real, ranks):
    class Reversing:
        def __getattr__(self, verb):
            return lambda *args: getattr(real(ranks), verb)(*(x[::-1, ::-1] for x in args[:1]), *args[1:])

    return Reversing()


@_bug("swaps", "Session", "exclusive", settings=dict(streams=4, steps_per_s=1000, duration_s=2))
def exclusive_ignored(real, session):
    return threading.Lock()


@_bug("bound", "Session", "__init__", "hang", "worker", "ends", **_HANG)
def late_error(real, *args, **options):
    real(*args, **options, stall_timeout_s=10.5)


@_bug("survivors", "", "allreduce", *_KILL, point="command", settings=dict(listen=False, streams=1))
def survivor_killed(real, *args, **options):
    try:
        return real(*args, **options)
    except oarlock.SessionEnded:
        os.kill(os.getpid(), signal.SIGKILL)


@_bug("alarms", "Session", "__init__", "delay", "worker", "passes", point="command", how="sleep", length_s=4)
def impatience(real, *args, **options):
    real(*args, **options, stall_timeout_s=2)


@_bug("cause", "Ref", "get", *_KILL, point="command")
def wrong_rank_blamed(real, *args):
    try:
        return real(*args)
    except oarlock.WorkerLost as error:
        error.rank += 1
        raise


@_bug("promptness", "Ref", "get", *_KILL, point="command")
def death_told_late(real, *args):
    try:
        return real(*args)
    except oarlock.WorkerLost:
        time.sleep(5)
        raise


@_bug("agreement", "Ref", "get", "silence", "command-links", "ends", settings=dict(hosts=3))
def cause_of_its_own(real, *args):
    try:
        return real(*args)
    except oarlock.SessionEnded as error:
        raise oarlock.HostLost(error.generation, "a host is gone") from None


@_bug("leases", "", "store", "freeze", "store", "ends")
def commands_without_a_lease(real):
    from chaos import worker

    def keep_starting():
        for number in itertools.count(1):
            worker.count(15, 15, number)
            time.sleep(0.01)

    threading.Thread(target=keep_starting).start()
    return real()


@_bug("refusal", "Session", "send")
def command_accepted_after_the_end(real, session, *args):
    if not session.ending:
        real(session, *args)


@_bug("fence", "Session", "restart", "restart", "session", "ends", settings=dict(eager=True))
def restart_leaves_old_workers(real, session):
    def keep_busy():
        from chaos import worker

        for number in range(1, 100):
            session.send(worker.count, 15, 0, number)
            time.sleep(0.01)
        session.close()

    successor = oarlock.Session(len(session.members))
    threading.Thread(target=keep_busy).start()
    return successor


@_bug("recovery", "Session", "restart", *_KILL)
def restart_crashes(real, session):
    os._exit(1)


@_bug("standby", "Supervisor", "replace", settings=dict(recovery="supervisor", standby=1, replace_after_s=0))
def replace_keeps_old_weights(real, supervisor):
    pass


@_bug("leftovers", "Session", "close")
def process_leaked(real, *args):
    subprocess.Popen(["sleep", "1000"])
    real(*args)


@_bug("secrecy", "Session", "__init__", settings=dict(hosts=1, tls=True))
def greeting_in_plain_text(real, *args, **options):
    import socket

    host, port = options["hosts"][0].split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"OARLOCK\n")
    real(*args, **options)
