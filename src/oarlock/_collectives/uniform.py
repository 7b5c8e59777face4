"""Collectives in which all members pass arrays of one shape. Checks arguments, and keeps plans for reuse.

Whatever is wrong with one member's own arguments raises before it enters the collective.
"""

from __future__ import annotations

import functools
import math
import operator
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_hexdigest

from oarlock._codec.tensors import is_tensor
from oarlock._collectives.allreduce import allreduce_steps, barrier_steps
from oarlock._collectives.buffers import (
    as_array,
    contiguous,
    describe,
    destination,
    new_array,
    new_tensor,
    to_overwrite,
    writable,
)
from oarlock._collectives.communicator import Communicator
from oarlock._collectives.data_movement import (
    ALLGATHER,
    ALLTOALL,
    BROADCAST,
    GATHER,
    SCATTER,
    SPARSE_ALLTOALL,
    Pattern,
    move_steps,
)
from oarlock._collectives.envoys import Envoys, has_envoys
from oarlock._collectives.fills import filled
from oarlock._collectives.intra_node import SLOT_BYTES
from oarlock._collectives.kernels import result_type
from oarlock._collectives.plan import Plan
from oarlock._collectives.reduce_scatter import reduce_scatter_steps
from oarlock._compat.signals import saving_signals
from oarlock._native import fit_steps, set_up_repeats

_MAX_PLANS, _MAX_PLANNED_BYTES = 1024, 8 << 30
"""A plan has a step for each round, which makes it about a 300th of its array."""
_MOST_FITTED_ROUNDS = 16
"""Past this a move gets a plan of its own, in which a long part has the room that short ones leave."""
_REDUCE_SCATTER = Pattern("reduce_scatter", scattered=True)
_NOTHING = np.empty(0, np.uint8)
_ndarray, _INT64 = np.ndarray, np.dtype(np.int64)
set_up_repeats(np.empty((2, 3)), saving_signals)


class _Call(NamedTuple):
    """What is kept about one kind of call."""

    plan: Plan
    dtype: np.dtype
    shape: tuple[int, ...] | None
    """Of this member's result, if it gets one."""
    sends: bool
    source_bytes: int = 0
    """Of an allreduce. native/runner.c reads these by position."""


class Plans:
    """One budget for the plans of all a worker's groups. It keeps a group alive while that has any."""

    def __init__(self) -> None:
        self._planners: set[UniformCollectives] = set()
        self._count = self._planned_bytes = 0

    def make_room(self, planner: UniformCollectives, size_bytes: int) -> None:
        if self._count >= _MAX_PLANS or self._planned_bytes > _MAX_PLANNED_BYTES:
            self._count = self._planned_bytes = 0
            while self._planners:
                self._planners.pop()._forget_plans()
        self._planners.add(planner)
        self._count += 1
        self._planned_bytes += size_bytes


