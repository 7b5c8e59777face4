"""Names a *marker*, a bare `object()`, by the place where the source assigns it.

Any other place may be a variable, which will hold another marker in the next run. So one that the script
keeps is saved under that name, or not at all.
"""

from __future__ import annotations

import ast
import functools
import inspect
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any

from oarlock._codec.attributes import state_of
from oarlock._codec.identity import all_classes, marker_known_as
from oarlock._codec.names import is_importable
from oarlock._controller.saved.routes import (
    Place,
    Route,
    Routes,
    TooMuchData,
    lately,
    places_of,
    route_to_class,
)

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_REPEATERS = *_FUNCTIONS, ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp


def in_use(uids: Iterable[bytes]) -> dict[int, bytes]:
    """Those whose markers this process still has, by their ids."""
    return {id(each): uid for uid in uids if (each := marker_known_as(uid))}


def imported(uids: Iterable[bytes]) -> list[tuple[bytes, str]]:
    """On a worker, the names of those that its own modules have made."""
    wanted = in_use(uids)
    routes = lately(frozenset(wanted.values()), lambda: list(_names(wanted, {}))) if wanted else []
    return [
        (uid, f"{route[0]}:{spelled(route[1:])}") for uid, route in routes if is_importable(str(route[0]))
    ]


def routes_to_markers(wanted: Mapping[int, bytes], roots: Mapping[str, object]) -> Routes:
    """`wanted` has their uids by their ids. `roots` has the modules and classes to search."""
    routes = list(_names(wanted, roots)) if wanted else []
    named, found = dict(routes), defaultdict[bytes, list[Place]](list)
    rest = {key for key, uid in wanted.items() if uid not in named}
    try:
        for place in places_of(rest, roots):
            found[wanted[id(place.path[-1])]].append(place)
    except TooMuchData:
        raise _refusal("has no name, and the script's variables hold too much to search") from None
    for uid, places in found.items():
        homes = [each.route for each in places if _is_home(each, roots)]
        if len(homes) != 1 or None in homes[0]:
            shown = " and ".join(map(spelled, (homes or [places[0].route])[:3]))
            raise _refusal(f"a later run could not tell from another, in {shown}")
        routes.append((uid, homes[0]))
    return routes


def _refusal(why: str) -> TypeError:
    return TypeError(
        f"the value cannot be saved, since it holds a bare object() that {why}. "
        "Make that with `NAME = object()` at the top of the script, a module or a class, or use an enum"
    )


def spelled(route: Route) -> str:
    return ".".join("?" if step is None else str(step) for step in route).replace(":", ".")


def _names(wanted: Mapping[int, bytes], roots: Mapping[str, object]) -> Iterator[tuple[bytes, Route]]:
    """The globals and class attributes, in any module, that were assigned nothing but `object()`."""
    namespaces: list[tuple[Route, Any]] = [
        ((name,), each) for name, each in (sys.modules | {**roots}).items()
    ]
    for route, owner in [*namespaces, *(((), each) for each in all_classes())]:
        held = (vars(owner) if issubclass(type(owner), type) else (state_of(owner) or [{}])[0]).copy()
        if not wanted.keys().isdisjoint(map(id, held.values())) and (route := route or route_to_class(owner)):
            for name, each in held.items():
                if id(each) in wanted and _assigned(owner).get(name):
                    yield wanted[id(each)], (*route, name)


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
