"""The agent's child that owns the state folder, so that only it ever waits for a disk.

    lock        held for as long as this process lives
    host.log    the drain, the recent endings and their last output
    holds.log   a record for each save, and the folder's clock
    parts/      a file for each part, with exactly its bytes

It decides nothing. It carries out requests, and answers each once what it wrote is on disk.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import mmap
import os
import re
import select
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TypeAlias

from msgspec import Struct

from oarlock._host.part_files import write_chunk
from oarlock._host.state.log import LaterFormat, Log, opened, sync_folder, write_all
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import decoder_for, pack, unpack
from oarlock._protocol.shard_cache import CHUNK_BYTES, chunk_bounds, digest_of
from oarlock.errors import ChannelError

HOST, HOLDS = "host.log", "holds.log"
THREADS = 16
PART_FILE = re.compile(r"[0-9a-f]{32}\.[0-9a-f]{16}")
"""The part's name, and a number that no other file has had. So no removal can meet a later write."""
_OWN_NAMES = {"lock", "parts", HOST, HOLDS, f"{HOST}.new", f"{HOLDS}.new", "lost+found"}
_LOCK_S = 3.0
"""An agent that has just been killed may hold the lock for a moment more."""
_BLOCK_BYTES = 4096


class Open(Struct, tag=True):
    """Comes first. Answered with the table of `HOST`."""


class List(Struct, tag=True):
    """Comes second. Answered with the table of `HOLDS`, and the files of parts."""


class Commit(Struct, tag=True):
    log: str
    changes: dict[str, bytes]


class Move(Struct, tag=True):
    """Copies chunks between a part's file, and the memory file that comes with this."""

    file: str
    size_bytes: int
    start: int
    """Where the part begins in the memory file."""
    chunks: list[int]
    """In order."""
    is_load: bool = False
    """If so, the answer has their digests."""
    is_last: bool = False


class Remove(Struct, tag=True):
    files: list[str]


class Reply(Struct):
    problem: str = ""
    error: int = 0
    """The problem's `errno`, if it has one."""
    is_later_format: bool = False
    is_empty: bool = False
    """A folder that could not be opened is known to have no saves."""
    table: dict[str, bytes] = {}
    files: list[str] = []
    damaged_lines: int = 0
    digests: bytes = b""


Request: TypeAlias = Open | List | Commit | Move | Remove
_REQUEST, REPLY = decoder_for(Request), decoder_for(Reply)


def _spans(request: Move) -> Iterator[tuple[int, int]]:
    """Adjacent chunks are joined."""
    first, chunks = 0, request.chunks
    for at, chunk in enumerate(chunks, 1):
        if at == len(chunks) or chunks[at] != chunk + 1:
            yield chunk_bounds(request.size_bytes, chunks[first], at - first)
            first = at


def _set_direct(fd: int, is_direct: bool) -> None:
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT * is_direct)


def _write_span(fd: int, data: memoryview, at: int) -> None:
    """Past the page cache where it can. The bytes are in memory already, and copying them takes a core."""
    direct_bytes = len(data) - len(data) % _BLOCK_BYTES if len(data) >= CHUNK_BYTES else 0
    try:
        if direct_bytes:
            _set_direct(fd, True)
            write_all(fd, data[:direct_bytes], at)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EFAULT):
            raise
        direct_bytes = 0
    _set_direct(fd, False)
    write_all(fd, data[direct_bytes:], at + direct_bytes)


