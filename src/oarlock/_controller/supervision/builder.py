"""Starts and sets up a supervisor's sessions, one at a time, and spaces out attempts that fail."""

from __future__ import annotations

import logging
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar

from oarlock._controller.placement.host_list import HostList
from oarlock._controller.placement.placement import SupervisedHosts
from oarlock._controller.session import Session
from oarlock._protocol.spec import Node
from oarlock.errors import OutOfResources, Refused

_T = TypeVar("_T")
_FIRST_BACKOFF_S, _MAX_BACKOFF_S = 0.1, 5.0
_MAX_REFUSALS = 3
_log = logging.getLogger("oarlock")


def discard(session: Session | None) -> None:
    """Ends a session whose errors have been reported, or that nobody was given, and frees its slots."""
    if session:
        session._end("the supervisor no longer needs the session", keep_slots=False)


class Builder(Generic[_T]):
    def __init__(self, set_up: Callable[[Session], _T], workers: int, options: dict[str, Any]) -> None:
        self._set_up, self._workers, self._options = set_up, workers, options
        self._hosts: SupervisedHosts | None = None
        self._closed = threading.Event()
        self.session: Session | None = None
        """The one being set up. After a failure it stays, and the next attempt restarts it."""

    def reuse(self, session: Session | None) -> None:
        """Makes `session` the one that the next attempt restarts."""
        discard(self.session)
        self.session = session

    def close(self) -> None:
        """For any thread. Ends the session that is being set up, and lets no other `set_up` begin."""
        self._closed.set()
        discard(self.session)

    def build(self, avoid: frozenset[str], may_wait: bool) -> tuple[Session, _T]:
        """Restarts `session`, or else starts one, away from `avoid`. Blocks until it is set up."""
        if not self._hosts and (hosts := self._options.get("hosts")) is not None:
            self._hosts = self._options["hosts"] = SupervisedHosts(HostList(hosts))
        if self._hosts:
            self._hosts.avoid, self._hosts.may_wait = avoid, may_wait
        session = self.session = self._start_somewhere()
        if self._closed.is_set():
            raise RuntimeError("the supervisor is closed")
        if self._hosts:
            self._note_placement(self._hosts, session._placement.nodes)
        value = self._set_up(session)
        session.sync()
        self.session = None
        return session, value

    def _start_somewhere(self) -> Session:
        """A refusal may be one host's fault, such as a broken installation. If others agree, it is final."""
        refusing: set[str] = set()
        while True:
            try:
                return self._start()
            except Refused as error:
                host = getattr(error, "host", None)
                if not (self._hosts and host) or host in refusing or len(refusing) >= _MAX_REFUSALS:
                    raise
                refusing.add(host)
                self._hosts.suspected |= refusing

    def _start(self) -> Session:
        if not (old := self.session) or old._replaced:  # The program may have restarted it.
            return Session(self._workers, **self._options)
        ending = old.ending
        if not ending:  # A restart would kill its workers, and lose what they have not flushed.
            old._end("the supervisor no longer needs the session", keep_slots=True)
        elif self._hosts and isinstance(ending, OutOfResources) and ending.host:
            self._hosts.suspected.add(ending.host)
        return old.restart()

    @staticmethod
    def _note_placement(hosts: SupervisedHosts, nodes: Sequence[Node]) -> None:
        old, new = ([node.count for node in each] for each in (hosts.layout, nodes))
        if old and old != new:
            _log.warning(
                "the layout %s cannot be had, so the workers are now divided among hosts as %s: "
                "the last bits of floating-point sums may change",
                old,
                new,
            )
        hosts.layout = list(nodes)
        if shared := hosts.avoid.intersection(node.host for node in nodes):
            _log.warning("the fleet is too small for a standby on other hosts: it shares %s", sorted(shared))


class Backoff:
    """No wait after the first failure. Jittered, so that sessions that lost one host do not move in step."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._next_s = self._until = 0.0

    def fail(self) -> None:
        self._until = time.monotonic() + self._next_s * random.SystemRandom().uniform(0.5, 1)
        self._next_s = min(max(2 * self._next_s, _FIRST_BACKOFF_S), _MAX_BACKOFF_S)

    @property
    def is_over(self) -> bool:
        return time.monotonic() >= self._until
