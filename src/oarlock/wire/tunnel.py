"""The process in which TLS ends. Run by path, with the standard library alone, so that it starts quickly.

Its owner mails it, on standard input, a TCP connection and one end of a socket pair. On that pair it first
writes "+" and 32 bytes that identify the TLS session, or "-" and why it failed, and then the plain bytes.

- Each connection has a thread, so a bulk transfer holds up no heartbeat.
- Each direction holds one piece at most, and reads no more until that has been taken.
- A hangup on either side closes the other, once what came before it has been passed on.
- The process exits when it has nothing to carry, and at most `_LAST_WORDS_S` after its owner.
"""

from __future__ import annotations

import contextlib
import functools
import hashlib
import mmap
import os
import resource
import select
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from typing import cast

_FILES = "ca.crt", "tls.crt", "tls.key"
_PIECE_BYTES, _RECORD_BYTES = 1 << 18, 1 << 15
_IDLE_S, _LAST_WORDS_S = 1.0, 2.0
_LINGER_S = 5.0
"""How long the far end may take nothing of what was written before a close."""


def load_context(folder: str, listening: bool) -> ssl.SSLContext:
    """Reads the files again if they have changed. Raises `ValueError`, naming the one at fault."""
    paths = [os.path.join(folder, name) for name in _FILES]
    try:
        versions = tuple(os.stat(path).st_ctime_ns for path in paths)
    except OSError as error:
        raise ValueError(
            f"OARLOCK_TLS must name a folder with {', '.join(_FILES)}: {error.filename}: {error.strerror}"
        ) from None
    return _context(listening, versions, *paths)


@functools.lru_cache(4)
def _context(listening: bool, versions: object, authority: str, certificate: str, key: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Hosts dial each other by whichever IP address works, so the authority's signature is the identity.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    if listening:
        context.num_tickets = 0
    reading = f"{authority} as a PEM certificate"
    try:
        context.load_verify_locations(authority)
        reading = f"{certificate} and {key} as a PEM certificate and its key, with no passphrase"
        context.load_cert_chain(certificate, key, password="")
    except OSError as error:
        raise ValueError(f"OARLOCK_TLS: cannot read {reading}: {error.strerror}") from None
    return context


def _ready(waits: list[tuple[socket.socket, int]], timeout_s: float) -> dict[int, int]:
    poller, wanted = select.poll(), dict[socket.socket, int]()
    for sock, events in waits:
        wanted[sock] = wanted.get(sock, 0) | events
        poller.register(sock, wanted[sock])
    return dict(poller.poll(timeout_s * 1000))


class _Flow:
    """One direction. `convert` takes a buffer and the count of bytes in it, and may reuse the buffer."""

    def __init__(
        self, source: socket.socket, sink: socket.socket, convert: Callable[[memoryview, int], memoryview]
    ) -> None:
        self._source, self._sink, self._convert = source, sink, convert
        # Mapped, so that a quiet connection uses a page of it. The excess is for a record that spans reads.
        self.buffer = memoryview(mmap.mmap(-1, _PIECE_BYTES + _RECORD_BYTES, mmap.MAP_PRIVATE))
        self.pending = memoryview(b"")
        self.wanted = True

    def wait(self) -> tuple[socket.socket, int]:
        return (self._sink, select.POLLOUT) if self.pending else (self._source, select.POLLIN)

    def advance(self) -> None:
        """Raises `EOFError` or `OSError` when the source has ended."""
        if not self.pending:
            if not (count := self._source.recv_into(self.buffer, _PIECE_BYTES)):
                raise EOFError
            self.pending = self._convert(self.buffer, count)
        try:
            self.pending = self.pending[self._sink.send(self.pending) :]
        except BlockingIOError:
            pass
        except OSError:
            # The other direction may still hold last words. Meanwhile the owner's writes must fail.
            self.wanted = False
            with contextlib.suppress(OSError):
                self._source.shutdown(socket.SHUT_RD)


class _Connection:
    def __init__(self, network: socket.socket, plain: socket.socket, context: ssl.SSLContext) -> None:
        self._network, self._plain = network, plain
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._listening = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, self._listening)
        self._inward = _Flow(network, plain, self._decrypt)
        self._outward = _Flow(plain, network, self._encrypt)

    def _encrypt(self, buffer: memoryview, count: int) -> memoryview:
        at = 0
        while at < count:
            at += self._tls.write(buffer[at:count])
        return memoryview(self._outgoing.read())

    def _decrypt(self, buffer: memoryview, count: int) -> memoryview:
        self._incoming.write(buffer[:count])
        at, read = 0, cast("Callable[[int, memoryview], int]", self._tls.read)
        try:
            while size := read(_RECORD_BYTES, buffer[at:]):
                at += size
        except ssl.SSLWantReadError:
            return buffer[:at]
        raise EOFError

    def _receive(self) -> int:
        """The owner bounds this wait, by hanging up."""
        ready = _ready([(self._network, select.POLLIN), (self._plain, 0)], -1)
        if self._plain.fileno() in ready or not (
            count := self._network.recv_into(self._inward.buffer, _PIECE_BYTES)
        ):
            raise EOFError
        return count

    def shake_hands(self) -> None:
        self._network.settimeout(_LINGER_S)
        while True:
            try:
                self._tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            finally:
                self._network.sendall(self._outgoing.read())  # After a failure, this is the alert.
            self._incoming.write(self._inward.buffer[: self._receive()])
        first = self._decrypt(self._inward.buffer, 0)
        # A dialler learns that its certificate was accepted only when the listener first speaks.
        while not (first or self._listening):
            first = self._decrypt(self._inward.buffer, self._receive())
        session = self._tls.get_channel_binding()
        assert session
        self._inward.pending = memoryview(b"+" + hashlib.sha256(session).digest() + first)

    def carry(self) -> None:
        self._network.setblocking(False)
        while waits := {flow: flow.wait() for flow in (self._inward, self._outward) if flow.wanted}:
            ready = _ready(list(waits.values()), _LINGER_S)
            if not ready and _ready([(self._plain, 0)], 0):
                return
            for flow, (sock, events) in waits.items():
                if ready.get(sock.fileno(), 0) & (events | select.POLLHUP | select.POLLERR):
                    with contextlib.suppress(BlockingIOError):
                        flow.advance()


