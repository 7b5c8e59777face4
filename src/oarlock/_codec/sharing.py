"""Lets a command's functions and its classes' methods have the same variables, where that shows.

A function gets new globals and cells in each command, while a method keeps its class's. Both are filled with
the same objects, so only two things can tell them apart: code that has `global` or `nonlocal`, and
`torch.compile`, which takes any globals but the outermost frame's to be an importable module's. Where the
code has those statements, or the compiler may trace from one into the other, the function uses the class's.
"""

from __future__ import annotations

import marshal
from collections.abc import Iterable
from types import FunctionType
from typing import Any

from oarlock._codec import compiled, methods
from oarlock._codec.cells import note_write
from oarlock._codec.definitions import SentClass
from oarlock._codec.functions import Captured, Imports, Scope, code_info, split_globals

Shared = tuple[dict[int, tuple[bytes, Imports, list[str]]], dict[int, tuple[bytes, int]]]
"""By their ids on the sender: namespaces, with their modules and the names to remove, and cells, by method
and index."""


def find_shared(functions: Iterable[FunctionType], classes: Iterable[SentClass]) -> Shared | None:
    infos = [(function, code_info(function.__code__)) for function in functions]
    assigned_by_functions = {name for _, info in infos for name in info.assigned}
    globals_, cells = {}, {}
    for sent in classes:
        variables = sent.variables
        assigned = assigned_by_functions | variables.assigned
        may_be_traced = compiled.is_torch_used() and (
            sent.is_torch_module
            or any(info.may_compile for _, info in infos)
            or variables.may_be_traced_into_a_function()
        )
        for uid, (namespace, read, expected) in variables.namespaces.items():
            names = {name for each, info in infos if each.__globals__ is namespace for name in info.globals}
            if (names and may_be_traced) or not assigned.isdisjoint(names & read.keys()):
                imports = split_globals(namespace, names, [info for _, info in infos])[1]
                globals_[id(namespace)] = (
                    uid,
                    imports,
                    [name for name in names if name not in namespace],
                )
                expected.update(names & namespace.keys())
        for uid, method, slot in variables.slots:
            if isinstance(slot, int) and method.__code__.co_freevars[slot] in assigned:
                cells[id((method.__closure__ or ())[slot])] = uid, slot
    used = {id(cell) for function, _ in infos for cell in function.__closure__ or ()}
    cells = {key: place for key, place in cells.items() if key in used}
    return (globals_, cells) if globals_ or cells else None


def shared_globals(
    captures: Iterable[tuple[FunctionType, Any, Captured | None]], shared: Shared
) -> methods.Values:
    """What the functions store in their classes' namespaces."""
    by_namespace: list[Any] = [(marshal.dumps(place), {}) for place in shared[0].values()]
    for function, _, captured in captures:
        if captured and (place := shared[0].get(id(function.__globals__))):
            by_namespace.append((marshal.dumps((place[0], (), ())), captured[0].copy()))
    return by_namespace, [], None


def shared_scope(shared: Shared) -> Scope:
    """On the worker: a scope that starts with the classes' own globals and cells."""
    scope: Scope = {}
    for key, (uid, imports, undefined) in shared[0].items():
        if (namespace := methods.globals_for(uid)) is not None:
            scope[key] = namespace
            methods.bind(None, ([(marshal.dumps((uid, imports, undefined)), {})], [], None))
    for key, (uid, index) in shared[1].items():
        if (method := methods.copy_of(uid)) is not None:
            note_write(method, index)
            scope[key] = (method.__closure__ or ())[index]
    return scope
