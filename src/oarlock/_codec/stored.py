"""The bytes of a saved value's part, which another program, release or Python may read.

A part is a block whose pickle first checks its format. It names a script's classes, and the reader supplies
them. A function's code says which Python it is for. A part that can be cut anew holds two blocks: its
*slices*, and the rest, which refers to those by number. So the rest is unpickled around the new slices.

Parts are stored data. They name this module's private functions, and those that `Pickler` writes, so each
must keep its name and its arguments.
"""

from __future__ import annotations

import marshal
import operator
import sys
from collections.abc import Mapping
from contextvars import ContextVar
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from oarlock._codec.arrays import LazyArray, bundled
from oarlock._codec.attributes import restore, state_of
from oarlock._codec.blocks import Block, Progress, load
from oarlock._codec.identity import marker_uid
from oarlock._codec.names import is_importable, look_up
from oarlock._codec.pickler import Call, Pickler
from oarlock._codec.tensors import is_tensor
from oarlock._compat.torch_tensors import as_tensor_subclass, completed
from oarlock._version import VERSION

FORMAT = 2
"""Format 1, of Oarlock 0.7.0, is a `Serialized`."""
PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}"


class Reader(NamedTuple):
    classes: Mapping[Any, type] = {}
    """By name, or for format 1 by uid."""
    slices: Mapping[int, Any] = {}
    on_progress: Progress | None = None
    keeps_apart: bool = False
    """Whether a part that has slices gives its two blocks, and not its value."""

    def read(self, block: Any) -> Any:
        token = _reader.set(self)
        try:
            return load(block, self.on_progress)
        finally:
            _reader.reset(token)


_PLAIN_READER = Reader()
_reader = ContextVar("oarlock_part_reader", default=_PLAIN_READER)
current_reader = _reader.get


def check_format(number: int) -> None:
    if number > FORMAT:
        raise ValueError(
            f"the saved value's parts have format {number}, and Oarlock {VERSION} reads only 1 to {FORMAT}. "
            "Restore it with the release that saved it, or a later one"
        )


def check_python(python: str) -> None:
    if python != PYTHON:
        raise ValueError(
            f"the saved value holds a function's code for Python {python}, which Python {PYTHON} cannot run. "
            f"Restore it under {python}. To move it, save it without that function, or with a module's"
        )


def class_name(cls: type) -> str:
    module = "__main__" if cls.__module__ == "__mp_main__" else cls.__module__
    return f"{module}:{cls.__qualname__}"


class PartPickler(Pickler):
    def __init__(self, numbers: Mapping[int, int], on_progress: Progress | None = None) -> None:
        """`numbers` has, by its id, each array that stands for a slice."""
        super().__init__(on_progress)
        self._numbers, self.has_code = numbers, False
        self.classes: list[type] = []
        self.markers: list[bytes] = []

    def reduce_class(self, cls: type) -> Any:
        in_module = vars(sys.modules[cls.__module__]).copy() if is_importable(cls.__module__) else {}
        if names := [name for name, each in in_module.items() if each is cls]:
            return look_up, (f"{cls.__module__}:{names[0]}",)
        self.classes.append(cls)
        return _class_named, (class_name(cls),)

    def reducer_override(self, value: Any) -> Any:
        if (number := self._numbers.get(id(value))) is not None:
            if not is_tensor(value):
                return _array_numbered, (number,)
            arguments = number, type(completed(value)), value.requires_grad
            return _tensor_numbered, arguments, _attributes_of(value), None, None, restore
        if type(value) is object:
            self.markers.append(marker_uid(value))
        if type(value) is CodeType:
            self.has_code = True
            return _code_for, (PYTHON, marshal.dumps(value))
        return super().reducer_override(value)


def _attributes_of(tensor: Any) -> Any:
    return state_of(tensor) if completed(tensor) is tensor else None


class _Nested(LazyArray):
    def __init__(self, block: Block) -> None:
        super().__init__(np.dtype(np.uint8), (block.size_bytes,))
        self._block = block

    def read(self, start: int, stop: int) -> memoryview:
        return self._block.read(start, stop)


class Writer:
    """Of one part. The value's arrays must not change until its block has been read."""

    def __init__(self, on_progress: Progress | None = None) -> None:
        self._on_progress, self.has_code = on_progress, False
        self.classes: list[type] = []
        """Those that a reader must supply."""
        self.markers: list[bytes] = []
        """The uid of each bare `object()`."""

    def block(self, value: object, numbers: Mapping[int, int]) -> Block:
        block = Block((pickler := PartPickler(numbers, self._on_progress)).write(value))
        self.classes += pickler.classes
        self.markers += pickler.markers
        self.has_code |= pickler.has_code
        return block

    def part(self, value: object) -> Block:
        return self.block(Call(operator.getitem, (Call(check_format, FORMAT), bundled(value)), 1), {})

    def sliced_part(self, value: object, slices: dict[int, Any], numbers: Mapping[int, int]) -> Block:
        blocks = self.block(bundled(slices), {}), self.block(value, numbers)
        return self.part(Call(_with_slices, *map(_Nested, blocks)))


def _with_slices(slices: np.ndarray, rest: np.ndarray) -> Any:
    if (reader := current_reader()).keeps_apart:
        return slices, rest
    return reader._replace(slices=reader.read(slices)).read(rest)


def _class_named(name: str) -> type:
    return current_reader().classes[name]


def _array_numbered(number: int) -> Any:
    return current_reader().slices[number].view()


def _tensor_numbered(number: int, kind: type, requires_grad: bool) -> Any:
    return as_tensor_subclass(kind, current_reader().slices[number], requires_grad)


def _code_for(python: str, code: bytes) -> Any:
    check_python(python)
    return marshal.loads(code)
