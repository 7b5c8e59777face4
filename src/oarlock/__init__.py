"""One controller starts, drives and synchronizes many worker processes.

Names are imported on first use, so that a local session can start its agent before it loads NumPy.
"""

import importlib
from typing import TYPE_CHECKING

from oarlock.errors import (
    ChannelError,
    CollectiveMismatch,
    CommandError,
    ControllerLost,
    FleetFull,
    HostLost,
    LinkFailed,
    OarlockError,
    Refused,
    SessionClosed,
    SessionEnded,
    StoreLost,
    WorkerFrozen,
    WorkerLost,
    WorkerStuck,
)
from oarlock.version import VERSION as __version__

if TYPE_CHECKING:
    from oarlock.collectives.api import (
        allgather,
        allreduce,
        alltoall,
        barrier,
        broadcast,
        busy,
        gather,
        group,
        rank,
        recv,
        reduce_scatter,
        scatter,
        send,
        size,
        store,
    )
    from oarlock.collectives.group import Group
    from oarlock.controller.fleet import local_fleet
    from oarlock.controller.hosts import hosts_from_env
    from oarlock.controller.refs import Ref
    from oarlock.controller.session import Session
    from oarlock.controller.supervisor import Supervisor
    from oarlock.store.client import Store
    from oarlock.wire.tensors import to_tensor
else:
    # The subpackage would take the function's name whenever it was first imported.
    importlib.import_module("oarlock.store")
    del store

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module 'oarlock' has no attribute {name!r}")
        home = importlib.import_module(_HOMES.get(name, "oarlock.collectives.api"))
        return globals().setdefault(name, getattr(home, name))

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})


_HOMES = {
    "Group": "oarlock.collectives.group",
    "hosts_from_env": "oarlock.controller.hosts",
    "Ref": "oarlock.controller.refs",
    "Session": "oarlock.controller.session",
    "Supervisor": "oarlock.controller.supervisor",
    "local_fleet": "oarlock.controller.fleet",
    "Store": "oarlock.store.client",
    "to_tensor": "oarlock.wire.tensors",
}

__all__ = [
    "ChannelError",
    "CollectiveMismatch",
    "CommandError",
    "ControllerLost",
    "FleetFull",
    "Group",
    "HostLost",
    "LinkFailed",
    "OarlockError",
    "Ref",
    "Refused",
    "Session",
    "SessionClosed",
    "SessionEnded",
    "Store",
    "StoreLost",
    "Supervisor",
    "WorkerFrozen",
    "WorkerLost",
    "WorkerStuck",
    "__version__",
    "allgather",
    "allreduce",
    "alltoall",
    "barrier",
    "broadcast",
    "busy",
    "gather",
    "group",
    "hosts_from_env",
    "local_fleet",
    "rank",
    "recv",
    "reduce_scatter",
    "scatter",
    "send",
    "size",
    "store",
    "to_tensor",
]
