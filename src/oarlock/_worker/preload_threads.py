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
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from oarlock._compat.torch_tensors import forget_thread_pool
from oarlock.errors import Refused

_THREAD_EXIT_S, _POLL_S = 1.0, 0.01
_OMP_PAUSE_HARD = 2
_STACK_BYTES = 1 << 16
_UNDER_ANY_THREAD = re.compile(r"(ld|libc|libpthread|libstdc\+\+|libgcc_s|(lib)?python[\w.]*)([-.].*)?|\[.*")


def thread_ids() -> set[str]:
    return set(os.listdir("/proc/self/task"))


def plan_threads(before: set[str]) -> list[Callable[[], object]]:
    """What each worker must do for lack of the threads. Raises `Refused` where nothing would do."""
    _stop_tqdm_monitors()
    others = [thread for thread in threading.enumerate() if thread is not threading.current_thread()]
    for thread in others:
        thread.join(_THREAD_EXIT_S / len(others))
    names = [thread.name for thread in others if thread.is_alive()]
    _stop_openmp_threads()
    native = [] if names else _lasting_native_threads(before)
    lost = {each for paths in native if not _safe(paths) for each in paths or ["libc"]}
    if names := names or [f"a native one of {each}" for each in sorted(lost)]:
        raise Refused(
            f"preloading left threads running, which a fork would lose: {', '.join(names)}. "
            "Start them in a command, or take their module out of preload"
        )
    is_torchs = any("/libtorch_cpu" in each for paths in native for each in paths)
    return [forget_thread_pool] if is_torchs and "torch" in sys.modules else []


def _stop_tqdm_monitors() -> None:
    """One outlives every progress bar. A worker's first bar starts another, if this one has been stopped."""
    monitor: Any = getattr(sys.modules.get("tqdm"), "TMonitor", ())
    for thread in threading.enumerate():
        if isinstance(thread, monitor):
            thread.exit()


def _stop_openmp_threads() -> None:
    """GNU OpenMP hangs in a forked child if its parent has a thread pool. It makes a new one when needed."""
    with open("/proc/self/maps", "rb") as maps:
        paths = {line.split(maxsplit=5)[-1].strip() for line in maps if b"/libgomp" in line}
    for path in paths:
        with contextlib.suppress(OSError, AttributeError):
            ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD).omp_pause_resource_all(_OMP_PAUSE_HARD)


def _lasting_native_threads(before: set[str]) -> list[set[str]]:
    """The libraries of each. Those that would be refused get some time to end."""
    if thread_ids() - before:
        _fork_once()
    found, expiry_s = dict[str, set[str] | None](), time.monotonic() + _THREAD_EXIT_S
    while True:
        found = {each: _safe(found.get(each)) or _libraries_of(each) for each in thread_ids() - before}
        if all(map(_safe, found.values())) or time.monotonic() > expiry_s:
            return [paths for paths in found.values() if paths is not None]
        time.sleep(_POLL_S)


def _safe(paths: set[str] | None) -> set[str] | None:
    return paths if any(map(_handles_forks, paths or ())) else None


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
