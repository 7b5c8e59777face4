"""What a `cached_property` has stored in an object that is in a class's data.

Merely reading the property changes the controller's object. So each such entry is versioned as an attribute
of its own, and the rest of the object, with what workers have made of it, stays. An entry may refer to the
object and to its attributes, which are then the worker's. One that shares a mutable object from deeper in it
cannot travel alone, and counts as a change to the whole.
"""

from __future__ import annotations

import copyreg
import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from oarlock._codec.blocks import load

PREFIX = "<cached>"


@dataclass(frozen=True)
class Entry:
    value: Any
    anchors: dict[str, Any]
    """What it may share with its owner, by attribute. The owner itself has no name."""


def names_in(value: Any) -> list[str]:
    """The entries that the object's cached properties may make in its `__dict__`."""
    kind: Any = type(value)
    if not (kind.__dictoffset__ and kind.__weakrefoffset__) or kind in copyreg.dispatch_table:
        return []
    if any(getattr(kind, name) is not getattr(object, name) for name in ("__reduce_ex__", "__reduce__")):
        return []
    descriptors = [each for cls in kind.__mro__ for each in vars(cls).values()]
    return [
        each.attrname for each in descriptors if isinstance(each, functools.cached_property) and each.attrname
    ]


def reduce_without(value: Any, names: list[str]) -> Any:
    """Only for a fingerprint."""
    make, arguments, state, items, pairs = value.__reduce_ex__(5)
    own, slots = _parts_of(state)
    return (
        make,
        arguments,
        ({name: each for name, each in own.items() if name not in names}, slots),
        items,
        pairs,
    )


def _parts_of(state: Any) -> tuple[dict[Any, Any], Any]:
    """Of a pickled state: the attributes, and all else."""
    if type(state) is tuple and len(state) == 2 and isinstance(state[0], dict | None):
        return state[0] or {}, state[1]
    return (state, None) if isinstance(state, dict) else ({}, state)


def entries(attribute: str, objects: list[Any], is_mutable: Callable[[Any], bool]) -> dict[str, Entry]:
    """By the name under which each is updated. `objects` are those that workers remember of the attribute."""
    found = {}
    for index, owner in enumerate(objects):
        state, names = _parts_of(owner.__getstate__())[0], names_in(owner)
        sent = {name: each for name, each in vars(owner).items() if name in state and state[name] is each}
        others = {id(each): name for name, each in sent.items() if name not in names and each is not owner}
        anchors = {"": owner} | {name: sent[name] for name in others.values() if is_mutable(sent[name])}
        for name in filter(sent.__contains__, names):
            found[f"{PREFIX}{attribute} {index} {name}"] = Entry(sent[name], anchors)
    return found


def assign(remembered: dict[str, list[Any]], name: str, box: tuple[Any, ...]) -> None:
    """`box` has the anchors' names and the pickled value. An object that is not here yet brings its entries.

    If the object here has lost an anchor, its property makes the value again.
    """
    attribute, index, key = name.removeprefix(PREFIX).rsplit(" ", 2)
    for reference in remembered.get(attribute, [])[int(index) :][:1]:
        if key in names_in(owner := reference()):
            anchors = vars(owner) | {"": owner}
            if box and anchors.keys() >= set(box[0][0]):
                vars(owner)[key] = load(box[0][1], None, tuple(anchors[each] for each in box[0][0]))
            else:
                vars(owner).pop(key, None)
