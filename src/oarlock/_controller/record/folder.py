"""A record in a folder. Each name has a folder of its own there, which one program locks."""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import io
import os
import socket
import stat
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

from oarlock._controller.forks import close_in_children
from oarlock._controller.record.store import PROGRAMS, RECORD
from oarlock.errors import Refused, Unavailable

_LOCK_S, _LOCK_POLL_S = 2.0, 0.01
"""A program that has been killed keeps its lock until the kernel has freed its memory."""
_LONGEST_NAME = 200


def _folder_name(name: str) -> str:
    quoted = quote(name, safe="")
    if len(quoted) > _LONGEST_NAME:
        quoted = f"{quoted[: _LONGEST_NAME - 17]}+{hashlib.sha256(name.encode()).hexdigest()[:16]}"
    return f"{quoted}.record"


def _sync(folder: Path) -> None:
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def _make(folder: Path) -> None:
    if not folder.is_dir():
        _make(folder.parent)
        folder.mkdir(0o700, exist_ok=True)
        _sync(folder.parent)


def _require_own(path: Path, status: os.stat_result) -> None:
    if status.st_uid != os.geteuid() or status.st_mode & stat.S_IWOTH:
        raise Refused(
            f"{path} belongs to another user, or anybody may write to it. A record names code to run, so "
            "check what is in it, and then make it this user's alone"
        )
    if status.st_mode & 0o077:
        path.chmod(status.st_mode & 0o700)


def _revision(status: os.stat_result) -> int:
    return hash((status.st_ino, status.st_size, status.st_mtime_ns)) or 1


class FolderStore:
    is_shared = False

    def __init__(self, folder: str, name: str) -> None:
        self._path = Path(folder).absolute() / _folder_name(name)
        try:
            _make(self._path)
            _require_own(self._path, self._path.stat())
            fd = os.open(self._path / "lock", os.O_RDWR | os.O_CREAT, 0o600)
            self._lock = close_in_children(io.FileIO(fd, "r+"))
            with contextlib.ExitStack() as undo:
                undo.callback(self.close)
                self._take_lock(fd, name)
                _sync(self._path)  # A program may have died between a rename and this.
                undo.pop_all()
        except OSError as error:
            raise Refused(f"the record cannot be kept in {self._path}: {error}") from error

    def _take_lock(self, fd: int, name: str) -> None:
        overdue = time.monotonic() + _LOCK_S
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > overdue:
                holder = os.pread(fd, 300, 0).decode(errors="replace").strip() or "another program"
                raise Refused(
                    f"the record of {name!r} in {self._path.parent} is in use by {holder}. A folder serves "
                    "one program at a time: stop that one, or give both a record in etcd"
                )
            time.sleep(_LOCK_POLL_S)
        with contextlib.suppress(OSError):  # A full disk must not keep the recorded version from serving.
            os.pwrite(fd, f"{socket.gethostname()}:{os.getpid()}".ljust(300).encode(errors="replace"), 0)

    def where(self, key: str) -> str:
        return str(self._path / key)

    @contextlib.contextmanager
    def _trying(self, action: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise Unavailable(f"the record in {self._path} could not be {action}: {error}") from error

    def revisions(self) -> dict[str, int]:
        with self._trying("read"), os.scandir(self._path) as files:
            own = (each for each in files if each.name == RECORD or each.name.startswith(PROGRAMS))
            return {each.name: _revision(each.stat()) for each in own}

    def read(self, key: str) -> tuple[bytes, int]:
        path = self._path / key
        with self._trying("read"), contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            _require_own(path, status := os.fstat(file.fileno()))
            return file.read(), _revision(status)
        return b"", 0

    def write(self, key: str, data: bytes | None, revision: int) -> int | None:
        if self.revisions().get(key, 0) != revision:
            return None
        path, draft = self._path / key, self._path / "draft"
        with self._trying("written"):
            if data is None:
                path.unlink(missing_ok=True)
                return 0
            draft.unlink(missing_ok=True)
            with open(draft, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            os.rename(draft, path)
            _sync(self._path)
            return _revision(path.stat())

    def close(self) -> None:
        self._lock.close()
