"""Streams between workers, made on first use. One end dials, without waiting for the other."""

from __future__ import annotations

import contextlib
import ipaddress
import threading
from functools import partial

from oarlock.collectives.chutes import Chute, chute_pair
from oarlock.collectives.couriers import Courier
from oarlock.errors import ChannelError, Refused
from oarlock.membership.knocks import knocking
from oarlock.membership.messages import Spec, Wait
from oarlock.membership.standing import Standing
from oarlock.membership.timing import LINK_SILENCE_S
from oarlock.wire.handshake import Hello, dial, split_address
from oarlock.wire.mail import Mailbox
from oarlock.wire.spans import narrow
from oarlock.wire.streams import SLICE_S, Stream, Watch, deadline, pipe_pair, socket_pair

_ONE_WAY = "one-way"


def is_far(spec: Spec, rank: int) -> bool:
    """Whether a real network leads to `rank`."""
    return not ipaddress.ip_address(split_address(spec.part_of(rank).address)[0]).is_loopback


class Links:
    def __init__(self, standing: Standing, secret: bytes, neighbours: dict[int, Mailbox]) -> None:
        self._standing, self._secret, self._neighbours = standing, secret, neighbours
        self._streams: dict[tuple[int, str], Stream] = {}
        self._arrived = threading.Condition()

    def dial(self, peer: int, route: str, body: bytes = b"", one_way: bool = False) -> Stream:
        """A new stream to `peer`, whose process need not be ready for it. Ends the generation on failure."""
        standing, spec = self._standing, self._standing.spec
        hello = Hello(route, spec.generation, peer, body)
        # A command that dials is waiting on the runtime, or its peers would blame it for a silent link.
        shown = partial(standing.stall, Wait(standing.command, "a connection", limit_s=LINK_SILENCE_S))
        watch = deadline(LINK_SILENCE_S, "connecting", shown if route == "link" else standing.check)
        try:
            if spec.transport != "tcp" and (mailbox := self._neighbours.get(peer)):
                make_pair = pipe_pair if spec.transport == "pipe" else chute_pair if one_way else socket_pair
                return mailbox.dial(hello, make_pair, watch)
            return dial(
                spec.part_of(peer).address, self._secret, hello, knocking(peer, standing.tell, watch)
            )[0]
        except (ChannelError, Refused, OSError) as error:
            standing.fail(f"could not reach {spec.name(peer)}: {error}")

    def accept(self, hello: Hello, stream: Stream) -> None:
        peer, purpose = hello.body.decode().split()
        with self._arrived:
            self._streams[int(peer), purpose] = stream
            self._arrived.notify_all()

    def to(self, peer: int, purpose: str, watch: Watch) -> Stream:
        """The one stream that this worker and `peer` use, both ways, for `purpose`. The lower rank dials."""
        key, rank = (peer, purpose), self._standing.rank
        if key not in self._streams and rank < peer:
            self._streams[key] = self.dial(peer, "link", f"{rank} {purpose}".encode())
        narrow(stream := self._await(key, watch), buffers=False)
        return stream

    def outbound(self, peer: int) -> Courier | Chute:
        """A stream that only writes to `peer`. Call it once."""
        stream = self.dial(peer, "link", f"{self._standing.rank} {_ONE_WAY}".encode(), one_way=True)
        self._standing.moved()
        return stream if isinstance(stream, Chute) else Courier(stream)

    def inbound(self, peer: int, watch: Watch) -> Courier | Chute:
        """The other end of `peer`'s `outbound`. Call it once."""
        stream = self._await((peer, _ONE_WAY), watch)
        if self._standing.spec.transport != "auto" or peer not in self._neighbours:
            return Courier(stream)
        with contextlib.closing(stream):
            return Chute(stream.read_fd)

    def _await(self, key: tuple[int, str], watch: Watch) -> Stream:
        while key not in self._streams:
            with self._arrived:
                arrived = self._arrived.wait_for(lambda: key in self._streams, SLICE_S)
            if not arrived:
                watch()
        return self._streams[key]
