"""A host's key, without the secret, cannot relay a connection between two others."""

import contextlib
import select
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import oarlock
from oarlock._io.handshake import join_address, split_address
from tests.support.fleet import agent, status_of

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from chaos.cluster import make_certificates


def load_context(folder, listening):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f"{folder}/tls.crt", f"{folder}/tls.key")
    return context


def relay_once(listener, target, folder):
    """Passes one connection on unchanged. With `folder`, it does so between two TLS sessions of its own."""
    with contextlib.ExitStack() as stack:
        near = stack.enter_context(listener.accept()[0])
        far = stack.enter_context(socket.create_connection(split_address(target), 30))
        near.settimeout(30)
        near.sendall(far.recv(8))
        if folder:
            near = stack.enter_context(load_context(folder, True).wrap_socket(near, server_side=True))
            far = stack.enter_context(load_context(folder, False).wrap_socket(far))
        seen = b""
        with contextlib.suppress(OSError):
            while ready := select.select([near, far], [], [], 30)[0]:
                ready[0].setblocking(False)
                try:
                    if not (piece := ready[0].recv(1 << 16)):
                        break
                except ssl.SSLWantReadError:  # It was one of TLS's own messages.
                    continue
                (far if ready[0] is near else near).sendall(piece)
                seen += piece
        return seen


@pytest.mark.parametrize("decrypts", [False, True])
def test_a_proof_of_the_secret_is_good_only_in_its_own_tls_session(decrypts, tmp_path, monkeypatch):
    monkeypatch.setenv("OARLOCK_TLS", folder := str(make_certificates(tmp_path / "keys")))
    with (
        agent("--slots", "1") as process,
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor(1) as pool,
    ):
        listener.settimeout(30)
        seen = pool.submit(relay_once, listener, process.host, decrypts and folder)
        address = join_address(*listener.getsockname())
        if decrypts:
            with pytest.raises(oarlock.Refused, match="different secrets"):
                status_of(address)
        else:
            assert status_of(address).slots == 1
        # Both ends accepted the relay's certificate and greeted each other, so only the proof stopped it.
        assert seen.result().count(b"OARLOCK\n") == (2 if decrypts else 0)
