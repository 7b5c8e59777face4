"""Finds out whether this host's certificate would be accepted now, by a handshake with itself.

Files that load may still be out of date, not yet valid, signed by another authority, or for only one end.
"""

from __future__ import annotations

import contextlib

from oarlock._io import tls
from oarlock._io.byte_stream import socket_pair
from oarlock.errors import Refused, ResourceExhausted


def rejection() -> str:
    """Why peers that trust this host's authority would refuse it. Or else ""."""
    if not (folder := tls.folder()):
        return ""
    try:
        return _try(folder)
    except Refused as error:
        return f"cannot use its TLS certificate: {error}"
    except (MemoryError, OSError, ResourceExhausted):  # That says nothing of the certificate.
        return ""


def _try(folder: str) -> str:
    context = tls.context(folder)
    from oarlock._io import openssl

    sessions, streams = [context.session(listening=each) for each in (False, True)], socket_pair()
    with contextlib.closing(streams[0]), contextlib.closing(streams[1]):
        for session, stream in [*zip(sessions, streams, strict=True)] * 2:
            with contextlib.suppress(OSError):
                session.shake_hands(stream.read_fd)
            if objection := openssl.own_objection(session):
                return f"has a TLS certificate that is refused ({objection}): renew the files in {folder}"
            if session.reason:
                return f"cannot use its TLS certificate: {openssl.failure(session)}"
    return ""
