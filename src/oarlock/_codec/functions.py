"""Functions that travel by value, split into a definition, which never changes, and what they capture.

The receiver builds a new function from the two each time. Functions in one pickle that shared their globals
or a closure's cell still do, through the pickle's *scope*: a dict from the sender's ids to the new objects.
"""

from __future__ import annotations

import builtins
import functools
import marshal
import operator
import sys
from collections.abc import Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from oarlock._codec import compiled, copied_modules, namespaces
from oarlock._codec.names import BY_VALUE_MODULES, load_module, name_of
from oarlock._codec.namespaces import Empty
from oarlock._codec.sent_modules import EDITED, check_closure, check_code, check_globals, is_edited, maker_of
from oarlock._compat.bytecode import attributes_of, is_generated, nested_code, variables_of
from oarlock._compat.classes import annotations_of
from oarlock._native import build_function

Scope = dict[Any, Any]
Captured = tuple[dict[str, Any], list[Any], dict[str, Any] | None, Any]
"""Globals, the cells' contents, attributes to set, and anything that only needs to be unpickled."""

Imports = tuple[str | None, ...]
"""Globals that are modules, each followed by its module's name. A submodule has None for its global."""
build = build_function
"""Makes a function that has captured nothing yet. `fill` comes second, so that it can capture itself."""

_MAKERS_OF_METHODS = "attr.", "pydantic.", "torch.autograd.function"
"""Their closures end up in scripts' classes. What those capture is not the program's to change."""
_MODULE_GLOBALS = ("__name__", "__package__", "__path__", "__file__")
_LABELS = ("__name__", "__qualname__", "__module__", "__doc__")
_ATTRIBUTES = ("__defaults__", "__kwdefaults__", "__dict__")
_MAX_CACHED = 4096
DISPATCHING_CODE = functools.singledispatch(id).__code__  # type: ignore[attr-defined]
labels_of = operator.attrgetter(*_LABELS)


class CodeInfo:
    """Which variables a code object uses."""

    def __init__(self, code: CodeType) -> None:
        self.code, self.may_compile = code, compiled.note_code(code)
        self.globals, self.assigned = variables_of(code)
        self.attributes = sorted(
            ("" if owner in self.assigned else owner, name) for owner, name in attributes_of(code)
        )
        self._submodules: dict[tuple[str, str], tuple[int, list[str]]] = {}

    def submodules(self, package: ModuleType, variable: str = "") -> list[str]:
        """Imported submodules that the code may reach from `package`, which the global `variable` holds.

        Another global's attributes do not count: `torch.tensor` must not import `torch.distributed.tensor`.
        """
        imported, names = self._submodules.get(key := (package.__name__, variable), (0, []))
        if imported != len(sys.modules):
            self._submodules[key] = len(sys.modules), (names := self._below(*key))
        return names

    def _below(self, package: str, variable: str = "") -> list[str]:
        paths = {f"{package}.{name}": None for owner, name in self.attributes if owner in ("", variable)}
        return [each for path in paths if sys.modules.get(path) for each in (path, *self._below(path))]


_code_infos: dict[int, CodeInfo] = {}


def code_info(code: CodeType) -> CodeInfo:
    if (info := _code_infos.get(id(code))) is None:
        if len(_code_infos) >= _MAX_CACHED:
            _code_infos.clear()
        info = _code_infos[id(code)] = CodeInfo(code)
    return info


def guarded(namespace: dict[str, Any], names: Iterable[str]) -> tuple[Any, ...]:
    """The items of a guard that holds for as long as `split_globals` would give the same."""
    modules = [each for name in names if type(each := namespace.get(name)) is ModuleType]
    places = [
        *((namespace, name) for name in names),
        *((sys.modules, vars(each).get("__name__")) for each in modules),
    ]
    return sys.modules, BY_VALUE_MODULES, *places


def split_globals(
    namespace: dict[str, Any], names: Iterable[str], infos: Iterable[CodeInfo]
) -> tuple[list[str], Imports]:
    """Of the `names` that are defined: those whose values must travel, and those that are only imported."""
    captured: list[str] = []
    imports: list[str | None] = []
    for name in filter(namespace.__contains__, names):
        if type(value := namespace.get(name)) is ModuleType and (module := name_of(value)):
            imports += name, module.removesuffix(":")
            for submodule in {each: None for info in infos for each in info.submodules(value, name)}:
                imports += None, submodule
        else:
            captured.append(name)
    return captured, tuple(imports)


def library_of(function: FunctionType) -> str:
    """The standard or known module whose globals the function has, if any. The receiver uses its own."""
    name = str(function.__globals__.get("__name__"))
    is_known = name.partition(".")[0] in sys.stdlib_module_names or name.startswith(_MAKERS_OF_METHODS)
    return name if is_known and vars(sys.modules.get(name, sys)) is function.__globals__ else ""


def _check_if_a_modules(function: FunctionType) -> bool:
    if is_generated(function) or library_of(function):
        return False
    info, cells = code_info(function.__code__), list(map(contents_of, function.__closure__ or ()))
    return copied_modules.check(function, info.globals, info.assigned, cells, info.attributes)


def describe(function: FunctionType) -> tuple[Any, ...]:
    """The arguments of the function's `Definition`."""
    if BY_VALUE_MODULES:
        _check_if_a_modules(function)
    namespace = function.__globals__
    module_globals = {name: namespace[name] for name in _MODULE_GLOBALS if name in namespace}
    if is_edited(module_globals):
        module_globals[EDITED] = maker_of(function)
    annotations = annotations_of(function)
    return function.__code__, labels_of(function), annotations, module_globals, library_of(function)


