"""Dials and asks other processes from a loop, without blocking it.

Silence is counted in turns of a timer, so a pause of this process is held against nobody. Every callback is
called exactly once, from the loop, and never before the call that took it has returned.
"""

from __future__ import annotations

import itertools
import math
import socket
import time
from collections.abc import Callable, Generator
from functools import partial
from typing import Any, Generic, TypeAlias, TypeVar

import msgspec

from oarlock._io import takeover
from oarlock._io.addresses import (
    NO_ROUTE,
    REROUTE_S,
    begin_connecting,
    connect,
    join_address,
    resolve,
    split_address,
)
from oarlock._io.byte_stream import ByteStream, broken, deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, pack, unpack
from oarlock._io.handshake import Answer, Hello, dialling
from oarlock._io.loop import Connection, Loop
from oarlock._os.limits import exhaustion
from oarlock._os.threads import start_thread
from oarlock.errors import ChannelError, ChannelTimeout, OarlockError, PeerClosed

_T = TypeVar("_T")
_Adapt: TypeAlias = Callable[[Any, str, str], object]
"""Is given each answer first, with the IP addresses of this end and the far one."""
SILENCE_S = 5.0
PING = pack(None)
"""Has the number 0. A caller sends it regularly, and the far end sends it back."""
GIVING_UP = pack(False)
"""A last ping, which says that the caller hangs up for a fault, and not because its program has ended."""
_QUIET_PING = pack(True)
_TICK_S, _LOOKUP_POLL_S = 0.25, 0.005
_IDLE_S = 5.0


def as_error(error: Exception) -> OarlockError:
    return error if isinstance(error, OarlockError) else exhaustion(error) or ChannelError(str(error))


def _next_tick_s(loop: Loop) -> float:
    """About a tick away, and at one moment for all of a loop's connections, since waking costs the most."""
    return 1.5 * _TICK_S - (time.monotonic() + id(loop) % 251 / 1000) % _TICK_S


class Watchdog:
    """Calls `on_silence` once nobody has called `feed` for `limit_s`, unless it has been stopped."""

    def __init__(self, loop: Loop, on_silence: Callable[[ChannelTimeout], object], limit_s: float) -> None:
        self._loop, self._limit_s, self._silent_s = loop, limit_s, 0.0
        self._on_silence: Callable[[ChannelTimeout], object] | None = on_silence
        loop.after(_TICK_S, self._tick)

    def feed(self) -> None:
        self._silent_s = 0

    def stop(self) -> None:
        self._on_silence = None

    def _tick(self) -> None:
        self._silent_s += _TICK_S
        if self._on_silence and self._silent_s >= self._limit_s:
            self._on_silence(ChannelTimeout(f"it was silent for {self._limit_s:g} s"))
        elif self._on_silence:
            self._loop.after(_next_tick_s(self._loop), self._tick)


class Steps(Generic[_T]):
    """Runs a generator that yields whenever it needs input. If that fails, the stream is closed."""

    def __init__(
        self,
        loop: Loop,
        stream: ByteStream,
        steps: Generator[None, None, _T],
        on_done: Callable[[_T | OarlockError], object],
    ) -> None:
        self._loop, self._stream, self._steps, self._on_done = loop, stream, steps, on_done
        self._watchdog = Watchdog(loop, self._end, SILENCE_S)
        loop.after(0, self._begin)

    def _begin(self) -> None:
        self._loop.on_readable(self._stream.read_fd, self._advance)
        self._advance()

    def _advance(self) -> None:
        self._watchdog.feed()
        try:
            next(self._steps)
        except StopIteration as finished:
            self._end(finished.value)
        except (OarlockError, OSError, MemoryError) as error:
            self._end(as_error(error))

    def _end(self, outcome: _T | OarlockError) -> None:
        self._watchdog.stop()
        self._loop.on_readable(self._stream.read_fd, None)
        if isinstance(outcome, OarlockError):
            self._stream.close()
        self._on_done(outcome)


def _open(
    stream: ByteStream, secret: bytes, hello: Hello, meets_owner: bool
) -> Generator[None, None, tuple[ByteStream, Answer]]:
    _, answer = yield from dialling(stream, secret, hello, deadline(0, "writing a hello"))
    if answer.passed_on:
        takeover.hand_over(stream, listening=False)
    if meets_owner:
        yield from takeover.meet_owner(stream)
    return stream, answer


