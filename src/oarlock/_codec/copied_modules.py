"""Refuses a module that is registered to travel by value, wherever it could keep state.

Each command gets a fresh copy of such a module's variables, so it would forget what an imported one keeps.
No reading of the code can tell whether it changes an object, so any object that can change counts.
"""

from __future__ import annotations

import functools
import threading
import weakref
from collections.abc import Awaitable, Iterable
from types import BuiltinFunctionType, CoroutineType, FunctionType, MethodType, ModuleType
from typing import Any, NoReturn

from oarlock._codec import cached
from oarlock._codec.immutables import is_immutable
from oarlock._codec.names import is_sent_by_value, name_of

_MADE_FOR_EACH_CALL = ("torch.autograd.grad_mode",)
"""A decorator such as `torch.no_grad()` only clones its object."""
watched: dict[weakref.ref[FunctionType], int] = {}
"""The copies of such modules' functions that have arrived, each with the thread that is to check it."""


def check(
    function: FunctionType,
    used: Iterable[str],
    assigned: Iterable[str],
    cells: list[Any],
    attributes: Iterable[tuple[str, str]],
) -> bool:
    """`used` are the globals in its code. The functions that it leads to are checked as they travel.

    Returns whether such a module keeps the function.
    """
    namespace, name = function.__globals__, function.__qualname__
    own = dict(zip(function.__code__.co_freevars, cells, strict=True))
    if is_sent_by_value(module := str(namespace.get("__name__"))):
        for variable in used:
            if variable in assigned or variable == "globals":
                _refuse(module, f"{name} assigns {'globals()' if variable == 'globals' else variable}")
            _check_value(module, f"{variable}, which {name} uses,", namespace.get(variable))
        for variable, attribute in attributes:
            owner = namespace.get(variable)
            if type(owner) is FunctionType and not name_of(owner) and not attribute.endswith("__"):
                _refuse(module, f"{name} uses {variable}.{attribute}")
    # What a call has made travels as a copy from an imported module too.
    is_kept = "<locals>" not in name or any(each is function for each in list(namespace.values()))
    if is_kept and is_sent_by_value(module := str(function.__module__)):
        for variable in own.keys() & assigned:
            _refuse(module, f"{name} assigns {variable}")
        for variable in _without_pythons(vars(function)):
            _refuse(module, f"{name} has the attribute {variable}")
        own["a default"] = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
        for variable, value in own.items():
            _check_value(module, f"{variable} of {name}", value)
        return True
    return False


class Watch:
    """Has the receiver watch its copy of a function, to which any code can give an attribute."""

    def __init__(self, function: FunctionType) -> None:
        self._function = function

    def __reduce__(self) -> tuple[Any, ...]:
        return _watch, (self._function,)


def _watch(copy: FunctionType) -> None:
    watched[weakref.ref(copy, lambda gone: watched.pop(gone, None))] = threading.get_ident()


def checked(result: Any) -> Any:
    """A command's result, unless the command has left state on a function that it brought."""
    if type(result) is CoroutineType:
        return _checked_later(result)
    for reference, thread in watched.copy().items():
        if thread == threading.get_ident() and watched.pop(reference, 0) and (copy := reference()):
            for name in _without_pythons(vars(copy)):
                _refuse(copy.__module__, f"a command gives {copy.__qualname__} the attribute {name}")
    return result


async def _checked_later(command: Awaitable[Any]) -> Any:
    return checked([await command])[0]


def reduce(module: ModuleType) -> tuple[Any, ...]:
    """Code that has the module itself can reach every global."""
    values = _without_pythons(own := vars(module))
    for variable, value in values.items():
        _check_value(module.__name__, variable, value)
    values |= {
        name: each for name, each in own.items() if name not in ("__builtins__", "__loader__", "__spec__")
    }
    return ModuleCopy, (module.__name__,), values


class ModuleCopy(ModuleType):
    __reduce__ = reduce

    def __setattr__(self, name: str, value: object = None) -> None:
        _refuse(self.__name__, f"a command assigns {name}")

    __delattr__ = __setattr__


def _without_pythons(namespace: dict[str, Any]) -> dict[str, Any]:
    return {name: each for name, each in namespace.copy().items() if not name[:2] == name[-2:] == "__"}


def _check_value(module: str, what: str, value: Any) -> None:
    kind = type(value)
    if (
        is_immutable(value)
        or kind is FunctionType
        or name_of(value)
        or kind.__module__ in _MADE_FOR_EACH_CALL
    ):
        return
    if issubclass(kind, tuple | frozenset):
        parts = tuple(value)
    elif kind in (MethodType, BuiltinFunctionType):
        parts = (value.__self__,)
    elif kind is functools.partial:
        parts = value.func, *value.args, *value.keywords.values()
    elif getattr(vars(kind).get("__dataclass_params__"), "frozen", False) and not cached.names_in(value):
        parts = tuple(getattr(value, field, None) for field in kind.__dataclass_fields__)
    else:
        _refuse(module, f"{what} holds an object of type {kind.__name__} that can change")
    for each in parts:
        _check_value(module, what, each)


def _refuse(module: str, why: str) -> NoReturn:
    raise TypeError(
        f"module {module} cannot be sent by value, because {why}. Workers would forget each change after its "
        "command. Pass the module in Session(py_modules=[...]), in place of register_pickle_by_value."
    )
