"""The TLS library and its settings. Only a process that uses TLS imports this.

It is the OpenSSL inside `cryptography`, reached as pyOpenSSL reaches it. That one is recent on every system,
and C cannot call Python's own.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import socket
from typing import Any

from cryptography.hazmat.bindings import _rust
from cryptography.hazmat.bindings.openssl.binding import Binding

from oarlock._compat.symbols import function_address
from oarlock._native import Tls, use_openssl

_ffi: Any = Binding.ffi
_lib: Any = Binding.lib
_CIPHERS = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384"
_KEY_BYTES, _KEY_LABEL = 32, b"EXPERIMENTAL oarlock next owner"
_CERTIFICATE_ALERTS = "certificate", "unknown ca", "decrypt error"
"""The last is for a bad signature. Damaged bytes give other alerts."""
_SYSTEM_ERROR = 1 << 31


def _address(pointer: object) -> int:
    return int(_ffi.cast("uintptr_t", pointer))


_KEY_UPDATE = function_address(_rust.__file__, "SSL_key_update")
"""The bindings leave it out."""
_LISTENERS_KEY, _DIALLERS_KEY, _NO_PASSPHRASE = (
    _ffi.cast("void *", each) for each in use_openssl(lambda name: _address(getattr(_lib, name)), _KEY_UPDATE)
)


def _reason(code: int) -> str:
    text = _lib.ERR_reason_error_string(code)
    return _ffi.string(text).decode() if text else f"OpenSSL's error {code:#x}"


def _check(status: int) -> None:
    code = _lib.ERR_get_error()
    _lib.ERR_clear_error()
    if status != 1 and code & _SYSTEM_ERROR:
        raise OSError(number := code & (_SYSTEM_ERROR - 1), os.strerror(number))
    if status != 1:
        raise OSError(0, _reason(code))


class Context:
    """Settings for either end. At first it trusts no certificate. Its methods raise `OSError`."""

    def __init__(self) -> None:
        if not (context := _lib.SSL_CTX_new(_lib.TLS_method())):
            _check(0)
        self._context = context = _ffi.gc(context, _lib.SSL_CTX_free)
        _check(_lib.SSL_CTX_set_min_proto_version(context, _lib.TLS1_3_VERSION))
        _check(
            _lib.SSL_CTX_set_max_proto_version(context, _lib.TLS1_3_VERSION)
        )  # Whatever OPENSSL_CONF says.
        _check(_lib.SSL_CTX_set_ciphersuites(context, _CIPHERS))
        # Hosts dial each other by whichever IP address works, so the authority's signature is the identity.
        _lib.SSL_CTX_set_verify(
            context, _lib.SSL_VERIFY_PEER | _lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT, _ffi.NULL
        )
        # A resumed session would outlast its certificate and its authority.
        _lib.SSL_CTX_set_options(context, _lib.SSL_OP_NO_TICKET)
        _lib.SSL_CTX_set_session_cache_mode(context, _lib.SSL_SESS_CACHE_OFF)
        _lib.SSL_CTX_set_default_passwd_cb(context, _NO_PASSPHRASE)

    def trust(self, authority: str) -> None:
        # The fleet's authority may be an intermediate. Trusting its root would admit all that the root signs.
        _lib.X509_STORE_set_flags(_lib.SSL_CTX_get_cert_store(self._context), _lib.X509_V_FLAG_PARTIAL_CHAIN)
        _check(_lib.SSL_CTX_load_verify_locations(self._context, os.fsencode(authority), _ffi.NULL))

    def present(self, certificate: str, key: str) -> None:
        _check(_lib.SSL_CTX_use_certificate_chain_file(self._context, os.fsencode(certificate)))
        _check(_lib.SSL_CTX_use_PrivateKey_file(self._context, os.fsencode(key), _lib.SSL_FILETYPE_PEM))
        _check(_lib.SSL_CTX_check_private_key(self._context))

    def accept_shared_keys(self, *, listening: bool) -> Context:
        if listening:
            _lib.SSL_CTX_set_psk_server_callback(self._context, _LISTENERS_KEY)
            # Before 4.1, OpenSSL refuses a key unless the listener's context, and only that, has a name.
            _check(_lib.SSL_CTX_set_session_id_context(self._context, b"oarlock", len(b"oarlock")))
        else:
            _lib.SSL_CTX_set_psk_client_callback(self._context, _DIALLERS_KEY)
        return self

    def session(self, *, listening: bool, key: bytes = b"") -> Tls:
        return Tls(_address(self._context), listening, key)

    def objection_to_itself(self) -> str:
        """Why peers that trust the same authority would refuse its certificate now. Or else "".

        Files that load may be out of date, not yet valid, signed by another authority, or for only one end.
        """
        sessions, ends = [self.session(listening=each) for each in (False, True)], socket.socketpair()
        with ends[0], ends[1]:
            for session, end in [*zip(sessions, ends, strict=True)] * 2:
                end.setblocking(False)
                with contextlib.suppress(OSError):
                    session.shake_hands(end.fileno())
                if objection := own_objection(session):
                    return objection
                if session.reason:
                    return failure(session)
        return ""


_BY_KEY = {listening: Context().accept_shared_keys(listening=listening) for listening in (False, True)}


def session_by_key(key: bytes, *, listening: bool) -> Tls:
    """Its handshake succeeds only with an end that has the same `next_key`."""
    if len(key) != _KEY_BYTES:
        raise ValueError(f"a connection's key has {_KEY_BYTES} bytes")
    return _BY_KEY[listening].session(listening=listening, key=key)


def next_key(session: Tls) -> bytes:
    """A secret that only the two ends of `session` can compute."""
    key, ssl = _ffi.new("unsigned char[]", _KEY_BYTES), _ffi.cast("SSL *", session.ssl)
    _check(
        _lib.SSL_export_keying_material(ssl, key, _KEY_BYTES, _KEY_LABEL, len(_KEY_LABEL), _ffi.NULL, 0, 0)
    )
    return bytes(key)


def identity(session: Tls, *, listening: bool) -> bytes:
    """The same at both ends, and in no other session: a digest of the dialler's Finished message."""
    finished = _ffi.new("unsigned char[]", 64)
    read = _lib.SSL_get_peer_finished if listening else _lib.SSL_get_finished
    size = read(_ffi.cast("SSL *", session.ssl), finished, len(finished))
    _check(0 < size <= len(finished))
    return hashlib.sha256(bytes(finished)[:size]).digest()


def own_objection(session: Tls) -> str:
    """What this end has against the far end's certificate, or ""."""
    if (result := _lib.SSL_get_verify_result(_ffi.cast("SSL *", session.ssl))) == _lib.X509_V_OK:
        return ""
    return str(_ffi.string(_lib.X509_verify_cert_error_string(result)).decode())


def refusal(session: Tls) -> str:
    """Which certificate was not accepted, and why. Or "", if `session` has failed for another reason."""
    if objection := own_objection(session):
        return f"this end does not accept its TLS certificate: {objection}"
    alert = failure(session).partition("alert ")[2]
    if any(words in alert for words in _CERTIFICATE_ALERTS):
        return f"it does not accept this end's TLS certificate: {alert}"
    return ""


def failure(session: Tls) -> str:
    return _reason(session.reason)
