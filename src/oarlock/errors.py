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
    """User code raised on a worker. The session lives."""

    def __init__(self, rank: int, host: str, command: int, traceback: str) -> None:
        super().__init__(rank, host, command, traceback)
        self.rank = rank
        self.host = host
        self.command = command
        self.traceback = traceback

    def __str__(self) -> str:
        return f"rank {self.rank} on {self.host} failed in command {self.command}:\n{self.traceback}"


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


class SessionClosed(SessionEnded):
    """The controller closed or restarted the session."""


_ENDINGS = {kind.__name__: kind for kind in SessionEnded.__subclasses__()}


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

    @classmethod
    def of(cls, kind: type[SessionEnded], text: str, **where: Any) -> Cause:
        return cls(kind.__name__, clip(text), **where)

    @classmethod
    def behind(cls, error: SessionEnded) -> Cause:
        return cls(type(error).__name__, error.cause, error.rank, error.host, error.command)

    def error(self, generation: str) -> SessionEnded:
        kind = _ENDINGS.get(self.kind, SessionEnded)
        return kind(generation, self.text, self.rank, self.host, self.command)
