"""Has the kernel drop a socket's IPv4 packets by their source, with a classic BPF program."""

from __future__ import annotations

import array
import contextlib
import ipaddress
import socket
import struct
from collections.abc import Iterable

_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_LOAD_WORD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_PROTOCOL_AT, _SOURCE_AT = (1 << 32) - 0x1000, (1 << 32) - 0x100000 + 12
"""`SKF_AD_OFF + SKF_AD_PROTOCOL`, and the source's place after `SKF_NET_OFF`."""
_IPV4, _KEEP, _DROP = 0x0800, (1 << 32) - 1, 0
_INSTRUCTION = struct.Struct("HBBI")


def filter_sources(sock: socket.socket, addresses: Iterable[str], *, admits_them: bool) -> None:
    """Admits only those addresses, or all but those. IPv6 always passes. Raises `OSError`."""
    listed, other = (_KEEP, _DROP) if admits_them else (_DROP, _KEEP)
    steps = [(_LOAD_WORD, 0, 0, _PROTOCOL_AT), (_JUMP_IF_EQUAL, 1, 0, _IPV4), (_RETURN, 0, 0, _KEEP)]
    steps.append((_LOAD_WORD, 0, 0, _SOURCE_AT))
    for address in addresses:
        with contextlib.suppress(ipaddress.AddressValueError):
            number = int(ipaddress.IPv4Address(address.removeprefix("::ffff:")))
            steps += (_JUMP_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, listed)
    steps.append((_RETURN, 0, 0, other))
    program = array.array("B", b"".join(_INSTRUCTION.pack(*step) for step in steps))
    sock.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(steps), program.buffer_info()[0])
    )


def remove_filter(sock: socket.socket) -> None:
    """If it has one. A connection inherits its listener's."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)
