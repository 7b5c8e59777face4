"""Keeps a *circular* variable from being stored half filled.

That is a mutable variable, or a constant with a new value, which leads to code that uses it.
Pickle makes a container before its items, and a class among those stores its methods' variables at once. So
such a call first loads the variables that lead to no cycle. Then it loads the circular ones, which the worker
withholds until all are whole.

An *owner* is what stores variables as it is unpickled: a class, or the functions that share its globals.
"""

from __future__ import annotations

import gc
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any

import numpy as np

from oarlock._codec import methods
from oarlock._codec.cells import DEFAULTS
from oarlock._codec.marks import UNKNOWN, Marks
from oarlock._codec.namespaces import release, withhold
from oarlock._codec.pickler import Call
from oarlock._native import is_plain


def _is_flat(value: Any) -> bool:
    """It spares the commonest variables a second pickling."""
    if type(value) in (dict, list, set):
        items = gc.get_referents(value)
        return all(map(is_plain, items)) or all(map(_is_leaf, items))
    return _is_leaf(value)


def _is_leaf(value: Any) -> bool:
    return is_plain(value) or (type(value) is np.ndarray and not value.dtype.hasobject)


def _variables(values: methods.Values) -> Iterator[tuple[tuple[bytes, Any], Any]]:
    """Each after its key for `withhold`."""
    for others, by_name in values[0]:
        for name, value in by_name.items():
            yield (methods.others_in(others)[0], name), value
    for uid, slot, value in values[1]:
        yield (uid, slot), value


def _without(values: methods.Values, keys: set[Any]) -> methods.Values:
    by_namespace = []
    for others, by_name in values[0]:
        uid = methods.others_in(others)[0]
        by_namespace.append(
            (others, {name: each for name, each in by_name.items() if (uid, name) not in keys})
        )
    return by_namespace, [each for each in values[1] if each[:2] not in keys], values[2]


class _Graph:
    def __init__(self, variables: list[tuple[Any, Any, Any]], owners_in: Callable[[Any], set[Any]]) -> None:
        self._variables, self._owners_in = variables, owners_in
        self._found: dict[int, set[Any]] = {}

    def owners_behind(self, value: Any) -> set[Any]:
        """Those in it, those in their variables, and so on."""
        reached, remaining = set[Any](), [value]
        for each in remaining:
            if id(each) not in self._found:
                self._found[id(each)] = self._owners_in(each)
            if new := self._found[id(each)] - reached:
                reached |= new
                remaining += [its for owner, _, its in self._variables if owner in new]
        return reached


def prelude(
    by_owner: dict[Any, methods.Values],
    owners_in: Callable[[Any], set[Any]],
    slots: Iterable[tuple[bytes, FunctionType, int | str]],
    marks: Marks,
    changed: list[str],
) -> list[Any] | None:
    """What must be unpickled ahead of a call, if any of its variables is circular."""
    variables = [
        (owner, key, value)
        for owner, own in by_owner.items()
        for key, value in _variables(own)
        if not _is_flat(value)
    ]
    if not variables:
        return None
    mutable = {name for table in marks.values() for name, mark in table.items() if mark is UNKNOWN}
    graph, codes = _Graph(variables, owners_in), {(uid, slot): each.__code__ for uid, each, slot in slots}
    circular, names, owners = {}, set(), set()
    for owner, key, value in variables:
        name = codes[key].co_freevars[key[1]] if isinstance(key[1], int) else key[1]
        if (name in mutable or name in changed) and owner in graph.owners_behind(value):
            circular[key] = value
            names.add(codes[key].co_qualname if name in DEFAULTS else name)
            owners.add(owner)
    if not circular:
        return None
    late = {key for _, key, value in variables if owners & graph.owners_behind(value)}
    early = [Call(methods.bind, None, _without(values, late)) for values in by_owner.values()]
    return [early, Call(withhold, set(circular), names), [*circular.values()], Call(release)]
