"""Carries out each `ShardRequest` on its connection's own thread, so commands go on meanwhile.

A shard stays here, invisible to user code, until a command takes it. The controller issues that command only
after every chunk has been verified and reported. Any thread may take or discard a shard.
"""

from __future__ import annotations

import contextlib
import select
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from functools import partial

import msgspec

from oarlock._health.bulk_work import Piece
from oarlock._health.stream_health import StreamHealth
from oarlock._io.byte_stream import ByteStream, Inbound, read_frame, write_frame
from oarlock._io.chunks import narrow, receive_chunks, send_chunks
from oarlock._io.fd_passing import FdSocket
from oarlock._io.frames import MESSAGE, pack, unpack
from oarlock._os.affinity import confined_to
from oarlock._os.limits import exhaustion
from oarlock._os.threads import start_thread
from oarlock._protocol import holds
from oarlock._protocol.idle_readers import IdleReaders
from oarlock._protocol.shard_cache import DIGEST_BYTES, KEEP, chunk_count, digest_of
from oarlock._protocol.transfer import (
    CHECKSUM_BYTES,
    MAX_MESSAGE_BYTES,
    SHARD_REQUEST,
    Arrived,
    FromCache,
    FromController,
    FromFiles,
    FromSameFiles,
    Shard,
    ShardRequest,
    Surveyed,
)
from oarlock._worker import saving
from oarlock._worker.cached_shards import CacheClient
from oarlock._worker.download import Download
from oarlock._worker.shard_memory import Memory
from oarlock._worker.shard_sources import FileSource, HostSource
from oarlock._worker.staging import Staged
from oarlock._worker.survey import Survey, Unstored
from oarlock.errors import ChannelError, CorruptFrame, ResourceExhausted, SessionEnded

_REPORT_S = _LINGER_S = 0.1


class _Connection:
    """The worker's end of one transfer connection."""

    def __init__(self, stream: ByteStream, health: StreamHealth) -> None:
        self.stream, self._check, self._in_hand = stream, health.check, health.worker.pushes_in_hand
        self.arrived: deque[int] = deque()
        """Verified chunks that the controller has not been told of."""
        self._reported_at_s = 0.0
        narrow(stream)

    def next_fetch(self) -> ShardRequest:
        idle = select.poll()
        idle.register(self.stream.read_fd, select.POLLIN)
        while True:
            self.await_link()
            idle.poll()
            self._in_hand[self.stream] = time.monotonic()
            if isinstance(request := self._next_message(), ShardRequest):  # An address may come too late.
                self._reported_at_s = time.monotonic()
                return request

    def _next_message(self) -> ShardRequest | str:
        payload = self.read(Inbound(self.stream, limit_bytes=MAX_MESSAGE_BYTES))
        message: ShardRequest | str = unpack(payload, SHARD_REQUEST)
        return message

    def more_hosts(self) -> Iterator[str]:
        while self.stream.rest(0):
            if not isinstance(address := self._next_message(), str):
                raise CorruptFrame("a request came before the last was answered")
            yield address

    def await_link(self) -> None:
        """From now on, silence is the link's doing."""
        self._in_hand.pop(self.stream, None)
        self._check()

    def read(self, frame: Inbound) -> memoryview:
        payload = read_frame(frame, self.await_link)
        self._in_hand.setdefault(self.stream, time.monotonic())
        return payload

    def report(
        self,
        final: bool = False,
        failed: Sequence[str] = (),
        busy: Sequence[str] = (),
        surveyed: Surveyed | None = None,
        seems_cached: bool = False,
    ) -> None:
        chunks = [self.arrived.popleft() for _ in range(len(self.arrived))]
        write_frame(
            self.stream,
            MESSAGE,
            0,
            msgspec.msgpack.encode(Arrived(chunks, final, [*failed], [*busy], "", surveyed, seems_cached)),
            self.await_link,
        )
        self._in_hand[self.stream] = self._reported_at_s = time.monotonic()

    def keep_alive(self, moved: bool = True) -> None:
        """Reports now and then, so that slow is not taken for silent. Raises if the push was given up."""
        if not moved:
            return self.await_link()
        self._check()
        self._in_hand.setdefault(self.stream, now_s := time.monotonic())
        if now_s > self._reported_at_s + _REPORT_S:
            self.report()


