"""The store's logic. It does no I/O and reads no clock.

- A client id is issued here and never issued again, so a dropped record cannot come back empty.
- A write runs only if its number is above every earlier write's from that client. The latest one's
  reply is saved for a repeat. A long reply means that nothing changed, so its repeat is told to ask again.
- A refused request changes nothing.
- A wait is a series of requests. Deleted keys are remembered, so that it misses none between two of them.
- Values, records and deleted keys each have a bound, and a waiter holds one key and a byte for each other.
"""

from __future__ import annotations

import math
import re
from collections import OrderedDict
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeAlias

import msgspec

from oarlock._io.frames import MAX_PAYLOAD_BYTES, unpack
from oarlock._store import protocol as p
from oarlock.errors import Cause, CorruptFrame, Refused

Reply: TypeAlias = tuple[int, bytes]
"""A frame's kind and payload."""

_encode = msgspec.msgpack.Encoder().encode
_COUNTER = re.compile(rb"-?[0-9]{1,19}")
_KEY_OVERHEAD_BYTES = 200
_IMPORTS_BYTES = 32 << 20
"""Room past the limit, so that workers can import while the store is full."""
_SMALL_REPLY_BYTES = 256
_WRITES = frozenset(p.Write.__subclasses__())
_LEAST_COUNT, _GREATEST_COUNT = p.COUNTER_RANGE[0], p.COUNTER_RANGE[-1]
_FORGOTTEN = p.REFUSED, _encode(p.FORGOTTEN)
_AGAIN = p.AGAIN, b""
_RETIRED = 1 << 64
"""Above every request's number."""
_NEVER = 0, -math.inf


class Limits(NamedTuple):
    """Absent clients are remembered for retries, and deleted keys for waits. Past that, those are refused."""

    stored_bytes: int = 1 << 30
    deleted_bytes: int = 128 << 20
    absent_clients: int = 16384
    connections: int = 4096
    buffered_bytes: int = 512 << 20


class _Record(msgspec.Struct, gc=False):
    number: int = 0
    reply: Reply = _FORGOTTEN


class _Waiter(msgspec.Struct):
    number: int
    key: str
    index: int
    seen: bytearray
    since: int
    expiry: float


class _NoRoom(Exception):
    pass


def _key_bytes(key: str) -> int:
    if len(key) > p.MAX_KEY_CHARS:
        raise Refused(f"a key of {len(key)} characters is over the store's limit of {p.MAX_KEY_CHARS}")
    return _KEY_OVERHEAD_BYTES + len(key) * (1 if key.isascii() else 4)


