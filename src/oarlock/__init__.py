"""One controller starts, drives and synchronizes many worker processes.

Names are imported on first use, so that a local session can start its agent before it loads NumPy.
"""

import importlib
from typing import TYPE_CHECKING

from oarlock._os import first_import as _first_import  # noqa: F401  (It notes this moment.)
from oarlock._version import VERSION as __version__
from oarlock.errors import (
    ChannelError,
    ChannelTimeout,
    CollectiveMismatch,
    CollectiveRefused,
    CommandError,
    ControllerLost,
    CorruptFrame,
    Expired,
    FleetFull,
    HostLost,
    LinkFailed,
    MessageRefused,
    OarlockError,
    OutOfResources,
    Overdue,
    PeerClosed,
    Refused,
    ResourceExhausted,
    SessionClosed,
    SessionEnded,
    StoreLost,
    TruncatedFrame,
    Unavailable,
    WorkerFrozen,
    WorkerLost,
    WorkerStuck,
)

if TYPE_CHECKING:
    from oarlock._codec.tensors import to_tensor
    from oarlock._collectives.api import (
        allgather,
        allgather_object,
        allgatherv,
        allreduce,
        alltoall,
        alltoall_object,
        alltoallv,
        barrier,
        broadcast,
        broadcast_object,
        busy,
        gather,
        gather_object,
        gatherv,
        group,
        rank,
        recv,
        reduce,
        reduce_scatter,
        scatter,
        scatter_object,
        scatterv,
        send,
        size,
        store,
    )
    from oarlock._collectives.group import Group
    from oarlock._controller.commands.api import Stream
    from oarlock._controller.commands.backlog import Backlog
    from oarlock._controller.commands.refs import Ref
    from oarlock._controller.meters import metrics
    from oarlock._controller.placement.host_list import hosts_from_env
    from oarlock._controller.placement.local_fleet import local_fleet
    from oarlock._controller.saved.handle import Saved
    from oarlock._controller.session import Session
    from oarlock._controller.supervision.supervisor import Supervisor
    from oarlock._controller.transfer.checkpoint_rules import SKIP, Split
    from oarlock._controller.transfer.checkpoints import checkpoint_tensors
    from oarlock._store.client import Store
else:
    # The subpackage would take the function's name whenever it was first imported.
    importlib.import_module("oarlock.store")
    del store

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module 'oarlock' has no attribute {name!r}")
        home = importlib.import_module(_HOMES.get(name, "oarlock._collectives.api"))
        return globals().setdefault(name, getattr(home, name))

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})


_HOMES = {
    "Backlog": "oarlock._controller.commands.backlog",
    "Stream": "oarlock._controller.commands.api",
    "SKIP": "oarlock._controller.transfer.checkpoint_rules",
    "Split": "oarlock._controller.transfer.checkpoint_rules",
    "checkpoint_tensors": "oarlock._controller.transfer.checkpoints",
    "Group": "oarlock._collectives.group",
    "hosts_from_env": "oarlock._controller.placement.host_list",
    "Ref": "oarlock._controller.commands.refs",
    "Saved": "oarlock._controller.saved.handle",
    "Session": "oarlock._controller.session",
    "Supervisor": "oarlock._controller.supervision.supervisor",
    "local_fleet": "oarlock._controller.placement.local_fleet",
    "metrics": "oarlock._controller.meters",
    "Store": "oarlock._store.client",
    "to_tensor": "oarlock._codec.tensors",
}

__all__ = [
    "SKIP",
    "Backlog",
    "ChannelError",
    "ChannelTimeout",
    "CollectiveMismatch",
    "CollectiveRefused",
    "CommandError",
    "ControllerLost",
    "CorruptFrame",
    "Expired",
    "FleetFull",
    "Group",
    "HostLost",
    "LinkFailed",
    "MessageRefused",
    "OarlockError",
    "OutOfResources",
    "Overdue",
    "PeerClosed",
    "Ref",
    "Refused",
    "ResourceExhausted",
    "Saved",
    "Session",
    "SessionClosed",
    "SessionEnded",
    "Split",
    "Store",
    "StoreLost",
    "Stream",
    "Supervisor",
    "TruncatedFrame",
    "Unavailable",
    "WorkerFrozen",
    "WorkerLost",
    "WorkerStuck",
    "__version__",
    "allgather",
    "allgather_object",
    "allgatherv",
    "allreduce",
    "alltoall",
    "alltoall_object",
    "alltoallv",
    "barrier",
    "broadcast",
    "broadcast_object",
    "busy",
    "checkpoint_tensors",
    "gather",
    "gather_object",
    "gatherv",
    "group",
    "hosts_from_env",
    "local_fleet",
    "metrics",
    "rank",
    "recv",
    "reduce",
    "reduce_scatter",
    "scatter",
    "scatter_object",
    "scatterv",
    "send",
    "size",
    "store",
    "to_tensor",
]
