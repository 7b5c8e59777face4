"""Sends and receives, blocking or not: matches each message with its receive, and decides who does the work.

Messages from one worker to another are written and read in order. Each belongs to a *scope*. In Oarlock's
own, `recv` takes the next message and only checks its tag. Every `torch.distributed` group has a scope too,
and there a receive takes the first message with its tag, as in MPI. A message that is read before its receive
was posted waits in memory. Nothing is read from a peer unless a receive wants that peer.

A blocking call with nothing ahead of it uses the connection directly, since queueing would triple a small
message's time.
"""

from __future__ import annotations

import math
import operator
import os
import threading
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple, NoReturn

import numpy as np

from oarlock._codec.tensors import is_tensor, to_array
from oarlock._codec.values import Serialized, load
from oarlock._collectives.buffers import deliver, describe, is_plain, to_overwrite
from oarlock._collectives.links import Links
from oarlock._collectives.messages import Header, Kind, Reader, Writer
from oarlock._collectives.nonblocking import Driver, Request
from oarlock._collectives.pairing import Pairing, Posting
from oarlock._health.stream_health import StreamHealth
from oarlock._io.byte_stream import SLICE_S
from oarlock._protocol.health import Wait
from oarlock._protocol.timing import now_ns
from oarlock.errors import CollectiveMismatch

_OWN_SCOPE = ""
_SELDOM_BLOCKS_BYTES = 32 << 10
"""Every link buffers this much, so waiting for such a send need not hurry the other transfers."""


class Transfer(Request):
    """A send or a receive that has been started."""

    def __init__(
        self, is_send: bool, peers: Sequence[int], scope: str, tag: int, kind: Kind, buffer: Any
    ) -> None:
        super().__init__()
        self.is_send, self.scope, self.tag, self.kind, self.buffer = is_send, scope, tag, kind, buffer
        self.peers = peers
        """Once a receive has found its message, this is only the sender."""
        self.origin = b""
        self.posting: Posting | None = None
        """For `Pairing`, a send has the one and a receive the other."""

    def accepts(self, peer: int, scope: str, tag: int) -> bool:
        return self.scope == scope and peer in self.peers and (tag == self.tag or scope == _OWN_SCOPE)


class _Message(NamedTuple):
    peer: int
    tag: int
    header: Header
    origin: bytes
    value: Any


@dataclass(slots=True)
class _Peer:
    """A connection is used only by the thread that holds its driver."""

    writer: Writer
    writing: Driver
    sends: deque[Transfer]
    reader: Reader
    reading: Driver
    pairing: Pairing


