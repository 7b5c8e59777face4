"""The functions that a class holds, and the *variables* that they capture: globals, cells and defaults.

A method is built once and stays with its class. Its variables travel with each command that names the class,
and are stored where the method reads them, so existing objects see them. All methods from one module share
one *namespace*, which is their dict of globals.
"""

from __future__ import annotations

import builtins
import functools
import marshal
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from oarlock._codec import functions, namespaces
from oarlock._codec.cells import DEFAULTS, known_cells, name_cells, note_write, read, write
from oarlock._codec.classes import ClassRecord, registry
from oarlock._codec.functions import code_info, contents_of
from oarlock._codec.identity import WeakIdentityMap, all_classes, new_uid
from oarlock._codec.names import load_module, name_of
from oarlock._codec.namespaces import Empty, Namespace
from oarlock._compat.bytecode import is_generated
from oarlock._native import import_into, is_plain, is_unchanged, make_guard

Values = tuple[list[tuple[bytes, dict[str, Any]]], list[tuple[bytes, int | str, Any]], Any]
"""For each namespace, its `_Others`, marshalled, and the values of its globals. Then each method's cells, by
index, and its defaults, by attribute. Then submodules to import."""
_Others = tuple[bytes, functions.Imports, tuple[str, ...]]
"""A namespace's uid, its globals that are modules, and those that are undefined."""
others_in: Callable[[bytes], _Others] = functools.lru_cache(1024)(marshal.loads)

_WRAPPERS = (staticmethod, classmethod)

_originals: weakref.WeakValueDictionary[int, Namespace] = weakref.WeakValueDictionary()
_copies: weakref.WeakValueDictionary[bytes, Namespace] = weakref.WeakValueDictionary()
_method_copies: weakref.WeakValueDictionary[bytes, FunctionType] = weakref.WeakValueDictionary()
copy_of = _method_copies.get
_uids: WeakIdentityMap[bytes] = WeakIdentityMap()
_owners: WeakIdentityMap[tuple[weakref.ref[type], str] | tuple[()]] = WeakIdentityMap()
owner_entries = _owners.entries


class _Wrapped:
    """In a decorator's cell, stands for the function that it wraps. That is a method too, and must last."""


def namespace_of(record: ClassRecord, namespace: dict[str, Any]) -> Namespace:
    found: Namespace | None = namespace.get(namespaces.KEY)
    if found is None:
        if (found := _originals.get(id(namespace))) is None:
            found = _originals[id(namespace)] = Namespace(new_uid(), None)
        record.namespaces.add(found)
    return found


def globals_for(uid: bytes) -> dict[str, Any] | None:
    return found.copy if (found := _copies.get(uid)) else None


def method_uid(record: ClassRecord, method: FunctionType) -> bytes:
    uid = _uids.get(method) or _uids.set(method, new_uid())
    record.methods[uid] = method
    return uid


def is_fixed(method: FunctionType) -> bool:
    """Whether a known library made it. It then has no variables: what it captures is sent once."""
    return is_generated(method) or bool(functions.library_of(method))


def is_literal(value: Any) -> bool:
    return is_plain(value) or (type(value) is tuple and all(map(is_literal, value)))


def _variable_slots(method: FunctionType) -> Iterator[int | str]:
    yield from (index for index, name in enumerate(method.__code__.co_freevars) if name != "__class__")
    if not is_literal(method.__defaults__):
        yield "__defaults__"
    if method.__kwdefaults__:
        yield "__kwdefaults__"


def fixed_part(method: FunctionType) -> functions.Captured:
    """What the method captures, without its variables."""
    cells = list(map(contents_of, method.__closure__ or ()))
    attributes = {name: getattr(method, name) for name in (*DEFAULTS, "__dict__")}
    values = {}
    if not is_fixed(method):
        for slot in _variable_slots(method):
            if isinstance(slot, str):
                del attributes[slot]
            else:
                cells[slot] = Empty
    elif not functions.library_of(method):
        values = globals_read(method)
    return values, cells, attributes, None


def globals_read(method: FunctionType) -> dict[str, Any]:
    namespace = method.__globals__
    return {name: namespace[name] for name in code_info(method.__code__).globals if name in namespace}


