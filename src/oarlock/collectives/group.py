"""The collectives that user code calls. Checks arguments and keeps results whole; the work is elsewhere."""

from __future__ import annotations

from typing import Any

import numpy as np

from oarlock.collectives.meeting import Meeting
from oarlock.collectives.reduce import Reduction

_MAX_PLANS = 512


class Group:
    def __init__(self, meeting: Meeting) -> None:
        self._meeting = meeting
        self._plans: dict[tuple[str, np.dtype, tuple[int, ...]], Reduction] = {}

    def allreduce(self, x: Any, op: str = "sum", *, out: np.ndarray | None = None) -> np.ndarray:
        source = np.asarray(x, order="C")
        plan = self._plans.get((op, source.dtype, source.shape))
        if plan is None:
            if not source.dtype.isnative:
                return self.allreduce(source.astype(source.dtype.newbyteorder("=")), op, out=out)
            if len(self._plans) >= _MAX_PLANS:
                self._plans.clear()
            plan = self._plans[op, source.dtype, source.shape] = Reduction(
                self._meeting, op, source.dtype, source.shape
            )
        if out is not None and _is_usable(out, source, plan.result):
            result = out
        else:
            result = np.empty(source.shape, plan.result)
        overflowed = self._meeting.attend(plan.what, plan.fingerprint, plan.run, source, result)
        if overflowed:
            raise OverflowError(f"the result of {plan.what} does not fit its type: pass a wider one")
        if out is None or out is result:
            return result
        out[...] = result
        return out


def _is_usable(out: np.ndarray, source: np.ndarray, dtype: np.dtype) -> bool:
    """Whether the result can be written straight into `out`. Raises if it could not be copied there."""
    if not isinstance(out, np.ndarray):
        raise TypeError(f"out must be an array, not {type(out).__name__}")
    flags = out.flags
    if not flags.writeable:
        raise ValueError("out is read-only")
    if out.dtype != dtype or out.shape != source.shape:
        raise ValueError(f"out is {out.dtype} {out.shape}, but the result is {dtype} {source.shape}")
    if out is source or (out.base is None and source.base is None):
        return flags.c_contiguous
    return flags.c_contiguous and not np.may_share_memory(out, source)
