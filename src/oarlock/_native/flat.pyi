from collections.abc import Callable
from typing import Any

from oarlock._native.aliases import Bytes

MARSHAL_VERSION: int

def is_plain(value: object, /) -> bool:
    """Whether it is exactly an int, float, bool or None, or a str or bytes of length at most 65,536."""

def marshal_value(value: object, limit_bytes: int, /) -> bytes | None:
    """None if `value` is not plain, or comes to more than the limit."""

def marshal_flat(head: bytes, values: tuple[object, ...], limit_bytes: int, /) -> list[Any] | None:
    """A payload in parts, which refer to the arrays. The other values must be no lists, and suit `marshal`.

    None if it comes to more than the limit, or if the arrays need pickle: they are too many, or overlap, or
    one is empty, not contiguous or of a dtype that has no name.
    """

def unmarshal_flat(payload: Bytes, /) -> tuple[Any, ...]:
    """For an empty `head`. Arrays take over a `bytearray`, and copy anything else."""

def use_arrays(
    array_type: type,
    names: dict[type, tuple[Any, bytes]],
    name: Callable[[Any], bytes | None],
    named: Callable[[bytes], Any],
    /,
) -> None:
    """`name` is asked about any dtype but the one that `names` has for its type."""