class State:
    """Gives every reply to `send(client, number, reply)`, which must not call back in.

    `has_room` is asked about each large reply before it is made. It may detach other clients.
    """

    def __init__(
        self,
        send: Callable[[int, int, Reply], None],
        limits: Limits,
        has_room: Callable[[int], bool] = lambda _: True,
    ) -> None:
        self._send, self._limits, self._has_room = send, limits, has_room
        self._uncounted: set[str] = set()
        self.values: dict[str, bytes] = {}
        self.ended: Cause | None = None
        self._last_client = 0
        self._last_counter = b"0", 0
        """The last text that `add` wrote and its number, which saves parsing a counter that is in demand."""
        self._records: dict[int, _Record] = {}
        self._absent: OrderedDict[int, None] = OrderedDict()
        self._deleted: OrderedDict[str, tuple[int, float]] = OrderedDict()
        """The number and time of each key's latest deletion. Those up to `_forgotten_deletions` are gone."""
        self._deletions = self._forgotten_deletions = 0
        self._now = 0.0
        self._waiters: dict[int, _Waiter] = {}
        self._waiting_on: dict[str, set[int]] = {}
        self.stored_bytes = self.deleted_bytes = 0
        self._operations: dict[type, Callable[[Any], object]] = {
            p.Get: lambda request: self._with_room(self.values[request.key]),
            p.MultiGet: self._multi_get,
            p.NumKeys: lambda _: len(self.values) - len(self._uncounted),
            p.Set: lambda request: self._put(request.items.items()),
            p.Add: self._add,
            p.CompareSet: self._compare_set,
            p.Append: self._append,
            p.Delete: self._delete,
            p.Retire: self._retire,
        }

    def attach(self, client: int) -> int:
        """Returns `client` if its record is still here, and otherwise a new id."""
        if client in self._records:
            self._absent.pop(client, None)
            return client
        self._last_client += 1
        self._records[self._last_client] = _Record()
        return self._last_client

    def detach(self, client: int) -> None:
        """Keeps an attached client's record for its return, until too many others have left after it."""
        self._unpark(client)
        self._absent[client] = None
        if len(self._absent) > self._limits.absent_clients:
            oldest = self._absent.popitem(last=False)[0]
            self._unpark(oldest)
            del self._records[oldest]

    def handle(self, client: int, number: int, payload: bytes, now: float) -> float | None:
        """Answers one request, or parks it and returns the time at which to call `expire`."""
        if self.ended:
            self._send(client, number, (p.ENDED, _encode(self.ended)))
            return None
        self._now = now
        try:
            request = unpack(payload, p.REQUEST)
            # Not `isinstance`, which is slow to say no about a class with a metaclass.
            if (kind := type(request)) is p.Wait:
                return self._wait(client, number, request, now)
            reply = self._write(client, number, request) if kind in _WRITES else self._run(request)
        except (CorruptFrame, Refused) as error:
            reply = p.REFUSED, _encode(str(error))
        self._send(client, number, reply)
        return None

    def expire(self, client: int, now: float) -> None:
        """Answers the client's wait, if it has one that is due."""
        if (waiter := self._waiters.get(client)) and waiter.expiry <= now:
            self._release(client)

    def end(self, cause: Cause) -> None:
        self.ended = self.ended or cause
        for client, waiter in list(self._waiters.items()):
            self._unpark(client)
            self._send(client, waiter.number, (p.ENDED, _encode(self.ended)))

    def _run(self, request: p.Request) -> Reply:
        try:
            return p.OK, _encode(self._operations[type(request)](request))
        except KeyError as error:
            return p.MISSING, _encode(error.args[0])
        except Refused as error:
            return p.REFUSED, _encode(str(error))
        except _NoRoom:
            return _AGAIN

    def _write(self, client: int, number: int, request: p.Write) -> Reply:
        record = self._records.get(client)
        if record is None or number < record.number:
            return _FORGOTTEN
        if number == record.number:
            return record.reply
        record.number = number
        reply = self._run(request)
        record.reply = reply if len(reply[1]) <= _SMALL_REPLY_BYTES else _AGAIN
        return reply

    def _retire(self, request: p.Retire) -> None:
        if record := self._records.get(request.client):
            record.number, record.reply = _RETIRED, _FORGOTTEN

    def _need_room(self, size_bytes: int) -> None:
        if size_bytes > p.SMALL_BYTES and not self._has_room(size_bytes):
            raise _NoRoom

    def _with_room(self, value: bytes) -> bytes:
        self._need_room(len(value))
        return value

    def _multi_get(self, request: p.MultiGet) -> list[bytes]:
        values = [self.values[key] for key in request.keys]
        size_bytes = sum(map(len, values)) + 5 * (len(values) + 1)  # msgpack's longest prefix
        if size_bytes > MAX_PAYLOAD_BYTES:
            raise Refused(f"a reply of {size_bytes} bytes is over the store's limit of {MAX_PAYLOAD_BYTES}")
        self._need_room(size_bytes)
        return values

    def _put(self, items: Iterable[tuple[str, bytes]]) -> None:
        """Stores all of `items`, whose keys differ, or none."""
        values, total_bytes = self.values, self.stored_bytes
        for key, value in items:
            if len(value) > p.MAX_VALUE_BYTES:
                raise Refused(
                    f"a value of {len(value)} bytes is over the store's limit of {p.MAX_VALUE_BYTES}"
                )
            old = values.get(key)
            total_bytes += len(value) + (_key_bytes(key) if old is None else -len(old))
        if total_bytes > self._limits.stored_bytes and not self._may_exceed_limit(items, total_bytes):
            raise Refused(f"the store is full: its limit is {self._limits.stored_bytes} bytes")
        self.stored_bytes = total_bytes
        for key, value in items:
            values[key] = value
            if key.startswith(p.UNCOUNTED):
                self._uncounted.add(key)
            for client in [*self._waiting_on.get(key, ())]:
                waiter = self._waiters[client]
                waiter.seen[waiter.index] = True
                self._release(client)

    def _may_exceed_limit(self, items: Iterable[tuple[str, bytes]], total_bytes: int) -> bool:
        are_imports = all(key.startswith(p.UNCOUNTED) for key, _ in items)
        return total_bytes <= (
            self._limits.stored_bytes + _IMPORTS_BYTES if are_imports else self.stored_bytes
        )

    def _add(self, request: p.Add) -> int:
        key, (known_text, total) = request.key, self._last_counter
        old = self.values.get(key)
        if old is not known_text:
            if not _COUNTER.fullmatch(text := b"0" if old is None else old):
                raise Refused(f"cannot add to {key!r}: its value is not a 64-bit integer in decimal")
            total = int(text)
        total += request.amount
        if not _LEAST_COUNT <= total <= _GREATEST_COUNT:
            raise Refused(f"cannot add to {key!r}: {total} overflows a 64-bit counter")
        new = b"%d" % total
        if old and len(old) == len(new):
            self.values[key] = new  # No size changes, and nobody waits for a key that exists.
        else:
            self._put(((key, new),))
        self._last_counter = new, total
        return total

    def _compare_set(self, request: p.CompareSet) -> tuple[bool, bytes | None]:
        current = self.values.get(request.key)
        if current != request.expected:
            return False, current and self._with_room(current)
        self._put(((request.key, request.desired),))
        return True, None

    def _append(self, request: p.Append) -> None:
        self._put(((request.key, self.values.get(request.key, b"") + request.value),))

    def _delete(self, request: p.Delete) -> bool:
        key, deleted = request.key, self._deleted
        if (old := self.values.pop(key, None)) is None:
            return False
        self.stored_bytes -= _key_bytes(key) + len(old)
        self._uncounted.discard(key)
        if not deleted.pop(key, None):
            self.deleted_bytes += _key_bytes(key)
        self._deletions += 1
        deleted[key] = self._deletions, self._now
        while self.deleted_bytes > self._limits.deleted_bytes:
            oldest, (self._forgotten_deletions, _) = deleted.popitem(last=False)
            self.deleted_bytes -= _key_bytes(oldest)
        return True

    def _have_existed(self, keys: list[str], since: int | None) -> bytearray:
        values, deleted = self.values, self._deleted
        if since is None or since >= self._deletions:
            return bytearray(map(values.__contains__, keys))
        seen = bytearray(key in values or deleted.get(key, _NEVER)[0] > since for key in keys)
        if since < self._forgotten_deletions and not all(seen):
            raise Refused(
                f"{self._deletions - since} keys were deleted while this wait was away from the store, which"
                " is too many to tell whether its own were among them. Wait again, or delete keys later"
            )
        return seen

    def _check_none_was_missed(self, request: p.Wait, seen: bytearray, now: float) -> None:
        began_by = now - request.age_s
        for key, was_seen in zip(request.keys, seen, strict=True):
            if not was_seen and self._deleted.get(key, _NEVER)[1] > began_by:
                raise Refused(
                    f"{key!r} may have been deleted while this wait was on its way to the store."
                    " Delete a key only once its waiters have answered"
                )

    def _wait(self, client: int, number: int, request: p.Wait, now: float) -> float | None:
        parked = self._waiters.get(client)
        if parked and parked.number >= number:
            return None
        self._unpark(client)
        seen = self._have_existed(request.keys, request.since)
        if request.age_s and self._deleted:
            self._check_none_was_missed(request, seen, now)
        if (index := seen.rfind(False)) < 0 or not request.hold_s:
            self._send(client, number, (p.OK, _encode((self._deletions, seen))))
            return None
        _key_bytes(key := request.keys[index])
        self._waiters[client] = _Waiter(number, key, index, seen, self._deletions, now + request.hold_s)
        self._waiting_on.setdefault(key, set()).add(client)
        return now + request.hold_s

    def _release(self, client: int) -> None:
        waiter = self._waiters[client]
        self._unpark(client)
        self._send(client, waiter.number, (p.OK, _encode((waiter.since, waiter.seen))))

    def _unpark(self, client: int) -> None:
        if waiter := self._waiters.pop(client, None):
            self._waiting_on[waiter.key].remove(client)
            if not self._waiting_on[waiter.key]:
                del self._waiting_on[waiter.key]
