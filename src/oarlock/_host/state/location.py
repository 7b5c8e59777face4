"""Where an agent keeps its state if it is not told."""

from __future__ import annotations

import contextlib
import fcntl
import hmac
import os
import re
import socket
import struct
from pathlib import Path

ANY_ADDRESS = "0.0.0.0", "::"
_SIOCGIFADDR = 0x8915


def _namespace() -> str:
    """Tells apart agents that share a machine's name, home and port, each in a network namespace.

    That is by its address, which a reboot keeps, or else by its number.
    """
    with contextlib.suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        if os.stat("/proc/1/net/dev").st_ino != os.stat("/proc/self/net/dev").st_ino:
            for _, name in socket.if_nameindex()[1:]:
                with contextlib.suppress(OSError):
                    answer = fcntl.ioctl(sock, _SIOCGIFADDR, struct.pack("64s", name.encode()))
                    return socket.inet_ntoa(answer[20:24])
            return f"net{os.stat('/proc/self/ns/net').st_ino}"
    return ""


def default_folder(listener: socket.socket, secret: bytes) -> str:
    """Empty with no home. Many machines may share one home, and another secret means another fleet."""
    ip, port = listener.getsockname()[:2]
    ip = (ip in ANY_ADDRESS and _namespace()) or ip
    try:
        root = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    except RuntimeError:
        return ""
    name = f"{socket.gethostname()}-{ip}-{port}-{hmac.digest(secret, b'state folder', 'sha256')[:4].hex()}"
    return str(root.absolute() / "oarlock" / re.sub(r"[^\w.-]", "_", name))
