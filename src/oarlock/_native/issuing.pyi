from typing import Any

def issue_call(*arguments: Any) -> int:
    """Like `Sequencer.issue`, for a SEND or a CALL. Calls that if anything is special, or room is short.

    It takes what `Sequencer.issue_call` binds, then a kind, a detail, a payload, ranks, and perhaps a `post`.
    """