class _Connecting:
    """`connect` for a loop, and for one IP address. `on_done` gets None if the host is anything else."""

    def __init__(
        self, loop: Loop, address: str, on_done: Callable[[socket.socket | OarlockError | None], object]
    ) -> None:
        self._loop, self._address, self._on_done = loop, address, on_done
        self._sock: socket.socket | None = None
        self._no_route, self._is_over = "", False
        self._watchdog = Watchdog(loop, self._give_up, SILENCE_S)
        loop.after(0, self._advance)

    def _advance(self) -> None:
        if self._is_over:
            return
        try:
            if self._sock:
                self._sock.recv(1, socket.MSG_PEEK)
            elif sock := begin_connecting(self._address):
                self._sock = sock
                return self._loop.on_readable(sock.fileno(), self._advance)
        except BlockingIOError:
            return
        except (OarlockError, OSError, MemoryError, ValueError) as error:
            if not (isinstance(error, OSError) and error.errno in NO_ROUTE):
                if self._sock and isinstance(error, OSError):
                    return self._end(PeerClosed(str(broken(error))))
                return self._end(as_error(error))
            self._no_route = f": {error.strerror}"
            self._let_go(closes=True)
            self._loop.after(REROUTE_S, self._advance)
        else:
            self._end(self._sock)

    def _let_go(self, closes: bool) -> None:
        sock, self._sock = self._sock, None
        if sock:
            self._loop.on_readable(sock.fileno(), None)
            if closes:
                sock.close()

    def _give_up(self, silence: ChannelTimeout) -> None:
        self._end(ChannelTimeout(f"{silence}{self._no_route}"))

    def _end(self, outcome: socket.socket | OarlockError | None) -> None:
        self._is_over = True
        self._watchdog.stop()
        self._let_go(closes=outcome is not self._sock)
        self._on_done(outcome)


def dial_from(
    loop: Loop,
    address: str,
    secret: bytes,
    hello: Hello,
    on_done: Callable[[tuple[ByteStream, Answer] | OarlockError], object],
    *,
    meets_owner: bool = True,
    lookup_s: float = SILENCE_S,
) -> None:
    """`dial` for a loop. Only a name takes a thread, as its lookup does anyway.

    Without `meets_owner`, `takeover.meet_owner` is left to whichever process will use the stream.
    """
    connected: list[socket.socket | OarlockError] = []

    def attempt(step: Callable[[], socket.socket | None]) -> None:
        try:
            connected.extend(filter(None, [step()]))
        except (OarlockError, OSError, MemoryError, ValueError, RuntimeError) as error:
            connected.append(as_error(error))

    def connect_by_name() -> socket.socket:
        resolve(*split_address(address), deadline(lookup_s, "finding its address"))  # Its answer is kept.
        return connect(address, deadline(SILENCE_S, "connecting"))

    def connect_on_a_thread() -> None:
        start_thread("oarlock-lookup", attempt, connect_by_name)

    def shake_hands() -> None:
        if not connected:
            loop.after(_LOOKUP_POLL_S, shake_hands)
        elif isinstance(connected[0], OarlockError):
            on_done(connected[0])
        else:
            stream = ByteStream.of(connected[0])
            Steps(loop, stream, _open(stream, secret, hello, meets_owner), on_done)

    def go_on(outcome: socket.socket | OarlockError | None) -> None:
        if outcome:
            connected.append(outcome)
        else:
            attempt(connect_on_a_thread)
        shake_hands()

    _Connecting(loop, address, go_on)


