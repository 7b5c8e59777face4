"""Hands open streams to another process on this host, over a socket pair that it inherited.

Only relatives hold a mailbox, so what arrives in one needs no handshake.
"""

from __future__ import annotations

import errno
import os
import socket
import time
from collections.abc import Callable, Sequence

from oarlock.errors import ChannelError, PeerClosed
from oarlock.wire.frames import HEADER_BYTES, Decoder, pack, unpack
from oarlock.wire.handshake import HELLO, MAX_HELLO_BYTES, Hello
from oarlock.wire.streams import Stream, Watch

_MAX_FDS = 8


class Mailbox:
    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        self.sock = sock
        self.fd = sock.fileno()

    @classmethod
    def pair(cls) -> tuple[Mailbox, Mailbox]:
        near, far = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        return cls(near), cls(far)

    def offer(self, hello: Hello, fds: Sequence[int] = ()) -> bool:
        """Sends copies of `fds`. Returns False if there is no room just now."""
        try:
            socket.send_fds(self.sock, [pack(hello)], fds)
        except OSError as error:
            if error.errno in (errno.EAGAIN, errno.ETOOMANYREFS):
                return False
            raise ChannelError(f"the process has gone: {error.strerror}") from None
        return True

    def send(self, hello: Hello, fds: Sequence[int], watch: Watch) -> None:
        while not self.offer(hello, fds):
            time.sleep(0.002)
            watch()

    def dial(self, hello: Hello, make_pair: Callable[[], tuple[Stream, Stream]], watch: Watch) -> Stream:
        """Makes a new stream and mails its far end."""
        near, far = make_pair()
        try:
            self.send(hello, far.fds, watch)
        except BaseException:
            near.close()
            raise
        finally:
            far.close()
        return near

    def receive(self) -> tuple[Hello, list[int]] | None:
        """The next letter, whose descriptors the caller then owns, or None if none has come."""
        try:
            data, fds, _, _ = socket.recv_fds(self.sock, HEADER_BYTES + MAX_HELLO_BYTES, _MAX_FDS)
        except BlockingIOError:
            return None
        except OSError:
            data = b""
        if not data:
            raise PeerClosed("the process has gone")
        for fd in fds:
            os.set_inheritable(fd, False)
        return unpack(Decoder().feed(data)[0][3], HELLO), fds

    def close(self) -> None:
        self.sock.close()
