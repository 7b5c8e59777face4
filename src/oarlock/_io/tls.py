"""The certificates in the folder that `OARLOCK_TLS` names, through renewals and stalled reads."""

from __future__ import annotations

import _thread
import contextlib
import functools
import importlib
import mmap
import os
import resource
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

from oarlock._os.limits import exhaustion, naming_limits
from oarlock._os.memfd import memory_file
from oarlock.errors import Refused, ResourceExhausted

if TYPE_CHECKING:
    from oarlock._io.openssl import Context

_FILES = "ca.crt", "tls.crt", "tls.key"
_PASSED_BYTES = 1 << 15
_STALLED_S, _READ_AGAIN_S = 0.5, 30.0
_THREAD_ROOM_BYTES = 512 << 20
_good_files: dict[str, bytes] = {}
"""By folder, the last certificate and key that matched, a zero byte, and the last authority that loaded.
A renewal writes them one after another."""
_faults: dict[str, str] = {}
"""By folder, why its files could not be used when they were last read."""
_readings: dict[tuple[int, str], _Reading] = {}
"""By process and folder, one whose result nobody has had."""


def folder() -> str:
    """The folder of certificates, or "" when TLS is off."""
    return _absolute(os.environ.get("OARLOCK_TLS", ""))


@functools.cache
def _absolute(path: str) -> str:
    """Remembered, so that a later change of directory does not move it."""
    return path and os.path.abspath(path)


def load_library() -> None:
    """For a process whose children need it. It reads no certificate, since their disk may have stalled."""
    if folder():
        importlib.import_module("oarlock._io.openssl")


@naming_limits()
def context(path: str) -> Context:
    """Reads the files again if they have changed. Raises `Refused`, naming the one at fault.

    The last good pair stands in for one that cannot be used, and so does the last good authority. Both do
    while reads stall.
    """
    good = _good_files.get(path)
    if (files := _read_in_time(path) if good else _read_all(path)) is None:
        if found := _fall_back(path, b""):
            return found
        files = _read_all(path)
    try:
        found, is_current = _from_files(path, files)
    except ValueError as error:
        _faults[path] = str(error)
        if good and (found := _fall_back(path, files[0])):
            return found
        raise exhaustion(error.__context__ or error) or Refused(str(error)) from None
    _faults.pop(path, None)
    if is_current:
        _remember(path, files[0], b"\n".join(files[1:]))
    return found


def check_files() -> None:
    """Raises `Refused` if TLS is on and its files cannot be used."""
    if path := folder():
        context(path)


def _refresh() -> str:
    """Without this, a renewal could fall back on files that an earlier one has replaced."""
    with contextlib.suppress(Refused, ResourceExhausted, OSError, ImportError):
        check_files()
    return folder()


