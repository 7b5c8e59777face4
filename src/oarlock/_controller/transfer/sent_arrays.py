"""Names the arrays that a supervisor's `set_up`, or an update, sends, and compares its runs.

Some arrays are meant to differ, such as a warm-up's random input. So only two kinds are held to their bytes:
those that a function's first two runs agreed on, and those that an update places and keeps.
A shard's name would not do: it also covers ports, counters and the order of a dict.
"""

from __future__ import annotations

import gc
import marshal
import weakref
from collections import Counter
from typing import Any, NamedTuple

from xxhash import xxh3_128, xxh3_128_digest

from oarlock._codec.arrays import bytes_of
from oarlock._codec.blocks import Block
from oarlock._codec.decoder import FLAT
from oarlock._codec.definitions import SentClass
from oarlock._codec.flat import unflatten
from oarlock._codec.snapshots import UidPickler
from oarlock._protocol.shard_cache import CHUNK_BYTES


class Name(NamedTuple):
    size_bytes: int
    digest: bytes
    scattered_to: int | None = None


def names_in(value: Block, scattered_to: int | None = None) -> list[Name]:
    names = []
    for start, stop in value.array_ranges():
        digest = xxh3_128()
        for at in range(start, stop, CHUNK_BYTES):
            digest.update(value.read(at, min(at + CHUNK_BYTES, stop)))
        names.append(Name(stop - start, digest.digest(), scattered_to))
    return names


def _sizes(names: Counter[Name]) -> set[int]:
    return {each.size_bytes for each in names}


class SentArrays:
    """One run's. Threads and loops may vary its commands' order and number, so neither counts."""

    def __init__(self) -> None:
        self._commands: list[tuple[Counter[Name], weakref.ref[Any] | None]] = []
        self._varying_sizes: set[int] | None = None
        """Those at which the second run differed from this first one. A random sample may share some."""

    def note(self, names: list[Name], placed: object = None) -> None:
        """`placed` is the ref of a `put` or a `scatter`."""
        if names:
            self._commands.append((Counter(names), None if placed is None else weakref.ref(placed)))

    def note_call(self, form: int, payload: bytes | list[Any] | Block, pins: object, placed: object) -> None:
        if isinstance(payload, Block):
            self.note(names_in(payload), placed)
        elif form == FLAT:
            whole = bytearray().join(payload if isinstance(payload, list) else [payload])
            arrays = (unflatten(each, whole) for each in marshal.loads(whole)[1] if type(each) is list)
            self.note([Name(each.nbytes, xxh3_128_digest(bytes_of(each))) for each in arrays], placed)
        self.note_classes(pins)

    def note_classes(self, pins: object, *, with_variables: bool = False) -> None:
        """A class's attributes travel ahead of a command, and its methods' variables ahead of a share."""
        for sent in pins if isinstance(pins, list) else ():
            if isinstance(sent, SentClass):
                self.note([name for each in sent.with_data for name in names_in(each.data())])
                if with_variables:
                    self.note(names_in(Block(UidPickler().write(sent.variables.capture()))))

    def _names(self, *, only_kept: bool = False) -> Counter[Name]:
        most = Counter[Name]()
        for names, ref in self._commands:
            if not only_kept or (ref and ref() is not None):
                for name, count in names.items():
                    most[name] = max(most[name], count)
        return most

    def agree_with(self, later: SentArrays) -> None:
        if self._varying_sizes is None:
            own, others = self._names(), later._names()
            self._varying_sizes = _sizes(own - others) | _sizes(others - own)

    def has_changed_agreed(self, first: SentArrays) -> bool:
        """A run may leave an array out, as when it restores a saved value, unless another takes its place."""
        if (varying := first._varying_sizes) is None:
            return False
        own, pinned = self._names(), first._names()
        lacking, new = _sizes(pinned - own) - varying, _sizes(own - pinned)
        return bool(lacking & new if varying else lacking and new)

    def keeps_other_than(self, first: SentArrays) -> bool:
        if not self._names(only_kept=True) - (pinned := first._names()):
            return False
        gc.collect()  # Only garbage may still hold a warm-up's input.
        return bool(self._names(only_kept=True) - pinned)
