"""Turns a call of `update` into data, and back. It refuses what would not come back the same."""

from __future__ import annotations

import importlib
import json
import math
import operator
import pickle
import secrets
import sys
from dataclasses import dataclass
from typing import Any

from oarlock._controller.record.claims import RecordsClaim
from oarlock._controller.record.format import Entry
from oarlock._controller.saved.handle import Saved
from oarlock._controller.supervision.kept_updates import Preparation, Update
from oarlock._protocol.records import claim_of
from oarlock.errors import Refused, clip

MAX_ARGS_BYTES, _DEEPEST, _MOST_BITS = 1 << 20, 100, 10_000
_Path = tuple[int | str, ...]


@dataclass(frozen=True)
class _Named:
    """It is looked up only when it runs, so an update with the same key can replace one that has gone."""

    name: str

    def __call__(self, *args: object) -> object:
        return _find(self.name)(*args)


def _find(name: str) -> Any:
    module, _, path = name.partition(":")
    try:
        return operator.attrgetter(path)(importlib.import_module(module))
    except (ImportError, AttributeError) as error:
        raise Refused(f"the record names the function {name}, which this program lacks: {error}") from error


def require_functions(entry: Entry) -> None:
    for name in filter(None, (entry.fn, entry.prepare)):
        _find(name)


def _name_of(fn: object, role: str) -> str:
    module, path = getattr(fn, "__module__", None), getattr(fn, "__qualname__", None)
    try:
        is_found = operator.attrgetter(str(path))(sys.modules[str(module)]) == fn
    except (KeyError, AttributeError):
        is_found = False
    if not is_found:
        raise Refused(
            f"with a record, {role} must be importable by name, which {fn!r} is not: define it at the top of "
            "a module or of the script, and pass what it needs as arguments"
        )
    return f"{module}:{path}"


def _plain(value: Any, at: _Path, handles: dict[_Path, Saved]) -> object:
    kind = type(value)
    if kind is Saved:
        handles[at] = value
        return None
    if value is None or kind in (bool, str) or (kind is float and math.isfinite(value)):
        return value
    if kind is int and value.bit_length() <= _MOST_BITS:
        return value
    if len(at) >= _DEEPEST:
        raise Refused(f"with a record, an update's arguments may be nested only {_DEEPEST} deep")
    if kind is list:
        return [_plain(each, (*at, index), handles) for index, each in enumerate(value)]
    if kind is dict and all(type(key) is str and clip(key) == key for key in value):
        return {key: _plain(each, (*at, key), handles) for key, each in value.items()}
    faults = {float: "not finite", int: "too large", dict: "a dict with a key that is not a plain string"}
    raise Refused(
        "with a record, an update's arguments must be JSON's types or handles of durable saves, and "
        f"args{''.join(f'[{each!r}]' for each in at)} is {faults.get(kind, f'a {kind.__name__}')}: pass a "
        "path as a str, a tuple as a list, and arrays as the handle that save() gives"
    )


def entry_of(update: Update) -> Entry:
    """Raises `Refused`."""
    fn = _name_of(update.fn, "an update's function")
    prepare = _name_of(update.preparation.fn, "prepare") if update.preparation else ""
    if update.key and clip(update.key) != update.key:
        raise Refused(f"with a record, an update's key must be short and valid text, not {update.key[:99]!r}")
    handles: dict[_Path, Saved] = {}
    args = json.dumps(_plain([*update.args], (), handles))
    if len(args) > MAX_ARGS_BYTES:
        raise Refused(
            f"with a record, an update's arguments may take {MAX_ARGS_BYTES} bytes as JSON, and these take "
            f"{len(args)}: save() them, and pass the handle"
        )
    saves = {saved: index for index, saved in enumerate(dict.fromkeys(handles.values()))}
    places, pickles = [(at, saves[saved]) for at, saved in handles.items()], [*map(pickle.dumps, saves)]
    settings = update.key, update.version, update.is_between_steps
    return Entry(secrets.token_hex(8), fn, prepare, args, tuple(places), tuple(pickles), *settings)


def saves_of(entry: Entry) -> list[Saved]:
    return [*map(pickle.loads, entry.saves)]


def update_of(entry: Entry, service: str) -> Update:
    """The program that made the call runs this too, so that it cannot differ from those that follow."""
    args, saves = json.loads(entry.args), saves_of(entry)
    for (*path, last), index in entry.handles:
        parent = args
        for step in path:
            parent = parent[step]
        parent[last] = saves[index]
    preparation = Preparation(_Named(entry.prepare)) if entry.prepare else None
    update = Update(_Named(entry.fn), (*args,), entry.key, entry.version, preparation, entry.is_between_steps)
    update.claim, update.serial = RecordsClaim(claim_of(service, entry.id)), entry.serial
    return update
