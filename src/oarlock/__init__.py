"""One controller starts, drives and synchronizes many worker processes."""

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
from oarlock.store.client import Store
from oarlock.version import VERSION as __version__
from oarlock.wire.tensors import to_tensor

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
