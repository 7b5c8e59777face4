"""Keeps two versions of a module of `py_modules` from being mixed.

Workers have the files as they were when their generation began, and the controller has whatever it once
imported. A name simply means the receiver's own object. But an instance brings the sender's fields, and a
function without a name brings the sender's code, so the receiver compares those with its own.
"""

from __future__ import annotations

import copyreg
import dis
import functools
import importlib.util
import inspect
from collections.abc import Callable
from types import CodeType
from typing import Any

from oarlock._compat.bytecode import nested_code
from oarlock._compat.classes import annotations_of

sent: set[str] = set()
"""In a worker, the modules and packages that it was sent. In a controller, all that it has sent."""
received: set[str] = set()
"""The same in a worker, and empty in a controller."""
_REMEDY = (
    "The controller and the workers have different versions of that module of py_modules. "
    "Reload it in the controller, or start that anew, and restart the session"
)


def is_within(module: object, roots: set[str]) -> bool:
    name = str(module)
    while name and name not in roots:
        name = name.rpartition(".")[0]
    return bool(name)


def reduce_instance(value: Any) -> Any:
    """Pickle's own recipe, with a check ahead of it."""
    cls: Any = type(value)
    reducer = copyreg.dispatch_table.get(cls)
    if isinstance(recipe := reducer(value) if reducer else value.__reduce_ex__(5), str):
        return recipe
    return _make_instance, (cls, _fields_of(cls), *recipe[:2]), *recipe[2:]


def _make_instance(cls: type, fields: str, make: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    if fields != (own := _fields_of(cls)):
        name = f"{cls.__module__}.{cls.__qualname__}"
        raise TypeError(f"the sender's {name} has the fields ({fields}), and this one ({own}). {_REMEDY}")
    return make(*arguments)


@functools.lru_cache(maxsize=1024)
def _fields_of(cls: type) -> str:
    """A named tuple's in order, and then those that the class declares, or assigns as it makes an object."""
    names, package = set[str](), cls.__module__.partition(".")[0]
    for base in (each for each in cls.__mro__ if is_within(each.__module__, {package})):
        names.update(annotations_of(base))
        for method in filter(None, map(vars(base).get, ("__init__", "__post_init__"))):
            if code := getattr(inspect.unwrap(method), "__code__", None):
                names.update(
                    step.argval for step in dis.get_instructions(code) if step.opname == "STORE_ATTR"
                )
    ordered = list(getattr(cls, "_fields", ())) if issubclass(cls, tuple) else []
    return ", ".join([*ordered, *sorted(names.difference(ordered))])


def check_code(code: CodeType, module_globals: dict[str, Any]) -> None:
    """For a function that has come by value. Raises if it is from another version of a received file."""
    module = module_globals.get("__name__")
    is_from_file = is_within(module, received) and code.co_filename == module_globals.get("__file__")
    # The sender may run with `-O`.
    if is_from_file and not any(_meaning(code) in _meanings_in(module, level) for level in range(3)):
        raise TypeError(f"the sender's {code.co_qualname} is not in this worker's {module}. {_REMEDY}")


def _meaning(code: CodeType) -> CodeType:
    """Equal for functions that differ only in where they are."""
    constants = tuple(_meaning(each) if type(each) is CodeType else each for each in code.co_consts)
    return code.replace(co_consts=constants, co_firstlineno=1, co_linetable=b"")


@functools.cache
def _meanings_in(module: str, optimize: int) -> frozenset[CodeType]:
    if not (spec := importlib.util.find_spec(module)) or not spec.origin:
        return frozenset()
    with open(spec.origin, "rb") as file:
        whole = compile(file.read(), spec.origin, "exec", dont_inherit=True, optimize=optimize)
    return frozenset(nested_code(_meaning(whole)))
