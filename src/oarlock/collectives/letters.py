"""Values from one worker to another, in order, on a stream for each direction that the sender dials.

A letter is a heading, which says what follows, and then its bytes in chunks. The sender shows the letter's
number on the board before it writes, so that the monitor can tell a letter that was never sent from one that
a link has lost.

A dtype with fields or metadata cannot be in a heading, which is cached and must fit a chute: it may be of any
size, its fields can be renamed, and equality overlooks its metadata. Then the heading is only the size of a
*preface*, which says the rest and goes ahead of the bytes.
"""

from __future__ import annotations

import functools
import operator
import pickle
from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar

import numpy as np
from xxhash import xxh3_64_hexdigest

from oarlock.collectives.buffers import deliver, writable
from oarlock.collectives.chutes import Chute
from oarlock.collectives.couriers import CHUNK_BYTES, Courier
from oarlock.collectives.links import Links
from oarlock.collectives.meeting import ONE_AT_A_TIME, break_off, in_collective
from oarlock.collectives.turns import cut
from oarlock.errors import CollectiveMismatch
from oarlock.membership.board import HAS_SENT
from oarlock.membership.messages import Wait
from oarlock.membership.standing import Standing
from oarlock.wire.tensors import is_tensor, to_array, to_tensor
from oarlock.wire.values import Parcel, allocate, load

_MAX_DTYPE_CHARS = 200
_A = TypeVar("_A")
_T = TypeVar("_T")
_Letter: TypeAlias = tuple[bytes, bytes, np.ndarray | Parcel]
"""Its heading, any preface, and its body."""


def describe(dtype: np.dtype, shape: tuple[int, ...]) -> str:
    """Differs whenever they do, and is short enough for the board."""
    if len(name := str(dtype)) > _MAX_DTYPE_CHARS:
        name = f"{name[:_MAX_DTYPE_CHARS]}... #{xxh3_64_hexdigest(name.encode())}"
    return f"{name} {shape}"


@functools.lru_cache(512)
def _pack(dtype: np.dtype | None, shape: tuple[int, ...], tensor: bool) -> bytes:
    """A heading. A parcel has no dtype, and its shape is its size."""
    return pickle.dumps((dtype, shape, tensor))


_unpack = functools.lru_cache(512)(pickle.loads)


class Letters:
    def __init__(self, standing: Standing, links: Links) -> None:
        self._standing, self._links = standing, links
        self._received = [0] * standing.size
        self._outbound: dict[int, Courier | Chute] = {}
        self._inbound: dict[int, Courier | Chute] = {}
        self._wait: tuple[str, int, int] = ("", 0, 0)

    def send(self, value: Any, peer: int, tag: int) -> None:
        tensor = type(value) is not np.ndarray and is_tensor(value)
        if tensor or (type(value) is np.ndarray and not value.dtype.hasobject):
            array = np.asarray(to_array(value) if tensor else value, order="C")
            if (dtype := array.dtype).names is None and dtype.metadata is None:
                letter: _Letter = _pack(dtype, array.shape, tensor), b"", array
            else:
                preface = pickle.dumps((dtype, array.shape, tensor))
                letter = pickle.dumps(len(preface)), preface, array
        else:
            parcel = Parcel(value)
            letter = _pack(None, (parcel.size_bytes,), False), b"", parcel
        self._attend(self._write, "send to", peer, tag, letter)

    def receive(self, peer: int, tag: int, out: Any) -> Any:
        into = None if out is None else writable(out)
        result, rebuild = self._attend(self._read, "recv from", peer, tag, into)
        if out is not None:
            return out if result is into else deliver(result, out)
        # Only now, when the link is in step again, may rebuilding the value raise.
        return rebuild(result) if rebuild else result

    def _attend(self, work: Callable[[int, int, _A], _T], verb: str, peer: int, tag: int, what: _A) -> _T:
        standing = self._standing
        if peer == standing.rank:
            raise ValueError(f"rank {peer} cannot {verb} itself")
        if not 0 <= (tag := operator.index(tag)) < 1 << 32:
            raise ValueError(f"tag must be from 0 to 2**32 - 1, not {tag}")
        standing.check()
        if not in_collective.acquire(False):
            raise RuntimeError(ONE_AT_A_TIME)
        try:
            self._wait = verb, peer, 0
            result = work(peer, tag, what)
            standing.moved()
        except BaseException as error:
            break_off(standing, f"a {verb} {standing.spec.name(peer)}", error)
        finally:
            in_collective.release()
        standing.check()
        return result

    def _beat(self, moved: bool = False) -> None:
        standing = self._standing
        if moved:
            standing.moved()
            standing.check()
        else:
            verb, peer, number = self._wait
            standing.stall(Wait(standing.command, f"{verb} rank {peer}", [peer], message=number))

    def _write(self, peer: int, tag: int, letter: _Letter) -> None:
        standing, (heading, preface, body), beat = self._standing, letter, self._beat
        if (stream := self._outbound.get(peer)) is None:
            stream = self._outbound[peer] = self._links.outbound(peer)
        standing.row.sent[peer] = number = standing.row.sent[peer] + 1
        standing.words[HAS_SENT] = 1
        if preface:
            stream.send_letter(heading, tag, number, np.frombuffer(preface, np.uint8), beat)
            heading = b""
        if isinstance(body, np.ndarray):
            stream.send_letter(heading, tag, number, body, beat)
            return
        for start, stop in cut(0, body.size_bytes, CHUNK_BYTES):
            stream.send_letter(heading, tag, number, np.asarray(body.read(start, stop)), beat)
            heading = b""
            beat(True)

    def _read(self, peer: int, tag: int, into: np.ndarray | None) -> tuple[Any, Callable[[Any], Any] | None]:
        """Returns the bytes or the array, and what makes the value from that."""
        self._received[peer] = number = self._received[peer] + 1
        self._wait = self._wait[0], peer, number
        if (stream := self._inbound.get(peer)) is None:
            stream = self._inbound[peer] = self._links.inbound(peer, self._beat)
        sent_tag, heading = stream.receive_heading(self._beat)
        if type(contents := _unpack(heading)) is int:
            stream.receive_chunks(number, preface := np.empty(contents, np.uint8), self._beat)
            contents = pickle.loads(preface.data)
        dtype, shape, tensor = contents
        if sent_tag != tag:
            self._refuse(peer, f"tag {tag}", f"tag {sent_tag}")
        if into is not None and (dtype is None or into.dtype != dtype or into.shape != shape):
            sent = "something that is not a plain array" if dtype is None else describe(dtype, shape)
            self._refuse(peer, describe(into.dtype, into.shape), sent)
        if dtype is None:
            result = np.asarray(allocate(shape[0]))
        else:
            result = into if into is not None and into.flags.c_contiguous else np.empty(shape, dtype)
        stream.receive_chunks(number, result, self._beat)
        return (result.data, load) if dtype is None else (result, to_tensor if tensor else None)

    def _refuse(self, peer: int, expected: str, sent: str) -> None:
        self._standing.fail(f"expected {expected} in a recv, but rank {peer} sent {sent}", CollectiveMismatch)
