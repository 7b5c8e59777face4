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
    markers: dict[bytes, str]
    """By uid, the name under which the definition has each bare `object()` that the value holds too."""
    needs: tuple[StoredClass, ...] = ()
    """The other classes that its definition brings."""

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
    packages, uids, can_run, previous = list[bytes](), set[bytes](), True, None
    for each in _constants(text) if _MENTION.search(text := _pickle_in(part)) else ():
        on_progress()
        if type(each) is bytes and CODE_START.match(each):
            can_run &= is_this_pythons(each)
        elif type(each) is bytes and (start := _PACKAGE_START.match(each)) and start[1] == previous:
            packages.append(each)
            uids.discard(start[1])
        elif type(each) is bytes and len(each) == _UID_BYTES:
            uids.add(each)
        previous = each
    return [_stored_class(each, uids) for each in packages], can_run


def _stored_class(package: bytes, uids: set[bytes]) -> StoredClass:
    """`uids` may be those of the value's markers."""
    definitions, skeletons, markers = dict[bytes, list[Any]](), dict[bytes, Any](), dict[bytes, str]()
    for (uid, updates), variables in marshal.loads(package):
        definitions[uid], skeletons[uid] = [word for each in updates for word in _words(each[2])], updates[0]
        name = ""
        for each in definitions[uid] + _words(variables):
            name = each if type(each) is str and each.isidentifier() and each != "look_up" else name
            if type(each) is bytes and each in uids:
                markers[each] = name
    found, can_run = [], is_this_pythons(package)
    for uid, skeleton in skeletons.items():
        after = dict(itertools.pairwise(word for word in _words(skeleton[2]) if type(word) is str))
        name = f"{after['__module__'].replace('__mp_main__', '__main__')}:{after['__qualname__']}"
        for each in (lineage := [uid]):
            lineage += [base for base in skeletons[each][3] if base in skeletons and base not in lineage]
        words = [word for each in reversed(lineage) for word in definitions[each]]
        flat = (*(None if type(each) is tuple else each for each in words),)
        found.append(
            StoredClass(uid, name, can_run, flat, _orders(words), _orders(definitions[uid]), markers)
        )
    return found[0]._replace(needs=(*found[1:],))


def _orders(words: list[Any]) -> dict[str, tuple[str, ...]]:
    attributes = {}
    for each in words:
        match each:
            case (bytes(), str(name), int(), (value,), *_):  # The arguments of `classes.assign`
                attributes[name] = value
    return _orders_in(attributes)


def _words(block: bytes) -> list[Any]:
    return list(_constants(_pickle_in(memoryview(block)))) if block else []


def _pickle_in(block: memoryview) -> memoryview:
    count, _, length = struct.unpack_from("<IIQ", block)
    return block[-(-8 * (count + 1) // ALIGN) * ALIGN :][:length]


def _constants(text: memoryview) -> Iterator[Any]:
    """The strings, bytes, integers and tuples that a pickle pushes. In a tuple, all else is None."""
    stack, marks, memo = list[Any](), list[int](), list[Any]()
    for operation, value, _ in pickletools.genops(bytes(text)):
        name, taken = operation.name, operation.stack_before
        if name == "MEMOIZE":
            memo.append(stack[-1])
        elif name == "MARK":
            marks.append(len(stack))
        elif name != "FRAME":
            is_marked = pickletools.markobject in taken
            start = (
                marks.pop() - taken.index(pickletools.markobject) if is_marked else len(stack) - len(taken)
            )
            value = (
                memo[value or 0]
                if name.endswith("BINGET")
                else (*stack[start:],)
                if "TUPLE" in name
                else value
            )
            stack[start:] = [value] * len(operation.stack_after)
            if isinstance(value, str | bytes | int | tuple):
                yield value
