"""The files of `py_modules`: how they travel, and the private folder in which a host keeps them.

One worker of each node makes the folder, and all hold a lock on it. The agent removes it when the
generation's processes have gone, or else the template or the relay does. If all three were killed, the next
generation that is sent files finds it unlocked, and removes it.
"""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import os
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

_DIGEST_BYTES = 32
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
    for name, is_executable, data in msgspec.msgpack.decode(body, type=list[File]):
        path = folder / os.fsdecode(name)
        (path if data is None else path.parent).mkdir(0o700, parents=True, exist_ok=True)
        if data is not None:
            path.write_bytes(data)
            path.chmod(0o500 if is_executable else 0o400)


def hold(folder: Path) -> None:
    """Until this process exits."""
    fd = os.open(folder, os.O_RDONLY)
    with contextlib.suppress(OSError):  # Where there are no locks, nothing seems abandoned either.
        fcntl.flock(fd, fcntl.LOCK_SH)


def remove(folder: Path | None) -> None:
    if folder:
        shutil.rmtree(folder, ignore_errors=True)


def _remove_abandoned(beside: Path) -> None:
    for folder in beside.parent.glob(beside.name.rpartition("-")[0] + "-*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(folder, os.O_DIRECTORY | os.O_NOFOLLOW))
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(fd).st_uid == os.geteuid() and os.listdir(fd):  # A new one is locked before it fills.
                remove(folder)
