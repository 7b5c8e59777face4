"""The process's registry of classes that travel by value: one class for each `class` statement.

A class has a uid, a skeleton, and *updates* that set or delete its attributes. Each attribute has a version,
and is set here only when a higher one arrives. So an update may come twice, on several streams or in any
order, and what this process has since stored in the class stays until the class's owner changes it.

A record keeps the updates as they arrived, so a worker passes on the owner's class and never its own copy.
No record keeps its class alive.
"""

from __future__ import annotations

import contextlib
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any, NamedTuple

from oarlock._codec import cached, enums, skeletons
from oarlock._codec.blocks import load
from oarlock._codec.identity import WeakIdentityMap, new_uid
from oarlock._compat.classes import reorder_attributes

BASES, VIRTUAL_BASES, VIRTUAL_SUBCLASSES, ORDER = (
    "<bases>",
    "<virtual bases>",
    "<virtual subclasses>",
    "<order>",
)
"""Parts of a class that are not in its `__dict__`, but are updated as its attributes are."""
NAMED = "<named>"
"""Before an attribute's name, for the objects in it that the program has other names for."""


class Update(NamedTuple):
    serial: int
    """Rises with each update of the class. The skeleton's is 0."""
    versions: dict[str, int]
    """The attributes that it covers."""
    block: bytes
    dependencies: tuple[bytes, ...]
    """The uids of the classes that `block` refers to."""


Export = tuple[bytes, list[tuple[Any, ...]]]
"""A class's uid and some of its updates, in types that `marshal` can write."""


class Registry:
    def __init__(self) -> None:
        self.lock = threading.RLock()
        """Held while a class is built, updated or compared with its record."""
        self.by_uid: weakref.WeakValueDictionary[bytes, ClassRecord] = weakref.WeakValueDictionary()
        self.by_class: WeakIdentityMap[ClassRecord] = WeakIdentityMap()
        self.holdings = 0
        """Grows whenever workers may have got a class with other mutable objects."""
        os.register_at_fork(after_in_child=lambda: setattr(self, "lock", threading.RLock()))


registry = Registry()


