"""Tables that go by an object's identity, within a process and between processes."""

from __future__ import annotations

import os
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

from oarlock._compat.finalizers import is_only_in

_V = TypeVar("_V")


def new_uid() -> bytes:
    """Names one object in all processes."""
    return os.urandom(12)


def all_classes() -> Iterator[Any]:
    seen, remaining = set(), [object]
    while remaining:
        for cls in type.__subclasses__(remaining.pop()):
            if id(cls) not in seen:
                seen.add(id(cls))
                remaining.append(cls)
                yield cls


class WeakIdentityMap(Generic[_V]):
    """Like `WeakKeyDictionary`, but never asks a key for its hash or equality, which users can redefine."""

    def __init__(self) -> None:
        self.entries: dict[int, tuple[weakref.ref[Any], _V]] = {}

    def get(self, key: object) -> _V | None:
        entry = self.entries.get(id(key))
        return entry[1] if entry and entry[0]() is key else None

    def set(self, key: object, value: _V) -> _V:
        entries, address = self.entries, id(key)
        entries[address] = weakref.ref(key, lambda _: entries.pop(address, None)), value
        return value

    def keys(self) -> list[Any]:
        return [key for reference, _ in list(self.entries.values()) if (key := reference()) is not None]


class _Sentinels:
    """A bare `object()`, or a type's label, is known by its identity, so it keeps that between commands."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._objects: dict[bytes, object] = {}
        self._uids: dict[int, bytes] = {}
        self._sweep_at = 1024
        os.register_at_fork(after_in_child=lambda: setattr(self, "_lock", threading.RLock()))

    def uid_of(self, value: object) -> bytes:
        with self._lock:
            return self._uids.get(id(value)) or self._add(new_uid(), value)

    def object_for(self, uid: bytes, make: Callable[[], object]) -> object:
        with self._lock:
            if (value := self._objects.get(uid)) is None:
                self._add(uid, value := make())
            return value

    def known_as(self, uid: bytes) -> object:
        """None unless this process still has a use for it."""
        with self._lock:
            return None if uid not in self._objects or is_only_in(self._objects, uid) else self._objects[uid]

    def add_uid(self, uid: bytes, value: object) -> None:
        """Has what another program knew by that uid arrive as `value`, which keeps its own uid too."""
        with self._lock:
            if (earlier := self._objects.get(uid)) is not value and self._uids.get(id(earlier)) == uid:
                del self._uids[id(earlier)]
            self._objects[uid] = value

    def _add(self, uid: bytes, value: object) -> bytes:
        if len(self._objects) >= self._sweep_at:
            # They cannot be weakly referenced.
            for unused in [each for each in self._objects if is_only_in(self._objects, each)]:
                del self._uids[id(self._objects.pop(unused))]
            self._sweep_at = max(1024, 2 * len(self._objects))
        self._objects[uid], self._uids[id(value)] = value, uid
        return uid


_sentinels = _Sentinels()
marker_uid, marker_known_as, add_marker_uid = _sentinels.uid_of, _sentinels.known_as, _sentinels.add_uid


def reduce_unique(value: object, make: Callable[..., object] = object, *arguments: Any) -> tuple[Any, ...]:
    """The receiver makes the object only if it does not have it yet."""
    return _unique, (_sentinels.uid_of(value), make, *arguments)


def _unique(uid: bytes, make: Callable[..., object], *arguments: Any) -> object:
    return _sentinels.object_for(uid, lambda: make(*arguments))
