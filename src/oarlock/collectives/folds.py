"""The arithmetic of reductions: which types and operations exist, and the order in which they fold."""

from __future__ import annotations

from collections.abc import Sequence

import ml_dtypes
import numpy as np

OPERATIONS = {"sum": np.add, "avg": np.add, "max": np.maximum, "min": np.minimum}
_FLOATS = {np.dtype(t) for t in (np.float16, ml_dtypes.bfloat16, np.float32, np.float64)}


def check_operation(op: str) -> None:
    if op not in OPERATIONS:
        raise ValueError(f"op must be one of {', '.join(OPERATIONS)}, not {op!r}")


class Fold:
    """Combines members' elements from first to last, in a wide type, and rounds once."""

    def __init__(self, op: str, dtype: np.dtype, members: int) -> None:
        check_operation(op)
        if dtype not in _FLOATS and dtype.kind not in "iu":
            raise TypeError(f"cannot reduce {dtype}: use float16, bfloat16, float32, float64 or integers")
        self._op, self._dtype, self._members = op, dtype, members
        self.result = np.dtype(np.float64) if op == "avg" and dtype.kind in "iu" else dtype
        if dtype.kind in "iu":
            self._wide = np.dtype(object if dtype.itemsize == 8 else np.int64)
        else:
            self._wide = np.dtype(np.float64 if dtype.itemsize == 8 else np.float32)

    def __call__(self, out: memoryview, sources: Sequence[memoryview]) -> bool:
        """Returns whether an integer did not fit."""
        with np.errstate(all="ignore"):
            total = np.frombuffer(sources[0], self._dtype).astype(self._wide)
            for source in sources[1:]:
                OPERATIONS[self._op](total, np.frombuffer(source, self._dtype).astype(self._wide), out=total)
            if self._op == "avg":
                total = total / self._members
            elif self._dtype.kind in "iu" and total.size:
                limits = np.iinfo(self._dtype)
                if total.min() < limits.min or total.max() > limits.max:
                    return True
            np.frombuffer(out, self.result)[:] = total
        return False
