"""Closes a controller's connections in the children that it forks.

Agents and stores learn of its death from a hangup, which a child's copy of the descriptor would hide. The
child only closes its copy: a `shutdown`, or a change to an `epoll`, would reach the parent's too.
"""

from __future__ import annotations

import io
import os
import weakref
from typing import TypeVar

from oarlock._io.byte_stream import ByteStream
from oarlock._io.fd_passing import FdSocket

_C = TypeVar("_C", ByteStream, FdSocket, io.FileIO)
_connections: weakref.WeakSet[ByteStream | FdSocket | io.FileIO] = weakref.WeakSet()


def close_in_children(connection: _C) -> _C:
    """`connection` must own its descriptors until it closes them."""
    _connections.add(connection)
    return connection


def _close_all() -> None:
    for connection in list(_connections):
        connection.close()


os.register_at_fork(after_in_child=_close_all)
