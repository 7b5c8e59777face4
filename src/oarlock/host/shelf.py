"""The shards that an agent keeps for its host, so that pushing the same bytes again sends nothing.

An entry is a sealed memfd: nobody can change it, it has no path, and it goes when the agent and the workers
that map it have gone. The agent never reads one. Workers check the bytes against the name before each use.
"""

from __future__ import annotations

import contextlib
import os
import resource
import socket
import sys

from oarlock.errors import ChannelError
from oarlock.machine import usable_memory_bytes
from oarlock.membership.cargo import DROP, FIND, KEEP
from oarlock.wire.handshake import Hello
from oarlock.wire.loop import Loop
from oarlock.wire.mail import Mailbox
from oarlock.wire.memory_files import is_sealed

MAX_ENTRIES = 4096


def _capacity_bytes() -> int:
    if not (setting := os.environ.get("OARLOCK_KEEP_MIB")):
        return usable_memory_bytes() // 4
    if not setting.isdecimal():
        sys.exit(f"oarlock agent: OARLOCK_KEEP_MIB must be a whole number of MiB, not {setting!r}")
    return int(setting) << 20


class Shelf:
    def __init__(self, loop: Loop) -> None:
        self._inbox, self.mailbox = Mailbox.pair()
        self.capacity_bytes, self.kept_bytes = _capacity_bytes(), 0
        self._max_entries = min(MAX_ENTRIES, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._entries: dict[bytes, int] = {}
        """Descriptors by name, from the least recently used to the most."""
        loop.on_readable(self._inbox.fd, self._read)

    def _read(self) -> None:
        if not (letter := self._inbox.receive()):
            return
        hello, fds = letter
        for fd in fds:
            try:
                with contextlib.suppress(OSError, ChannelError):  # Its worker has gone, or sent no memfd.
                    {FIND: self._find, KEEP: self._keep, DROP: self._drop}[hello.route](hello.body, fd)
            finally:
                os.close(fd)

    def _find(self, name: bytes, asker: int) -> None:
        """Answers with the capacity, and the entry if there is one."""
        if name in self._entries:
            self._entries[name] = self._entries.pop(name)
        found = [self._entries[name]] if name in self._entries else []
        with socket.socket(fileno=os.dup(asker)) as sock:
            Mailbox(sock).offer(Hello(FIND, body=b"%d" % self.capacity_bytes), found)

    def _keep(self, name: bytes, fd: int) -> None:
        size_bytes = os.fstat(fd).st_size
        if not is_sealed(fd) or size_bytes > self.capacity_bytes:
            return
        if name in self._entries:
            self._evict(name)
        while self.kept_bytes + size_bytes > self.capacity_bytes or len(self._entries) >= self._max_entries:
            self._evict(next(iter(self._entries)))
        self._entries[name] = os.dup(fd)
        self.kept_bytes += size_bytes

    def _drop(self, name: bytes, damaged: int) -> None:
        """Leaves the entry alone if another worker has replaced it meanwhile."""
        if name in self._entries and os.path.sameopenfile(self._entries[name], damaged):
            self._evict(name)

    def _evict(self, name: bytes) -> None:
        fd = self._entries.pop(name)
        self.kept_bytes -= os.fstat(fd).st_size
        os.close(fd)
