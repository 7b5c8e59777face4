"""The command of a save, which runs on workers.

It changes nothing, so it never fails: that would have later collectives refused. Its error travels as the
error of a fetch does.
"""

from __future__ import annotations

from typing import Any, NoReturn

from oarlock._controller.saved import cuts
from oarlock._os.limits import exhaustion
from oarlock._protocol import holds


class _Failed:
    def __init__(self, error: Exception) -> None:
        self._error = error

    def __reduce__(self) -> NoReturn:
        raise self._error


def take_part(value: object, save: str, axis: Any) -> object:
    """Returns the part's size, digests and leaves, or the error that `axis` deserves."""
    try:
        try:
            leaves = None if axis is None else cuts.describe(value, axis)
        except ValueError as error:
            return ValueError(str(error))
        part = holds.offer(value, save)
    except Exception as error:
        return _Failed(exhaustion(error) or error)
    return part.size_bytes, part.digests, leaves
