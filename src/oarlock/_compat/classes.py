"""What the interpreter and the standard library keep in a class, and annotations."""

from __future__ import annotations

import abc
import contextlib
import gc
import operator
import sys
import types
from collections.abc import Callable, Sequence
from typing import Any

CLASS_CACHES = frozenset({"__slotnames__", "_abc_impl", "__annotate_func__", "__annotations_cache__"})
"""Entries of a class's `__dict__` that the interpreter makes by itself."""
CLASS_TABLES = frozenset(
    {"__annotations__", "__dataclass_fields__", "__protocol_attrs__", "__slots__", "_field_defaults"}
)
"""Entries that the standard library fills as it makes a class. One that is not listed only costs time."""
CLOSURE_CACHES = frozenset({"repr_running"})
"""Variables in which the standard library's methods keep what they are doing just now."""


def own_dict(cls: type) -> dict[str, Any]:
    """The dict behind `vars(cls)`. It must only be read."""
    own: dict[str, Any] = gc.get_referents(vars(cls))[0]
    return own


def is_heap_type(cls: type) -> bool:
    return bool(cls.__flags__ & 1 << 9)


def reorder_attributes(cls: type, names: Sequence[str]) -> None:
    """Puts `names` first in the class's `__dict__`, in one step, so that no thread finds one missing."""
    (own,) = gc.get_referents(vars(cls))
    order = [name for name in dict.fromkeys([*names, *own]) if name in own]
    if order != list(own):
        with contextlib.suppress(KeyError):  # Another thread has just deleted one.
            own.update(zip(order, map(own.pop, order), strict=True))


def annotations_of(owner: Any) -> dict[str, Any]:
    """Of a function, or a class's own. From 3.14 they are evaluated late, and become text if that fails."""
    if sys.version_info >= (3, 14):
        import annotationlib

        try:
            return annotationlib.get_annotations(owner)
        except Exception:
            return annotationlib.get_annotations(owner, format=annotationlib.Format.STRING)
    else:
        found = vars(owner).get("__annotations__") if isinstance(owner, type) else owner.__annotations__
        return found if isinstance(found, dict) else {}


function_annotations: Callable[[types.FunctionType], dict[str, Any]] = (
    annotations_of if sys.version_info >= (3, 14) else operator.attrgetter("__annotations__")
)


def virtual_subclasses(cls: abc.ABCMeta) -> list[type]:
    """What has been passed to `cls.register`."""
    references = abc._get_dump(cls)[0]  # type: ignore[attr-defined]
    return sorted(filter(None, (reference() for reference in references)), key=id)