class Receiver:
    def __init__(self, health: StreamHealth, secret: bytes, shard_cache: FdSocket) -> None:
        self._health, self._secret, self._cache = health, secret, CacheClient(shard_cache)
        self._memory = Memory(health.rank / health.size)
        self._lock, self._idle = threading.Lock(), IdleReaders()
        holds.offer = partial(saving.offer, self._cache)
        self._staged: dict[int, Staged] = {}
        self._discarded: set[int] = set()
        self._sink = memoryview(bytearray(1 << 16))
        """For the bytes of a refused push. It is made now, since there may be no memory then."""

    def take(self, transfer: int) -> memoryview:
        return self._staged.pop(transfer).block

    def discard(self, transfer: int) -> None:
        with self._lock:
            self._discarded.add(transfer)
            self._staged.pop(transfer, None)

    def accept(self, stream: ByteStream) -> None:
        self._health.worker.pushes_in_hand[stream] = time.monotonic()
        try:
            start_thread("oarlock-transfer", self._serve, stream)
        except ResourceExhausted as error:
            self.refuse(stream, error)

    def refuse(self, stream: ByteStream, error: Exception) -> None:
        """Tells the controller what has run out, which fails only that push, and closes the connection."""
        health = self._health
        health.worker.pushes_in_hand.pop(stream, None)
        text = f"{health.spec.name(health.rank)} has no room for a push: {exhaustion(error, 'it') or error}"
        with contextlib.closing(stream), contextlib.suppress(ChannelError):
            send_chunks(stream, [pack(Arrived([], True, exhausted=text))], lambda _: health.check())
            # Closing with bytes unread resets the connection, which could lose the answer.
            while stream.rest(_LINGER_S) and stream.read_into([self._sink]) != 0:
                health.check()

    def _serve(self, stream: ByteStream) -> None:
        with contextlib.suppress(SessionEnded), contextlib.closing(stream):
            try:
                connection = _Connection(stream, self._health)
                while True:
                    self._fetch(connection, connection.next_fetch())
            except CorruptFrame as error:
                self._health.fail(f"could not receive a push: {error}")
            except ChannelError:
                pass  # The controller has given the push up or will report the link: only it knows which.
            except (MemoryError, OSError, ResourceExhausted) as error:
                self.refuse(stream, error)
            finally:
                self._health.worker.pushes_in_hand.pop(stream, None)

    def _fetch(self, connection: _Connection, request: ShardRequest) -> None:
        shard, source, bulk = request.shard, request.source, self._health.worker.bulk
        piece: Piece = bulk.piece if request.gives_way else contextlib.nullcontext
        if request.gives_way and request.call_stream is not None:
            piece = bulk.piece_for(request.call_stream, shard.size_bytes)
        if isinstance(source, FromCache) and source.only_looks:
            with self._cache.find(shard.name, connection.keep_alive) as fd:
                return connection.report(True, seems_cached=fd is not None)
        if isinstance(source, FromCache):
            self._take_from_cache(connection, request, piece)
        elif isinstance(source, FromController):
            staged = self._filling(request)
            with piece(), confined_to(source.cores):
                self._receive(connection, request, staged)
        elif isinstance(source, FromSameFiles):
            return connection.report(True, surveyed=self._survey(connection, request, source, piece))
        else:
            download = Download(request, self._filling(request), connection.arrived.append, piece)
            if isinstance(source, FromFiles):
                download.run(
                    [FileSource(source.slices, shard, connection.keep_alive, {})], connection.keep_alive
                )
            else:
                idle = self._idle if source.keeps_connections else None
                host = partial(HostSource, shard=shard, secret=self._secret, idle=idle)
                download.run(
                    [*map(host, source.addresses)],
                    connection.keep_alive,
                    lambda: map(host, connection.more_hosts()),
                )
            return connection.report(True, sorted(download.failed), sorted(download.busy))
        connection.report(final=True)

    def _survey(
        self, connection: _Connection, request: ShardRequest, source: FromSameFiles, piece: Piece
    ) -> Surveyed:
        shard, watch = request.shard, connection.keep_alive
        if not (survey := Survey(source, request.threads, watch, piece)).run():
            return survey.result({})
        if source.stores:
            download = Download(request, self._filling(request), connection.arrived.append, piece)
        else:
            download = Download(request, Unstored(shard.size_bytes), lambda _: None, piece)
        download.run([FileSource(survey.resolved_slices(), shard, watch, survey.versions)], watch)
        return survey.result(download.learned)

    def _filling(self, request: ShardRequest) -> Staged:
        staged = self._staging(request.shard)
        staged.gives_way = request.gives_way
        return staged

    def _staging(self, shard: Shard, whole: Staged | None = None) -> Staged:
        """`whole` takes the place of anything that has come so far."""
        with self._lock:
            if shard.transfer in self._discarded:
                raise ChannelError("the push was given up")
            if whole or shard.transfer not in self._staged:
                self._staged[shard.transfer] = whole or Staged.empty(shard, self._memory, self._cache)
            staged = self._staged[shard.transfer]
        staged.take_name(shard)
        return staged

    def _receive(self, connection: _Connection, request: ShardRequest, staged: Staged) -> None:
        """Bytes that fail their checksum were damaged on the link. Those that then fail their digest were
        changed in the controller after it named them."""
        stream, watch = connection.stream, connection.keep_alive
        summed = 0
        if not request.digests:
            summed = receive_chunks(
                stream, [staged.writable(request.chunks[0], len(request.chunks), watch)], watch
            )
        # One by one, so that each is checked while it is in the cache, and other hosts can have it at once.
        for index, digest in zip(request.chunks, request.digests, strict=False):
            is_own = staged.await_claim(index, watch)
            into = staged.writable(index, 1, watch) if is_own else staged.scratch(index)
            summed = receive_chunks(stream, [into], watch, summed)
            if not digest:
                summed = receive_chunks(stream, [late := memoryview(bytearray(DIGEST_BYTES))], watch, summed)
            if not is_own or digest_of([into]) == (digest or late):
                staged.add([index] * is_own)
                connection.arrived.append(index)
            else:
                staged.give_up(index)
        expected = connection.read(Inbound(stream, memoryview(bytearray(CHECKSUM_BYTES)), 0))
        if summed != int.from_bytes(expected, "little"):
            raise CorruptFrame("a chunk fails its checksum")
        if not request.digests:
            staged.add(request.chunks)
            connection.arrived += request.chunks

    def _take_from_cache(self, connection: _Connection, request: ShardRequest, piece: Piece) -> None:
        """If the cache lacks the shard, this starts a new entry, for which other hosts can then wait."""
        shard, watch = request.shard, connection.keep_alive
        with self._cache.find(shard.name, watch) as fd:
            found = None if fd is None else Staged.cached(shard, fd, self._memory)
            if (
                fd is not None
                and found
                and len(found.matching(request.chunks, request.digests, request.threads, watch, piece))
                == len(request.chunks)
            ):
                found.add(range(chunk_count(shard.size_bytes)))
                self._staging(shard, found)
                if shard.keep:  # The entry may be there only for as long as another push lasts.
                    self._cache.tell(KEEP, shard.name, fd)
                connection.arrived += request.chunks
                return
            if fd is not None:
                self._cache.drop(shard.name, fd)
        self._staging(shard)
