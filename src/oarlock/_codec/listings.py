"""Finds where a table, with the tables in it, lists a class, and has another process's table do the same."""

from __future__ import annotations

import enum
import gc
import itertools
import weakref
from collections import UserDict, UserList, deque
from collections.abc import Container, Iterator
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from oarlock._codec.names import name_of
from oarlock._native import is_plain

Listing = tuple[tuple[Any, ...], Any]
"""The keys that lead to an entry, and the entry's pattern."""
Place = tuple[Any, ...]
"""The keys that lead to a table."""
_THE_CLASS = Ellipsis
_DEPTH = 3
_COLLECTIONS = list, set, deque, weakref.WeakSet, UserList
_MAPPINGS = dict, weakref.WeakValueDictionary, weakref.WeakKeyDictionary, UserDict
_TABLE_IDS = frozenset(map(id, _COLLECTIONS + _MAPPINGS))


@dataclass(frozen=True)
class _Item:
    """In place of a key, for an item of a collection."""

    kind: type


@dataclass(frozen=True)
class _Data:
    """The pattern of a value that has the class's name, or has the class as its key."""

    value: Any


class Attributes:
    """Those of a class, a module or an object, as a table."""

    def __init__(self, holder: Any, own: Any, fixed: Container[str]) -> None:
        """`own` is its live `__dict__`. The `fixed` names are in the library's code, so are no keys."""
        self._holder, self._own, self._fixed = holder, own, fixed

    def items(self) -> list[tuple[str, Any]]:
        return [
            item for item in self._own.copy().items() if item[0] not in self._fixed and not is_table(item[1])
        ]

    def __setitem__(self, name: str, value: Any) -> None:
        self._own.update({name: value}) if type(self._own) is dict else setattr(self._holder, name, value)

    def __delitem__(self, name: str) -> None:
        self._own.pop(name) if type(self._own) is dict else delattr(self._holder, name)


def is_data(value: Any) -> bool:
    """Whether it is made of constants and of what travels by name, so that it cannot lead to a class."""
    remaining, seen = [value], set()
    for each in remaining:
        if type(each) not in (tuple, list, set, frozenset, dict):
            if not (is_plain(each) or (isinstance(each, type | FunctionType) and name_of(each))):
                return False
        elif id(each) not in seen:
            seen.add(id(each))
            remaining += [*each, *each.values()] if type(each) is dict else each
    return True


def _is_key(value: Any) -> bool:
    """For an entry. The members of an enum that lead to inner tables are as likely to be stages of work."""
    return is_data(value) or (issubclass(type(value), enum.Enum) and bool(name_of(type(value))))


def _kind_of(value: Any, kinds: tuple[type, ...]) -> type | None:
    """It asks no abstract class, whose hooks could run anything."""
    ancestors = set(map(id, type(value).__mro__))
    return next((kind for kind in kinds if id(kind) in ancestors), None)


def is_table(value: Any) -> bool:
    return not _TABLE_IDS.isdisjoint(map(id, type(value).__mro__))


def _tables_in(table: Any, keys: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], Any, Any]]:
    """Each after the keys that lead to it, and before a copy of it."""
    table = table.data if _kind_of(table, (UserDict, UserList)) else table
    if kind := _kind_of(table, _COLLECTIONS):
        yield keys, table, list(kind.__iter__(table))  # type: ignore[attr-defined]
        return
    yield keys, table, (copy := dict(dict.items(table) if isinstance(table, dict) else table.items()))
    for key, each in copy.items() if len(keys) < _DEPTH else ():
        if is_table(each) and is_data(key):
            yield from _tables_in(each, (*keys, key))


def _holds(value: Any, cls: type, depth: int = _DEPTH) -> bool:
    """As an instance, a tuple, a record or a partial does."""
    if value is cls or not depth or is_plain(value) or issubclass(type(value), type | ModuleType):
        return value is cls
    if type(value) is weakref.ref:
        return value() is cls
    parts = [value.__closure__] if type(value) is FunctionType else gc.get_referents(value)
    return any(_holds(each, cls, depth - 1) for each in parts)


def _pattern_of(value: Any, cls: type) -> Any:
    """None unless the receiver could make the value from it."""
    if type(value) is tuple and all(each is cls or is_data(each) for each in value):
        return tuple(_THE_CLASS if each is cls else each for each in value)
    return _THE_CLASS if value is cls else None


