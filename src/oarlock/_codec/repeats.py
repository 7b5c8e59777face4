"""Keeps the *start* of the pickle of a call that is often made, so that only its arguments are written.

The start has the function, the classes and functions among the arguments, and all that those capture.
`CallPickler` writes it, from private copies of the variables. Each use compares every variable with its copy,
and checks whatever else the pickler went by. So the workers get what the pickler would give them now.

Only what can be checked completely is kept. Any other call is pickled whole, each time. A start holds no
container of the program's, and no class that `Definitions` would let go, since either may come to hold a ref.
"""

from __future__ import annotations

import contextlib
import copyreg
import enum
import itertools
import operator
import pickle
import sys
from abc import ABCMeta, get_cache_token
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NoReturn

from oarlock._codec import compiled, functions, methods, sent_modules
from oarlock._codec.call_pickler import PREFIX, RESOLVE, CallPickler
from oarlock._codec.constants import is_only_a_dict
from oarlock._codec.definitions import Definitions, SentClass, SentFunction
from oarlock._codec.marks import Brought, Marker
from oarlock._codec.names import BY_VALUE_MODULES, known_names, name_of
from oarlock._codec.pickler import Handle, enum_member, is_left_to_pickle
from oarlock._compat.classes import is_heap_type
from oarlock._compat.enums import enum_members
from oarlock._compat.pickling import pickled
from oarlock._native import all_hold, continue_pickle, is_plain, is_unchanged, make_guard

FIRST_TRY, _RAREST_TRY = 16, 1024
"""How many of a function's calls are pickled whole before a start is kept, which costs about ten of them."""
_MOST_FUNCTIONS, _MOST_STARTS, _MOST_NAMED, _MOST_VALUES, _MOST_BYTES = 256, 4, 16, 1024, 8 << 10
_CONTAINERS = (dict, list, tuple)
_MISSING = object()
_CALL_AND_DROP, _END = pickle.TUPLE2 + pickle.REDUCE + pickle.POP, pickle.TUPLE3 + pickle.STOP
_contents = operator.attrgetter("cell_contents")


class _Unfit(Exception):
    """The call has something that a start cannot check."""


def _require(condition: object) -> None:
    if not condition:
        raise _Unfit


def _is_container(value: Any) -> bool:
    return any(type(value) is each for each in _CONTAINERS)


def _items(container: Any) -> list[Any]:
    return [*itertools.chain(*container.copy().items())] if type(container) is dict else [*container]


class _AlreadySent(Definitions):
    """The same tables, for a pickle that is no command's, and so must issue nothing."""

    def __init__(self, sent: Definitions) -> None:
        vars(self).update(vars(sent))

    def send_class(self, *_: Any) -> NoReturn:
        raise _Unfit

    send_function = send_class  # type: ignore[assignment]


class Start:
    """`whole` has just pickled the call. Raises `_Unfit`, or anything if another thread changes the code."""

    def __init__(self, sent: Definitions, whole: CallPickler, function: FunctionType, arguments: Any) -> None:
        cells = function.__closure__ if function in whole.functions else None
        named = _named_in((arguments, *map(functions.contents_of, cells or ())))
        self._abc_token, facts = get_cache_token(), _Facts(sent)
        self._own_guard = facts.add_all(whole, function, named)
        """If any function of the same code may take this one's place, as a loop's lambdas do."""
        self._function = None if self._own_guard else function
        pickler = CallPickler(_AlreadySent(sent))
        pickler.captures = facts.captures
        self.brought: Brought | None = pickler.pickle((function, *named))
        self._pins = {*pickler.pins}
        _require(
            self._pins == {*whole.pins} and len(pickler.text) == 1 and len(pickler.text[0]) <= _MOST_BYTES
        )
        _require(
            not any(each.shared or each.methods_alone or each.with_attributes for each in (whole, pickler))
        )
        self._all_hold = partial(all_hold, (*facts.guards,), (*facts.facts,), _MISSING)
        self._prepare(pickler, facts, function, named)

    def _prepare(self, pickler: CallPickler, facts: _Facts, function: FunctionType, named: list[Any]) -> None:
        memo, bits = pickled(pickler), {id(each): 1 << at for at, each in enumerate(named)}

        def get(value: Any) -> bytes:
            return pickle.LONG_BINGET + memo[id(value)][0].to_bytes(4, "little")

        self._held, instances = facts.held, {}
        self._objects: dict[int, tuple[bytes, int] | None] = dict.fromkeys(facts.copies)
        self._objects |= {
            key: (get(each), bits.get(key, 0)) for key, each in facts.held.items() if key in memo
        }
        for cls in (each for each in facts.dict_classes if id(each) in memo):
            instances[id(cls)] = get(cls) + pickle.EMPTY_TUPLE + pickle.NEWOBJ, bits.get(id(cls), 0)
        for name, member in (each for each in facts.members if id(type(each[1])) in memo):
            text = pickle.BINUNICODE + len(name.encode()).to_bytes(4, "little") + name.encode()
            codes = get(enum_member) + get(type(member)) + text + pickle.TUPLE2 + pickle.REDUCE
            self._objects[id(member)] = codes, bits.get(id(type(member)), 0)
        self._text = PREFIX + pickler.text[0].removesuffix(pickle.STOP) + pickle.POP + get(function)
        if self._own_guard and function.__closure__:
            self._text += get(functions.fill) + get(function)
        tables = self._objects, instances, Handle, get(RESOLVE)
        self._continue = partial(continue_pickle, *tables, len(memo), sum(bits.values()))

    def is_current(self) -> bool:
        return self._all_hold() and self._abc_token == get_cache_token()

    def complete(self, function: FunctionType, args: Any, kwargs: Any, handles: list[Any]) -> bytes | None:
        """The call's pickle, if it names all that this does, and the rest of it is simple."""
        if not self._own_guard:
            is_same = function is self._function
            return self._continue(handles, self._text, args, b"", kwargs, _END) if is_same else None
        if (key := id(function)) in self._objects or not is_unchanged(self._own_guard, function):
            return None
        if (owner := methods.owner_entries.get(key)) and owner[1]:
            return None
        if not (closure := function.__closure__):
            return self._continue(handles, self._text, args, b"", kwargs, _END)
        try:
            captured: functions.Captured = {}, [*map(_contents, closure)], None, None
        except ValueError:
            return None
        return self._continue(handles, self._text, captured, _CALL_AND_DROP, args, b"", kwargs, _END)


