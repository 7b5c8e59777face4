"""Values from one worker to another, in order, on a stream for each direction that the sender dials.

A letter is a heading, which says what follows, and then its bytes in chunks. The sender shows the letter's
number on the board before it writes, so that the monitor can tell a letter that was never sent from one that
a link has lost.
"""

from __future__ import annotations

import functools
import operator
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np
from xxhash import xxh3_64_hexdigest

from oarlock._native import relax
from oarlock.collectives.buffers import deliver, writable
from oarlock.collectives.chutes import Chute
from oarlock.collectives.links import Links
from oarlock.collectives.meeting import ONE_AT_A_TIME, break_off, in_collective
from oarlock.errors import CollectiveMismatch
from oarlock.membership.board import HAS_SENT
from oarlock.membership.commands import CHUNK
from oarlock.membership.messages import Wait
from oarlock.membership.standing import Standing
from oarlock.membership.timing import now_ns
from oarlock.wire.frames import HEADER_BYTES, MAX_PAYLOAD_BYTES, MESSAGE, encode, encode_header
from oarlock.wire.streams import Inbound, Outbound, Stream
from oarlock.wire.tensors import is_tensor, to_array, to_tensor
from oarlock.wire.values import Parcel, allocate, bytes_of, load

_CHUNK_BYTES = 256 << 10
_OPENING_BYTES = 32 << 10
"""Travel with the heading, at the price of a copy, so that a small letter is one frame."""
_LENGTH_BYTES = 4
_MAX_DTYPE_CHARS = 200


def describe(dtype: np.dtype, shape: tuple[int, ...]) -> str:
    """Differs whenever they do, and is short enough for the board."""
    if len(name := str(dtype)) > _MAX_DTYPE_CHARS:
        name = f"{name[:_MAX_DTYPE_CHARS]}... #{xxh3_64_hexdigest(name.encode())}"
    return f"{name} {shape}"


@functools.lru_cache(512)
def _pack(dtype: np.dtype | None, shape: tuple[int, ...], tensor: bool) -> bytes:
    """A heading, behind its length. A parcel has no dtype, and its shape is its size."""
    heading = pickle.dumps((dtype, shape, tensor))
    return len(heading).to_bytes(_LENGTH_BYTES) + heading


_unpack = functools.lru_cache(512)(pickle.loads)


