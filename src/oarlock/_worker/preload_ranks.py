"""Refuses a preload that reads its rank. One that found none would make every worker rank 0 of 1."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from oarlock._protocol.spec import RANK_VARIABLES
from oarlock.errors import Refused

_REMEDY = "Read that in a function, or take the module out of preload"
_UNKNOWN = f"A preload copied this from the environment before any worker had it. {_REMEDY}"


class _Unknown(str):
    """Their value in a copy of the environment, which is harmless until it is taken for a number."""

    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if type(other) is str and other.isdigit():
            raise Refused(_UNKNOWN)
        return super().__eq__(other)

    def __ne__(self, other: object) -> bool:
        return not self == other


@contextlib.contextmanager
def refusing_rank_variables(module: str) -> Iterator[None]:
    kind: Any = type(os.environ)
    get_item, list_names, asked = kind.__getitem__, kind.__iter__, set()
    listed: list[Any] = []
    """The very objects that a listing gave, which tells a copy from a question."""
    for name in RANK_VARIABLES:
        os.environ[name] = _UNKNOWN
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
                return _Unknown(value) if isinstance(value, str) else value
        asked.add(os.fsdecode(name))
        raise KeyError(name)

    kind.__getitem__, kind.__iter__ = get, names
    try:
        yield
    finally:
        kind.__getitem__, kind.__iter__ = get_item, list_names
        for name in RANK_VARIABLES:
            if os.environ.get(name) == _UNKNOWN:
                del os.environ[name]
        if read := sorted(asked.intersection(RANK_VARIABLES)):
            raise Refused(f"preloading {module} reads {', '.join(read)}, which no worker has yet. {_REMEDY}")