class Definition:
    """The part of a function that a receiver may keep."""

    def __init__(
        self,
        code: CodeType,
        labels: tuple[Any, ...],
        annotations: dict[str, Any],
        module_globals: dict[str, Any],
        library: str,
        imports: Imports = (),
    ) -> None:
        self.code, self._codes = code, list(nested_code(code))
        self._namespace_uid: bytes | None = None
        check_code(code, module_globals)
        self.module_globals = module_globals | {"__builtins__": vars(builtins)}
        self.library_globals = vars(load_module(library)) if library else None
        cells = tuple(CellType() for _ in code.co_freevars)
        usual = labels_of(FunctionType(code, self.module_globals, None, None, cells))
        attributes = {name: own for name, own, got in zip(_LABELS, labels, usual, strict=True) if own != got}
        if annotations:
            attributes["__annotations__"] = annotations
        namespace = self.library_globals or self.module_globals
        self.parts: list[Any] = [code, namespace, bool(library), imports, load_module, attributes]
        """What `build` reads."""
        self._holders = -1
        """How many references the code has while no function does."""

    def _count_holders(self) -> int:
        return sum(map(sys.getrefcount, self._codes))

    def renew_if_compiled(self, own: dict[str, Any]) -> None:
        """`build` calls it before the code runs with the globals `own`. In a namespace, it stays compiled.

        A function that an earlier command has left behind may yet be compiled, so it keeps its code too.
        """
        uid = record.uid if (record := own.get(namespaces.KEY)) else None
        if uid is not None and uid == self._namespace_uid:
            return
        if self._count_holders() > self._holders or compiled.has_seen(self._codes):
            self.parts[0] = compiled.unseen_copy(self.code)
            self._codes = list(nested_code(self.parts[0]))
            self._holders = self._count_holders()
        self._namespace_uid = uid


def reduce_code(code: CodeType) -> tuple[Any, ...]:
    return marshal.loads, (marshal.dumps(code),)


def contents_of(cell: CellType) -> Any:
    try:
        return cell.cell_contents
    except ValueError:
        return Empty


def capture(
    function: FunctionType, info: CodeInfo, names: Iterable[str], also: Any = None
) -> Captured | None:
    """Its cells and attributes, and the globals in `names`, or None if there are none.

    `also` is unpickled along with them.
    """
    if BY_VALUE_MODULES and function.__module__ != "__main__" and _check_if_a_modules(function):
        also = also, copied_modules.Watch(function)
    namespace, values, cells, attributes = function.__globals__, {}, [], None
    for name in names:
        if name in namespace:
            values[name] = value = namespace[name]
            if type(value) is ModuleType:
                also = also, list(map(sys.modules.get, info.submodules(value, name)))
    for cell in function.__closure__ or ():
        cells.append(value := contents_of(cell))
        if type(value) is ModuleType:
            also = also, list(map(sys.modules.get, info.submodules(value)))
    if function.__defaults__ or function.__kwdefaults__ or function.__dict__:
        attributes = {name: value for name in _ATTRIBUTES if (value := getattr(function, name))}
        if "__kwdefaults__" in attributes:  # They may count as constants, though a thread can alter them.
            attributes["__kwdefaults__"] = attributes["__kwdefaults__"].copy()
    return (values, cells, attributes, also) if values or cells or attributes or also else None


def fill(function: FunctionType, captured: Captured) -> None:
    values, cells, attributes, _ = captured
    if namespaces.KEY in (namespace := function.__globals__) and values:
        namespaces.store(namespace, values)
    else:
        if EDITED in namespace:
            check_globals(namespace, values)
        namespace.update(values)
        namespaces.note_filled(function)
    if cells:
        closure: Any = function.__closure__
        for index, value in enumerate(cells):
            if value is not Empty:
                closure[index].cell_contents = value
    if attributes:
        for name, value in attributes.items():
            setattr(function, name, value)
    if (cells or attributes) and EDITED in namespace:
        check_closure(function)


def refill(function: FunctionType, captured: Captured) -> None:
    """For a function that outlasts its command. Attributes that code here has given it stay."""
    vars(function).update((captured[2] or {}).pop("__dict__", {}))
    fill(function, captured)


def reduce_method(method: Any) -> tuple[Any, ...]:
    """A bound method is looked up on its object again, if that is where it came from."""
    owner, function = method.__self__, method.__func__
    name = getattr(function, "__name__", None)
    found: Any = getattr(owner, name, None) if type(name) is str else None
    if type(found) is type(method) and found.__func__ is function and found.__self__ is owner:
        return getattr, (owner, name)
    return type(method), (function, owner)


def reduce_dispatching(function: Any) -> tuple[Any, ...]:
    """For `singledispatch`, whose cache cannot be pickled."""
    return functools.singledispatch, (function.__wrapped__,), dict(function.registry), None, None, _register


def _register(function: Any, implementations: dict[type, Any]) -> None:
    for kind, implementation in implementations.items():
        function.register(kind, implementation)


def reduce_descriptor(value: Any) -> tuple[Any, ...]:
    """For `partialmethod`, and for `cached_property`, which holds a lock before Python 3.12."""
    return type(value), (value.func,), {name: each for name, each in vars(value).items() if name != "lock"}
