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
    needs: list[bytes]
    """The uids of the classes that its definition brings."""
    can_run: bool
    """Whether that definition is for this Python."""
    words: tuple[object, ...]
    """The constants in its own attributes, in order, with None after each tuple."""
    markers: dict[bytes, str]
    """By uid, the name under which the definition has each bare `object()` that the value holds too."""

    def is_like(self, cls: type, fields: list[str]) -> bool:
        """Whether its objects fit that class. Tuples, flags and some dataclasses are pickled by position."""
        words = [each for each in self.words if type(each) is not int]
        stored = {
            (*itertools.takewhile(bool, words[at + 1 :]),)
            for at, each in enumerate(words)
            if each in _BY_POSITION
        }
        own = [each for name in _BY_POSITION if type(each := vars(cls).get(name)) is tuple]
        flags = (
            {(n, each.value) for n, each in cls.__members__.items()} if issubclass(cls, enum.Flag) else set()
        )
        text = b" ".join(each if type(each) is bytes else str(each).encode(errors="ignore") for each in words)
        return (
            (all(each in [*stored] for each in own) if own else not stored)
            and flags <= {*itertools.pairwise(self.words)}
            and all(name.partition("=")[0].encode() in text for name in fields)
        )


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
    exports, markers = marshal.loads(package), dict[bytes, str]()
    blocks = [
        [_words(update[2]) for update in updates] + [_words(variables)] for (_, updates), variables in exports
    ]
    for words in itertools.chain(*blocks):
        name = ""
        for each in words:
            name = each if type(each) is str and each.isidentifier() and each != "look_up" else name
            if each in uids:
                markers[each] = name
    after = dict(itertools.pairwise(word for word in blocks[0][0] if type(word) is str))
    name = f"{after['__module__'].replace('__mp_main__', '__main__')}:{after['__qualname__']}"
    needs, own = [uid for (uid, _), _ in exports], (*itertools.chain(*blocks[0][:-1]),)
    return StoredClass(needs[0], name, needs, is_this_pythons(package), own, markers)


def _words(block: bytes) -> list[Any]:
    return list(_constants(_pickle_in(memoryview(block)))) if block else []


def _pickle_in(block: memoryview) -> memoryview:
    count, _, length = struct.unpack_from("<IIQ", block)
    return block[-(-8 * (count + 1) // ALIGN) * ALIGN :][:length]


def _constants(text: memoryview) -> Iterator[Any]:
    """The strings, bytes and integers that a pickle pushes, also from its memo. None ends each tuple."""
    memo, latest = list[Any](), None
    for operation, argument, _ in pickletools.genops(bytes(text)):
        if operation.name == "MEMOIZE":
            memo.append(latest)
        elif operation.name != "FRAME":
            latest = memo[argument or 0] if operation.name.endswith("BINGET") else argument
            if isinstance(latest, str | bytes | int) or "TUPLE" in operation.name:
                yield latest
