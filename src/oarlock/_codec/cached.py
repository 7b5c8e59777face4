"""What a `cached_property` has stored in an object that is in a class's data.

Merely reading the property changes the controller's object. So each such entry is versioned as an attribute
of its own, and the rest of the object, with what workers have made of it, stays. Workers remember the mutable
objects that came in such an attribute, and an entry that shares one, its *anchor*, gets the worker's.
"""

from __future__ import annotations

import copyreg
import functools
import gc
import weakref
from collections.abc import Callable, Container
from dataclasses import dataclass
from types import BuiltinMethodType, MethodType
from typing import Any

from oarlock._codec.blocks import load
from oarlock._native import is_plain

PREFIX = "<cached>"
_LOST = object()
Place = tuple[int, str]
"""The index of a remembered object, and the name of one of its attributes, or "" for itself."""


@dataclass(frozen=True)
class Entry:
    value: Any
    anchors: dict[Place, Any]


def names_in(value: Any) -> list[str]:
    """The entries that the object's cached properties may make in its `__dict__`."""
    kind: Any = type(value)
    if not (kind.__dictoffset__ and kind.__weakrefoffset__) or kind in copyreg.dispatch_table:
        return []
    descriptors = [each for cls in kind.__mro__ for each in vars(cls).values()]
    return [
        each.attrname for each in descriptors if isinstance(each, functools.cached_property) and each.attrname
    ]


def reduce_without(value: Any, names: list[str]) -> Any:
    """Only for a fingerprint."""
    if isinstance(reduced := value.__reduce_ex__(5), str) or len(reduced) < 3:
        return reduced
    own, slots = _parts_of(reduced[2])
    return (
        *reduced[:2],
        ({name: each for name, each in own.items() if name not in names}, slots),
        *reduced[3:],
    )


def _parts_of(state: Any) -> tuple[dict[Any, Any], Any]:
    """Of a pickled state: the attributes, and all else."""
    if type(state) is tuple and len(state) == 2 and isinstance(state[0], dict | None):
        return state[0] or {}, state[1]
    return (state, None) if isinstance(state, dict) else ({}, state)


def _sent_of(owner: Any) -> dict[str, Any]:
    reduced = owner.__reduce_ex__(5)
    state = {} if isinstance(reduced, str) or len(reduced) < 3 else _parts_of(reduced[2])[0]
    return {name: each for name, each in vars(owner).items() if name in state and state[name] is each}


def objects_in(value: Any, is_mutable: Callable[[Any], bool], ends: Container[int] = ()) -> dict[int, Any]:
    """By id, the mutable objects that it leads to, without looking into `ends`."""
    remaining, seen, found = [value], set(), {}
    for each in remaining:
        if is_plain(each) or id(each) in seen:
            continue
        seen.add(id(each))
        if type(each) in (tuple, frozenset, MethodType, BuiltinMethodType):
            remaining += gc.get_referents(each)
        elif id(each) in ends:
            found[id(each)] = each
        elif is_mutable(each):
            found[id(each)] = each
            remaining += _held_by(each)
    return found


def _held_by(value: Any) -> list[Any]:
    """Without its cached values, so that reading one moves no anchor."""
    try:
        own, names = object.__getattribute__(value, "__dict__"), names_in(value)
    except AttributeError:
        return gc.get_referents(value)
    others = [each for each in gc.get_referents(value) if each is not own]
    return others + [each for name, each in own.items() if name not in names]


def entries(
    attribute: str, value: Any, owners: list[Any], pickled: dict[int, Any], is_mutable: Callable[[Any], bool]
) -> tuple[list[Any], dict[str, Entry]]:
    """The objects for workers to remember, and the entries by the name under which each is updated.

    `pickled` has the order of the objects in the attribute, without its entries.
    """
    sent = list(map(_sent_of, owners))
    inside = objects_in(value, lambda each: id(each) in pickled and is_mutable(each))
    places: dict[int, Place] = {id(owner): (index, "") for index, owner in enumerate(owners)}
    for index, (owner, attributes) in enumerate(zip(owners, sent, strict=True)):
        for name in sorted(attributes.keys() - names_in(owner)):
            if id(attributes[name]) in inside:
                places.setdefault(id(attributes[name]), (index, name))
    deeper = [inside[key] for key in sorted(inside.keys() - places.keys(), key=lambda key: pickled[key][0])]
    places |= {id(each): (index, "") for index, each in enumerate(deeper, len(owners))}
    found = {}
    for index, (owner, attributes) in enumerate(zip(owners, sent, strict=True)):
        for name in filter(attributes.__contains__, names_in(owner)):
            # A value may also reach these in ways that the walk does not take, as through a closure.
            own = {id(each): each for each in (owner, *attributes.values())}
            shared = own | objects_in(attributes[name], is_mutable, places)
            anchors = {places[key]: each for key, each in shared.items() if key in places}
            found[f"{PREFIX}{attribute} {index} {name}"] = Entry(attributes[name], anchors)
    return owners + deeper, found


def reference(value: Any, may_hold: bool) -> Callable[[], Any]:
    """A list or a dict cannot be referred to weakly."""
    if type(value).__weakrefoffset__:
        return weakref.ref(value)
    return held(value) if may_hold else type(None)


def named(value: Any) -> Callable[[], Any]:
    """A variable may ask for a container that its class has let go of, but for no other object."""
    return held(value) if issubclass(type(value), dict | list | set) else reference(value, True)


def held(value: Any) -> Callable[[], Any]:
    return lambda: value


def assign(remembered: dict[str, list[Any]], name: str, box: tuple[Any, ...]) -> None:
    """`box` has the anchors' places and the pickled value. An object that is not here yet brings its entries.

    If an anchor is no longer here, the property makes the value again.
    """
    attribute, index, key = name.removeprefix(PREFIX).rsplit(" ", 2)
    references = remembered.get(attribute, [])

    def find(index: int, name: str = "") -> Any:
        found = references[index]() if index < len(references) else None
        return _LOST if found is None else getattr(found, "__dict__", {}).get(name, _LOST) if name else found

    if key in names_in(owner := find(int(index))):
        anchors = tuple(find(*place) for place in box[0][0]) if box else (_LOST,)
        if all(each is not _LOST for each in anchors):
            vars(owner)[key] = load(box[0][1], None, anchors)
        else:
            vars(owner).pop(key, None)
