"""The certificates in the folder that `OARLOCK_TLS` names, through renewals and stalled reads.

Every process that uses them follows the folder, and remembers the last files that were good. Those stand in
for any that are not, and older ones never do. One thread reads the folder, and lasts until the process
exits. While its reads stall, a new connection may fail if the files take over 32 KiB.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import importlib
import math
import mmap
import os
import resource
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, NamedTuple

from oarlock._native import probe_files
from oarlock._os.clocks import TICK_S, now_s
from oarlock._os.limits import exhaustion, naming_limits
from oarlock._os.memfd import memory_file
from oarlock._os.threads import start_thread
from oarlock.errors import Refused, ResourceExhausted

if TYPE_CHECKING:
    from oarlock._io.loop import Loop
    from oarlock._io.openssl import Context

_FILES = "ca.crt", "tls.crt", "tls.key"
_PASSED_BYTES = 1 << 15
_POLL_S, _POLLS, _READ_AGAIN_S = 0.01, 50, 30.0
"""A read has stalled after so many polls. A clock would also count its waits for the GIL."""
_THREAD_ROOM_BYTES = 512 << 20
_AWAY_S = 10.0
"""A process that has not read the folder for this long may have missed a change of authority."""


class _Files(NamedTuple):
    contents: tuple[bytes, ...]
    read_at: float


class _Good(NamedTuple):
    """A renewal writes the files one after another, so these two may be from different readings."""

    pair: bytes
    authority: bytes
    read_at: float


_good_files: dict[str, _Good] = {}
_followers: dict[int, object] = {}
"""By process, what reads the folder for it."""
_faults: dict[str, str] = {}
"""By folder, why its files could not be used when they were last read."""
_readings: dict[tuple[int, str], _Reading] = {}
"""By process and folder, one whose result nobody has had."""
_probes: dict[tuple[int, str], tuple[bytearray, float]] = {}
"""Likewise, the record of the last `probe_files`, and when it began."""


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

    The last good pair stands in for one that cannot be used or would be refused, and so does the last good
    authority. Both do while reads stall.
    """
    if (files := _read_in_time(path) if path in _good_files else _read_all(path)) is None:
        if found := _remembered(path):
            return found
        files = _read_all(path)
    good = _good_files.get(path)
    if good and files.read_at < good.read_at and (found := _remembered(path)):
        return found
    authority, pair = files.contents[0], b"\n".join(files.contents[1:])
    try:
        found, is_current = _from_files(path, files.contents)
        if good and pair != good.pair:
            _check_renewal(path, found, authority, good.pair)
    except ValueError as error:
        _faults[path] = str(error)
        if good and (found := _fall_back(path, files)):
            return found
        raise exhaustion(error.__context__ or error) or Refused(str(error)) from None
    _faults.pop(path, None)
    if is_current:
        _remember(path, _Good(pair, authority, files.read_at))
    else:
        _from_files.cache_clear()
    return found


def _check_renewal(folder: str, renewed: Context, authority: bytes, old_pair: bytes) -> None:
    """Raises `ValueError` if peers would refuse the new certificate, and accept the old one."""
    try:
        objection = _objection(renewed, second := int(time.time()))
        if not objection or _objection(_from_memory(authority, old_pair), second):
            return
    except OSError as error:
        raise ValueError(f"OARLOCK_TLS: cannot try the new certificate in {folder}: {error}") from None
    raise ValueError(f"OARLOCK_TLS: the new certificate in {folder} is refused: {objection}")


@functools.lru_cache(4)
def _objection(loaded: Context, _second: int) -> str:
    return loaded.objection_to_itself()


def check_files() -> None:
    """Raises `Refused` if TLS is on and its files cannot be used."""
    if path := folder():
        context(path)


def _refresh() -> str:
    with contextlib.suppress(Refused, ResourceExhausted, OSError, ImportError):
        check_files()
    return folder()


def follow_on(loop: Loop, look: Callable[[], object] = _refresh) -> None:
    """For a process that must have no lasting thread. `look` has to read the folder."""
    if folder():
        _followers[os.getpid()] = loop
        loop.every(TICK_S, look)


def follow() -> None:
    """Follows the folder on a thread for the rest of the process, unless something already does."""
    if (pid := os.getpid()) in _followers or not (folder() and _has_room_for_a_thread()):
        return
    with contextlib.suppress(RuntimeError, ResourceExhausted):
        start_thread("oarlock-tls", _keep_following, pid)


def _keep_following(pid: int) -> None:
    """Several may start at once, and only the first stays."""
    token = object()
    while _followers.setdefault(pid, token) is token:
        time.sleep(2 * TICK_S)
        with contextlib.suppress(MemoryError):
            if not _refresh():
                del _followers[pid]
                return


