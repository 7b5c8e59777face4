"""A worker's side of its host's shard cache.

The cache only saves time, so an agent that does not answer costs a resend and nothing else. User code sees
a cached shard only through a private mapping, so its writes reach nobody else.
"""

from __future__ import annotations

import contextlib
import os
import select
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from weakref import WeakSet

from oarlock._compat.finalizers import Finalizer
from oarlock._io.byte_stream import ByteStream, Watch, deadline, wait_ready
from oarlock._io.fd_passing import FdSocket
from oarlock._io.handshake import Hello
from oarlock._os.memfd import memory_file, seal
from oarlock._os.pages import LEAST_ENLARGED_BYTES, Pages
from oarlock._protocol.shard_cache import CHUNK_INDEX, DROP, ENLARGE, FILL, FIND, KEEP, chunk_bounds
from oarlock._protocol.transfer import Shard
from oarlock.errors import ChannelError, ResourceExhausted

AGENT_TIMEOUT_S = 2.0
_SUSPECTED_TIMEOUT_S, _SUSPECT_FOR_S = 0.1, 10.0
"""An agent that has just failed to answer is not waited for again, or the waits of one push would add up."""
_ENLARGER_TIMEOUT_S = 2.0
_LASTING_BYTES, _MOST_LASTING = 16 << 20, 64
_lasting = WeakSet[Pages]()
"""Of the shards that stay on offer while they are in use. Each takes a descriptor."""


class CacheClient:
    def __init__(self, agent: FdSocket) -> None:
        self._agent, self._suspected_until = agent, 0.0

    @property
    def _timeout_s(self) -> float:
        return _SUSPECTED_TIMEOUT_S if time.monotonic() < self._suspected_until else AGENT_TIMEOUT_S

    def tell(self, route: str, name: str, *fds: int) -> None:
        try:
            self._agent.send(Hello(route, body=name.encode()), fds, deadline(self._timeout_s, "the agent"))
        except (ChannelError, ResourceExhausted):
            self._suspected_until = time.monotonic() + _SUSPECT_FOR_S

    @contextlib.contextmanager
    def find(self, name: str, watch: Watch) -> Iterator[int | None]:
        """Gives the descriptor of the sealed file of that name, which nobody has checked yet, or None."""
        fds: list[int] = []
        answered = False
        with contextlib.suppress(ChannelError, ResourceExhausted, OSError), contextlib.ExitStack() as stack:
            near, far = FdSocket.pair()
            stack.callback(near.close)
            watch = deadline(self._timeout_s, "the agent", watch)
            with contextlib.closing(far):
                self._agent.send(Hello(FIND, body=name.encode()), [far.fd], watch)
            wait_ready(near.fd, select.POLLIN, watch)
            answered = True
            if answer := near.receive():
                fds = answer[1]
        self._suspected_until = 0.0 if answered else time.monotonic() + _SUSPECT_FOR_S
        try:
            yield fds[0] if fds else None
        finally:
            for fd in fds:
                os.close(fd)

    def drop(self, name: str, damaged: int) -> None:
        self.tell(DROP, name, damaged)


class NewEntry:
    """A shard that this worker fills for its host. The agent offers it until this, or its memory, goes."""

    def __init__(self, cache: CacheClient, shard: Shard) -> None:
        self._cache, self._shard, self.pages = cache, shard, Pages(shard.size_bytes)
        # These close only when the entry is dropped, and so never while a thread may still use them.
        self._fd = memory_file(f"oarlock-shard-{shard.name}", sealable=True)
        Finalizer(self, os.close, self._fd)
        os.ftruncate(self._fd, shard.size_bytes)
        self.pages.share(self._fd)
        theirs, self._reports = (ByteStream([end]) for end in os.pipe())
        if shard.lasts and shard.size_bytes >= _LASTING_BYTES and len(_lasting) < _MOST_LASTING:
            _lasting.add(self.pages)
        Finalizer(self.pages if self.pages in _lasting else self, self._reports.close)
        self._hang_up, self._theirs, self.is_named = Finalizer(self, theirs.close), theirs, False
        self._enlarger: socket.socket | None = None
        self._asking = threading.Lock()
        self.take_name(shard)

    def take_name(self, shard: Shard) -> None:
        """The agent hears of it only once it has one."""
        if shard.name and not self.is_named:
            self._cache.tell(FILL, shard.name, self._fd, self._theirs.read_fd)
            self._hang_up()
            self._shard, self.is_named = shard, True

    def prepare(self, chunk: int, is_beside_steps: bool = False) -> None:
        """Call it before writing a chunk. It is slow when memory is short."""
        if self._shard.size_bytes < LEAST_ENLARGED_BYTES:
            return None
        if not is_beside_steps:
            return self.pages.enlarge(*chunk_bounds(self._shard.size_bytes, chunk))
        with self._asking, contextlib.suppress(OSError):  # Small pages cost only speed.
            if not self._enlarger:
                self._enlarger, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
                Finalizer(self, self._enlarger.close)
                self._enlarger.settimeout(_ENLARGER_TIMEOUT_S)
                with theirs:
                    self._cache.tell(ENLARGE, "", self._fd, theirs.fileno())
            self._enlarger.send(CHUNK_INDEX.pack(chunk), socket.MSG_NOSIGNAL)
            try:
                self._enlarger.recv(1)
            except TimeoutError:
                self._enlarger.close()

    def report(self, chunks: Iterable[int]) -> None:
        with contextlib.suppress(ChannelError):  # The agent has died, or has not taken the entry.
            self._reports.write([b"".join(map(CHUNK_INDEX.pack, chunks))])

    def seal(self) -> None:
        """Call it when every chunk is in, and before reporting the last."""
        if self._enlarger:
            self._enlarger.close()
        self.pages.unmap_in_steps()
        self.pages.map_privately(self._fd)
        with contextlib.suppress(OSError):  # The shard is then used, but not shared.
            seal(self._fd)
            if self._shard.keep:
                self._cache.tell(KEEP, self._shard.name, self._fd)
