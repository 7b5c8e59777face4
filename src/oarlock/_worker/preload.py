"""Imports modules once, in a template, so that each worker is left as if it had imported them itself.

A fork copies state that a worker must not share: random generators, unflushed files, file positions,
connections, pipes, shared memory and pools of native threads. `preload` deals with what it can before any
fork, or refuses it, and `separate` does the rest in each worker.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import signal
import sys
import weakref
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from oarlock._compat.temporary_files import noting_made_up_names
from oarlock._worker import preload_generators, preload_scratch
from oarlock._worker.open_files import flush_files, remember_files
from oarlock._worker.preload_descriptors import Renewal, copies_of_output, open_fds, plan_renewals
from oarlock._worker.preload_locks import wrap_flock
from oarlock._worker.preload_ranks import plan_copies, refusing_rank_variables
from oarlock._worker.preload_threads import plan_threads, thread_ids
from oarlock._worker.shutdown import survey
from oarlock.errors import Refused

_finalizers: list[weakref.finalize[Any, Any]] = []
_renewals: list[Renewal] = []
_replaced_streams: list[Any] = []
"""One that was dropped would close its buffer or its descriptor, which its replacement may use."""
signal_handlers: dict[int, Any] = {}
"""Those that the modules installed."""


def preload(modules: Sequence[str]) -> list[int]:
    """Returns the descriptors that workers must inherit. Raises `Refused`, or what an import raises."""
    fds_before, shared_before, threads_before = open_fds(), _nameless_shared_memory(), thread_ids()
    outputs = {fd: os.fstat(fd) for fd in (1, 2)}
    gc.freeze()  # From here on, the collector lists only what the modules made.
    survey.begin()
    wrap_flock()
    with (
        preload_generators.noting_unseeded(),
        preload_scratch.noting_scratch(),
        _leaving_to_workers(),
        _passing_on_output(),
        _unlinking_unnamed_memory(),
    ):
        _import(modules)
    _renewals.extend(plan_threads(threads_before) + plan_copies())
    remember_files()
    flush_files()
    survey.needs_teardown()  # A worker cannot list what it inherits.
    _finalizers.extend(each for each in gc.get_objects() if type(each) is weakref.finalize and each.atexit)
    _refuse_shared_memory(shared_before)
    if open_fds() - fds_before:
        gc.collect()  # Or a worker could renew a descriptor that has been closed since.
    copies = copies_of_output(opened := sorted(open_fds() - fds_before), outputs)
    # First, since a module's redirection may lead to one of them.
    _renewals[:0] = [partial(os.dup2, own, fd, os.get_inheritable(fd)) for fd, own in copies.items()]
    _renewals.extend(plan_renewals(set(opened) - copies.keys()))
    return opened + preload_scratch.open_claims()


def _import(modules: Sequence[str]) -> None:
    """A module's own `gc.freeze` would hide what it has made. The template freezes all of it afterwards."""
    freeze = gc.freeze

    def put_off() -> None:
        if not is_importing:  # A module has kept it.
            gc.freeze()

    gc.freeze, is_importing = put_off, True
    try:
        for name in modules:
            with refusing_rank_variables(name):
                importlib.import_module(name)
    finally:
        gc.freeze, is_importing = freeze, False


@contextlib.contextmanager
def _leaving_to_workers() -> Iterator[None]:
    """The signal handlers and the directory that the modules choose are for workers, and not the template."""
    before, directory = {each: signal.getsignal(each) for each in signal.valid_signals()}, _directory()
    yield
    for number, old in before.items():
        if (new := signal.getsignal(number)) is not old and new is not None:
            signal_handlers[number] = new
            signal.signal(number, old or signal.SIG_DFL)
    if (wakeup_fd := signal.set_wakeup_fd(-1)) >= 0:
        _renewals.append(partial(signal.set_wakeup_fd, wakeup_fd))
    if (chosen := _directory()) != directory:
        _renewals.append(partial(os.chdir, chosen))


@contextlib.contextmanager
def _passing_on_output() -> Iterator[None]:
    """A new worker gets standard streams of its own, which would undo a module's redirection."""
    before = [(name, getattr(sys, name), fd, os.fstat(fd)) for name, fd in (("stdout", 1), ("stderr", 2))]
    _replaced_streams.extend(stream for _, stream, _, _ in before)
    yield
    for name, stream, fd, status in before:
        _replaced_streams.append(new := getattr(sys, name))
        if new is not stream and not _is_only_rewrapped(new, fd):
            _renewals.append(partial(setattr, sys, name, new))
        with contextlib.suppress(OSError):
            if not os.path.samestat(status, os.fstat(fd)):
                _renewals.append(partial(os.dup2, os.dup(fd), fd))


def _is_only_rewrapped(stream: Any, fd: int) -> bool:
    """As for another encoding. It would hold back lines, which a worker's own does not."""
    with contextlib.suppress(OSError, ValueError, AttributeError):
        return type(stream).__module__.startswith(("_io", "codecs", "encodings.")) and stream.fileno() == fd
    return False


def _directory() -> str:
    return os.readlink("/proc/self/cwd")


@contextlib.contextmanager
def _unlinking_unnamed_memory() -> Iterator[None]:
    """A `SharedMemory` that made up its own name is then refused like any without one."""
    with noting_made_up_names() as names:
        yield
    for name in names:
        with contextlib.suppress(OSError):
            if f"/dev/shm{name}" in Path("/proc/self/maps").read_text(errors="replace"):
                os.remove(f"/dev/shm{name}")


def _nameless_shared_memory() -> set[tuple[str, str]]:
    """The addresses and description of each writable shared mapping that only a fork could pass on."""
    with open("/proc/self/maps", encoding="utf-8", errors="backslashreplace") as maps:
        rows = [line.rstrip("\n").split(maxsplit=5) for line in maps]
    shared = {(row[0], row[-1]) for row in rows if row[1][1::2] == "ws"}
    return {each for each in shared if each[1].endswith(" (deleted)") or each[1].startswith("[anon_shmem")}


def _mutex_addresses() -> set[int]:
    if not (locks := sys.modules.get("multiprocessing.synchronize")):
        return set()
    found = [each for each in gc.get_objects() if issubclass(type(each), locks.Lock | locks.RLock)]
    return {each._semlock.handle for each in found if hasattr(each, "_semlock")}


def _refuse_shared_memory(before: set[tuple[str, str]]) -> None:
    """Workers that shared it would mix their data. A mutex holds none, and tqdm makes one."""
    if _nameless_shared_memory() - before:
        gc.collect()
    left, mutexes = _nameless_shared_memory() - before, _mutex_addresses()
    if names := sorted({name for span, name in left if int(span.partition("-")[0], 16) not in mutexes}):
        raise Refused(
            "preloading left shared memory, such as a multiprocessing value or queue, which a host's workers "
            f"would all write to: {', '.join(names)}. Make it in a command, or take its module out of preload"
        )


def separate() -> None:
    """Gives a newly forked worker its own random state, file positions, pipes and event loops."""
    survey.begin()
    preload_generators.reseed()
    preload_scratch.guard()
    for finalizer in _finalizers:
        finalizer.atexit = False  # It may remove a temporary folder that other workers still need.
    for renew in _renewals:
        renew()
    for number, handler in signal_handlers.items():
        signal.signal(number, handler)


def clean_up() -> None:
    """For a template that is about to exit. Handlers registered with `atexit` run in the workers instead."""
    for finalizer in reversed(_finalizers):
        with contextlib.suppress(Exception):
            finalizer()
