"""One request at a time to a store, retried across connections until it is answered.

- A write is sent again only under the id and number that it first had, until the store says that it has
  changed nothing. While its fate is unknown, no error is raised that would call it undone.
- A connection on which anything went wrong, Ctrl-C included, is closed and never written to again.
- Only time that this process spent running counts against the store. In a session, where leases show when
  the store runs, its own pauses do not count either, and leases bound them. So a store that is short of
  processor time is not sent a new connection by every client.
"""

from __future__ import annotations

import math
import os
import select
import time
from collections.abc import Callable

import msgspec

from oarlock._compat.finalizers import native_method
from oarlock._io.byte_stream import SLICE_S, Watch, wait_ready
from oarlock._io.channel import Channel
from oarlock._io.frames import HEADER_BYTES, MESSAGE, Frame, encode
from oarlock._io.handshake import Hello, dial, dial_nearby
from oarlock._os.clocks import RunningClock, now_s
from oarlock._store import protocol as p
from oarlock._store.reply_delay import ReplyDelay
from oarlock._store.unanswered import Unanswered
from oarlock.errors import ChannelError, ChannelTimeout, CorruptFrame, Refused, ResourceExhausted

_OVERDUE_S = p.MAX_HOLD_S + 2
"""After this much silence, a new connection is tried."""
_WAIT_SLICE_S = 0.15
"""Hundreds of waiting threads that each looked more often would leave the store no processor time."""
_SHORTEST_BACKOFF_S, _LONGEST_BACKOFF_S = 0.002, 0.25


class Unreachable(ChannelError):
    """Every attempt failed for the whole of the time allowed."""


