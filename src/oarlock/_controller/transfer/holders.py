"""Asks the hosts of a session's list which of some shards they have. An answer is only a hint.

Asking a large fleet takes seconds, which is more than sending a small shard does. So a generation has a
budget of lookups, which grows with the bytes that it looks for. journal/scale.md has the measurements.
"""

from __future__ import annotations

import contextlib
import ipaddress
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from oarlock._controller.generation import Generation
from oarlock._controller.placement.connectors import Connector
from oarlock._controller.transfer.routes import Holder, is_far
from oarlock._controller.transfer.shard_names import Run
from oarlock._io.addresses import join_address, split_address
from oarlock._io.byte_stream import Watch, deadline
from oarlock._io.channel import Channel
from oarlock._io.frames import unpack
from oarlock._io.handshake import Hello
from oarlock._protocol.shard_cache import HOLDINGS, ROUTE, Holdings, Lookup
from oarlock.errors import ChannelError, ChannelTimeout, Refused, ResourceExhausted

ANSWER_TIMEOUT_S = 1.0
_BUDGET_S = 3.0
"""For one search."""
_STRAGGLER_S = 0.1
"""After the latest answer, for a search that can do without the rest. One host may just have been lost."""
_FREE_LOOKUPS = 32
_BYTES_A_LOOKUP = 2 << 20
"""Asking one host costs the controller about as much as sending this."""
_SKIP_SILENT_S = 30.0
_ENOUGH = 4
"""Holders of each shard, with room for a reader, at which the search stops."""


class HolderSearch:
    def __init__(self, generation: Generation) -> None:
        self._generation = generation
        self._random = random.Random()  # The shared one belongs to user code.
        connectors = [generation.connector_of(node.first) for node in generation.spec.nodes]
        self._own_names = {each.agent: each.address for each in connectors}
        """Of the session's agents, by identity. The list may have one under another name too."""
        self._silent_at_s: dict[str, float] = {}
        self._useful: dict[str, bool] = {}
        """Hosts that have held a shard, and whether they did when last asked. If so, they probably hold its
        neighbour, and are asked outside the budget. Asking them all would cost a wide session its square."""
        self._lookups_left: float = _FREE_LOOKUPS

    def expect(self, hosts: Iterable[str]) -> None:
        """Those are asked first, whether or not the session lists them."""
        self._useful.update(dict.fromkeys(hosts, True))

    def find(
        self,
        names: list[str],
        size_bytes: int,
        check: Watch,
        run: Run,
        is_at_hand: Callable[[str], bool] = lambda _: False,
    ) -> dict[str, list[Holder]]:
        """The holders of each name, in random order, so that sessions spread over them.

        `is_at_hand` says whether a name that has none is not worth a long wait.
        """
        found: dict[str, list[Holder]] = defaultdict(list)
        hello = Hello(ROUTE, body=msgspec.msgpack.encode(Lookup(names)))
        overdue_s, answered_s = time.monotonic() + _BUDGET_S, math.inf
        self._lookups_left = min(self._lookups_left, _FREE_LOOKUPS) + size_bytes / _BYTES_A_LOOKUP

        def watch() -> None:
            check()
            if time.monotonic() > answered_s + _STRAGGLER_S and all(
                any(each.whole and not each.busy for each in found[name]) or is_at_hand(name)
                for name in names
            ):
                raise ChannelError("the others have answered")

        def ask(host: str, address: str) -> None:
            nonlocal answered_s
            settled = all(sum(not each.busy for each in found[name]) >= _ENOUGH for name in names)
            if settled or time.monotonic() >= overdue_s:
                return
            if not self._useful.get(host):
                if self._lookups_left < 1:
                    return
                self._lookups_left -= 1
            else:
                self._useful[host] = False
            if heard := self._ask(host, address, hello, watch):
                (address, answer), answered_s = heard, time.monotonic()
                for whole, held in ((True, answer.whole), (False, answer.receiving)):
                    for name in held:
                        found[name].append(Holder(address, whole, not answer.free_readers))
                        self._useful[host] = True

        most = len(self._useful) + max(0, int(self._lookups_left))
        run([partial(ask, *each) for each in self._candidates(most)])
        return {name: self._random.sample(each, len(each)) for name, each in found.items()}

    def _candidates(self, most: int) -> list[tuple[str, str]]:
        """Each host as this controller dials it and as workers do: the useful first, then the session's."""
        generation, recent_s = self._generation, time.monotonic() - _SKIP_SILENT_S
        own = {generation.connector_of(node.first).address: node.address for node in generation.spec.nodes}
        draw, hosts = self._random.sample, generation.hosts
        useful = sorted([*self._useful], key=lambda host: (host not in own, self._random.random()))
        in_order = dict.fromkeys(
            [*useful, *own, *draw(hosts, min(most + len(self._silent_at_s), len(hosts)))]
        )
        heard = [host for host in in_order if self._silent_at_s.get(host, recent_s) <= recent_s]
        return [(host, own.get(host, host)) for host in heard[:most]]

    def _ask(self, host: str, address: str, hello: Hello, check: Watch) -> tuple[str, Holdings] | None:
        """Also returns an address that workers need not look up, since a source has only 2 s to answer."""
        generation = self._generation
        connector = Connector(host, generation.secret)
        watch = deadline(ANSWER_TIMEOUT_S, "its answer", check)
        try:
            with contextlib.closing(Channel(connector.open(hello, watch))) as channel:
                if self._own_names.get(connector.agent, host) != host:
                    return None
                if address == host:
                    ip = ipaddress.ip_address(connector.ends(channel.stream)[1])
                    if ip.is_loopback and is_far(generation.spec):
                        return None  # To workers on other machines, that would mean some other host.
                    if not ip.is_link_local:  # That would lose its zone.
                        address = join_address(str(ip), split_address(host)[1])
                return address, unpack(channel.next(watch)[3], HOLDINGS)
        except (ChannelError, Refused, ResourceExhausted, OSError) as error:
            if isinstance(error, ChannelTimeout):
                self._silent_at_s[host] = time.monotonic()
            return None
