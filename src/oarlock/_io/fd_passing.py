"""Hands open streams to another process on this host, over a socket pair that it inherited.

Only relatives hold such a socket, so what arrives on one needs no handshake.
"""

from __future__ import annotations

import array
import errno
import os
import socket
import time
from collections.abc import Callable, Sequence

from oarlock._io.byte_stream import ByteStream, Watch
from oarlock._io.frames import HEADER_BYTES, first_frame, unpack
from oarlock._io.handshake import HELLO, MAX_HELLO_BYTES, Hello, encode_hello
from oarlock._os.limits import is_from_system
from oarlock.errors import ChannelError, PeerClosed

MAX_FDS = 16


class FdSocket:
    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        self.sock = sock
        self.fd = sock.fileno()

    @classmethod
    def pair(cls) -> tuple[FdSocket, FdSocket]:
        near, far = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        return cls(near), cls(far)

    def try_send(self, hello: Hello, fds: Sequence[int] = ()) -> bool:
        """Sends copies of `fds`. Returns False if there is no room just now."""
        frame = encode_hello(hello)
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", fds))] if fds else []
        try:
            self.sock.sendmsg([frame], rights, socket.MSG_NOSIGNAL)
        except OSError as error:
            if error.errno in (errno.EAGAIN, errno.ETOOMANYREFS):
                return False
            if not is_from_system(error):
                raise
            raise ChannelError(f"the process has gone: {error.strerror}") from None
        return True

    def send(self, hello: Hello, fds: Sequence[int], watch: Watch) -> None:
        while not self.try_send(hello, fds):
            time.sleep(0.002)
            watch()

    def dial(
        self, hello: Hello, make_pair: Callable[[], tuple[ByteStream, ByteStream]], watch: Watch
    ) -> ByteStream:
        """Makes a new stream and sends its far end."""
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
        """The next message, whose descriptors the caller then owns, or None if none has come.

        If this process has no room for them all, the message comes with none.
        """
        try:
            data, fds, flags, _ = socket.recv_fds(self.sock, HEADER_BYTES + MAX_HELLO_BYTES, MAX_FDS)
        except BlockingIOError:
            return None
        except ConnectionResetError:  # Reported once, ahead of the peer's last messages.
            return self.receive()
        except OSError:
            data = b""
        if not data:
            raise PeerClosed("the process has gone")
        while fds and flags & socket.MSG_CTRUNC:
            os.close(fds.pop())
        for fd in fds:
            os.set_inheritable(fd, False)
        return unpack(first_frame(data)[3], HELLO), fds

    def close(self) -> None:
        self.sock.close()