def good_pair() -> bytes:
    """The last good pair and its authority, which a process that starts in mid-renewal cannot know.

    It is as much as fits in a message: all, only the pair, or nothing.
    """
    if not (good := _good_files.get(_refresh())):
        return b""
    return next(
        each for each in (good.pair + b"\0" + good.authority, good.pair, b"") if len(each) <= _PASSED_BYTES
    )


def adopt_pair(pair: bytes) -> None:
    """Takes another process's `good_pair`."""
    if pair:
        pair, _, authority = pair.partition(b"\0")
        _good_files[folder()] = _Good(pair, authority, now_s())


def fault_in_files() -> str:
    """Reads the folder again, and says why the last good files have to stand in. Or else ""."""
    return _faults.get(_refresh(), "")


def _remember(folder: str, good: _Good) -> None:
    """Another thread may have read the folder later, and finished sooner."""
    if folder not in _good_files or _good_files[folder].read_at <= good.read_at:
        _good_files[folder] = good


def _remembered(folder: str) -> Context | None:
    pair, authority, _ = _good_files[folder]
    with contextlib.suppress(OSError, ValueError):
        return _from_memory(authority, pair)
    return None


def _fall_back(folder: str, files: _Files) -> Context | None:
    pair, last_authority, last_read_at = _good_files[folder]
    if files.read_at - last_read_at > _AWAY_S:
        last_authority = b""
        _remember(folder, _Good(pair, last_authority, files.read_at))
    for authority in filter(None, (files.contents[0], last_authority)):
        with contextlib.suppress(OSError, ValueError):
            found = _from_memory(authority, pair)
            _remember(folder, _Good(pair, authority, files.read_at))
            return found
    return None


def _read_all(folder: str) -> _Files:
    """A file that cannot be read counts as empty."""
    files, read_at = [b""] * len(_FILES), now_s()
    for index, name in enumerate(_FILES):
        with contextlib.suppress(OSError):
            status = os.stat(path := os.path.join(folder, name))
            files[index] = _read(path, status.st_ctime_ns, status.st_size)
    return _Files(tuple(files), read_at)


@functools.lru_cache(12)
def _read(path: str, *version: int) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.readall()


class _Reading:
    """Reads a folder on a thread that touches nothing else, and is left behind if it stalls."""

    def __init__(self, folder: str) -> None:
        self.files: _Files | None = None
        self.began_at, self.unfinished = time.monotonic(), _thread.allocate_lock()
        self.polls = 0
        self.unfinished.acquire()
        _thread.start_new_thread(self._run, (folder,))

    def _run(self, folder: str) -> None:
        with contextlib.suppress(MemoryError):
            self.files = _read_all(folder)
        self.unfinished.release()


def _read_in_time(folder: str) -> _Files | None:
    """None while reads stall, since callers carry heartbeats."""
    asked_at = now_s()
    if (files := _join_a_reading(folder)) and files.read_at < asked_at:
        return _join_a_reading(folder)
    return files


def _join_a_reading(folder: str) -> _Files | None:
    reading = _readings.get(key := (os.getpid(), folder))
    if not reading or time.monotonic() - reading.began_at > _READ_AGAIN_S:
        if not _has_room_for_a_thread():
            return None if _is_stalled(folder) else _read_all(folder)
        try:
            reading = _readings[key] = _Reading(folder)
        except (RuntimeError, MemoryError):
            return _read_all(folder)
    while reading.polls < _POLLS:
        polls = reading.polls  # Threads that wait together count once.
        if reading.unfinished.acquire(timeout=_POLL_S):
            reading.unfinished.release()
            break
        reading.polls = max(reading.polls, polls + 1)
    if reading.files and _readings.get(key) is reading:
        _readings.pop(key, None)
    return reading.files


def _is_stalled(folder: str) -> bool:
    """For a process with no room for one of Python's threads. If it cannot tell, it says no."""
    record, began_at = _probes.get(key := (os.getpid(), folder), (bytearray(1), -math.inf))
    if record[0] or time.monotonic() - began_at > _READ_AGAIN_S:
        if not record[0]:
            paths = [os.fsencode(os.path.join(folder, name)) for name in _FILES]
            record = bytearray(b"\0".join([b"", *paths, b"\0"]))
        record[0], began_at = 0, time.monotonic()
        _probes[key] = record, began_at
        if not probe_files(record):
            record[0] = 1
    while not record[0] and time.monotonic() < began_at + _POLLS * _POLL_S:
        time.sleep(_POLL_S / 10)
    return not record[0]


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
    return _load(*paths), all(files) and _read_all(folder).contents == files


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
