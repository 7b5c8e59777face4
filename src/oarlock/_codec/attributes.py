"""The state of an array, a tensor or an exception of a user's class, for reducers that replace pickle's."""

from __future__ import annotations

import contextlib
import copyreg
from collections.abc import Iterable
from types import MemberDescriptorType
from typing import Any, TypeAlias

State: TypeAlias = tuple[dict[str, Any], dict[tuple[int, str], Any]]
"""Its `__dict__`, and its slots by name and by their class's place from the end of the MRO."""


def pickles_itself(kind: type, bases: Iterable[type], hooks: Iterable[str]) -> bool:
    """Whether its author has said how it travels, in which case it may have state that only they know of."""
    return kind in copyreg.dispatch_table or any(
        all(getattr(kind, hook) is not getattr(base, hook) for base in bases) for hook in hooks
    )


def state_of(value: Any) -> State | None:
    """Runs none of the object's own code."""
    attributes, slots = {}, {}
    with contextlib.suppress(AttributeError):
        attributes = object.__getattribute__(value, "__dict__")
    for place, base in enumerate(reversed(type(value).__mro__)):
        # `OSError` shows an unset field as None, but prints one that is set to None.
        for name, slot in vars(base).items() if "__slots__" in vars(base) or base is OSError else ():
            with contextlib.suppress(AttributeError):
                if type(slot) is MemberDescriptorType and (
                    (held := slot.__get__(value)) is not None or base is not OSError
                ):
                    slots[place, name] = held
    return (attributes, slots) if attributes or slots else None


def restore(value: Any, state: State) -> None:
    attributes, slots = state
    if attributes:
        object.__getattribute__(value, "__dict__").update(attributes)
    for (place, name), held in slots.items():
        vars(type(value).__mro__[-1 - place])[name].__set__(value, held)
