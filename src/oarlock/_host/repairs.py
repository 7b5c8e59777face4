"""Keeps each saved part on as many hosts as its save had, with no controller, and empties a host that leaves.

Whenever a hold changes, or one of its other hosts goes or comes back, the hold is checked. A host that is
stopping has three aims in turn. It rescues every last copy, however long that takes. It then spreads the
other copies. Once that has got no further for a while, it settles for those that there are.
"""

from __future__ import annotations

import itertools
import math
import time
from collections import OrderedDict
from collections.abc import Callable, Sequence
from functools import partial

from oarlock._host.hold_check import GRACE_S, Aim, Check, Round
from oarlock._host.holds import Hold, Holds
from oarlock._io.callers import Callers
from oarlock._io.loop import Loop
from oarlock._protocol.holds import Held, Renew, Signpost
from oarlock.errors import OarlockError

_TICK_S, _RETRY_S = 0.25, 1.0
_REST_S = 0.9
"""Between pings. A host may watch hundreds of others, and one that it wrongly gives up has its grace."""
_AT_ONCE, _RETRIES_AT_ONCE = 32, 128


class Repairs:
    def __init__(
        self, loop: Loop, callers: Callers[Held], secret: bytes, holds: Holds, domain: str = ""
    ) -> None:
        self._loop, self._callers, self._secret, self._holds = loop, callers, secret, holds
        self._watched: set[str] = set()
        self._down: dict[str, tuple[float, str]] = {}
        """Since when each host has been out of reach, and why."""
        self._stalled: dict[str, float] = {}
        self._domains = {"": domain}
        self._crowded = OrderedDict[str, Hold]()
        """Those that could be in more domains. Some may have gone."""
        self._take_signposts: set[str] = set()
        self._aim = Aim.SPREAD
        self._at_risk = OrderedDict[str, Hold]()
        """While this host stops, those that no host which stays is known to have. Some may have gone."""
        self._failed: set[str] = set()
        """Those that lack a copy for some other reason than room. Some may have gone."""
        self._recent: dict[str, Hold] = {}
        """They wait a tick, in which a controller's request reaches the other holders too."""
        self._due = OrderedDict[str, Hold]()
        self._running: dict[str, float] = {}
        """When each check that is under way began."""
        self._has_mended, self._stuck_since_s = False, math.inf
        self._further_hosts: Sequence[str] = ()
        self.problem = ""
        """Why the latest hold that lacked a copy did not get it."""
        loop.every(_TICK_S, self._tick)
        loop.every(_RETRY_S, self._retry)

    def leave(self, further_hosts: Sequence[str] = ()) -> None:
        """Begins to move every hold away, or begins again."""
        self._further_hosts = further_hosts or self._further_hosts
        self._down.clear()
        if self._holds.is_closing:
            self._at_risk = OrderedDict(self._holds.by_id)
        self._pursue(Aim.RESCUE if self._holds.is_closing else Aim.SPREAD)

    def _pursue(self, aim: Aim) -> None:
        holds = self._holds
        self._aim, holds.departure, self._stuck_since_s = aim, object(), math.inf
        holds.short.clear()
        self._due = (
            OrderedDict(sorted(holds.by_id.items(), key=lambda each: each[1].terms.copies)) | self._due
        )

    def stay(self) -> None:
        self._holds.departure, self._further_hosts = None, ()
        self._due |= self._holds.short

    @property
    def is_stuck(self) -> bool:
        """Whether this host is leaving, and has for some time found no place for any hold that is left.

        A check that began within that time is waited for, since it may be making a copy.
        """
        return self._stuck_since_s + GRACE_S < min(self._running.values(), default=time.monotonic())

    @property
    def has_no_room(self) -> bool:
        """Whether it is stuck, and every host that could take a copy has said that it will not."""
        return self.is_stuck and self._failed.isdisjoint(self._holds.short)

    @property
    def last_copies(self) -> list[Hold]:
        """Those that may be lost if this host stops now."""
        holds = self._holds
        return [
            hold
            for save, hold in holds.by_id.items()
            if hold.claims and (save in self._at_risk or not holds.is_closing)
        ]

    @property
    def is_done(self) -> bool:
        """Whether this host is empty, and has nothing left to tell the others."""
        return not (self._holds.by_id or self._holds.changed or self._recent or self._due or self._running)

    def _tick(self) -> None:
        holds = self._holds
        if self._aim is Aim.RESCUE and self._at_risk.keys().isdisjoint(holds.by_id):
            self._pursue(Aim.SPREAD)
        elif self._aim is Aim.SPREAD and holds.is_closing and self.is_stuck:
            self._pursue(Aim.SETTLE)
        self._due |= self._recent
        self._recent, holds.changed = holds.changed, {}
        is_stuck = holds.departure and holds.short and len(holds.short) == len(holds.by_id)
        self._stuck_since_s = min(self._stuck_since_s, time.monotonic()) if is_stuck else math.inf
        self._start()

    def _retry(self) -> None:
        """Tries a few of the holds that lack a copy, and all of them once that has been of use."""
        holds = self._holds
        self._failed &= holds.short.keys()
        for save in self._at_risk.keys() - holds.by_id.keys() if self._at_risk else ():
            del self._at_risk[save]
        for needy in [self._at_risk] if self._aim is Aim.RESCUE else [holds.short, self._crowded]:
            for save in list(itertools.islice(needy, None if self._has_mended else _RETRIES_AT_ONCE)):
                needy.move_to_end(save)
                self._due[save] = needy[save]
        self._has_mended = False
        if not (holds.short or self._crowded or self._due or self._running):
            self._down = {host: each for host, each in self._down.items() if host in holds.by_peer}
        for host in {*holds.by_peer, *self._down} - self._watched:
            self._watch(host)

    def _watch(self, host: str) -> None:
        def lose(error: OarlockError) -> None:
            caller.watchers.discard(lose)
            self._watched.discard(host)
            self._take_signposts.discard(host)
            self._note_down(host, error)

        def look() -> None:
            if lose in caller.watchers and (host in self._holds.by_peer and host not in self._down):
                self._loop.after(_RETRY_S, look)
            elif lose in caller.watchers:
                caller.watchers.remove(lose)
                self._watched.remove(host)

        def hear(answer: Held | OarlockError) -> None:
            if isinstance(answer, Held):  # It may have restarted, or missed something, while unwatched.
                self._take_signposts.update([host] * (answer.version > 1))
                self._has_mended |= bool(self._down.pop(host, None))
                self._due |= self._holds.by_peer.get(host, {})
                look()

        self._watched.add(host)
        caller = self._callers.ask(host, self._secret, Renew(""), hear)
        caller.watchers.add(lose)
        caller.rest_s = _REST_S

    def _note_down(self, host: str, error: OarlockError) -> None:
        if host not in self._down:
            self._down[host] = time.monotonic(), str(error)
            self._due |= self._holds.by_peer.get(host, {})

    def _start(self) -> None:
        for _ in range(min(len(self._due), _AT_ONCE - len(self._running))):
            save, hold = self._due.popitem(last=False)
            hold = self._holds.by_id.get(save, hold)
            if save in self._running:
                self._recent[save] = hold
            elif hold.address:
                if self._further_hosts:
                    self._holds.allow(hold, self._further_hosts)
                self._running[save] = time.monotonic()
                check = Check(self._holds, hold, self._down, self._stalled, self._aim, self._domains)
                self._advance(check, check.rounds.__next__)
        if self._due and not self._running:
            self._loop.after(0, self._start)

    def _advance(self, check: Check, step: Callable[[], Round]) -> None:
        try:
            requests = step()
        except StopIteration:
            return self._end(check)
        answers: dict[int, Held] = {}

        def hear(index: int, answer: Held | OarlockError) -> None:
            if isinstance(answer, OarlockError):
                self._note_down(requests[index][0], answer)
            else:
                self._domains |= dict.fromkeys(
                    [requests[index][0], callers[index].address], callers[index].domain
                )
            answers[index] = answer if isinstance(answer, Held) else Held(problem=str(answer))
            if len(answers) == len(requests):
                whole = [(caller, answers[at]) for at, caller in enumerate(callers)]
                self._advance(check, partial(check.rounds.send, whole))
                self._start()

        callers = [
            self._callers.ask(host, self._secret, request, partial(hear, index))
            for index, (host, request) in enumerate(requests)
        ]

    def _end(self, check: Check) -> None:
        holds, save = self._holds, check.hold.terms.id
        del self._running[save]
        self._crowded.pop(save, None)
        if check.is_crowded:
            self._crowded[save] = check.hold
        if check.has_copied:
            self._has_mended, self._stuck_since_s = True, math.inf
        if holds.by_id.get(save) is check.hold:
            for host in self._take_signposts.intersection(check.hold.signposts):
                self._callers.ask(host, self._secret, Signpost(save, check.hold.address), bool)
        if check.departure is not holds.departure:
            self._recent[save] = check.hold
            return
        if holds.is_closing and check.is_at_risk:
            self._at_risk[save] = check.hold
        else:
            self._at_risk.pop(save, None)
        (self._failed.add if check.has_failed else self._failed.discard)(save)
        if check.problem:
            holds.short[save], self.problem = check.hold, check.problem
        else:
            holds.short.pop(save, None)
