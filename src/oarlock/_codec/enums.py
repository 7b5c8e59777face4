"""A script's enums. The receiver's own `enum` makes the members, since its tables differ between releases.

The script's `__new__` and `__init__` do not run again. A member's value and state follow as attributes of the
class, because they may refer to it.
"""

from __future__ import annotations

import enum
from typing import Any

from oarlock._compat.classes import is_heap_type
from oarlock._compat.enums import (
    ENUM_TABLES,
    add_enum_value,
    enum_member_state,
    enum_members,
    enum_value_aliases,
    enum_value_tables,
    replace_enum_value,
)

PREFIX = "<enum>"
"""Begins the names of an enum's parts that are not in its `__dict__`, but are updated as attributes are."""
_ALIASES = f"{PREFIX} aliases"
Members = list[tuple[str, Any, type, tuple[Any, ...]]]
"""For each name: a flag's value or another member's first name, and a built-in class with the arguments for
its `__new__`."""


def describe(cls: type) -> Members:
    base: Any = next(each for each in cls.__mro__ if not is_heap_type(each))
    is_flag = issubclass(cls, enum.Flag)
    return [
        (name, member._value_ if is_flag else member._name_, base, _new_arguments(base, member))
        for name, member in enum_members(cls).items()
    ]


def _new_arguments(base: Any, member: Any) -> Any:
    if base is object:
        return ()
    return base.__getnewargs__(member) if hasattr(base, "__getnewargs__") else base.__reduce__(member)[1]


def body(members: Members, is_flag: bool) -> dict[str, Any]:
    """What the class's body needs to make them. But for flags, they get stand-ins for their values."""
    stand_ins = {value: value if is_flag else object() for _, value, _, _ in members}
    remaining = iter(members)

    def new(cls: type, *_: Any) -> Any:
        _name, value, base, arguments = next(remaining)
        member: Any = base.__new__(cls, *arguments)
        vars(member)["_value_"] = stand_ins[value]
        return member

    hooks = {"__new__": new, "__init__": lambda *_: None}
    return hooks | {name: stand_ins[value] for name, value, _, _ in members}


def attributes_of(cls: type, own: dict[str, Any]) -> dict[str, Any]:
    """What to send in place of the attributes `own`."""
    members = enum_members(cls)
    found = {name: each for name, each in own.items() if name not in members and name not in ENUM_TABLES}
    for name, member in members.items():
        if name == member._name_:
            found |= {f"{PREFIX}{name}.{key}": each for key, each in enum_member_state(member).items()}
    names = tuple((name, member) for name, member in members.items() if name != member._name_)
    found[_ALIASES] = names, tuple(enum_value_aliases(cls))
    return found


def guarded(cls: type) -> list[Any]:
    """The items of a guard that holds for as long as `attributes_of` finds the same parts."""
    members = enum_members(cls)
    return [members, *enum_value_tables(cls), *((vars(member),) for member in members.values())]


def assign(cls: type, name: str, box: tuple[Any, ...]) -> None:
    members = enum_members(cls)
    if name == _ALIASES:
        for alias, member in box[0][0]:
            if alias not in members:
                type.__setattr__(cls, alias, members.setdefault(alias, member))
        for value, member in box[0][1]:
            add_enum_value(member, value)
        return
    owner, _, key = name.removeprefix(PREFIX).rpartition(".")
    state = vars(member := members[owner])
    if not box:
        state.pop(key, None)
    elif key == "_value_":
        replace_enum_value(member, box[0])
    else:
        state[key] = box[0]
