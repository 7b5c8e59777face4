"""Carries a link's first messages while it cannot open, because under TLS that needs the receiver's GIL.

Each piece travels in a hello, which the receiver's agent takes. The link opens later by the same queue, so
it overtakes none. A message goes wholly one way or the other.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Sequence

from oarlock._io.byte_stream import ByteStream, Watch, socket_pair
from oarlock._io.handshake import MAX_HELLO_BYTES

PIECE_BYTES = MAX_HELLO_BYTES // 2
MOST_MESSAGES = 4
"""Of up to a piece each. Every piece is a handshake, and thousands would starve an agent's other diallers."""
PATIENCE_S = 1.0
"""How long a sender first waits for the receiver's handshake."""
_LOOK_S = 0.01


class DetourOut(ByteStream):
    def __init__(self, carry: Callable[[bytes], object]) -> None:
        super().__init__([])
        self._carry = carry

    def write(self, buffers: Sequence[bytes | bytearray | memoryview]) -> int:
        data = b"".join(buffers)
        for start in range(0, len(data), PIECE_BYTES):
            self._carry(data[start : start + PIECE_BYTES])
        return len(data)


class DetourIn(ByteStream):
    """Frames are read from a descriptor, so the reader passes `pieces` through a socket as it waits."""

    def __init__(self) -> None:
        end, self._inlet = socket_pair()
        super().__init__(end.fds)
        self.pieces = deque[bytes]()

    def rest(self, timeout_s: float) -> bool:
        return bool(self.pieces) or super().rest(timeout_s)

    def wait_readable(self, watch: Watch, eager: bool = False) -> None:
        while not self.rest(_LOOK_S):
            watch()
        if pieces := self.pieces:
            pieces[0] = pieces[0][self._inlet.write([pieces[0]]) :]
            if not pieces[0]:
                pieces.popleft()
