"""Imports modules once, in a template, so that each worker is left as if it had imported them itself.

A fork copies state that a worker must not share: random generators, unflushed files, file positions,
connections, pipes, shared memory and pools of native threads. `preload` deals with what it can before any
fork, or refuses it, and `separate` does the rest in each worker.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import gc
import importlib
import os
import random
import select
import socket
import stat
import sys
import threading
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

from oarlock._worker.shutdown import flush_files, survey
from oarlock.errors import Refused

_OMP_PAUSE_HARD = 2
_THREAD_EXIT_S = 1.0

_unseeded: weakref.WeakSet[random.Random] = weakref.WeakSet()
_unseeded_sequences: list[Any] = []
_unseeded_bits: list[Any] = []
_unseeded_legacy: list[Any] = []
"""Generators that took their seed from the system. One that was given a seed keeps it."""
_finalizers: list[weakref.finalize[Any, Any]] = []
_opened_fds: list[int] = []
_own_pipes: list[list[int]] = []
"""The descriptors of each pipe that leads from this process back to itself."""


def preload(modules: Sequence[str]) -> list[int]:
    """Returns the descriptors that the modules opened. Raises `Refused`, or what an import raises."""
    fds_before, shared_before = _open_fds(), _nameless_shared_memory()
    gc.freeze()  # From here on, the collector lists only what the modules made.
    survey.begin()
    with _noting_unseeded_generators():
        for name in modules:
            importlib.import_module(name)
    _refuse_threads()
    _stop_openmp_threads()
    flush_files()
    survey.needs_teardown()  # A worker cannot list what it inherits.
    _finalizers.extend(each for each in gc.get_objects() if type(each) is weakref.finalize and each.atexit)
    _opened_fds.extend(_open_fds() - fds_before)
    _refuse_shared_memory(shared_before)
    _own_pipes.extend(_sort_out_pipes(_opened_fds))
    return _opened_fds


def _open_fds() -> set[int]:
    listed = os.listdir("/proc/self/fd")
    return {int(fd) for fd in listed if os.path.lexists(f"/proc/self/fd/{fd}")}


@contextlib.contextmanager
def _noting_unseeded_generators() -> Iterator[None]:
    numpy_seeding: Any = importlib.import_module("numpy.random.bit_generator")
    legacy: Any = importlib.import_module("numpy.random").RandomState
    system_bits, plain_seed, entropies = numpy_seeding.randbits, random.Random.seed, []

    def randbits(count: int) -> int:
        entropies.append(entropy := int(system_bits(count)))
        return entropy

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        _unseeded.add(self) if a is None else _unseeded.discard(self)
        plain_seed(self, a, version)

    numpy_seeding.randbits, random.Random.seed = randbits, seed  # type: ignore[method-assign]
    try:
        yield
    finally:
        numpy_seeding.randbits, random.Random.seed = system_bits, plain_seed  # type: ignore[method-assign]

    def is_unseeded(seeds: Any) -> bool:
        return isinstance(entropy := getattr(seeds, "entropy", None), int) and entropy in entropies

    for each in gc.get_objects():
        if issubclass(type(each), numpy_seeding.SeedSequence) and is_unseeded(each):
            _unseeded_sequences.append(each)
        elif issubclass(type(each), numpy_seeding.BitGenerator) and is_unseeded(each.seed_seq):
            _unseeded_bits.append(each)
        elif issubclass(type(each), legacy) and is_unseeded(each._bit_generator.seed_seq):
            _unseeded_legacy.append(each)


def _refuse_threads() -> None:
    others = [thread for thread in threading.enumerate() if thread is not threading.current_thread()]
    for thread in others:
        thread.join(_THREAD_EXIT_S / len(others))
    if names := [thread.name for thread in others if thread.is_alive()]:
        raise Refused(
            f"preloading left threads running, which a fork would lose: {', '.join(names)}. "
            "Start them in a command, or take their module out of preload"
        )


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


def _sort_out_pipes(fds: Sequence[int]) -> Iterator[list[int]]:
    """Refuses a pipe from which workers would take each other's input. Yields those that can be renewed."""
    ends: dict[str, list[int]] = {}
    for fd in fds:
        with contextlib.suppress(FileNotFoundError):
            if (name := os.readlink(f"/proc/self/fd/{fd}")).startswith("pipe:"):
                ends.setdefault(name, []).append(fd)
    for both in ends.values():
        poller = select.poll()
        for fd in (reading := list(filter(_is_read_only, both))):
            poller.register(fd, select.POLLIN)
        events = {event for _, event in poller.poll(0)}
        if not reading or events == {select.POLLHUP}:  # One that has been read to its end holds nothing.
            continue
        if events or reading == both or _has_children():
            raise Refused(
                "preloading left a pipe open, such as a subprocess's output, from which a host's workers "
                "would take each other's answers. Open it in a command, or take its module out of preload"
            )
        yield both


