"""The controller of `test_exhaustion.py`, which lowers one limit in one kind of process.

`main`'s last arguments leave that much to spare, each in turn, for trying other values than the test's.
"""

import asyncio
import contextlib
import ctypes
import gc
import importlib
import itertools
import json
import os
import random
import resource
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np

import oarlock
from tests.support.fleet import leased
from tests.support.processes import Process, adopt_orphans, descendants, part_of, until
from tests.support.sessions import MB, PROMISE_S, works
from tests.support.startup import at_startup

LIMITS = ["RLIMIT_NOFILE", "RLIMIT_NPROC", "RLIMIT_AS", "RLIMIT_FSIZE"]
_SLACK_BYTES = 4 * MB
"""Of address space: room for Python's small objects, but for no thread's stack, ring or large value."""
_LARGE_BYTES = 20 * MB
_PR_SET_DUMPABLE, _PR_SET_KEEPCAPS, _PR_CAP_AMBIENT, _RAISE, _CAP_DAC_OVERRIDE = 4, 8, 47, 2, 1
_ENTRIES = {
    "relay": ("oarlock._host.template", "run_relay"),
    "store": ("oarlock._host.relay", "Service"),
    "worker": ("oarlock._host.worker_pool", "run_worker"),
}
_NOFILE, _NPROC, _AS, _FSIZE = LIMITS
_NEEDED = {
    # To start, and to serve. With none of these to spare some call must fail, or the limit did not bite.
    "controller": ({_NOFILE, _NPROC, _AS}, {_NOFILE, _NPROC, _AS, _FSIZE}),
    "agent": ({_NOFILE, _NPROC, _AS, _FSIZE}, {_NOFILE, _FSIZE}),
    "template": ({_NPROC, _AS, _FSIZE}, set()),
    "relay": ({_NOFILE, _NPROC, _AS, _FSIZE}, {_AS}),
    "store": ({_NOFILE}, {_NOFILE}),
    "worker": ({_NOFILE, _NPROC, _AS}, {_NOFILE, _NPROC, _AS}),
}


def leave_root():
    """RLIMIT_NPROC does not bind root. This becomes a user of its own, who can still read root's files."""
    if os.getuid():
        return
    libc, mask = ctypes.CDLL(None), 1 << _CAP_DAC_OVERRIDE
    libc.prctl(_PR_SET_KEEPCAPS, 1, 0, 0, 0)
    with open("/proc/self/uid_map") as ranges:
        count, first = max((int(row[2]), int(row[0])) for row in map(str.split, ranges))
    os.setuid(first + random.SystemRandom().randrange(count // 4, count // 2))
    assert not libc.capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)(mask, mask, mask))
    assert not libc.prctl(_PR_CAP_AMBIENT, _RAISE, _CAP_DAC_OVERRIDE, 0, 0)
    libc.prctl(_PR_SET_DUMPABLE, 1, 0, 0, 0)


def tasks_of_this_user():
    count = 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.stat(f"/proc/{pid}").st_uid == os.getuid():
                count += len(os.listdir(f"/proc/{pid}/task"))
    return count


def descriptors(pid):
    """Without the one that lists them."""
    folder = f"/proc/{pid}/fd"
    return {int(fd) for fd in os.listdir(folder) if os.path.lexists(f"{folder}/{fd}")}


def kept_for_output(pid):
    """An agent's descriptors that go with its generations: their workers' pipes, and their counters."""
    if pid == os.getpid() or Process(pid).name.startswith("oarlock-"):
        return set()
    ranks = [each.pid for each in descendants(pid) if "rank" in each.name]
    kept = {os.readlink(f"/proc/{rank}/fd/{fd}") for rank in ranks for fd in (1, 2)} | {
        "anon_inode:[eventfd]"
    }
    found = set()
    for fd in descriptors(pid) if ranks else ():
        with contextlib.suppress(FileNotFoundError):
            found |= {fd} if os.readlink(f"/proc/{pid}/fd/{fd}") in kept else set()
    return found


