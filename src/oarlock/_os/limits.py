"""Tells an exhausted resource from any other failure, and names the limit that an operator would raise."""

from __future__ import annotations

import contextlib
import errno
import re
import resource
from collections.abc import Iterator

from oarlock.errors import ResourceExhausted

SPARE_DESCRIPTORS = 16
"""How far under the hard limit a host's processes keep their soft one."""


def _setting(limit: int, name: str, flag: str) -> str:
    soft = resource.getrlimit(limit)[0]
    return f"{name}, `ulimit -{flag}`, is {'unlimited' if soft == resource.RLIM_INFINITY else soft}"


def _descriptors() -> str:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    reserve = f", or {hard} with its spare ones" if 0 < hard - soft <= SPARE_DESCRIPTORS else ""
    return f"file descriptors ({_setting(resource.RLIMIT_NOFILE, 'RLIMIT_NOFILE', 'n')}{reserve})"


def _memory() -> str:
    return f"memory or address space ({_setting(resource.RLIMIT_AS, 'RLIMIT_AS', 'v')})"


def tasks() -> str:
    """The C library gives one error for too many tasks and for no room for a stack."""
    limit = _setting(resource.RLIMIT_NPROC, "RLIMIT_NPROC", "u")
    return f"threads or processes ({limit}; a cgroup's pids.max counts too), or of {_memory()}"


def _file_size() -> str:
    limit = _setting(resource.RLIMIT_FSIZE, "RLIMIT_FSIZE", "f")
    return f"file size, which bounds shared memory too ({limit})"


_BY_ERRNO = {
    errno.EMFILE: _descriptors,
    errno.ETOOMANYREFS: _descriptors,
    errno.ENFILE: lambda: "file descriptors (the whole system's fs.file-max)",
    errno.ENOMEM: _memory,
    errno.EFBIG: _file_size,
}
_SIGNS_OF_LIMITS: dict[str, Exception] = {
    "MemoryError|Cannot allocate memory|cannot map zero-fill": MemoryError(),
    "Too many open files": OSError(errno.EMFILE, ""),
    "File too large": OSError(errno.EFBIG, ""),
    "can't start new thread": BlockingIOError(),
    # A lock that is taken gives the same errno as a failed fork.
    r"(?s)\A(?!.*\b(flock|lockf|F_SETLK)\b).*Resource temporarily unavailable": BlockingIOError(),
}


def error_quoted_in(text: str) -> Exception | None:
    """For a failed import, since the dynamic loader and libraries' own wrappers keep no errno."""
    # The loader says the same of a file system that is mounted noexec.
    if (
        "failed to map segment" in text
        and resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY
    ):
        return MemoryError()
    return next((error for sign, error in _SIGNS_OF_LIMITS.items() if re.search(sign, text)), None)


def is_from_system(error: OSError) -> bool:
    """A signal handler's `TimeoutError` is an `OSError` too, and must reach the caller as Ctrl-C does."""
    return error.errno is not None


def exhaustion(error: BaseException, who: str = "this process") -> ResourceExhausted | None:
    """The error to raise instead, if `error` means that this process has run out of something."""
    if isinstance(error, ResourceExhausted):
        return error
    if isinstance(error, ImportError):
        error = error_quoted_in(str(error)) or error
    if isinstance(error, MemoryError):
        return ResourceExhausted(f"{who} is out of {_memory()}")
    if (
        isinstance(error, OSError)
        and isinstance(error.errno, int)
        and (describe := _BY_ERRNO.get(error.errno))
    ):
        return ResourceExhausted(f"{who} is out of {describe()}")
    return None


def named(error: BaseException, who: str = "this process") -> BaseException:
    """`ResourceExhausted` if that is what `error` means, and otherwise `error`."""
    if (exhausted := exhaustion(error, who)) is None or exhausted is error:
        return error
    exhausted.__cause__ = error
    return exhausted


@contextlib.contextmanager
def naming_limits(who: str = "this process") -> Iterator[None]:
    """For work that leaves nothing half done when it raises."""
    try:
        yield
    except (MemoryError, OSError, ImportError) as error:
        raise named(error, who)  # noqa: B904 (it has its cause, or is the same error)