def refresh_every(period_s: float) -> None:
    """Reads the folder once in each period, however many of the process's sessions ask."""
    _refresh_once(time.monotonic() // period_s)


@functools.lru_cache(1)
def _refresh_once(_period: float) -> None:
    _refresh()


def good_pair() -> bytes:
    """The last good pair and its authority, which a process that starts in mid-renewal cannot know.

    It is as much as fits in a message: all, only the pair, or nothing.
    """
    files = _good_files.get(_refresh(), b"")
    return next(each for each in (files, files.partition(b"\0")[0], b"") if len(each) <= _PASSED_BYTES)


def adopt_pair(pair: bytes) -> None:
    """Takes another process's `good_pair`."""
    if pair:
        _good_files[folder()] = pair


def fault_in_files() -> str:
    """Reads the folder again, and says why the last good files have to stand in. Or else ""."""
    return _faults.get(_refresh(), "")


def _remember(folder: str, authority: bytes, pair: bytes) -> None:
    _good_files[folder] = pair + b"\0" + authority


def _fall_back(folder: str, present_authority: bytes) -> Context | None:
    pair, _, last_authority = _good_files[folder].partition(b"\0")
    for authority in filter(None, (present_authority, last_authority)):
        with contextlib.suppress(OSError, ValueError):
            found = _from_memory(authority, pair)
            _remember(folder, authority, pair)
            return found
    return None


def _read_all(folder: str) -> tuple[bytes, ...]:
    """A file that cannot be read counts as empty."""
    files = [b""] * len(_FILES)
    for index, name in enumerate(_FILES):
        with contextlib.suppress(OSError):
            status = os.stat(path := os.path.join(folder, name))
            files[index] = _read(path, status.st_ctime_ns, status.st_size)
    return tuple(files)


@functools.lru_cache(12)
def _read(path: str, *version: int) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.readall()


class _Reading:
    """Reads a folder on a thread that touches nothing else, and is left behind if it stalls."""

    def __init__(self, folder: str) -> None:
        self.files: tuple[bytes, ...] | None = None
        self.began_at, self.unfinished = time.monotonic(), _thread.allocate_lock()
        self.unfinished.acquire()
        _thread.start_new_thread(self._run, (folder,))

    def _run(self, folder: str) -> None:
        with contextlib.suppress(MemoryError):
            self.files = _read_all(folder)
        self.unfinished.release()


def _read_in_time(folder: str) -> tuple[bytes, ...] | None:
    """None while reads stall, since callers carry heartbeats. With no room for a thread, it blocks."""
    reading = _readings.get(key := (os.getpid(), folder))
    if not reading or time.monotonic() - reading.began_at > _READ_AGAIN_S:
        if not _has_room_for_a_thread():
            return _read_all(folder)
        try:
            reading = _readings[key] = _Reading(folder)
        except (RuntimeError, MemoryError):
            return _read_all(folder)
    if reading.unfinished.acquire(timeout=max(reading.began_at + _STALLED_S - time.monotonic(), 0)):
        reading.unfinished.release()
    if reading.files:
        _readings.pop(key, None)
    return reading.files


def _has_room_for_a_thread() -> bool:
    """Its stack and its own heap take address space, and near the limit it can die before it has run."""
    if (limit_bytes := resource.getrlimit(resource.RLIMIT_AS)[0]) == resource.RLIM_INFINITY:
        return True
    try:
        with open("/proc/self/statm", "rb", buffering=0) as sizes:
            used_bytes = int(sizes.read(64).split()[0]) * mmap.PAGESIZE
    except (OSError, MemoryError):
        return False
    return used_bytes + _THREAD_ROOM_BYTES < limit_bytes


@functools.lru_cache(4)
def _from_files(folder: str, files: tuple[bytes, ...]) -> tuple[Context, bool]:
    """Also says whether `files` is what it loaded."""
    paths = [os.path.join(folder, name) for name in _FILES]
    try:
        for path in paths:
            os.stat(path)
    except OSError as error:
        raise ValueError(
            f"OARLOCK_TLS must name a folder with {', '.join(_FILES)}: {error.filename}: {error.strerror}"
        ) from None
    return _load(*paths), all(files) and _read_all(folder) == files


@functools.lru_cache(4)
def _from_memory(authority: bytes, pair: bytes) -> Context:
    with _in_memory(authority) as first, _in_memory(pair) as second:
        return _load(first, second, second)


@contextlib.contextmanager
def _in_memory(data: bytes) -> Iterator[str]:
    with open(memory_file("oarlock-tls"), "wb") as file:
        file.write(data)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def _load(authority: str, certificate: str, key: str) -> Context:
    from oarlock._io.openssl import Context

    loaded, reading = Context(), f"{authority} as a PEM certificate"
    try:
        loaded.trust(authority)
        reading = f"{certificate} and {key} as a PEM certificate and its key, with no passphrase"
        loaded.present(certificate, key)
    except OSError as error:
        raise ValueError(f"OARLOCK_TLS: cannot read {reading}: {error.strerror}") from None
    return loaded