class UniformCollectives:
    """The base of `Group`. A collective first finishes the stream's nonblocking ones, to keep the order."""

    def __init__(self, comm: Communicator, budget: Plans) -> None:
        self._comm, self._health, self._budget = comm, comm.health, budget
        self.ranks = comm.ranks
        """The members, ascending. Rows of arrays are in this order."""
        self.rank = self.ranks.index(comm.health.rank)
        """This worker's position in `ranks`."""
        self.size = len(self.ranks)
        self._reductions: dict[tuple[object, ...], _Call] = comm.reductions
        self._plans: dict[tuple[object, ...], _Call] = {}
        self._for_parts: dict[tuple[object, ...], Plan] = {}
        self._barrier: Plan | None = None
        budget.make_room(self, 0)

    def allreduce(self, x: Any, op: str = "sum", *, out: Any = None, _name: str = "allreduce") -> Any:
        """Combines the members' `x`. An integer that does not fit raises `OverflowError` on all."""
        if (result := self._comm.repeat(_name, op, x, out)) is not None:
            return result
        self._finish_pending()
        if type(x) is not _ndarray:
            array = to_overwrite(x) if out is x else as_array(x)
            if out is None and is_tensor(x):
                out = new_tensor(array.shape, result_type(op, array.dtype))
            result = self.allreduce(array, op, out=array if out is x else out, _name=_name)
            return result if out is None else out
        source = contiguous(x, self._health.moved)
        dtype, shape = source.dtype, source.shape
        if not dtype.isnative:
            return self.allreduce(self._native(source), op, out=out, _name=_name)
        plan, result_dtype, *_ = self._reduction(_name, op, dtype, shape)
        dtype = _with_metadata(result_dtype, dtype)
        in_place = not saving_signals
        result = new_array(shape, dtype) if out is None else destination(out, dtype, shape, source, in_place)
        self._comm.run(plan, source, result)
        return result if out is None or out is result else filled(out, result, self._health)

    def reduce(self, x: Any, op: str = "sum", root: int | None = None, *, out: Any = None) -> Any:
        """`allreduce(x, op)` at the root. Elsewhere it returns None and ignores `out`."""
        root = self._root(root)
        is_root = root == self.ranks[self.rank]
        result = self.allreduce(x, op, out=out if is_root else None, _name=f"reduce(root={root})")
        return result if is_root else None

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
        return self._perform(ALLTOALL, None, x, out)

    def barrier(self) -> None:
        """Returns once every member has called it."""
        plan = self._barrier = self._barrier or self._comm.plan("barrier", barrier_steps, recounts=True)
        self._comm.run(plan, _NOTHING, _NOTHING)

    @functools.cached_property
    def _envoys(self) -> Envoys | None:
        return Envoys(topology) if has_envoys(topology := self._comm.topology) else None

    def _reduction(self, name: str, op: str, dtype: np.dtype, shape: tuple[int, ...]) -> _Call:
        if (call := self._reductions.get(key := (name, op, dtype, shape))) is None:
            count = math.prod(shape)
            plan = self._comm.plan(
                f"{name}({op}) of {dtype} {shape}", allreduce_steps, op, dtype, count, recounts=True
            )
            self._budget.make_room(self, size_bytes := count * dtype.itemsize)
            call = self._reductions[key] = _Call(plan, result_type(op, dtype), shape, True, size_bytes)
        return call

    def _share_counts(self, name: str, rows: np.ndarray, counts: list[int]) -> np.ndarray:
        """Every member's `counts`. This is where members that differ in anything else are found."""
        if (plan := self._for_parts.get(key := (name, rows.dtype, rows.shape[1:], len(counts)))) is None:
            what = f"{name} of rows of {describe(rows.dtype, rows.shape[1:])} of int64 ({len(counts)},)"
            self._budget.make_room(self, 0)
            how = (self._envoys.allgather_steps,) if self._envoys else (move_steps, ALLGATHER, 0)
            plan = self._for_parts[key] = self._comm.plan(what, *how, 8 * len(counts))
        self._comm.run(plan, np.array(counts, _INT64), matrix := new_array((self.size, len(counts)), _INT64))
        return matrix

    def _move_parts(
        self, name: str, pattern: Pattern, counts: np.ndarray, rows: np.ndarray, result: np.ndarray
    ) -> None:
        """Moves `counts[i, j]` rows from member i to member j. An allgather has only one column.

        Counts may change at every call, and planning costs far more than a small move. So that uses a plan
        for equal parts of as many rounds as the longest needs, and cuts its regions to fit.
        """
        comm, source = self._comm, contiguous(rows, self._health.moved)
        row_bytes = math.prod(rows.shape[1:]) * rows.itemsize
        what = f"{name} of parts #{xxh3_64_hexdigest(counts.tobytes(), row_bytes)}"
        envoys = self._envoys if pattern is ALLTOALL else None
        if envoys and (passes := envoys.rounds(counts, row_bytes)):
            plan = self._take_plan(passes, (sum(passes) + self.size // 8) * SLOT_BYTES, envoys.steps, passes)
            (schedule,) = plan.schedules.values()
            comm.run(comm.rename(plan, what, envoys.fit(schedule.steps, counts, row_bytes)), source, result)
            self._for_parts[passes] = plan
            return None
        if envoys and 2 * np.count_nonzero(counts) < counts.size:
            pattern = SPARSE_ALLTOALL
        round_bytes = SLOT_BYTES // (self.size - 1 or 1) & -64 if pattern.scattered else SLOT_BYTES
        rounds = -(-counts.item(counts.argmax()) * row_bytes // round_bytes) or 1
        if rounds > _MOST_FITTED_ROUNDS or pattern.sparse:
            return comm.run(comm.plan(what, move_steps, pattern, 0, counts * row_bytes), source, result)
        key, room_bytes = (pattern.name, rounds), rounds * round_bytes
        plan = self._take_plan(key, room_bytes * self.size, move_steps, pattern, 0, room_bytes)
        (schedule,) = plan.schedules.values()
        sent, received = counts[self.rank], counts[:, self.rank if pattern.scattered else 0]
        fit_steps(schedule.steps, room_bytes, row_bytes, sent.tolist(), received.tolist())
        comm.run(comm.rename(plan, what), source, result)
        self._for_parts[key] = plan

    def _take_plan(self, key: tuple[object, ...], size_bytes: int, *how: Any) -> Plan:
        """One to cut to fit. It is out of `_for_parts` meanwhile, so no other thread can change its steps."""
        if (plan := self._for_parts.pop(key, None)) is None:
            self._budget.make_room(self, size_bytes)
            plan = self._comm.plan("unequal parts", *how)
        return plan

    def _finish_pending(self) -> None:
        """Before any copy of an argument, which a nonblocking collective may still be filling."""
        if self._health.pending:
            self._health.pending()

    def _native(self, array: np.ndarray) -> np.ndarray:
        return contiguous(array, self._health.moved, array.dtype.newbyteorder("="))

    def _forget_plans(self) -> None:
        self._comm.forget_reductions()
        self._plans.clear()
        self._for_parts.clear()

    def _member(self, rank: int, name: str) -> int:
        if (rank := operator.index(rank)) not in self.ranks:
            members = f"0 to {self.size - 1}" if self.ranks[-1] < self.size else list(self.ranks)
            raise ValueError(f"{name} must be a member's rank in the session ({members}), not {rank}")
        return rank

    def _perform(self, pattern: Pattern, option: Any, x: Any, out: Any) -> Any:
        """`option` is the root or the operation."""
        self._finish_pending()
        wants_tensor = False
        if type(x) is not _ndarray:
            if out is x is not None:
                array = to_overwrite(x) if self._writes_in_place(pattern, option) else writable(x)
                result = self._perform(pattern, option, array, array)
                return None if result is None else out
            wants_tensor = out is None and is_tensor(x)
            x = self._stand_in(pattern, option, out) if x is None and pattern.from_root else as_array(x)
        key = pattern.name, option, x.dtype, x.shape
        if (call := self._plans.get(key)) is None:
            if pattern is _REDUCE_SCATTER and not x.dtype.isnative:
                return self._perform(pattern, option, self._native(x), out)
            self._budget.make_room(
                self, x.nbytes * (1 if pattern.scattered or pattern.from_root else self.size)
            )
            call = self._plans[key] = self._plan(pattern, option, x.dtype, x.shape)
        plan, dtype, shape, sends, _ = call
        source = contiguous(x, self._health.moved) if sends else _NOTHING
        if shape is None:
            self._comm.run(plan, source, _NOTHING)
            return None
        dtype = _with_metadata(dtype, x.dtype) if pattern is _REDUCE_SCATTER else x.dtype
        if wants_tensor:
            out = new_tensor(shape, dtype)
        in_place = pattern is BROADCAST  # In the others, rows arrive while some are still leaving.
        result = new_array(shape, dtype) if out is None else destination(out, dtype, shape, source, in_place)
        self._comm.run(plan, source, result)
        return result if out is None or out is result else filled(out, result, self._health)

    def _writes_in_place(self, pattern: Pattern, root: Any) -> bool:
        """A broadcast leaves its root's `x` as it is, and a gather everybody else's."""
        if not (pattern.from_root or pattern.to_root):
            return True
        return (self._root(root) == self.ranks[self.rank]) == pattern.to_root

    def _root(self, root: int | None) -> int:
        return self.ranks[0] if root is None else self._member(root, "root")

    def _stand_in(self, pattern: Pattern, root: int | None, out: Any) -> np.ndarray:
        """Something with the dtype and shape that the root must have passed."""
        if out is None or self._root(root) == self.ranks[self.rank]:
            raise TypeError(f"{pattern.name} needs an array: x may be None only away from the root, with out")
        row = as_array(out)
        return np.broadcast_to(row, (self.size, *row.shape)) if pattern.scattered else row

    def _plan(self, pattern: Pattern, option: Any, dtype: np.dtype, shape: tuple[int, ...]) -> _Call:
        comm, name = self._comm, pattern.name
        if pattern.scattered and shape[:1] != (self.size,):
            raise ValueError(f"{name} needs a row for each of {self.size} members, not the shape {shape}")
        row = shape[1:] if pattern.scattered else shape
        if pattern is _REDUCE_SCATTER:
            what = f"{name}({option}) of {describe(dtype, shape)}"
            plan = comm.plan(what, reduce_scatter_steps, option, dtype, [math.prod(row)] * self.size)
            return _Call(plan, result_type(option, dtype), row, True)
        if dtype.hasobject:
            raise TypeError(f"{name} cannot move {dtype}, which refers to Python objects: use {name}_object")
        root = self._root(option)
        name += f"(root={root})" if pattern.from_root or pattern.to_root else ""
        what = f"{name} of {describe(dtype, shape)}"
        part_bytes, envoys = math.prod(row) * dtype.itemsize, self._envoys if pattern is ALLTOALL else None
        if envoys and (passes := envoys.rounds(np.ones((self.size, self.size), _INT64), part_bytes)):
            plan = comm.plan(what, envoys.steps, passes, part_bytes)
        else:
            plan = comm.plan(what, move_steps, pattern, root, part_bytes)
        is_root = root == self.ranks[self.rank]
        result = row if pattern.from_root else (self.size, *row) if is_root or not pattern.to_root else None
        return _Call(plan, dtype, result, is_root or not pattern.from_root)


def _with_metadata(planned: np.dtype, passed: np.dtype) -> np.dtype:
    """A plan serves all dtypes that are equal, and equality overlooks metadata."""
    return passed if passed == planned else planned
