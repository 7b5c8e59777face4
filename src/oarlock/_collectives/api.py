"""What user code can call on a worker."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager
from typing import Any

from oarlock._codec.tensors import plain_elements
from oarlock._collectives.buffers import is_like_new
from oarlock._collectives.context import current as current
from oarlock._collectives.context import current_health, this_worker
from oarlock._collectives.group import Group
from oarlock._collectives.handles import communicating, communicating_allreduce, handle_for
from oarlock._collectives.matching import OWN_SCOPE
from oarlock._compat.signals import saving_signals
from oarlock._native import recv_array, send_array, send_at
from oarlock._store.client import Store


def rank() -> int:
    """This worker's number, from 0 to `size() - 1`."""
    return this_worker().health.rank


def size() -> int:
    """How many workers the session has."""
    return this_worker().health.size


def store() -> Store:
    """This worker's client of the generation's store."""
    return this_worker().store


def busy(timeout_s: float) -> AbstractContextManager[None]:
    """Declares long work: inside the block, this worker does not count as stuck for `timeout_s`.

    It works only on the command's own thread. It also covers members that wait for store keys on that stream
    meanwhile, and idle ones whose next command waits for room behind it. It covers this worker's other
    streams while they, or a pool or joined thread of their command, wait for its GIL. docs/promises.md has
    the limits, and these are the exact rules for when they apply.

    Workers wait for a worker that their collective, send or receive needs. They wait for one that is still in
    a command which they have finished, if it held a shared collective. They also wait for one that is 16,384
    commands behind them, or whose full queue leaves them idle. A chain of waits is charged to its root.

    Other ranks' commands and dropped refs are not progress. For a worker with no command to run, the arrival
    of its next one, or of a value for that, is progress. Workers owe progress for commands that wait in the
    controller only while withdrawals go on.

    A command that waits for another stream, or for other workers, is not charged `command_timeout_s` while
    earlier commands there make progress. At an `exclusive` block, each of those must end within that time.

    Other threads hide no hang. Their progress counts for the command while it waits in their `join`, or for
    their job in a `ThreadPoolExecutor` (also through `asyncio`) or a `ThreadPool`. A job that is ahead of
    that one counts through its first message or collective. Otherwise their progress counts towards other
    ranks' threads. It counts towards another rank's command only if they share their latest collective with
    it, or had the last message with it and have not since repeated another. Their collectives also put off
    `command_timeout_s`.

    A push waits for a worker whose steps keep the GIL, for up to `command_timeout_s` at a time. Its link is
    timed whenever the worker waits for bytes, or has just answered. A link that is still silent after any
    process has held its GIL is charged with that time. Limits count running time, while the bound of 9 s
    counts the wall clock.
    """
    return current_health().busy(timeout_s)


@communicating_allreduce
def allreduce(x: Any, op: str = "sum", *, out: Any = None) -> Any:
    """Combines every worker's `x`, and gives each the same bits. Blocks until all have called it.

    `out` may be `x` itself; after a failure its contents are unspecified. Raises `OverflowError` on every
    worker if an integer result does not fit, and `SessionEnded` if a member is lost or passes something else.

    The rest holds for every collective. An array or tensor is copied whole only if it is not C-contiguous, or
    overlaps `out`, but `out=x` needs no copy here or in `broadcast`. Autograd takes filling `out` for an
    operation in place, so `backward` raises if it needs the old values.

    No `out` is filled while a signal's handler runs, on any thread or stream, unless the handler is waiting
    for another thread on a lock, a `join`, an event or a future. For that, a call that starts while the
    worker has a handler makes one copy, and leaves `out` as it was if it fails. Handlers for SIGCHLD,
    SIGWINCH and profilers' timers do not count.
    """
    return current().world.allreduce(x, op, out=out)


def group(ranks: Iterable[int]) -> Group:
    """The collectives among `ranks`, which must include this worker. Waits for no other member."""
    return handle_for(ranks)


@communicating
def reduce(x: Any, op: str = "sum", root: int = 0, *, out: Any = None) -> Any:
    """`allreduce(x, op)` at the root, and None elsewhere. Blocks and raises as `allreduce` does."""
    return current().world.reduce(x, op, root, out=out)


@communicating
def reduce_scatter(x: Any, op: str = "sum", *, out: Any = None) -> Any:
    """`allreduce(x, op)[rank()]`, bit for bit. Blocks and raises as `allreduce` does."""
    return current().world.reduce_scatter(x, op, out=out)


