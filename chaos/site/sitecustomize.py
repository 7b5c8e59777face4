"""Loaded by every Python process of a run, to inject what a signal cannot, without root.

Each TCP connection asks the conductor where to go, so that a proxy can stand on it and know both ends.
SIGRTMAX makes an agent's shard cache go bad.
"""

import contextlib
import fcntl
import os
import signal
import socket
import threading
import traceback
from pathlib import Path

from chaos.conductor_client import tell

_intended = {}  # For each of the proxy's addresses, the one that was asked for.
_getpeername = socket.socket.getpeername


def _route_being_dialled():
    """TLS hides it from the proxy."""
    dials = (
        frame for frame, _ in traceback.walk_stack(None) if frame.f_code.co_name in ("dial", "dial_from")
    )
    return next((frame.f_locals["hello"].route for frame in dials), "")


def _routed(connect):
    def route(self, address):
        if self.family == socket.AF_INET and self.type == socket.SOCK_STREAM:
            intended, host = address, int(os.environ["CHAOS_HOST"])
            thread, purpose = threading.current_thread().name, _route_being_dialled()
            address = tuple(tell("connect", address=intended, thread=thread, host=host, route=purpose))
            _intended[address] = intended
        return connect(self, address)

    return route


def _damage_cache(*_):
    """Replaces each sealed entry, which is a descriptor of the agent's, by a copy with one wrong bit."""
    for entry in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError):
            name, fd = os.readlink(entry).removeprefix("/memfd:").split()[0], int(entry.name)
            if name.startswith("oarlock-shard-") and (seals := fcntl.fcntl(fd, fcntl.F_GET_SEALS)):
                data = bytearray(entry.read_bytes())
                data[int(name[-8:], 16) % len(data)] ^= 1
                with open(os.memfd_create(name, os.MFD_ALLOW_SEALING), "wb") as copy:
                    copy.write(data)
                    copy.flush()
                    fcntl.fcntl(copy, fcntl.F_ADD_SEALS, seals)
                    os.dup2(copy.fileno(), fd, inheritable=False)


socket.socket.connect = _routed(socket.socket.connect)
socket.socket.connect_ex = _routed(socket.socket.connect_ex)
socket.socket.getpeername = lambda self: _intended.get(peer := _getpeername(self), peer)
signal.signal(signal.SIGRTMAX, _damage_cache)
