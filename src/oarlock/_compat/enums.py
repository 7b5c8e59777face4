"""The tables in which `enum` keeps members and their values."""

from __future__ import annotations

import contextlib
import enum
from typing import Any

ENUM_TABLES = frozenset(
    {"_member_map_", "_member_names_", "_value2member_map_", "_hashable_values_", "_unhashable_values_"}
    | {
        "_unhashable_values_map_",
        "_flag_mask_",
        "_singles_mask_",
        "_all_bits_",
        "_inverted_",
        "_iter_member_",
    }
)
"""Entries that `enum` works out from the members. They differ even between patch releases."""


def enum_members(cls: type) -> dict[str, Any]:
    """The enum's own table from names to members, aliases included."""
    members: dict[str, Any] = vars(cls)["_member_map_"]
    return members


def enum_value_tables(cls: type) -> tuple[dict[Any, Any], dict[str, list[Any]]]:
    """The enum's table from values to members, and from 3.13 its table from names to unhashable values."""
    return vars(cls)["_value2member_map_"], vars(cls).get("_unhashable_values_map_", {})


def enum_value_aliases(cls: type) -> list[tuple[Any, Any]]:
    """Further values that name a member, without the combinations of flags that the enum has cached."""
    members, (by_value, unhashable) = enum_members(cls), enum_value_tables(cls)
    named = set(map(id, members.values()))
    pairs = [(value, each) for value, each in list(by_value.items()) if id(each) in named]
    if issubclass(cls, enum.Flag):
        pairs = [(value, each) for value, each in pairs if type(value) is not int]
    pairs += [(value, members[name]) for name, values in unhashable.items() for value in values]
    return [(value, each) for value, each in pairs if value is not each._value_]


def add_enum_value(member: Any, value: Any) -> None:
    """Has the enum find `member` by `value`."""
    own, (by_value, unhashable) = vars(type(member)), enum_value_tables(type(member))
    try:
        by_value.setdefault(value, member)
        own.get("_hashable_values_", []).append(value)
    except TypeError:
        own["_unhashable_values_"].append(value)
        unhashable.setdefault(member._name_, []).append(value)


def replace_enum_value(member: Any, value: Any) -> None:
    own, (by_value, unhashable), old = vars(type(member)), enum_value_tables(type(member)), member._value_
    with contextlib.suppress(TypeError):
        by_value.pop(old, None)
    for values in (own.get("_hashable_values_"), own["_unhashable_values_"], unhashable.get(member._name_)):
        if values:
            values[:] = [each for each in values if each is not old]
    vars(member)["_value_"] = value
    add_enum_value(member, value)


def enum_member_state(member: Any) -> dict[str, Any]:
    """Without what `enum` sets or caches by itself."""
    made = "_name_", "__objclass__", "_sort_order_", "_inverted_"
    return {name: value for name, value in vars(member).items() if name not in made}
