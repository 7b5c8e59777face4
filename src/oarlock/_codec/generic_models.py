"""Sends pydantic's `Page[User]` as that expression, since each process caches a class of its own for it."""

from __future__ import annotations

import typing
from collections.abc import Iterator
from typing import Any

from oarlock._codec.classes import is_half_built


def _parts_of(value: Any) -> tuple[Any, ...]:
    """The generic model and then its arguments, or nothing."""
    described = vars(value).get("__pydantic_generic_metadata__") if isinstance(value, type) else None
    return (described["origin"], *described["args"]) if described and described["origin"] else ()


def reduce(cls: type) -> Any:
    return (_subscript, parts) if (parts := _parts_of(cls)) else None


def _classes_in(hints: Any) -> Iterator[type]:
    for each in hints:
        if isinstance(each, type):
            yield each
        yield from _classes_in(_parts_of(each) or typing.get_args(each))


def _subscript(model: Any, *arguments: Any) -> Any:
    for cls in filter(is_half_built, _classes_in((model, *arguments))):
        raise TypeError(
            f"class {cls.__qualname__} cannot be sent, because it refers to itself through "
            f"{model.__qualname__}[...], which pydantic would build before the class has its fields. "
            "Move the class to a module that workers can import."
        )
    return model[arguments]
