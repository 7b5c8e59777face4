"""Torch's futures, as far as a queue of collectives completes them.

A callback may start collectives. If its future is done, torch calls it at once, and they queue behind those
that have been started. Otherwise the thread that runs the queue calls it, and they must not run ahead. So
each callback is given its place when it is added, and `CollectiveQueue` keeps to that.

This holds for all of torch's futures, since a collective's may complete any other.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

import torch

from oarlock._collectives.nonblocking import CollectiveQueue, running_queue
from oarlock._compat.torch_compiler import hide_from_compiler
from oarlock._compat.torch_distributed import wrap_futures

_queues: set[CollectiveQueue] = set()
_numbers = itertools.count()


def new_future(queue: CollectiveQueue) -> tuple[Any, Any]:
    """A future for one of the queue's tasks to complete, and one for the caller, which follows it.

    `set_exception` only makes the error a future's value. Native code, such as DDP's, would crash on that.
    """
    _queues.add(queue)
    return (inner := torch.futures.Future()), _then(inner, _wait)


def _attach(native: Callable[..., Any], future: Any, callback: Callable[[Any], Any]) -> Any:
    """`native` is torch's `then` or `add_done_callback`."""
    _catch_up(future)
    if future.done() or not _queues:
        return native(future, callback)
    ahead = {queue: queue.submitted for queue in list(_queues) if not queue.is_running_here}
    turn, number = torch.futures.Future(), next(_numbers)

    def take_turn(_: Any) -> None:
        if (queue := running_queue()) and queue in ahead:
            queue.call_back(number, ahead[queue], partial(turn.set_result, None))
        else:
            turn.set_result(None)

    result = native(turn, lambda _: callback(future))
    _add_done_callback(future, take_turn)
    return result


def _wait_for(future: Any) -> Any:
    _catch_up(future)
    return _wait(future)


def _catch_up(future: Any) -> None:
    """A callback holds its queue up, and may need a collective that was started before it was added."""
    if (queue := running_queue()) and not future.done():
        queue.drain()


_then, _add_done_callback, _wait = wrap_futures(_attach, _wait_for)
hide_from_compiler(_attach, _wait_for)
