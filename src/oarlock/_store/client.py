"""The store's client.

- It speaks to one generation for life. Once it has seen that generation end, every call raises the cause.
- Each call has a connection to itself, so no thread waits behind another's request.
- No two clients share an id: a forked child starts with none of its parent's, and a copy is refused.
- A write that was given up on cannot land after a later call, which first has the store retire its id.
"""

from __future__ import annotations

import contextlib
import math
import operator
import os
import time
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NoReturn, Self, TypeVar

import msgspec

from oarlock._io.byte_stream import Watch
from oarlock._io.frames import MAX_PAYLOAD_BYTES
from oarlock._io.handshake import split_address
from oarlock._io.secret import load_secret
from oarlock._os.clocks import now_s
from oarlock._store import protocol as p
from oarlock._store.connection import StoreConnection, Unreachable
from oarlock._store.dial_window import DialWindow
from oarlock._store.unanswered import Unanswered
from oarlock.errors import Cause, ChannelError, Refused, SessionEnded, StoreLost

_T = TypeVar("_T")
_WATCH_GRACE_S = 3.0
"""Extra patience when there is a watch, so that the cause that everyone agrees on arrives first."""
_LASTING_CONNECTIONS, _IDLE_S = 8, 5.0
"""Further ones are closed only after a time unused, since each leaves a port out of use for a minute."""
_LONGEST_PAUSE_S = 0.2
_LONGEST_TRIP_S = 3.0
"""A request that takes longer is sent again."""
_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.decode


class _Status:
    """Whether calls may go on. Apart from `Store` so that connections hold no reference to it."""

    def __init__(self, generation: str, watch: Watch | None) -> None:
        self.generation, self.watch = generation, watch
        self.closed = False
        self.ended: Cause | None = None

    def check(self) -> None:
        if self.watch:
            self.watch()
        if self.ended:
            raise self.ended.error(self.generation)
        if self.closed:
            raise ChannelError("this store client is closed")


