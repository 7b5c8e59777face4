"""Which of a supervisor's sessions serves, which stand by, and whether another is needed.

Nothing here blocks, and only the scheduler's thread changes it. A session only moves down this list: standby,
serving, retiring, spent. It may skip steps. One that was set up before the latest `replace` never
starts to serve.
"""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Generic, TypeVar

from oarlock._controller.session import Session
from oarlock._controller.supervision.retirement import Loans, Retiree
from oarlock.errors import SessionEnded

_T = TypeVar("_T")


def hosts_of(session: Session) -> list[str]:
    return [member.host for member in session.members]


@dataclass(eq=False)
class Replica(Generic[_T]):
    """A session that has been set up, and what `set_up` returned for it."""

    session: Session
    value: _T
    version: int
    ready_at: float
    loans: Loans = field(default_factory=Loans)

    @property
    def is_draining(self) -> bool:
        return self.session._placement.is_draining

    @property
    def hosts(self) -> list[str]:
        return hosts_of(self.session)

    @property
    def is_sound(self) -> bool:
        return not self.is_draining and not self.session._is_suspect()


class Roster(Generic[_T]):
    def __init__(self, standbys_wanted: int) -> None:
        self._standbys_wanted = standbys_wanted
        self.version = 0
        """How many times `replace` has been called."""
        self.replacements: set[int] = set()
        """The versions that calls of `replace` still wait for."""
        self.serving: Replica[_T] | None = None
        self.standbys: list[Replica[_T]] = []
        self.retiring: list[Retiree] = []
        """No longer handed out, but their commands may still be running."""
        self.spent: list[Session] = []
        """Of no more use, except that `restart` reuses their slots and kept shards."""
        self.endings: list[tuple[SessionEnded, Replica[_T] | Retiree]] = []
        """Not yet reported."""

    def review(self) -> None:
        """Drops what has ended or is out of date, and switches to a standby if that would serve better."""
        if self.serving and self.discard_if_ended(self.serving):
            self.serving = None
        self.standbys = [each for each in self.standbys if not self.discard_if_ended(each)]
        self._discard_standbys([each for each in self.standbys if each.version < self.version])
        if self.standbys and (successor := self._successor()):
            self.standbys.remove(successor)
            self.switch_to(successor)
        self._discard_standbys([each for each in self.standbys if each.is_draining])
        self.standbys = sorted(self.standbys, key=self.shares_a_host)
        self._discard_standbys(self.standbys[self._standbys_wanted + self._must_move :])

    def switch_to(self, successor: Replica[_T] | None) -> None:
        if old := self.serving:
            self.retiring.append(Retiree(old.session, old.value, old.loans, old.ready_at))
        self.serving = successor

    def shares_a_host(self, standby: Replica[_T]) -> bool:
        return self.serving is not None and not set(self.serving.hosts).isdisjoint(standby.hosts)

    def _successor(self) -> Replica[_T] | None:
        sound = next((each for each in self.standbys if each.is_sound), None)
        if not self.serving or self._is_outdated(self.serving):
            return sound or self.standbys[0]
        return None if self.serving.is_sound else sound

    def _is_outdated(self, replica: Replica[_T]) -> bool:
        return replica.version < max(self.replacements, default=0)

    def discard_if_ended(self, replica: Replica[_T] | Retiree) -> bool:
        if ending := replica.session.ending:
            self.endings.append((ending, replica))
            self.spent.append(replica.session)
        return ending is not None

    def _discard_standbys(self, replicas: list[Replica[_T]]) -> None:
        for replica in replicas:
            self.standbys.remove(replica)
            self.spent.append(replica.session)

    @property
    def _must_move(self) -> bool:
        return not self.serving or self._is_outdated(self.serving) or self.serving.is_draining

    @property
    def needs_successor(self) -> bool:
        return self._must_move and not self.standbys

    @property
    def missing(self) -> int:
        """How many more sessions are needed."""
        return max(0, self._standbys_wanted + self._must_move - len(self.standbys))

    def hosts_in_use(self) -> frozenset[str]:
        replicas = filter(None, [self.serving, *self.standbys])
        return frozenset(host for each in replicas for host in each.hosts)
