"""Streams between workers, made on first use. One end dials, without waiting for the other."""

from __future__ import annotations

import threading

from oarlock.errors import ChannelError, Refused
from oarlock.membership.standing import Standing
from oarlock.membership.timing import LINK_SILENCE_S
from oarlock.wire.handshake import Hello, dial
from oarlock.wire.mail import Mailbox
from oarlock.wire.streams import SLICE_S, Stream, Watch, deadline, pipe_pair, socket_pair


class Links:
    def __init__(self, standing: Standing, secret: bytes, neighbours: dict[int, Mailbox]) -> None:
        self._standing, self._secret, self._neighbours = standing, secret, neighbours
        self._streams: dict[tuple[int, str], Stream] = {}
        self._arrived = threading.Condition()

    def dial(self, peer: int, route: str, body: bytes = b"") -> Stream:
        """A new stream to `peer`, whose process need not be ready for it. Ends the generation on failure."""
        standing, spec = self._standing, self._standing.spec
        hello, overdue = Hello(route, spec.generation, peer, body), deadline(LINK_SILENCE_S, "connecting")

        def watch() -> None:
            standing.check()
            overdue()

        try:
            if spec.transport != "tcp" and (mailbox := self._neighbours.get(peer)):
                return mailbox.dial(hello, pipe_pair if spec.transport == "pipe" else socket_pair, watch)
            return dial(spec.part_of(peer).address, self._secret, hello, watch)[0]
        except (ChannelError, Refused, OSError) as error:
            standing.fail(f"could not reach {spec.name(peer)}: {error}")

    def accept(self, hello: Hello, stream: Stream) -> None:
        peer, purpose = hello.body.decode().split()
        with self._arrived:
            self._streams[int(peer), purpose] = stream
            self._arrived.notify_all()

    def to(self, peer: int, purpose: str, watch: Watch, dialler: int | None = None) -> Stream:
        """The one stream that this worker and `peer` use for `purpose`. By default the lower rank dials."""
        key, rank = (peer, purpose), self._standing.rank
        if key not in self._streams and rank == (min(rank, peer) if dialler is None else dialler):
            self._streams[key] = self.dial(peer, "link", f"{rank} {purpose}".encode())
        while key not in self._streams:
            with self._arrived:
                arrived = self._arrived.wait_for(lambda: key in self._streams, SLICE_S)
            if not arrived:
                watch()
        return self._streams[key]
