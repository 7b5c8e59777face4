"""The places other than the controller from which a worker can read a shard's chunks. None is trusted."""

from __future__ import annotations

import contextlib
import random
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import Protocol, TypeAlias

import msgspec
import numpy as np

from oarlock._codec.tensor_slices import FileVersion, TensorSlice, lazy_arrays
from oarlock._codec.values import Serialized
from oarlock._io.byte_stream import SLICE_S, ByteStream, OnProgress, Watch, deadline
from oarlock._io.chunks import narrow, receive_chunks, send_chunks
from oarlock._io.handshake import Hello, dial
from oarlock._protocol.idle_readers import IdleReaders
from oarlock._protocol.shard_cache import (
    BUSY,
    CHUNK_INDEX,
    READY,
    ROUTE,
    Read,
    SourceBusy,
    chunk_bounds,
    chunk_count,
)
from oarlock._protocol.transfer import Shard
from oarlock.errors import ChannelError, CorruptFrame

_DIAL_S = 4.0
"""A restore makes two attempts, and each ends before its idle connections close."""
Write: TypeAlias = Callable[[memoryview], object]
"""Writes one chunk, and returns soon after its `OnProgress` raises."""


class Reader(Protocol):
    """One thread's way to a source. Its methods raise `OarlockError`, `OSError` or `ValueError`."""

    available: deque[int]
    """Chunks that the source has, in the order in which to try them. The caller removes them."""

    def await_more(self) -> bool:
        """Waits briefly for the source to get more chunks. Returns False if it never will."""

    def ask(self, index: int) -> Write:
        """May block for ever, but touches no memory of the shard."""


class Source(Protocol):
    name: str

    def open(self, on_slice: OnProgress) -> contextlib.AbstractContextManager[Reader]: ...


class FileSource:
    """This host's copy of a checkpoint, which may be absent or of another version."""

    name = "files"

    def __init__(
        self, slices: dict[str, TensorSlice], shard: Shard, watch: Watch, versions: Mapping[str, FileVersion]
    ) -> None:
        """Very many tensors take seconds, so it calls `watch` as it gets on."""
        self._serialized = Serialized(lazy_arrays(slices, versions, watch), canonical=True, on_progress=watch)
        self._size_bytes = shard.size_bytes
        self.available = deque(range(chunk_count(shard.size_bytes)))

    def open(self, on_slice: OnProgress) -> contextlib.AbstractContextManager[Reader]:
        return contextlib.nullcontext(self)

    def await_more(self) -> bool:
        return False

    def ask(self, index: int) -> Write:
        if self._serialized.size_bytes != self._size_bytes:
            raise ValueError("this host serializes the arrays differently")
        pieces = self._serialized.pieces(*chunk_bounds(self._size_bytes, index))
        # NumPy copies without the GIL, page faults included.
        return lambda into: np.concatenate([np.frombuffer(p, np.uint8) for p in pieces], out=np.asarray(into))


class HostSource:
    """The cache of a host's agent."""

    def __init__(self, address: str, shard: Shard, secret: bytes, idle: IdleReaders | None) -> None:
        self.name, self._shard, self._secret, self._idle = address, shard, secret, idle

    @contextlib.contextmanager
    def open(self, on_slice: OnProgress) -> Iterator[Reader]:
        request, idle, reader = Read(self._shard.name, self._shard.size_bytes), self._idle, None
        if not (stream := idle.resume(self.name, request, time.monotonic()) if idle else None):
            hello = Hello(ROUTE, body=msgspec.msgpack.encode(request))
            watch = deadline(_DIAL_S, "connecting", lambda: on_slice(False))
            stream, _ = dial(self.name, self._secret, hello, watch, on_input=lambda: on_slice(True))
            narrow(stream, buffers=False)
        try:
            yield (reader := _HostReader(stream, chunk_count(self._shard.size_bytes), on_slice))
        finally:
            if idle and reader and reader.is_owed_nothing:
                idle.keep(self.name, stream, request.size_bytes, time.monotonic())
            else:
                stream.close()


class _HostReader:
    def __init__(self, stream: ByteStream, chunks: int, on_slice: OnProgress) -> None:
        self._stream, self._unannounced, self._on_slice = stream, chunks, on_slice
        self.available: deque[int] = deque()
        self._random = random.Random()  # The shared one belongs to user code.
        self._has_asked = False
        if (status := self._receive(1)) != READY:
            raise SourceBusy if status == BUSY else ChannelError("the host does not have the shard")

    @property
    def is_owed_nothing(self) -> bool:
        return not (self._unannounced or self._has_asked)

    def _receive(self, size_bytes: int) -> memoryview:
        receive_chunks(self._stream, [data := memoryview(bytearray(size_bytes))], self._on_slice)
        return data

    def _hear_announcement(self) -> bool:
        """Returns False if a chunk comes next instead."""
        (count,) = CHUNK_INDEX.unpack(self._receive(CHUNK_INDEX.size))
        if count > self._unannounced:
            raise CorruptFrame("the host announced more chunks than the shard has")
        indexes = [index for (index,) in CHUNK_INDEX.iter_unpack(self._receive(count * CHUNK_INDEX.size))]
        # Readers of one host then get different chunks, which they can pass to each other.
        for index in indexes:
            self.available.insert(self._random.randint(0, len(self.available)), index)
        self._unannounced -= count
        return bool(count)

    def await_more(self) -> bool:
        if not self._unannounced:
            return False
        if self._stream.rest(SLICE_S) and not self._hear_announcement():
            raise CorruptFrame("the host sent a chunk that nobody asked for")
        return True

    def ask(self, index: int) -> Write:
        self._has_asked = True
        send_chunks(self._stream, [CHUNK_INDEX.pack(index)], self._on_slice)
        while self._hear_announcement():
            pass
        return self._write

    def _write(self, into: memoryview) -> None:
        receive_chunks(self._stream, [into], self._on_slice)
        self._has_asked = False
