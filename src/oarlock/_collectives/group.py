"""`Group`: collectives of equal arrays, and what is built on them: unequal parts, Python values and messages.

A collective of unequal parts first exchanges their sizes, so that every member plans the same move. Whatever
is wrong with one member's own arguments raises before that.
"""

from __future__ import annotations

import operator
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from oarlock._codec.tensors import is_tensor
from oarlock._codec.values import Serialized, allocate, load
from oarlock._collectives.buffers import as_array, new_array, new_tensor, to_overwrite
from oarlock._collectives.communicator import Communicator
from oarlock._collectives.data_movement import ALLGATHER, ALLTOALL
from oarlock._collectives.fills import filled
from oarlock._collectives.matching import OWN_SCOPE
from oarlock._collectives.p2p import PointToPoint
from oarlock._collectives.uniform import Plans, UniformCollectives
from oarlock._compat.signals import saving_signals
from oarlock._native import recv_array, send_array

_NO_BYTES = np.empty(0, np.uint8)


class Group(UniformCollectives):
    """Some of a session's workers, from `oarlock.group`. Ranks and roots are always the session's ranks.

    A collective blocks until every member has called it, and raises `SessionEnded` if one is lost or passes
    something else. It returns a new array, or `out`, whose contents are unspecified after a failure.
    """

    def __init__(self, comm: Communicator, p2p: PointToPoint, budget: Plans) -> None:
        super().__init__(comm, budget)
        self._p2p = p2p

    def __repr__(self) -> str:
        return f"oarlock.group({list(self.ranks)})"

    def __reduce__(self) -> Any:
        raise TypeError("a group stays on its worker: pass its ranks, and call oarlock.group there")

    # Unequal parts. A part is a run of rows, and members agree on the dtype and on the shape of a row.

    def allgatherv(self, x: Any) -> tuple[Any, list[int]]:
        """The members' `x`, concatenated, and how many rows came from each."""
        return self._gather_parts_to_all("allgatherv", x)

    def gatherv(self, x: Any, root: int | None = None) -> tuple[Any, list[int]] | None:
        """`allgatherv(x)` at the root, and None elsewhere."""
        return self._gather_parts("gatherv", x, root)

    def scatterv(self, x: Any, counts: Iterable[int] | None, root: int | None = None) -> Any:
        """This member's part of the root's `x`. Elsewhere `x` only shows a row, and `counts` is ignored."""
        return self._scatter_parts("scatterv", x, counts, root)

    def alltoallv(self, x: Any, counts: Iterable[int]) -> tuple[Any, list[int]]:
        """Sends each member the next `counts[i]` rows of `x`. Returns the rows received, and their counts."""
        return self._exchange_parts("alltoallv", x, _rows("alltoallv", x), counts)

    # Members must agree on `name` too, so that rows are never taken for a pickle, or a pickle for rows.

    def _gather_parts_to_all(self, name: str, x: Any) -> tuple[Any, list[int]]:
        rows = _rows(name, x)
        counts = (column := self._share_counts(name, rows, [len(rows)]))[:, 0].tolist()
        result, array = _new_rows(x, rows, sum(counts))
        self._move_parts(name, ALLGATHER, column, rows, array)
        return result, counts

    def _gather_parts(self, name: str, x: Any, root: int | None) -> tuple[Any, list[int]] | None:
        root, rows = self._root(root), _rows(name, x)
        counts = [len(rows) if rank == root else 0 for rank in self.ranks]
        received = self._exchange_parts(f"{name}(root={root})", x, rows, counts)
        return received if root == self.ranks[self.rank] else None

    def _scatter_parts(self, name: str, x: Any, counts: Iterable[int] | None, root: int | None) -> Any:
        root, rows = self._root(root), _rows(name, x)
        if root != self.ranks[self.rank]:
            rows, counts = rows[:0], [0] * self.size
        return self._exchange_parts(f"{name}(root={root})", x, rows, counts)[0]

    def _exchange_parts(
        self, name: str, x: Any, rows: np.ndarray, counts: Any, into: np.ndarray | None = None
    ) -> tuple[Any, list[int]]:
        """The result is `into`, if that is contiguous memory for as many rows as arrive, apart from `x`."""
        counts = [] if counts is None else list(map(operator.index, counts))
        if len(counts) != self.size or min(counts) < 0 or sum(counts) != len(rows):
            raise ValueError(
                f"{name} needs {self.size} counts that add up to the {len(rows)} rows of x, not {counts}"
            )
        matrix = self._share_counts(name, rows, counts)
        received = matrix[:, self.rank].tolist()
        fits = into is not None and len(into) == sum(received) and not np.may_share_memory(into, rows)
        result, array = (into, into) if into is not None and fits else _new_rows(x, rows, sum(received))
        self._move_parts(name, ALLTOALL, matrix, rows, array)
        return result, received

    # Python values. Each member gets its own copy, also of what it passed itself.

    def broadcast_object(self, value: Any, root: int | None = None) -> Any:
        """The root's `value`. Elsewhere `value` is ignored."""
        root = self._root(root)
        data = self._serialize(value) if root == self.ranks[self.rank] else _NO_BYTES
        sizes = self._share_counts(name := f"broadcast_object(root={root})", data, [len(data)])
        self._move_parts(name, ALLGATHER, sizes, data, np.asarray(block := allocate(int(sizes.sum()))))
        return load(block, on_progress=self._health.moved)

    def allgather_object(self, value: Any) -> list[Any]:
        """The members' `value`, in a list."""
        return self._load_each(*self._gather_parts_to_all("allgather_object", self._serialize(value)))

    def gather_object(self, value: Any, root: int | None = None) -> list[Any] | None:
        """The members' `value`, in a list, at the root. Elsewhere None."""
        received = self._gather_parts("gather_object", self._serialize(value), root)
        return None if received is None else self._load_each(*received)

    def scatter_object(self, values: Sequence[Any] | None, root: int | None = None) -> Any:
        """Item `self.rank` of the root's `values`. Elsewhere `values` is ignored."""
        is_root = self._root(root) == self.ranks[self.rank]
        data, counts = self._serialize_each("scatter_object", values) if is_root else (_NO_BYTES, None)
        part = self._scatter_parts("scatter_object", data, counts, root)
        return self._load_each(part, [len(part)])[0]

    def alltoall_object(self, values: Sequence[Any]) -> list[Any]:
        """Item `self.rank` of each member's `values`, in a list."""
        data, counts = self._serialize_each("alltoall_object", values)
        return self._load_each(*self._exchange_parts("alltoall_object", data, data, counts))

    def _serialize_each(self, name: str, values: Sequence[Any] | None) -> tuple[np.ndarray, list[int]]:
        parts = [] if values is None else [self._serialize(value) for value in values]
        if len(parts) != self.size:
            raise ValueError(f"{name} needs a value for each of {self.size} members, not {len(parts)}")
        return np.concatenate(parts), [len(part) for part in parts]

    def _serialize(self, value: Any) -> np.ndarray:
        serialized = Serialized(value, on_progress=self._health.moved)
        return np.frombuffer(serialized.read(0, serialized.size_bytes), np.uint8)

    def _load_each(self, data: np.ndarray, sizes: list[int]) -> list[Any]:
        values, start = [], 0
        for size_bytes in sizes:
            block = allocate(size_bytes)  # A value's arrays stay in it, so it must be aligned and its own.
            block[:] = data[start : start + size_bytes].data
            values.append(load(block, on_progress=self._health.moved))
            start += size_bytes
        return values

    # Messages

    def send(self, x: Any, to: int, *, tag: int = 0) -> None:
        """Sends any value to one member. Blocks only while the link is full; then `x` may be reused."""
        if not send_array(to := self._member(to, "to"), x, tag, OWN_SCOPE, "array"):
            self._p2p.send(x, to, tag)

    def recv(self, source: int, *, tag: int = 0, out: Any = None) -> Any:
        """Blocks for the next value from `source`. Another `tag`, or a misfit with `out`, is a mismatch."""
        if saving_signals and out is not None:
            whole = new_array((array := to_overwrite(out)).shape, array.dtype)
            return filled(out, self._p2p.receive(self._member(source, "source"), tag, whole), self._health)
        value = recv_array(source := self._member(source, "source"), out, tag, OWN_SCOPE)
        return self._p2p.receive(source, tag, out) if value is None else value


def _rows(name: str, x: Any) -> np.ndarray:
    if (array := x if type(x) is np.ndarray else as_array(x)).dtype.hasobject:
        raise TypeError(f"{name} cannot move {array.dtype}: use a collective such as allgather_object")
    if array.ndim == 0:
        raise ValueError(f"{name} needs an array of rows, not a scalar")
    return array


def _new_rows(x: Any, rows: np.ndarray, count: int) -> tuple[Any, np.ndarray]:
    """A result of the same kind as `x`, and its memory."""
    shape = count, *rows.shape[1:]
    if x is not rows and is_tensor(x):
        return (tensor := new_tensor(shape, rows.dtype)), as_array(tensor)
    return (array := new_array(shape, rows.dtype)), array
