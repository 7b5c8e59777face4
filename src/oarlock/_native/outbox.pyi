from oarlock._native.aliases import Bytes

def outboxes_pay() -> bool:
    """Whether they make sums quicker on this processor."""

class Outbox:
    """Memory from which one link's frames are sent. `memory` is a shared mapping of `file` from `offset` on.

    The caller keeps `file` open.
    """

    def __init__(self, memory: Bytes, file: int, offset: int, /) -> None: ...