def _entries_for(cls: type, root: Any) -> Iterator[tuple[Listing, Any, Any]]:
    """Each with its table and its value."""
    names = cls.__name__, cls.__qualname__, f"{cls.__module__}.{cls.__qualname__}"
    depth = 1 if type(root) is Attributes else _DEPTH
    for keys, table, copy in _tables_in(root):
        kind = _kind_of(table, _COLLECTIONS)
        for key, value in ((_Item(kind), each) for each in copy) if kind else copy.items():
            if key is cls:
                if type(value) is str:  # A key, more likely than a number that each process has its own of.
                    yield ((*keys, _THE_CLASS), _Data(value)), table, value
            elif type(value) is str:
                if value in names and not kind and type(root) is not Attributes and is_data(key):
                    yield ((*keys, key), _Data(value)), table, value
            elif _holds(value, cls, depth) and not is_table(value) and (kind or _is_key(key)):
                yield ((*keys, key), _pattern_of(value, cls)), table, value


def listings_of(cls: type, root: Any) -> list[Listing]:
    return [listing for listing, _, _ in _entries_for(cls, root)]


def _may_be_a_note(listing: Listing) -> bool:
    """Libraries keep sets and queues of the classes that this process has dealt with, or has yet to."""
    return type(last := listing[0][-1]) is _Item and last.kind is not list


class Differences(NamedTuple):
    """The tables of a registry that have a class on one side only, where it has displaced nothing."""

    is_listed: bool
    """Whether any table of it has the class here."""
    only_here: set[Place]
    only_there: set[Place]


class Correction:
    """Make it before the class, since it remembers the entries that the class may displace."""

    def __init__(self, root: Any, wanted: list[Listing]) -> None:
        self._root, self._wanted = root, wanted
        self._before = {keys: copy for keys, _, copy in _tables_in(root)}

    def differences(self, cls: type) -> Differences:
        if type(self._root) is Attributes:
            return Differences(False, set(), set())
        own = listings_of(cls, self._root)
        here, there = ({keys[:-1] for keys, _ in each} for each in (own, self._wanted))
        displacing = {keys[:-1] for keys, _ in own if self._displaces(keys)}
        return Differences(bool(own), here - there - displacing, there - here)

    def _displaces(self, keys: tuple[Any, ...]) -> bool:
        return type(keys[-1]) is not _Item and keys[-1] in self._before.get(keys[:-1], ())

    def apply(self, cls: type, stages: set[Place] | None) -> None:
        """`stages` is None unless the class is at another stage of the library's work than on the sender.

        It then stays as it is in those tables, and enters another only in place of one that it leaves.
        """
        missing, misplaced = list(self._wanted), []
        entries = list(_entries_for(cls, self._root))
        for listing, table, value in entries:
            if listing in missing:
                missing.remove(listing)
            elif listing[0][:-1] in (stages or ()):
                continue
            elif listing[0][-1] is not _THE_CLASS and (self._wanted or not _may_be_a_note(listing)):
                self._take_out(listing[0], table, value)
                misplaced.append(value)
        if stages is not None:
            used = {keys[:-1] for (keys, _), _, _ in entries}
            missing = [each for each in missing if each[0][:-1] not in stages]
            missing = [each for each in missing if misplaced or each[0][:-1] in used]
        if type(self._root) is Attributes and len(missing) > len(misplaced):
            # The script has set some of them, so none may replace what this process has.
            missing = [each for each in missing if misplaced and each[0][0] not in self._before[()]]
        for keys, pattern in missing:
            if not entries and (type(pattern) is _Data or _may_be_a_note((keys, pattern))):
                continue  # Nothing shows that the hook, and not the script, made that entry.
            if type(pattern) is tuple:
                self._put(keys, tuple(cls if each is _THE_CLASS else each for each in pattern))
            elif type(pattern) is _Data:
                self._put(tuple(cls if each is _THE_CLASS else each for each in keys), pattern.value)
            elif pattern is _THE_CLASS or misplaced:
                self._put(keys, cls if pattern is _THE_CLASS else misplaced[0])

    def _take_out(self, keys: tuple[Any, ...], table: Any, value: Any) -> None:
        if type(keys[-1]) is not _Item:
            if self._displaces(keys):
                table[keys[-1]] = self._before[keys[:-1]][keys[-1]]
            else:
                del table[keys[-1]]
        elif hasattr(table, "discard"):
            table.discard(value)
        else:
            del table[[each is value for each in table].index(True)]

    def _put(self, keys: tuple[Any, ...], value: Any) -> None:
        table = self._root
        for key, following in itertools.pairwise(keys):
            table = table.setdefault(key, following.kind() if type(following) is _Item else {})
        if type(keys[-1]) is not _Item:
            table[keys[-1]] = value
        else:
            (table.add if hasattr(table, "discard") else table.append)(value)
