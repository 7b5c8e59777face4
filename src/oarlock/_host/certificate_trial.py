"""Finds out whether this host's certificate would be accepted now, by a handshake with itself in memory.

Files that load may still be out of date, not yet valid, signed by another authority, or for only one end.
"""

from __future__ import annotations

import contextlib

from oarlock._io import tls


def rejection() -> str:
    """Why peers that trust this host's authority would refuse it. Or else ""."""
    if not (folder := tls.folder()):
        return ""
    import ssl  # Without TLS, nothing imports it.

    from oarlock._io.tls_tunnel import load_context

    try:
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        dialler = load_context(folder, listening=False).wrap_bio(back, there)
        listener = load_context(folder, listening=True).wrap_bio(there, back, server_side=True)
        for end in (dialler, listener) * 2:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLCertVerificationError as error:
        return f"has a TLS certificate that is refused ({error.verify_message}): renew the files in {folder}"
    except (OSError, ValueError) as error:
        return f"cannot use its TLS certificate: {error}"
    except MemoryError:  # That says nothing of the certificate, and must not end the agent.
        pass
    return ""
