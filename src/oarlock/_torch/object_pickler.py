"""Lets torch's object collectives carry what the controller's script defines.

Under torchrun pickle finds such a class in `__main__`. A session's workers have it under no name.
"""

from __future__ import annotations

import pickle
from typing import Any, BinaryIO

from oarlock._codec.values import Serialized, load


def dumps(value: Any) -> bytes:
    """A plain pickle if there is one. `pickle.loads` reads either kind."""
    try:
        return pickle.dumps(value)
    except (pickle.PicklingError, AttributeError):
        return pickle.dumps(_InOurFormat(value))


class ObjectPickler:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file

    def dump(self, value: Any) -> None:
        self._file.write(dumps(value))


class _InOurFormat:
    def __init__(self, value: Any) -> None:
        self._serialized = Serialized(value)

    def __reduce__(self) -> Any:
        return load, (bytes(self._serialized.read(0, self._serialized.size_bytes)),)
