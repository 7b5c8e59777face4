"""Tells agents which of their kept shards a supervisor has pinned, so that they evict none of those.

A host gets one connection, which carries its whole list at each change and is otherwise idle. Its pins last
as long as that does: through a pause of this program, and not past its death. Losing them costs only time.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import msgspec

from oarlock._controller.forks import close_in_children
from oarlock._controller.saved.client import HoldsClient, holds_client
from oarlock._io.byte_stream import ByteStream
from oarlock._io.callers import dial_from
from oarlock._io.channel import Channel
from oarlock._io.frames import pack
from oarlock._io.handshake import Answer, Hello
from oarlock._io.loop import Connection
from oarlock._protocol.shard_cache import ROUTE, Pin
from oarlock.errors import OarlockError

_REDIAL_S, _MOST_DIALS = 1.0, 8
"""The pause doubles. A host that is given up gets its pins anew when a session next loads there."""


class Agent(NamedTuple):
    address: str
    secret: bytes


class HostPins:
    """Any thread may call it, and so may a finalizer. The work is done on the holds client's thread."""

    def __init__(self) -> None:
        self._client: HoldsClient | None = None
        self._by_owner: dict[object, defaultdict[Agent, dict[str, bool]]] = {}
        self._lines: dict[Agent, Connection | None] = {}
        """None while it is being dialled."""
        self._is_closed = False

    def add(self, owner: object, names: Mapping[Agent, dict[str, bool]]) -> None:
        """With each name goes whether its shard may outlast the pin."""

        def add() -> None:
            for agent, each in () if self._is_closed else names.items():
                self._by_owner.setdefault(owner, defaultdict(dict))[agent] |= each
                if agent in self._lines:
                    self._tell(agent)
                else:
                    self._dial(agent)

        if names:
            self._client = holds_client()
            self._client.soon(add)

    def release(self, owner: object) -> None:
        if self._client:
            self._client.soon(partial(self._release, owner))

    def close(self) -> None:
        self._is_closed = True
        if self._client:
            self._client.soon(lambda: self._release(*self._by_owner))

    def _release(self, *owners: object) -> None:
        for agent in {agent for owner in owners for agent in self._by_owner.pop(owner, ())}:
            self._tell(agent)

    def _names_on(self, agent: Agent) -> dict[str, bool]:
        return dict(item for each in self._by_owner.values() for item in each.get(agent, {}).items())

    def _tell(self, agent: Agent) -> None:
        if line := self._lines.get(agent):
            if names := self._names_on(agent):
                line.post(pack(names))
            else:
                line.close()
                del self._lines[agent]

    def _dial(self, agent: Agent, failures: int = 0) -> None:
        def hear(outcome: tuple[ByteStream, Answer] | OarlockError) -> None:
            if isinstance(outcome, OarlockError):
                return dial_later(outcome)
            channel = Channel(close_in_children(outcome[0]))
            self._lines[agent] = Connection(loop, channel, lambda _: None, partial(dial_later, count=0))
            self._tell(agent)

        def dial_later(_: OarlockError, count: int = failures + 1) -> None:
            del self._lines[agent]
            if count < _MOST_DIALS:
                loop.after(_REDIAL_S * 2**count, partial(self._dial, agent, count))
            else:
                for each in self._by_owner.values():
                    each.pop(agent, None)

        if agent not in self._lines and self._names_on(agent):
            loop, self._lines[agent] = holds_client().loop, None
            dial_from(loop, *agent, Hello(ROUTE, body=msgspec.msgpack.encode(Pin())), hear)