class Caller:
    """One connection, with any number of numbered requests open. It closes once it has been idle a while."""

    def __init__(
        self,
        loop: Loop,
        decoder: msgspec.msgpack.Decoder[Any],
        adapt: _Adapt,
        on_end: Callable[[OarlockError | None], None],
    ) -> None:
        self._loop, self._decoder, self._adapt, self._on_end = loop, decoder, adapt, on_end
        self._connection: Connection | None = None
        self._open: dict[int, Callable[[Any], object]] = {}
        self._unsent: list[bytes] = []
        self._numbers, self._idle_s = itertools.count(1), 0.0
        self.watchers: set[Callable[[OarlockError], object]] = set()
        """They keep the connection open, and hear if it fails."""
        self.is_quiet = False
        """If so, pings get no echo. A process that dies with bytes unread resets its connection."""
        self.rest_s, self._heard_at_s = 0.0, -math.inf
        """With no request open, it sends no ping for so long after it has heard from the far end."""
        self.identity = self.address = self.own_ip = self._far_ip = ""
        """Once it has answered: which process that was, its numeric address, and this end's."""
        self.domain = ""

    def ask(self, request: object, on_answer: Callable[[Any], object]) -> None:
        self._open[number := next(self._numbers)], self._idle_s = on_answer, 0
        if not self._unsent:
            self._loop.after(0, self._flush)
        self._unsent.append(pack(request, number))

    def begin(self, dialled: str, outcome: tuple[ByteStream, Answer] | OarlockError) -> None:
        if isinstance(outcome, OarlockError):
            return self._end(outcome)
        stream, self.identity, self.domain = outcome[0], outcome[1].listener, outcome[1].domain
        self._connection = Connection(self._loop, Channel(stream), self._hear, self._end)
        self._watchdog = Watchdog(self._loop, self._end, SILENCE_S)
        try:
            self.own_ip, self._far_ip = stream.ends()
        except (OarlockError, OSError) as error:
            return self._end(as_error(error))
        self.address = join_address(self._far_ip, split_address(dialled)[1])
        self._tick()

    @property
    def is_open(self) -> bool:
        return bool(self._connection and self._connection.open)

    def close_if_idle(self) -> None:
        if self.is_open and not (self._open or self.watchers):
            self._end(None)

    def _flush(self) -> None:
        if self._connection and self._unsent:
            frames, self._unsent = self._unsent, []
            self._connection.post(frames)

    def _tick(self) -> None:
        if not self.is_open:
            return
        self._idle_s = 0 if self._open or self.watchers else self._idle_s + _TICK_S
        if self._idle_s > _IDLE_S:
            return self._end(None)
        if is_quiet := self.is_quiet and not self._open:
            self._watchdog.feed()
        if self._open or time.monotonic() > self._heard_at_s + self.rest_s:
            self._unsent.append(_QUIET_PING if is_quiet else PING)
            self._flush()
        self._loop.after(_next_tick_s(self._loop), self._tick)

    def _hear(self, frames: list[Frame]) -> None:
        self._watchdog.feed()
        self._heard_at_s = time.monotonic()
        for _, _, number, payload in frames:
            if number in self._open:
                self._adapt(answer := unpack(payload, self._decoder), self.own_ip, self._far_ip)
                self._open.pop(number)(answer)

    def _end(self, error: OarlockError | None) -> None:
        if self._connection:
            if error:
                self._connection.post(GIVING_UP)
            self._connection.close()
            self._watchdog.stop()
        self._on_end(error)
        if error:
            for callback in [*self.watchers, *self._open.values()]:
                callback(error)


class Callers(Generic[_T]):
    """At most one `Caller` for each address, so requests reach a host in the order in which they are made."""

    def __init__(
        self,
        loop: Loop,
        route: str,
        decoder: msgspec.msgpack.Decoder[_T],
        adapt: _Adapt,
        lookup_s: float = SILENCE_S,
        on_stream: Callable[[ByteStream], object] = bool,
    ) -> None:
        """Whoever will ask again needs no long `lookup_s`, since a late answer is kept."""
        self._lookup_s, self._on_stream = lookup_s, on_stream
        self._loop, self._hello, self._decoder, self._adapt = loop, Hello(route), decoder, adapt
        self._callers: dict[tuple[str, bytes], Caller] = {}
        self._failures: dict[str, tuple[float, OarlockError]] = {}

    def failed_at_s(self, address: str) -> float:
        return self._failures[address][0] if address in self._failures else -math.inf

    def silence_since(self, address: str, since_s: float) -> ChannelTimeout | None:
        """Its error, if the host has been found silent since then, and so is not worth another wait."""
        error = self._failures[address][1] if self.failed_at_s(address) > since_s else None
        return error if isinstance(error, ChannelTimeout) else None

    def ask(
        self, address: str, secret: bytes, request: object, on_answer: Callable[[_T | OarlockError], object]
    ) -> Caller:
        if not (caller := self._callers.get(key := (address, secret))):
            caller = self._callers[key] = Caller(
                self._loop, self._decoder, self._adapt, partial(self._forget, key)
            )
            dial_from(
                self._loop,
                address,
                secret,
                self._hello,
                partial(self._begin, caller, address),
                lookup_s=self._lookup_s,
            )
        caller.ask(request, on_answer)
        return caller

    def _begin(self, caller: Caller, address: str, outcome: tuple[ByteStream, Answer] | OarlockError) -> None:
        if not isinstance(outcome, OarlockError):
            self._failures.pop(address, None)
            self._on_stream(outcome[0])
        caller.begin(address, outcome)

    def _forget(self, key: tuple[str, bytes], error: OarlockError | None) -> None:
        del self._callers[key]
        if error:
            self._failures[key[0]] = time.monotonic(), error.with_traceback(None)
