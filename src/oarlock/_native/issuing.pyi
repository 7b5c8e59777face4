from typing import Any

def issue_call(*arguments: Any) -> int:
    """Like `Sequencer.issue`, for a SEND or a CALL. Calls that if anything is special, or room is short.

    It takes what `Sequencer.issue_call` binds, then a kind, a detail, a payload, ranks, and perhaps a `post`.
    """

def issue_fetch(*arguments: Any) -> int:
    """Like `issue_call`, but gives 0 in place of calling `Sequencer.issue`, and its caller must flush."""

def issue_step(*arguments: Any) -> int:
    """Likewise numbers a batch's calls and their refs. Returns the last number, or 0.

    After what is bound it takes `Ref`, what makes a key's release, the batch, and a last frame or None.
    """

def post_all(
    numbering: object, write: object, first: int, frames: list[Any], limit: int | None, receipt: list[Any]
) -> int:
    """Like `Numbering.post`, for all the frames or none. Each has a kind, a detail, a payload and ranks.

    Returns the last number, or minus their cost, or 0 if the next number is not `first`. `receipt` gets an
    item if they are posted.
    """
