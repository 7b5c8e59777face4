"""Each of torch's collectives, as a call of Oarlock's.

A function here checks its arguments, and returns a `Collective` that does the rest, now or on another thread.
That touches only NumPy views, so it does not depend on torch's per-thread modes. It returns whatever results
have yet to be copied to their tensors.
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias, TypeVar

import numpy as np
import torch
from xxhash import xxh3_64_hexdigest

from oarlock._collectives.context import current
from oarlock._collectives.fills import Fills, between_handlers
from oarlock._collectives.group import Group
from oarlock._compat.signals import saving_signals
from oarlock._torch.arrays import check_alike, distribute, flat, produce_into, readable, target
from oarlock._torch.reduce_ops import operation
from oarlock.errors import CollectiveMismatch

Collective: TypeAlias = Callable[[Group], Fills | None]
Read: TypeAlias = Callable[[Any], np.ndarray]
_T = TypeVar("_T")


class Members:
    """A process group's ranks in the session. Torch numbers them in any order, and Oarlock ascending."""

    def __init__(self, ranks: list[int], rank: int) -> None:
        self.ranks, self.rank, self.size = ranks, rank, len(ranks)
        self.me = ranks[rank]
        self.is_ascending = ranks == sorted(ranks)

    def session_rank(self, rank: int) -> int:
        if not 0 <= rank < self.size:
            raise ValueError(f"invalid rank {rank} in a group of {self.size}")
        return self.ranks[rank]

    def ascending(self, name: str, parts: Sequence[_T]) -> list[_T]:
        """One part for each member, from torch's order to Oarlock's."""
        if len(parts) != self.size:
            raise ValueError(
                f"{name} needs a part for each of the group's {self.size} ranks, not {len(parts)}"
            )
        return [parts[index] for index in sorted(range(self.size), key=self.ranks.__getitem__)]


def all_reduce(tensor: Any, reduce_op: Any) -> Collective:
    name = operation(reduce_op, tensor.dtype)
    if not tensor.is_sparse:
        return _in_place(target(tensor), lambda group, x, out: group.allreduce(x, name, out=out))
    if not name.endswith("sum"):
        raise RuntimeError("the oarlock backend, like gloo, can only sum sparse tensors")

    def sum_sparse(group: Group) -> None:
        with torch.inference_mode(tensor.is_inference()), torch.no_grad():
            everybodys = group.allgather_object(tensor.detach().coalesce())
            total = functools.reduce(torch.add, everybodys).coalesce()
            with between_handlers(group._health):
                tensor.copy_(total)

    return sum_sparse


def all_reduce_together(tensors: Sequence[Any], reduce_op: Any) -> list[Collective]:
    """As with gloo, each is reduced as it was before any of them, even if they share memory."""
    in_place = [all_reduce(each, reduce_op) for each in dict.fromkeys(tensors) if each.is_sparse]
    dense = [each for each in tensors if not each.is_sparse]
    arrays = list(map(target, dense))
    bounds = sorted(np.lib.array_utils.byte_bounds(each) for each in arrays if each.size)
    if all(end <= start for (_, end), (start, _) in itertools.pairwise(bounds)):
        return in_place + [all_reduce(each, reduce_op) for each in dense]
    names = [operation(reduce_op, each.dtype) for each in dense]

    def run(group: Group) -> Fills:
        pairs = zip(arrays, names, strict=True)
        return [(group.allreduce(flat(each), name).reshape(each.shape), each) for each, name in pairs]

    return [*in_place, run]


def reduce(tensor: Any, reduce_op: Any, root: int) -> Collective:
    name = operation(reduce_op, tensor.dtype)
    return _in_place(target(tensor), lambda group, x, out: group.reduce(x, name, root, out=out))


def reduce_scatter(
    members: Members, output: Any, inputs: list[Any], reduce_op: Any, read: Read
) -> Collective:
    array, name = target(output), operation(reduce_op, output.dtype)
    parts = members.ascending("reduce_scatter", sources := [read(tensor) for tensor in inputs])
    check_alike("reduce_scatter", parts, array.dtype, None)
    check_alike("reduce_scatter", [sources[members.rank]], array.dtype, array.size)

    def run(group: Group) -> Fills:
        if all(part.size == array.size for part in parts):
            rows = np.stack(parts)
            return produce_into(array, (array.size,), lambda out: group.reduce_scatter(rows, name, out=out))
        start = sum(part.size for part in parts[: group.rank])
        digest = xxh3_64_hexdigest(str([part.size for part in parts]).encode())
        total = group.allreduce(np.concatenate(parts), name, _name=f"reduce_scatter in parts #{digest} ")
        return distribute(total[start:], [array])

    return run


def reduce_scatter_single(
    members: Members, output: Any, input: Any, reduce_op: Any, read: Read
) -> Collective:
    array, name = target(output), operation(reduce_op, output.dtype)
    source = read(input) if members.is_ascending else readable(input)
    check_alike("reduce_scatter", [source], array.dtype, array.size * members.size)
    if not members.is_ascending:
        parts = list(input.reshape(members.size, output.numel()))
        return reduce_scatter(members, output, parts, reduce_op, read)
    rows = source.reshape(members.size, array.size)
    return lambda group: produce_into(
        array, (array.size,), lambda out: group.reduce_scatter(rows, name, out=out)
    )


def broadcast(members: Members, tensor: Any, root: int) -> Collective:
    if root != members.me:
        return _in_place(target(tensor), lambda group, x, out: group.broadcast(x, root, out=out))
    source = readable(tensor)

    def run(group: Group) -> None:
        group.broadcast(source, root, out=source)

    return run


