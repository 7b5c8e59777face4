"""The controller's end of transfer connections: one `ShardRequest` on each at a time.

A connection that stopped part-way is never used again. One that breaks or goes silent ends the generation,
because the controller is every shard's last source.
"""

from __future__ import annotations

import contextlib
import fcntl
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from oarlock._controller.generation import Generation
from oarlock._controller.transfer.connection_budget import ConnectionPool
from oarlock._io.byte_stream import ByteStream, Inbound, Watch, write_frame
from oarlock._io.chunks import narrow, send_chunks
from oarlock._io.frames import CHUNK, pack, unpack
from oarlock._io.handshake import Hello
from oarlock._os.affinity import confined_to
from oarlock._os.linux import F_SETPIPE_SZ
from oarlock._protocol.shard_cache import chunk_bounds
from oarlock._protocol.transfer import (
    ARRIVED,
    CHECKSUM_BYTES,
    MAX_MESSAGE_BYTES,
    ROUTE,
    Arrived,
    FromController,
    ShardRequest,
)
from oarlock.errors import Cause, ChannelError, LinkFailed, Refused, ResourceExhausted

_WIDE_PIPE_BYTES, _IDLE_PIPE_BYTES = 1 << 20, 1 << 16


def _size_pipe(stream: ByteStream, size_bytes: int) -> None:
    """A user's pipes share a quota, so this one is wide only while in use. A refusal costs only speed."""
    if stream.read_fd != stream.write_fd:
        with contextlib.suppress(OSError):
            fcntl.fcntl(stream.write_fd, F_SETPIPE_SZ, size_bytes)


def _failure(generation: Generation, rank: int, problem: str) -> Cause:
    text = f"a push to {generation.spec.name(rank)} failed: {problem}"
    return Cause.of(LinkFailed, text, rank=rank, host=generation.spec.node_of(rank).host)


class Exchange:
    """One request to one worker, up to its final answer. `check` raises once the push should stop."""

    def __init__(
        self,
        generation: Generation,
        pool: ConnectionPool,
        check: Watch,
        rank: int,
        hear: Callable[[Arrived], None],
        on_progress: Callable[[], None],
    ) -> None:
        self._generation, self._pool, self._check, self._rank, self._on_answer = (
            generation,
            pool,
            check,
            rank,
            hear,
        )
        self._owed = generation.health.expect(_failure(generation, rank, "its link is silent"), [rank])
        self._on_progress, self._owed.is_polled = on_progress, True
        self._stream: ByteStream | None = None
        self._answer: Inbound | None = None

    def start(self, request: ShardRequest, batches: Iterable[list[Any]] | None = None) -> None:
        """Sends the request, and after it batches of buffers. They are the caller's again when this returns.

        The link owes nothing while a batch is being made.
        """
        batch = next(batches := iter(batches or ()), None)
        stream = self._pool.reuse(self._rank)
        with self._on_the_link():
            if not stream:
                narrow(stream := self._dial())
            self._stream, self._answer = stream, Inbound(stream, limit_bytes=MAX_MESSAGE_BYTES)
            send_chunks(stream, [message := pack(request)], self._on_slice)
            self._pool.sent_bytes += len(message)
            if batch:
                _size_pipe(stream, _WIDE_PIPE_BYTES)
                assert isinstance(request.source, FromController)
                checksum = 0
                with confined_to(request.source.cores):
                    while batch:
                        checksum = send_chunks(stream, batch, self._on_slice, checksum)
                        self._read_answers()
                        self._owed.stop()
                        batch = next(batches, None)
                        self._owed.start()
                start, stop = chunk_bounds(request.shard.size_bytes, request.chunks[0], len(request.chunks))
                self._pool.sent_bytes += stop - start
                write_frame(stream, CHUNK, 0, checksum.to_bytes(CHECKSUM_BYTES, "little"), self._on_slice)

    def _dial(self) -> ByteStream:
        generation = self._generation
        hello, self._owed.is_dial = Hello(ROUTE, generation.spec.generation, self._rank), True
        stream = generation.connector_of(self._rank).open(hello, self._look)
        self._owed.look()
        self._owed.is_dial = False
        return stream

    def finish(self) -> None:
        """Blocks until the final answer."""
        assert self._stream
        with self._on_the_link():
            while self._answer:
                self._stream.wait_readable(self._look)
                self._read_answers()
        _size_pipe(self._stream, _IDLE_PIPE_BYTES)
        stream, self._stream = self._stream, None
        self._pool.keep(self._rank, stream)

    def add_source(self, address: str) -> None:
        """For a request to read from hosts. Call it from `hear`."""
        assert self._stream
        send_chunks(self._stream, [pack(address)], lambda _: self._look())

    def close(self) -> None:
        if self._stream:
            self._stream.close()

    @contextlib.contextmanager
    def _on_the_link(self) -> Iterator[None]:
        try:
            with self._owed:
                try:
                    yield
                except ChannelError:
                    # A worker that refuses a push says why before it hangs up. A failed reader has no more.
                    with contextlib.suppress(ChannelError, ValueError):
                        while self._stream and self._answer and self._stream.rest(0):
                            self._read_answers()
                    raise
        except BaseException as error:
            self.close()
            if not isinstance(error, ChannelError | Refused):
                raise
            self._check()  # A worker closes the connections of a push that was given up.
            self._generation.fail(_failure(self._generation, self._rank, str(error)))

    def _on_slice(self, moved: bool = False) -> None:
        if moved:
            self._owed.renew()
            self._on_progress()
            self._check()
        else:
            self._read_answers()
            self._owed.look()

    def _look(self) -> None:
        self._owed.look()
        self._check()

    def _read_answers(self) -> None:
        self._check()
        while self._answer and self._answer.advance():
            answer: Arrived = unpack(self._answer.payload, ARRIVED)
            if answer.exhausted:
                raise ResourceExhausted(answer.exhausted)
            self._answer = (
                None if answer.final else Inbound(self._answer.stream, limit_bytes=MAX_MESSAGE_BYTES)
            )
            self._owed.renew()
            self._on_progress()
            self._on_answer(answer)
