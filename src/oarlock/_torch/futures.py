"""Gives a future's callback the same place in every rank's order of collectives.

A callback may start collectives. If its future is done, torch calls it at once, and they queue behind those
that have been started. Otherwise the thread that runs the queue completes the future, and they would run
ahead. So such a callback is held back until the collectives that were started before it was added have run.

This holds for all of torch's futures, since a collective's may complete any other.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

import torch

from oarlock import _compat
from oarlock._collectives.nonblocking import CollectiveQueue

_queues: set[CollectiveQueue] = set()
_numbers = itertools.count()


def new_future(queue: CollectiveQueue) -> Any:
    """A future that one of the queue's tasks will complete."""
    _queues.add(queue)
    return torch.futures.Future()


def _attach(native: Callable[..., Any], future: Any, callback: Callable[[Any], Any]) -> Any:
    """`native` is torch's `then` or `add_done_callback`."""
    ahead = [(queue, last) for queue in list(_queues) if (last := queue.last_unfinished())]
    if not ahead or future.done():
        return native(future, callback)
    turn, number = torch.futures.Future(), next(_numbers)

    def take_turn(_: Any) -> None:
        call = partial(turn.set_result, None)
        if not any(queue.call_after(last, number, call) for queue, last in ahead):
            call()

    result = native(turn, lambda _: callback(future))
    _add_done_callback(future, take_turn)
    return result


_add_done_callback = _compat.wrap_future_callbacks(_attach)
