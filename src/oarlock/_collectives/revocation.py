"""Which of one stream's messages may still be delivered after a command has failed. No I/O.

Values pair with receives by their order, and nobody can know which calls a failed command would have made.
So from a failure at either end until `recover`, order counts only within a command: a value goes to a receive
of the command that sent it, or to none.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeAlias

Targets: TypeAlias = frozenset[int] | None
"""The ranks that got a command, if not all did."""
Stamp: TypeAlias = tuple[int, int, int]
"""What each message says of its sender: the first command in which it may yet send, which for a value is its
own; its latest failed command since `recover`, or zero; and the latest `recover` that it has reached."""
Doubts: TypeAlias = tuple[int, frozenset[int], int]
"""The commands that may be parts of half-issued steps: all up to one, some others, and all after one."""
_KEPT_COMMANDS = 1 << 14
_REMEDY = "call `recover()` on the session or stream, between steps, and then issue the step again"


@dataclass(slots=True)
class _Heard:
    """The latest stamp of a peer."""

    command: int = 0
    failed_in: int = 0
    marker: int = 0
    lagged_in: int = 0
    """The latest command that received from it, if both got that command and it took another's value.

    Stages that run a step apart then share their commands, so a value's number does not say whose it is.
    """


class Revocation:
    def __init__(self, rank: int) -> None:
        self._rank = rank
        self.heard = defaultdict[int, _Heard](_Heard)
        self.failed_in = self.marker = 0
        """As in a `Stamp`."""
        self.recovered_in = 0
        """The latest `recover` that was not refused. Earlier failures count no more."""
        self.is_recovering = False
        self._latest_news = 0
        """The latest failure or marker of any peer."""
        self._first_failure: tuple[int, Targets] = 0, None
        self._unsettled: set[int] = set()
        """Commands that failed here, or whose values were dropped. Their steps may have more to come."""
        self._forgotten = range(0)
        """Covers those for which there was no room."""

    def fail(self, command: int, targets: Targets) -> None:
        if command <= self.recovered_in:  # A receive that an earlier command's thread was left in.
            return
        if not self.failed_in:
            self._first_failure = command, targets
        self.failed_in = max(self.failed_in, command)
        self._unsettle(command)

    def recover(self) -> None:
        self.recovered_in, self.failed_in = self.marker, 0
        self._unsettled, self._forgotten = set(), range(0)

    def hear(self, peer: int, stamp: Stamp) -> None:
        heard = self.heard[peer]
        heard.command, heard.failed_in, heard.marker = stamp
        self._latest_news = max(self._latest_news, heard.failed_in, heard.marker)

    def may_refuse(self) -> bool:
        """A quick look ahead of `refuse_receive`."""
        return max(self.failed_in, self.marker, self._latest_news) > self.recovered_in

    def may_take(self, peer: int, stamp: Stamp, command: int) -> bool:
        if not (self.failed_in or stamp[1]):
            return stamp[2] <= command
        return stamp[0] == command and not self.heard[peer].lagged_in

    def note_taken(self, peer: int, stamp: Stamp, command: int, targets: Targets) -> None:
        heard = self.heard[peer]
        if stamp[0] != command and _includes(targets, peer):
            heard.lagged_in = command
        elif heard.lagged_in != command:
            heard.lagged_in = 0

    def is_stale(self, stamp: Stamp, next_command: int) -> bool:
        """Whether no receive of `next_command`, or of a later one, may take that value."""
        return bool(self.failed_in or stamp[1]) and stamp[0] < next_command

    def note_dropped(self, peer: int, stamp: Stamp) -> None:
        first, targets = self._first_failure
        if self.failed_in and stamp[0] < first and not stamp[1] and _includes(targets, peer):
            self.heard[peer].lagged_in = first  # That command may have been about to take it.
        self._unsettle(stamp[0])

    def refuse_send(self, peer: int, targets: Targets) -> str | None:
        return None if _includes(targets, peer) else self.explain(f"a send to rank {peer}", [])

    def refuse_receive(self, peers: Sequence[int], command: int, targets: Targets) -> str | None:
        """Says why no further value from `peers` can be for a receive that began in `command`."""
        heard = [self.heard[peer] for peer in peers]
        failed_in = max(self.failed_in, *(each.failed_in for each in heard))
        if command >= max(self.marker, min(each.marker for each in heard)):
            if failed_in <= self.recovered_in:
                return None
            if failed_in < command and any(
                _includes(targets, peer) and each.command <= command and not each.lagged_in
                for peer, each in zip(peers, heard, strict=True)
            ):
                return None
        return self.explain(f"a recv from {f'rank {peers[0]}' if len(peers) == 1 else 'any rank'}", peers)

    def explain(self, call: str, peers: Sequence[int]) -> str:
        failures = [*((peer, self.heard[peer].failed_in) for peer in peers), (self._rank, self.failed_in)]
        for rank, command in failures:
            if command > self.recovered_in:
                return (
                    f"{call} is refused, because command {command} failed on rank {rank}, after which a "
                    f"value could reach the wrong recv: {_REMEDY}"
                )
        return f"{call} still had no value when `recover()` was called: issue the whole step again"

    def follow(self, peers: Sequence[int]) -> None:
        """Takes any failure of theirs for this worker's own."""
        if (
            not self.failed_in
            and (command := max(self.heard[each].failed_in for each in peers)) > self.recovered_in
        ):
            self.failed_in, self._first_failure = command, (0, None)

    def _unsettle(self, command: int) -> None:
        if len(kept := self._unsettled) >= _KEPT_COMMANDS:
            ends = [*kept, *self._forgotten[:1], *self._forgotten[-1:]]
            self._unsettled, self._forgotten = set(), range(min(ends), max(ends) + 1)
        self._unsettled.add(command)

    def find_unsettled(self, doubts: Doubts, undelivered: Sequence[int]) -> int:
        """One of `doubts` that may have failed here or left a value here, or else zero."""
        (up_to, listed, after), forgotten = doubts, self._forgotten
        commands = [*self._unsettled, *undelivered, *forgotten[:1], *forgotten[-1:]]
        commands += [each for each in listed if each in forgotten]
        return min((each for each in commands if not up_to < each <= after or each in listed), default=0)


def explain_taken_back(peer: int) -> str:
    return (
        f"a recv is refused, because a command failed on rank {peer} while its value was half sent: {_REMEDY}"
    )


def _includes(targets: Targets, rank: int) -> bool:
    return targets is None or rank in targets