class Letters:
    def __init__(self, standing: Standing, links: Links) -> None:
        self._standing, self._links = standing, links
        self._received = [0] * standing.size
        self._outbound: dict[int, Stream] = {}
        self._inbound: dict[int, Stream] = {}
        self._wait: tuple[str, int, int] = ("", 0, 0)

    def send(self, value: Any, peer: int, tag: int) -> None:
        tensor = type(value) is not np.ndarray and is_tensor(value)
        read: Callable[[int, int], memoryview]
        if tensor or (type(value) is np.ndarray and not value.dtype.hasobject):
            array = np.asarray(to_array(value) if tensor else value, order="C")
            data, heading = bytes_of(array), _pack(array.dtype, array.shape, tensor)
            size_bytes, read = len(data), lambda start, stop: data[start:stop]
        else:
            parcel = Parcel(value)
            size_bytes, read, heading = (
                parcel.size_bytes,
                parcel.read,
                _pack(None, (parcel.size_bytes,), False),
            )
        self._attend(self._write, "send to", peer, tag, heading, size_bytes, read)

    def receive(self, peer: int, tag: int, out: Any) -> Any:
        into = None if out is None else writable(out)
        result, rebuild = self._attend(self._read, "recv from", peer, tag, into)
        if out is not None:
            return out if result is into else deliver(result, out)
        # Only now, when the link is in step again, may rebuilding the value raise.
        return rebuild(result) if rebuild else result

    def _attend(self, work: Callable[..., Any], verb: str, peer: int, tag: int, *args: object) -> Any:
        standing = self._standing
        if peer == standing.rank:
            raise ValueError(f"rank {peer} cannot {verb} itself")
        if not 0 <= operator.index(tag) < 1 << 32:
            raise ValueError(f"tag must be from 0 to 2**32 - 1, not {tag}")
        standing.check()
        if not in_collective.acquire(False):
            raise RuntimeError(ONE_AT_A_TIME)
        try:
            self._wait = verb, peer, 0
            result = work(peer, operator.index(tag), *args)
        except BaseException as error:
            break_off(standing, f"a {verb} {standing.spec.name(peer)}", error)
        finally:
            in_collective.release()
        standing.check()
        return result

    def _stall(self) -> None:
        verb, peer, number = self._wait
        self._standing.stall(Wait(self._standing.command, f"{verb} rank {peer}", [peer], message=number))

    def _write(
        self,
        peer: int,
        tag: int,
        heading: bytes,
        size_bytes: int,
        read: Callable[[int, int], memoryview],
    ) -> None:
        standing = self._standing
        if (stream := self._outbound.get(peer)) is None:
            stream = self._outbound[peer] = self._links.outbound(peer)
        standing.row.sent[peer] = number = standing.row.sent[peer] + 1
        standing.words[HAS_SENT] = 1
        opening = encode(MESSAGE, tag, number, [heading, read(0, min(size_bytes, _OPENING_BYTES))])
        if (written := stream.write((opening,))) < len(opening):
            rest = Outbound(stream, opening[:HEADER_BYTES], memoryview(opening)[HEADER_BYTES:])
            rest.moved = written
            self._complete(rest)
        standing.moved()
        for start in range(_OPENING_BYTES, size_bytes, _CHUNK_BYTES):
            chunk = read(start, min(start + _CHUNK_BYTES, size_bytes))
            self._complete(Outbound(stream, encode_header(CHUNK, 0, number, chunk), chunk))

    def _read(self, peer: int, tag: int, into: np.ndarray | None) -> tuple[Any, Callable[[Any], Any] | None]:
        """Returns the bytes or the array, and what makes the value from that."""
        self._received[peer] = number = self._received[peer] + 1
        self._wait = self._wait[0], peer, number
        if (stream := self._inbound.get(peer)) is None:
            stream = self._inbound[peer] = self._links.inbound(peer, self._stall)
        sent_tag, opening = self._read_opening(stream)
        data_at = _LENGTH_BYTES + int.from_bytes(opening[:_LENGTH_BYTES])
        dtype, shape, tensor = _unpack(bytes(opening[_LENGTH_BYTES:data_at]))
        if sent_tag != tag:
            self._refuse(peer, f"tag {tag}", f"tag {sent_tag}")
        if into is not None and (dtype is None or into.dtype != dtype or into.shape != shape):
            sent = "something that is not a plain array" if dtype is None else describe(dtype, shape)
            self._refuse(peer, describe(into.dtype, into.shape), sent)
        result: Any
        if dtype is None:
            data = result = allocate(shape[0])
        else:
            result = into if into is not None and into.flags.c_contiguous else np.empty(shape, dtype)
            data = bytes_of(result)
        data[:_OPENING_BYTES] = opening[data_at:]
        for start in range(_OPENING_BYTES, len(data), _CHUNK_BYTES):
            self._complete(Inbound(stream, data[start : start + _CHUNK_BYTES], number))
        return result, load if dtype is None else to_tensor if tensor else None

    def _read_opening(self, stream: Stream) -> tuple[int, memoryview]:
        if type(stream) is not Chute:
            self._complete(frame := Inbound(stream, limit_bytes=MAX_PAYLOAD_BYTES))
            return frame.detail, frame.payload
        while not (frames := stream.ring.frames(1)):
            stream.wait_readable(self._stall)
        self._standing.moved()
        return frames[0][1], memoryview(frames[0][3])

    def _refuse(self, peer: int, expected: str, sent: str) -> None:
        self._standing.fail(f"expected {expected} in a recv, but rank {peer} sent {sent}", CollectiveMismatch)

    def _complete(self, frame: Inbound | Outbound) -> None:
        standing = self._standing
        since_ns = 0
        while not frame.advance():
            # A chute yields by itself, and sees new bytes sooner.
            if type(frame.stream) is Chute or not relax(since_ns := since_ns or now_ns()):
                standing.check()
                wait = (
                    frame.stream.wait_readable if isinstance(frame, Inbound) else frame.stream.wait_writable
                )
                wait(self._stall)
                standing.moved()
                since_ns = 0
        standing.moved()
        standing.check()
