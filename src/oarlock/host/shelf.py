"""The agent's end of the mailbox through which its workers keep shards and ask for them again."""

from __future__ import annotations

from oarlock.wire.loop import Loop
from oarlock.wire.mail import Mailbox


class Shelf:
    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._inbox, self.mailbox = Mailbox.pair()
        self.kept_bytes = 0
