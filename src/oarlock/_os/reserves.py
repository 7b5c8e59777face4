"""What a process with one thread holds back, so that at a limit it can still say which.

Spare descriptors are a gap between the soft and the hard limit, which children inherit. Spare address
space is a mapping that is never touched.
"""

from __future__ import annotations

import contextlib
import errno
import mmap
import os
import resource
import select
import time
from collections.abc import Callable, Iterator

from oarlock._os.limits import SPARE_DESCRIPTORS, exhaustion, tasks
from oarlock._os.linux import prlimit

_SPARE_BYTES = 4 << 20
_RETRY_S = 0.01
_NOFILE = resource.RLIMIT_NOFILE


def raise_descriptor_limit() -> None:
    """To the hard limit, but for the spare ones."""
    hard = resource.getrlimit(_NOFILE)[1]
    resource.setrlimit(_NOFILE, (max(hard - SPARE_DESCRIPTORS, hard // 2), hard))


def _swap_limit(expected: tuple[int, int], new: tuple[int, int]) -> None:
    """Keeps a setting that an operator has made meanwhile."""
    with contextlib.suppress(OSError, ValueError):
        if (found := prlimit(0, _NOFILE, new)) != expected:
            prlimit(0, _NOFILE, found)


@contextlib.contextmanager
def spare_descriptors() -> Iterator[None]:
    """The block may open descriptors past the soft limit. They should be closed soon."""
    soft, hard = usual = resource.getrlimit(_NOFILE)
    _swap_limit(usual, raised := (min(soft + SPARE_DESCRIPTORS, hard), hard))
    try:
        yield
    finally:
        _swap_limit(raised, usual)


def is_spare(fd: int) -> bool:
    return fd >= resource.getrlimit(_NOFILE)[0]


def check_descriptors(count: int) -> None:
    """Raises `OSError` unless that many more can be opened."""
    with contextlib.ExitStack() as opened:
        for _ in range(count):
            opened.callback(os.close, os.eventfd(0))


class HeldDescriptors:
    """For when an operator has lowered the hard limit too, which leaves no spare ones."""

    def __init__(self, count: int) -> None:
        self._count, self._held = count, list[select.epoll]()  # These close when they are dropped.
        self.refill()

    def refill(self) -> None:
        with contextlib.suppress(OSError):
            while len(self._held) < self._count:
                self._held.append(select.epoll())

    def make_room(self) -> bool:
        """For as many as it holds. Returns whether it had to give them up. Raises `OSError`."""
        with contextlib.suppress(OSError):
            check_descriptors(self._count)
            return False
        self._held.clear()
        check_descriptors(self._count)
        return True


def has_address_space(size_bytes: int) -> bool:
    try:
        mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE).close()
    except OSError:
        return False
    return True


def shortage(error: BaseException, who: str) -> str:
    """A sentence that names the limit behind `error`, if there is one. EAGAIN is taken to be a fork's."""
    if isinstance(error, BlockingIOError):
        return f"{who} is out of {tasks()}"
    return str(exhaustion(error, who) or "")


def out_of_descriptors(who: str) -> str:
    return shortage(OSError(errno.EMFILE, ""), who)


def run_through_shortages(run: Callable[[], object], who: str, on_shortage: Callable[[str], object]) -> None:
    """Calls an event loop's `run` again whenever a limit has cut a callback short."""
    spare, unreported = None, ""
    while True:
        try:
            if unreported:
                on_shortage(unreported)
                time.sleep(_RETRY_S)  # The same event may be ready again.
            unreported = ""
            with contextlib.suppress(OSError):
                # A retry needs the room more, so the reserve is taken only where twice as much is free.
                spare = mmap.mmap(-1, 2 * _SPARE_BYTES, mmap.MAP_PRIVATE)
                spare.resize(_SPARE_BYTES)
            run()
            return
        except Exception as error:
            spare = None
            if not (unreported := shortage(error, who)):
                raise
