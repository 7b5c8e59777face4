"""Finds where a table, with the tables in it, lists a class, and has another process's table do the same."""

from __future__ import annotations

import gc
import itertools
import weakref
from collections import UserDict
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from oarlock._codec.names import name_of
from oarlock._native import is_plain

Listing = tuple[tuple[Any, ...], Any]
"""The keys that lead to an entry, the last being `_IN_LIST` for a list's item, and the entry's pattern."""
_IN_LIST = _THE_CLASS = Ellipsis
_DEPTH = 3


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


def is_table(value: Any) -> bool:
    kind = type(value)
    return kind is list or issubclass(kind, dict | weakref.WeakValueDictionary) or UserDict in kind.__mro__


def _tables_in(table: Any, keys: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], Any, Any]]:
    """Each after the keys that lead to it, and before a copy of it."""
    if type(table) is list:
        yield keys, table, table.copy()
        return
    table = table.data if UserDict in type(table).__mro__ else table
    yield keys, table, (copy := dict(dict.items(table) if isinstance(table, dict) else table.items()))
    for key, each in copy.items() if len(keys) < _DEPTH else ():
        if is_table(each) and is_data(key):
            yield from _tables_in(each, (*keys, key))


def _holds(value: Any, cls: type, depth: int = _DEPTH) -> bool:
    """As an instance, a tuple, a record or a partial does."""
    if value is cls or not depth or is_plain(value) or issubclass(type(value), type | ModuleType):
        return value is cls
    parts = [value.__closure__] if type(value) is FunctionType else gc.get_referents(value)
    return any(_holds(each, cls, depth - 1) for each in parts)


def _pattern_of(value: Any, cls: type) -> Any:
    """None unless the receiver could make the value from it."""
    if type(value) is tuple and all(each is cls or is_data(each) for each in value):
        return tuple(_THE_CLASS if each is cls else each for each in value)
    return _THE_CLASS if value is cls else None


def _entries_for(cls: type, root: Any) -> Iterator[tuple[Listing, Any, Any]]:
    """Each with its table and its value."""
    for keys, table, copy in _tables_in(root):
        for key, value in ((_IN_LIST, each) for each in copy) if type(copy) is list else copy.items():
            if not is_table(value) and _holds(value, cls) and (key is _IN_LIST or is_data(key)):
                yield ((*keys, key), _pattern_of(value, cls)), table, value


def listings_of(cls: type, root: Any) -> list[Listing]:
    return [listing for listing, _, _ in _entries_for(cls, root)]


class Correction:
    """Make it before the class, since it remembers the entries that the class may displace."""

    def __init__(self, root: Any, wanted: list[Listing]) -> None:
        self._root, self._wanted = root, wanted
        self._before = {keys: copy for keys, _, copy in _tables_in(root)}

    def apply(self, cls: type) -> None:
        missing, misplaced = list(self._wanted), []
        for listing, table, value in list(_entries_for(cls, self._root)):
            if listing in missing:
                missing.remove(listing)
            else:
                self._take_out(listing[0], table, value)
                misplaced.append(value)
        for keys, pattern in missing:
            if type(pattern) is tuple:
                self._put(keys, tuple(cls if each is _THE_CLASS else each for each in pattern))
            elif pattern is _THE_CLASS or misplaced:
                self._put(keys, cls if pattern is _THE_CLASS else misplaced[0])

    def _take_out(self, keys: tuple[Any, ...], table: Any, value: Any) -> None:
        if keys[-1] is _IN_LIST:
            table[:] = [each for each in table if each is not value]
        elif keys[-1] in (before := self._before.get(keys[:-1], ())):
            table[keys[-1]] = before[keys[-1]]
        else:
            del table[keys[-1]]

    def _put(self, keys: tuple[Any, ...], value: Any) -> None:
        table = self._root
        for key, following in itertools.pairwise(keys):
            table = table.setdefault(key, [] if following is _IN_LIST else {})
        if keys[-1] is _IN_LIST:
            table.append(value)
        else:
            table[keys[-1]] = value
