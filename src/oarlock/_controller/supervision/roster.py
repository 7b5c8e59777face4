"""Which of a supervisor's sessions serves, which stand by, and whether another is needed.

Nothing here blocks, and only the scheduler's thread changes it. A session only moves down this list: standby,
serving, retiring, spent. It may skip steps. One that was set up before the latest `replace` never
starts to serve.
"""

from __future__ import annotations

from typing import Generic, TypeVar

from oarlock._controller.session import Session
from oarlock._controller.supervision.replica import Replica, Update
from oarlock._controller.supervision.retirement import Retiree
from oarlock.errors import SessionClosed, SessionEnded

_T = TypeVar("_T")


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
        self.latest: Update | None = None
        """The last update that succeeded everywhere."""
        self.shown: Update | None = None
        """The update that requests see: that one, or the one that is under way."""
        self.paused: Replica[_T] | None = None
        """An update runs on it, or waits for its blocks. While one runs, only the update may drop it."""
        self.open: tuple[Replica[_T], ...] = ()
        """All that may be handed out. The program's threads read this."""

    @property
    def replicas(self) -> list[Replica[_T]]:
        return [self.serving] if self.serving else []

    def publish(self) -> None:
        shown = (each for each in self.replicas if each.update is self.shown)
        self.open = tuple(each for each in shown if each is not self.paused)

    def keep_only_latest(self) -> None:
        """Drops each session that another update has touched, or that was set up too early for this one."""
        paused, self.paused, self.shown = self.paused, None, self.latest
        if paused and paused.is_updating:
            if (ending := paused.session.ending) and not isinstance(ending, SessionClosed):
                self.endings.append((ending, paused))
            self.spent.append(paused.session)
            self.standbys = [each for each in self.standbys if each is not paused]
            self.serving = None if self.serving is paused else self.serving
        self._discard_standbys([each for each in self.standbys if each.update is not self.latest])
        if self.serving and self.serving.update is not self.latest:
            self.switch_to(None)
            self.retiring[-1].hurry(is_outage=True)
        self.publish()

    def review(self) -> None:
        """Drops what has ended or is out of date, and switches to a standby if that would serve better."""
        if self.serving and not self.serving.is_updating and self.discard_if_ended(self.serving):
            self.serving = None
        ended = [each for each in self._ready if self.discard_if_ended(each)]
        self.standbys = [each for each in self.standbys if each not in ended]
        self._discard_standbys([each for each in self._ready if each.version < self.version])
        if self._ready and (successor := self._successor()):
            self.standbys.remove(successor)
            self.switch_to(successor)
        self._discard_standbys([each for each in self._ready if each.is_draining])
        self.standbys = sorted(self.standbys, key=self.shares_a_host)
        surplus = self.standbys[self._standbys_wanted + self._must_move :]
        self._discard_standbys([each for each in surplus if not each.is_updating])

    @property
    def _ready(self) -> list[Replica[_T]]:
        """The standbys that no update is running on. Those that could serve at once come first."""
        idle = (each for each in self.standbys if not each.is_updating)
        return sorted(idle, key=lambda each: each.update is not self.shown)

    def switch_to(self, successor: Replica[_T] | None) -> None:
        if old := self.serving:
            self.retiring.append(Retiree(old))
        self.serving = successor

    def shares_a_host(self, standby: Replica[_T]) -> bool:
        return self.serving is not None and not set(self.serving.hosts).isdisjoint(standby.hosts)

    def _successor(self) -> Replica[_T] | None:
        if self.serving and self.serving.is_updating:
            return None
        sound = next((each for each in self._ready if each.is_sound), None)
        if not self.serving or self._is_outdated(self.serving):
            return sound or self._ready[0]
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
