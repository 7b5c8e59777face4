"""The objects of `typing` that pickle writes as a name, which a script's own do not have on a worker."""

from __future__ import annotations

import contextlib
import functools
import sys
import typing
from collections.abc import Callable
from typing import Any

from oarlock._codec.identity import reduce_unique
from oarlock._codec.names import is_importable

_STARS = {"TypeVarTuple": "*", "ParamSpec": "**"}


def _unless_importable(describe: Callable[[Any], tuple[Any, ...]], value: Any) -> Any:
    module = value.__module__
    if is_importable(module) and getattr(sys.modules[module], value.__name__, None) is value:
        return NotImplemented
    make, arguments, *state = describe(value)
    return *reduce_unique(value, _in_module, module, make, *arguments), *state


def _in_module(module: str, make: Callable[..., Any], *arguments: Any) -> Any:
    made = make(*arguments)
    with contextlib.suppress(AttributeError):
        made.__module__ = module
    return made


def _by_name(value: Any) -> tuple[Any, ...]:
    return type(value), (value.__name__,)


def _new_type(value: Any) -> tuple[Any, ...]:
    return typing.NewType, (value.__name__, value.__supertype__)


def _alias(value: Any) -> tuple[Any, ...]:
    """Its value comes second, since it may refer to the alias. One that cannot be evaluated stays so."""
    parameters = [_STARS.get(type(each).__name__, "") + each.__name__ for each in value.__type_params__]
    box: list[Any] = []
    with contextlib.suppress(Exception):
        return (
            _make_alias,
            (value.__module__, value.__name__, parameters, box),
            (box, value.__value__),
            None,
            None,
            _fill_alias,
        )
    return _make_alias, (value.__module__, value.__name__, parameters, box)


def _make_alias(module: str, name: str, parameters: list[str], box: list[Any]) -> Any:
    """Only the statement makes an alias whose value is evaluated later."""
    scope = {"__name__": module, "_oarlock_value": box}
    brackets = f"[{', '.join(parameters)}]" if parameters else ""
    exec(f"type {name}{brackets} = _oarlock_value[0]", scope)
    return scope[name]


def _fill_alias(alias: Any, state: tuple[list[Any], Any]) -> None:
    box, value = state
    own = {each.__name__: each for each in alias.__type_params__}
    with contextlib.suppress(AttributeError, TypeError):
        value = value[tuple(own.get(each.__name__, each) for each in value.__parameters__)] if own else value
    box.append(value)


def _reduce_forward_reference(value: Any) -> tuple[Any, ...]:
    """From 3.14 it also holds its class and all of the script's globals."""
    options = {"module": value.__forward_module__, "is_class": value.__forward_is_class__}
    kind: Any = type(value)
    return functools.partial(kind, **options), (value.__forward_arg__,)


_DESCRIBERS = {"NewType": _new_type, "ParamSpec": _by_name, "TypeVarTuple": _by_name, "TypeAliasType": _alias}
REDUCERS: dict[type, Callable[[Any], Any]] = {
    getattr(typing, name): functools.partial(_unless_importable, describe)
    for name, describe in _DESCRIBERS.items()
    if hasattr(typing, name)
} | {
    typing.ForwardRef: _reduce_forward_reference,
    typing.ParamSpecArgs: lambda value: (getattr, (value.__origin__, "args")),
    typing.ParamSpecKwargs: lambda value: (getattr, (value.__origin__, "kwargs")),
}
