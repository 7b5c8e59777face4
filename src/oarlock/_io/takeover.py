"""How a connection gets its TLS session, and a new one when an agent passes it to another process.

A session cannot move between processes. So the agent and the dialler derive a key from the session in which
they have authenticated each other, and the key goes with the socket. The new owner and the dialler then shake
hands under that key alone. No stranger's bytes reach the new owner, and it needs no certificate.

Each generator here yields whenever it needs more input, and raises `ChannelError`.
"""

from __future__ import annotations

from collections.abc import Callable, Generator, Sequence

from oarlock._io.byte_stream import ByteStream, broken
from oarlock._io.loop import Loop
from oarlock.errors import ChannelError, PeerClosed

Steps = Generator[None, None, None]


def shake_hands(stream: ByteStream) -> Steps:
    assert stream.tls
    try:
        while not (is_over := stream.tls.shake_hands(stream.read_fd)):
            if is_over is None:
                raise PeerClosed("the peer closed the connection")
            yield
    except OSError as error:
        raise broken(error) from None


def _rekey(stream: ByteStream, key: bytes, *, listening: bool) -> None:
    from oarlock._io import openssl

    stream.tls, stream.key = openssl.session_by_key(key, listening=listening), key


def hand_over(stream: ByteStream, *, listening: bool) -> None:
    """Ends any TLS session. Both ends call it, with nothing in flight."""
    if stream.tls:
        from oarlock._io import openssl

        _rekey(stream, openssl.next_key(stream.tls), listening=listening)


def inherit(fds: Sequence[int], key: bytes, *, listening: bool = True) -> ByteStream:
    """The stream that another process has passed here, with its `key`."""
    stream = ByteStream(fds)
    if key:
        _rekey(stream, key, listening=listening)
    return stream


def take_over(stream: ByteStream) -> Steps:
    """For the new owner. On a plain stream it does nothing."""
    if stream.key:
        yield from shake_hands(stream)
        stream.key = b""
        stream.write([b"+"])


def meet_owner(stream: ByteStream) -> Steps:
    """The dialler's side of `take_over`. The owner's byte follows TLS's own last messages, which would
    otherwise make the link look readable, and a close reset it."""
    if stream.key:
        yield from shake_hands(stream)
        stream.key = b""
        while (count := stream.read_into([memoryview(bytearray(1))])) is None:
            yield
        if not count:
            raise PeerClosed("the peer closed the connection")


def take_over_on(loop: Loop, stream: ByteStream, then: Callable[[ByteStream], object]) -> None:
    """Does not block. A stream that fails is closed, which its dialler reports."""
    steps = take_over(stream)

    def advance() -> None:
        loop.on_readable(stream.read_fd, None)
        try:
            for _ in steps:
                return loop.on_readable(stream.read_fd, advance)
        except ChannelError:
            return stream.close()
        then(stream)

    advance()