def build(
    class_uid: bytes,
    uid: bytes,
    definition: functions.Definition,
    namespace: bytes,
    cells: tuple[bytes, ...],
    early_globals: dict[str, Any],
) -> FunctionType:
    """`early_globals` serve methods that run while the class's attributes are unpickled."""
    if (own := definition.library_globals or globals_for(namespace)) is None:
        own = definition.module_globals.copy()
        own[namespaces.KEY] = _copies[namespace] = Namespace(namespace, own)
    for name, value in early_globals.items():
        own.setdefault(name, value)
    method = functions.build([definition], 0, {0: own, **known_cells(cells)}, 0, cells)
    name_cells(method, cells)
    _uids.set(method, uid)
    # A later update may hold the same function, which must stay one function here.
    method = registry.by_uid[class_uid].methods[uid] = _method_copies.setdefault(uid, method)
    if method.__code__ != definition.code:
        method.__code__ = definition.code  # As a notebook's `autoreload` replaces it.
    return method


class Variables:
    """Where the methods of some classes keep what they capture."""

    def __init__(self, methods: Iterable[tuple[ClassRecord, FunctionType]]) -> None:
        self.assigned: set[str] = set()
        """The names of the variables that a method may rebind."""
        self.namespaces: dict[bytes, tuple[dict[str, Any], dict[str, None], set[str]]] = {}
        """Each has the globals, the names that are read, and those to report if they are undefined."""
        self.slots: list[tuple[bytes, FunctionType, int | str]] = []
        self.records: dict[bytes, Namespace] = {}
        self._infos: list[functions.CodeInfo] = []
        self.plan: tuple[list[Any], list[tuple[bytes, dict[str, Any], list[str]]]] = [], []
        """A guard, and for as long as it holds, each namespace's `_Others` and the globals to capture."""
        for record, method in methods:
            if not is_fixed(method):
                self._add(record, method)
        self.are_any = bool(self.slots) or any(names for _, names, _ in self.namespaces.values())

    def _add(self, record: ClassRecord, method: FunctionType) -> None:
        self._infos.append(info := code_info(method.__code__))
        self.assigned |= info.assigned
        own = namespace_of(record, method.__globals__)
        self.records[own.uid] = own
        _, names, expected = self.namespaces.setdefault(own.uid, (method.__globals__, {}, own.expected))
        names |= dict.fromkeys(info.globals)
        expected.update(name for name in info.globals if name in info.assigned or not hasattr(builtins, name))
        self.slots += [(method_uid(record, method), method, slot) for slot in _variable_slots(method)]

    def by_name(self) -> Iterator[tuple[str, Any]]:
        for namespace, names, _ in self.namespaces.values():
            yield from ((name, namespace.get(name)) for name in names)
        for _, method, slot in self.slots:
            yield slot if isinstance(slot, str) else method.__code__.co_freevars[slot], read(method, slot)

    def may_be_traced_into_a_function(self) -> bool:
        """Whether a method may call `torch.compile`, or has a variable that is a script's function."""
        has_helper = any(type(value) is FunctionType and not name_of(value) for _, value in self.by_name())
        return has_helper or any(info.may_compile for info in self._infos)

    def _make_plan(self) -> None:
        items = [functions.guarded(namespace, names) for namespace, names, _ in self.namespaces.values()]
        seen, plan = make_guard(sum(items, ()), None), []
        for uid, (namespace, names, expected) in self.namespaces.items():
            expected.update(names.keys() & namespace.keys())
            undefined = tuple(name for name in names if name in expected and name not in namespace)
            captured, imports = functions.split_globals(namespace, names, self._infos)
            if captured or imports or undefined:
                plan.append((marshal.dumps((uid, imports, undefined)), namespace, captured))
        self.plan = seen, plan

    def capture(self) -> Values | None:
        """None if there is nothing to send."""
        if not is_unchanged(self.plan[0], None):
            self._make_plan()
        by_namespace, by_slot = [], []
        submodules: Any = None
        for others, namespace, names in self.plan[1]:
            values = {}
            for name in names:
                values[name] = namespace[name]
            by_namespace.append((others, values))
        for uid, method, slot in self.slots:
            value = read(method, slot)
            if slot == "__kwdefaults__" and value:
                value = value.copy()  # It may count as a constant, though a thread can alter it.
            is_wrapped = type(value) is FunctionType and value is vars(method).get("__wrapped__")
            by_slot.append((uid, slot, _Wrapped if is_wrapped else value))
            if type(value) is ModuleType:
                names = [each for info in self._infos for each in info.submodules(value)]
                submodules = submodules, list(map(sys.modules.get, names))
        return (by_namespace, by_slot, submodules) if by_namespace or by_slot else None


