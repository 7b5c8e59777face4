"""Finds a mutable object that came in a class's data, by the key that the class's owner gave it.

A class that arrives with a known key takes the object that is here already. An object is kept alive only if
the program has another name for it, so that a worker frees all others when the class lets go of them.
"""

from __future__ import annotations

import copy
import gc
import weakref
from collections.abc import Callable
from types import FunctionType
from typing import Any

from oarlock._codec import cached
from oarlock._codec.immutables import is_immutable
from oarlock._native import is_plain

Walks = dict[tuple[int, str], dict[int, Any]]
"""By a class's id and an attribute, the objects that it holds now."""


class Entry:
    """A dict or list has no weak references. It is known again by its address, while it is unchanged."""

    __slots__ = ("__weakref__", "address", "homes", "reference", "stamp")

    def __init__(self, value: Any) -> None:
        self.homes: list[tuple[weakref.ref[type], str]] = []
        self.reference: Callable[[], Any] | None = None
        if type(value).__weakrefoffset__ or not (type(value) is dict or gc.is_tracked(value)):
            self.reference = cached.reference(value, True)
        else:
            self.address, self.stamp = id(value), _stamp(value)

    def find(self, walks: Walks, other_name: str) -> Any:
        """None if its classes have let go of it."""
        if self.reference:
            return self.reference()
        for home, attribute in self.homes:
            if (cls := home()) is not None:
                if (place := (id(cls), attribute)) not in walks:
                    walks[place] = cached.objects_in(vars(cls).get(attribute), _is_data)
                if (found := walks[place].get(self.address)) is not None:
                    if _stamp(found) != self.stamp:
                        raise refusal(other_name, f"{cls.__qualname__}.{attribute}")
                    return found
        return None


entries: weakref.WeakValueDictionary[bytes, Entry] = weakref.WeakValueDictionary()


def _is_data(value: Any) -> bool:
    return type(value) is not FunctionType and not is_immutable(value)


def _stamp(value: Any) -> int:
    parts = [*value, *value.values()] if type(value) is dict else cached.held_by(value)
    return hash((id(type(value)), *(each if is_plain(each) else id(each) for each in parts)))


def refusal(other_name: str, place: str) -> TypeError:
    return TypeError(
        f"one object is in {other_name} and in {place}, and would arrive as two, since it got its second "
        f"name after the workers had theirs. Reach it only through {place}, or give each name its own copy."
    )


def settle(
    cls: type, attribute: str, value: Any, objects: dict[bytes, Any], named: set[bytes]
) -> tuple[Any, list[Entry]]:
    """For a value that has just arrived. Returns it as it must be stored, and the entries to keep with it.

    `objects` has all the mutable ones in it, by key. `named` are those that the program has other names for.
    """
    known = {key: entry for key in objects if (entry := entries.get(key))}
    keys, walks = {id(each): key for key, each in objects.items()}, Walks()
    ends, taken, same = {id(objects[key]) for key in known}, dict[int, Any](), dict[int, Any]()

    def is_own(each: Any) -> bool:
        if id(each) not in keys:
            same[id(each)] = each
        return id(each) in keys

    while ends and (
        outermost := ends & (reached := cached.objects_in(value, is_own, ends)).keys() - {*taken}
    ):
        for address in outermost:
            if (found := known[keys[address]].find(walks, f"{cls.__qualname__}.{attribute}")) is None:
                ends.remove(address)
                del known[keys[address]]
            else:
                taken[address] = found
    if taken:
        same |= {at: each for at, each in reached.items() if not any(map(_is_data, cached.held_by(each)))}
        # Only a copy can put another object into a tuple, or into an object of any class.
        value = copy.deepcopy(value, taken := same | taken)
    for key, each in objects.items():
        own = taken.get(id(each), each)
        if is_new := key not in known:
            known[key] = entries[key] = Entry(own)
        if key in named and (is_new or id(each) in taken):
            known[key].reference = cached.held(own)
        known[key].homes = [
            (weakref.ref(cls), attribute),
            *(one for one in known[key].homes if _is_other(one, cls, attribute)),
        ]
    return value, list(known.values())


def _is_other(home: tuple[weakref.ref[type], str], cls: type, attribute: str) -> bool:
    return (other := home[0]()) is not None and (other is not cls or home[1] != attribute)
