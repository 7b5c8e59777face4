from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

def use_steps(
    step_type: type,
    blank_batch: object,
    blank_call: object,
    blank_ref: object,
    inside: ContextVar[Any],
    deadlines: ContextVar[Any],
    ticket: ContextVar[Any],
    hold_slowly: Callable[..., object],
    inline_bytes: int,
    /,
) -> None:
    """Once, before the others. The classes must have only slots. Copies of a blank share what it holds."""

def open_step(step: object, opener: object, /) -> bool:
    """Like `Step._try_to_enter`, for a caller in no block. If it returns False, nothing has changed."""

def hold_plain(queue: object, kind: int, payload: list[Any], ranks: object, args: tuple[Any, ...], /) -> Any:
    """Like `hold_slowly`, which it calls if anything is special, or the step has over `inline_bytes`."""
