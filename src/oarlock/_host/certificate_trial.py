"""Finds out whether this host's certificate would be accepted now, by a handshake with itself."""

from __future__ import annotations

from oarlock._io import tls
from oarlock.errors import Refused, ResourceExhausted


def rejection() -> str:
    """Why peers that trust this host's authority would refuse it. Or else ""."""
    if not (folder := tls.folder()):
        return ""
    try:
        objection = tls.context(folder).objection_to_itself()
    except Refused as error:
        return f"cannot use its TLS certificate: {error}"
    except (MemoryError, OSError, ResourceExhausted):  # That says nothing of the certificate.
        return ""
    return objection and f"has a TLS certificate that is refused ({objection}): renew the files in {folder}"
