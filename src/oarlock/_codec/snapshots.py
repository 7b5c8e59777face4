"""Finds what the owner of a class has changed since it was last sent, and writes that as an update.

An attribute has changed if it is another object or pickles differently. Methods, constants and the
standard library's own tables are compared by identity alone, so they cost a command almost nothing.
"""

from __future__ import annotations

import abc
import contextlib
import enum
import functools
import logging
import pickle
import re
import sys
from collections.abc import Mapping
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from oarlock import _compat
from oarlock._codec import cells, classes, functions, methods, skeletons
from oarlock._codec.blocks import Block
from oarlock._codec.classes import ClassRecord, Update, record_of, registry
from oarlock._codec.names import name_of
from oarlock._codec.pickler import Call, Handle, Pickler
from oarlock._native import is_plain, is_unchanged, make_guard

_CACHED_FUNCTION = type(functools.cache(id))
_IMMUTABLE = (
    type,
    str,
    bytes,
    complex,
    range,
    enum.Enum,
    ModuleType,
    Handle,
    re.Pattern,
    np.number,
    logging.Logger,
)
_HASHED_BYTES = 1 << 20


class UidPickler(Pickler):
    """Writes a class as its uid. The caller sees to it that the receiver has `classes`."""

    def __init__(self) -> None:
        super().__init__()
        self.classes: list[type] = []

    def reduce_class(self, cls: type) -> Any:
        self.classes.append(cls)
        return classes.class_for, (record_of(cls).uid,)


class _AttributePickler(UidPickler):
    """Every function that it meets becomes a method of the class."""

    def __init__(self, record: ClassRecord) -> None:
        super().__init__()
        self.record = record
        self.methods: list[FunctionType] = []

    def reduce_function(self, function: FunctionType) -> Any:
        self.methods.append(function)
        record = self.record
        arguments = (
            record.uid,
            methods.method_uid(record, function),
            Call(functions.Definition, *functions.describe(function)),
            methods.namespace_of(record, function.__globals__).uid,
            cells.cell_uids(function),
            self.early_globals(function),
        )
        return methods.build, arguments, methods.fixed_part(function), None, None, methods.fill

    def early_globals(self, function: FunctionType) -> dict[str, Any]:
        read = {} if methods.is_fixed(function) else methods.globals_read(function)
        return {name: each for name, each in read.items() if is_plain(each) or _is_named_module(each)}

    def reducer_override(self, value: Any) -> Any:
        if type(value) is _CACHED_FUNCTION and not name_of(value):
            return _cached, (value.__wrapped__, value.cache_parameters())
        if type(value) is functools.singledispatchmethod:
            return _dispatching, (value.func, dict(value.dispatcher.registry))
        return super().reducer_override(value)


def _is_named_module(value: Any) -> bool:
    return isinstance(value, ModuleType) and bool(name_of(value))


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _dispatching(function: Any, implementations: dict[type, Any]) -> Any:
    method = functools.singledispatchmethod(function)
    for kind, implementation in implementations.items():
        method.register(kind, implementation)
    return method


class _FingerprintPickler(_AttributePickler):
    """Writes the same bytes for as long as a value is unchanged. They are hashed, and never loaded."""

    def early_globals(self, function: FunctionType) -> dict[str, Any]:
        return {}

    def reduce_handle(self, handle: Handle) -> Any:
        self.handles.append(handle)
        return int, (id(handle), handle.key)

    def reducer_override(self, value: Any) -> Any:
        return (int, (id(value),)) if type(value) is CodeType else super().reducer_override(value)

    def fingerprint(self, value: Any) -> bytes:
        self.dump(value)
        if not self.buffers and len(self.text) == 1:
            return xxh3_128_digest(self.text[0])
        block, digest = Block(self.written()), xxh3_128()
        for start in range(0, block.size_bytes, _HASHED_BYTES):
            digest.update(block.read(start, min(start + _HASHED_BYTES, block.size_bytes)))
        return digest.digest()

    def reset(self) -> None:
        self.clear_memo()
        for collected in (self.text, self.buffers, self.bodies, self.handles, self.classes, self.methods):
            collected.clear()


def _is_data(name: str, value: Any) -> bool:
    """Whether the attribute is one whose contents can change."""
    kind = type(value)
    if name in _compat.CLASS_TABLES or name in (classes.MEMBERS, classes.VIRTUAL_SUBCLASSES):
        return False
    if name.startswith("__") and name.endswith("__"):
        return kind in (dict, list, set)
    if kind in (tuple, frozenset):
        return any(_is_data("", item) for item in value)
    if hasattr(kind, "__get__") and kind.__module__.partition(".")[0] in sys.stdlib_module_names:
        return False
    if kind is BuiltinFunctionType:
        return not isinstance(value.__self__, type | ModuleType | None)
    return not (is_plain(value) or kind is object or isinstance(value, _IMMUTABLE))


class _Attribute(NamedTuple):
    value: Any
    fingerprint: tuple[int, bytes]
    methods: list[FunctionType]
    classes: list[type]
    handles: list[Any]


