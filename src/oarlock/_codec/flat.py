"""Small, common values without pickle, whose code costs a step half a millisecond when caches are cold.

`marshal` carries numbers and short text faithfully. An array becomes a list of its dtype, its shape and how
far from the payload's end its bytes start. They follow what `marshal` wrote, which so never copies them.
native/flat.c writes and reads that form.
"""

from __future__ import annotations

import functools
import pickle
from typing import Any

import numpy as np

from oarlock._native import is_plain as is_plain
from oarlock._native import marshal_flat as marshal_flat
from oarlock._native import unmarshal_flat as unmarshal_flat
from oarlock._native import use_arrays

_dtype_names: dict[type, tuple[np.dtype, bytes]] = {}


def _name_dtype(dtype: np.dtype) -> bytes | None:
    """Only for the dtypes that their class describes completely."""
    if not dtype.isbuiltin or not dtype.isnative or dtype.hasobject or dtype.metadata or dtype.kind in "mM":
        return None
    name = _dtype_names[type(dtype)][1] if type(dtype) in _dtype_names else pickle.dumps(dtype)
    _dtype_names[type(dtype)] = dtype, name
    return name


use_arrays(np.ndarray, _dtype_names, _name_dtype, functools.lru_cache(64)(pickle.loads))


def flatten(value: Any, limit_bytes: int) -> list[Any] | None:
    """A payload in parts, for one plain value or ordinary array within the limit. Otherwise None."""
    return marshal_flat(b"", (value,), limit_bytes) if type(value) is np.ndarray or is_plain(value) else None
