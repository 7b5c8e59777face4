"""The shards that a host has or is receiving, by name.

An entry is a memory file that a worker fills and then seals, so that nobody can change it. It has no path,
and goes when the agent and the workers that map it have let go. The agent never reads or checks the bytes:
whoever uses them does. A kept entry makes way for newer ones, unless a supervisor has pinned it.

A model is often most of its hosts' memory, and costs the cache none while workers map it. So unless the
operator has set a limit, pinned entries may exceed the usual one, for as long as memory is plentiful.
"""

from __future__ import annotations

import contextlib
import os
import resource
import socket
import sys
import time
from collections.abc import Callable
from functools import partial

from oarlock._host.enlarger import start_enlarger
from oarlock._host.hold_server import HoldServer
from oarlock._host.shard_server import Entry, ShardServer
from oarlock._io.byte_stream import ByteStream
from oarlock._io.channel import Channel
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import Frame, unpack
from oarlock._io.handshake import Admission, Answer, Hello
from oarlock._io.loop import Connection, Loop
from oarlock._os import cpu_limits
from oarlock._protocol.shard_cache import (
    CHUNK_INDEX,
    DROP,
    ENLARGE,
    FILL,
    FIND,
    KEEP,
    NAMES,
    OFFER,
    REQUEST,
    Holdings,
    Lookup,
    Pin,
)
from oarlock._protocol.timing import PING_S
from oarlock.errors import ChannelError

MAX_ENTRIES = 4096
_MESSAGES_A_TURN, _MOST_QUEUED = 64, 1 << 16
_RECEIVING_S = 1.0
"""An unfinished entry is announced to others only if it has grown this recently."""
_SLOW_TO_FREE_BYTES, _FREEING_GAP_S = 64 << 20, 0.001


def capacity_bytes(variable: str) -> int:
    if not (setting := os.environ.get(variable)):
        return cpu_limits.usable_memory_bytes() // 4
    if not setting.isdecimal():
        sys.exit(f"oarlock agent: {variable} must be a whole number of MiB, not {setting!r}")
    return int(setting) << 20


