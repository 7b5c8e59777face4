"""One request at a time to a store, retried across connections until it is answered.

- A write is sent again only under the id and number that it first had.
- A connection on which anything went wrong, Ctrl-C included, is closed and never written to again.
- Only time that this process spent running counts against the store. In a session, where leases show when
  the store runs, its own pauses do not count either, and leases bound them. So a store that is short of
  processor time is not sent a new connection by every client.
"""

from __future__ import annotations

import os
import time
from collections.abc import Callable

import msgspec

from oarlock._io.byte_stream import SLICE_S, Watch
from oarlock._io.channel import Channel
from oarlock._io.frames import MESSAGE, Frame, encode
from oarlock._io.handshake import Hello, dial, dial_nearby
from oarlock._os.clocks import RunningClock, now_s
from oarlock._store.protocol import FORGOTTEN, MAX_HOLD_S, ROUTE, WELCOME, nearby_name
from oarlock._store.reply_delay import ReplyDelay
from oarlock._store.unanswered import Unanswered
from oarlock.errors import ChannelError, ChannelTimeout, CorruptFrame, Refused

_OVERDUE_S = MAX_HOLD_S + 2
"""After this much silence, a new connection is tried."""
_LONGEST_BACKOFF_S = 0.25


class Unreachable(ChannelError):
    """Every attempt failed for the whole of the time allowed."""


class StoreConnection:
    """A client id and its connection. One thread uses it at a time."""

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
    ) -> None:
        self._channel: Channel | None = None
        self._address, self._secret, self._timeout_s, self._watch = address, secret, timeout_s, watch
        self.generation, self._same_host = generation, same_host
        self._id = self._number = 0
        self._unfinished = False
        self._both_running = RunningClock(store_ran_at())
        self._store_ran_at, self._unanswered = store_ran_at, unanswered
        self._moved_at = self._silent_s = self._hold_s = 0.0
        self._overdue_s = _OVERDUE_S
        self._most_moved_bytes = 0
        self._delay: ReplyDelay | None = None

    def exchange(self, payload: bytes, is_write: bool, may_hold: bool = False) -> Frame:
        """Returns the reply. Raises `Unreachable`, `Refused`, `SessionEnded` or what the watch raises."""
        if self._unfinished:
            # A second Ctrl-C can interrupt the clean-up after the first.
            self.close()
        self._unfinished = True
        self._number += 1
        request = encode(MESSAGE, 0, self._number, payload)
        self._hold_s = MAX_HOLD_S * may_hold
        self._begin_silence(0)
        in_doubt, backoff_s = False, 0.002
        while True:
            self._overdue_s = self._silent_s + _OVERDUE_S
            try:
                channel = self._channel or self._connect(in_doubt)
                in_doubt = is_write
                return self._attempt(channel, request, None if may_hold else self._delay)
            except ChannelError as error:
                self.close()
                self._back_off(backoff_s, error)
                backoff_s = min(2 * backoff_s, _LONGEST_BACKOFF_S)
            except BaseException:
                self.close()
                raise

    def _connect(self, in_doubt: bool) -> Channel:
        hello = Hello(ROUTE, self.generation, body=msgspec.msgpack.encode(self._id))
        how = self._secret, hello, self._check
        nearby = dial_nearby(nearby_name(self.generation), *how) if self._same_host else None
        try:
            stream, answer = nearby or dial(self._address, *how)
        except Refused:
            # A damaged handshake looks like a refusal, but only a real one comes twice.
            stream, answer = dial(self._address, *how)
        self._channel = channel = Channel(stream)
        self._delay = ReplyDelay() if nearby else None
        self.generation = answer.generation
        kind, _, client, _ = channel.next(self._check)
        if kind != WELCOME:
            raise CorruptFrame("the store did not open with a welcome")
        if in_doubt and client != self._id:
            raise Refused(FORGOTTEN)
        self._id = client
        # The request gets its own time, or after a slow handshake no attempt could ever be answered.
        self._tick()
        self._overdue_s = self._silent_s + _OVERDUE_S
        return channel

    def _attempt(self, channel: Channel, request: bytes, delay: ReplyDelay | None) -> Frame:
        stream, start_bytes = channel.stream, channel.received_bytes
        sent = channel.post(request)
        while not sent:
            self._progress(len(request) - len(channel.unsent))
            stream.wait_writable(self._check)
            sent = channel.flush()
        frames = []
        if delay and (delay_s := delay.begin(time.monotonic())):
            time.sleep(delay_s)
            frames = channel.receive()
        if was_woken := not frames:
            stream.wait_readable(self._check)
            while not (frames := channel.receive()):
                self._progress(len(request) + channel.received_bytes - start_bytes)
                stream.wait_readable(self._check)
        if delay:
            delay.end(time.monotonic(), was_woken, frames[0][1])
        if len(frames) > 1 or frames[0][2] != self._number:
            raise CorruptFrame("the store answered a request that was not made")
        self._unfinished = False
        return frames[0]

    def _progress(self, moved_bytes: int) -> None:
        """Bytes that an earlier attempt also moved do not count, or retries could go on for ever."""
        if moved_bytes > self._most_moved_bytes:
            self._begin_silence(moved_bytes)
        self._watch()

    def _begin_silence(self, moved_bytes: int) -> None:
        self._most_moved_bytes, self._moved_at = moved_bytes, now_s()
        self._silent_s, self._overdue_s = 0.0, _OVERDUE_S
        if self._unanswered:
            self._unanswered.begin(self, self._hold_s)

    def _tick(self) -> None:
        self._watch()
        self._both_running.tick(self._store_ran_at())
        if self._unanswered:
            self._unanswered.look(self)
        self._silent_s = max(self._both_running.elapsed_s(self._moved_at), 0)

    def _check(self) -> None:
        self._tick()
        if self._silent_s >= min(self._overdue_s, self._timeout_s):
            raise ChannelTimeout("it did not answer")

    def _back_off(self, backoff_s: float, error: ChannelError) -> None:
        # Not `random`, whose state belongs to the user and is often seeded alike in every worker.
        until = time.monotonic() + backoff_s * (0.5 + os.urandom(1)[0] / 510)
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

    __del__ = close
