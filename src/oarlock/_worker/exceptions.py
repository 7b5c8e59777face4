"""Turns an exception in user code into something that always reaches the controller."""

from __future__ import annotations

import contextlib
import traceback
from typing import Any

from oarlock._codec.decoder import remedy_for
from oarlock._codec.values import Serialized
from oarlock._os.limits import exhaustion
from oarlock._protocol.commands import Raised
from oarlock.errors import clip, rebuild_exception

_MAX_EXCEPTION_BYTES = 64 << 10
_RUNTIME_MODULES = {"oarlock._worker.executor", "oarlock._codec.decoder"}


class _WithoutInit:
    """Pickle would call the class with `args`, which is wrong whenever `__init__` passes others on."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> tuple[Any, ...]:
        return rebuild_exception, (type(self._error), self._error.args, vars(self._error))


def _serialize(error: BaseException) -> bytes:
    kind = type(error)
    is_ordinary = kind.__reduce__ is BaseException.__reduce__ and kind.__reduce_ex__ is object.__reduce_ex__
    with contextlib.suppress(Exception):
        serialized = Serialized(_WithoutInit(error) if is_ordinary else error)
        if serialized.size_bytes <= _MAX_EXCEPTION_BYTES:
            return serialized.whole()
    return b""


def describe(error: BaseException, rank: int, key: int) -> Raised:
    frames = error.__traceback__
    while frames and frames.tb_frame.f_globals.get("__name__") in _RUNTIME_MODULES:
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames)) + remedy_for(error)
    if (shortage := exhaustion(error, "The worker")) and shortage is not error:
        text += f"{shortage}.\n"
    return Raised(rank, key, clip(text), clip(type(error).__name__), _serialize(error))
