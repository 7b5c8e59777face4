"""Names a *marker*, a bare `object()`, by the place where the source assigns it.

Any other place may be a variable, which will hold another marker in the next run. So one that the script
keeps is saved under that name, or not at all.
"""

from __future__ import annotations

import ast
import contextlib
import functools
import inspect
import os
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any, TypeAlias

from oarlock._codec.attributes import state_of
from oarlock._codec.identity import all_classes, marker_known_as
from oarlock._controller.saved.routes import (
    Place,
    Route,
    Routes,
    TooMuchData,
    lately,
    places_of,
    route_to_class,
)

Found: TypeAlias = tuple[Routes, dict[bytes, str]]
"""The markers' names, and by uid why some that the program keeps have none."""
_STANDARD_LIBRARY = os.path.dirname(ast.__file__) + "/"
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_REPEATERS = *_FUNCTIONS, ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp


def find(uids: Iterable[bytes], roots: Mapping[str, object]) -> Found:
    """Beside those modules and classes, it searches the program's own modules that make markers."""
    wanted = {id(each): uid for uid in uids if (each := marker_known_as(uid))}
    key = "markers", frozenset([*wanted.values(), *roots])
    return lately(key, lambda: _search(wanted, {**roots})) if wanted else ([], {})


def _search(wanted: Mapping[int, bytes], roots: dict[str, object]) -> Found:
    routes, found, doubts = Routes(), defaultdict[bytes, list[Place]](list), dict[bytes, str]()
    holders = list(_variables_holding(wanted, roots))
    routes += [(uid, route) for uid, route, owner in holders if _assigned(owner).get(route[-1])]
    named = dict(routes)
    if not (rest := {key: uid for key, uid in wanted.items() if uid not in named}):
        return routes, doubts
    holding = {route[0] for uid, route, _ in holders if uid not in named}
    roots |= {
        name: each
        for name, each in sys.modules.copy().items()
        if name in holding or _makes_markers(name, each)
    }
    if roots.get("__mp_main__") is roots.get("__main__"):
        roots.pop("__mp_main__", None)
    try:
        for place in places_of(rest, roots):
            found[wanted[id(place.path[-1])]].append(place)
    except TooMuchData:
        return routes, dict.fromkeys(
            rest.values(), "has no name, and the program's variables hold too much to search"
        )
    for uid, places in found.items():
        homes = [each.route for each in places if _is_home(each, roots)]
        if len(homes) == 1 and None not in homes[0]:
            routes.append((uid, homes[0]))
        else:
            shown = " and ".join(map(spelled, (homes or [places[0].route])[:3]))
            doubts[uid] = f"a later run could not tell from another, in {shown}"
    return routes, doubts


def _makes_markers(name: str, module: object) -> bool:
    path = (state_of(module) or [{}])[0].get("__file__")
    return type(path) is str and name.partition(".")[0] != "oarlock" and _is_own_with_markers(path)


@functools.cache
def _is_own_with_markers(path: str) -> bool:
    """Installed packages hold too much to search."""
    if path.endswith(".py") and "-packages/" not in path and not path.startswith(_STANDARD_LIBRARY):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            return b"object()" in file.read()
    return False


def spelled(route: Route) -> str:
    return ".".join("?" if step is None else str(step) for step in route).replace(":", ".")


def _variables_holding(
    wanted: Mapping[int, bytes], roots: Mapping[str, object]
) -> Iterator[tuple[bytes, Route, object]]:
    """The globals and class attributes, in any module, each with its owner."""
    namespaces: list[tuple[Route, Any]] = [
        ((name,), each) for name, each in (sys.modules | {**roots}).items()
    ]
    for route, owner in [*namespaces, *(((), each) for each in all_classes())]:
        held = (vars(owner) if issubclass(type(owner), type) else (state_of(owner) or [{}])[0]).copy()
        if not wanted.keys().isdisjoint(map(id, held.values())) and (route := route or route_to_class(owner)):
            for name, each in held.items():
                if id(each) in wanted:
                    yield wanted[id(each)], (*route, name), owner


def _is_home(place: Place, roots: Mapping[str, object]) -> bool:
    """Whether it is behind a name whose assignment calls `object()`. With no source, any may be."""
    root = _module_of(roots[str(place.route[0])])
    variable, *steps = place.route[-len(place.path) :]
    if (made := assigned_in(root)) is None or variable in made:
        return True
    pairs = zip(place.path, steps, strict=False)
    return any(key in _assigned(base) for owner, key in pairs for base in type(owner).__mro__)


def _module_of(namespace: Any) -> ModuleType | None:
    module = sys.modules.get(str(namespace.__module__)) if isinstance(namespace, type) else namespace
    return module if isinstance(module, ModuleType) else None


def _assigned(namespace: object) -> Mapping[Any, bool]:
    return assigned_in(_module_of(namespace)) or {}


@functools.lru_cache(256)
def assigned_in(module: Any) -> dict[str, bool] | None:
    """The variables and attributes whose assignment calls `object()`, or None if there is no source.

    With each comes whether it is a constant, which holds only a marker that was made for it.
    """
    try:
        nodes = [*ast.walk(ast.parse(inspect.getsource(module)))]
    except (OSError, TypeError, SyntaxError):
        return None
    repeated = {each for node in nodes if isinstance(node, _REPEATERS) for each in ast.walk(node)}
    shared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    in_functions = (each for node in nodes if isinstance(node, _FUNCTIONS) for each in ast.walk(node))
    harmless = {each for each in in_functions if _is_target(each) and _is_local(each, shared)}
    made = set[str]()
    for target, value in _assignments(nodes):
        targets, parts = {*filter(_is_target, ast.walk(target))}, [*ast.walk(value)]
        if any(isinstance(each, ast.Call) and getattr(each.func, "id", "") == "object" for each in parts):
            made.update(map(_name, targets))
        read = {each.id for each in parts if isinstance(each, ast.Name) and not _is_target(each)}
        if read <= {"object", "range", _name(target)}:
            harmless |= targets - repeated
    varying = {_name(node) for node in nodes if _is_target(node) and node not in harmless}
    return {name: name not in varying for name in made}


def _assignments(nodes: list[ast.AST]) -> Iterator[tuple[ast.AST, ast.AST]]:
    for node in nodes:
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if len(targets) == len(values):
                yield from zip(targets, values, strict=True)
            case ast.Assign(targets, value):
                yield from ((each, value) for each in targets)
            case ast.AnnAssign(target, value=ast.expr() as value) | ast.NamedExpr(target, value):
                yield target, value


def _is_local(target: ast.AST, shared: set[str]) -> bool:
    """Whether a function that assigns to it changes no module or class."""
    return (
        target.id not in shared if isinstance(target, ast.Name) else ast.unparse(target).startswith("self.")
    )


def _is_target(node: ast.AST) -> bool:
    return isinstance(getattr(node, "ctx", None), ast.Store)


def _name(target: ast.AST) -> str:
    return ast.unparse(target).partition("[")[0].rpartition(".")[2]
