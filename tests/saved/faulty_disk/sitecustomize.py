"""On an agent's PYTHONPATH, this plays the disk under its state folder. DISK names a folder of the test's.

The files DISK/full, DISK/read-only and DISK/unreadable make it so, while they exist.

If DISK/cuts exists, each write, sync, rename and removal adds two
folders there, named for the time, with what a loss of power just before it might leave. One has only what has
been synced. The other also has a seeded choice of the rest, with torn writes.
"""

import errno
import os
import random
import stat
import threading
import time
from pathlib import Path

DISK, STATE = Path(os.environ["DISK"]), Path(os.environ["DISK"], "state")
_lock, _chance = threading.Lock(), random.Random(os.environ.get("DISK_SEED", "0"))
_synced_bytes, _synced_names, _held_open = {}, {}, []


def _names(folder):
    """A descriptor stays open, so that no other file gets the inode's number."""
    names = {path.name: (path.stat().st_ino, path.is_dir()) for path in folder.iterdir()}
    _held_open.extend(os.open(folder / name, os.O_PATH) for name in names if name != "lock")
    return names


def _torn(synced, now):
    pages = [
        _chance.choice((synced, now))[at : at + 4096].ljust(4096, b"\0") for at in range(0, len(now), 4096)
    ]
    return b"".join(pages)[: _chance.randint(min(len(synced), len(now)), len(now))]


def _copy(folder, inode, target, is_harsh):
    target.mkdir()
    synced = _synced_names.get(inode, {})
    now = synced if is_harsh or not folder.exists() else _names(folder)
    for name in sorted({*synced, *now}):
        if found := _chance.choice((synced, now)).get(name):
            if found[1]:
                _copy(folder / name, found[0], target / name, is_harsh)
            else:
                data = _synced_bytes.get(found[0], b"")
                is_torn = not is_harsh and now.get(name) == found
                (target / name).write_bytes(_torn(data, (folder / name).read_bytes()) if is_torn else data)


def _note_sync(fd):
    path, status = Path(os.readlink(f"/proc/self/fd/{fd}")), os.fstat(fd)
    if not stat.S_ISDIR(status.st_mode):
        _synced_bytes[status.st_ino] = path.read_bytes()
    elif path.is_relative_to(DISK):
        _synced_names[status.st_ino] = _names(path)


def _fail(name, marker, number, applies=lambda *_: True):
    real = getattr(os, name)

    def call(path, *arguments, **options):
        if str(path).startswith(str(STATE)) and applies(*arguments) and (DISK / marker).exists():
            raise OSError(number, os.strerror(number))
        return real(path, *arguments, **options)

    setattr(os, name, call)


def _watch(name):
    real = getattr(os, name)

    def call(target, *arguments, **options):
        path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else target
        if not Path(path).is_relative_to(STATE) and path != str(DISK):
            return real(target, *arguments, **options)
        if name in ("pwrite", "posix_fallocate") and (DISK / "full").exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        with _lock:
            if (DISK / "cuts").exists():
                is_there = "state" in _synced_names.get(DISK.stat().st_ino, ())
                for is_harsh in (True, False):
                    cut = DISK / "cuts" / f"{time.monotonic_ns()}-{name}"
                    _copy(STATE, STATE.stat().st_ino, cut, is_harsh) if is_there else cut.mkdir()
            result = real(target, *arguments, **options)
            if "sync" in name and (DISK / "cuts").exists():
                _note_sync(target)
            return result

    setattr(os, name, call)


_fail("listdir", "unreadable", errno.EIO)
_fail("chmod", "read-only", errno.EROFS)
_fail("open", "read-only", errno.EROFS, lambda flags, *_: flags & os.O_ACCMODE)
for _name in ("pwrite", "posix_fallocate", "fsync", "fdatasync", "replace", "unlink"):
    _watch(_name)