class Store:
    """A client of one generation's store. Thread-safe.

    Every call blocks until the store answers, reconnecting and retrying as needed, and a write takes
    effect once. A call raises `StoreLost` after `timeout_s` out of reach, another `SessionEnded` if the
    generation has ended, and `Refused` past a limit. Values are copied before a call returns.
    After Ctrl-C, a write has taken effect once before this client's next call, or never does.
    It cannot be pickled or copied: make another from its `address`.

    Without a `generation`, the constructor blocks until the store is up and binds to the one it finds,
    or raises `ChannelError` after `timeout_s`. `watch` is called before each request and while waiting,
    and raises to give up. With `same_host`, it uses the store's Unix socket if it can, which is faster.
    """

    _route = p.ROUTE

    def __init__(
        self,
        address: str,
        *,
        generation: str = "",
        secret: bytes | None = None,
        timeout_s: float = 6.0,
        watch: Watch | None = None,
        same_host: bool = False,
    ) -> None:
        split_address(address)
        if not timeout_s > 0:
            raise ValueError(f"timeout_s must be above zero, not {timeout_s!r}")
        self.address, self._same_host = address, same_host
        self._secret = load_secret() if secret is None else secret
        self._timeout_s = timeout_s + (_WATCH_GRACE_S if watch else 0)
        self._store_ran_at: Callable[[], float] = now_s
        self._unanswered: Unanswered | None = None
        self._status = _Status(generation, watch)
        self._idle: list[StoreConnection] = []
        self._dials = DialWindow()
        self._abandoned: set[int] = set()
        self._retried_at = -math.inf
        _note(_stores, self)
        if not generation:
            connection = self._new_connection()
            connection.exchange(_encode(p.NumKeys()), False)
            self._status.generation = connection.generation
            if same_host:
                connection.close()  # The Unix socket is named after the generation, which was not known.
            self._idle.append(connection)

    @property
    def generation(self) -> str:
        return self._status.generation

    def set(self, key: str, value: bytes) -> None:
        self._call(p.Set({_key(key): _value(value)}))

    def get(self, key: str) -> bytes:
        """Raises `KeyError` at once if the key is missing."""
        value: bytes = self._call(p.Get(_key(key)))
        return value

    def add(self, key: str, amount: int) -> int:
        """Returns the new total of a 64-bit counter, which starts at 0 and reads back as decimal text."""
        amount = operator.index(amount)
        if amount not in p.COUNTER_RANGE:
            raise Refused(f"cannot add to {key!r}: the amount overflows a 64-bit counter")
        total: int = self._call(p.Add(_key(key), amount))
        return total

    def wait(self, keys: Iterable[str], timeout_s: float) -> None:
        """Blocks until each key has been seen to exist, or raises a `TimeoutError` that lists the rest.

        It watches from when its request reaches the store. It raises `Refused` if the store can tell that a
        key was deleted on the way, or, after a lost request, up to 3 s before the call.
        """
        if not timeout_s >= 0:
            raise ValueError(f"timeout_s must be zero or more, not {timeout_s!r}")
        missing = list(dict.fromkeys(_keys(keys)))
        left_s, began_at = float(timeout_s), time.monotonic()
        # The first request holds for no time: if it were lost, nothing would say since when to look.
        request, longest_hold_s = p.Wait(missing, 0.0), min(p.MAX_HOLD_S, self._timeout_s / 4)
        while True:
            since, seen = self._call(request)
            if not (missing := [key for key, was_seen in zip(missing, seen, strict=True) if not was_seen]):
                return
            # Nor does the last, so a caller that was itself paused looks again.
            if not left_s:
                raise TimeoutError(f"after {timeout_s:g} s the store still lacks {missing}")
            age_s = time.monotonic() - began_at
            left_s = max(0.0, float(timeout_s) - age_s)
            # The second request says how old the wait is. Over a longer time, the two clocks drift apart.
            # So the last does only if the first was lost, and then generously: it would time out anyway.
            if request.since is None:
                was_lost = self._retried_at >= began_at
            if was_lost and not left_s:
                age_s += _LONGEST_TRIP_S
            elif request.since is not None:
                age_s = 0.0
            request = p.Wait(missing, min(left_s, longest_hold_s), since, age_s)

    def compare_set(self, key: str, expected: bytes | None, desired: bytes) -> tuple[bool, bytes | None]:
        """Returns whether it swapped, and the value that it left. None stands for a missing key."""
        request = p.CompareSet(_key(key), None if expected is None else _value(expected), _value(desired))
        swapped, current = self._call(request)
        return swapped, request.desired if swapped else current

    def delete(self, key: str) -> bool:
        """Returns whether the key existed."""
        return bool(self._call(p.Delete(_key(key))))

    def append(self, key: str, value: bytes) -> None:
        """A missing key counts as empty."""
        self._call(p.Append(_key(key), _value(value)))

    def check(self, keys: Iterable[str]) -> bool:
        """Returns whether all of the keys exist now."""
        return all(self._call(p.Wait(_keys(keys), 0.0))[1])

    def multi_get(self, keys: Iterable[str]) -> list[bytes]:
        """Reads the keys at one instant. Raises `KeyError` for the first that is missing."""
        values: list[bytes] = self._call(p.MultiGet(_keys(keys)))
        return values

    def multi_set(self, items: Mapping[str, bytes]) -> None:
        """Writes all of the items at one instant, or none."""
        self._call(p.Set({key: _value(items[key]) for key in _keys(items)}))

    def num_keys(self) -> int:
        return int(self._call(p.NumKeys()))

    def close(self) -> None:
        """Calls in other threads, and later ones, raise `ChannelError`."""
        self._status.closed = True
        while connection := self._idle_connection():
            connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Store({self.address!r}, generation={self.generation!r})"

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a Store cannot be pickled or copied. In a worker, use oarlock.store() for the session's store;"
            " for any other, pass its address and call Store(address) there"
        )

    def _after_fork(self) -> None:
        """A controller's leases and watch stand still in its child, which must judge the store alone."""
        if self._unanswered:
            self._store_ran_at, self._unanswered, self._status.watch = now_s, None, None

    def _idle_connection(self) -> StoreConnection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _new_connection(self) -> StoreConnection:
        status = self._status
        how = self._timeout_s, status.check, self._same_host, self._store_ran_at, self._unanswered
        connection = StoreConnection(self.address, self._secret, self.generation, *how, self._route)
        _note(_connections, connection)
        return connection

    def _await_turn_to_dial(self) -> StoreConnection:
        """Nothing is owed meanwhile: the dials under way time the store."""
        pause_s = 0.001
        while not self._dials.has_room():
            time.sleep(pause_s := min(pause_s * 1.5, _LONGEST_PAUSE_S))
            self._status.check()
            if connection := self._idle_connection():
                return connection
        self._dials.add(connection := self._new_connection())
        return connection

    def _put_back(self, connection: StoreConnection) -> None:
        idle = self._idle
        idle.append(connection)
        if len(idle) > _LASTING_CONNECTIONS:
            with contextlib.suppress(IndexError):  # Other threads take them too.
                while len(idle) > _LASTING_CONNECTIONS and now_s() - idle[0].moved_at > _IDLE_S:
                    idle.pop(0).close()
        if self._status.closed:
            self.close()

    def _call(self, request: p.Request) -> Any:
        for client in [*self._abandoned]:
            self._exchange(p.Retire(client))
            self._abandoned.discard(client)
        return self._exchange(request)

    def _exchange(self, request: p.Request) -> Any:
        status = self._status
        status.check()
        detail = 0
        if type(request) is _Unleased:
            request, detail = request.inner, p.UNLEASED
        payload = _encode(request)
        if len(payload) > MAX_PAYLOAD_BYTES:
            raise Refused(
                f"a request of {len(payload)} bytes is over the store's limit of {MAX_PAYLOAD_BYTES}"
            )
        connection = self._idle_connection() or self._await_turn_to_dial()
        try:
            may_hold = type(request) is p.Wait and request.hold_s > 0
            kind, _, _, reply = connection.exchange(payload, isinstance(request, p.Write), may_hold, detail)
            was_retried = connection.was_retried
        except Unreachable as error:
            status.ended = status.ended or Cause.of(StoreLost, str(error))
            raise status.ended.error(status.generation) from None
        except SessionEnded as error:
            status.ended = status.ended or Cause.behind(error)
            raise
        finally:
            if connection.in_doubt:
                self._abandoned.add(connection.id)
            if self._unanswered and not status.ended:
                self._unanswered.end(connection)
            if not connection.in_doubt:
                self._put_back(connection)
        if was_retried:
            self._retried_at = time.monotonic()
        if kind == p.OK:
            return _decode(reply)
        if kind == p.ENDED:
            status.ended = status.ended or _decode(reply, type=Cause)
            raise status.ended.error(status.generation)
        raise (KeyError if kind == p.MISSING else Refused)(_decode(reply))


