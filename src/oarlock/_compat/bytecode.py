"""What code reads and assigns, and code that forwards its calls."""

from __future__ import annotations

import dis
import functools
import inspect
import itertools
import types
from collections.abc import Iterator
from typing import Any

_GLOBAL_READS = frozenset({"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"})
_GLOBAL_WRITES = frozenset({"STORE_GLOBAL", "DELETE_GLOBAL"})
_CELL_WRITES = frozenset({"STORE_DEREF", "DELETE_DEREF"})
_RESUMABLE = sum(flag for flag, name in dis.COMPILER_FLAG_NAMES.items() if name.endswith(("ATOR", "ROUTINE")))


def nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    """`code`, and that of every function, class body and comprehension inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from nested_code(constant)


def variables_of(code: types.CodeType) -> tuple[tuple[str, ...], frozenset[str]]:
    """The globals that `code` mentions, and the globals and free variables that it assigns or deletes."""
    mentioned: dict[str, None] = {}
    assigned = set()
    for each in nested_code(code):
        class_locals = {"__name__", "__annotations__"}
        for instruction in dis.get_instructions(each):
            action, name = instruction.opname, instruction.argval
            if action == "STORE_NAME":
                class_locals.add(name)
            elif action in _GLOBAL_READS and (action == "LOAD_GLOBAL" or name not in class_locals):
                mentioned[name] = None
            elif action in _GLOBAL_WRITES:
                mentioned[name] = None
                assigned.add(name)
            elif action in _CELL_WRITES and name in code.co_freevars:
                assigned.add(name)
    return tuple(mentioned), frozenset(assigned)


def attributes_of(code: types.CodeType) -> set[tuple[str, str]]:
    """The attributes that `code` reads, each after the global that it is read from, or else after ""."""
    found = set()
    for each in nested_code(code):
        owner = ""
        for instruction in dis.get_instructions(each):
            if instruction.is_jump_target:
                owner = ""
            if instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                found.add((owner, instruction.argval))
            if instruction.opname != "EXTENDED_ARG":
                owner = instruction.argval if instruction.opname == "LOAD_GLOBAL" else ""
    return found


def results_assigned(body: types.CodeType, prefix: str = "") -> list[str]:
    """The names that a module or its classes set to a lambda or a call's result, unless declared `global`."""
    inner = [each for each in body.co_consts if isinstance(each, types.CodeType)]
    instructions = (each for each in dis.get_instructions(body) if each.opname != "EXTENDED_ARG")
    defined, found = {each.co_name for each in inner}, []
    for before, store in itertools.pairwise(instructions):
        makers = ("CALL",) if store.argrepr in defined else ("CALL", "MAKE_FUNCTION", "SET_FUNCTION")
        if store.opname == "STORE_NAME" and before.opname.startswith(makers):
            found.append(prefix + store.argval)
    classes = [each for each in inner if not each.co_flags & inspect.CO_OPTIMIZED]
    return found + [name for each in classes for name in results_assigned(each, f"{each.co_qualname}.")]


def _parameters_and_arguments(code: types.CodeType, keyword: str) -> tuple[list[str], list[str]]:
    """Those of `code`, with one more keyword, and what passes them on."""
    names = (each if each.isidentifier() else f"_oarlock_{at}" for at, each in enumerate(code.co_varnames))
    positional = list(itertools.islice(names, code.co_argcount))
    named = list(itertools.islice(names, code.co_kwonlyargcount))
    rest = [f"*{next(names)}"] if code.co_flags & inspect.CO_VARARGS else []
    options = [f"**{next(names)}"] if code.co_flags & inspect.CO_VARKEYWORDS else []
    parameters = [*positional, *(rest or ["*"]), *named, keyword, *options]
    if code.co_posonlyargcount:
        parameters.insert(code.co_posonlyargcount, "/")
    return parameters, [*positional, *rest, *(f"{each}={each}" for each in named), *options]


@functools.lru_cache(256)
def forwarding_code(code: types.CodeType, keyword: str, with_parameters: bool) -> types.CodeType:
    """Code that can replace `code` in a function, and passes its arguments to `keyword.current`.

    For `inspect`, it has the same place and the flags of a generator or coroutine. Without the parameters of
    `code`, it passes on only the arguments that it was given.
    """
    arguments = ["*_oarlock_args", "**_oarlock_kwargs"]
    parameters = [arguments[0], keyword, arguments[1]]
    if with_parameters:
        parameters, arguments = _parameters_and_arguments(code, keyword)
    free, scope = ", ".join(code.co_freevars), dict[str, Any]()
    source = f"""def outer({free}):
        def forward({", ".join(parameters)}):
            if False: [{free}]
            return {keyword}.current({", ".join(arguments)})
        return forward.__code__"""
    exec(compile(source, code.co_filename, "exec"), scope)
    forward: types.CodeType = scope["outer"](*code.co_freevars)
    flags = forward.co_flags | code.co_flags & _RESUMABLE
    return forward.replace(co_flags=flags, co_name=code.co_name, co_firstlineno=code.co_firstlineno)


def is_generated(function: types.FunctionType) -> bool:
    """Whether `dataclass` or `namedtuple` wrote the function."""
    module = str(function.__globals__.get("__name__"))
    return function.__code__.co_qualname.startswith("__create_fn__.") or module.startswith("namedtuple_")
