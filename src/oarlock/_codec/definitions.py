"""What one stream's workers have been sent of functions and classes, and the sending of the rest.

Something counts as sent only once its command has been issued, so no thread can overtake a definition.
Threads may send the same thing twice, which does no harm.

The tables are bounded. The workers drop a function's definition once no table or call in progress holds it.
They drop a class only when it has died here, so the state that they keep in it never depends on a cache.
"""

from __future__ import annotations

import contextlib
import itertools
import sys
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from types import FunctionType
from typing import Any

from oarlock import _compat
from oarlock._codec import functions, methods
from oarlock._codec.blocks import Block
from oarlock._codec.classes import Export, registry
from oarlock._codec.identity import WeakIdentityMap
from oarlock._codec.names import head_of
from oarlock._codec.pickler import is_ordinary
from oarlock._codec.snapshots import Snapshot, UidPickler, family_of, joined
from oarlock._codec.values import Serialized
from oarlock._native import is_unchanged, make_guard

MAX_ENTRIES, MAX_BYTES = 1024, 16 << 20
"""Of functions and classes together. Beyond either, the tables start afresh."""
_PICKLE_HOOKS = {"__reduce__", "__reduce_ex__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"}
_PICKLE_HOOKS |= {"__slots__", "__getattribute__", "__getattr__", "__class__"}


class _Pin(bytearray):
    """Workers keep a definition while its pin lives. It holds its head, so a payload keeps it alive."""


class SentFunction:
    """A definition that the workers have. It serves every function with the same code and labels.

    It includes the globals that are modules, since those are only names.
    """

    def __init__(self, function: FunctionType, number: int) -> None:
        self.number, self.info, self.pin = (
            number,
            functions.code_info(function.__code__),
            _Pin(head_of(number)),
        )
        self._labels = functions.labels_of(function)
        self._annotations = dict(_compat.function_annotations(function))
        self.classes: list[type] | None = None
        """Those in its annotations."""
        self.may_be_method = function.__qualname__.rpartition(".")[0][-1:] not in ">"
        self._names = () if functions.library_of(function) else self.info.globals
        self.imports = functions.split_globals(function.__globals__, self._names, [self.info])[1]
        self.globals = [name for name in self._names if name not in self.imports[::2]]
        """Those that each call captures, if they are defined."""
        self.guard: list[Any] = []
        """A quick sign that it serves a function. When that fails, `serves` decides."""

    def serves(self, function: FunctionType) -> bool:
        annotations, namespace = _compat.function_annotations(function), function.__globals__
        # Before the comparison, so that a change by another thread meanwhile makes it fail.
        seen = make_guard(functions.guarded(namespace, self._names), function)
        imports = functions.split_globals(namespace, self._names, [self.info])[1]
        now = functions.labels_of(function), annotations, imports
        if is_same := now == (self._labels, self._annotations, self.imports):
            self.guard = seen
        return is_same


class SentClass:
    """A class that the workers have, with all the classes that it needs."""

    def __init__(self, family: list[Snapshot]) -> None:
        self.family, self.cls, self.uid = family, family[0].cls, family[0].record.uid
        self.handles = [handle for each in family for handle in each.handles]
        self.variables = methods.Variables((each.record, one) for each in family for one in each.methods)
        self.guard = joined([each.guard for each in family])
        self.with_data = [each for each in family if each.has_data]
        """It is current while the guard holds and these are."""
        self.data_bytes = sum(each.size_bytes for each in self.with_data)
        """About how much it takes to pickle to find that out."""
        self.is_counted = False
        self.is_ordinary = is_ordinary(self.cls)
        """Whether its instances are left to pickle itself."""
        own = [each.cls for each in family]
        self.is_only_a_dict = self.is_ordinary and all(
            any(each is one for one in own) and _PICKLE_HOOKS.isdisjoint(vars(each))
            for each in self.cls.__mro__[:-1]
        )
        """Whether those rules come down to an instance's class and `__dict__`, while the guard holds."""
        base = getattr(sys.modules.get("torch.nn"), "Module", None)
        self.is_torch_module = any(base in each.cls.__mro__ for each in family)
        """Whether it is or needs a `torch.nn.Module`."""


