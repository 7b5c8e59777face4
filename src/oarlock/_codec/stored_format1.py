"""Finds the classes and the bytecode in a part of format 1, whose handle tells of neither.

Nothing is unpickled, since merely loading another Python's bytecode can overrun memory.
"""

from __future__ import annotations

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


def survey(part: memoryview, on_progress: Progress) -> tuple[list[StoredClass], bool]:
    """Its classes, and whether this Python can run its other functions."""
    classes, can_run, previous = list[StoredClass](), True, None
    for each in _constants(text) if _MENTION.search(text := _pickle_in(part)) else ():
        on_progress()
        if type(each) is bytes and CODE_START.match(each):
            can_run &= is_this_pythons(each)
        elif type(each) is bytes and (start := _PACKAGE_START.match(each)) and start[1] == previous:
            exports = [export for export, _ in marshal.loads(each)]
            skeleton = _constants(_pickle_in(memoryview(exports[0][1][0][2])))
            after = dict(itertools.pairwise(word for word in skeleton if type(word) is str))
            name = f"{after['__module__'].replace('__mp_main__', '__main__')}:{after['__qualname__']}"
            classes.append(StoredClass(start[1], name, [uid for uid, _ in exports], is_this_pythons(each)))
        previous = each
    return classes, can_run


def _pickle_in(block: memoryview) -> memoryview:
    count, _, length = struct.unpack_from("<IIQ", block)
    return block[-(-8 * (count + 1) // ALIGN) * ALIGN :][:length]


def _constants(text: memoryview) -> Iterator[Any]:
    """The strings and bytes that a pickle pushes, in order, also from its memo."""
    memo, latest = list[Any](), None
    for operation, argument, _ in pickletools.genops(bytes(text)):
        if operation.name == "MEMOIZE":
            memo.append(latest)
        elif operation.name != "FRAME":
            latest = memo[argument or 0] if operation.name.endswith("BINGET") else argument
            if isinstance(latest, str | bytes):
                yield latest
