"""A session that has been set up, which update it has, and who holds it."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from functools import cached_property
from typing import Generic, TypeVar

from oarlock._controller.commands.failures import Failures
from oarlock._controller.session import Session
from oarlock._controller.supervision.blocks import Blocks
from oarlock._controller.supervision.kept_updates import Update
from oarlock._protocol.pace import Pace, Slow
from oarlock._protocol.spec import Node
from oarlock.errors import SessionEnded, clip

_T = TypeVar("_T")
Pinned = Callable[..., AbstractContextManager[object]]


def hosts_of(session: Session) -> list[str]:
    return [member.host for member in session.members]


@dataclass
class Move:
    """The decision that a replica should leave slow hosts."""

    slow: tuple[Slow, ...]
    confirmed_at: float

    @property
    def hosts(self) -> set[str]:
        return {host for each in self.slow for host in each.hosts}

    @property
    def reason(self) -> str:
        return ", and ".join(each.text for each in self.slow)


@dataclass(eq=False)
class Replica(Generic[_T]):
    """A session that has been set up, and what `set_up` returned for it."""

    session: Session
    value: _T
    version: int
    ready_at: float
    update: Update | None = None
    """The last one that succeeded on it. It then has all that were kept with that one."""
    awaits: Update | None = None
    """It was set up without the update that this one replaces, so no other can complete it."""
    pinned: Pinned = lambda *_, **__: nullcontext()
    """`Pins.applied_to`, for its version."""
    is_updating: bool = False
    seat: int = 0
    """Decides which keys it serves. Whichever takes its place takes that too."""
    blocks: Blocks = field(default_factory=Blocks)
    move: Move | None = None
    family: object = field(default_factory=object)
    """The same for sessions that share slots. Only one of those may serve."""
    blamed_host: str = ""
    """It took over as a shadow, on a host where sessions keep failing. So it moves, if others have room."""
    is_steady: bool = True
    """It has been silent, or has not, for long enough to compare it with its shadow."""
    silent_hosts: frozenset[str] = frozenset()
    """While it is silent, those of its hosts whose agents are too."""
    is_shunned: bool = False
    """It fails far more requests than its peers, so it gets only probes (failing.py)."""
    ejection: SessionEnded | None = None
    """Why it is to be replaced. Any thread may set this, and no request gets it from then on."""

    def eject(self, reason: str, host: str | None = None) -> None:
        """`host` is blamed if that keeps happening."""
        host = host or (min(self.hosts) if len(self.hosts) == 1 else None)
        text = clip(f"the supervisor ejected the session: {reason}")
        self.ejection = self.ejection or SessionEnded(self.session.generation, text, host=host)

    @property
    def failures(self) -> Failures:
        return self.session._generation.results.failures

    @property
    def is_draining(self) -> bool:
        return self.session._placement.is_draining

    @property
    def pace(self) -> Pace:
        return self.session._generation.health.pace

    @property
    def nodes(self) -> list[Node]:
        return self.session._generation.spec.nodes

    @cached_property
    def hosts(self) -> frozenset[str]:
        return frozenset(hosts_of(self.session))

    def label(self, role: str) -> None:
        """For `oarlock status`."""
        self.session._generation.meter.role = role
        self.session._generation.meter.version = (self.update and self.update.version) or ""

    def overlaps(self, other: Replica[_T]) -> bool:
        return not self.hosts.isdisjoint(other.hosts)

    def find_silent_hosts(self) -> None:
        slots = self.session._generation.slots if self.session._is_suspect() else {}
        self.silent_hosts = frozenset(node.host for node, each in slots.items() if each.is_late())

    @property
    def is_sound(self) -> bool:
        return not self.is_draining and not self.session._is_suspect()