def _explain(error: OSError | ValueError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"this end does not accept its TLS certificate: {error.verify_message}"
    if isinstance(error, ssl.SSLError):
        reason = str(error.reason).lower().replace("_", " ")
        if "alert" in reason:
            return f"it does not accept this end's TLS certificate: {reason.partition('alert ')[2]}"
        return f"TLS failed: {reason}"
    return str(error)


def _serve(letter: bytes, network: socket.socket, plain: socket.socket) -> None:
    with network, plain, contextlib.suppress(EOFError, OSError):
        try:
            connection = _Connection(network, plain, load_context(os.fsdecode(letter[1:]), letter[0] == 1))
            connection.shake_hands()
        except (ssl.SSLError, ValueError) as error:
            plain.send(b"-" + _explain(error).encode(errors="replace"))
        else:
            connection.carry()


def _take_mail(mailbox: socket.socket) -> None:
    """Returns once no more can come: the owner has gone, or there has been nothing to do."""
    while True:
        if not _ready([(mailbox, select.POLLIN)], _IDLE_S):
            if threading.active_count() == 1:
                # Letters already sent are still read. The owner starts another tunnel for later ones.
                mailbox.shutdown(socket.SHUT_RD)
            continue
        letter, fds, _, _ = socket.recv_fds(mailbox, 1 << 13, 2)
        if not letter:
            return
        socks = [socket.socket(fileno=fd) for fd in fds]
        with contextlib.suppress(RuntimeError):  # Out of threads or descriptors, the owner sees a hangup.
            if len(socks) == 2:
                threading.Thread(target=_serve, args=(letter, *socks), daemon=True).start()
        del socks


def main() -> None:
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    os.closerange(3, 1 << 30)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    with open("/proc/self/comm", "w") as name:
        name.write("oarlock-tunnel")
    threading.stack_size(1 << 19)
    _take_mail(socket.socket(fileno=0))
    owner, overdue = int(sys.argv[1]), time.monotonic() + _LAST_WORDS_S
    while threading.active_count() > 1 and (now := time.monotonic()) < overdue:
        if os.getppid() == owner:
            overdue = now + _LAST_WORDS_S
        time.sleep(0.02)
    os._exit(0)


if __name__ == "__main__":
    main()