@communicating
def broadcast(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """A copy of the root's `x`. Elsewhere `x` gives only the dtype and shape, and may be None if `out` does.

    Like every collective it blocks until all have called it, and raises `SessionEnded` if they differ.
    """
    return current().world.broadcast(x, root, out=out)


@communicating
def scatter(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """Row `rank()` of the root's `x`. Elsewhere `x` is as in `broadcast`. Blocks until all have called it."""
    return current().world.scatter(x, root, out=out)


@communicating
def gather(x: Any, root: int = 0, *, out: Any = None) -> Any:
    """Every worker's `x`, stacked, at the root, and None elsewhere. Blocks until all have called it."""
    return current().world.gather(x, root, out=out)


@communicating
def allgather(x: Any, *, out: Any = None) -> Any:
    """Every worker's `x`, stacked. Blocks until all have called it."""
    return current().world.allgather(x, out=out)


@communicating
def alltoall(x: Any, *, out: Any = None) -> Any:
    """Row `rank()` of every worker's `x`, stacked. Blocks until all have called it."""
    return current().world.alltoall(x, out=out)


@communicating
def allgatherv(x: Any) -> tuple[Any, list[int]]:
    """Every worker's `x`, concatenated, and how many rows came from each. The numbers may differ."""
    return current().world.allgatherv(x)


@communicating
def gatherv(x: Any, root: int = 0) -> tuple[Any, list[int]] | None:
    """`allgatherv(x)` at the root, and None elsewhere."""
    return current().world.gatherv(x, root)


@communicating
def scatterv(x: Any, counts: Iterable[int] | None, root: int = 0) -> Any:
    """This worker's part of the root's `x`, which is cut into runs of `counts[rank]` rows.

    Elsewhere `x` gives only the dtype and the shape of a row, and `counts` is ignored.
    """
    return current().world.scatterv(x, counts, root)


@communicating
def alltoallv(x: Any, counts: Iterable[int]) -> tuple[Any, list[int]]:
    """Sends each worker the next `counts[rank]` rows of `x`. Returns the rows received, and their counts."""
    return current().world.alltoallv(x, counts)


@communicating
def broadcast_object(value: Any, root: int = 0) -> Any:
    """A copy of the root's `value`, which may be anything that pickles. Elsewhere `value` is ignored."""
    return current().world.broadcast_object(value, root)


@communicating
def allgather_object(value: Any) -> list[Any]:
    """A copy of every worker's `value`, in a list."""
    return current().world.allgather_object(value)


@communicating
def gather_object(value: Any, root: int = 0) -> list[Any] | None:
    """`allgather_object(value)` at the root, and None elsewhere."""
    return current().world.gather_object(value, root)


@communicating
def scatter_object(values: Sequence[Any] | None, root: int = 0) -> Any:
    """A copy of item `rank()` of the root's `values`. Elsewhere `values` is ignored."""
    return current().world.scatter_object(values, root)


@communicating
def alltoall_object(values: Sequence[Any]) -> list[Any]:
    """A copy of item `rank()` of every worker's `values`, in a list."""
    return current().world.alltoall_object(values)


@communicating
def barrier() -> None:
    """Blocks until every worker has called it."""
    current().world.barrier()


@communicating
def send(x: Any, to: int, *, tag: int = 0) -> None:
    """Sends any value to one worker. Blocks only while their link is full; afterwards `x` may be reused.

    A contiguous array of up to 512 KiB is fastest, within one host and on the command's own thread. After a
    failure it is slower until `recover`.
    """
    if send_array(to, x, tag, OWN_SCOPE, "array"):  # Going through the group would add a tenth.
        return
    if not ((found := plain_elements(x)) and is_like_new(x) and send_at(to, found, tag, OWN_SCOPE, "tensor")):
        (context := current()).p2p.send(x, context.world._member(to, "to"), tag)


@communicating
def recv(source: int, *, tag: int = 0, out: Any = None) -> Any:
    """Blocks for the next value from `source` on this stream.

    Raises `MessageRefused` unless this command or step sent it, or both ends are outside steps and its `tag`
    is higher than all that the link has had outside steps. Once a tag has paired two commands, they may pass
    any number of values. A value with another `tag` is refused too, but if this command or step sent it, the
    generation ends with `CollectiveMismatch`. So it does if an array does not fit `out`.
    """
    if saving_signals:
        return current().world.recv(source, tag=tag, out=out)
    if (value := recv_array(source, out, tag, OWN_SCOPE)) is not None:
        return value
    return (context := current()).p2p.receive(context.world._member(source, "source"), tag, out)