def lower(pid, limit, spare):
    """Returns the old setting. With nothing to spare, the tasks and the output that end make no room."""
    if limit == "RLIMIT_NOFILE":
        free = itertools.filterfalse(
            (descriptors(pid) - kept_for_output(pid)).__contains__, itertools.count()
        )
        soft = next(itertools.islice(free, spare, None))
    elif limit == "RLIMIT_NPROC":
        soft = spare and tasks_of_this_user() + spare
    elif limit == "RLIMIT_AS":
        soft = Process(pid).memory_bytes("VmSize") + _SLACK_BYTES + spare * MB
    else:
        soft = spare * MB
    number = getattr(resource, limit)
    return resource.prlimit(pid, number, (soft, resource.prlimit(pid, number)[1]))


@contextlib.contextmanager
def lowered(pids, limit, spare):
    old = {pid: lower(pid, limit, spare) for pid in pids}
    try:
        yield
    finally:
        for pid, setting in old.items():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, getattr(resource, limit), setting)


def assert_bites(limit):
    """In this process, whose user and rights all the others have."""
    file = os.open("/tmp", os.O_TMPFILE | os.O_RDWR)
    take = {
        "RLIMIT_NOFILE": partial(os.dup, file),
        "RLIMIT_NPROC": threading.Thread().start,
        "RLIMIT_AS": partial(np.empty, 100 * MB, "u1"),
        "RLIMIT_FSIZE": partial(os.ftruncate, file, 1),
    }[limit]
    with lowered([os.getpid()], limit, 0):
        try:
            take()
        except (OSError, RuntimeError, MemoryError):
            return os.close(file)
    raise AssertionError(f"{limit} has no effect here")


def lower_on_entry(kind, limit, spare):
    """In a template."""
    module, name = importlib.import_module(_ENTRIES[kind][0]), _ENTRIES[kind][1]
    enter = getattr(module, name)

    def lower_and_enter(*args, **kwargs):
        lower(os.getpid(), limit, int(spare))
        return enter(*args, **kwargs)

    setattr(module, name, lower_and_enter)


def attempt(name, call, limit, exhausted):
    """Makes a call inside the block `exhausted`. Gives its result and its error, which must name `limit`."""
    result = error = None
    with exhausted:
        began_s = time.monotonic()
        try:
            result = call()
        except Exception as raised:
            error = raised
        took_s = time.monotonic() - began_s
    print(f"{name}: {took_s:.1f} s, {error!r}")
    kinds = oarlock.ResourceExhausted, oarlock.OutOfResources, oarlock.FleetFull, oarlock.CommandError
    if error and not (isinstance(error, kinds) and limit in str(error)):
        raise AssertionError(f"{name} did not name {limit}") from error
    assert took_s < PROMISE_S
    return result, error


@contextlib.contextmanager
def keeping_nothing(hosts):
    """The collector is off, since a program that is out of descriptors cannot wait for it."""

    def held():
        # An agent keeps its templates.
        processes = {each.pid for each in descendants() if each.alive and "templ" not in each.name}
        return set(threading.enumerate()), descriptors(os.getpid()), processes

    gc.disable()
    before = held()
    yield
    until(lambda: not any(leased(hosts)), PROMISE_S, "the slots")

    overdue_s = time.monotonic() + PROMISE_S
    while kept := [now - then for now, then in zip(held(), before, strict=True) if now - then]:
        assert time.monotonic() < overdue_s, kept
        time.sleep(0.02)
    gc.enable()


def templates():
    return [each.pid for each in descendants() if each.alive and "templ" in each.name]


def at_the_start(limit, kind, start, fleet, spare):
    hosts, options, pids = fleet and fleet.hosts, {}, []
    if kind in _ENTRIES:
        folder = tempfile.TemporaryDirectory()
        source = f"from {__name__} import lower_on_entry; lower_on_entry{kind, limit, spare}"
        options = {"env": at_startup(Path(folder.name), source)}
    elif kind == "agent":  # With other variables, it must make a new template.
        options, pids = {"env": {"SPARE": str(spare)}}, fleet.pids
    else:
        pids = templates() if kind == "template" else [os.getpid()]
    start = partial(start, placement_timeout_s=1)
    with keeping_nothing(hosts or []):
        session, error = attempt("start", partial(start, **options), limit, lowered(pids, limit, spare))
        if session:
            attempt("close", session.close, limit, contextlib.nullcontext())
    with start(placement_timeout_s=30) as session:
        works(session)
    return [error]


def large(seed):
    return np.full(_LARGE_BYTES, seed, "u1")


