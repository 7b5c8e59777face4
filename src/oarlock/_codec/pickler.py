"""The pickler behind every route: what travels by name, by value, or as memory outside the pickle.

Subclasses differ only in how they write a class or a function that travels by value.
"""

from __future__ import annotations

import enum
import functools
import pickle
import sys
from collections.abc import Callable
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, ClassVar

import numpy as np

from oarlock._codec import copied_modules, functions, generic_models, hints, module_functions, views
from oarlock._codec.arrays import Bundle, LazyArray, Strided, is_simple, reduce_subclass, unbundle, view_array
from oarlock._codec.blocks import Body, Progress
from oarlock._codec.exceptions import reduce_exception
from oarlock._codec.identity import reduce_unique
from oarlock._codec.names import is_importable, is_sent_by_value, look_up, name_of
from oarlock._codec.sent_modules import packages_of, sent, with_check
from oarlock._codec.tensors import is_tensor, reduce_tensor
from oarlock._compat.classes import is_heap_type
from oarlock._compat.enums import enum_members
from oarlock._compat.pickling import SINGLETONS, cloudpickle_reducers, pickled

_REDUCERS: dict[type, Callable[[Any], Any]] = cloudpickle_reducers() | {
    CodeType: functions.reduce_code,
    MethodType: functions.reduce_method,
    functools.cached_property: functions.reduce_descriptor,
    functools.partialmethod: functions.reduce_descriptor,
    object: reduce_unique,
    **hints.REDUCERS,
}
_REDUCERS_BY_ID = {id(kind): reducer for kind, reducer in _REDUCERS.items()}
_LETTERS = {type(np.dtype(letter)): letter for letter in "?bhilqBHILQefdgFDG"}
"""Much quicker to pickle than their dtypes."""
_COMPILED = (
    "a function that torch.compile has wrapped cannot be sent: "
    "call torch.compile in a command, or move the function to a module"
)
_SINGLETON_CLASSES = frozenset(name for _, name in SINGLETONS)


class Handle:
    """Stands for a value that the receiver already has, and gets from `resolve(key)`."""

    __slots__ = ()
    key: int
    resolve: ClassVar[Callable[[int], Any]]


_SPECIAL = (np.ndarray, Handle, LazyArray, Bundle, enum.Enum, BaseException)


def is_ordinary(cls: type) -> bool:
    """Whether `Pickler` leaves every instance of a script's class to pickle's own rules."""
    special = (*_SPECIAL, type, ModuleType, getattr(sys.modules.get("torch"), "Tensor", type))
    is_callable = any("__call__" in vars(each) for each in cls.__mro__)
    return not (issubclass(cls, special) or is_callable or packages_of(cls))


def is_left_to_pickle(cls: type) -> bool:
    """The same for a class that workers import."""
    return is_ordinary(cls) and id(cls) not in _REDUCERS_BY_ID and cls.__name__ not in _SINGLETON_CLASSES


