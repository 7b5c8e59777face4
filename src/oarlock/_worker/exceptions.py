"""Turns an exception in user code into something that always reaches the controller."""

from __future__ import annotations

import contextlib
import re
import traceback

from xxhash import xxh32_intdigest

from oarlock._codec.decoder import remedy_for
from oarlock._codec.values import Serialized
from oarlock._os.limits import exhaustion
from oarlock._protocol.commands import Raised
from oarlock.errors import CollectiveRefused, clip

_MAX_EXCEPTION_BYTES = 64 << 10
_RUNTIME_MODULES = {"oarlock._worker.executor", "oarlock._codec.decoder"}
_LIBRARY = re.compile(r"^<frozen |/(site|dist)-packages/|/lib(64)?/python3")
"""Hosts may have different versions of those files, so their lines say nothing."""


def _serialize(error: BaseException) -> bytes:
    with contextlib.suppress(BaseException):
        if (serialized := Serialized(error)).size_bytes <= _MAX_EXCEPTION_BYTES:
            return serialized.whole()
    return b""


def _format(error: BaseException) -> str:
    """Looking at an exception runs its own code, which may raise anything."""
    frames = object.__getattribute__(error, "__traceback__")
    while frames and frames.tb_frame.f_globals.get("__name__") in _RUNTIME_MODULES:
        frames = frames.tb_next
    with contextlib.suppress(BaseException):
        text = "".join(traceback.format_exception(type(error), error, frames)) + remedy_for(error)
        if (shortage := exhaustion(error, "The worker")) and shortage is not error:
            text += f"{shortage}.\n"
        return text
    lines, message = list[str](), ""
    with contextlib.suppress(BaseException):
        lines = traceback.format_tb(frames)
        message = f": {error}"
    return "".join(["Traceback (most recent call last):\n", *lines, type(error).__name__, message, "\n"])


def _manner_of(error: BaseException) -> int:
    if type(error) is CollectiveRefused:  # Its members are all in one collective, from whichever lines.
        return 0
    lines = {
        (frame.f_code.co_name, line or 0)
        for frame, line in traceback.walk_tb(object.__getattribute__(error, "__traceback__"))
        if not _LIBRARY.search(frame.f_code.co_filename)
        and str(frame.f_globals.get("__name__")).partition(".")[0] != "oarlock"
    }
    return xxh32_intdigest(ascii((type(error).__name__, sorted(lines))).encode())


def describe(error: BaseException, rank: int, key: int) -> Raised:
    return Raised(
        rank, key, clip(_format(error)), clip(type(error).__name__), _serialize(error), _manner_of(error)
    )
