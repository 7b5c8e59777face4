"""Takes the connections that the relay and neighbours pass to this worker, and hands each to its user.

The kernel closes a passed descriptor for which there is no room, and its dialler would blame the link. So a
message is taken only once its descriptors are known to fit, and a few are kept in reserve to make room.
"""

from __future__ import annotations

import contextlib
import errno
import os
import select
import socket
import time
from collections.abc import Iterator

from oarlock._collectives.links import Links
from oarlock._health.stream_health import StreamHealth
from oarlock._io import takeover
from oarlock._io.byte_stream import ByteStream
from oarlock._io.fd_passing import FdSocket
from oarlock._io.handshake import Hello
from oarlock._worker.receiver import Receiver
from oarlock._worker.streams import Streams
from oarlock.errors import ChannelError, SessionEnded

_FDS_A_CONNECTION = 2


def _no_descriptors() -> OSError:
    return OSError(errno.EMFILE, os.strerror(errno.EMFILE))


class Inbox:
    def __init__(
        self, inbox: FdSocket, health: StreamHealth, links: Links, receiver: Receiver, streams: Streams
    ) -> None:
        self._inbox, self._health = inbox, health
        self._links, self._receiver, self._streams = links, receiver, streams
        self._reserve: list[int] = []
        self._poller = select.poll()
        self._opening: dict[int, Iterator[None]] = {}
        """By descriptor, what is left to do for each connection whose handshake awaits its dialler."""
        self._lent: set[int] = set()
        """Those of them that have taken the reserve's places. It takes those back, and no others."""
        self._refill()

    def run(self) -> None:
        in_hand = self._health.worker.pushes_in_hand
        self._poller.register(self._inbox.fd, select.POLLIN)
        with contextlib.suppress(SessionEnded):
            try:
                while ready := self._poller.poll():
                    in_hand[self] = time.monotonic()  # It may be a push's.
                    for fd, _ in ready:
                        if fd == self._inbox.fd:
                            self._accept()
                        else:
                            self._poller.unregister(fd)
                            self._advance(fd, self._opening.pop(fd))
                            self._poller.register(self._inbox.fd, select.POLLIN)
                        self._refill()
                    del in_hand[self]
            except SessionEnded:
                raise
            except ChannelError:
                pass  # The relay has gone, which this worker's health reports.
            except Exception as error:
                self._health.worker.end_if_exhausted(error, "accept a connection")
                self._health.fail(f"could not accept a connection: {error}")

    def _accept(self) -> None:
        if is_short := not self._next_fits():
            while self._reserve:
                os.close(self._reserve.pop())
            if not self._next_fits():
                if self._lent:  # One that is refused after its handshake makes room.
                    return self._poller.unregister(self._inbox.fd)
                raise _no_descriptors()
        if message := self._inbox.receive():
            stream = takeover.inherit(message[1], message[0].key)
            if is_short:
                self._lent.add(stream.read_fd)
            self._advance(stream.read_fd, self._open(message[0], stream, is_short))

    def _advance(self, fd: int, steps: Iterator[None]) -> None:
        for _ in steps:
            self._opening[fd] = steps
            return self._poller.register(fd, select.POLLIN)
        self._lent.discard(fd)

    def _open(self, hello: Hello, stream: ByteStream, is_short: bool) -> Iterator[None]:
        try:
            if stream.fds and not hello.closes:
                yield from takeover.take_over(stream)
        except ChannelError:  # Its dialler reports that.
            return stream.close()
        try:
            if hello.route == "stream":
                self._streams.open(hello, stream)
            elif not (stream.fds or hello.closes):
                raise _no_descriptors()
            elif hello.route == "link":
                self._links.accept(hello, stream)
            elif is_short:
                self._receiver.refuse(stream, _no_descriptors())
            else:
                self._receiver.accept(stream)
        except ValueError:
            stream.close()

    def _next_fits(self) -> bool:
        """Peeking gives copies of the next message's descriptors, and leaves the message in its queue."""
        room_bytes, peek = socket.CMSG_SPACE(4 * _FDS_A_CONNECTION), socket.MSG_PEEK | socket.MSG_CMSG_CLOEXEC
        try:
            _, rights, flags, _ = self._inbox.sock.recvmsg(1, room_bytes, peek)
        except (BlockingIOError, ConnectionResetError):
            return True
        for _, _, fds in rights:
            for fd in memoryview(fds).cast("i"):
                os.close(fd)
        return not flags & socket.MSG_CTRUNC

    def _refill(self) -> None:
        with contextlib.suppress(OSError):
            while len(self._reserve) + len(self._lent) < _FDS_A_CONNECTION:
                self._reserve.append(os.eventfd(0))