class PointToPoint:
    """One stream's messages. Any thread may use it, also during a collective."""

    def __init__(self, health: StreamHealth, links: Links) -> None:
        self._health, self._links = health, links
        self._peers: dict[int, _Peer] = {}
        self._matching = threading.Lock()
        self._posted: list[Transfer] = []
        """Receives that have no message yet, oldest first."""
        self._unexpected: list[_Message] = []
        self._started: set[Driver] = set()
        """Those that may have work which nobody has begun."""
        self._is_forked = False
        os.register_at_fork(after_in_child=lambda: setattr(self, "_is_forked", True))

    def send(self, value: Any, rank: int, tag: int) -> None:
        health, peer, tag = self._health, self._peer(rank, "send to"), _checked(tag)
        kind: Kind = "array"
        if not is_plain(value):
            kind, value = "pickle", Serialized(value, on_progress=peer.writer.moved)
        elif type(value) is not np.ndarray:
            kind, value = "tensor", to_array(value)
        origin = peer.pairing.origin()
        if not peer.writing.acquire_idle():
            transfer = Transfer(True, (rank,), _OWN_SCOPE, tag, kind, value)
            transfer.origin = origin
            peer.sends.append(transfer)
            self.wait(transfer)
            return
        try:
            entered_ns = health.enter_exchange()
            peer.writer.write(_OWN_SCOPE, tag, kind, value, origin)
        finally:
            peer.writing.release()
        health.leave_exchange("send", entered_ns, peer.writer.note_caller())

    def receive(self, rank: int, tag: int, out: Any) -> Any:
        into, tag = None if out is None else to_overwrite(out), _checked(tag)
        kind, value = self._receive(peer := self._peer(rank, "recv from"), rank, tag, into)
        if kind == "pickle":  # Only now, when the link is in step again, may rebuilding the value raise.
            value = load(value.data, on_progress=peer.reader.moved)
        if into is None or value is into:
            return value if out is None else out
        if (array := _array_in(value)) is None:
            self._refuse(rank, describe(into.dtype, into.shape), "something that is not a plain array")
        self._check(rank, tag, into, tag, Header(_OWN_SCOPE, "array", array.dtype, array.shape))
        return deliver(array, out, peer.reader.moved)

    def _receive(self, peer: _Peer, rank: int, tag: int, into: np.ndarray | None) -> tuple[Kind, Any]:
        if peer.reading.acquire_idle():
            try:
                if not self._unexpected:
                    entered_ns = self._health.enter_exchange()
                    sent_tag, header, origin = peer.reader.read_header()
                    while header.scope != _OWN_SCOPE:
                        self._dispatch(rank, sent_tag, header, origin)
                        sent_tag, header, origin = peer.reader.read_header()
                    self._check(rank, tag, into, sent_tag, header)
                    self._check_pairing(peer.pairing, origin, peer.pairing.posting(), _OWN_SCOPE, tag)
                    value = peer.reader.read_body(header, into)
                    self._health.leave_exchange("recv", entered_ns, peer.reader.note_caller())
                    return header.kind, value
            finally:
                peer.reading.release()
        self.wait(transfer := self._post_receive(into, (rank,), _OWN_SCOPE, tag))
        return transfer.kind, transfer.buffer

    def isend(self, array: np.ndarray, rank: int, scope: str, tag: int) -> Transfer:
        """Starts to send a C-contiguous array, which must not change until the transfer is done."""
        peer, tag = self._peer(rank, "send to"), _checked(tag)
        transfer = Transfer(True, (rank,), scope, tag, "array", array)
        transfer.origin = peer.pairing.origin()
        peer.sends.append(transfer)
        peer.writer.note_caller()
        self._start(peer.writing)
        return transfer

    def irecv(self, into: np.ndarray, ranks: Sequence[int], scope: str, tag: int) -> Transfer:
        """Starts to receive from any one of `ranks`. `into` is the transfer's `buffer`."""
        peers, tag = [self._peer(rank, "recv from") for rank in ranks], _checked(tag)
        if not (transfer := self._post_receive(into, ranks, scope, tag)).done:
            for peer in peers:
                peer.reader.note_caller()
                self._start(peer.reading)
        return transfer

    def wait(self, transfer: Transfer, timeout_s: float = math.inf) -> bool:
        """Returns whether the transfer finished in time. Raises `SessionEnded`."""
        health, peer = self._health, self._peers[transfer.peers[0]]
        driver, direction = (peer.writing, peer.writer) if transfer.is_send else (peer.reading, peer.reader)
        driver.note_wait(transfer)
        if transfer.done:
            health.check()
            return True
        by_this_thread = len(transfer.peers) == 1 and timeout_s == math.inf
        if by_this_thread:
            self._started.discard(driver)
        is_small_send = (
            transfer.is_send and getattr(transfer.buffer, "nbytes", math.inf) <= _SELDOM_BLOCKS_BYTES
        )
        if not (by_this_thread and is_small_send):
            started, self._started = self._started, set()
            for other in list(started):
                other.wake()
        entered_ns = health.enter_exchange() if timeout_s == math.inf else now_ns()
        if by_this_thread:
            driver.drive(transfer)
        if not transfer.done:
            self._sleep(transfer, time.monotonic() + timeout_s)
        if done := transfer.done:
            health.leave_exchange("send" if transfer.is_send else "recv", entered_ns, direction.note_caller())
        return done

    def _sleep(self, transfer: Transfer, deadline_s: float) -> None:
        """Waits while a helper thread does the work."""
        health = self._health
        transfer.sleep(max(0, min(SLICE_S, deadline_s - time.monotonic())))
        while not transfer.done and (left_s := deadline_s - time.monotonic()) > 0:
            if len(ranks := transfer.peers) == 1:
                peer = self._peers[ranks[0]]
                (peer.writer if transfer.is_send else peer.reader).show_wait()
            else:
                what, aside, serves = "recv from any rank", health.is_aside(), health.round().directions
                health.stall(Wait(health.command, what, list(ranks), any_of=True, aside=aside, serves=serves))
            transfer.sleep(min(SLICE_S, left_s))
        health.stop_waiting()

    def _start(self, driver: Driver) -> None:
        self._started.add(driver)
        driver.start()

    def _peer(self, rank: int, verb: str) -> _Peer:
        """Also checks the call."""
        health = self._health
        if self._is_forked:
            raise RuntimeError("a forked child of a worker cannot use a collective, send or recv")
        health.check()
        if peer := self._peers.get(rank):
            return peer
        if rank == health.rank:
            raise ValueError(f"rank {rank} cannot {verb} itself")
        sends, writer, reader = (
            deque[Transfer](),
            Writer(health, self._links, rank),
            Reader(health, self._links, rank),
        )
        writing = Driver(health, sends.__len__, partial(self._write_next, writer, sends))
        posted = self._posted
        reading = Driver(
            health,
            lambda: posted and any(rank in transfer.peers for transfer in posted[:]),
            partial(self._read_next, reader, rank),
        )
        return self._peers.setdefault(
            rank, _Peer(writer, writing, sends, reader, reading, Pairing(health, rank))
        )

    # A waiting thread may run these steps. If a signal handler raises in one, its message is lost.

    def _write_next(self, writer: Writer, sends: deque[Transfer]) -> None:
        try:
            transfer = sends.popleft()
            writer.write(transfer.scope, transfer.tag, transfer.kind, transfer.buffer, transfer.origin)
            writer.moved()
            transfer.buffer = None
            transfer.complete()
        except BaseException as error:
            writer.break_off(error)

    def _read_next(self, reader: Reader, rank: int) -> None:
        try:
            self._dispatch(rank, *reader.read_header())
        except BaseException as error:
            reader.break_off(error)

    # Matching

    def _post_receive(self, into: np.ndarray | None, ranks: Sequence[int], scope: str, tag: int) -> Transfer:
        transfer = Transfer(False, ranks, scope, tag, "array", into)
        if len(ranks) == 1:  # One that takes any rank's value counts on no order.
            transfer.posting = self._peers[ranks[0]].pairing.posting()
        with self._matching:
            for index, message in enumerate(self._unexpected):
                if transfer.accepts(message.peer, message.header.scope, message.tag):
                    del self._unexpected[index]
                    break
            else:
                self._posted.append(transfer)
                return transfer
        self._finish(transfer, message)
        return transfer

    def _dispatch(self, rank: int, tag: int, header: Header, origin: bytes) -> None:
        """Reads a message's body, for the oldest receive that accepts it or for a later one."""
        with self._matching:
            transfer = self._take_posted(rank, header.scope, tag)
        if transfer:
            self._check(rank, transfer.tag, transfer.buffer, tag, header)
        reader = self._peers[rank].reader
        value = reader.read_body(header, transfer.buffer if transfer else None)
        reader.moved()
        with self._matching:  # A receive may have been posted while the bytes were arriving.
            if not (transfer := transfer or self._take_posted(rank, header.scope, tag)):
                self._unexpected.append(_Message(rank, tag, header, origin, value))
                return
        self._finish(transfer, _Message(rank, tag, header, origin, value))

    def _take_posted(self, rank: int, scope: str, tag: int) -> Transfer | None:
        for index, transfer in enumerate(self._posted):
            if transfer.accepts(rank, scope, tag):
                del self._posted[index]
                transfer.peers = (rank,)
                return transfer
        return None

    def _finish(self, transfer: Transfer, message: _Message) -> None:
        self._check(message.peer, transfer.tag, transfer.buffer, message.tag, message.header)
        pairing = self._peers[message.peer].pairing
        self._check_pairing(pairing, message.origin, transfer.posting, transfer.scope, transfer.tag)
        if transfer.scope == _OWN_SCOPE:
            transfer.buffer = message.value
        elif message.value is not transfer.buffer:  # It came before its receive, for which nobody need wait.
            deliver(message.value, transfer.buffer, self._peers[message.peer].reader.moved)
        transfer.peers, transfer.kind = (message.peer,), message.header.kind
        transfer.complete()

    def _check_pairing(
        self, pairing: Pairing, origin: bytes, posting: Posting | None, scope: str, tag: int
    ) -> None:
        if shift := pairing.find_shift(origin, posting, (scope, tag)):
            self._health.fail(shift, CollectiveMismatch)

    def _check(self, rank: int, tag: int, into: np.ndarray | None, sent_tag: int, header: Header) -> None:
        if tag != sent_tag:
            self._refuse(rank, f"tag {tag}", f"tag {sent_tag}")
        if into is None or header.kind == "pickle":
            return
        if into.shape != header.shape or into.dtype != header.dtype:
            self._refuse(rank, describe(into.dtype, into.shape), describe(header.dtype, header.shape))

    def _refuse(self, rank: int, expected: str, sent: str) -> NoReturn:
        self._health.fail(f"expected {expected} in a recv, but rank {rank} sent {sent}", CollectiveMismatch)


def _checked(tag: int) -> int:
    if not 0 <= (tag := operator.index(tag)) < 1 << 32:
        raise ValueError(f"tag must be from 0 to 2**32 - 1, not {tag}")
    return tag


def _array_in(value: Any) -> np.ndarray | None:
    """The elements of a received array or tensor. None for any value that `out` cannot hold."""
    try:
        return to_array(value) if is_tensor(value) else value if type(value) is np.ndarray else None
    except TypeError:
        return None
