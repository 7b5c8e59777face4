from contextvars import ContextVar
from typing import Any

def issue_call(*arguments: Any) -> int:
    """Like `Sequencer.issue`, for a SEND or a CALL. Calls that if anything is special, or room is short.

    It takes what `Sequencer.issue_call` binds, then a kind, a detail, a payload, ranks, and perhaps a `post`.
    """

def end_block(
    kinds: list[object], inside: ContextVar[Any], is_open: object, kind: object, *_: object
) -> None:
    """Appends `kind`, and takes the block with that `is_open` out of the tuple in `inside`."""
