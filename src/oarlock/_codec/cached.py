"""What a `cached_property` has stored in an object that is in a class's data.

Merely reading the property changes the controller's object. So each such entry is versioned as an attribute
of its own, and the rest of the object, with what workers have made of it, stays. An entry that shares a
mutable object with the rest cannot travel alone, and counts as a change to the whole.
"""

from __future__ import annotations

import copyreg
import functools
from typing import Any

PREFIX = "<cached>"


def names_in(value: Any) -> list[str]:
    """The entries that the object's cached properties may make in its `__dict__`."""
    kind: Any = type(value)
    if not (kind.__dictoffset__ and kind.__weakrefoffset__) or kind in copyreg.dispatch_table:
        return []
    if any(
        getattr(kind, name) is not getattr(object, name)
        for name in ("__reduce_ex__", "__reduce__", "__getstate__")
    ):
        return []
    descriptors = [each for cls in kind.__mro__ for each in vars(cls).values()]
    return [
        each.attrname for each in descriptors if isinstance(each, functools.cached_property) and each.attrname
    ]


def reduce_without(value: Any, names: list[str]) -> Any:
    """Only for a fingerprint."""
    make, arguments, state, items, pairs = value.__reduce_ex__(5)
    slots = state[1] if type(state) is tuple else None
    return (
        make,
        arguments,
        ({name: each for name, each in vars(value).items() if name not in names}, slots),
        items,
        pairs,
    )


def entries(attribute: str, objects: list[Any]) -> dict[str, Any]:
    """By the name under which each is updated. `objects` are those that workers remember of the attribute."""
    return {
        f"{PREFIX}{attribute} {index} {name}": vars(each)[name]
        for index, each in enumerate(objects)
        for name in names_in(each)
        if name in vars(each)
    }


def assign(remembered: dict[str, list[Any]], name: str, box: tuple[Any, ...]) -> None:
    """An object that is not here yet brings its entries along."""
    attribute, index, key = name.removeprefix(PREFIX).rsplit(" ", 2)
    for reference in remembered.get(attribute, [])[int(index) :][:1]:
        if key in names_in(owner := reference()):
            if box:
                vars(owner)[key] = box[0]
            else:
                vars(owner).pop(key, None)
