"""Makes a class without its attributes, which are set afterwards because they may refer to the class.

A script's own metaclass and `__init_subclass__` have already run, on the sender, and what they did arrives
with the attributes. So they do not run again. Those of the libraries that `class_hooks` allows do.
"""

from __future__ import annotations

import abc
import contextlib
import enum
import types
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._codec import class_hooks, enums
from oarlock._compat.classes import CLASS_CACHES

_FIXED = ("__module__", "__slots__", "__orig_bases__", "__doc__")
_HOOK = "__init_subclass__"


def describe(cls: type) -> tuple[Any, ...]:
    """The arguments of `build`."""
    class_hooks.check(cls)
    own = vars(cls)
    namespace = {name: own[name] for name in _FIXED if name in own} | {"__qualname__": cls.__qualname__}
    if isinstance(own.get("__dict__"), property):
        namespace["__dict__"] = property()
    members = enums.describe(cls) if isinstance(cls, enum.EnumType) else []
    return type(cls), cls.__name__, cls.__bases__, namespace, members


def build(
    is_copy: Callable[[type], bool],
    metaclass: type,
    name: str,
    bases: tuple[type, ...],
    namespace: dict[str, Any],
    members: enums.Members,
) -> type:
    """`is_copy` tells the classes that travelled by value from those that were imported."""
    imported = [each for each in metaclass.__mro__ if issubclass(each, type) and not is_copy(each)]
    # Pydantic's only sets attributes. It would build a model with no fields, and call the script's hooks.
    library: Any = next(each for each in imported if not each.__module__.startswith("pydantic."))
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

    with _without_hooks([each for each in ancestors if is_copy(each) and _HOOK in vars(each)]):
        try:
            cls = make(library)
        except Exception as refusal:
            # As `TypedDict`'s does, it wants the class statement. What it made arrives with the attributes.
            try:
                cls = make(next(each for each in (enum.EnumType, abc.ABCMeta, type) if each in imported))
            except Exception:
                raise TypeError(
                    f"class {name} cannot be sent, because {library.__name__} needs its class statement "
                    f"({refusal}). Move the class to a module that workers can import."
                ) from None
    for hook in ("__init__", "__new_member__") if members else ():
        delete_attribute(cls, hook)
    return cls


@contextlib.contextmanager
def _without_hooks(classes: list[type]) -> Iterator[None]:
    hooks = [(cls, vars(cls)[_HOOK]) for cls in classes]
    try:
        for cls in classes:
            delete_attribute(cls, _HOOK)
        yield
    finally:
        for cls, hook in hooks:
            set_attribute(cls, _HOOK, hook)


def is_made_with_class(cls: type, name: str, value: Any) -> bool:
    """Whether an entry of the class's `__dict__` is one that its skeleton makes for itself."""
    is_slot = isinstance(value, types.MemberDescriptorType | types.GetSetDescriptorType)
    is_pythons = name in CLASS_CACHES or name == "__dict__" or (is_slot and value.__objclass__ is cls)
    return is_pythons or class_hooks.stays_behind(cls, name)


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