class ShardCache:
    def __init__(self, loop: Loop, saved: HoldServer) -> None:
        self._loop, self._server, self._saved = loop, ShardServer(loop, self._best), saved
        saved.hear_workers = partial(self._hear_workers, _MOST_QUEUED)
        self._inbox, self.workers_end = FdSocket.pair()
        self.capacity_bytes, self.kept_bytes = capacity_bytes("OARLOCK_KEEP_MIB"), 0
        self._max_entries = min(MAX_ENTRIES, resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 4)
        self._kept: dict[str, Entry] = {}
        """From the least recently used to the most."""
        self._offered: dict[int, Entry] = {}
        """Entries that a worker is filling, or has filled and still offers. By their pipes."""
        self._pins: dict[object, dict[str, bool]] = {}
        self._unwanted, self._is_elastic = list[Entry](), not os.environ.get("OARLOCK_KEEP_MIB")
        self._handlers: dict[str, Callable[..., None]] = {
            FIND: self._find,
            FILL: self._fill,
            ENLARGE: start_enlarger,
            KEEP: self._keep,
            DROP: self._drop,
            OFFER: saved.offer,
        }
        loop.on_readable(self._inbox.fd, self._hear_workers)
        loop.every(PING_S, self._review)

    def admit(self, hello: Hello) -> Admission:
        """Takes a connection from a controller, or from a worker on any host."""
        self._hear_workers()  # A worker's message may have been sent first, and not yet been read.
        request = unpack(hello.body, REQUEST)
        if isinstance(request, Lookup):
            return Answer(), partial(self._server.answer, self._holdings(request.names))
        if isinstance(request, Pin):
            return Answer(), self._open_pins
        return self._server.admit(request, may_fork=bool(self._saved.entry(request.name)))

    def _open_pins(self, stream: ByteStream) -> None:
        def hear(frames: list[Frame]) -> None:
            for frame in frames:
                self.change_pins(stream, unpack(frame[3], NAMES))

        Connection(self._loop, Channel(stream), hear, lambda _: self.change_pins(stream, {}))

    def change_pins(self, owner: object, names: dict[str, bool]) -> None:
        before = self._pins.pop(owner, {})
        self._pins |= {owner: names} if names else {}
        for name in (before.keys() - self._pinned()) & self._kept.keys():
            if not before[name]:
                self._evict(name)
        self._review()

    def bytes_of(self, names: list[str]) -> int:
        return sum(self._kept[name].size_bytes for name in self._kept.keys() & names)

    def _pinned(self) -> set[str]:
        return set[str]().union(*self._pins.values())

    def _may_exceed(self) -> bool:
        return (
            self._is_elastic and cpu_limits.available_memory_bytes() > cpu_limits.usable_memory_bytes() // 8
        )

    def _review(self) -> None:
        """Lets go of any excess that must go, and keeps the pinned entries on offer that did not fit."""
        if self.kept_bytes > self.capacity_bytes:
            pinned, may_exceed = self._pinned(), self._may_exceed()
            for name in sorted(self._kept, key=pinned.__contains__):
                if self.kept_bytes > self.capacity_bytes and not (may_exceed and name in pinned):
                    self._evict(name)
        for entry in [each for each in self._offered.values() if each.name not in self._kept]:
            if any(entry.name in names for names in self._pins.values()):
                self._make_room_for(entry)

    def _holdings(self, names: list[str]) -> Holdings:
        holdings, recent_s = Holdings([], [], self._server.free_readers), time.monotonic() - _RECEIVING_S
        for name in {*self._kept, *(entry.name for entry in self._offered.values())}.intersection(names):
            if (entry := self._best(name)) and entry.is_whole:
                holdings.whole.append(name)
            elif entry and entry.grew_at_s > recent_s:
                holdings.receiving.append(name)
        sizes = {name.partition(":")[0] for name in names if ":" in name}
        for entry in (*self._kept.values(), *self._offered.values()) if sizes else ():
            if str(entry.size_bytes) in sizes and entry.is_whole:
                holdings.whole += {entry.sketch}.intersection(names)
            elif str(entry.size_bytes) in sizes and entry.grew_at_s > recent_s:
                holdings.receiving += [name for name in names if name.startswith(f"{entry.size_bytes}:")]
        return holdings

    def _best(self, name: str) -> Entry | None:
        """The fullest entry of that name. This counts as a use."""
        if entry := self._saved.entry(name):
            return entry
        if entry := self._kept.pop(name, None):
            self._kept[name] = entry
            return entry
        offered = [entry for entry in self._offered.values() if entry.name == name]
        return max(offered, key=lambda entry: (entry.is_whole, len(entry.chunks)), default=None)

    def _hear_workers(self, most: int = _MESSAGES_A_TURN) -> None:
        for _ in range(most):
            if not (message := self._inbox.receive()):
                return
            hello, fds = message
            try:
                # The kernel leaves descriptors out if this process has too many. The worker does without.
                with contextlib.suppress(OSError, ChannelError):
                    if len(fds) == 1 + (hello.route in (FILL, ENLARGE)):
                        self._handlers[hello.route](hello.body.decode(), *fds)
            finally:
                for fd in fds:
                    os.close(fd)

    def _find(self, name: str, asker: int) -> None:
        found = [entry.fd] if (entry := self._best(name)) and entry.fills_its_file else []
        with socket.socket(fileno=os.dup(asker)) as sock:
            FdSocket(sock).try_send(Hello(FIND), found)

    def _fill(self, name: str, fd: int, pipe: int) -> None:
        if len(self._offered) < self._max_entries:
            entry = Entry(name, fd)
            self._offered[pipe := os.dup(pipe)] = entry
            self._loop.on_readable(pipe, partial(self._hear_filler, pipe))

    def _hear_filler(self, pipe: int) -> None:
        try:
            data = os.read(pipe, 1024 * CHUNK_INDEX.size)
        except BlockingIOError:
            return
        if data:
            self._offered[pipe].add(data)
        else:
            self._withdraw(pipe)

    def _withdraw(self, pipe: int) -> None:
        self._loop.on_readable(pipe, None)
        os.close(pipe)
        (entry := self._offered.pop(pipe)).release()
        self._let_go(entry)

    def _let_go(self, entry: Entry) -> None:
        """Freeing small pages takes a third of a second for each GB, so the loop turns between entries."""

        def free_one() -> None:
            self._unwanted.pop()
            if self._unwanted:
                self._loop.after(_FREEING_GAP_S, free_one)

        if entry.size_bytes >= _SLOW_TO_FREE_BYTES:
            self._unwanted.append(entry)
            if len(self._unwanted) == 1:
                self._loop.after(_FREEING_GAP_S, free_one)

    def _keep(self, name: str, fd: int) -> None:
        if name in self._kept and os.path.sameopenfile(self._kept[name].fd, fd):
            return
        offered = (each for each in self._offered.values() if os.path.sameopenfile(each.fd, fd))
        self._make_room_for(next(offered, None) or Entry(name, fd))

    def _make_room_for(self, entry: Entry) -> None:
        """And keeps it. If it would not fit beside the pinned ones, nothing changes."""
        if not entry.is_whole:
            return
        name, pinned = entry.name, self._pinned()
        staying = [self._kept[each].size_bytes for each in self._kept.keys() & pinned if each != name]
        exceeds = sum(staying) + entry.size_bytes > self.capacity_bytes
        if len(staying) >= self._max_entries or (exceeds and not (name in pinned and self._may_exceed())):
            return
        if name in self._kept:
            self._evict(name)
        while len(self._kept) > len(staying) and (
            self.kept_bytes + entry.size_bytes > self.capacity_bytes or len(self._kept) >= self._max_entries
        ):
            self._evict(next(each for each in self._kept if each not in pinned))
        self._kept[name] = entry
        self.kept_bytes += entry.size_bytes

    def _drop(self, name: str, damaged: int) -> None:
        """Leaves alone an entry with which another worker has replaced it meanwhile."""
        self._saved.drop_damaged(name, damaged)
        if name in self._kept and os.path.sameopenfile(self._kept[name].fd, damaged):
            self._evict(name)
        for pipe, entry in list(self._offered.items()):
            if os.path.sameopenfile(entry.fd, damaged):
                self._withdraw(pipe)

    def _evict(self, name: str) -> None:
        self._let_go(entry := self._kept.pop(name))
        self.kept_bytes -= entry.size_bytes
