"""Which types and operations can be reduced, and the recipes that tell the native kernels how.

Elements fold in a wide type: float32 for 16-bit floats, and an integer that no sum can overflow. A partial
result stays wide, so that there is one rounding however many hosts take part.
"""

from __future__ import annotations

import numpy as np

OPERATIONS = ("sum", "avg", "max", "min", "prod")
_REALS = ("float16", "bfloat16", "float32", "float64")
_TYPES = (*_REALS, "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64")
WIDE_IN, WIDE_OUT = 1 << 8, 1 << 9


def check_operation(op: str) -> None:
    if op not in OPERATIONS:
        raise ValueError(f"op must be one of {', '.join(OPERATIONS)}, not {op!r}")


def recipe_for(op: str, dtype: np.dtype, members: int) -> int:
    check_operation(op)
    if dtype.name not in _TYPES:
        raise TypeError(f"cannot reduce {dtype}: use {', '.join(_REALS)} or an integer type")
    return _TYPES.index(dtype.name) | OPERATIONS.index(op) << 4 | members << 16


def result_type(op: str, dtype: np.dtype) -> np.dtype:
    return np.dtype(np.float64) if op == "avg" and dtype.name not in _REALS else dtype