class Pickler(pickle.Pickler):
    __slots__ = ("bodies", "buffers", "handles", "object_arrays", "scope", "text")
    may_be_resized: ClassVar[bool] = False
    """Whether other threads are free to change the value until it has been sent."""

    def __init__(self, on_progress: Progress | None = None) -> None:
        self.text = text = list[Any]()
        self.buffers: list[pickle.PickleBuffer] = []
        self.handles: list[Any] = []
        self.scope: functions.Scope = {}
        """Always empty here. Each pickle holds it once, and the receiver fills its copy."""
        self.bodies: dict[pickle.PickleBuffer, Body] = {}
        self.object_arrays: list[np.ndarray] = []
        # Pickle hands a large `bytes` to `write` as it is, so collecting the writes copies nothing.
        write = functools.partial(_write_and_report, text, on_progress) if on_progress else text.append
        super().__init__(SimpleNamespace(write=write), 5, buffer_callback=self.buffers.append)

    def write(self, value: Any) -> list[Body]:
        """Pickles a value into the bodies of a `Block`."""
        try:
            self.dump(value)
        except RecursionError as error:
            raise pickle.PicklingError("a value is nested too deeply to be sent") from error
        return self.written()

    def written(self) -> list[Body]:
        if bytearray in map(type, self.text):
            _freeze_bytearrays(self.text)
        if self.object_arrays:
            views.refuse_overlaps(self.object_arrays, self._objects)
        bodies = [self.bodies.get(each) or ([each.raw()], [each.raw().nbytes]) for each in self.buffers]
        if len(bodies) > 1:
            bodies = views.join_overlaps(bodies, self._objects)
        return [(self.text.copy(), list(map(len, self.text))), *bodies]

    def _objects(self) -> list[Any]:
        return [each for _, each in pickled(self).values()]

    def reduce_class(self, cls: type) -> Any:
        raise NotImplementedError

    def reduce_function(self, function: FunctionType) -> Any:
        """With its definition."""
        described = functions.describe(function)
        info, is_library = functions.code_info(function.__code__), bool(described[-1])
        captured = functions.capture(function, info, () if is_library else info.globals)
        cells = tuple(map(id, function.__closure__ or ()))
        definitions = [Call(functions.Definition, *described)]
        arguments = definitions, 0, self.scope, id(function.__globals__), cells
        return functions.build, arguments, captured, None, None, functions.fill

    def reduce_handle(self, handle: Handle) -> Any:
        self.handles.append(handle)
        return type(handle).resolve, (handle.key,)

    def reduce_name(self, value: Any, name: str) -> Any:
        return NotImplemented if value is look_up else (look_up, (name,))

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is FunctionType:
            if name := name_of(value):
                return self.reduce_name(value, name)
            if value.__code__ is functions.DISPATCHING_CODE:
                return functions.reduce_dispatching(value)
            return module_functions.reduce(value, self.scope) or self.reduce_function(value)
        if issubclass(kind, type):
            if kind is not type and (reduced := generic_models.reduce(value)):
                return reduced
            if name := name_of(value):
                return self.reduce_name(value, name)
            return self.reduce_class(value) if is_heap_type(value) else NotImplemented
        if issubclass(kind, _SPECIAL):
            return self._reduce_special(value)
        if kind is Call:
            return value.function, value.arguments
        may_have_name = callable(value) or issubclass(kind, ModuleType) or kind.__name__ in _SINGLETON_CLASSES
        if may_have_name and (name := name_of(value)):
            return self.reduce_name(value, name)
        if kind.__name__ == "DynamoTLS":  # Only a compiled function refers to it.
            raise TypeError(_COMPILED)
        if kind is ModuleType:
            return _reduce_unnamed_module(value)
        if reducer := _REDUCERS_BY_ID.get(id(kind)):
            return reducer(value)
        if may_have_name and (reduced := module_functions.reduce(value, self.scope)):
            return reduced
        if is_tensor(value):
            return reduce_tensor(value, self.may_be_resized)
        if sent and (packages := packages_of(kind)):
            return with_check(value, packages, self.reduce_instance(value))
        return NotImplemented

    def reduce_instance(self, value: Any) -> Any:
        """A subclass's recipe for an object that would otherwise be left to pickle."""
        return NotImplemented

    def _reduce_special(self, value: Any) -> Any:
        if isinstance(value, np.ndarray):
            return self._reduce_array(value)
        if isinstance(value, enum.Enum):
            packages = packages_of(type(value)) if (recipe := reduce_member(value)) is NotImplemented else ()
            return with_check(value, packages, recipe) if packages else recipe
        if isinstance(value, Handle):
            return self.reduce_handle(value)
        if isinstance(value, LazyArray):
            return view_array, (self._stand_in([value], [value.nbytes]), value.dtype, value.shape, "C")
        if isinstance(value, Bundle):
            return unbundle, (self._stand_in(value.parts, value.lengths), *value.columns)
        return reduce_exception(value)

    def _reduce_array(self, array: np.ndarray) -> Any:
        if type(array) not in (np.ndarray, np.memmap):
            return reduce_subclass(array)
        if (dtype := array.dtype).hasobject:
            self.object_arrays += [array] if array.size else []
            return NotImplemented
        if not array.nbytes:
            return np.ndarray, (array.shape, dtype)
        order = "F" if array.flags.fnc else "C"
        rows = array.T if order == "F" else array
        data = self._stand_in([rows if rows.flags.c_contiguous else Strided(rows)], [array.nbytes])
        letter = dtype.isnative and is_simple(dtype) and _LETTERS.get(type(dtype))
        return view_array, (data, letter or dtype, array.shape, order)

    def _stand_in(self, parts: list[Any], lengths: list[int]) -> pickle.PickleBuffer:
        """A buffer for the pickle, in whose place the receiver finds `parts`, joined and writable."""
        buffer = pickle.PickleBuffer(bytearray())
        self.bodies[buffer] = parts, lengths
        return buffer


def _reduce_unnamed_module(module: ModuleType) -> Any:
    """A native module may keep another that is not in `sys.modules`, as `torch._C` does."""
    if is_sent_by_value(module.__name__):
        return copied_modules.reduce(module)
    package, _, name = module.__name__.rpartition(".")
    if is_importable(package) and vars(sys.modules[package]).get(name) is module:
        return getattr, (sys.modules[package], name)
    return _REDUCERS[ModuleType](module)


def _freeze_bytearrays(text: list[Any]) -> None:
    """Pickle writes a large one's length, and then hands over the object itself, which may yet be resized.

    The length ends the write before, outside any frame, so it can be made that of the copy.
    """
    for at, part in enumerate(text):
        if type(part) is bytearray:
            if text[at - 1][-9:-8] != pickle.BYTEARRAY8:
                raise pickle.PicklingError("this Python pickles a bytearray in an unknown way: send bytes")
            text[at] = copy = bytes(part)
            text[at - 1] = text[at - 1][:-8] + len(copy).to_bytes(8, "little")


def _write_and_report(text: list[Any], on_progress: Progress, data: Any) -> None:
    text.append(data)
    on_progress()


class Call:
    """Arrives as the result of calling `function`, at its place in the pickle."""

    __slots__ = ("arguments", "function")

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self.function, self.arguments = function, arguments


def reduce_member(member: enum.Enum) -> Any:
    """By name, since its value need not equal a copy of itself. A combination of flags has none."""
    cls, name = type(member), member._name_
    return (enum_member, (cls, name)) if enum_members(cls).get(name) is member else NotImplemented


def enum_member(cls: type, name: str) -> Any:
    return enum_members(cls)[name]