class _Unleased(p.Request):
    inner: p.Request


class UnleasedView(Store):
    """Makes requests through `store` that wait for no lease, so they may be answered just after the end.

    It is for the runtime's own records, if those mean nothing by then.
    """

    def __init__(self, store: Store) -> None:
        self._store = store

    def _call(self, request: p.Request) -> Any:
        return self._store._call(_Unleased(request))


def _key(key: object) -> str:
    if not isinstance(key, str):
        raise TypeError(f"a store key is a str, not {type(key).__name__}")
    if len(key) > p.MAX_KEY_CHARS:
        raise Refused(f"a key of {len(key)} characters is over the store's limit of {p.MAX_KEY_CHARS}")
    return str.__str__(key)


def _keys(keys: Iterable[str]) -> list[str]:
    if isinstance(keys, str):
        raise TypeError(f"pass a list of keys, such as [{keys!r}], not one str")
    listed = [_key(key) for key in keys]
    if len(listed) > p.MAX_KEYS:
        raise Refused(f"{len(listed)} keys in one request are over the store's limit of {p.MAX_KEYS}")
    return listed


def _value(value: object) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"a store value is bytes, not {type(value).__name__}")
    return bytes(value)


def _note(live: set[weakref.ref[_T]], item: _T) -> None:
    """A `WeakSet` runs Python as an item is freed, and would lose a Ctrl-C there."""
    live.difference_update([each for each in live.copy() if each() is None])
    live.add(weakref.ref(item))


def _disown_connections() -> None:
    for store in filter(None, (each() for each in _stores.copy())):
        store._idle.clear()
        store._dials = DialWindow()
        store._after_fork()
    for connection in filter(None, (each() for each in _connections.copy())):
        connection.disown()


_stores: set[weakref.ref[Store]] = set()
_connections: set[weakref.ref[StoreConnection]] = set()
os.register_at_fork(after_in_child=_disown_connections)