class Definitions:
    def __init__(self, define: Callable[[Serialized], None]) -> None:
        self._define = define
        self.functions: dict[tuple[int, int, str], SentFunction] = {}
        self.bare: dict[int, tuple[_Pin, list[Any]]] = {}
        """By the id of the code: the pin and guard of a function that captures nothing."""
        self.classes: dict[int, SentClass] = {}
        """By the id of the class."""
        self.methods: dict[int, tuple[FunctionType, type, str]] = {}
        """By id, the methods of those classes, and their names there."""
        self._snapshots: dict[int, Snapshot] = {}
        self.class_changes = 0
        self._serials: WeakIdentityMap[int] = WeakIdentityMap()
        """The latest update that has been sent of each class."""
        self._watchers: set[weakref.ref[Any]] = set()
        self._dropped: deque[int | bytes] = deque()
        self._numbers = itertools.count()
        self._size_bytes = 0

    def captures_nothing(self, function: FunctionType) -> SentFunction | None:
        """The definition that the workers have, if that is all there is to a function that is no method."""
        namespace = function.__globals__
        sent = self.functions.get((id(function.__code__), id(namespace), function.__qualname__))
        if sent is None or function.__closure__ or sent.may_be_method or sent.classes:
            return None
        for name in sent.globals:
            if name in namespace:
                return None
        if not is_unchanged(sent.guard, function) and not sent.serves(function):
            return None
        seen = sent.guard
        if function.__defaults__ or function.__kwdefaults__ or function.__dict__:
            return None
        if namespace.keys().isdisjoint(sent.globals) and is_unchanged(seen, function):
            self.bare[id(function.__code__)] = sent.pin, seen
        return sent

    def send_function(self, function: FunctionType, key: tuple[int, int, str]) -> SentFunction:
        sent, pickler = SentFunction(function, next(self._numbers)), UidPickler()
        block = Block(pickler.write((*functions.describe(function), sent.imports))).whole()
        sent.classes = pickler.classes or None
        for cls in pickler.classes:
            self.send_class(cls)
        self._make_room(len(block))
        self._drop_with(sent.pin, sent.number)
        self.send(definitions={sent.number: block})
        self.functions[key] = sent
        return sent

    def send_class(self, cls: type) -> SentClass:
        """Sends whatever the workers lack of the class, and of the classes that it needs."""
        with registry.lock:
            family = family_of(cls, self._snapshots)
            sent = [(each, self._serials.get(each.cls) or -1) for each in family]
            due = [(each, serial) for each, serial in sent if serial < each.serial]
            exports = [each.record.export(serial) for each, serial in due]
        if new := [each for each in family if id(each.cls) not in self._snapshots]:
            self._make_room(sum(each.size_bytes for each in new))
        if due:
            self.send(exports=exports, handles=[handle for each, _ in due for handle in each.handles])
        for each, serial in due:
            self._serials.set(each.cls, each.serial)
            if serial < 0:
                self._drop_with(each.cls, each.record.uid)
        self._snapshots.update({id(each.cls): each for each in family})
        for owner in [each.cls for each in reversed(family)]:
            for name, method in methods.methods_in(owner):
                self.methods[id(method)] = method, *(methods.known_owner(method) or (owner, name))
        self.bare.clear()  # One of them may now be a method.
        result = self.classes[id(cls)] = SentClass(family)
        self.class_changes += 1
        return result

    def send(
        self,
        definitions: dict[int, bytes] | None = None,
        exports: Sequence[Export] = (),
        variables: Sequence[bytes] = (),
        handles: Sequence[Any] = (),
    ) -> None:
        """`handles` are those that the workers will resolve as they read it."""
        dropped = []
        with contextlib.suppress(IndexError):
            while True:
                dropped.append(self._dropped.popleft())
        try:
            payload = Serialized((definitions or {}, exports, variables, dropped))
            payload.handles = list(handles)
            self._define(payload)
        except BaseException:
            self._dropped += dropped
            raise

    def count_captured(self, classes: list[SentClass], size_bytes: int) -> None:
        """Counts a call's size against the tables if they now keep alive the closures of its classes."""
        if new := [each for each in classes if each.variables.slots and not each.is_counted]:
            for each in new:
                each.is_counted = True
            self._make_room(size_bytes)

    def _drop_with(self, owner: object, key: int | bytes) -> None:
        dropped, watchers = self._dropped, self._watchers

        def drop(_: object) -> None:
            dropped.append(key)
            watchers.discard(watcher)

        watchers.add(watcher := _Watcher(owner, drop))

    def _make_room(self, size_bytes: int) -> None:
        self._size_bytes += size_bytes
        entries = len(self.functions) + len(self._snapshots) + len(self.methods) // 16
        if entries >= MAX_ENTRIES or self._size_bytes > MAX_BYTES:
            for table in (self.functions, self.bare, self.classes, self.methods, self._snapshots):
                table.clear()
            self._size_bytes = 0


class _Watcher(weakref.ref[Any]):
    """An ordinary weak reference compares as its referent does, which a metaclass can redefine."""

    __hash__, __eq__ = object.__hash__, object.__eq__
