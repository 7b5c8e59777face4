"""A worker's side of the shelf: shards on their way there, and kept shards taken in a push's place.

A kept shard is used only after its bytes have been hashed to its name, and only through a private mapping.
The shelf is a cache, so an agent that does not answer costs a resend and nothing else.
"""

from __future__ import annotations

import contextlib
import os
import select
import weakref

from oarlock.errors import ChannelError
from oarlock.membership.cargo import DROP, FIND, KEEP, MISSING, NO_ROOM, Claim, names_of
from oarlock.wire.handshake import Hello
from oarlock.wire.mail import Mailbox
from oarlock.wire.memory_files import memory_file, seal
from oarlock.wire.pages import Pages
from oarlock.wire.streams import Watch, deadline, wait_ready
from oarlock.worker.memory import Memory

_PATIENCE_S = 2.0


class Draft:
    """A shard that is still arriving, in a file that is not yet sealed."""

    def __init__(self, name: str, size_bytes: int) -> None:
        self.name, self.pages = name, Pages(size_bytes)
        self.fd = memory_file(f"oarlock-shard-{name}", sealable=True)
        weakref.finalize(self, os.close, self.fd)
        os.ftruncate(self.fd, size_bytes)
        self.pages.share(self.fd)


class Keeper:
    def __init__(self, shelf: Mailbox, memory: Memory, threads: int) -> None:
        self._shelf, self._memory, self._threads = shelf, memory, threads

    def keep(self, draft: Draft, watch: Watch) -> None:
        draft.pages.borrow(draft.fd)
        # Sealing fails while something else pins the pages. The shard is then used, but not kept.
        with contextlib.suppress(OSError):
            seal(draft.fd)
            self._tell(KEEP, draft.name, draft.fd, watch)

    def claim(self, claim: Claim, watch: Watch) -> memoryview | bytes:
        """The verified shard, or the verdict that says why not."""
        capacity_bytes, fds = self._find(claim.name, watch)
        for fd in fds:
            try:
                if os.fstat(fd).st_size == claim.size_bytes:
                    pages = Pages(claim.size_bytes)
                    pages.borrow(fd)
                    if self._name_of(view := self._memory.view(pages), watch) == claim.name:
                        return view
                self._tell(DROP, claim.name, fd, watch)
            finally:
                os.close(fd)
        return MISSING if claim.size_bytes <= capacity_bytes else NO_ROOM

    def _name_of(self, view: memoryview, watch: Watch) -> str:
        return names_of([(len(view), lambda start, stop: [view[start:stop]])], self._threads, watch)[0]

    def _tell(self, route: str, name: str, fd: int, watch: Watch) -> None:
        with contextlib.suppress(ChannelError):
            self._shelf.send(Hello(route, body=name.encode()), [fd], _patiently(watch))

    def _find(self, name: str, watch: Watch) -> tuple[int, list[int]]:
        near, far = Mailbox.pair()
        with contextlib.closing(near), contextlib.suppress(ChannelError):
            with contextlib.closing(far):
                self._tell(FIND, name, far.fd, watch)
            wait_ready(near.fd, select.POLLIN, _patiently(watch))
            if letter := near.receive():
                return int(letter[0].body), letter[1]
        return 0, []


def _patiently(watch: Watch) -> Watch:
    return deadline(_PATIENCE_S, "the shelf", watch)