def ends_of(array):
    return len(array), int(array[0]), int(array[-1])


def save(array, path):
    entry = {"dtype": "U8", "shape": [len(array)], "data_offsets": [0, len(array)]}
    header = json.dumps({"weight": entry}).encode()
    with open(path, "wb") as file:
        file.writelines([len(header).to_bytes(8, "little"), header, array])


def calls_of(session, loop, folder):
    """Each checks its own result."""
    value, ranks = large(7), list(range(len(session.members)))
    result, small = session.on(0).call(large, 7), session.call(oarlock.rank)
    session.sync()
    save(large(9), checkpoint := f"{folder}/model.safetensors")

    def check(ref):
        assert ref.gather() == ranks

    def check_large(ref):
        assert set(session.call(ends_of, ref).gather()) == {ends_of(value)}

    def get():
        assert ends_of(result.get()) == ends_of(value)

    def future():
        assert ends_of(result.fetch().result()) == ends_of(value)

    def status():
        assert len(session.status()) == len(ranks)

    def load():
        loaded = session.call(lambda tensors: ends_of(tensors["weight"]), session.load_checkpoint(checkpoint))
        assert set(loaded.gather()) == {(_LARGE_BYTES, 9, 9)}

    def trace():
        with session.trace(f"{folder}/trace.json"):
            check(small)

    def aio():
        ref = loop.run_until_complete(session.aio.put(1))
        assert loop.run_until_complete(ref.aio.get()) == 1

    def store():
        session.store.set("key", b"value")
        assert session.store.get("key") == b"value"

    for connection in session.store._idle:  # As after Ctrl-C, or when another thread is using them.
        connection.close()
    return {
        "call": lambda: check(small),
        "store": store,
        "status": status,
        "get": get,
        "future": future,
        "put": lambda: check_large(session.put(value)),
        "put to keep": lambda: check_large(session.put(value, keep=True)),
        "scatter": lambda: check_large(session.scatter([value] * len(ranks))),
        "argument": lambda: session.call(len, value).gather(),
        "aio": aio,
        "load checkpoint": load,
        "trace": trace,
        "stream": lambda: check(session.stream().call(oarlock.rank)),
    }


def while_serving(limit, kind, start, fleet, spare):
    hosts, errors = fleet and fleet.hosts, []

    def exhausted():
        if kind == "controller":
            return lowered([os.getpid()], limit, spare)
        return lowered({part_of(session, kind, rank).pid for rank in range(3)}, limit, spare)

    with (
        keeping_nothing(hosts or []),
        contextlib.closing(asyncio.new_event_loop()) as loop,
        tempfile.TemporaryDirectory() as folder,
    ):
        session = start(placement_timeout_s=1)
        works(session)
        calls = calls_of(session, loop, folder)
        for name, call in calls.items():
            _, error = attempt(name, call, limit, exhausted())
            errors.append(error)
            if isinstance(error, oarlock.OutOfResources):
                # A stream's commands are on their way before any host has opened it.
                assert name == "stream" and kind != "controller", f"{name} ended the session"
            else:
                works(session)
        if session.ending:
            session = restarted(session)
        else:
            for call in calls.values():
                call()
        successor, error = attempt("restart", session.restart, limit, exhausted())
        session = successor or restarted(session)
        works(session)
        assert attempt("close", session.close, limit, exhausted())[1] is None
    return [*errors, error]


def restarted(session):
    def try_once():
        with contextlib.suppress(oarlock.FleetFull):
            return session.restart()

    return until(try_once, what="the hosts to recover")


def main(limit, kind, moment, layout, *spares):
    leave_root()
    adopt_orphans()
    assert_bites(limit)
    scenario = at_the_start if moment == "start" else while_serving
    is_needed = limit in _NEEDED[kind][moment != "start"]
    with oarlock.local_fleet(2, 2) if layout == "fleet" else contextlib.nullcontext() as fleet:
        start = partial(oarlock.Session, 3, **({"hosts": fleet.hosts} if fleet else {"transport": layout}))
        for spare in spares or [0]:
            print(f"with {spare} to spare")
            errors = scenario(limit, kind, start, fleet, int(spare))
            assert any(errors) or int(spare) or not is_needed, "the limit did not bite"
