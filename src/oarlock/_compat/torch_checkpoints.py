"""Where Oarlock hooks into `torch.distributed.checkpoint`."""

from __future__ import annotations

import threading
from collections.abc import Callable
from typing import Any

SAVER_MODULE = "torch.distributed.checkpoint.state_dict_saver"
_COLLECTIVES = "broadcast_object", "gather_object", "all_gather_object", "scatter_object", "barrier"


def reroute_background_saves(saver: Any, open_route: Callable[[Any], Any]) -> None:
    """`async_save` then calls `open_route(group)`. If that returns an object, its thread uses that one's
    `_COLLECTIVES`, whose root is the group's first rank, and passes the finished future to its `close`, or
    None if the save could not begin.
    """
    cls, coordinate, chosen = saver._ThreadBasedAsyncCheckpointExecutor, saver._DistWrapper, threading.local()
    execute = cls.execute_save

    def execute_save(executor: Any, *args: Any, **options: Any) -> Any:
        if options.get("no_dist") or not (route := open_route(options.get("process_group"))):
            return execute(executor, *args, **options)
        try:
            executor._executor.submit(setattr, chosen, "route", route)  # It has one thread, for this save.
            future = execute(executor, *args, **options)
        except BaseException:
            route.close(None)
            raise
        future.add_done_callback(route.close)
        return future

    def coordinator(*args: Any, **options: Any) -> Any:
        made = coordinate(*args, **options)
        if route := vars(chosen).pop("route", None):
            vars(made).update({name: getattr(route, name) for name in _COLLECTIVES})
        return made

    cls.execute_save, saver._DistWrapper = execute_save, coordinator
