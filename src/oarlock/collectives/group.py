"""The collectives that user code calls. Checks arguments and keeps results whole; the work is elsewhere.

Whatever is wrong with one member's own arguments raises before it enters the collective.
"""

from __future__ import annotations

import math
import operator
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from oarlock.collectives.buffers import as_array, deliver, destination, writable
from oarlock.collectives.folds import result_type
from oarlock.collectives.letters import Letters, describe
from oarlock.collectives.meeting import Meeting
from oarlock.collectives.moves import ALLGATHER, ALLTOALL, BROADCAST, GATHER, SCATTER, Move, Pattern
from oarlock.collectives.reduce import plan_allreduce
from oarlock.collectives.reduce_scatter import ReduceScatter
from oarlock.collectives.steps import NOTHING, roll_call
from oarlock.collectives.turns import Step
from oarlock.wire.tensors import is_tensor, to_array, to_tensor

_MAX_PLANS, _MAX_PLANNED_BYTES = 1024, 8 << 30
"""A plan has a step for each round, which makes it about a 300th of its array."""
_REDUCE_SCATTER = Pattern("reduce_scatter", dealt=True)
_ndarray = np.ndarray


class _Plan(NamedTuple):
    what: str
    fingerprint: int
    run: Step
    dtype: np.dtype
    shape: tuple[int, ...] | None
    """Of this member's result, if it gets one."""
    sends: bool


class Plans:
    """One budget for the plans of all a worker's groups. It keeps a group alive while that has any."""

    def __init__(self) -> None:
        self._planners: set[Group] = set()
        self._count = self._planned_bytes = 0

    def make_room(self, planner: Group, size_bytes: int) -> None:
        if self._count >= _MAX_PLANS or self._planned_bytes > _MAX_PLANNED_BYTES:
            self._count = self._planned_bytes = 0
            while self._planners:
                self._planners.pop()._forget_plans()
        self._planners.add(planner)
        self._count += 1
        self._planned_bytes += size_bytes


