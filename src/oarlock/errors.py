"""Every error that Oarlock raises. A type says what the caller can do next."""

from __future__ import annotations

from typing import Any

import msgspec


class OarlockError(Exception):
    """The base of all of Oarlock's own errors."""


class Refused(OarlockError):
    """The far end said no: a wrong secret or version, a stale generation, or a limit."""


class FleetFull(Refused):
    """The hosts did not have enough free slots within the time allowed."""


class CollectiveRefused(OarlockError):
    """A command failed on only some workers of a collective or `recv`, and its error is unseen.

    Call `sync` until it returns, and issue the step again. A `sync` that returns has cleared every error. A
    fetch clears its own, and those of the commands issued until then that needed its result.

    A command that every worker got refuses nothing if it fails alike on all: with one type of exception, from
    the same lines. A member that did not get the failed command differs from one on which it failed:

    - If the command was in a step, only if that member has ever succeeded, on that stream, in a call that the
      failed member did not get.
    - If it was in no step, always, unless all of its workers failed and none was ever left out of a call.

    A `recv` between two workers that differ is refused after a failure in no step. After a step's, it is
    refused only if one command both sends and receives the value, and the failure was no pipeline's bad
    request. That means a command in which the failed worker sent, was sent or waited for a value, or the
    other waited for it; one that needed such a command's result; or, after `recover`, any that only one of
    the two got.

    Towards the 5 s of refusals that end a generation, a pause counts as at most 0.5 s. Opening a second
    stream ends it if a call in no step has not failed alike, and the program has not got that error.
    """


class MessageRefused(OarlockError):
    """On a worker: a `send` or `recv` could pair wrongly, after a failure or across steps. See `recover`.

    A value that was sent before its sender failed still arrives, as it was then. One for a failed receiver is
    dropped. Under `torch.distributed`, a failure or `recover` also voids each `irecv` that has not been
    waited for, and an `irecv` belongs to the step that waits for it.
    """


class Expired(OarlockError, TimeoutError):
    """A command still waited in the controller at its deadline, so it ran on no worker."""


class Overdue(OarlockError, TimeoutError):
    """A supervisor had no session in time, or gave an update up for its time."""


class Unavailable(OarlockError):
    """No copy of a saved value can be read, or a save reached too few hosts. The session lives."""


class ResourceExhausted(OarlockError):
    """A process ran out of descriptors, threads, memory or file size. Nothing was half done.

    A local session's processes inherit the controller's limits:

    - `ulimit -n` covers the connections of a start, pushes, `status()`, the store and streams.
    - `ulimit -u`, or a cgroup's `pids.max`, covers the threads of a start, pushes, streams and `aio`.
    - `ulimit -v` covers every thread's stack, every stream, and each value that is sent or fetched.
    - `ulimit -f` covers shared memory: each stream's queues (16 MiB, and 1 MiB for each of a host's workers),
      its collectives (up to 17 MiB for each), and values that workers share or keep.

    Commands on an open stream, and `close()`, need no new descriptor or thread unless they push a large
    value.

    A push, a fetch, `status()`, the store, `aio` and the controller's part of `stream()` raise this error,
    and the session lives. A start may raise `OutOfResources` or `FleetFull` instead. In a command, or as a
    worker sends a result, it is a `CommandError`. `OutOfResources` ends the generation where something was
    half delivered: a host cannot open a stream, a worker cannot go on with a collective or message that
    others wait for, or a process has no memory for commands or replies in flight.
    """


class ChannelError(OarlockError):
    """A connection could not be made or has failed. A failed channel stays failed."""


class PeerClosed(ChannelError):
    """The far end hung up between two frames."""


class TruncatedFrame(ChannelError):
    """The far end hung up inside a frame."""


class CorruptFrame(ChannelError):
    """Bytes arrived that fail their checksum or are not what the protocol allows."""


class ChannelTimeout(ChannelError, TimeoutError):
    """The far end neither answered nor hung up in time."""


