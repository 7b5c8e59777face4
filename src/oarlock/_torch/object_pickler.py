"""Lets torch's object collectives carry what the controller's script defines.

Under torchrun pickle finds such a class in `__main__`. A session's workers have it under no name.
"""

from __future__ import annotations

import pickle
from typing import Any, BinaryIO

from oarlock._codec.values import Serialized, load


class ObjectPickler:
    """Writes a plain pickle if it can. `pickle.load` reads either kind."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file

    def dump(self, value: Any) -> None:
        try:
            data = pickle.dumps(value)
        except (pickle.PicklingError, AttributeError):
            data = pickle.dumps(_InOurFormat(value))
        self._file.write(data)


class _InOurFormat:
    def __init__(self, value: Any) -> None:
        self._serialized = Serialized(value)

    def __reduce__(self) -> Any:
        return load, (bytes(self._serialized.read(0, self._serialized.size_bytes)),)
