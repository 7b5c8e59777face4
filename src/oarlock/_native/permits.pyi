from contextvars import ContextVar
from typing import Any, final

@final
class Permit:
    """One command's permit to communicate. See _collectives/permits.py."""

    @property
    def health(self) -> Any:
        """The `StreamHealth` of its stream."""

    @property
    def command(self) -> int: ...
    @property
    def has_expired(self) -> bool: ...
    has_failed: bool
    has_guests: bool
    """Whether any call has been made with it for which the command's end may have to wait."""

current_permit: ContextVar[Permit | None]

def begin_command(health: Any, number: int, /) -> None:
    """Sets `health.command`, and gives the caller a new permit."""

def expire_permit() -> bool:
    """Ends the caller's permit, and returns its `has_guests`."""

def is_in_command() -> bool:
    """Whether the caller has a permit that cannot expire during a call, as a command's own thread does."""

def permit_all_threads() -> None:
    """The running command lasts as long as this process, so whatever runs is part of it."""