class CommandError(OarlockError):
    """User code raised on a worker. The session lives.

    `type_name` is the name of the exception's class, and `exception` a copy of it, or None if it could not
    travel. That copy is also this error's `__cause__`.
    """

    def __init__(
        self, rank: int, host: str, command: int, traceback: str, type_name: str = "", stream: int = 0
    ) -> None:
        super().__init__(rank, host, command, traceback, type_name, stream)
        self.rank = rank
        self.host = host
        self.command = command
        self.traceback = traceback
        self.type_name = type_name
        self.stream = stream

    @property
    def exception(self) -> BaseException | None:
        return self.__cause__

    def __str__(self) -> str:
        command = f"command {self.command}" + (f" of stream {self.stream}" if self.stream else "")
        return f"rank {self.rank} on {self.host} failed in {command}:\n{self.traceback}"


class SessionEnded(OarlockError):
    """The generation is over, for good. `Session.restart` gives the next one."""

    def __init__(
        self,
        generation: str,
        cause: str,
        rank: int | None = None,
        host: str | None = None,
        command: int | None = None,
    ) -> None:
        super().__init__(generation, cause, rank, host, command)
        self.generation = generation
        self.cause = cause
        self.rank = rank
        self.host = host
        self.command = command

    def __str__(self) -> str:
        return f"generation {self.generation} ended: {self.cause}"


class WorkerLost(SessionEnded):
    """A worker's process exited or was killed."""

    returncode: int | None = None
    """As in `subprocess`: its exit status, or minus the number of the signal that killed it."""


class WorkerFrozen(SessionEnded):
    """A worker's process stopped sending heartbeats."""


class WorkerStuck(SessionEnded):
    """A live worker made no progress while it was waited for, or members wait in a cycle."""


class CollectiveMismatch(SessionEnded):
    """Members passed different things to one collective, or one of them skipped it."""


class LinkFailed(SessionEnded):
    """A data link between live processes closed, went silent or delivered bad bytes."""


class HostLost(SessionEnded):
    """A host's agent or relay died, froze or was cut off."""


class StoreLost(SessionEnded):
    """The generation's store died, froze or was cut off."""


class ControllerLost(SessionEnded):
    """The controller died, froze or was cut off."""


class OutOfResources(SessionEnded):
    """A process ran out of descriptors, threads, memory or file size where the generation could not go on."""


class SessionClosed(SessionEnded):
    """The controller closed or restarted the session."""


ENDINGS = {kind.__name__: kind for kind in SessionEnded.__subclasses__()}


MAX_TEXT_CHARS = 12_000


def clip(text: str) -> str:
    """Shortens a traceback from the middle so that it fits every message, and makes it valid UTF-8."""
    half = MAX_TEXT_CHARS // 2
    text = text.encode(errors="backslashreplace").decode()
    return text if len(text) <= MAX_TEXT_CHARS else f"{text[:half]}\n[...]\n{text[-half:]}"


class Cause(msgspec.Struct, frozen=True):
    """Why a generation ended, in the form that travels between processes."""

    kind: str
    text: str
    rank: int | None = None
    host: str | None = None
    command: int | None = None
    exit_grace_s: float = 0
    """How long workers may take to run `atexit` functions and finalizers, if longer than usual."""
    returncode: int | None = None
    exit_work_s: float = 0
    """How much of the time that an exiting worker computes is added to `exit_grace_s`."""

    @classmethod
    def of(cls, kind: type[SessionEnded], text: str, **where: Any) -> Cause:
        return cls(kind.__name__, clip(text), **where)

    @classmethod
    def behind(cls, error: SessionEnded) -> Cause:
        where = error.rank, error.host, error.command
        return cls(type(error).__name__, error.cause, *where, returncode=getattr(error, "returncode", None))

    def error(self, generation: str) -> SessionEnded:
        kind = ENDINGS.get(self.kind, SessionEnded)
        error = kind(generation, self.text, self.rank, self.host, self.command)
        if isinstance(error, WorkerLost):
            error.returncode = self.returncode
        return error
