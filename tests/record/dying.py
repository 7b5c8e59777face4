"""Kills this process at one of the steps by which it writes its record, and perhaps cuts the power too."""

import os
import signal
import stat
from pathlib import Path


def die_at(step, folder, loses_power, supervisor):
    """A loss of power leaves only the bytes, and the names, that have been synced."""
    folder, steps, bytes_of = next(Path(folder).iterdir()), iter(range(1000)), {}

    def names():
        return {each.name: os.fstat(os.open(each, os.O_PATH)).st_ino for each in folder.iterdir()}

    def pass_or_die():
        if next(steps) == step:
            for each in folder.iterdir() if loses_power else ():
                each.unlink()
            for name, inode in synced.items() if loses_power else ():
                (folder / name).write_bytes(bytes_of.get(inode, b""))
            os.kill(os.getpid(), signal.SIGKILL)

    def fsync(fd):
        pass_or_die()
        real_fsync(fd)
        if stat.S_ISDIR(os.fstat(fd).st_mode):
            synced.clear()
            synced.update(names())
        else:
            bytes_of[os.fstat(fd).st_ino] = Path(f"/proc/self/fd/{fd}").read_bytes()
        pass_or_die()

    def open_(path, *args, **options):
        fd = real_open(path, *args, **options)
        if str(path).endswith("draft") and args[0] & os.O_CREAT:
            pass_or_die()
        return fd

    book, real_fsync, real_open = supervisor._recorder._book, os.fsync, os.open
    with book.lock:
        synced = names()
        bytes_of.update((inode, (folder / name).read_bytes()) for name, inode in synced.items())
        os.fsync, os.open = fsync, open_
