"""The files of `py_modules`: how they travel, and the private folder in which a host keeps them.

One worker of each node makes the folder, and all hold a lock on it. The agent removes it when the
generation's processes have gone, or else the template or the relay does. If all three were killed, the next
generation that is sent files finds it unlocked, and removes it. Whatever workers have written there stays.
"""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import os
import shutil
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

_DIGEST_BYTES = 32
_UNPACKING, _SENT = ".unpacking", ".sent"
"""The list of what was sent. It has the first name until it is whole, and so until any user's code runs."""
try:
    _KERNEL = Path("/proc/sys/kernel/random/boot_id").read_text(encoding="ascii")[:8]
except OSError:
    _KERNEL = os.uname().nodename


class File(NamedTuple):
    name: bytes
    is_executable: bool
    data: bytes | None
    """None for a folder."""


def pack_files(files: list[File]) -> bytes:
    body = msgspec.msgpack.encode(files)
    return hashlib.sha256(body).digest() + body


def folder_for(generation: str, first_rank: int, variables: Mapping[bytes, bytes]) -> Path:
    """`variables` are those that the session adds. The name shows the kernel, within which locks hold."""
    temporary = os.fsdecode(variables.get(b"TMPDIR", os.environb.get(b"TMPDIR", b"")))
    own = hashlib.sha256(f"{generation} {first_rank}".encode()).hexdigest()[:32]
    return Path(temporary if os.path.isabs(temporary) else "/tmp", f"oarlock-modules-{_KERNEL}-{own}")


def unpack_files(archive: bytes, folder: Path) -> None:
    body = memoryview(archive)[_DIGEST_BYTES:]
    if hashlib.sha256(body).digest() != archive[:_DIGEST_BYTES]:
        raise ValueError("the files of py_modules fail their checksum")
    _remove_abandoned(folder)
    folder.mkdir(0o700)
    hold(folder)
    (listing := folder / _UNPACKING).touch()
    sent: dict[bytes, list[int]] = {}
    for name, is_executable, data in msgspec.msgpack.decode(body, type=list[File]):
        path = folder / os.fsdecode(name)
        (path if data is None else path.parent).mkdir(0o700, parents=True, exist_ok=True)
        sent |= {bytes(each): [] for each in reversed(path.relative_to(folder).parents)}
        if data is not None:
            path.write_bytes(data)
            path.chmod(0o500 if is_executable else 0o400)
            os.utime(path, (time.time() - 2,) * 2)  # So any later write changes it, on the coarsest clock.
        sent[name] = [] if data is None else _version(path)
    listing.write_bytes(msgspec.msgpack.encode(sent))
    listing.rename(folder / _SENT)


def _version(path: Path) -> list[int]:
    return [(status := path.lstat()).st_ino, status.st_mtime_ns]


def hold(folder: Path) -> None:
    """Until this process exits."""
    fd = os.open(folder, os.O_RDONLY)
    with contextlib.suppress(OSError):  # Where there are no locks, nothing seems abandoned either.
        fcntl.flock(fd, fcntl.LOCK_SH)


def remove(folder: Path | None) -> None:
    """Removes what was sent, and its bytecode. The folder stays if it holds anything else."""
    if not folder:
        return
    with contextlib.suppress(OSError, msgspec.DecodeError):
        if (folder / _UNPACKING).exists():
            return shutil.rmtree(folder, ignore_errors=True)
        for name, version in reversed(msgspec.msgpack.decode((folder / _SENT).read_bytes()).items()):
            with contextlib.suppress(OSError):
                path = folder / os.fsdecode(name)
                if not version:
                    shutil.rmtree(path / "__pycache__", ignore_errors=True)
                    path.rmdir()
                elif _version(path) == version:
                    path.unlink()
        (folder / _SENT).unlink()
    with contextlib.suppress(OSError):
        folder.rmdir()


def _remove_abandoned(beside: Path) -> None:
    for folder in beside.parent.glob(beside.name.rpartition("-")[0] + "-*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(folder, os.O_DIRECTORY | os.O_NOFOLLOW))
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(fd).st_uid == os.geteuid() and os.listdir(fd):  # A new one is locked before it fills.
                remove(folder)