def _named_in(arguments: Any) -> list[Any]:
    """The classes and functions."""
    named, remaining = {}, [arguments]
    for value in itertools.islice(remaining, _MOST_VALUES):
        parts = []
        if _is_container(value):
            _require(len(value) <= _MOST_BYTES)
            parts = _items(value)
        elif issubclass(kind := type(value), type | FunctionType | BuiltinFunctionType):
            named[id(value)] = value
        elif issubclass(kind, enum.Enum):
            parts = [kind]
        elif not issubclass(kind, Handle):
            _require(is_only_a_dict(kind))
            parts = [kind, vars(value)]
        remaining += itertools.filterfalse(is_plain, parts)
        _require(len(remaining) <= _MOST_VALUES and len(named) <= _MOST_NAMED)
    return list(named.values())


class _Facts:
    """Collects all that a pickle depends on, and copies the variables in it."""

    def __init__(self, sent: Definitions) -> None:
        self._sent, self._compared = sent, 0
        registries = BY_VALUE_MODULES, (copyreg.dispatch_table,), sent_modules.sent
        self.guards: list[Any] = [make_guard((*registries, (sys.modules, "torch")), None), None]
        self.facts: list[Any] = [Marker, "found_assigned", Marker.found_assigned]
        self._note(vars(compiled), "_is_torch_named")
        _require(not BY_VALUE_MODULES)
        self.captures: dict[Any, Any] = {}
        """As `CallPickler` has them."""
        self.copies: dict[int, tuple[Any, Any, int, Any]] = {}
        """By a container's id: what `_copy` returned, its count of values, and itself."""
        self.held: dict[int, Any] = {}
        """By id, the objects that arguments may share with the start."""
        self.dict_classes: list[type] = []
        self.members: list[tuple[str, Any]] = []

    def _note(self, table: dict[Any, Any], key: object) -> Any:
        self.facts += table, key, (value := table.get(key, _MISSING))
        return value

    def add_all(self, pickler: CallPickler, called: FunctionType, named: list[Any]) -> list[Any] | None:
        """Returns the guard of `called`, if nothing else leads to it. Its cells are then left out."""
        pins = [each for each in pickler.pins if type(each) is SentFunction]
        by_value = dict(zip(pickler.functions, pins, strict=True))
        self._by_value = {*map(id, by_value), *(id(sent.cls) for sent in pickler.classes)}
        for sent in dict.fromkeys(pickler.classes):
            self._add_class(sent)
        values = {each: self._variables(each.__globals__, pin.globals) for each, pin in by_value.items()}
        for each in named:
            self._copy(each)
        is_fixed = (
            called not in by_value
            or id(called) in self.held
            or by_value[called].may_be_method
            or any((called.__defaults__, called.__kwdefaults__, called.__dict__))
        )
        if is_fixed:
            self._copy(called)
        guards: dict[FunctionType, list[Any]] = {}
        for function, pin in by_value.items():
            # Only then has its definition been issued.
            key = id(function.__code__), id(function.__globals__), function.__qualname__
            _require(self._sent.functions.get(key) is pin and function.__module__ == "__main__")
            _require(is_unchanged(guard := guards.setdefault(function, pin.guard), function))
            defaults = self._add_function(function, guard) if is_fixed or function is not called else None
            captured: Any = values[function], [], defaults and {"__defaults__": defaults}, pin.classes
            self.captures[id(function)] = function, pin.imports, captured if any(captured) else None
        return None if is_fixed else guards[called]

    def _add_function(self, function: FunctionType, guard: list[Any]) -> Any:
        """Returns its defaults."""
        owner, defaults = self._note(methods.owner_entries, id(function)), function.__defaults__
        _require(
            not function.__closure__ and (owner is _MISSING or not owner[1]) and methods.is_literal(defaults)
        )
        self.guards += guard, function
        self.facts += function, "__defaults__", self._copy(defaults)[1], function, "__kwdefaults__", None
        self.facts += function, "__dict__", [id(vars(function)), dict]
        return defaults

    def _add_class(self, sent: SentClass) -> None:
        cls, variables = sent.cls, sent.variables
        _require(self._note(self._sent.kept, id(cls)) is sent and cls.__module__ == "__main__")
        _require(type(cls) in (type, ABCMeta, enum.EnumType))
        _require(not (sent.with_data or sent.constants or variables.slots))
        guard, plan = self._note(vars(variables), "plan")
        self.guards += sent.guard, None
        if variables.namespaces:
            self.guards += guard, None
            by_namespace = [(others, self._variables(space, names)) for others, space, names in plan]
            self.captures[sent.version] = (by_namespace, [], None) if by_namespace else None
        self.held[id(cls)] = cls
        if sent.is_only_a_dict and cls not in copyreg.dispatch_table:
            self.dict_classes.append(cls)
        elif type(cls) is enum.EnumType:
            self.guards += make_guard(((members := enum_members(cls),),), None), None
            self.members += [(name, each) for name, each in members.items() if each._name_ == name]
            self.held |= {id(each): each for _, each in self.members}

    def _variables(self, namespace: dict[str, Any], names: list[str]) -> dict[str, Any]:
        _require(type(namespace) is dict)
        values = {}
        for name in names:
            expected = namespace.get(name, _MISSING)
            if expected is not _MISSING:
                values[name], expected = self._copy(expected)
            self.facts += namespace, name, expected
        return values

    def _copy(self, value: Any) -> tuple[Any, Any]:
        """Its copy, and what stands for it among the facts. One reading makes both, whatever threads do."""
        known, before = self.copies.get(key := id(value)), self._compared
        self._compared += known[2] if known else 1
        _require(self._compared < _MOST_VALUES)
        if known:
            return known[:2]
        if _is_container(value):
            _require(len(value) < _MOST_VALUES)
            parts = [self._copy(each) for each in _items(value)]
            copies, expected, kind = [each[0] for each in parts], [each[1] for each in parts], type(value)
            if kind is not tuple or list in map(type, expected):
                copy = kind(zip(copies[::2], copies[1::2], strict=True) if kind is dict else copies)
                self.copies[key] = copy, [key, kind, *expected], self._compared - before, value
                return self.copies[key][:2]
        elif not (is_plain(value) or key in self.held or key in self._by_value):
            self._add_named(value)
        self.held[key] = value
        return value, value

    def _add_named(self, value: Any) -> None:
        """A method of one of the classes, or a function or class that workers import."""
        _require(type(value) in (FunctionType, BuiltinFunctionType, type, ABCMeta))
        if type(value) is FunctionType or (isinstance(value, type) and is_heap_type(value)):
            self.facts += value, "__module__", value.__module__, value, "__qualname__", value.__qualname__
        if type(value) is FunctionType and value.__module__ == "__main__":
            self._note(methods.owner_entries, id(value))
            return _require((owner := methods.known_owner(value)) and id(owner[0]) in self._by_value)
        _require(name_of(value))
        module, path = self._note(known_names, id(value))[1]
        _require(type(found := self._note(sys.modules, module)) is ModuleType)
        found = self._note(vars(found), path[0])
        for name in path[1:]:
            _require(type(found) in (type, ABCMeta))
            self.guards += make_guard((found,), None), None
            found = vars(found).get(name)
        _require(found is value)
        if isinstance(value, type) and value.__dictoffset__ and all(map(is_heap_type, value.__mro__[:-1])):
            self.guards += make_guard(value.__mro__[:-1], None), None
            if is_only_a_dict(value) and is_left_to_pickle(value):
                self.dict_classes.append(value)


class Repeats:
    """The starts of the calls of one function's code. Threads may lose each other's changes, at no harm."""

    __slots__ = ("due", "patience", "starts")

    def __init__(self) -> None:
        self.starts: list[Start] = []
        """Replaced, and never changed."""
        self.due = self.patience = FIRST_TRY


def note_whole_call(sent: Definitions, whole: CallPickler, function: FunctionType, arguments: Any) -> None:
    """Keeps a start now and then, and ever more rarely, since the variables may change for each call."""
    if not (own := sent.repeats.get(key := id(function.__code__))):
        if len(sent.repeats) >= _MOST_FUNCTIONS:
            sent.repeats.clear()
        own = sent.repeats[key] = Repeats()
    own.due -= 1
    if own.due <= 0:
        own.due = own.patience = min(4 * own.patience, _RAREST_TRY)
        starts = own.starts
        with contextlib.suppress(Exception):
            starts = [Start(sent, whole, function, arguments), *starts]
        own.starts = [each for each in starts if each.is_current()][:_MOST_STARTS]
