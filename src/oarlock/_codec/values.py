"""Values that carry all that their receiver needs: replies, and messages between workers.

Each class that travels by value comes with its definition, which only a receiver that lacks the class reads.
So receiving a value never changes a class that the receiver has.
"""

from __future__ import annotations

import contextlib
import functools
import marshal
import pickle
from typing import Any, Self, cast

import numpy as np

from oarlock._codec import classes, methods
from oarlock._codec.arrays import LazyArray, allocate, bundled, bytes_of
from oarlock._codec.blocks import Block, Body, Progress, load
from oarlock._codec.classes import ClassRecord, record_of, registry
from oarlock._codec.pickler import Handle, Pickler
from oarlock._codec.snapshots import Snapshot, UidPickler
from oarlock._codec.stored import current_reader

__all__ = [
    "Canonical",
    "Handle",
    "LazyArray",
    "Serialized",
    "allocate",
    "bundled",
    "bytes_of",
    "load",
]


_SPARE_BYTES = 1 << 20
"""How much of a class's variables goes along with a reply although the controller should have them."""


class _ValuePickler(Pickler):
    is_reply = False

    def reduce_class(self, cls: type) -> Any:
        record, package = record_of(cls), _package(cls, self.is_reply)
        if not self.is_reply:
            _note_crossing(record)
        return _receive_class, (record.uid, package)


def _note_crossing(record: ClassRecord) -> None:
    for each in record.family():
        each.has_crossed = True


def _package(cls: type, is_reply: bool) -> bytes:
    """The class, and all that it or its methods refer to, each with its methods' variables."""
    records: dict[ClassRecord, bytes] = {}
    remaining = [record_of(cls)]
    while remaining:
        if (record := remaining.pop()) in records:
            continue
        records[record] = b""
        if (each := record.existing()) is not None:
            if record.is_original:
                Snapshot(each)
            if values := methods.Variables((record, method) for method in record.methods.values()).capture():
                # A method may have stored anything in a global. Most receivers will not need it.
                with contextlib.suppress(Exception):
                    block = Block((pickler := UidPickler()).write(values))
                    if not (is_reply and block.size_bytes > _SPARE_BYTES and _is_kept(record, each)):
                        records[record] = block.whole()
                        remaining += map(record_of, pickler.classes)
        remaining += record.dependencies
    return marshal.dumps([(record.export(), variables) for record, variables in records.items()], 2)


def _is_kept(record: ClassRecord, cls: type) -> bool:
    """Whether the controller has the class still, as it does unless a function made it and has returned."""
    return record.is_controllers and "<locals>" not in cls.__qualname__


def _receive_class(uid: bytes, package: bytes) -> type:
    """Saved parts of format 1 call it too."""
    if (supplied := current_reader().classes.get(uid)) is not None:
        return supplied
    if (record := registry.by_uid.get(uid)) and record.existing() is not None:
        _note_crossing(record)
        return classes.class_to_use(uid)
    for stored_uid, own in current_reader().classes.items():
        if type(stored_uid) is bytes and (record := registry.by_class.get(own)):
            package = package.replace(
                stored_uid, record.uid
            )  # It then refers to that class wherever it goes.
    with registry.lock:
        new = [each for each in marshal.loads(package) if not _is_here(each[0][0])]
        records = classes.receive(export for export, _ in new)
        built = [record.materialize() for record in records]
        for cls, (_, variables) in zip(built, new, strict=True):
            if variables:
                methods.bind_missing(load(variables))
            Snapshot(cls, adopt=True)
        _note_crossing(registry.by_uid[uid])
        return classes.class_to_use(uid)


def _is_here(uid: bytes) -> bool:
    return (record := registry.by_uid.get(uid)) is not None and record.existing() is not None


class Canonical(Pickler):
    """Pickle writes a back-reference for an object that it has seen, so its output depends on which equal
    strings, dtypes and tuples happen to be one object. A persistent id stands in for each, to hide that."""

    @functools.cached_property
    def _seen(self) -> dict[Any, Any]:
        return {}

    def persistent_id(self, value: Any) -> Any:
        if type(value) in (str, bytes):
            return self._seen.setdefault((type(value), value), value)
        if isinstance(value, np.dtype) and value.metadata is None and not value.hasobject:
            # Equality overlooks the metadata of fields.
            return self._seen.setdefault((value, value.names and pickle.dumps(value)), value)
        return self._first_equal(value) if type(value) is tuple and value else None

    def _first_equal(self, items: tuple[Any, ...]) -> tuple[Any, ...]:
        """Of the tuples seen so far, the first that could take this one's place."""
        seen, remaining = self._seen, [items]
        while remaining:  # Recursion would refuse tuples that pickle can take.
            if id(outer := remaining[-1]) in seen:
                remaining.pop()
            elif inner := [each for each in outer if type(each) is tuple and each and id(each) not in seen]:
                remaining += inner
            else:
                first = seen.setdefault((tuple, *map(self._key_of, outer)), outer)
                seen[id(outer)] = first, outer  # Held, so that its id stays its own.
        return cast(tuple[Any, ...], seen[id(items)][0])

    def _key_of(self, item: Any) -> object:
        """Equality would take 1 for True, and 0.0 for -0.0."""
        if type(item) in (int, float):
            return marshal.dumps(item, 2)
        return id(item if (stand_in := self.persistent_id(item)) is None else stand_in)


class _CanonicalValuePickler(Canonical, _ValuePickler):
    pass


class _ReplyPickler(_ValuePickler):
    may_be_resized = is_reply = True


class Serialized(Block):
    """A value ready to send. Its arrays must not change until it has gone.

    With `canonical`, equal values give equal bytes, in any process, unless they hold sets or code.
    `on_progress` is called for about every 64 KiB that is pickled.
    """

    handles: list[Any]
    """Those that the value holds."""
    pins: object = None
    """Keeps alive what the workers must still have when they load the value."""

    def __init__(self, value: object, canonical: bool = False, on_progress: Progress | None = None) -> None:
        pickler = (_CanonicalValuePickler if canonical else _ValuePickler)(on_progress)
        super().__init__(pickler.write(bundled(value)), canonical)
        self.handles = pickler.handles

    @classmethod
    def of(cls, bodies: list[Body], handles: list[Any], canonical: bool = False) -> Self:
        """From what another pickler wrote."""
        serialized = cls.__new__(cls)
        Block.__init__(serialized, bodies, canonical)
        serialized.handles = handles
        return serialized

    @classmethod
    def of_shared(cls, value: object, on_progress: Progress) -> Self:
        """Of a value that other threads may go on changing."""
        pickler = _ReplyPickler(on_progress)
        return cls.of(pickler.write(bundled(value)), pickler.handles)
