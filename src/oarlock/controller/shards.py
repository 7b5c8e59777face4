"""`put` and `scatter`. Small values travel in their command, and large ones ahead of it."""

from __future__ import annotations

import marshal
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from oarlock.controller.dispatch import Dispatcher
from oarlock.controller.push import Progress
from oarlock.controller.ranks import Ranks
from oarlock.controller.refs import Ref
from oarlock.controller.results import Need
from oarlock.membership import commands
from oarlock.membership.commands import INLINE_BYTES
from oarlock.wire.values import Parcel, bundled

Share = tuple[Callable[[], Any], list[int]]
"""A function that hands over a value, and the ranks that get it."""
MIN_KEPT_BYTES = 64 << 10
"""Asking for a smaller shard would cost more than sending it."""
_NOTHING = object()


def put(dispatcher: Dispatcher, ranks: Ranks, value: Any, keep: bool) -> Ref:
    if keep:
        return place(dispatcher, ranks, [(lambda: value, ranks.order)], keep)
    known = dispatcher.recall(commands.identity)
    ref: Ref = dispatcher.command(commands.CALL, ranks, known, commands.identity, (bundled(value),), {})
    return ref


def scatter(dispatcher: Dispatcher, ranks: Ranks, order: list[int], values: Iterable[Any], keep: bool) -> Ref:
    if isinstance(values, Mapping | str | bytes):
        raise TypeError(f"scatter needs one value for each worker, not a {type(values).__name__}")
    shares = _one_each(order, values)
    return place(dispatcher, ranks, list(shares) if isinstance(values, list | tuple) else shares, keep)


def place(
    dispatcher: Dispatcher,
    ranks: Ranks,
    shares: Iterable[Share],
    keep: bool,
    progress: Progress | None = None,
) -> Ref:
    """Gives each rank its share, all at one command number. A list is pushed in parallel."""
    inline: dict[int, bytes] = {}
    large: list[tuple[Parcel, list[int]]] = []
    refs: list[Ref] = []
    sources: set[Need] = set()
    room_bytes = 0 if progress else INLINE_BYTES
    with dispatcher.transfer() as transfer:
        for take, owners in shares:
            parcel = Parcel(take(), canonical=keep)
            refs += parcel.handles
            if parcel.handles:
                sources.update(dispatcher.sources(parcel.handles, dispatcher.sets.of(owners)))
            cost_bytes = parcel.size_bytes * len(owners)
            if cost_bytes <= room_bytes and not (keep and parcel.size_bytes >= MIN_KEPT_BYTES):
                inline |= dict.fromkeys(owners, parcel.whole())
                room_bytes -= cost_bytes
            elif isinstance(shares, list):
                large.append((parcel, owners))
            else:
                # An iterator may reuse its buffer for the next value, so this one must go first.
                dispatcher.pusher.push(transfer, [(parcel, owners)], keep)
            del parcel
        dispatcher.pusher.push(transfer, large, keep, progress)
        number = dispatcher.issuer.issue(commands.SCATTER, 0, marshal.dumps((transfer, inline)), ranks)
    return dispatcher.ref(number, ranks, tuple(sources))


def _one_each(order: list[int], values: Iterable[Any]) -> Iterator[Share]:
    """Hands each value over through a function, so that none is held while the next is made."""
    remaining = iter(values)
    for count, rank in enumerate(order):
        box = [next(remaining, _NOTHING)]
        if box[0] is _NOTHING:
            raise ValueError(f"scatter needs {len(order)} values, one for each worker, but got {count}")
        yield box.pop, [rank]
    if next(remaining, _NOTHING) is not _NOTHING:
        raise ValueError(f"scatter needs {len(order)} values, one for each worker, but got more")
