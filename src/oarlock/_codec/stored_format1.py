"""Finds the classes and the bytecode in a part of format 1, whose handle tells of neither.

Nothing is unpickled, since merely loading another Python's bytecode can overrun memory.
"""

from __future__ import annotations

import enum
import itertools
import marshal
import pickletools
import re
import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

from oarlock._codec.arrays import ALIGN
from oarlock._codec.blocks import Progress
from oarlock._compat.marshalled_code import CODE_START, is_this_pythons

_BY_POSITION = "_fields", "__match_args__"
_UID_BYTES = 12
_MENTION = re.compile(rb"_receive_class|marshal:loads")
_PACKAGE_START = re.compile(rb"\[.{4}(?:\(\x02\0\0\0){2}s\x0c\0\0\0(.{12})", re.DOTALL)
"""A marshalled list whose first item begins with the class's uid."""


class _Marker(bytes):
    """The uid of a bare `object()`."""


class StoredClass(NamedTuple):
    uid: bytes
    name: str
    can_run: bool
    """Whether its definition is for this Python."""
    words: tuple[object, ...]
    """The constants in its attributes and its bases', in order, with None after each tuple."""
    orders: dict[str, tuple[str, ...]]
    """By attribute, the order of its fields."""
    own_orders: dict[str, tuple[str, ...]]
    """Those that it does not inherit. They tell a named tuple from a subclass of the same name."""
    markers: dict[bytes, set[str]]
    """By uid, the attributes, globals and `=defaults` that hold each bare `object()` of the value."""
    needs: set[bytes]
    """The uids of the classes that it or its methods refer to."""
    is_in_value: bool
    """Otherwise only another class needs it."""

    def is_like(self, cls: type, fields: list[str]) -> bool:
        """Whether its objects fit that class. Tuples, flags and some dataclasses are pickled by position."""
        flags = (
            {(n, each.value) for n, each in cls.__members__.items()} if issubclass(cls, enum.Flag) else set()
        )
        words = [each for each in self.words if type(each) is not int]
        text = b" ".join(each if type(each) is bytes else str(each).encode(errors="ignore") for each in words)
        return (
            _orders_in(vars(cls).copy()) == self.own_orders
            and _orders_in({name: getattr(cls, name, None) for name in self.orders}) == self.orders
            and flags <= {*itertools.pairwise(self.words)}
            and all(name.partition("=")[0].encode() in text for name in fields)
        )


def _orders_in(attributes: dict[str, Any]) -> dict[str, tuple[str, ...]]:
    tuples = {name: each for name in _BY_POSITION if type(each := attributes.get(name)) is tuple}
    return {name: each for name, each in tuples.items() if all(type(field) is str for field in each)}


def survey(part: memoryview, on_progress: Progress) -> tuple[list[StoredClass], bool]:
    """Its classes, and whether this Python can run its other functions."""
    packages, markers, can_run, previous = list[bytes](), set[bytes](), True, None
    for each in _constants(text) if _MENTION.search(text := _pickle_in(part)) else ():
        on_progress()
        if type(each) is bytes and CODE_START.match(each):
            can_run &= is_this_pythons(each)
        elif type(each) is bytes and (start := _PACKAGE_START.match(each)) and start[1] == previous:
            packages.append(each)
        elif type(each) is _Marker:
            markers.add(each)
        previous = each
    classes = [each for package in packages for each in _classes_in(package, markers)]
    classes.sort(key=lambda each: each.is_in_value)
    return [*{each.uid: each for each in classes}.values()], can_run


def _classes_in(package: bytes, values_markers: set[bytes]) -> Iterator[StoredClass]:
    exports, can_run = marshal.loads(package), is_this_pythons(package)
    definitions = {
        uid: [word for each in updates for word in _words(each[2])] for (uid, updates), _ in exports
    }
    bases = {uid: updates[0][3] for (uid, updates), _ in exports}
    for at, ((uid, updates), variables) in enumerate(exports):
        after = dict(itertools.pairwise(word for word in _words(updates[0][2]) if type(word) is str))
        for each in (lineage := [uid]):
            lineage += [base for base in bases[each] if base in bases and base not in lineage]
        inherited = [word for each in reversed(lineage) for word in definitions[each]]
        used = definitions[uid] + _words(variables)
        yield StoredClass(
            uid,
            name=f"{after['__module__'].replace('__mp_main__', '__main__')}:{after['__qualname__']}",
            can_run=can_run,
            words=(*(each if type(each) in (str, bytes, int) else None for each in inherited),),
            orders=_orders_in(_attributes(inherited)),
            own_orders=_orders_in(_attributes(definitions[uid])),
            markers=_names_of(values_markers, used),
            needs={each for each in used if type(each) is bytes and each in bases},
            is_in_value=not at,
        )


def _names_of(markers: set[bytes], words: list[Any]) -> dict[bytes, set[str]]:
    named = [*(attributes := _attributes(words)).items()]
    if type(defaults := attributes.get("_field_defaults")) is dict:  # A named tuple's
        named += [(f"={name}", each) for name, each in defaults.items()]
    for each in words:
        match each:
            case (bytes(), dict(values)):  # The globals of one namespace, in `methods.Values`
                named += values.items()
    held = markers.intersection(each for each in words if type(each) is _Marker)
    return {bytes(uid): {name for name, value in named if value == uid} for uid in held}


def _attributes(words: list[Any]) -> dict[str, Any]:
    attributes = {}
    for each in words:
        match each:
            case (bytes(), str(name), int(), (value,), *_):  # The arguments of `classes.assign`
                attributes[name] = value
    return attributes


def _words(block: bytes) -> list[Any]:
    return list(_constants(_pickle_in(memoryview(block)))) if block else []


def _pickle_in(block: memoryview) -> memoryview:
    count, _, length = struct.unpack_from("<IIQ", block)
    return block[-(-8 * (count + 1) // ALIGN) * ALIGN :][:length]


def _constants(text: memoryview) -> Iterator[Any]:
    """The strings, bytes, integers, markers and tuples that a pickle pushes.

    In a tuple, a dict has only its markers, and all else is None.
    """
    stack, marks, memo = list[Any](), list[int](), list[Any]()
    for operation, value, _ in pickletools.genops(bytes(text)):
        name, taken = operation.name, operation.stack_before
        if name == "MEMOIZE":
            memo.append(stack[-1])
        elif name == "MARK":
            marks.append(len(stack))
        elif name != "FRAME":
            start = len(stack) - len(taken)
            if pickletools.markobject in taken:
                start = marks.pop() - taken.index(pickletools.markobject)
            match name, stack[start:]:
                case "BINGET" | "LONG_BINGET", _:
                    value = memo[value or 0]
                case "REDUCE", [_, (bytes(uid), None)] if len(uid) == _UID_BYTES:
                    value = _Marker(uid)
                case "EMPTY_DICT", _:
                    value = {}
                case "SETITEM" | "SETITEMS", [dict(value), *items]:
                    pairs = zip(items[::2], items[1::2], strict=True)
                    value |= {key: each for key, each in pairs if (type(key), type(each)) == (str, _Marker)}
                case _, items if "TUPLE" in name:
                    value = (*items,)
            stack[start:] = [value] * len(operation.stack_after)
            if isinstance(value, str | bytes | int | tuple):
                yield value