def _attributes_of(cls: type) -> dict[str, Any]:
    own = dict(vars(cls))
    found = {name: value for name, value in own.items() if not skeletons.is_made_with_class(cls, name, value)}
    found["__annotations__"] = _compat.annotations_of(cls)
    if isinstance(cls, abc.ABCMeta):
        found[classes.VIRTUAL_SUBCLASSES] = _compat.virtual_subclasses(cls)
    if isinstance(cls, enum.EnumType):
        members = _compat.enum_members(cls)
        found |= _compat.enum_attributes(cls)
        found[classes.MEMBERS] = {name: _compat.enum_member_state(each) for name, each in members.items()}
    return found


class Snapshot:
    """A class as it is now. Making one brings the class's record up to date.

    With `adopt`, the class has just arrived, so how it is now counts as unchanged.
    """

    def __init__(self, cls: type, adopt: bool = False) -> None:
        self.cls, self.record = cls, record_of(cls)
        with registry.lock:
            of_class = make_guard((cls,), None)
            values = _attributes_of(cls)
            self._data = [value for name, value in values.items() if _is_data(name, value)]
            # First, so that a change by another thread meanwhile makes this snapshot stale, and is not lost.
            with contextlib.suppress(Exception):
                self._data_digest = _FingerprintPickler(self.record).fingerprint(self._data)
            attributes = {name: self._inspect(name, value) for name, value in values.items()}
            skeleton = _AttributePickler(self.record)
            bodies = skeleton.write(skeletons.describe(cls))
            if not adopt:
                if not self.record.updates:
                    self.record.add([_update(0, {}, skeleton, Block(bodies))], is_applied=True)
                self._record_changes(attributes)
            self.record.fingerprints = {name: each.fingerprint for name, each in attributes.items()}
            self.serial, self.has_data = self.record.serial, bool(self._data)
            of_record = make_guard(((vars(self.record), "serial", ...),), None)
        methods.note_owner(cls)
        parts: list[Any] = [skeleton, *attributes.values()]
        others = {id(each): each for part in parts for each in part.classes if each is not cls}
        self.dependencies: list[type] = list(others.values())
        self.handles = [handle for part in parts for handle in part.handles]
        self.methods = list(dict.fromkeys(each for part in parts for each in part.methods))
        self.guard = joined([of_class, of_record, make_guard((*self.methods,), None)])
        self.size_bytes = sum(len(update.block) for update in self.record.updates)
        self._idle: list[_FingerprintPickler] = []

    def is_current(self) -> bool:
        if not is_unchanged(self.guard, None):
            return False
        if not self._data:
            return True
        try:
            pickler = self._idle.pop()
        except IndexError:
            pickler = _FingerprintPickler(self.record)
        try:
            if pickler.fingerprint(self._data) != self._data_digest:
                return False
        except Exception:  # A new snapshot will say which attribute it was.
            return False
        pickler.reset()
        self._idle.append(pickler)
        return True

    def _inspect(self, name: str, value: Any) -> _Attribute:
        pickler, is_data = _FingerprintPickler(self.record), _is_data(name, value)
        try:
            digest = pickler.fingerprint(value)
        except (TypeError, AttributeError, RecursionError, pickle.PicklingError) as error:
            raise TypeError(
                f"class {self.cls.__qualname__} cannot be sent, because of its attribute {name!r}: {error}. "
                "Set that attribute on the workers, or move the class to a module that they can import."
            ) from error
        fingerprint = id(value) if is_data else 0, digest
        return _Attribute(value, fingerprint, pickler.methods, pickler.classes, pickler.handles)

    def _record_changes(self, attributes: dict[str, _Attribute]) -> None:
        record = self.record
        before, serial = record.fingerprints, record.serial
        changed = [name for name in before if name not in attributes]
        changed += [name for name, each in attributes.items() if before.get(name) != each.fingerprint]
        # An update that holds a replaced value is written again without it, for later sessions and streams.
        stale = [update for update in record.updates if not update.versions.keys().isdisjoint(changed)]
        kept = {name: at for update in stale for name, at in update.versions.items() if name not in changed}
        updates = []
        for versions in filter(None, (kept, dict.fromkeys(changed, serial + 2))):
            boxes = {name: (attributes[name].value,) if name in attributes else () for name in versions}
            # Data goes last, since unpickling it may need the methods.
            order = sorted(boxes, key=lambda name: any(_is_data(name, value) for value in boxes[name]))
            pickler = _AttributePickler(record)
            calls = [Call(classes.assign, record.uid, name, versions[name], boxes[name]) for name in order]
            block = Block(pickler.write(calls))
            updates.append(_update(serial + 1 + (versions is not kept), versions, pickler, block))
        record.add(updates, is_applied=True)
        record.link()


def joined(guards: list[list[Any]]) -> list[Any]:
    """A guard that holds while all of these do."""
    return [sum((each[0] for each in guards), ()), *(seen for each in guards for seen in each[1:])]


def _update(serial: int, versions: dict[str, int], pickler: UidPickler, block: Block) -> Update:
    return Update(serial, versions, block.whole(), tuple(record_of(cls).uid for cls in pickler.classes))


def family_of(cls: type, cached: Mapping[int, Snapshot]) -> list[Snapshot]:
    """Current snapshots of the class and of all that it needs: bases, metaclasses, and those it holds."""
    family: dict[int, Snapshot] = {}
    remaining = [cls]
    while remaining:
        if id(each := remaining.pop()) not in family:
            snapshot = cached.get(id(each))
            snapshot = family[id(each)] = snapshot if snapshot and snapshot.is_current() else Snapshot(each)
            remaining += snapshot.dependencies
    return list(family.values())