def all_gather(members: Members, outputs: Sequence[Any], input: Any) -> Collective:
    source, arrays = readable(input), [target(tensor) for tensor in outputs]
    parts = members.ascending("all_gather", arrays)
    check_alike("all_gather", parts, source.dtype, None)
    check_alike("all_gather", [arrays[members.rank]], source.dtype, source.size)
    if all(part.size == source.size for part in parts):
        return lambda group: distribute(group.allgather(source), parts)
    return lambda group: _deliver_parts(group, *group.allgatherv(source), parts)


def all_gather_single(members: Members, output: Any, input: Any) -> Collective:
    array, source = target(output), readable(input)
    check_alike("all_gather", [array], source.dtype, source.size * members.size)
    if members.is_ascending:
        shape = members.size, source.size
        return lambda group: produce_into(array, shape, lambda out: group.allgather(source, out=out))
    positions = [sorted(members.ranks).index(rank) for rank in members.ranks]
    return lambda group: distribute(group.allgather(source)[positions], [array])


def gather(members: Members, outputs: list[Any], input: Any, root: int) -> Collective:
    source = readable(input)
    if root != members.me:
        return lambda group: group.gather(source, root)
    parts = members.ascending("gather", [target(tensor) for tensor in outputs])
    check_alike("gather", parts, source.dtype, source.size)
    return lambda group: distribute(group.gather(source, root), parts)


def gather_single(members: Members, output: Any, input: Any, root: int) -> Collective:
    source = readable(input)
    if root != members.me:
        return lambda group: group.gather(source, root)
    check_alike("gather", [array := target(output)], source.dtype, source.size * members.size)
    positions = [sorted(members.ranks).index(rank) for rank in members.ranks]
    return lambda group: distribute(group.gather(source, root)[positions], [array])


def scatter(members: Members, output: Any, inputs: list[Any], root: int) -> Collective:
    array = target(output)
    if root != members.me:
        rows = np.broadcast_to(np.empty((), array.dtype), (members.size, array.size))
        return _in_place(array, lambda group, _, out: group.scatter(rows, root, out=out))
    parts = members.ascending("scatter", [readable(tensor) for tensor in inputs])
    check_alike("scatter", parts, array.dtype, array.size)
    return _in_place(array, lambda group, _, out: group.scatter(np.stack(parts), root, out=out))


def all_to_all(members: Members, outputs: list[Any], inputs: list[Any]) -> Collective:
    return _exchange(members, [target(tensor) for tensor in outputs], [readable(tensor) for tensor in inputs])


def all_to_all_single(
    members: Members, output: Any, input: Any, output_rows: Sequence[int], input_rows: Sequence[int]
) -> Collective:
    """No `rows` means equal parts. Other ranks' parts may differ, so sizes are always exchanged."""
    array, source = target(output), readable(input)
    check_alike("all_to_all", [array], source.dtype, None)
    sent = _part_sizes(len(input), source.size, input_rows, members.size)
    due = _part_sizes(len(array), array.size, output_rows, members.size)
    if not members.is_ascending:
        return _exchange(
            members, _split(array, output_rows, members.size), _split(source, sent, members.size)
        )
    if not len(input_rows) and not len(output_rows):
        check_alike("all_to_all", [array], source.dtype, source.size)

    def run(group: Group) -> Fills:
        into = array.ravel() if array.flags.c_contiguous and not saving_signals else None
        received, counts = group._exchange_parts("alltoallv", source, source, sent, into)
        if counts != due:
            _check_counts(group, counts, due)
        return [] if received is into else distribute(received, [array])

    return run


def _part_sizes(length: int, elements: int, rows: Sequence[int], size: int) -> list[int]:
    """In elements, for a tensor that has so many in `length` rows."""
    counts = list(map(int, rows)) or [length // size] * size
    if len(counts) != size or sum(counts) != length or min(counts) < 0:
        how = f"as {counts} among {size} ranks" if len(rows) else f"into {size} equal parts"
        raise ValueError(f"all_to_all cannot split a tensor's {length} rows {how}")
    return counts if elements == length else [elements // length * count for count in counts]


def _split(array: np.ndarray, rows: Sequence[int], size: int) -> list[np.ndarray]:
    edges = itertools.accumulate(_part_sizes(len(array), len(array), rows, size), initial=0)
    return [array[start:stop] for start, stop in itertools.pairwise(edges)]


def _exchange(members: Members, arrays: list[np.ndarray], sources: list[np.ndarray]) -> Collective:
    parts, sent = members.ascending("all_to_all", arrays), members.ascending("all_to_all", sources)
    check_alike("all_to_all", [*parts, *sent], sent[0].dtype, None)
    counts = [part.size for part in sent]
    return lambda group: _deliver_parts(group, *group.alltoallv(np.concatenate(sent), counts), parts)


def _deliver_parts(group: Group, received: np.ndarray, counts: list[int], parts: list[np.ndarray]) -> Fills:
    _check_counts(group, counts, [part.size for part in parts])
    return distribute(received, parts)


def _check_counts(group: Group, counts: list[int], due: list[int]) -> None:
    """Ends the generation unless each member sent as many elements as were due."""
    for rank, expected, count in zip(group.ranks, due, counts, strict=True):
        if expected != count:
            text = f"expected {expected} elements, but rank {rank} sent {count}"
            current().health.fail(text, CollectiveMismatch)


def _in_place(array: np.ndarray, collective: Callable[[Group, np.ndarray, Any], Any]) -> Collective:
    """`collective` gets the elements of `array` along one axis, and an `out`. It may give no result."""

    def run(group: Group) -> Fills:
        result = collective(group, elements := flat(array), None if saving_signals else elements)
        is_done = result is None or (result is elements and array.flags.c_contiguous)
        return [] if is_done else distribute(result, [array])

    return run