def _has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def _is_read_only(fd: int) -> bool:
    return fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY


def _stop_openmp_threads() -> None:
    """GNU OpenMP hangs in a forked child if its parent has a thread pool. It makes a new one when needed."""
    with open("/proc/self/maps", "rb") as maps:
        paths = {line.split(maxsplit=5)[-1].strip() for line in maps if b"/libgomp" in line}
    for path in paths:
        with contextlib.suppress(OSError, AttributeError):
            ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD).omp_pause_resource_all(_OMP_PAUSE_HARD)


def separate() -> None:
    """Gives a newly forked worker its own random state, file positions and pipes."""
    survey.begin()
    for generator in _unseeded:  # The `random` module reseeds its own after every fork.
        generator.seed()
    _reseed_numpy()
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()
    for finalizer in _finalizers:
        finalizer.atexit = False  # It may remove a temporary folder that other workers still need.
    for fd in _opened_fds:
        with contextlib.suppress(OSError):
            _reopen_if_read_only(fd)
            _hang_up_if_connected(fd)
    for ends in _own_pipes:
        _renew_pipe(ends)


def _reseed_numpy() -> None:
    for seeds in _unseeded_sequences:
        type(seeds).__init__(seeds, **seeds.state | {"entropy": None})
    for bits in _unseeded_bits:
        type(bits).__init__(bits)  # Also replaces the seed from which it spawns others.
    for state in _unseeded_legacy:  # It may hold a normal deviate that it drew in advance.
        state.set_state(state.get_state(legacy=False) | {"has_gauss": 0})


def _renew_pipe(ends: list[int]) -> None:
    reading, writing = os.pipe()
    for fd in ends:
        is_blocking = os.get_blocking(fd)
        os.dup2(reading if _is_read_only(fd) else writing, fd, inheritable=os.get_inheritable(fd))
        os.set_blocking(fd, is_blocking)
    os.close(reading)
    os.close(writing)


def _reopen_if_read_only(fd: int) -> None:
    """Writers go on sharing a position, so that none overwrites another."""
    if stat.S_ISREG(os.fstat(fd).st_mode) and _is_read_only(fd):
        with open(f"/proc/self/fd/{fd}", "rb", buffering=0) as copy:
            copy.seek(os.lseek(fd, 0, os.SEEK_CUR))
            os.dup2(copy.fileno(), fd, inheritable=False)


def _hang_up_if_connected(fd: int) -> None:
    """Workers that shared a connection would read each other's answers. Most clients connect again."""
    if not stat.S_ISSOCK(os.fstat(fd).st_mode):
        return
    with socket.socket(fileno=os.dup(fd)) as sock:
        if sock.type != socket.SOCK_STREAM or not sock.getpeername():
            return
    near, far = socket.socketpair()
    with near, far:
        os.dup2(near.fileno(), fd, inheritable=False)


def clean_up() -> None:
    """For a template that is about to exit. Handlers registered with `atexit` run in the workers instead."""
    for finalizer in reversed(_finalizers):
        with contextlib.suppress(Exception):
            finalizer()
