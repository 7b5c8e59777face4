"""Refuses a preload that reads its rank. One that found none would make every worker rank 0 of 1."""

from __future__ import annotations

import contextlib
import gc
import os
import subprocess
from collections.abc import Callable, Iterator
from functools import partial, wraps
from typing import Any

from oarlock._protocol.spec import RANK_VARIABLES
from oarlock.errors import Refused

_REMEDY = "Read that in a function, or take the module out of preload"
_UNKNOWN = f"A preload copied this from the environment before any worker had it. {_REMEDY}"


class _Unknown(str):
    """Their value in a copy of the environment, until a worker fills it in. It is no number."""

    variable: str
    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if type(other) is str and other.isdigit():
            raise Refused(_UNKNOWN)
        return super().__eq__(other)

    def __ne__(self, other: object) -> bool:
        return not self == other


class _UnknownBytes(bytes):
    variable: str


_copied: list[Any] = []


def _copy_of(name: str | bytes) -> Any:
    _copied.append(value := _Unknown(_UNKNOWN) if isinstance(name, str) else _UnknownBytes(_UNKNOWN.encode()))
    value.variable = os.fsdecode(name)
    return value


def _is_unknown(value: object) -> bool:
    return type(value) in (_Unknown, _UnknownBytes)


def plan_copies() -> list[Callable[[], object]]:
    """Each worker puts its own values in the copies that modules have kept."""
    tables = [each for each in gc.get_referrers(*_copied) if isinstance(each, dict)] if _copied else []
    return [partial(_fill_in, each) for each in tables]


def _fill_in(table: dict[Any, Any]) -> None:
    for key, value in list(dict.items(table)):
        if _is_unknown(value):
            own = os.environ[value.variable]
            dict.__setitem__(table, key, own if isinstance(value, str) else os.fsencode(own))


@contextlib.contextmanager
def _sparing_subprocesses() -> Iterator[None]:
    kind: Any = subprocess.Popen
    start = kind.__init__

    @wraps(start)
    def start_without(*args: Any, **options: Any) -> None:
        if variables := options.get("env"):
            options["env"] = {name: each for name, each in variables.items() if not _is_unknown(each)}
        start(*args, **options)

    kind.__init__ = start_without
    try:
        yield
    finally:
        kind.__init__ = start


@contextlib.contextmanager
def refusing_rank_variables(module: str) -> Iterator[None]:
    kind: Any = type(os.environ)
    get_item, set_item, list_names, asked = kind.__getitem__, kind.__setitem__, kind.__iter__, set()
    listed: list[Any] = []
    """The very objects that a listing gave, which tells a copy from a question."""
    for name in RANK_VARIABLES:
        os.environ[name] = _UNKNOWN
        os.unsetenv(name)

    def put(environment: Any, name: Any, value: Any) -> None:
        set_item(environment, name, value)
        if _is_unknown(value):  # A copy is being put back.
            os.unsetenv(name)

    def names(environment: Any) -> Iterator[Any]:
        for name in list_names(environment):
            if os.fsdecode(name) in RANK_VARIABLES:
                listed.append(name)
            yield name

    def get(environment: Any, name: Any) -> Any:
        with contextlib.suppress(KeyError):
            if os.fsdecode(value := get_item(environment, name)) != _UNKNOWN:
                return value
            if any(name is each for each in listed):
                return _copy_of(name)
        asked.add(os.fsdecode(name))
        raise KeyError(name)

    kind.__getitem__, kind.__setitem__, kind.__iter__ = get, put, names
    try:
        with _sparing_subprocesses():
            yield
    finally:
        kind.__getitem__, kind.__setitem__, kind.__iter__ = get_item, set_item, list_names
        for name in RANK_VARIABLES:
            if os.environ.get(name) == _UNKNOWN:
                del os.environ[name]
        if read := sorted(asked.intersection(RANK_VARIABLES)):
            raise Refused(f"preloading {module} reads {', '.join(read)}, which no worker has yet. {_REMEDY}")