class StoreConnection:
    """A client id and its connection. One thread uses it at a time."""

    _on_drop: Callable[[], object] = bool

    def __init__(
        self,
        address: str,
        secret: bytes,
        generation: str,
        timeout_s: float,
        watch: Watch,
        same_host: bool,
        store_ran_at: Callable[[], float],
        unanswered: Unanswered | None,
        route: str = p.ROUTE,
    ) -> None:
        self._channel: Channel | None = None
        self._address, self._secret, self._timeout_s, self._watch = address, secret, timeout_s, watch
        self.generation, self._same_host, self._route = generation, same_host, route
        self.id = self._number = 0
        self.in_doubt = self._unfinished = False
        """Whether the last request was a write that the store may or may not have applied, or may yet."""
        self.was_retried = False
        """Whether the last request took more than one attempt."""
        self.moved_at, self.first_dial_s = 0.0, math.inf
        self._made_at = self._dial_looked_at = now_s()
        self._both_running = RunningClock(store_ran_at())
        self._store_ran_at, self._unanswered = store_ran_at, unanswered
        self._silent_s = self._silent_before_s = self._hold_s = self._backoff_s = 0.0
        self._overdue_s = _OVERDUE_S
        self._most_moved_bytes = self._attempt_bytes = 0
        self._delay: ReplyDelay | None = None

    @property
    def is_dialling(self) -> bool:
        """For the first time. One whose thread has been interrupted soon stops counting."""
        return not self.id and now_s() - self._dial_looked_at < _OVERDUE_S

    def exchange(self, payload: bytes, is_write: bool, may_hold: bool = False, detail: int = 0) -> Frame:
        """Returns the reply. Raises `Unreachable`, `Refused`, `SessionEnded` or what the watch raises."""
        # A second Ctrl-C can interrupt the clean-up after the first. The store may drop an idle connection.
        is_old = now_s() - self.moved_at > p.IDLE_S / 2
        stream = self._channel and self._channel.stream
        # A finalizer may use a connection whose own has closed it.
        if self._unfinished or (stream and (not stream.fds or (is_old and stream.rest(0)))):
            self.close()
        self._unfinished, self._backoff_s = True, _SHORTEST_BACKOFF_S
        self._hold_s, self.was_retried = p.MAX_HOLD_S * may_hold, False
        while True:
            self._number += 1
            self._begin_silence(0)
            reply = self._retry(encode(MESSAGE, detail, self._number, payload), is_write)
            self.in_doubt = False
            if reply[0] != p.AGAIN:
                self._unfinished = False
                return reply
            self._wait_for_room()

    def _retry(self, request: bytes, is_write: bool) -> Frame:
        while True:
            self._overdue_s = self._silent_s + _OVERDUE_S
            try:
                channel = self._channel or self._connect()
                if len(request) > p.SMALL_BYTES:
                    while (
                        self._attempt(channel, encode(p.RESERVE, len(request), self._number, b""))[0] != p.OK
                    ):
                        self._wait_for_room()
                self.in_doubt = is_write
                return self._attempt(channel, request)
            except ChannelError as error:
                self.close()
                self.was_retried = True
                self._back_off(error)
            except BaseException:
                self._dial_looked_at = -math.inf
                self.close()
                raise

    def _dial(self) -> tuple[Channel, bool]:
        hello = Hello(self._route, self.generation, body=msgspec.msgpack.encode(self.id))
        how = self._secret, hello, self._check
        nearby = dial_nearby(p.nearby_name(self.generation), *how) if self._same_host else None
        try:
            stream, answer = nearby or dial(self._address, *how)
        except Refused:
            # A damaged handshake looks like a refusal, but only a real one comes twice.
            stream, answer = dial(self._address, *how)
        self.generation = answer.generation
        return Channel(stream), bool(nearby)

    def _connect(self) -> Channel:
        try:
            self._channel, is_nearby = self._dial()
        except (Refused, ResourceExhausted) as error:
            if not self.in_doubt:
                raise
            raise ChannelError(str(error)) from None
        self._on_drop = self._channel.stream.native_close()
        self._delay = ReplyDelay() if is_nearby else None
        kind, _, client, _ = self._channel.next(self._check)
        if kind != p.WELCOME:
            raise CorruptFrame("the store did not open with a welcome")
        if self.in_doubt and client != self.id:
            raise Refused(p.FORGOTTEN)
        self.first_dial_s, self.id = min(self.first_dial_s, now_s() - self._made_at), client
        # The request gets its own time, or after a slow handshake no attempt could ever be answered.
        self._tick()
        self._overdue_s = self._silent_s + _OVERDUE_S
        return self._channel

    def _attempt(self, channel: Channel, request: bytes) -> Frame:
        start_bytes, frames = channel.received_bytes, list[Frame]()
        self._attempt_bytes, receipt_at = 0, math.inf
        if self._unanswered:
            self._unanswered.step(self)
        delay = self._delay if channel.post(request) and not self._hold_s else None
        if delay and (delay_s := delay.begin(time.monotonic())):
            time.sleep(delay_s)
            frames = channel.receive()
        was_woken = not frames
        while True:
            while frames and frames[0][0] in (p.RECEIVING, p.HELD):
                kind, moved_bytes, *_ = frames.pop(0)
                if kind == p.RECEIVING or self._unanswered:
                    self._progress(moved_bytes)
                start_bytes += HEADER_BYTES
            if frames:
                break
            if (reply_bytes := channel.received_bytes - start_bytes) > HEADER_BYTES:
                self._progress(len(request) + reply_bytes)
                if (now := time.monotonic()) >= receipt_at:
                    channel.post(encode(p.RECEIVING, reply_bytes, 0, b""))
                receipt_at = now + p.RECEIPT_S if now >= receipt_at else min(receipt_at, now + p.RECEIPT_S)
            # Bytes that the kernel has taken may never arrive, so only the store's word is progress.
            events = select.POLLIN | select.POLLOUT if channel.unsent else select.POLLIN
            wait_ready(channel.stream.read_fd, events, self._check_after_poll, _WAIT_SLICE_S)
            if channel.unsent and self._unanswered:
                self._unanswered.step(self)
            channel.flush()
            before_bytes, frames = channel.received_bytes, channel.receive()
            if channel.stream.tls and events == select.POLLIN and channel.received_bytes == before_bytes:
                self._progress(self._attempt_bytes + 1)  # Part of a record has come.
        if delay:
            delay.end(time.monotonic(), was_woken, frames[0][1])
        if len(frames) > 1 or frames[0][2] != self._number:
            raise CorruptFrame("the store answered a request that was not made")
        return frames[0]

    def _progress(self, moved_bytes: int) -> None:
        """Bytes that an earlier attempt also moved only stop the clock, or retries could go on for ever."""
        if moved_bytes > self._most_moved_bytes:
            self._begin_silence(moved_bytes)
            self._silent_before_s = 0.0
        elif moved_bytes > self._attempt_bytes:
            if not self._attempt_bytes:
                self._silent_before_s = self._silent_s
            self._begin_silence(self._most_moved_bytes, self._silent_before_s)
        self._attempt_bytes = moved_bytes
        self._watch()

    def _begin_silence(self, moved_bytes: int, already_s: float = 0) -> None:
        self._most_moved_bytes, self.moved_at = moved_bytes, now_s() - already_s
        self._silent_s, self._overdue_s = already_s, already_s + _OVERDUE_S
        if self._unanswered:
            self._unanswered.begin(self, self._hold_s - already_s)

    def _tick(self, after_poll: bool = False) -> None:
        self._watch()
        self._dial_looked_at = now_s()
        self._both_running.tick(self._store_ran_at())
        if self._unanswered:
            self._unanswered.look(self, after_poll=after_poll)
        self._silent_s = max(self._both_running.elapsed_s(self.moved_at), 0)

    def _check_after_poll(self) -> None:
        self._check(after_poll=True)

    def _check(self, after_poll: bool = False) -> None:
        self._tick(after_poll)
        if self._silent_s >= min(self._overdue_s, self._timeout_s):
            raise ChannelTimeout("it did not answer")

    def _wait_for_room(self) -> None:
        self._begin_silence(self._most_moved_bytes)
        self._watch()
        time.sleep(self._next_backoff_s())
        self._begin_silence(self._most_moved_bytes)

    def _next_backoff_s(self) -> float:
        backoff_s, self._backoff_s = self._backoff_s, min(2 * self._backoff_s, _LONGEST_BACKOFF_S)
        # Not `random`, whose state belongs to the user and is often seeded alike in every worker.
        return backoff_s * (0.5 + os.urandom(1)[0] / 510)

    def _back_off(self, error: ChannelError) -> None:
        until = time.monotonic() + self._next_backoff_s()
        while True:
            self._tick()
            if self._silent_s >= self._timeout_s:
                raise Unreachable(
                    f"the store at {self._address} was out of reach for {self._timeout_s:g} s ({error})"
                ) from None
            if (left_s := until - time.monotonic()) <= 0:
                return
            time.sleep(min(left_s, SLICE_S))

    def close(self) -> None:
        channel, self._channel = self._channel, None
        if channel:
            channel.close()

    def disown(self) -> None:
        """In a forked child, which may be in the middle of a call. The id stays the parent's."""
        self.id = 0
        self.close()

    __del__ = native_method("_on_drop")
