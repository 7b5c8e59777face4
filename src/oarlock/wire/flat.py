"""Small, common values without pickle, whose code costs a step half a millisecond when caches are cold.

`marshal` carries numbers and short text faithfully. An array becomes a list of its dtype, shape and bytes,
which nothing else here can be taken for.
"""

from __future__ import annotations

import functools
import pickle
from typing import Any

import numpy as np

NUMBERS = frozenset({int, float, bool, type(None)})
MARSHAL_VERSION = 2
"""The last that keeps no table of repeated objects."""

_dtype_names: dict[type, bytes] = {}
_dtype_named = functools.lru_cache(64)(pickle.loads)


def is_short_text(value: Any) -> bool:
    return type(value) in (str, bytes) and len(value) <= 1 << 16


def flatten(value: Any, limit_bytes: int) -> list[Any] | None:
    """What `marshal` can write for an ordinary array, or None for anything else. It refers to the array."""
    if type(value) is not np.ndarray or not 0 < value.nbytes <= limit_bytes or not value.flags.c_contiguous:
        return None
    dtype = value.dtype
    # These are the dtypes that their class describes completely.
    if not dtype.isbuiltin or not dtype.isnative or dtype.hasobject or dtype.metadata or dtype.kind in "mM":
        return None
    if not (name := _dtype_names.get(type(dtype))):
        name = _dtype_names[type(dtype)] = pickle.dumps(dtype)
    return [name, value.shape, value]


def unflatten(flat: Any) -> Any:
    if type(flat) is not list:
        return flat
    return np.ndarray(flat[1], _dtype_named(flat[0]), bytearray(flat[2]))