class _Keeper:
    def __init__(self, path: str, channel: Channel) -> None:
        self._path, self._parts, self._channel = path, f"{path}/parts", channel
        self._logs = {name: Log(f"{path}/{name}") for name in (HOST, HOLDS)}
        self._sending, self._has_synced_parents = threading.Lock(), False

    def answer(self, request: Request, number: int, fds: list[int]) -> None:
        try:
            reply = self._carry_out(request, fds)
        except LaterFormat as error:
            reply = Reply(str(error), is_later_format=True)
        except OSError as error:
            reply = Reply(error.strerror or str(error), error.errno or 0)
        except Exception as error:  # Such as `MemoryError`. With no answer, the disk would pass for stalled.
            reply = Reply(repr(error))
        if reply.problem and isinstance(request, Open):
            reply.is_empty = not os.path.exists(f"{self._path}/{HOLDS}") and reply.error != errno.EIO
        for fd in fds:
            os.close(fd)
        with self._sending, contextlib.suppress(ChannelError):
            self._channel.send(pack(reply, number), lambda: None)

    def _carry_out(self, request: Request, fds: list[int]) -> Reply:
        match request:
            case Open():
                self._open()
                return self._read(HOST, [])
            case List():
                return self._read(HOLDS, [*filter(PART_FILE.fullmatch, os.listdir(self._parts))])
            case Commit():
                self._sync_parents()
                self._logs[request.log].commit(request.changes)
            case Move() if not fds:
                raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
            case Move(is_load=True):
                return Reply(digests=self._load(request, *fds))
            case Move():
                self._write(request, *fds)
            case Remove():
                for file in request.files:
                    Path(self._parts, file).unlink(missing_ok=True)
        return Reply()

    def _open(self) -> None:
        os.makedirs(self._path, 0o700, exist_ok=True)
        if os.stat(self._path).st_uid != os.geteuid():
            raise OSError(
                errno.EPERM, "it belongs to another user: name a new folder inside it with --state-dir"
            )
        if (names := {*os.listdir(self._path)}) - _OWN_NAMES and not {"lock", "parts"} <= names:
            raise OSError(
                errno.ENOTEMPTY, "it has other files: give the agent a folder of its own with --state-dir"
            )
        try:
            os.chmod(self._path, 0o700)
            lock = os.open(f"{self._path}/lock", os.O_RDWR | os.O_CREAT, 0o600)
        except OSError:  # A disk that has had errors is often read-only.
            if "lock" not in names:
                raise
            lock = os.open(f"{self._path}/lock", os.O_RDONLY)
        overdue_s = time.monotonic() + _LOCK_S
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > overdue_s:
                raise BlockingIOError(errno.EAGAIN, "another agent uses it")
            time.sleep(0.02)
        for log in self._logs.values():
            log.check_format()
        os.makedirs(self._parts, 0o700, exist_ok=True)

    def _read(self, name: str, files: list[str]) -> Reply:
        (log := self._logs[name]).read()
        return Reply(table=log.table, files=files, damaged_lines=log.damaged_lines)

    def _sync_parents(self) -> None:
        """Any of them may be new. One that cannot be read or synced was not made for this folder."""
        for parent in () if self._has_synced_parents else Path(self._path).parents:
            try:
                sync_folder(str(parent))
            except OSError as error:
                if error.errno not in (errno.EACCES, errno.EINVAL, errno.EROFS):
                    raise
        self._has_synced_parents = True

    def _write(self, request: Move, memory: int) -> None:
        with opened(f"{self._parts}/{request.file}", os.O_WRONLY | os.O_CREAT) as fd:
            if request.size_bytes > CHUNK_BYTES and not os.fstat(fd).st_size:
                os.posix_fallocate(fd, 0, request.size_bytes)
            for start, stop in _spans(request):
                at = request.start + start
                pages = mmap.mmap(memory, stop - start, mmap.MAP_PRIVATE, mmap.PROT_READ, offset=at)
                _write_span(fd, memoryview(pages), start)
            os.fdatasync(fd)
        if request.is_last:
            sync_folder(self._parts)

    def _load(self, request: Move, memory: int) -> bytes:
        digests = b""
        with opened(f"{self._parts}/{request.file}", os.O_RDONLY) as fd:
            for start, stop in (chunk_bounds(request.size_bytes, chunk) for chunk in request.chunks):
                data = memoryview(os.pread(fd, stop - start, start))
                digests += digest_of([data])
                if len(data) == stop - start:
                    write_chunk(memory, request.start + start, data, request.size_bytes)
                os.posix_fadvise(fd, start, stop - start, os.POSIX_FADV_DONTNEED)
        return digests


def keep(path: str, is_temporary: bool, stream: ByteStream, passed: FdSocket) -> None:
    """Until the agent hangs up. A `Move`'s descriptor is sent first."""
    import shutil  # These two are too slow to import for every local session.
    from concurrent.futures import ThreadPoolExecutor

    for each in (signal.SIGTERM, signal.SIGINT):  # One for the agent's whole group is not the end yet.
        signal.signal(each, signal.SIG_IGN)
    keeper = _Keeper(path, channel := Channel(stream))
    logs, parts = ThreadPoolExecutor(1), ThreadPoolExecutor(THREADS)
    (poller := select.poll()).register(stream.read_fd, select.POLLIN)
    with contextlib.suppress(ChannelError):
        while poller.poll():
            for _, _, number, payload in channel.receive():
                request = unpack(payload, _REQUEST)
                message = passed.receive() if isinstance(request, Move) else None
                pool = parts if isinstance(request, Move | Remove) else logs
                with contextlib.suppress(RuntimeError):  # Out of threads, it waits for one that there is.
                    pool.submit(keeper.answer, request, number, message[1] if message else [])
    if is_temporary:
        for pool in (logs, parts):
            pool.shutdown(cancel_futures=True)
        shutil.rmtree(path, ignore_errors=True)
