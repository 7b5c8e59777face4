"""Notices that a value has lost every copy of a part, which leaves no holder of that part to say so.

A value's parts form a ring, and each one's holders look for the next. So if any part is lost while another
is left, somebody misses it. Holds take turns at a fixed rate, and nothing here changes a copy or a claim.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from functools import partial

from oarlock._host.holds import Hold, Holds
from oarlock._io.callers import Callers
from oarlock._io.loop import Loop
from oarlock._protocol.holds import Held, Look, NextPart, Renew
from oarlock.errors import OarlockError

_TICK_S, _QUESTIONS_A_TICK, _HOLDS_A_TICK = 1.0, 100, 2000
_MISSES = 3
"""One search can pass a copy that is moving, or come between the two holders' news of a release."""


class LostParts:
    def __init__(self, loop: Loop, callers: Callers[Held], secret: bytes, holds: Holds) -> None:
        self._callers, self._secret, self._holds = callers, secret, holds
        self._turns: list[str] = []
        self._searching: set[tuple[str, str]] = set()
        self._misses: dict[tuple[str, str], int] = {}
        """By a save and a part's name, the searches in a row that have not found it."""
        self._allowance = 0
        loop.every(_TICK_S, self._tick)

    @property
    def saves(self) -> set[str]:
        """Those with a part here, and another that is on no host within reach."""
        missed = {save for (save, _), count in self._misses.items() if count >= _MISSES}
        return missed & self._holds.by_id.keys()

    def _tick(self) -> None:
        by_id = self._holds.by_id
        self._allowance = min(self._allowance, 0) + _QUESTIONS_A_TICK
        for _ in range(min(len(self._turns), _HOLDS_A_TICK)):
            if self._allowance <= 0:
                return
            if hold := by_id.get(self._turns.pop()):
                for part in hold.next_parts:
                    self._look_for(hold, part)
        if not self._turns:
            self._turns = [*by_id]
            self._misses = {key: count for key, count in self._misses.items() if key[0] in by_id}

    def _look_for(self, hold: Hold, part: NextPart) -> None:
        def end(found: list[str]) -> None:
            self._searching.remove(key)
            part.hosts = found or part.hosts
            if found:
                self._misses.pop(key, None)
            else:
                self._misses[key] = self._misses.get(key, 0) + 1
                self._turns += [hold.terms.id] * (self._misses[key] < _MISSES)

        def widen(found: list[str]) -> None:
            end(found) if found else self._search(
                hold.terms.id, part.name, [*hold.terms.spares, *hold.peers], end
            )

        key = hold.terms.id, part.name
        if part.name in hold.parts:
            self._misses.pop(key, None)
        elif hold.claims and key not in self._searching:
            self._searching.add(key)
            self._search(*key, part.hosts, widen)

    def _search(self, save: str, name: str, first: list[str], on_end: Callable[[list[str]], None]) -> None:
        """Asks those hosts, and any that they name. A host of version 1 cannot say, and may have it."""
        asked, pending, found = set[str](), set[str](), list[str]()

        def ask(hosts: Iterable[str]) -> None:
            for host in {*hosts} - asked:
                asked.add(host)
                pending.add(host)
                self._allowance -= 1
                self._callers.ask(host, self._secret, Renew(""), partial(hear_version, host))
            if not pending:
                on_end(found)

        def hear_version(host: str, answer: Held | OarlockError) -> None:
            if isinstance(answer, Held) and answer.version > 1:
                self._callers.ask(host, self._secret, Look(save), partial(hear, host))
            else:
                hear(host, Held([name]) if isinstance(answer, Held) else answer)

        def hear(host: str, answer: Held | OarlockError) -> None:
            held = answer if isinstance(answer, Held) else Held()
            pending.remove(host)
            found.extend([host] * (name in held.names))
            ask(() if found else held.hosts)

        ask(first)
