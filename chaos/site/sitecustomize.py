"""Loaded by every Python process of a run. It asks the conductor where each TCP connection should go.

That lets a proxy stand on every link, the store's too, and know both of its ends, without root.
"""

import os
import socket
import threading
from pathlib import Path

from chaos.line import tell

_meant = {}  # For each of the proxy's addresses, the one that was asked for.
_getpeername = socket.socket.getpeername


def _routed(connect):
    def route(self, address):
        if self.family == socket.AF_INET and self.type == socket.SOCK_STREAM:
            name = Path("/proc/self/comm").read_text().strip()
            thread = threading.current_thread().name
            host = int(os.environ["CHAOS_HOST"])
            meant = address
            address = tuple(tell("connect", address=meant, name=name, thread=thread, host=host))
            _meant[address] = meant
        return connect(self, address)

    return route


socket.socket.connect = _routed(socket.socket.connect)
socket.socket.connect_ex = _routed(socket.socket.connect_ex)
socket.socket.getpeername = lambda self: _meant.get(peer := _getpeername(self), peer)

if bug := os.environ.get("CHAOS_BUG"):
    from chaos.bugs import BUGS

    BUGS[bug].plant()