class ClassRecord:
    def __init__(self, uid: bytes, original: type | None = None) -> None:
        self.uid, self.is_original = uid, original is not None
        self.updates: list[Update] = []
        """Oldest first: the skeleton, and each that is the latest to cover some attribute."""
        self.serial = -1
        self.methods: weakref.WeakValueDictionary[bytes, FunctionType] = weakref.WeakValueDictionary()
        """By uid, the functions that the attributes hold."""
        self.fingerprints: dict[str, tuple[list[int], bytes]] = {}
        """On the class's owner, what each attribute was like at its latest update."""
        self.held: list[Any] = []
        """The objects in `fingerprints` that cannot lead to the class, so that no other gets their ids."""
        self.dependencies: list[ClassRecord] = []
        self.namespaces: set[object] = set()
        """Keeps the uids of its methods' globals."""
        self.remembered: dict[str, list[Callable[[], Any]]] = {}
        """By attribute, the objects that came in it and have cached properties, and what those may share."""
        self.named: dict[str, list[int]] = {}
        self.named_ids: dict[str, list[int]] = {}
        """On the class's owner, by attribute, the positions and ids of the objects that workers remember."""
        self.objects: dict[int, str] = {}
        """On the class's owner, by id, the attribute in which it last held each mutable object."""
        self.sharers: list[str] = []
        self.simple: set[int] = set()
        self.bounds: Any = None
        """The attributes that held any; the ids of those that constants.py keeps as one; where arrays lay."""
        self.is_controllers = False
        """Whether a command has brought it."""
        self.is_used = False
        """Whether a command has named the class, so that workers may have objects of it."""
        self.has_crossed = False
        """Whether this worker has sent it to another, or had it from one, which the controller cannot see."""
        self.failure = ""
        """On a worker that has not used the class, why its latest change could not be loaded."""
        self._order: tuple[str, ...] = ()
        self._applied: dict[str, int] = {}
        self._applied_serial = -1
        self._is_applying = False
        self._class: weakref.ref[type] | None = None
        registry.by_uid[uid] = self
        if original is not None:
            self._attach(original)

    def _attach(self, cls: type) -> None:
        self._class, self._applied = weakref.ref(cls), {}
        registry.by_class.set(cls, self)

    def existing(self) -> type | None:
        return self._class() if self._class else None

    def add(self, updates: Iterable[Update], is_applied: bool = False) -> None:
        merged = {update.serial: update for update in (*updates, *self.updates)}
        latest = {name: serial for serial in sorted(merged) for name in merged[serial].versions}
        self.updates = [merged[serial] for serial in sorted({0, *latest.values()})]
        self.serial = self.updates[-1].serial
        if is_applied:
            self._applied, self._applied_serial = self.versions(), self.serial

    def link(self) -> None:
        """Keeps the records that the updates need, and lets go of the others."""
        needed = {uid for update in self.updates for uid in update.dependencies}
        self.dependencies = [record for uid in sorted(needed) if (record := registry.by_uid.get(uid))]

    def family(self) -> list[ClassRecord]:
        """This record, and all that it needs."""
        found = [self]
        for record in found:
            found += [each for each in record.dependencies if each not in found]
        return found

    def versions(self) -> dict[str, int]:
        return {name: version for update in self.updates for name, version in update.versions.items()}

    def applied(self) -> list[tuple[str, int]]:
        """The versions of the attributes that the class has here."""
        return sorted(self._applied.items())

    def export(self, after_serial: int = -1) -> Export:
        return self.uid, [tuple(update) for update in self.updates if update.serial > after_serial]

    def materialize(self) -> type:
        """The class, built and updated if need be. After an error, as from an import, it tries again."""
        if self._applied_serial == self.serial and (cls := self.existing()) is not None:
            return cls
        with registry.lock:
            if (cls := self.existing()) is None:
                described = load(self.updates[0].block)
                # A base that lists its subclasses has built this one meanwhile.
                if (cls := self.existing()) is None:
                    self._applied_serial = -1
                    self._attach(cls := skeletons.build(_is_copy, *described))
            if not self._is_applying:
                self._is_applying = True
                try:
                    self._apply()
                finally:
                    self._is_applying = False
            return cls

    def _apply(self) -> None:
        serial = self.serial
        for update in self.updates[1:]:
            if any(self._is_due(name, version) for name, version in update.versions.items()):
                load(update.block)  # It calls `assign` for each attribute.
        if (cls := self.existing()) is not None:
            reorder_attributes(cls, self._order)
        self._applied_serial = serial

    def _is_due(self, name: str, version: int) -> bool:
        return self._applied.get(name, 0) < version

    def assign(
        self, name: str, version: int, box: tuple[Any, ...], remembered: list[Any], named: list[Any]
    ) -> None:
        if not self._is_due(name, version):
            return
        cls: Any = self.existing()
        if name.startswith(enums.PREFIX):
            enums.assign(cls, name, box)
        elif name.startswith(cached.PREFIX):
            cached.assign(self.remembered, name, box)
        elif name == ORDER:
            self._order = box[0]
        elif name == BASES:
            if list(map(id, cls.__bases__)) != list(map(id, box[0])):
                skeletons.set_attribute(cls, "__bases__", box[0])
        elif name == VIRTUAL_BASES:
            for base in box[0] if box else ():
                base.register(cls)
        elif name == VIRTUAL_SUBCLASSES:
            for subclass in box[0] if box else ():
                cls.register(subclass)
        elif box:
            skeletons.set_attribute(cls, name, box[0])
        else:
            skeletons.delete_attribute(cls, name)
        self.remembered[name] = [cached.reference(each, self.is_controllers) for each in remembered]
        self.remembered[NAMED + name] = [cached.named(each) for each in named if self.is_controllers]
        self._applied[name] = version

    def use(self) -> None:
        """For a command that brings all of the class's variables itself."""
        for each in self.family():
            each.is_used, each.failure = True, ""


def _is_copy(cls: type) -> bool:
    return registry.by_class.get(cls) is not None


def is_half_built(cls: type) -> bool:
    """Whether its first attributes are still arriving."""
    record = registry.by_class.get(cls)
    return record is not None and record._is_applying and record._applied_serial < 0


def record_of(cls: type) -> ClassRecord:
    """A class that has no record yet is this process's own."""
    if record := registry.by_class.get(cls):
        return record
    with registry.lock:
        return registry.by_class.get(cls) or ClassRecord(new_uid(), cls)


def receive(exports: Iterable[Export]) -> list[ClassRecord]:
    """Adds updates to the registry, and runs no user code. The caller keeps the records alive."""
    with registry.lock:
        records = []
        for uid, updates in exports:
            records.append(record := registry.by_uid.get(uid) or ClassRecord(uid))
            record.add(Update(*update) for update in updates)
        for record in records:
            record.link()
        return records


@contextlib.contextmanager
def held_back(records: list[ClassRecord]) -> Iterator[None]:
    """Meanwhile the classes that are already here stay as they are. Call it with the lock held."""
    live = [each for each in records if each.existing() is not None and not each._is_applying]
    try:
        for each in live:
            each._is_applying = True
        yield
    finally:
        for each in live:
            each._is_applying = False


def class_for(uid: bytes) -> type:
    return registry.by_uid[uid].materialize()


def class_to_use(uid: bytes) -> type:
    """For a value that relies on an earlier command to have brought the class's variables."""
    cls = (record := registry.by_uid[uid]).materialize()
    if record.failure:
        raise RuntimeError(f"class {cls.__qualname__} could not be brought up to date here: {record.failure}")
    if not record.is_used:
        record.use()
    return cls


def assign(uid: bytes, name: str, version: int, box: tuple[Any, ...], *remembered: list[Any]) -> None:
    """Sets an attribute to the value in `box`, or deletes it if that is empty."""
    registry.by_uid[uid].assign(name, version, box, *remembered)
