"""A second store that outlasts a close, for the runtime's own work that a worker's exit waits for.

It is in the store's process, and has keys of its own. Such work holds a connection, on which it shows life.
A close ends this store only once all holders are done, or one is lost. A fault ends it at once.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable

from oarlock._health.worker_store import WorkerStore
from oarlock._io.byte_stream import ByteStream, deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import Frame, encode
from oarlock._io.handshake import Hello, dial, dial_nearby
from oarlock._io.loop import Connection, Loop
from oarlock._io.repeater import repeating
from oarlock._protocol.timing import KILL_AFTER_S, LINK_SILENCE_S, PING_S, SILENCE_S, RunningClock, now_s
from oarlock._store.protocol import LASTING_ROUTE, nearby_name
from oarlock.errors import ChannelError, SessionClosed

ROUTE = "hold"
_ALIVE, _DONE = range(2)


class LastingStore(WorkerStore):
    """For threads that run no commands. Creating it blocks. It must be closed."""

    _route = LASTING_ROUTE

    def __init__(self, store: WorkerStore) -> None:
        super().__init__(store._health, store._secret)
        self._status.watch, self._store_ran_at, self._unanswered = self._check_for_a_fault, now_s, None
        watch = deadline(LINK_SILENCE_S, "connecting", self._health.check)
        how = self._secret, Hello(ROUTE, self.generation), watch
        nearby = dial_nearby(nearby_name(self.generation), *how) if self._same_host else None
        with contextlib.ExitStack() as stack:
            self._hold = Channel((nearby or dial(self.address, *how))[0])
            stack.callback(self._hold.close)
            stack.enter_context(repeating(encode(_ALIVE, 0, 0, b""), [self._hold.stream], PING_S))
            self._cleanup = stack.pop_all()

    def _check_for_a_fault(self) -> None:
        with contextlib.suppress(SessionClosed):
            self._health.check()

    def close(self) -> None:
        """Waits a moment for the store's hangup, since this worker's exit could overtake its word."""
        super().close()
        with self._cleanup, contextlib.suppress(ChannelError):
            self._hold.post(encode(_DONE, 0, 0, b""))
            self._hold.next(deadline(KILL_AFTER_S, "the store's hangup"))


class Holds:
    """The store's end."""

    def __init__(self, loop: Loop) -> None:
        self._loop, self._clock = loop, RunningClock(now_s())
        self._heard_at: dict[Connection, float] = {}
        self._is_closed = self._has_lost_one = False

    def attach(self, stream: ByteStream) -> None:
        def hear(frames: list[Frame]) -> None:
            self._heard_at[link] = now_s()
            if any(frame[0] == _DONE for frame in frames):
                link.close()
                del self._heard_at[link]

        def lose(_: ChannelError) -> None:
            del self._heard_at[link]
            self._has_lost_one |= self._is_closed

        link = Connection(self._loop, Channel(stream), hear, lose)
        self._heard_at[link] = now_s()

    def after_release(self, action: Callable[[], object]) -> None:
        """Calls it now if there is no holder. The others would wait for ever for one that is lost."""
        self._is_closed = True
        self._clock.tick(now_s())
        is_silent = any(self._clock.elapsed_s(each) > SILENCE_S for each in self._heard_at.values())
        if self._heard_at and not (is_silent or self._has_lost_one):
            return self._loop.after(PING_S, lambda: self.after_release(action))
        action()
