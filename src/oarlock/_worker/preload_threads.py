"""Refuses a preload's threads, which a fork loses, so that workers would wait for them for ever.

A native thread is let through if a library on its stack has a handler for forks, as allocators have.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import mmap
import os
import re
import threading
import time
from pathlib import Path

from oarlock.errors import Refused

_THREAD_EXIT_S, _POLL_S = 1.0, 0.01
_OMP_PAUSE_HARD = 2
_STACK_BYTES = 1 << 16
_UNDER_ANY_THREAD = re.compile(r"(ld|libc|libpthread|libstdc\+\+|libgcc_s|(lib)?python[\w.]*)([-.].*)?|\[.*")


def thread_ids() -> set[str]:
    return set(os.listdir("/proc/self/task"))


def refuse_threads(before: set[str]) -> None:
    others = [thread for thread in threading.enumerate() if thread is not threading.current_thread()]
    for thread in others:
        thread.join(_THREAD_EXIT_S / len(others))
    names = [thread.name for thread in others if thread.is_alive()]
    if not names:
        _stop_openmp_threads()
    if names := names or _lasting_native_threads(before):
        raise Refused(
            f"preloading left threads running, which a fork would lose: {', '.join(names)}. "
            "Start them in a command, or take their module out of preload"
        )


def _stop_openmp_threads() -> None:
    """GNU OpenMP hangs in a forked child if its parent has a thread pool. It makes a new one when needed."""
    with open("/proc/self/maps", "rb") as maps:
        paths = {line.split(maxsplit=5)[-1].strip() for line in maps if b"/libgomp" in line}
    for path in paths:
        with contextlib.suppress(OSError, AttributeError):
            ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD).omp_pause_resource_all(_OMP_PAUSE_HARD)


def _lasting_native_threads(before: set[str]) -> list[str]:
    suspects, expiry_s = thread_ids() - before, time.monotonic() + _THREAD_EXIT_S
    if suspects:
        _fork_once()
    while True:
        found = {each: _libraries_of(each) for each in suspects & thread_ids()}
        suspects = {each for each, paths in found.items() if not any(map(_handles_forks, paths or ()))}
        if not suspects or time.monotonic() > expiry_s:
            known = [paths for each in suspects if (paths := found[each]) is not None]
            return sorted({f"a native one of {each}" for paths in known for each in paths or ["libc"]})
        time.sleep(_POLL_S)


def _fork_once() -> None:
    """Some libraries stop their threads as a fork begins, and start them again when they are needed."""
    libc = ctypes.PyDLL(None)
    if not (child := libc.fork()):
        libc._exit(0)
    with contextlib.suppress(ChildProcessError):
        if child > 0:
            os.waitpid(child, 0)


def _libraries_of(thread: str) -> set[str] | None:
    """Those that its stack points into. None if it is running, or the system does not say."""
    try:
        top = int(Path(f"/proc/self/task/{thread}/syscall").read_text().split()[-2], 16) & ~7
        rows = [
            os.fsdecode(line).split(maxsplit=5) for line in Path("/proc/self/maps").read_bytes().splitlines()
        ]
        spans = [(range(*(int(each, 16) for each in row[0].split("-"))), row) for row in rows]
        end = next(span.stop for span, _ in spans if top in span)
        with open("/proc/self/mem", "rb", 0) as memory:
            words = set(memoryview(os.pread(memory.fileno(), min(end - top, _STACK_BYTES), top)).cast("Q"))
    except (OSError, IndexError, StopIteration):
        return None
    code = [(span, row[5]) for span, row in spans if "x" in row[1] and row[5:]]
    paths = {path for span, path in code if any(word in span for word in words)}
    return {path for path in paths if not _UNDER_ANY_THREAD.fullmatch(os.path.basename(path))}


@functools.cache
def _handles_forks(path: str) -> bool:
    """Whether it calls `pthread_atfork`, under that name or glibc's own."""
    try:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
            return contents.find(b"_atfork\0") >= 0
    except OSError:
        return True