def _here(by_slot: list[tuple[bytes, int | str, Any]]) -> Iterator[tuple[FunctionType, int | str, Any]]:
    for uid, slot, value in by_slot:
        if method := copy_of(uid):
            yield method, slot, vars(method)["__wrapped__"] if value is _Wrapped else value


def bind(_named: object, variables: Values) -> None:
    """Stores the variables where the methods read them. Pickle calls it, with the class or the method."""
    by_namespace, by_slot, _ = variables
    for others, values in by_namespace:
        uid, imports, undefined = others_in(others)
        if (namespace := globals_for(uid)) is not None:
            import_into(values, imports, load_module)
            for name in undefined:
                values[name] = Empty
            namespaces.store(namespace, values)
    for method, slot, value in _here(by_slot) if by_slot else ():
        if not namespaces.is_withheld((_uids.get(method), slot), _store_slot, method, slot, value):
            _store_slot(method, slot, value)


def _store_slot(method: FunctionType, slot: int | str, value: Any) -> None:
    note_write(method, slot)
    write(method, slot, value)


def bind_missing(variables: Values) -> None:
    """Gives a value to each variable that has none here. They are not the command's own."""
    by_namespace, by_slot, _ = variables
    for others, values in by_namespace:
        uid, imports, _ = others_in(others)
        if (namespace := globals_for(uid)) is not None:
            import_into(values, imports, load_module)
            for name, value in values.items():
                namespace.setdefault(name, value)
    for method, slot, value in _here(by_slot):
        if read(method, slot) is (None if isinstance(slot, str) else Empty):
            write(method, slot, value)


def _unwrapped(attribute: Any) -> Any:
    return attribute.__func__ if isinstance(attribute, _WRAPPERS) else attribute


def method_in(cls: type, name: str) -> Any:
    return _unwrapped(vars(cls)[name])


def method_of(class_for: Callable[[bytes], type], uid: bytes, name: str) -> Any:
    attribute = class_for(uid).__dict__[name]
    return attribute if type(attribute) is FunctionType else _unwrapped(attribute)


def attributes_if_only_held(cls: type, name: str) -> dict[str, Any] | None:
    """Those of a function that was not written in a class. A call that names it gets a fresh copy of them."""
    function = method_in(cls, name)
    if function.__qualname__.rpartition(".")[0][-1:] not in ">" or is_fixed(function):
        return None
    return {key: value for key, value in vars(function).items() if key[:2] != "__"}


def bind_with_attributes(function: FunctionType, state: tuple[Values | None, dict[str, Any]]) -> None:
    variables, attributes = state
    if variables:
        bind(function, variables)
    function.__dict__ = {key: value for key, value in vars(function).items() if key[:2] == "__"} | attributes


def is_method(function: FunctionType, cls: type, name: str) -> bool:
    attribute = cls.__dict__.get(name)
    return attribute is function or _unwrapped(attribute) is function


def methods_in(cls: type) -> list[tuple[str, FunctionType]]:
    attributes = [(name, _unwrapped(attribute)) for name, attribute in list(vars(cls).items())]
    return [(name, each) for name, each in attributes if type(each) is FunctionType]


def note_owner(cls: type) -> None:
    """Records that the functions in the class's `__dict__` are its methods."""
    for name, function in methods_in(cls):
        if not known_owner(function):
            _owners.set(function, (weakref.ref(cls), name))


def known_owner(function: FunctionType) -> tuple[type, str] | None:
    if (found := _owners.get(function)) and (cls := found[0]()) is not None:
        return (cls, found[1]) if is_method(function, cls, found[1]) else None
    return None


def find_owner(function: FunctionType) -> tuple[type, str] | None:
    """The class that travels by value and has `function` as a method, and the method's name there."""
    if _owners.get(function) is None:
        _owners.set(function, ())
        for cls in _possible_owners(function):
            if not name_of(cls) and any(each is function for _, each in methods_in(cls)):
                note_owner(cls)
                break
    return known_owner(function)


def _possible_owners(function: FunctionType) -> Iterator[type]:
    path = function.__qualname__.rpartition(".")[0]
    if not path or path.endswith(">"):
        yield from registry.by_class.keys()  # It may have been assigned to a class that has travelled.
        return
    if isinstance(cls := function.__globals__.get(path), type):
        yield cls
    # A function does not refer to its class, and a local or redefined class has no name to go by.
    yield from (each for each in all_classes() if each.__qualname__ == path)