class Group:
    """Some of a session's workers, from `oarlock.group`. Ranks and roots are always the session's ranks.

    A collective blocks until every member has called it, and raises `SessionEnded` if one is lost or passes
    something else. It returns a new array, or `out`, whose contents are unspecified after a failure.
    """

    def __init__(self, meeting: Meeting, letters: Letters, budget: Plans) -> None:
        self._meeting, self._letters, self._budget = meeting, letters, budget
        self.ranks = meeting.ranks
        """The members, ascending. Rows of arrays are in this order."""
        self.rank = self.ranks.index(meeting.standing.rank)
        """This worker's position in `ranks`."""
        self.size = len(self.ranks)
        self._reductions: dict[tuple[str, np.dtype, tuple[int, ...]], _Plan] = {}
        self._plans: dict[tuple[object, ...], _Plan] = {}
        self._barrier = meeting.fingerprint("barrier"), roll_call(meeting)
        budget.make_room(self, 0)

    def __repr__(self) -> str:
        return f"oarlock.group({list(self.ranks)})"

    def __reduce__(self) -> Any:
        raise TypeError("a group stays on its worker: pass its ranks, and call oarlock.group there")

    def allreduce(self, x: Any, op: str = "sum", *, out: Any = None) -> Any:
        """Combines the members' `x`. An integer that does not fit raises `OverflowError` on all."""
        if type(x) is not _ndarray and is_tensor(x):
            return _with_tensor(lambda x, out: self.allreduce(x, op, out=out), x, out)
        source = np.asarray(x, order="C")
        plan = self._reductions.get((op, source.dtype, shape := source.shape))
        if plan is None:
            if not source.dtype.isnative:
                return self.allreduce(_native(source), op, out=out)
            plan = self._plan_allreduce(op, source.dtype, source.shape)
            self._budget.make_room(self, source.nbytes)
            self._reductions[op, source.dtype, source.shape] = plan
        what, fingerprint, run, dtype, _, _ = plan
        result = np.empty(shape, dtype) if out is None else destination(out, dtype, shape, source)
        if self._meeting.attend(what, fingerprint, run, source, result):
            raise _overflow(what)
        return result if out is None or out is result else deliver(result, out)

    def reduce_scatter(self, x: Any, op: str = "sum", *, out: Any = None) -> Any:
        """`allreduce(x, op)[self.rank]`, bit for bit, without the other rows."""
        return self._perform(_REDUCE_SCATTER, op, x, out)

    def broadcast(self, x: Any, root: int | None = None, *, out: Any = None) -> Any:
        """The root's `x`. Elsewhere `x` gives only the dtype and shape, and may be None if `out` does."""
        return self._perform(BROADCAST, root, x, out)

    def scatter(self, x: Any, root: int | None = None, *, out: Any = None) -> Any:
        """Row `self.rank` of the root's `x`. Elsewhere `x` is as in `broadcast`."""
        return self._perform(SCATTER, root, x, out)

    def gather(self, x: Any, root: int | None = None, *, out: Any = None) -> Any:
        """The members' `x`, stacked, at the root. Elsewhere it returns None and ignores `out`."""
        return self._perform(GATHER, root, x, out)

    def allgather(self, x: Any, *, out: Any = None) -> Any:
        """The members' `x`, stacked."""
        return self._perform(ALLGATHER, None, x, out)

    def alltoall(self, x: Any, *, out: Any = None) -> Any:
        """Row `self.rank` of each member's `x`, stacked."""
        # Rows arrive while others are still leaving, so they cannot share memory.
        if out is x is not None:
            return deliver(self._perform(ALLTOALL, None, writable(x), None), out)
        return self._perform(ALLTOALL, None, x, out)

    def barrier(self) -> None:
        """Returns once every member has called it."""
        fingerprint, run = self._barrier
        self._meeting.attend("barrier", fingerprint, run, NOTHING, NOTHING)

    def send(self, x: Any, to: int, *, tag: int = 0) -> None:
        """Sends any value to one member. Blocks only while the link is full; then `x` may be reused."""
        self._letters.send(x, self._member(to, "to"), tag)

    def recv(self, source: int, *, tag: int = 0, out: Any = None) -> Any:
        """Blocks for the next value from `source`. Another `tag`, or a misfit with `out`, is a mismatch."""
        return self._letters.receive(self._member(source, "source"), tag, out)

    def _forget_plans(self) -> None:
        self._reductions.clear()
        self._plans.clear()

    def _member(self, rank: int, name: str) -> int:
        if (rank := operator.index(rank)) not in self.ranks:
            members = f"0 to {self.size - 1}" if self.ranks[-1] < self.size else list(self.ranks)
            raise ValueError(f"{name} must be a member's rank in the session ({members}), not {rank}")
        return rank

    def _perform(self, pattern: Pattern, option: Any, x: Any, out: Any) -> Any:
        """`option` is the root or the operation."""
        if type(x) is not _ndarray:
            if is_tensor(x):
                return _with_tensor(lambda x, out: self._perform(pattern, option, x, out), x, out)
            x = self._stand_in(pattern, option, out) if x is None and pattern.from_root else np.asarray(x)
        key = pattern.name, option, x.dtype, x.shape
        if (plan := self._plans.get(key)) is None:
            if pattern is _REDUCE_SCATTER and not x.dtype.isnative:
                return self._perform(pattern, option, _native(x), out)
            self._budget.make_room(self, x.nbytes * (1 if pattern.dealt or pattern.from_root else self.size))
            plan = self._plans[key] = self._plan(pattern, option, x.dtype, x.shape)
        what, fingerprint, run, dtype, shape, sends = plan
        source = np.asarray(x, order="C") if sends else NOTHING
        if shape is None:
            self._meeting.attend(what, fingerprint, run, source, NOTHING)
            return None
        if pattern is not _REDUCE_SCATTER:
            dtype = x.dtype  # The plan's is equal, but may have other metadata.
        result = np.empty(shape, dtype) if out is None else destination(out, dtype, shape, source)
        if self._meeting.attend(what, fingerprint, run, source, result):
            raise _overflow(what)
        return result if out is None or out is result else deliver(result, out)

    def _root(self, root: int | None) -> int:
        return self.ranks[0] if root is None else self._member(root, "root")

    def _stand_in(self, pattern: Pattern, root: int | None, out: Any) -> np.ndarray:
        """Something with the dtype and shape that the root must have passed."""
        if out is None or self._root(root) == self.ranks[self.rank]:
            raise TypeError(f"{pattern.name} needs an array: x may be None only away from the root, with out")
        row = as_array(out)
        return np.broadcast_to(row, (self.size, *row.shape)) if pattern.dealt else row

    def _plan_allreduce(self, op: str, dtype: np.dtype, shape: tuple[int, ...]) -> _Plan:
        run = plan_allreduce(self._meeting, op, dtype, math.prod(shape))
        what = f"allreduce({op}) of {dtype} {shape}"
        return _Plan(what, self._meeting.fingerprint(what), run, result_type(op, dtype), shape, True)

    def _plan(self, pattern: Pattern, option: Any, dtype: np.dtype, shape: tuple[int, ...]) -> _Plan:
        meeting, name = self._meeting, pattern.name
        if pattern.dealt and shape[:1] != (self.size,):
            raise ValueError(f"{name} needs a row for each of {self.size} members, not the shape {shape}")
        row = shape[1:] if pattern.dealt else shape
        if pattern is _REDUCE_SCATTER:
            what = f"{name}({option}) of {describe(dtype, shape)}"
            run = ReduceScatter(meeting, option, dtype, math.prod(row)).plan()
            return _Plan(what, meeting.fingerprint(what), run, result_type(option, dtype), row, True)
        if dtype.hasobject:
            raise TypeError(f"{name} cannot move {dtype}, which refers to Python objects: use send and recv")
        root = self._root(option)
        name += f"(root={root})" if pattern.from_root or pattern.to_root else ""
        what = f"{name} of {describe(dtype, shape)}"
        move = Move(meeting, pattern, root, math.prod(row) * dtype.itemsize)
        result = None if not move.receives else row if pattern.from_root else (self.size, *row)
        return _Plan(what, meeting.fingerprint(what), move.plan(), dtype, result, move.sends)


def _native(array: np.ndarray) -> np.ndarray:
    return array.astype(array.dtype.newbyteorder("="))


def _overflow(what: str) -> OverflowError:
    return OverflowError(f"the result of {what} does not fit its type: pass a wider one")


def _with_tensor(collective: Callable[[np.ndarray, Any], Any], x: Any, out: Any) -> Any:
    if out is x:
        array = writable(x)
        result = collective(array, array)
    else:
        result = collective(to_array(x), out)
    return None if result is None else to_tensor(result) if out is None else out
