"""`put` and `scatter`. Small values travel in their command, and large ones ahead of it."""

from __future__ import annotations

import marshal
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from oarlock.controller.dispatch import Dispatcher
from oarlock.controller.ranks import Ranks
from oarlock.controller.refs import Ref
from oarlock.controller.results import Need
from oarlock.membership import commands
from oarlock.membership.commands import INLINE_BYTES
from oarlock.wire.values import Parcel

_NOTHING = object()


def put(dispatcher: Dispatcher, ranks: Ranks, value: Any) -> Ref:
    ref: Ref = dispatcher.command(commands.CALL, ranks, commands.identity, (value,), {})
    return ref


def scatter(dispatcher: Dispatcher, ranks: Ranks, order: list[int], values: Iterable[Any]) -> Ref:
    if isinstance(values, Mapping | str | bytes):
        raise TypeError(f"scatter needs one value for each worker, not a {type(values).__name__}")
    at_once = isinstance(values, list | tuple)
    inline: dict[int, bytes] = {}
    large: list[tuple[Parcel, list[int]]] = []
    refs: list[Ref] = []
    sources: set[Need] = set()
    room_bytes = INLINE_BYTES
    with dispatcher.transfer() as transfer:
        for rank, take in _one_each(order, values):
            parcel = Parcel(take())
            refs += parcel.handles
            sources.update(
                dispatcher.sources(parcel.handles, dispatcher.sets.of([rank])) if parcel.handles else ()
            )
            if parcel.size_bytes <= room_bytes:
                inline[rank] = parcel.whole()
                room_bytes -= parcel.size_bytes
            elif at_once:
                large.append((parcel, [rank]))
            else:
                # An iterator may reuse its buffer for the next value, so this one must go first.
                dispatcher.pusher.push(transfer, [(parcel, [rank])])
            del parcel
        dispatcher.pusher.push(transfer, large)
        number = dispatcher.issuer.issue(commands.SCATTER, 0, marshal.dumps((transfer, inline)), ranks)
    return dispatcher.ref(number, ranks, tuple(sources))


def _one_each(order: list[int], values: Iterable[Any]) -> Iterator[tuple[int, Callable[[], Any]]]:
    """Hands each value over through a function, so that none is held while the next is made."""
    remaining = iter(values)
    for count, rank in enumerate(order):
        box = [next(remaining, _NOTHING)]
        if box[0] is _NOTHING:
            raise ValueError(f"scatter needs {len(order)} values, one for each worker, but got {count}")
        yield rank, box.pop
    if next(remaining, _NOTHING) is not _NOTHING:
        raise ValueError(f"scatter needs {len(order)} values, one for each worker, but got more")
