"""Makes a class without its attributes, which are set afterwards because they may refer to the class.

A script's own metaclass and `__init_subclass__` have already run, on the sender, and what they did arrives
with the attributes. So they do not run again. A library's do, since they may record the class in its module.
"""

from __future__ import annotations

import abc
import contextlib
import enum
import functools
import types
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._codec import enums, registries
from oarlock._codec.listings import is_data
from oarlock._compat.classes import CLASS_CACHES, is_heap_type
from oarlock._native import is_plain

_FIXED = ("__module__", "__slots__", "__orig_bases__", "__doc__")
_HOOK = "__init_subclass__"


def describe(cls: type) -> tuple[Any, ...]:
    """The arguments of `build`."""
    own = vars(cls)
    namespace = {name: own[name] for name in _FIXED if name in own} | {"__qualname__": cls.__qualname__}
    if isinstance(own.get("__dict__"), property):
        namespace["__dict__"] = property()
    if isinstance(cls, enum.EnumType):
        return type(cls), cls.__name__, cls.__bases__, namespace, enums.describe(cls), {}
    # A library's hook may want to read them.
    namespace |= {name: value for name, value in own.items() if name[:1] != "_" and is_plain(value)}
    if registries.hooks_for(type(cls), cls.__bases__):
        namespace |= {name: each for name, each in own.items() if name[-1:] != "_" and is_data(each)}
    return type(cls), cls.__name__, cls.__bases__, namespace, [], registries.keys_of(cls)


def build(
    is_copy: Callable[[type], bool],
    metaclass: type,
    name: str,
    bases: tuple[type, ...],
    namespace: dict[str, Any],
    members: enums.Members,
    keys: registries.Keys,
) -> type:
    """`is_copy` tells the classes that travelled by value from those that were imported."""
    make = functools.partial(_make, is_copy, metaclass, name, bases, namespace, members)
    return registries.make_registered(make, metaclass, bases, keys)


def _make(
    is_copy: Callable[[type], bool],
    metaclass: type,
    name: str,
    bases: tuple[type, ...],
    namespace: dict[str, Any],
    members: enums.Members,
) -> type:
    library: Any = next(each for each in metaclass.__mro__ if issubclass(each, type) and not is_copy(each))
    ancestors = {id(each): each for base in bases for each in base.__mro__}.values()
    is_flag = id(enum.Flag) in map(id, ancestors)

    def make(maker: Any) -> type:
        prepared = maker.__prepare__(name, bases)
        for key, value in (namespace | (enums.body(members, is_flag) if members else {})).items():
            prepared[key] = value
        # A flag's own boundary arrives with the attributes.
        cls: type = maker.__new__(
            metaclass, name, bases, prepared, **{"boundary": enum.KEEP} if is_flag else {}
        )
        maker.__init__(cls, name, bases, prepared)
        return cls

    try:
        with _hooks_replaced([each for each in ancestors if is_copy(each) and _HOOK in vars(each)], None):
            cls = make(library)
    except Exception as refusal:
        # The library wants the class's body or keywords. What it made of them arrives with the attributes.
        plainest = next(each for each in (enum.EnumType, abc.ABCMeta, type) if issubclass(metaclass, each))
        with _hooks_replaced([each for each in ancestors if _HOOK in vars(each)][:-1], classmethod(id)):
            try:
                cls = make(plainest)
            except Exception:
                raise TypeError(
                    f"class {name} cannot be sent, because {library.__name__} needs its class statement "
                    f"({refusal}). Move the class to a module that workers can import."
                ) from None
    for hook in ("__init__", "__new_member__") if members else ():
        delete_attribute(cls, hook)
    return cls


@contextlib.contextmanager
def _hooks_replaced(classes: list[type], replacement: Any) -> Iterator[None]:
    hooks = [(cls, vars(cls)[_HOOK]) for cls in classes if is_heap_type(cls)]
    try:
        for cls, _ in hooks:
            if replacement is None:
                delete_attribute(cls, _HOOK)
            else:
                set_attribute(cls, _HOOK, replacement)
        yield
    finally:
        for cls, hook in hooks:
            set_attribute(cls, _HOOK, hook)


def is_made_with_class(cls: type, name: str, value: Any) -> bool:
    """Whether an entry of the class's `__dict__` is one that its skeleton makes for itself."""
    is_slot = isinstance(value, types.MemberDescriptorType | types.GetSetDescriptorType)
    return name in CLASS_CACHES or name == "__dict__" or (is_slot and value.__objclass__ is cls)


def _native_metaclass(cls: type) -> Any:
    """Its `__setattr__` is not written in Python, and so does not check or record anything."""
    return next(
        each
        for each in type(cls).__mro__
        if isinstance(vars(each).get("__setattr__"), types.WrapperDescriptorType)
    )


def set_attribute(cls: type, name: str, value: Any) -> None:
    """The old value is held until the interpreter has cleared its caches, which do not hold it.

    Otherwise its weak references' callbacks would let another thread run, and call a function that is freed.
    """
    _old = vars(cls).get(name)
    _native_metaclass(cls).__setattr__(cls, name, value)


def delete_attribute(cls: type, name: str) -> None:
    if name in (_old := dict(vars(cls))):
        _native_metaclass(cls).__delattr__(cls, name)
